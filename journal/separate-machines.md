# The first runs on separate machines

**The question** was what 800 nodes do that 200 on one machine had not shown. We rehearsed on 100 virtual machines of 2 cores,
with a few million trips, before loading forty. [The figures at full size](earlier-runs.md) are elsewhere.

**The benchmark is in parts that only print.** One process cannot make 40 million contributions, and we wanted nothing that
takes commands over the network. So loaders, the analyst and the watchers each print a record, and `report` later makes all the
trips again from the seeds in those records. Receipts are 28 bytes a driver, where the trips would have been gigabytes.

**Packets and bytes cost more than arithmetic there.** The machines' links are tunnels that run on their own cores. By `top`,
45 MB/s each way took about a core, and so did some thousands of small packets a second. Loopback had hidden both.

**A bulk load can collapse.**

| Loaders | Drivers waiting, for each committee | Saved a second | Bytes a trip |
| --- | --- | --- | --- |
| 100, each talking to all committees | 450 | 350 to 550 | about 380,000 |
| the same | 73 | 1,300 | not measured |
| 55, each keeping to one committee, and with fewer blocks (below) | 150 | 1,800 | about 50,000 |

On 32 nodes a trip had cost 19,000 bytes. When every machine is saturated, some member misses each batch's roll call. Topping
it up costs more than twice what saving did, which makes more members late; errands then ran out of time, were begun again, and
were taken for rescues. After two and a half minutes, 39 of 55 partitions had fewer than 10 members that held everything, and one
node had 780 MB. We had guessed that more drivers in flight could only fill the batches. Top-ups now
[give way to intake](handoffs.md), but the first line has not been run again. In the last line a quarter of the batches still
needed one.

**The log took over a third of all the cores,** by an estimate from one machine. With 14 contributions a second, the council
made 11 blocks a second. Each follower spent 5% of a core checking them, and a council member 40%, with 3,000 packets a second.
Votes grow as the square of the council, so the least time between blocks now does too: 240 ms for 31 members, and 50 ms as
before for 13. That raised the median time to a receipt from 0.18 s to 0.33 s, and adds a like amount twice to each job.

**A rescue stops every job.** When 100 nodes were killed under a burst, one committee lost its quorum. Its rescue took its turn
among 40 ordinary handoffs, and for two and a half minutes no job finished. And 15 partitions with one vacancy each had all their
data across, but put off their Seat for as long as jobs were open.

**The rehearsal was too small to show the worst.** At a seventh of the size, memory stayed under 360 MB and the storm was mostly
mended in three minutes, so we expected twenty at full size. Instead nodes grew to gigabytes, most of all in a few committees, and
the kernel killed them. A rehearsal should have fewer partitions, not smaller ones.

**A regression's chunks split their sums only at full size.** From 2^24 rows the square of a distance could wrap, so each chunk makes
a mask and splits that one sum, in dozens of further steps. No smaller benchmark showed it. Now [only the home splits](exact-sums.md#who-splits).

**The memory was found later,** on an eighth of the machines with full-sized partitions: see [saturation](saturation.md).
