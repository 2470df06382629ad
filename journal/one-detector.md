# One failure detector, and waits in true time

## The problem

Jobs, repairs and the council each probed for themselves, with their own patience and their own memory of who was silent. A lost quorum was noticed after up to 12 s: 5 until the next probes, 2 of patience and 5 of silence.
Nobody knew a member's rate, so one at 10 Mbit/s sat in crews and made a median half as long again. Timeouts ran on a slowed clock, whose instants had the same type as true ones, and the two had been mixed up.

## The choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to notice sooner? | Probe one fellow at a time, and all at once when one fails, as in SWIM. Idle traffic stays what it was | Probing everybody each second: five times the traffic |
| Who knows a member's rate? | The member, from its [sender](one-sender.md). It tells its fellows when that changes by a quarter, and repeats it to every probe, so all agree on who is slow, and it gives up its own turn to conduct. A liar gains only what silence would give it | Each peer measuring for itself. A narrow uplink that paces itself shows no delay, and members would disagree on whose turn it is |
| Who is slow? | Under half of the usual line, and of 2t+1 of its committee. Rates count only up to the usual, so boasting does nothing | A fixed bar, which would leave no crew on narrow lines |
| How long is a wait? | Its base, times what its class's lag calls for, taken anew each second. A sender foresees the lag from the bytes that wait and the rate that they get | One lag for all classes: a repair's backlog would lengthen the wait for a member that hangs in a receipt |

## Figures

All are from the simulator. Other changes to repairs and jobs came in between, so only the second column is one change alone. Times are in seconds, then MB.

| Seed 0 | Before | With pacing | With the detector too | With true time, and the first fix below |
| --- | --- | --- | --- | --- |
| a job at 200 kbit/s | 104; 11.4 | 121; 12.1 | 98; 10.2 | 92; 9.1 |
| from a lost quorum to an answer, on wide lines | 37.5; 18.0 | 37.6; 18.2 | 28.1; 18.0 | 29.3; 18.4 |
| the same at 250 kbit/s | 367; 35 | 223; 26 | did not end | 232; 27 |

The first alarm now comes about 4 s after members lose power.

| Medians by city with 7 members, s | Even lines | One at 10 Mbit/s | One at 27 |
| --- | --- | --- | --- |
| simulator, 30,000 trips | 4.7, 4.5, 4.6, 4.5 | 4.1, 4.1, 4.1, 4.1 | 6.3, 11.5, 5.1, 4.4 |
| real TCP, 40,000 trips | 10.1, 10.7, 11.8, 13.3 | 15.9, 8.4, 8.0, 8.0 | |

The machine was far busier in the real run on even lines, so only the bytes compare: 4.9 to 5.0 MB a member, against 5.0 to 5.1. There the line is narrowed just before the first job, which pays for finding that out.
We do not know why the simulator is quicker with the slow member. One at 27 Mbit/s is just over the bar, so it stays in crews, and costs more than one at 10. Its 11.5 s is one conclusion that we have not explained. A bar of two thirds is worth trying.

## Wrong guesses

- **That a probe need go only by its own class's lag.** A node that has never filled its line sends its first parcels too fast, and is silent for half a minute at 250 kbit/s. It was struck off a roll call that came round again only after minutes, and two seeds of six did not end.
  The detector is now as patient as the jobs and rescues that it can harm.
- **That a class should expect the lag of any that is more urgent.** Lags are remembered for long, so at 500 kbit/s a job waited 180 s after the rescue had ended. Another class's lag now counts for five seconds.
- **That one patience would do.** A job gives a member up after 0.8 s, which costs an attempt if it is wrong. An alarm costs every node an entry, so it takes 2 s.

## Left

A part of a repair still has a longer base timeout for its size (`Program::leisure`), and long calls still wait while bytes move (`while_moving`). A member with a narrow downlink and a wide uplink is not known for slow.
Most named durations are pauses and periods that have nothing to do with links, and stay beside their code.
