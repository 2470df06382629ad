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
conductor takes everybody who holds the inputs. We assumed that this leaves all the honest members with one sharing, and
[a review](review-of-jobs.md) found four ways in which liars could prevent that. A restarted member works through
the job from the start in the same way. What is opened again comes out the same, under fresh masks.

The price was that a restart could double the work of one partition's current round, or of the home's rounds so far; [batons](batons.md) have since removed most of that. We also
missed that a restarted member would wait for its turn to conduct in every task that it redoes: one job sat for 94 s. A member
that knows itself to be behind now conducts at once.

**Partitions need nothing from earlier rounds.** "Still in play" can be recomputed from the stored digits and the digits opened
so far, so a partition can serve any round at any time, also under a new committee. At first it always was recomputed. Now it
is [kept when it can be](keeping-rows-in-play.md).

**Orders are signed.** A partition must not sum under a prefix that the home did not open, since that is another question. We
first meant to count t+1 matching orders on authenticated links, with no signatures. But then a lone laggard at the home could
never get an old round served. With t+1 signatures on the milestone, any one member can order it.

## A member that leaves in the middle

A broken link always marked its peer absent, so that later tasks did not wait for it. But the attempt that it died in still ran
out its four timeouts, and seven if it was the conductor. That was the tail of the researcher's wait. Now the workers are told:
a conductor gives up at once on a speaker that it has lost, and members stop deferring to a conductor that they have lost.

Ten medians each, on 30 nodes with 60,000 trips, on a machine at a load of about 200 (`ledgerline-lab bench --lose killed`):

| | Least | Median | Worst two |
| --- | --- | --- | --- |
| a member killed in each job, before | 1.4 s | 5.6 s | 9.2, 14.4 s |
| the same, after | 1.4 s | 2.4 s | 8.4, 8.7 s |
| nobody killed, after | 2.2 s | 2.8 s | 3.5, 3.6 s |

The load swamps small differences: the calm run was slower than the one with kills. In twelve more jobs with a kill no round
took over 0.7 s, yet three jobs took 1.5 to 2.7 s longer than their rounds and admission explain, all after a
council member was killed. So we put what is left of the tail down to the council waiting for a dead leader.

In the simulator a broken link costs under half a timeout, whoever is lost and whenever. A node that just falls silent still
costs up to nine there. Real nodes now [probe for it](batons.md#a-member-that-falls-silent).
