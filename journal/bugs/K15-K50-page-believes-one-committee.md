# K15, K50. A page believed any one committee, even one that had been released

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** The documents admitted it. A gateway could show a bulletin up to an epoch old, or older if the device's clock was slow, and the page dealt to that committee and took its
receipt. A lone gateway could steer a question to one captured committee. Its refusals were shown as if they were the network's.

**Cause.** The page judged a bulletin by its own clock, and asked one committee.

**Fix.** The state gathers every [mark](L11-PB1-E14-stale-receipts.md) into one hash, which the bulletin has. A page deals to and believes only committees of a bulletin that follows a mark of its own,
made within the last minute. For all but a driver's own uploads, two committees must say the same. A gateway's words are shown as unsigned.

**What is left.** A committee is believed for up to a minute after its release, as among the nodes themselves. Two captured committees can still mislead a page, which is beyond what is promised.

**Test.** `a gateway that shows a genuine old bulletin` in `web/test/resending.test.ts`, and `one captured committee is not believed` in `testimony.test.ts`.

**Cost.** Once a minute a page waits for a checkpoint, up to about four seconds, and it shows no findings while the log is stopped. It asks twice as many members. Bulletins have a new field.
