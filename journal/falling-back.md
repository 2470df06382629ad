# Falling back for one chunk, on evidence

## The problem

[At full size](full-size-second-run.md) 30 or 31 of 32 partitions fell back to ordinary attempts in a scan's first round, though no liar was at work. An ordinary attempt sends half as much again.
Tests on one machine found three harmless things that did it: [a laggard, a pause, and two plans for one chunk](bugs/SC1-SC4-FS8-falling-back-for-nothing.md). The trigger was any second plan for any chunk, and one flag covered the job.

So we asked what an ordinary attempt can do that a crew-only one cannot. It outvotes a wrong share in an opening, and it owes followers their parcels. It waits for the same 2t+1 dealers, so **it is no remedy for slowness.**

## What was built

1. **A member that meets one of those two lies disputes the attempt,** by a word to everybody in it. That chunk alone falls back, for the rest of the job. Any other failure gets a crew-only retry, among the most trusted.
   The job's flag, the excuse for a lost member and the second flag for chunks that a crew had kept are gone. So that every task ends, a coordinator also falls back if its attempt fails and is the task's (t+1)th, or if its program abstains.
2. **Only the crew that has kept a chunk's columns has turns** in its next round. Followers know that crew from the plan, so this takes no message.
3. **One fault no longer costs an honest coordinator its turns.** It was marked for a stall and again for giving up, and for each attempt that a death had ended.

## What each gains

`world --scenario scan --committee 7 --trips 42000 --kbit 50000 --seed S` is a job of three rounds and 17 chunks. The cells are virtual seconds, and MB in all. They are single runs, and every answer was checked.
The last column also has that day's changes to [whom a crew waits for](slow-members.md), and the first half of the third change.

| Seed: what the scan meets | Before | With 1 and 2 | With the rest |
| --- | --- | --- | --- |
| 0: nothing | 35.6; 1,054 | | 35.8; 1,054 |
| 1: one line has a fifth of its rate | 55.6; 1,302 | **45.4; 1,122** | 45.2; 1,125 |
| 2: one member is silent for 5 s in the first round | 49.3; 1,214 | **43.8; 1,118** | 43.6; 1,105 |
| 3: t are, as the second begins | 65.6; 1,484 | 63.6; 1,443 | 48.6; 1,088 |
| 4: t are killed in the first | 44.6; 1,085 | | 58.6; 1,092, and 51.0 with all of 3 |
| 5: one is killed as the third begins | 57.4; 1,488 | | 50.8; 1,357 |
| 6: t are | 58.0; 1,462 | | 57.0; 1,464 |
| 7: t spoil every crew-only check | 47.6; 1,531 | 49.0; 1,535 | 48.4; 1,535 |
| 8: t send followers nothing | 56.8; 1,482 | 55.2; 1,427 | 62.4; 1,571 |
| 9: t stall every crew-only attempt | 57.6; 1,520 | 55.4; 1,141 | 53.4; 1,146 |

- **The first change** keeps all 51 chunks' rounds crew-only beside the slow line, for 27 attempts before. On ten real nodes on home links, nobody fell back in three scans beside a slow line or in eleven beside a pause. Before, 8 or 9 of ten did in each of the former.
  A member then received 24 to 31 MB, where a calm scan took 23 and one with a killed member 29.
- **The second, by itself,** spares one chunk its earlier rounds for each member that comes back. With five chunks and a restart that was 21.0 s and 401 MB for 22.6 and 428 (seed 10). With four chunks and t paused it was 245 MB for 264. In three other runs it changed nothing.
- **The third:** the test of pauses and a stall then passed on nine of the first ten seeds, and on two of the first four just before. Seed 4 above had also lost 7 s between its last sums and the home's totals, and no longer does.
- **Seed 4 is still slower than before,** by one chunk that [waits for a member who waits for the dead](bugs/FS9-lost-crews.md). That depends on the instant of the death, and the rule behind it did not change.
- Among 22 we ran only four chunks (7,000 trips). Beside the slow line neither version fell back, and they took 20.6 and 21.2 s.

## What liars can do now

The sly members of seeds 7 to 9 behave in ordinary attempts, so they are never named. One that lies there too is named in its first retry, and one that deals a wrong product is named at once, as before.

They can waste each chunk once a job, where it was the chunks under way and each chunk that a crew had kept. The worst case is the same: let the early rounds pass, and spoil the last.
With 37 chunks among four, spoiling checks cost 75.8 s and 1,426 MB, for 75.2 and 1,460 before. Slighting cost 78.6 s and 1,324 MB, for 77.0 and 1,325. Calm took 53.4 s and 1,000 MB.
A job of one round with far more chunks than its window is where they gain: up to 2.5 times a calm scan's bytes, for 1.5 (calculated). Stallers cost fewer bytes, but a small scan 26 s for 19, since ours stall only crew-only attempts and now meet more of those.

A dispute is one member's word. A false one has that chunk fall back, which one of the crew could bring about anyway, and a follower could before by a second plan.

## Options

| Option | Why not |
| --- | --- |
| A flag for each task, not each chunk | liars could let one round pass and spoil the next, by turns. Each time all earlier rounds are repeated, so their cost grows with the square of the rounds |
| The job's flag, on evidence only | free for the honest, and cheapest against liars in jobs of one round. But kept columns then need the second flag again, and a follower on a bad link could still set it |
| Each member goes only by what it sees | a wrong share for one member alone silences that member, and the coordinator would strike it in the liar's place |
| Mark the coordinator for every dispute | **built, and taken back.** A review saw that disputes are free, so one liar could pick which t honest members lose their turns. Only one made after the chunk had fallen back marks, as before |
| Bound a coordinator's own crew-only attempts, not the task's | **built first.** With all but one stalling, three coordinators had made eight crew-only attempts and none had reached its bound |
| A coordinator that finds at its roll call that it lacks the columns passes its turn | it holds places in the lines for memory meanwhile, and a member that has yet to begin the chunk ignores the turn |

## Where a calm scan among 22 sends its bytes

Four chunks and three rounds took 19 attempts at 19 tasks, and 1,092 MB. We had expected to find spare attempts, and there were none, nor with 17 or 37 chunks in smaller committees.

| | MB | |
| --- | --- | --- |
| chunks: pieces and sums | 725 | the products |
| chunks: proofs, checks and endorsements | 12 | |
| the home's three conclusions | 310 | they go by the cells, not the trips, and are ordinary attempts |
| transfers | 15 | |
| calls, answers, plans and reports | under 1 | |

## What still stands in the way

- **A lost member still costs two crews in three their earlier rounds** ([FS9](bugs/FS9-lost-crews.md)): 29% more bytes for one death in the last round, and 39% for t.
- **Chunks go through their window in waves.** In seed 2's last round the 17th chunk began six seconds after the 16th, and ran alone.
- No run at full size has had these changes. The log now gives the cause for each chunk that falls back.
