# The long checks of the second release

This was written on a branch that was never released, and its commits and tests are that branch's.

The aim was one commit that passes all of `make check`, the planted bugs and the hour ([K66](bugs/K66-unrun-checks.md)). **It was missed.** Several parts failed, and there was no room to run many others.
No run lost an acknowledged trip, gave a wrong answer or named an honest node. [The first release's runs](earlier-checks.md) are apart.

All ran once, on a release build of f77fde72 with seed 1, by somebody who wrote none of the product. **Later commits have not had these checks.**
Eight builds shared the 32 cores. *Cores* is the mean that a part's nodes got, and the load is the whole machine's.

## Every part of `make check`

| Part | Minutes | Cores | Load | Result |
| --- | --- | --- | --- | --- |
| `planted` | | | | **failed** (f) |
| `epochs-13` | 9 | 2.9 | 364 to 597 | **failed** P17 behind a queue (a), and was then stopped, so its answers were not judged |
| `history` | 21 | 1.2 | 62 to 781 | **failed** P17: slow (a, b) |
| `liars-1` | 8 | 1.7 | 43 to 124 | **failed** P17 (d) |
| `liars-3` | 16 | 1.7 | 143 to 255 | **failed** P45 (g) |
| `liars-crashes` | 22 | 2.8 | 58 to 781 | **failed** P17 twice: slow (a, b) |
| `soak-22` | 12 | 2.9 | 346 to 597 | **failed** P19 (c) |
| `ordeal` | 8 | 2.3 | 59 to 178 | **failed** P28 twice, by the judge's error (e) |
| `packs` | 18 | 1.3 | 50 to 781 | **failed** P17: slow (a) |
| `ordeal-packs` | 8 | 0.9 | 322 to 418 | **failed** P17: slow (a) |
| `scans` | 11 | 0.9 | 53 to 781 | **failed** P17: slow (a) |
| `moves` | 8 | 0.4 | 43 to 197 | **failed** P17: [K79](bugs/K79-most-of-the-council-moves.md) |
| `hour` | 2 | 5.7 | 125 to 781 | **stopped** after 100 s, when it had passed 12 cores |
| `answers-4` | 4 | 3.6 | 99 to 156 | passed |
| `wide` | 4 | 1.0 | 185 to 247 | passed |
| `rot-council` | 2 | 0.8 | 185 to 236 | passed |
| `plug` | 3 | 0.9 | 217 to 497 | passed |
| `strand` | 3 | 1.0 | 191 to 247 | passed |
| `churn` | 8 | 3.0 | 354 to 575 | passed |
| `withdrawals` | 19 | 2.9 | 104 to 597 | passed |
| `editions` | 8 | 1.6 | 394 to 597 | passed |
| `new-disks` | 2 | 0.8 | 185 to 247 | passed |
| `liars-2` | 7 | 1.4 | 110 to 220 | passed |
| `liars-epochs` | 9 | 2.1 | 193 to 597 | passed |
| `full-disks` | 2 | 1.5 | 132 to 232 | passed |
| `cuts-4` | 6 | 2.4 | 99 to 195 | passed |
| `councils` | 8 | 0.9 | 192 to 742 | passed |
| `aimed-decrees` | 4 | 0.4 | 102 to 175 | passed |
| `power` | 5 | 1.0 | 185 to 247 | passed |
| `failing-disks` | 32 | 1.1 | 147 to 806 | passed |
| `summaries` | 5 | 1.0 | 407 to 575 | passed |
| `packs-liars` | 24 | 1.5 | 222 to 597 | passed |
| `packs-decrees` | 10 | 0.9 | 52 to 781 | passed |
| `rests` | 6 | 0.2 | 52 to 781 | passed |
| `cases` | 13 | 0.7 | 43 to 190 | passed |
| `answers-13`, `soak-4`, `soak-13`, `epochs-4`, `cities`, `old-disks`, `kings`, `cuts-13`, `two-lies`, `clocks`, `queue`, `narrow`, `memory`, `large`, `storm`, `power-epochs`, `ordeal-decrees`, `ordeal-disks`, `ordeal-mixed`, `ordeal-narrow`, `web`, `privacy`, `slow`, `prying`, `exports` | | | | not run |

(a) A job took over 180 s, which is [Q1](bugs/Q1-queues-outlast-the-bound.md). The nodes' logs show rounds, chunks and handoffs ending throughout, so none was stuck.
All but `epochs-13` had been started from one Unix session, to which the kernel gave one share of the processor, and four of them overlapped the hour's 200 nodes. That they would pass on an idle machine is a guess.

| Part | The job |
| --- | --- |
| `scans` | A windowed median of 40,000 trips took 238 s, while two disks of seven rotted and other jobs ran. The run ended there, so its other two faults then ran by themselves, and passed. |
| `packs` | A census of 15,000 trips, most of them packed, took 243 s and was begun again at each handoff. Twelve of the 17 faults had struck. |
| `ordeal-packs` | A census and a median took up to 60 s each beside a liar, and the demand for both was not met in 182 s. |
| `history` | It was among the 34 that ran at the end, while the backlog was collected. |
| `epochs-13` | It was queued, and 79 were open. |

(b) After each handoff the home concludes a job's earlier rounds again, before it begins a new one. With epochs of 30 s that took most of each epoch, and a job had got through eight rounds after 13 minutes. This is K20, on a long job.

(c) Seven members had come back on old disks. For the next four minutes, top-ups nearly always carried one batch each, about 12 s apart and each under another leader, while new batches kept being saved.
Holders of everything stood at 19 and then 17, and were 22 as soon as uploads stopped. So on starved nodes top-ups did not keep up with new batches. e976bd84 is meant to mend that, and this part has not been run on it.

(d) Eight of the ten nodes had been named, two in each committee of four. The groups could then give up any batch, so a repeat gets no receipt. This is the known issue P17, and the rule is as in the first release.

(e) For an interim answer the client asks a second job of the last edition, which may be refused as erased like any job on an old version. The judge knew of no client that had named that version.
It now excuses a job only if a client was held with the same standard question, analyst and time, and on a later version. The same record is then clean.

(f) The simulator caught all of its five. On real nodes four were caught under the right names, and the early erasure was not run. The unchecked proof failed its run too, but under progress and not exactness.
That record was not kept. In the simulator the bug first shows as the refusal of an honest upload. Every control was clean. These had a build of the dev profile.

(g) A node that was lying as a `colluder` was named for a wrong product, and the check allows that kind only a wrong opening or transfer. Its evidence passed `recheck`.
By reading, the liar also changes the pieces that it sends to kings in products, so the verdict is true and the lab is at fault, [as it was once before](checking-after-kings.md#the-one-failure). Neither has been changed.

## New parts

| Part | What it aims at |
| --- | --- |
| `packs`, `packs-liars`, `packs-decrees`, `ordeal-packs` | Packing in row groups of 128 or 256 rows, amid crashes, lost and old disks, liars, withdrawals, a split and pledged decrees. |
| `summaries` | Each fault waits for a summary, and has a median by city before and after it. |
| `scans` | Stallers, pauses, failed reads and flipped bits while a scan runs, for crew-only attempts and late reads. The checker cannot see whether a fault fell between two reads of one column. |
| `rests` | Members of a resting council are killed, paused and wiped, and it loses its quorum. |
| `moves` | Nodes come back on new addresses. |

Two first drafts were wrong. `summaries` had short epochs and a busy crowd, under which no summary was made, and it failed for want of coverage.
`moves` changed only `address`, and passed: without `listen`, a seat on the council goes on listening where it was. It now changes both.

The ordeal takes a status for current only if its block is under 3 s old. A resting council makes it wait longer, and excuses nothing, so that stays. All six planted patches still applied.

## Tests that their authors had changed

| Test | The change | As strict? |
| --- | --- | --- |
| liars who park attempts, in `crowding.rs` (47b7f3f7) | The floor gave way to a budget of memory. | Yes. Fewer attempts may run, and the honest one must now run and not merely be called. Consents are saved up slowly, and a new test has them all at once. |
| a sender's memory, in `misleading.rs` | efc04d27 pinned four lanes of six. | That was weaker. d58f9bf6 put all lanes back, with the same bound. |
| a repair that erases a driver, in `world.rs` (16786048) | It has seven seats for four, and compares the job before the repair and not the one after. | **No.** At four seats the summary is lost: the repair takes 245 tasks, and the making 232. That is K80. At seven the job after it sends 12.1 MB, and a scan 11.2. It has since come to demand a summary in the block that ends the handoff, which is stricter. |
| the ordeal's routine jobs (a7f2e834) | One may be answered after the last listing, or refused as erased. | Yes, for analysts' jobs. The answer must have come after that listing, and the version must have withdrawn trips. |
| the net median's ceilings (01ee8d2e) | 106 steps for 97. | No: it is 9% looser in steps, for 13% tighter in bytes. It is a measure of cost, with no fault in it. |
| a proof with a shared round (b1ffa707) | 2^17+1 rows for 2^15+1. | Yes. The threshold moved so too, and the old size would have had no shared round. |
