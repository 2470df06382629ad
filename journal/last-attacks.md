# The last attacks on the second release

This was written on a branch that was never released, and its commits and tests are that branch's.

Somebody who wrote none of the code spent the last hour on that day's changes to the protocols, the log and the disk. All runs used real processes and the checker's
parts, with scripts aimed at each change. Those scripts are not in the project. Each ran once, unless the tables say otherwise.

**They found one wrong answer, which is mended.** No run lost an acknowledged trip unannounced, counted one twice, or named an honest node.
All runs shared six of the machine's 32 cores with each other and with builds, and four at the end. The load is the whole machine's.

## Wrong quantiles beside a summary

A summary counts pay by the cent up to $100.50. A new shortcut scanned only for the cities whose quantile is higher, and looked the others up.
Under withdrawals and repairs, 2 of 34 answers were wrong, in just those cities.

That scan read the rows that both the summary and the version count. But the rows that only the summary counts were still subtracted from every city, so the high ones lost rows that they had never been given.
It needed no fault. On a calm network four answers were right with the summary alone or with rows added. All four were wrong on an older version or after a withdrawal, by up to $30 an hour.
The author's test had asked only before a withdrawal and after its erasure, when nothing is subtracted.

| Option | Why, or why not |
| --- | --- |
| **Scan for all cities if anything must be subtracted** | chosen. It is one line, and is what every such job did before the shortcut |
| Scan all the rows that the summary counts | it would keep the gain, but minutes were left, and it was not tried |

Both runs are exact on 4682b136, with the same seeds. A third, with packs, had failed in the same way. A first calm try, with one median at each step, had passed, probably by luck.

## What else was found

- **Liars can fill honest leaders' blocks** since those are held to a home line. This came from arithmetic, and was not run. It is K81.
- **`saved_at` can be undone by a later jump.** Clocks went 40 days ahead and were put right. When they went as far ahead again, new versions no longer had the uploads since the first mistake under today, until the clocks were put right once more.
  By reading, an outage of ten minutes that spans the wrong date looks the same to the log, and is never put right. Old versions keep their answers. It is a further case of C29.
- **Followers are slow if nearly all relays are silent.** With 154 of 175 nodes paused, an upload and a census took 141 s, twice, and then 1 s. By reading, the wait for an upstream doubles to 30 s even when each late one is another node.
- With 7 `sly-stuffer`s on a council of 22, receipts took up to 39 s, at about a fifth of a core a node. No answer to a wide question had been seen after three minutes, when the run was stopped. That was 3f4d2aa6, before blocks were held to a home line. See K55.

## What held

*Drafts* are the authors' own builds, from the hour before 3f4d2aa6.

| Change | What was done | Programs | Load |
| --- | --- | --- | --- |
| The fork at the switch | bc11aa1 was upgraded with its nodes, and half its council, on older snapshots. The same script makes f77fde72 stall, and then count 173 of 3,489 trips. A gentler first form had passed on that too. | drafts | 230 |
| C27 | After a receipt, both files of blocks were cut short at every node, and later zeroed. Each time no decree got pledges until `--unpledged`, and answers listed it. An ordinary decree then worked. | drafts | 490 to 730 |
| Recovery beside C27 | Eight power cuts at all nodes, on loop devices under load. After four the council was lost, and each decree got its pledges. | drafts | 230 to 580 |
| C26 | `exclude --lost` was refused while the heirs were off. They came back with every trip. | 3f4d2aa6 | 90 to 390 |
| `saved_at` | All clocks were out by +40, -40, +40 then +80, -3 then +3, and +3 then -3 days. Once they were right, all trips had today's date. Old versions did not change. | drafts | 700 |
| C28 | A decree dropped a packing, a withdrawal and a handoff. Four runs, amid kills or liars, one with seven seats, two liars and then a rescue from t+1. Totals and old receipts were right, and resent trips counted once. One run failed a wrong demand of the script's own, that the latest row group be packed. | drafts, 3f4d2aa6 | 90 to 730 |
| The compact index | 1,500 small uploads were packed, and then met withdrawals, restarts, handoffs and resending. | drafts | 470 to 580 |
| Packed rows in the bound | 10,128 rows went into a bound of 2,048. Five uploads were refused with the reason until packing caught up. | drafts | 200 |
| Tiers of relays | They begin only above 155 nodes. With 175, and the committee in the second tier, 20 or 50 relays were paused, or all killed. An upload and a census took under 3 s. | 3f4d2aa6 | 160 to 790 |
| Top-ups for fellows | Six of seven members were killed in turn under load, beside each of four kinds of liar. | drafts | 110 to 220 |
| The narrower fallback | Two of seven members lied in scans of 20,000 trips, in six ways. All were exact, in 3 to 34 s. **No job fell back, so that path was not reached.** | 3f4d2aa6 | 100 to 160 |

**Old hashes on disk were not reached.** They begin at 17,408 records in one history, and the run was stopped at about 15,400, after 40 minutes.

## The promises, on the last programs

These parts of `make check` ran once each on 4682b136, built with the `dev` profile, with seed 1. One later change, to where a long entry may stand in a block, has not had them.

| Part | Minutes | Load | Receipts | Answers | Result |
| --- | --- | --- | --- | --- | --- |
| `soak-4` | 19 | 93 to 503 | 2,401 | 300 | passed |
| `packs-decrees` | 10 | 215 to 478 | 993 | 44 | passed |
| `liars-2` | 6 | 92 to 219 | 1,642 | 250 | passed |
| `ordeal` | 7 | 240 to 510 | 1,299 | 34 | **failed** P17 |
| `ordeal-decrees` | 7 | 135 to 340 | 2,707 | 79 | **failed** P28, by the judge's error |

`ordeal` got no receipts, census and median together in the 181 s after its third storm, and ended there. Rounds kept ending, with 12 to 22 jobs open, so it was slow and not stuck.
It shared its four cores with up to four other networks and with the whole test suite, which was the tester's mistake. That it would pass alone is a guess. It was not run again.

In `ordeal-decrees` an interim answer's second job was refused as erased, which is allowed. The judge knew such a job only if it was asked in the same second as the first, and this one came in the next.
If it allows for that second, the same record is clean.

Blocks that are held to a home line had one run, at a load of 190 to 330. A council of 22 took blocks of 135 kB, above its limit of 74, beside uploads and with seven members down. Jobs took 5 to 9 s, and all were exact.

## After the last fix

The author of that fix ran five parts once each on be2662d9, as a release build, with seed 1. They ran side by side, at loads from 9 to 142, with the judge allowing for that second.

| Part | Result |
| --- | --- |
| `ordeal`, `packs`, `summaries` | passed |
| `soak-22`, which had [failed for slow top-ups](long-checks.md) | passed |
| `ordeal-decrees` | **failed** P50: "node 3 stopped by itself". Its 137 answers and 4,024 receipts were right |

That death was recorded 4 ms after `local recover` ended, which restarts nodes. The ordeal's `recover` puts each node's old process id back for a moment before it adopts the new one.
By reading, its watcher looked just then. The check was neither changed nor run again.
