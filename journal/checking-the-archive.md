# Checking the archive

The archive destroys original shares. The [checker](../docs/contributing/checker.md) had never run with it on, and its only reader had been [its reviewer](review-of-the-archive.md).
This is the record of somebody who wrote none of it, and tried to lose a trip, get a wrong answer or read erased rows.

**The archive stays off by default.** No answer was wrong, and no path to erased rows was found. But trips were lost within the first quarter of an hour, the mends are new, and progress under faults is not shown.
Leaving it off costs a petition, long before a partition is full. Turning it on cannot be undone.

## Two ways to lose every archived trip

Both keep within the assumptions of the promises: one node fails at a time, and the next only once `status` shows n holders everywhere. Neither loses anything without the archive.
Both were found by reading, and then shown on real processes of 7c408a85, with the usual epoch of four hours.

| `checker cases ...` | What is done | What happened |
| --- | --- | --- |
| `roster_replaced` | Each of five nodes vanishes in turn, after a newcomer has joined | The scarcest object had 819 fragments, then 621, 429 and 230. After 150 s all eight were unreadable |
| `disks_wiped_in_turn` | Of 22 nodes, the 18 outside one committee restart in turn without their fragments | After 55 s a census was never answered again. No member had counted the fragments since its handoff |

Committees mend in seconds, and fragments mended by the hour: an absent owner kept its slots that long, and nobody asked for a census. The earlier tests all had short epochs, which shrink that hour.
With [the mend](fragments-that-keep-up.md), each case passed once. The machine was saturated then, which slows the strikes too. A large archive is repaired no faster than links allow, so "one at a time" must there wait for `fewest_fragments` as well.

## The record

Soaks and ordeals take `--indexed-rows`. An ordeal then demands further retirements and the median driver after each round, sends whole files from new phones, and fails unless retired trips were resent, withdrawn and counted.
It has two more faults: `power`, which drops unsynced writes, and `hollow`, which zeroes a running node's fragments.

Committees had 4 seats. One to four networks shared four cores with compilers, at a load of 40 to 280 on 32 cores. Every run that was started is here.

| Run | Commit | Faults that struck | Retired rows | Answers, all exact | Failure |
| --- | --- | --- | --- | --- | --- |
| ordeal, 12 nodes, epochs of 24 s | 7c408a85 | rot, cut, kill, power, pause | 1,852 | 32 | progress: a queue of 16 jobs |
| the same | 7c408a85 | two decrees beside old disks, cuts, kills | 1,216 | 41 | progress: likewise |
| the same, with analysts who pause | 7c408a85 | those of the first, an old disk, a wipe, leaving | 3,324 | 31 | progress, after ten minutes |
| 120 questions against DuckDB, epochs of 15 s | 7c408a85 | none, but 41 handoffs | all before the last third | 122 | progress: two jobs |
| ordeal, 8 nodes, epochs of 30 s | 7c408a85 | none | 0 | | the checker's own: it sent too few rows to push the first batch out |
| the same | 7c408a85 | three liars, power, kills, cuts, pauses, rot | 21,824 | 59 | progress: a census at the end. P51: `cancel` exited with 2 for a job that the log never had |
| ordeal, 8 nodes, epochs of 40 s | 8d7911ac | a decree beside an old disk | 2,584 | 1 | progress: a queue of 13 jobs |
| soak, epochs of 20 s; stopped after its failure | 8d7911ac | leaving, new and old disks, a replacement, a liar, a new city | 2,092 | 39 | progress: a census |
| ordeal, 8 nodes and then 13, epochs of 40 s, after the last mends. Its seed was picked for its first three faults | 822888be | a split, two liars who were named, a decree | 20,384 | 40 | progress, in the fourth round: a queue of nine jobs |

Where the failure was traced it was K20. Each new committee fetches and restores the retired rows again, for each job, before it sums anything. In the soak the fetch alone took 6 to 10 s of an epoch of 20, for 52 tiny objects.
The parts of `make check` were given longer epochs and less traffic after the first of these runs, while they were being written. That is a choice of workload, and no mend.
In the last run neither half made a page of its summary in the seven minutes after the split. Some job was open at each look, and a page gives way for longer than those epochs. So the drivers' totals were not shown under faults.
One node reached 814 MB, with four jobs that each restored 22,000 rows.

## Found by reading, and not run

All four have been mended since. Signatures now lapse in three days, which narrows the first and does not close it.

| Where two things meet | What would happen |
| --- | --- |
| `exclude --unreadable`, and a later recovery | Its signatures had no date. Those of one outage would let one last group give up sound trips months later |
| A forced retirement, and a running job | The job took its retired rows at the old boundary and its window at the new. Uploads between the two, in which its version and the summary differ, were in neither: a wrong answer, alike at all members |
| Two withdrawals, and one key | A key went only if every *position* of its range was erased. So the gap between two withdrawals kept it, and the second could not be signed once its uploads were retired |
| An object that is given up, and a withdrawal | The withdrawal began after the key did, so that key stayed |

## Tried in vain

| Attack | What stops it |
| --- | --- |
| A chunk reads window rows that were retired under it, and counts them twice | `Cut::held` offers no batch below the index's start |
| A summary that is being made again serves the median driver, or a version that the boundary has passed | `has_totals_for` |
| A keystream covers a row and then its erasure | Erasure begins with a draw, which changes the nonce and drops the object's key |
| Fragments of a draft, a replaced object or the other half's are deleted too soon | Any table of any partition keeps them, on a state with a mark, for a day |
| Restored rows outlast their committee | The shelf drops them once that does not sit |
| Liars make the boundary move back, and claim shares that only one honest member has | It takes 2t honest disks lost within one tenure, and an outage besides |
| Bounds on `saved_at`, a sample, a stale phone and a new one, on rows whose shares are gone, with one member down and one emptied | All exact: `checks/tests/test_archive.py`. Of 18 runs, one was stopped in its set-up after 200 s, where the others took 120 in all. Its folder was not kept, so why is not known |

**The other defaults** were read, and not attacked by running.

| Mechanism | Finding |
| --- | --- |
| A guess from the last answer | It opens which of five parts has a quantile, only in cells that have passed their tests. That follows from two public answers. A guess cannot change while a job that reads it has begun |
| Running figures | A model of all short histories holds them to the version and to erasure. No job reads them beside archived rows |
| The standing summary | Under unbroken jobs it stood still for 500 s with epochs of 24 s, since each page gives way for a minute. So did retirement, and so would erasure. With usual epochs a page's minute passes |
| Masks before Seat | They are a committee's own, by its keys, and end with the process |
| Repair at the second vacancy | Only a merely absent member is spared. It costs one of the t, which is P19's price |
| Delay windows | A peer's word slows only its own link, and never below an assured rate |
| Signatures that last 55 s | A hoarded batch or Release now outlives lost disks for that long. So "t at a time" means t within a minute |
| Revisions of a study | A rival revision is checked again at each signature. Nothing was found beyond what [remains](../docs/design/privacy.md#what-remains) of any study |

## Second reading of changed tests

Those that changed between e263ef8d and 8d7911ac, read by somebody who changed none.

| Test | Verdict | Done about it |
| --- | --- | --- |
| K20's expected failure, from 140 to 90 kbit/s | Looser: nothing held the gain. All eight seeds now end at 140 | A passing test at 140 |
| `stage.py`, a spare seat | As strict below 22 seats. From 22 on it follows the weaker P19, and does not wait for the epoch's end, which only the log's tests check | |
| The cipher's test of repeated keystreams, deleted | Looser: its successor showed only that unlike nonces differ | Every check of the keys in the simulator now fails if two ciphertexts on any disks have one key check and differ |
| The cipher's test of a crew alone, deleted | It went with its code | |
| The cipher's test of openings | Looser: any number of short openings passed | One test of the keys an attempt |
| Fragments that rot; a wrong shard | Neither existed before. The first compares all 1,024 files, whoever has them. In the second only a count of stripes changed, with the format | |
| The store's test of unwanted fragments | That check moved to the node, and no test of it was found there | Nothing |
| `inherit_summary` | Stricter: it compares at every first handoff, and not only a confined summary | |
| `packed-summary` | Same assertion. Five drivers of eight are packed before the summary is begun, where all were | |
| The state's size | As strict: the new table's 2,064 bytes are subtracted, and 2 bytes are spare | |
| `a_long_drivers_pieces` | As strict on the answer, and sure to meet its case. It meets one cut where it met any, and a unit test has all cuts | |
| The summary's rules in the log | The lost assertion is there in both forms, for rules 3 and 4 | |
| Vacancies | Lost the case of 19 seats under rules 3 | Restored |
| Two tests of packs | As strict. Packs are asked for by petition, since the charter's option now archives | |
| A re-sharing's signatures; `hold_back` | As strict for one that passes a member over. Nothing bounded the new 55 s | Restored |
| Windows, flights, the search of studies, the tutorial's refusals | As strict, for the rules as they now are | |
