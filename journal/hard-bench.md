# One machine, made hard

[At full size](full-size-second-run.md) every target for speed was missed, while one idle committee on one machine came near them all. So no change to how members coordinate could be judged without 800 nodes.
`bench home --hard` makes one committee like the partition that a job waits for there: the slowest of 32.

## What it does

All of it is on links of 50 Mbit/s and 60 ms, with an upload every 2 s, and every answer is checked.

| Part | What goes on | Target |
| --- | --- | --- |
| calm | six jobs, 3 s apart: median by city, regression, median driver, the first two again, windowed median | |
| `slow` | the same jobs. Two members are stopped for 30 ms in every 90, and for 1 to 4 s about four times a minute | 1.5 times the calm wait |
| `slow-handoff` | the same again, while one member after another leaves, so that the partition is moving | the same |
| `storm` | three, five or eight members are killed at once. One analyst asks medians and regressions without a break, and another the two long jobs. A closing scan must count every receipt | whole within twice the limit |

## The limits

- **A job's** is 40 hops of 30 ms for each round, and then the bytes that `--explain` counts, over 22 links. Those include the making of masks, which a job with a full stock does not wait for. Jobs 3 s apart have no full stock.
- **A storm's** is the grace period of 20 s, and then 1.56 times a seat's bytes on the link. It leaves the jobs' bytes out, so it cannot be reached beside them. It is lenient for a lost quorum, which is drawn sooner.
  At full size the bytes are nine minutes, so there the time from the draw is what counts.

## Choices

| Question | Choice | What else was weighed |
| --- | --- | --- |
| Who orders the log? | The 22 founders, who hand their seats to 22 new nodes before loading. Each host has one of each | With the members as councillors, a storm of eight stops the log. A smaller council was our first try, and the charter refuses one below a committee |
| How are over 16 chunks had? | [A patch](hard-bench.patch), on both programs, that divides a chunk's size by 12 | We had guessed that `--partition-rows` would do it. It sets only the row groups: a chunk goes by memory, and 60,000 trips made one. A pool with over 16 has 1.25 million trips, and takes an hour to prepare |
| How is a member slow? | `SIGSTOP` and `SIGCONT` | A busy neighbour on its core takes time, but makes no pauses |
| How long is a handoff under way? | A member leaves whenever the last handoff has ended | A death would cost over 30 s until each draw |
| What if a storm does not end? | After `--patience` the links are freed, and it counts as a miss | Stopping there would leave its answers unchecked |

## What it distorts

- **One partition has no tree, and no choice of the worst among 32.** It is its own home.
- **Small chunks** have the same steps and sums as large ones, so those weigh more. The windowed median took 17.5 and 16.8 s with 20 chunks on shared cores, and 14.7 unpatched with a core each. The median driver has 4 chunks, where the full size has 11.
- **A small pool never starts from the last answer** while uploads come, since [the guess](starting-from-the-last-answer.md) is then too unsure. So a median has three rounds here, and one at full size.
- **No councillor is slow or dies.** And a stopped process's kernel still acknowledges packets, which a stolen machine's does not.
- **A storm's pool is a thirtieth of a partition,** so fixed waits weigh more, and nothing that takes minutes to build up is seen: neither FS1's memory nor a second storm within one handoff.

## Before

These are single runs, on an AMD EPYC of 32 virtual cores. The slow members' pool had 130,000 trips in 512 cities, and the storms' 40,000 in 128.

| Seconds, with small chunks | Limit | `e3dd2c2e`: calm | slow | and a handoff | `895cf97e`: calm | slow | and a handoff | `bdde9f86`: calm | slow | and a handoff |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median by city | 7.5 | 11.1, 13.0 | 12.0, 19.8 | 12.8, 17.8 | 13.2, 10.6 | 11.1, 14.2 | 9.3, 22.0 | 11.7, 10.3 | 10.9, 11.2 | 8.7, 14.4 |
| median driver | 9.0 | 14.7 | 21.0 | 23.2 | 14.8 | 22.1 | 18.2 | 14.3 | 18.1 | 16.7 |
| windowed median | 12.5 | 17.5 | 19.2 | 19.4 | 16.8 | 23.3 | 21.2 | 16.1 | 15.2 | 20.3 |
| regression | 1.3 | 2.2, 2.4 | 5.5, 2.4 | 4.4, 5.7 | 2.2, 2.3 | 3.6, 2.6 | 2.3, 4.3 | 2.5, 2.2 | 2.8, 2.3 | 2.3, 3.0 |

`bdde9f86` has the first changes for members that pause, and falls back by chunk. It has none of those to repairs.

| Seconds until the draw, and from then until whole. The limit is 20 and 20 | `e3dd2c2e` | `895cf97e` | `bdde9f86` |
| --- | --- | --- | --- |
| three dead | 32; **not in 138** | 32; **not in 138** | |
| five dead | 32; 48 | 32; 41 | 37; 39 |
| eight dead | 6; 41 | 7; 45 | 6; 42 |
| the slowest median by city, with eight dead | 49 | 54 | 46 |
| a receipt's p99 then | 10.5 | 10.5 | 10.1 |

**Three dead cost far more than five,** since a handoff with up to three vacancies gave way to jobs, and one with more did not. Its jobs were hardly slower than in the calm, and the links were about two fifths full.

## After

This is `e3dd2c2e` against a trial build with all the changes to jobs, lines and repairs, three times each, by turns, on new trips. That build lacked the last few mends, some of them to repairs.

| Seconds | Limit | `e3dd2c2e`: calm | slow, moving | times calm | The newer: calm | slow, moving | times calm |
| --- | --- | --- | --- | --- | --- | --- | --- |
| median by city, the mean of two | 7.5 | 11.2, 11.3, 11.6 | 13.4, 11.1, 11.9 | 1.0 to 1.2 | 11.6, 12.2, 11.5 | **19.1, 18.0, 15.5** | 1.35 to **1.65** |
| median driver | 9.2 | 14.5, 14.3, 14.6 | 25.9, 20.7, 21.4 | 1.45 to **1.8** | 14.8, 14.2, 14.7 | **24.5, 28.9, 26.5** | **1.65 to 2.0** |
| windowed median, 19 chunks | 12.4 | 16.9, 16.4, 17.7 | 19.7, 25.2, 24.9 | 1.2 to **1.55** | 15.1, 16.0, 15.3 | **28.9, 27.3, 25.2** | **1.65 to 1.9** |
| regression, the mean of two | 1.4 | 2.2, 2.3, 2.4 | 4.4, 3.6, 3.2 | 1.35 to **2.0** | 2.5, 2.3, 2.4 | 3.6, 3.6, 3.9 | 1.4 to **1.6** |
| a receipt's p99 | | 2.1, 2.1, 2.0 | 2.9, 2.6, 3.9 | | 2.0, 2.3, 2.1 | 3.8, 2.8, 2.6 | |
| MB sent in the six jobs | | 122 to 125 | 162 to 181 | | 116 to 118 | 427 to 468 | |
| a node's most memory, MB | | 171 to 182 | 314 to 344 | | 174 to 176 | **532 to 579** | |
| the windowed median's rounds that fell back, % | | 0 | 0, 86, 45 | | 0 | 0 | |

**The target of 1.5 is missed, and beside a handoff the medians are slower than they were.** A member now sends about 330 MB more than in the calm, where it sent 50 more, and nobody falls back.
We take the shared line to be the cause: before that change, `bdde9f86` kept within 1.3 times. Slow members without a handoff were not timed on this build.

| Seconds from the kill until whole. The limit is 39 or 40 | `e3dd2c2e` | The newer |
| --- | --- | --- |
| three dead | not in 160 once; twice our limit of 320 for the run cut it off | 82, 82, 81, of which 32 are the draw's: **2.1 times** |
| a median driver meanwhile: the middle one; the worst | 13.9; 16.1 | 15.8 to 16.4; 21.3 to 23.0 |
| eight dead | 55, 47, 49 | 48, 49, 46: 1.2 times |
| a receipt's p99 then | 10.8, 10.8, 10.7 | 9.6, 11.1, 10.3 |
| five dead | no figure | no figure |

**The storm of five was lost to the benchmark's own fault,** in all six runs. It drew a windowed median that no city has over four drivers for, as we counted afterwards, and the checker refuses a question with nothing to publish.
So the rest of that storm's answers were not checked, nor were those of the two storms that were cut off. All others were right. The checker should take an empty table in a storm, and does not yet.

## Where the time goes

This is the run of `bdde9f86`, by `bench phases`: the seconds of the first 90% of the members, added up over a job's rounds. *The tail* is from when half of them had summed until the last had, which no job waited for unless that one was needed.

| | | Limit | Wait | Until the totals | Of that, summing | The tail | Masks | Concluding | The log | In all these: computing and disk | Sending |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median by city | calm | 7.5 | 11.0 | 2.5 | 1.9 | 0.1 | 2.0 | 4.7 | 1.4 | 1.0 | 2.2 |
| | slow, moving | | 11.6 | 2.2 | 1.8 | 1.0 | 0.8 | **6.4** | 1.5 | 1.2 | 1.7 |
| median driver | calm | 9.0 | 14.3 | 8.1 | 7.5 | 0.1 | 0.1 | 4.4 | 1.3 | 1.9 | 2.9 |
| | slow | | 18.1 | 7.9 | 7.2 | 0.1 | 0.0 | **8.0** | 1.6 | 2.3 | 4.3 |
| | slow, moving | | 16.7 | 8.3 | 7.5 | 0.1 | 0.0 | 5.1 | 2.6 | 2.4 | 1.7 |
| windowed median | calm | 12.5 | 16.1 | 11.1 | 10.4 | 0.1 | 0.0 | 3.3 | 1.2 | 4.9 | 3.3 |
| | slow, moving | | 20.3 | 11.7 | 10.9 | 0.1 | 0.0 | **6.7** | 1.5 | 5.9 | 4.2 |
| regression | calm | 1.3 | 2.3 | 0.4 | 0.3 | 0.0 | 0.0 | 0.8 | 0.7 | 0.1 | 0.0 |
| | slow, moving | | 2.6 | 0.4 | 0.4 | 0.1 | 0.0 | 1.0 | 0.8 | 0.2 | 0.0 |

**Members wait for half of a job or more, and what slow members add is mostly in the conclusion.** That is one attempt of many steps, with nothing beside it, so a pause in its crew is paid in full. That cause is inferred from the phases.
In `e3dd2c2e` the totals were late too: a median had them after 6.0 s, for 2.4 in the calm, though it had summed after 3.0.

## Against the first version

This is `bb9df71` against `eacec218`, three times each, by turns, on that machine. The first version has no `bench home`, so it is loopback with no slow member, and each commit's own lab drove it, on new seeds.

    ledgerline-lab bench --nodes 16 --rows 200000 --contributions 12500 --runs 1 --pause 3 --only median,dated-median,regression,filtered-regression

| Seconds | `bb9df71` | `eacec218` | `08c48623`, [earlier](reference-runs.md#against-the-first-version) |
| --- | --- | --- | --- |
| median by city | 3.56, 3.62, 3.57 | 1.84, 1.79, 1.72 | 1.86 to 1.97 |
| the same, from a day | 7.00, 7.03, 7.21 | 1.88, 1.98, 1.86 | 1.98 to 2.09 |
| regression | 0.35, 0.38, 0.34 | **0.46, 0.47, 0.45** | 0.50 to 0.52 |
| the same, without one platform | 1.08, 1.17, 1.13 | 0.48, 0.50, 0.49 | 0.50 to 0.57 |
| a second's receipts: median | 0.11, 0.10, 0.11 | **0.14, 0.13, 0.12** | 0.15 to 0.16 |
| loading | 18.8, 19.2, 19.3 | **40.4, 39.1, 39.3** | 42.3 to 43.5 |
| a node's most memory, MB | 211, 213, 215 | **376, 389, 395** | 374 to 412 |

So the changes for slow members that `eacec218` has cost a calm committee nothing that shows here.

## The commands

Both programs are release builds with the patch, which does nothing without its variable. The newer lab drives both, with a folder for each program and pool.

    git apply journal/hard-bench.patch && cargo build --release
    B="ledgerline-lab bench home --hard --seed 11 --program PROGRAM"
    $B --rows 130000 --cities 512 --keep LARGE --measure status
    $B --rows 40000 --cities 128 --keep SMALL --measure status
    SHRINK_CHUNKS=12 $B --rows 130000 --cities 512 --keep LARGE --measure slow-handoff     # on 12 cores
    $B --rows 40000 --cities 128 --keep SMALL --measure storm --storm 8,5 --patience 130   # on 10 others, meanwhile
    $B --rows 40000 --cities 128 --keep SMALL --measure storm --storm 3 --patience 160     # on the last 10

Preparing the pools takes six minutes for one program, and a run five. The runs under [Before](#before) had seed 7. Side by side a node has about half a core and uses a third, where at full size it had two thirds.
The runs of the two older commits with slow members were cut off by our own time limit, after their last job. So they printed no bytes, and the answers of their last part may not have been checked.

## What stands in the way

- **A handoff's part of the line.** Beside one the newer's windowed median sums for 16 to 17 s, for 10 in the calm, and a median concludes in 8 to 11 s, for 5. Jobs and the handoff cannot both have the line, but a conclusion's few bytes could go first.
- **The conclusion,** as the table shows. Even in the calm it is two fifths of a median.
- **The draw.** It came 32 to 37 s after three or five deaths, for a grace period of 20. That is a fixed cost, so it matters little at full size.
- **A lost quorum.** With eight dead a median waited for nearly the whole rescue, though the partition had a summary.
- **This benchmark is milder than the full size.** There nearly every partition fell back and scans took ten times their limit. Here no job of `e3dd2c2e` took three times its calm wait. So meeting its targets does not show that those of the full size are met.
