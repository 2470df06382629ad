# CI that failed by chance

## The problem

Four times a finished change did not get through CI because of one test that had nothing to do with it. Each run takes a quarter of an hour, and nothing is retried,
by choice. [ci-time.md](ci-time.md) made CI quick. This entry is about making it sure, with no test made weaker.

## The known failures

| Failure | Cause | Cure | Before | After |
| --- | --- | --- | --- | --- |
| `load` died of SIGSEGV | [EX1](bugs/EX1-segfault-at-exit.md) | no thread is detached at exit | 5 of 8 under gdb | gdb finds no detach |
| N18's attack on a small pool missed | 15 drivers fill under ten of the sums test's 60 buckets in one edition of 1,227, and the attack gave up | it carries those uploads into the next block | 4% by calculation; 9 of 18 seen | 0 of 3 |
| The soak blamed a receipt | a committee without a quorum is replaced in seconds, and the next gives receipts rightly | a standstill counts only if the same committees sat throughout; if not, the fault strikes again, up to twelve times, and then the run fails | 12 of 108 strikes were reseated | 0 of 96 such faults, and 0 of 2 soaks |
| A question sent in an outage got no answer | the only node that the analyst could hear was behind its checkpoint | the test waits for that node before the kill | unknown | 0 of 30 |
| The page "sent a trip in the clear" | an offer ends with a position of 8 bytes. With the ciphertext's last byte, a position from 2 to 7 spells a number from 512 to 2,047, as the trips' seconds and cents are | the two are searched apart | by calculation, 1 to 10% an offer while the position is so small | 0 of 2 |

The last cause is from reading, and no failure was replayed. No refused edition is known to have come up in the runs since.

**The soak had a second way to fail,** which showed only when I ran its two faults by themselves, at a load over 100. Twice in 108 strikes a job that gave up was said to be "queued behind other jobs", where the checker wants the members named.
The client says so only if every sitting committee answers, and the strike that I could look at had been reseated. In such a strike any reason now does. The repeat still demands the cause.

**Why 9 of 18, and not 4%.** My guess is that runs are not independent: keys are fixed, buckets depend on a position of the log, and positions differ little from run to run. So one bad pair recurs.

**The attack's margin.** It needs a correlation of 0.9, and has 0.930. Against a mock of the network, a refusal at each of the 50 editions in turn gave 0.910 at the least,
and 80 runs with two or three refusals 0.906. So the drivers' pay need not vary less, as an earlier attempt had it, and the workload is unchanged.

## Tests that needed a job to be slow

Five tests acted "while the job runs", and a sixth wanted one job to outlast three committees. A quicker job would have failed them, or passed them untested.

| Option | Verdict |
| --- | --- |
| Pause members of another partition, as one test does | It holds only the first round, and every job alike. One test needs a count to pass three long jobs, and another needs round 2 |
| Larger data, or slow links | It only moves the day, and costs CI's time |
| A liar that withholds entries | Liars post no verdicts, which one of these tests looks for. And a new kind would redraw the simulator's seeds |
| **An honest node that does not announce a round** | Taken. A home opens no round until the log has its `Opening`, so a tap of ten lines holds a job at any round, and the product has no new code |

At today's speed the tests act before the job reaches the hold, so they try what they tried before. Each of the six then passed 18 to 20 runs on four cores, and one in CI. The test of handoffs is held only if its three lengths are all too short.

`wide_fits…` needed three fits to take over two seconds. It now asks for more until the list gives up on one. To count steps in the list itself would change what users get on a slow machine, for a test's sake.
Two tests wanted one exact reason from one command with a short timeout, and now poll. Two of the pages' tests lost disks each in its own way: one deleted them half a second after the kill, and the other believed holdings while nodes were still absent.

**Left as they are.** `a_long_drivers_pieces_are_summed_again…` needs a handoff to fall inside a round, which this hold cannot arrange. `totals_go_up_a_tree…` and `sums_that_are_all_on_disk…` would pass with a job that had ended before their fault.

## Attacks that passed on any refusal

Each test now lists what becomes of every question: answered, or stopped by which of nine rules. That found a hole in the tests at once. Six attacks on the target were meant to go on to the hold for review,
and gave up on being refused a version, since that refusal has the words "tells trips apart", by which they knew a grid that is too large. They now go on, and review does stop them.

What is left to chance is the sums test's buckets. Worked out exactly, twenty drivers of twenty trips fail it at odds of 2 in 10^7, and thirty of twelve at 3 in 10^11.

## The load

Earlier runs reached a load of 200 to 600, with 51 real-clock tests at once. The simulator was blamed, and made nice, which did little. But those tests were done minutes before the simulator, so they had been
starving each other for nothing. A node's jobs take up to 16 threads, and the heaviest tests were all set to start first.

| At once, on 32 cores | network | checks | web | units | simulator | Load | Whole |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 32 | 8 | 4 | 6 | nice 15 | 200 to 600 | 968 s |
| first try | 20 | 6 | 4 | 4 | `SCHED_IDLE` | 185 after three minutes, 90 after six, then 70 or less | 1,175 s |
| now | 20 | 4 | 5 | 3 | `SCHED_IDLE` | not yet measured | |

The load counts 32 idle-priority threads that hold nobody up. The first three minutes were not sampled. In the first try no real-clock test failed, and the longest network test took 166 s.
The cores were full until the network tests ended, after 614 s. **Then one sweep ran on alone for three minutes,** since it had started late and had half a core. So the four longest sweeps now start first, with four threads.
The checks and the units were done in half the time, so they got fewer places, and the heavy network tests no longer start together.

On a few cores each suite's one test was already too many, so `make` now runs at most one stage more than there are cores. That was not tried on a small machine.

**Not taken.** Cores of its own for each test: 40 nodes need more than one, and most tests sleep, so one pool serves both better. A scheduling group for each, by `setsid`: Ctrl-C would no longer reach them.

**The build** took 359 s, beside clippy and the WebAssembly importer. I found no cheap gain. Less optimisation would slow the simulator, which costs more than the build. To start some suites early would put real clocks beside the compiler.

## "Address already in use" in `local add`

It was seen once, and I could not make it happen. By reading, a new node's port can be taken only where two networks share an address, and only copies of a recorded network do. Those take turns,
and each waited for the last one's recorded nodes to be gone, but not for one that it had added. Now it waits for those too. A race between a node's check of its council ports and its council was my first guess, but the two run in order, and neither ends the node.
