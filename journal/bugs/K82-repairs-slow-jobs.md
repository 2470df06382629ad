# K82. In a large network jobs nearly always wait for a partition under repair

- **Status.** Partly fixed: on narrow lines. Beside a handoff on usual ones a job still takes up to half as long again.
- **Found by.** A run of 800 nodes on home links, with 5% of them replaced an hour.
- **How it showed.** A job's slowest partition was mostly one under repair, and took about twice as long as the rest. Every answer was right.
- **Cause.** The job needs nothing from the repair, and can end before it. But a repair keeps several seconds of parts under way, and a job has some 150 hops on the same lines. The senders' weights hardly matter, so the queues are probably beyond them. That was not traced.

Both fixes were tried on a median among seven seats, with `world --scenario job-amid-repair --committee 7 --seed 0`. Each cell has the job's wait, and then the time from its start to the repair's end, in seconds.

| | `--trips 32000 --kbit 20000` | `--trips 8000 --kbit 5000` |
| --- | --- | --- |
| no repair | 5.6 | 6.2 |
| as it is | 20.8; 25.0 | 13.0; 39.6 |
| repairs have a weight of 1, and not 4 | 19.4; 25.0 | 11.7; 38.7 |
| a leader begins no part while a job runs, for up to 20 s | 5.9; 28.5 | 11.8; 40.9 |

The pause works where a part is short beside a job. It was left out, since every job would then lengthen every repair in the network, and most of all in a storm's burst.
A partition of the default size is [at 0.084% a year](../safe-size.md) of the 0.1% that is promised, and one whose repairs take an eighth longer is at 0.14%. An answer may be late, and trips may not be lost. A shorter window beside jobs was not tried.

In that run seven of 32 partitions also fell back to ordinary attempts, with no liar. [N12](N12-median-driver-with-a-floor.md) had one cause of that, which is mended.

## On narrow lines

A throttle had mended this, and [weights replaced it](../lines-that-never-idle.md). With [the wider window](../mending-a-storm.md) the test failed again. A repair's links are assured of a third of a *usual* line whatever the queue, which is three times all of a narrow one.
So they never gave way, and the job's hops waited at the downlinks. They are now assured of a third of the sender's own line, as it has measured that.

| `--trips 8000 --kbit 5000 --seed 0`, where a calm job takes 8.4 to 8.6 s | The job's wait; the time from its start to the repair's end |
| --- | --- |
| before | 28.9; 29 |
| a window of parts in proportion to the lines' rate, which is kept | 20.4; 38 |
| and repairs have a weight of 2 | 15.6; 38 |
| **the window, and an assured rate by the sender's line** | 7.7; 39 |
| the same for every class | 7.2; 41 |
| the chosen one, and a weight of 2 | 6.7; 41 |

Seed 1 was within 5 s of each that it was run for. The other classes and the weights were left alone, since they gained little here, and every figure for a rescue rests on them.

**Test.** `a_job_beside_a_repair_takes_at_most_half_as_long_again`, in `lab/tests/world.rs`.
