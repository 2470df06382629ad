# Running a job without agreeing on its progress

**The problem.** A job is a chain of tasks: chunks, transfers, the home's conclusion, and again for each round. A result lives
only in the memory of those who were in its attempt. Members restart, and a lying conductor can leave t honest members out and
then have its friends fall silent, so that the next task finds only t+1 holders.

| Option | Why not |
| --- | --- |
| write results to disk and name them in the log | a block and an fsync for each of hundreds of tasks, and more shares on disk to hand over and erase |
| number the job's laps, and start again when something is lacking | committees would have to agree on the lap; and with many tasks some conductor in every lap is a liar |
| tell laggards that a task is finished, so that they skip it | t liars and t+1 honest members are a quorum of "finished", which is just the bad case |
| **keep every task open, and have each member insist on a result of its own** | chosen |

Only the last was built. A member that lacks a result conducts the task again in its turn, and all the others serve. An honest
conductor takes everybody who answers, so afterwards all the honest members hold one sharing. A restarted member works through
the job from the start in the same way. What is opened again comes out the same, under fresh masks.

The price is that a restart can double the work of one partition's current round, or of the home's rounds so far.

**Partitions keep nothing between rounds.** Each round's "still in play" is recomputed from the stored digits and the digits
opened so far. That costs a few products a row ([quantile-descent.md](quantile-descent.md)), and means that a partition can
serve any round at any time, also under a new committee.

**Orders are signed.** A partition must not sum under a prefix that the home did not open, since that is another question. We
first meant to count t+1 matching orders on authenticated links, with no signatures. But then a lone laggard at the home could
never get an old round served. With t+1 signatures on the milestone, any one member can order it.

**Dead members cost nothing after the first time.** A broken link marks its peer absent on the bench, so that nobody waits for
it at a roll call or for its turn to conduct. It is waited for again as soon as anything is heard from it.
