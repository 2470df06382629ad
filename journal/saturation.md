# A saturated committee

**The problem.** At full size a median took 135 s, where its CPU on one machine promised 30. In a storm some nodes grew to
gigabytes and were killed, and no job was answered. One committee held to four cores of one machine showed none of it: 15 s,
and 420 MB under five jobs. It took machines of unequal speed with costly packets. Thirteen of them, with 104 nodes and 5.1 million
trips, have the same rows and cores for each committee as the full size, at an eighth of the price. There a median took 94 s.

A debug line for each attempt, with who took part and which inputs it had, showed what a profile had not. All was being done
about one and a half times.

| Change, each on top of the last | One median | Attempts joined on one machine (280 are needed) | Worst node |
| --- | --- | --- | --- |
| none | 94 s | not counted | 529 MB |
| probe only the silent; room for four attempts | 52 s; 57 s with a cold disk cache | 340 to 390 | 410 MB |
| timeouts that stretch | 47 s | 326 | 396 MB |
| excuse the slow | 52 s | 298 | 331 MB |

Each is one job, and the machines' speed drifts by more than the last three differ. **Only the first step is shown to shorten the
wait.** The others remove repeated work, which is what fed on itself in the storm. The last two rows' memory is of two machines.

## What was wrong

1. **Probes outnumbered a job's own messages,** by our count three to one. Each node probed its 12 fellows every 300 ms and the
   committees above and below every second. A probe also waited behind bulk data, so live members were given up on, and that
   ended attempts. Now any message counts as an answer, and only the silent are probed.
2. **An attempt that its conductor had given up was never dropped,** unless the same conductor began another. Each held its
   chunk, about 100 MB, until the job ended. `crowding.rs` has the test.
3. **Nobody waits for a member outside the crew,** so a slow one joined attempts faster than it ended them. Now it puts off its
   answer to a roll call while it is in four (`worker/floor.rs`).
4. **Timeouts were a second, and a step took about that.** Members took honest conductors for stallers, and conducted the same
   chunk themselves. Now timeouts grow with how far a node's own work is crowded out (`strain.rs`). We did not use the length of
   recent attempts, since liars choose that.
5. **One member that missed one chunk cost everybody twice.** It had the chunk summed again, and if it still lacked the rows in
   play, all recomputed the earlier rounds for its sake. Now the first few are excused (`jobs/excuses.rs`). It takes the word of
   t+1 who have the result, or one liar could call every chunk off. The first complaint of a thin total ends all excuses.
6. **A committee that was still being rescued went on with its rounds.** Its total was found lacking, for which the remedy is to
   sum everything again, and every member conducted that at once. With all of the above in place, this took its 13 members, and
   only them, to 1.4 GB, and jobs resumed 90 s after the rescue had ended. Now a chunk waits until the log says that its batches
   have come, and of members who call at once all but one give way.

## The tail of a round

At full size those changes left a median at 67 to 93 s, on machines that were half idle. A trace of their CPU showed each round
as about 8 s of work and then up to 18 s of nothing: 54 partitions were waiting for one. Seven partitions had hidden that. We
logged each member's end of each round, and then every call, plan and failure, and read the slowest chunks.

| Change, each on top of the last | Medians, 800 nodes and 40 million trips |
| --- | --- |
| the above | 84, 67, 93 and 80 s |
| tell whoever was left out; excuse t-1; wait longer for laggards; make stock with everybody | 55 and 83 s |
| a conductor says when it gives up; the later of two callers goes first | 51, 42, 42 and 46 s |

- **A member that was left out and not excused waited for its turn,** up to half a minute, though nobody ahead of it would
  conduct. Meanwhile it offered no total. Now t+1 notices have it conduct at once (`worker/left_out.rs`).
- **Much of the stock went unused.** Laggards got 15 ms to answer a roll call, so each committee's slowest held no crate or
  another one, and a chunk takes stock only if all its members hold it. Crates now wait for everybody.
- **A laggard does not know that it is one.** It called the roll in its turn while the next member, who had passed it over, did
  too. Each got some members' lots, and both failed. Nobody was told, so members deferred to each dead attempt against the other's
  retry, and kept its place on the floor, until it had stalled. That was the 5 to 14 s. We had guessed at lost messages and slow disks.
- Giving way had gone by each member's own order of turns, which is just what they disagreed on. The earlier in the public order
  now gives way. The other way round, every staller would win its turn back.

## Rescue and repair

In that storm (14 of 104 nodes killed, five of one committee) the rescue took seven minutes, with every job waiting and the
machines 40% idle. Any part over 0.8 s had halved its lanes to one. Three of five repairs had their data across in 17 minutes.

- A partition without its quorum now keeps three lanes. At first so did one with a bare quorum, as in the run at full size. But on
  200 nodes receipts then took 3.5 times as long in a storm, where 3 is allowed.
- Only t+1 senders deal in a rescue, until one is inconclusive: five where it was up to eight. The seal never needed more.
- A repair gives way to jobs for two minutes only. That costs jobs in a long storm, and we chose the data.

## Not taken

- **Recovering only a lost member's share** would move about a ninth of the bytes. But the newcomer would hold a point of the old
  polynomial, so t liars before and t after would have 2t points. That breaks rule 6 of the design.
- **A fixed crew, with the other t idle,** saves about a quarter of the CPU. But each of the crew then works harder than now, which is
  what counts on a volunteer's own machine, and one loss costs a whole round.
- **Longer time slices for bulky work** (`sched_setattr`, 12 ms), so that receipts go first. On four saturated cores their median
  went from 613 and 662 ms to 495, in one run. That did not earn an unsafe call into one kernel.

## What we guessed wrong

- That the attempts which a member keeps after they end were the memory. Those are small. It was the ones that never ended.
- That the disk cache was the gap between one machine and many. Dropping it cost a tenth.
- That with the waste gone the wait would follow. The machines were then 70 to 85% busy, and the nodes' own CPU was only three
  fifths of that. The rest is tunnels and the hypervisor, which go by packets and bytes.
- That giving way would leave exactly one result when all members call at once. Its new test asked for that, saw two, and was loosened to allow three.
  That was wrong. After the later changes the strict test passed on 13 members in 1,000 runs, but on four it failed in 7 of 2,000: a
  member's answer to a rival could overtake its own call, so the rival had everybody before it knew to give way. Now the answer waits,
  briefly, until the rival has answered in turn. The test asks for exactly one again, at both sizes. Without any giving way there were
  four to seven.

## Attacked

By somebody who did not write it, before the work on the tail, which has not been attacked. **The floor could be held.** Each further attempt of a conductor has longer timeouts and is kept
longer, and it was marked only once three of those had passed. So four liars who planned 40 times over sat on 24 places unmarked, and
by the rule an honest call would have waited 63 timeouts. Idle time in a conductor's third and later attempts now counts against it;
`crowding.rs` mounts the attack. These were found by reading, cost only time, and are left:

- A lying conductor can leave up to t-1 honest members out, have them excused, and stall the total. That costs a job a failed transfer or
  two, and those chunks again.
- A liar can call and never plan, and so put off another member's redoing of a chunk once, unmarked.
- Marks shrink by an eighth at each success, so a liar that conducts a dozen honest attempts between attacks is waited for again.
