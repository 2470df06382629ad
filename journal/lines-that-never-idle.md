# Lines that never idle

## The problem

[A throttle](repairs-that-give-way.md) held repairs to a tenth of a line for 1.5 s after any frame of a job, and to a third after 90 s of that. It was made for one job now and then.
[At full size](full-size-second-run.md) jobs never stopped, and no handoff ended until they were cancelled. A member moves 3.4 GB, which takes nine minutes at 50 Mbit/s and 27 at a third of that.

Most of what the throttle took was given to nobody. A median is a chain of about 140 hops, and uses under a tenth of the lines. Beside medians, simulated lines were 20% full, where a handoff alone keeps them 73% full.

A committee that lacked over three members escaped the throttle by sending its handoff as a rescue. That took two thirds of the line from jobs, kept 40 ms of queue at every downlink, and put the bulk in the lane of the small top-ups.

## What was tried

All are in [a patch](lines-that-never-idle.patch) to `895cf97e`, with switches in the environment.

In the simulator, `shared-lines` has 7 seats on 50 Mbit/s and 60 ms, and 40,000 trips. Two medians are asked one after the other beside a handoff. Each takes 4.2 s in calm. Each row is one run.

| | The medians, s | Lines full meanwhile, % |
| --- | --- | --- |
| the throttle | 4.0, 4.0 | 20 |
| a throttle that only a job's bulk sets off, for 0.2 s | 5.1, 5.9 | 70 |
| a throttle that leaves repairs half of the line, with no allowance | 4.5, 4.6 | 58 |
| the same with two thirds | 4.7, 4.9 | 67 |
| **weights alone** | 5.9, 6.6 | 83 |
| weights, and a repair's window bears 1 ms for 7 | 4.6, 5.0 | 60 |
| the same, with a job's weight of 32 for 8, and shorter chunks for repairs | 4.6, 5.9 | 74 |
| weights, shorter chunks, and a window that bears 2 ms of any queue, standing or not | 4.3, 4.7 | 59 |

The best three then ran on real TCP, by `bench home --committee 7 --rows 100000 --measure jobs,busy-repair --only median --job-every 1`. Three networks shared ten cores of a busy machine.
A median took 11 to 12.6 s in calm. Where a cell has two figures, there were two runs.

| | The repair, s | The typical median beside it, s | Receipts: median; worst |
| --- | --- | --- | --- |
| the throttle | 226 | 10.8 | 1.07; 2.2 |
| two thirds of the line | 88 | 14.4 | 1.21; 2.8 |
| a window that bears 2 ms, shorter chunks, and a job's weight of 16 | 84 | 13.5 | 1.26; 1.7 |
| weights alone, with a job's at 24 | 72 | 14.4 | 1.33; 2.5 |
| **weights alone** | 63, 65 | 15.7, 14.5 | 1.34; 2.0 and 1.27; 2.0 |

With 150,000 trips, and ten cores to itself, the repair took 345 s under the throttle and 130 s with weights alone. Medians took 11.1 and 12.6 s, windowed medians 13.7 and 16.6, and the worst receipt 2.2 and 2.3.

## What was chosen

**Weights alone.** A repair beside unbroken jobs is 2.7 to 3.5 times as quick, those jobs take 1.15 to 1.45 times as long, and the typical receipt 1.15 to 1.25 times.
Every option lies near one curve: a job's hops wait in the queues that a full line has, so whatever spares the job leaves the line idle. On real TCP the best of the others bought a tenth of a job's time with a third more of the handoff's.
A handoff that lasts a third longer also meets a third more jobs. And weights need no state, no allowance and no model of either in the forecast.

Beside scans the two share about evenly, since a scan leaves a third of the lines unused. In the simulator a round of 10.8 s took 18.5, and a handoff of 18 s took 32.

**No handoff is promoted.** The forecast never counted on that. A committee that has lost members needs its jobs and receipts to be no slower than any other's, since every job waits for its slowest partition.

**Small top-ups have a class of their own,** ahead of rescues. A lane by length would not do: a top-up may be as long as a part, and its leader's waits go by its class's lag.
In `top-ups-amid-bulk`, 16 seats on 25 Mbit/s have lost four. A top-up takes 3.4 s in calm. Beside the handoff it took 7.0 to 7.8 s in one class with it, and takes 4.2 to 4.6.
The class has 8 of the 16 MB that rescues were sure of. The first attempt of a class is admitted in any case.

**Foreseen lag stays.** It was to go with the throttle, whose own delay it had counted. What it foresees now is a wait that the bytes really have. Without it, each of four runs on narrow lines was slower:

| | With it | Without |
| --- | --- | --- |
| a job at 200 kbit/s | 75 s | 76 s |
| a rescue at 250 kbit/s, two seeds | 195 and 274 s | 200 and 289 s |
| a rescue at 150 kbit/s | 466 s, 44 MB | 581 s, 57 MB |

## Wrong guesses

- **That a job would lose by its share.** Three times the weight gave it 2% in the simulator, and nothing that could be told from noise on real TCP. It loses by delay.
- **That a throttle which only a job's bulk sets off would be the best mend.** A median's bulk comes in bursts that are over before the queues have drained, so it was worse than a plain two thirds.
- **That the new class changed nothing for rescues.** A small rescue set out as a rescue, and once its heirs were seated their waits for it went by the top-ups' lag, which was none.
  At 250 kbit/s a second member then led it too, and five seeds of six sent 40 to 50 MB for 22 to 28. An existing test showed it. A small rescue now goes as a top-up from its start, and sends 24 to 28.
- **That a top-up's lane could be shown on lines of 2 Mbit/s.** The windows' assured rates are those of a usual line. On so narrow a one every class waits in the same queue at the downlink.

## A test that changed

`a_repair_leaves_a_job_more_of_the_line_than_their_weights_would` held the throttle itself. It is now `a_repair_has_a_third_of_a_line_that_a_job_would_fill`, with bounds on both sides.

## What stands in the way

- **A job that is all hops pays for the queues of a handoff:** 12 to 17 ms a hop in the simulator, where a hop takes 32. Only shorter queues at the same use would mend that, which takes receivers who tell their senders when to send.
- **A handoff now often ends amid a long scan, and the new committee sums the earlier rounds again.** With seed 1 of `shared-lines`, a scan of 36 s took 114.
- **A calm job's own backlog counts as lag,** and stretches its timeouts for some seconds after each bulky round.
- Nothing here was measured among 22 on real links.
