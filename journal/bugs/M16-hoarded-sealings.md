# M16. Conductors who never posted a derived batch cost pauses that doubled

- **Status.** Fixed. Each such liar still costs time, and none can be named, since it looks like a slow node.
- **Found by.** A reading of the committees' protocols at 49f3c0c, and then the lab's new `hoarder`.
- **How it showed.** In `world --scenario summarising --liar hoarder --committee 13 --trips 1024 --seed 1` a page took 1 s under an honest conductor, 34 s after one liar, and 78 s after two. By the code seven would cost 42 minutes.
- **Cause.** Only a sealing's conductor gathers its signatures. The others doubled their wait after every try, as if it had been too short.
- **Fix.** Of the tries that were sealed, only every (t+1)th doubles the wait. Two liars now cost 49 s. A try that ends with no sealing still doubles it.
  The reading had proposed that any holder gather the signatures. That was not built: a liar can seal among t+1 honest members and its fellows, who then do not sign.
- **Tests.** Those in `node/src/keeping/backfill/tries.rs`, which hold the waits. The run above takes minutes, so it is no test; both sides were stopped before their end.
- **Cost.** A batch that is sealed and fails for honest reasons, such as full disks, is made again t+1 times as often.

A member that discarded a batch which it had signed for was [KP8](KP8-signed-derived-batch-deleted.md).
