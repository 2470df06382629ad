# Measuring on home links

## The problem

Every benchmark ran on loopback or in a data centre, where bytes and round trips are nearly free. A prototype in Python and C put `bc11aa1`'s committee of 22 behind links of 50 Mbit/s
and 60 ms. A median of 2,000 trips then took 12 s and 88 round trips, and a repair used 17% of the link. Work on speed needs those figures from a command that anybody can run again,
on two releases by turns. That is [`bench home`](../docs/reference/performance.md#measuring).

## The choices

Only the chosen options were built in Rust.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What shapes a link? | Threads that carry packets between TUN devices. The model of the links takes the time as an argument, so its tests need no root or clock | The kernel's netem, which our machines lack. A TCP proxy, which acknowledges at once and so hides slow start and loss. The simulator, which has neither real TCP nor real CPU time |
| How are devices made? | Two ioctls through `libc`, and the programs `unshare`, `nsenter`, `ip` and `taskset` | Crates for TUN and netlink: many dependencies, for a dozen lines |
| Who cleans up? | The kernel. The benchmark is the first process of a PID namespace, and ends when its parent's pipe closes. No namespace has a name | The prototype's named namespaces and `down` command, which leave everything behind after a SIGKILL |
| How is the network driven? | Only by commands | The client library, as in `bench handoff`. It speaks only its own release's protocol |
| How does a handoff begin? | A second node starts behind each link, and all the first ones leave | No command ends an epoch, and its length is fixed at founding, before anybody knows how long the jobs will take. `--epoch` does wait for a real one, for when a scheduler treats the two differently. Twice the hosts would give each link half the work that it has when all partitions move at once |

## Do the links give what they are set to?

One TCP connection between two members' namespaces, with idle nodes beside it. The rate is of payload, over five seconds. Headers leave 1,448 bytes of each 1,500.

| Link | Expected, Mbit/s | Measured | Round trip, set to 60 ms: least; median |
| --- | --- | --- | --- |
| 50 to 50 | 48.27 | 48.25 | 61.0; 61.2 |
| 50 to 10 | 9.65 | 9.54 | 61.1; 62.6 |
| 10 to 50 | 9.65 | 9.61 | 61.1; 61.5 |

The carrier rests for 250 µs between turns, and a round trip meets four turns. After SIGKILL during founding, and SIGKILL or SIGINT during the jobs, no node and no file was left.

## First figures

These are single runs with 8,000 trips in 512 cities. All nodes shared four cores of a machine whose load was 100 to 370, so **the times are rough**, and the two halves cannot be compared.
The run of 4 was made before the two corrections below.

| | 4 members: wait, s | Round trips | MB a member | 7 of `bc11aa1`: wait, s | MB a member |
| --- | --- | --- | --- | --- | --- |
| receipt | 1.5 | 27 | 0.05 | 1.4 | 0.08 |
| median by city | 10.4 | 90 | 2.5 | 9.6 | 3.6 |
| 99th percentile | 9.3 | 117 | 2.6 | 29.8 | 15.1 |
| totals | 2.5 | 31 | 0.1 | 2.1 | 0.2 |
| regression since a date | 6.0 | 31 | 1.3 | 4.2 | 1.7 |
| repair, until the draw | 33 | | 0.3 | 31 | 0.3 |
| repair | 15 | 99 | 15.9, or 17% of the link | 19 | 19.8, or 16% |
| handoff | 14 | 198 | 17.2, or 20% | 16 | 21.5, or 22% |

The median's round trips and the repair's share of the link agree with the prototype's. At this size a member sends as much after a median as during it, so the benchmark
waits for the nodes to fall idle, and reports those bytes apart. A fixed pause could charge them to the next job.

## Wrong guesses

- **That the made-up trips would show the cost of pay over $100 an hour.** The 99th percentile cost what the median did. Of 1.25 million trips with that seed, no city's was over $89.33.
  So one driver now has 2% of the largest city's trips, at $150. The percentile then sent four times the median's bytes. At the reference that driver also gives a long history, of 3,750 trips, where the longest had 882.
- **That a transfer could be timed from the first `status` that shows a draw, to the first whole committee.** On fast links a handoff came out at 0.19 MB, beside a repair of over 2.
  Polling can miss most of a short transfer, and members who ask to leave at slightly different times may be replaced in two draws. It now runs from the last look that showed no draw, until no leaver has a seat.
- **That a few thousand trips would do for every question.** A window on one platform left no city with ten drivers. An empty answer measures nothing, so it stops the run, and the default is 100,000 trips.

## Not done

The reference itself has not been run. Loading 60,000 trips into 22 members took 14 to 16 s on 32 idle cores, which makes about five minutes for the reference. There is one committee, so no storm.

## Keeping a loaded committee

Loading 600,000 trips into 22 seats took 194 s, so three runs each of two programs at the reference would spend 40 minutes loading. With `--keep` each loads once.
A run uses the folders in place. A fresh copy for each run would make the runs alike, but a member stores 1.7 kB a trip, which is 47 GB for the reference's committee.
With 4 seats and 10,000 trips, the median took 7.9 s after loading and 7.4 s from the kept folders, with the same bytes. A node's memory was 212 MB and 95 MB, so compare that only between runs of one kind.
