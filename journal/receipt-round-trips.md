# A receipt's round trips

**The problem.** On home links a receipt from 22 members took 2.0 s, and 22 round trips by the slope against the delay. We counted them in the code.

| | Before | Now |
| --- | --- | --- |
| reach a node, and learn the state | 3 | 3 |
| reach one member, show the enrolment, and recall earlier uploads | 4 | 1 |
| reach the others, show it again, and offer the parcels | 3.5 to 5.5 | 0.5 to 2.5 |
| roll call and plan | 1 to 1.5 | the same |
| the attempt's steps | 4 | 3 |
| signatures, the council, and the block to the driver | about 3.5 | the same |
| 2t+1 members say that they have the block on disk | 1 | 0 |

- **Links are opened while the state is learnt,** to the committee in the last state that the client saw. If that has changed, nothing is lost.
- **The seals are made in the test's own step.** They needed one for the key's row and one for the uploads', though neither depends on the other.
- **The last question is asked in advance.** The driver cannot know the block's position, so it names its upload, and each member answers with the position once it has that on disk.
  It takes the least of 2t+1 answers. A liar can only make that too low, and then the driver asks as before.

**Left alone.** Recalling before the state is known would save one more, but a stale state can make it wait on members who have left. The parcels' round trips are TCP's slow start.
Skipping the roll call would need tickets that outlive their task.

**Measured,** with 22 members on home links and a core each. One receipt on an idle network took **1.02 s**. That includes cheaper signatures and paced links, and the three changes here were not timed apart.
Seven more, each while masks were made again after a job, took 1.25 to 1.61 s. Beside three medians, 36 took 2.3 s at the median and 3.6 at worst, which misses the aim of 3.
