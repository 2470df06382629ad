# Checking summaries, interim answers and the floor

These were new, and only their authors had tested them. A reader who wrote none of the code listed what they promise (P57 to P60), struck real nodes, and
compared what clients got with an exact oracle. **No answer was wrong, and no acknowledged trip was lost.** All runs shared four cores of a machine whose load was 40 to 445.

## Runs

The directed runs were a throwaway script, with one client and no editions. It had three cities and `--partition-rows 6144`, and put one city's pay on both sides of $100.50.
It asked 13 kinds of question (quantiles by city, filtered and computed cities, sums, a regression), over a third of them on an earlier version.

| Commit | Run | Faults | Answers, all exact | Else |
| --- | --- | --- | --- | --- |
| 01ee8d2e | directed, 7 seats | added city, withdrawals, replacements, a revocation, `leave`, old and empty disks, crashes, four kinds of liar | 103 | a handoff under `wrong-product` lost the summary, so the other three liars met none |
| 01ee8d2e | directed, 4 seats, epochs of 45 s, gap of 3 | waiting withdrawals, added city, a split, `wrong-transfer`, about 20 tenures | 86 | |
| 01ee8d2e, crew-only | directed, 4 seats | two summarised batches lost everywhere, and given up | 17 | the summary was dropped, and begun again |
| 01ee8d2e, crew-only | directed, 7 seats | an erasing handoff under each of two misleaders, stallers, braggarts, forgetful members and usurpers | 47 | `leave` took 87 s under the first two, and 133 s under the last, which lost the summary |
| db30739d | directed, 7 seats | a withdrawal and `leave`; cut short | 46 | |
| 01ee8d2e | 14 wordings that wait for an edition, after a city is added | none | 14 interim answers equal those with `--version` | |
| 01ee8d2e | ordeal 101 | 44, of which 3 decrees | 74, with 18 interim ones and 48 rows last published | 3,310 receipts. P51 once |
| 01ee8d2e, crew-only | soak 102 | six kinds of liar | 18; later ones could not be judged | **P17 failed** |
| db30739d | ordeal 103 | three rounds | 31, with 7 interim ones | 846 receipts. **P17 failed** |

    ordeal --seed 101 --minutes 7 --committee 7 --nodes 11 --epoch 60s --edition 12 --partition-rows 16384 --drivers 450 --pace 0.2 --asking 0.15
           --analysts 3 --faults kill crashloop pause cut wipe rollback rot plug lies vanish decree ruin
    soak   --seed 102 --committee 7 --nodes 9 --wide 0.6 --rounds 1 --faults corrupt-{wrong-opening,wrong-product,two-faced,bad-parcel,staller,loaded-dice}
    ordeal --seed 103 --minutes 2.5 --committee 7 --nodes 11 --epoch 60s --edition 12 --pace 0.3 --asking 0.4
           --faults kill crashloop pause cut wipe rollback plug lies

None was run again.

## The failures

- **Ordeal 103** did not get receipts, a census and a median within 180 s of a wipe. The log, handoffs and some answers went on, while up to 19 jobs queued. The load was 300 to 445, which is the likely
  cause. That is not shown: the same seed should be run on an idle machine.
- **Soak 102** resent 48 contributions, and 41 got no receipt in 180 s, nor after a restart. My first guess was that a handoff had lost their papers. But one of those drivers could save a new trip. With only nine nodes, six of the seven
  members had been named. So every batch was in doubt, and a repeat of such a batch waits by design. The client then says only "it is still being worked on", and should give the reason.
- **Ordeal 101:** a question timed out while the council was lost, and was never logged. `result` then exited with 2, "the log has no job". That is true, but the judge takes it for good input, and I left that rule alone.

## Other finds

- **A page that any member did not sign took over 4 s,** against 0.1 to 0.5 s for most others. That was about half of the pages among seven, so a generation took a minute. In ordeal 101 a summary never
  had more than two batches, so that run says little about summaries under load.
- **Liars can take turns at holding the floor** (by reading, on 01ee8d2e). Only those who object are charged, so each has a credit of its own: t times 35 s, or t times 180 s if each first brings some parts. The unit test had them object together.
- **efc04d27 made a test weaker.** Hostile leaders pinned every lane, and afterwards four of six. The changes to tests in 6fdf0834 follow new wording and the question about AM or PM, and are as strict.

By reading only, I found no way for a summary to carry an erased upload to the next committee, and no further use of the routine key. No disk was searched for P59.

## What the judge learnt

It failed on any record with routine jobs. It now checks their answers, and those that are interim or last published. A routine job, and no other, may be
open at the last listing, and may be refused as erased though no client named its version.
