# CI side by side

## The problem

CI took 34 minutes on 32 cores, and the aim was 15 with the same tests. Nearly all of it ran in series: clippy, the build, each test binary, Python, the checker beside the pages, and then every binary again for the open bugs.
A binary ended with its slowest test, so most cores mostly waited, for a sleeping network or for one long simulation.

## What was changed

The machine was shared with other builds throughout, so **no gain was timed by itself.** The gains below are worked out from the stages' times.

| Change | Gain |
| --- | --- |
| One `cargo build` of the programs, tests, examples and the Python module | No later call of cargo compiles anything: each took about a second |
| Clippy beside the build, in a folder of its own | Its 83 s. It compiles the build scripts again, while the build's chain of crates leaves cores idle |
| nextest in place of one binary after another, with the open bugs in the same run | 40-odd waits for a binary's slowest test become three, at once |
| The checker's tests on eight workers, the longest first | Its eight longest added up to 1,830 s under load, and the longest, the soak, took 362 |
| Web files four at once, and all suites side by side | Python, the checker and the pages used 1,000 CPU-s or so, and otherwise wait. They now hide behind the simulator |
| The simulator's seeds: 1,280 in 32 shards, where there were 40 a core | None on 32 cores. Every machine now tests the same seeds, and two cores take about 45 minutes over them |

`cargo test -- --list` less the ignored tests, and the three suites' lists together, had the same 1,321 names. The one doctest has its own stage, and pytest collected 178 before and after. `council/tests/crash.rs` had no harness, so nextest would have missed it.

## The limit

Sampled once a second, which misses short processes and the first five minutes, the simulator took 5,800 CPU-s, the network tests 3,500 and all else 1,800. A fair guess at the whole is 16,000, or a little over 8 minutes of 32 cores.
A cold build took 4.5 minutes on 24. So about 13 minutes is to be expected, and the cores are then the limit. A profile of the simulator is flat, and over half of it is real signatures, which we will not fake.

The first whole run passed in 1,994 s on 20 cores, of which other work had about half, at a load of 130 to 320: the build 539 s, network 753, web 814, checks 834, simulated 1,454.

On 32 cores with little else to do, a clean clone of a6e62ce passed in 821 s, once: the build 243 s, and then side by side units 102, Python 206, checks 341, network 442, web 497 and simulated 577. The load still reached 220.

## What failed

**`nice` alone does not protect real-clock tests.** The first try ran 32 simulated tests at once under `nice -n 15`, and many of them sweep seeds on a thread for each core. The load reached 650, founding a network took 50 s, and about a dozen
of the first 76 network tests timed out. The run was stopped after ten minutes.

Two guesses at the mechanism were tried on four cores, and both were wrong, or do not show at that size. Forty niced busy loops in the same scheduling group did not slow a write and sync (0.7 ms, against 0.8). Nor did they slow 24 processes that replace files
durably (3,000 a second either way), and `SCHED_IDLE` was no better than `nice`. That rate does show that the disk is a shared limit, and it had taken 466,000 flushes in the 20 minutes that held the run.

So both suspects went, and it is not known which mattered. A simulated test now has one thread, and the runner fills the cores. And the network, Python and web tests keep their nodes in memory. They only kill processes, which loses no write
on a disk either, but syncs are quicker there. So the soak, the council's crashes and the store's tests stay on a real disk.

**Not taken:** 96 network tests at once. They were thought to be mostly asleep, but 20 of them kept ten cores busy, and two took over 600 s under load. Those two now start first, and count as four tests each.
A cache of the dependencies would save a minute or two, but a clean clone is the point.

How many tests run at once has changed since: see [chance-failures.md](chance-failures.md).
