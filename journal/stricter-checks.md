# Giving the checks back their strength

## The problem

A review of the history between the third and fourth releases found tests that had been made looser after they failed, and others that could pass without meeting their case.
Each was to be restored, or replaced by one as strict that does not fail by chance at CI's load of 250.

## What was done

| Test | It had become | Now |
| --- | --- | --- |
| The checker's standstill | A strike in which any committee was replaced went unjudged, 12 times in 108, and any word passed for a reason | Every strike is judged: see below. A reason must name the cause, or say that the job is queued or under way |
| The archive's ordeals | Epochs of 40 s for seven minutes, and the analysts paused while rows had to be retired | 30 s for ten minutes, and nobody pauses |
| `upgrading --packs` | No traffic while it archived, and any new object reset its clock | Traffic goes on, and all must be retired in 180 s and three epochs |
| H10's expected failure | It stopped at the first bad seed of twelve | All twelve are run, and a wrong answer or loss before a seed's stall fails it. What follows the stall is still not checked. That found a seed in which an upload got no receipt either, which the known issues lacked. It takes 5.5 core-minutes, for one |
| K20's control | A seed was dropped whatever went wrong without handoffs | Only for a stall |
| `review.rs` | Any reason passed until the right one came | Only that the log cannot be heard |
| `wide_fits…` | It would have passed if the list's two seconds had grown to sixty | The list may take 6 s of processor time, and takes 1.7. A busy machine adds to the clock's time, and not to that |
| Handoffs beside a pack or a key table | The case of one lacking batch was gone | It is back. So is one that tells weighing from counting: with two of five batches lacking, the sitting committee no longer has most |
| `guesses.rs` | It waited in idleness for the summary, which had hidden a bug | It asks without a pause until there is one |
| `sparse.rs` | 250 products a driver and week, for 200, and one city | 120. It takes 107 |
| P19's expected failure | Deleted, with the promise | Back, and in the known issues |
| `racing.rs` | It passed if the device that was to be held had run to its end | Such a try is still checked, and then played again. Six in a row fail the test |
| `totals_go_up_a_tree…`, `sums_that_are_all_on_disk…` | The job could end before the fault | It is held at a round until the fault has struck. The lab's liars can now hold jobs too |
| The case `stale_sums_version` | It crashed in three runs of four | See [FT4](bugs/FT4-a-case-that-crashed.md) |

The checker's bound on memory was already 1 GB. At a load of about 100, the races passed five times each and the other five tests of networks 16. No race needed a second try.

### Judging a strike that a new committee cut short

| Option | Verdict |
| --- | --- |
| Judge each receipt by the tenure that signed it | A receipt's line names neither partition nor tenure, and the checker knows the system only by its commands |
| End the standstill at the first new committee | It misses receipts from a partition that was not reseated |
| **Count** | Taken. `status` is read throughout the strike. At each position, the strike's receipts must be no more than the uploads that partitions have gained since they were last seen under their old committees |

That is exact until the first Seat. After it, a wrong receipt could hide behind an upload of the new committee whose own receipt came late.
In one soak of nine such faults, one strike was reseated, and was judged at eight positions.

### What did not work

- `guesses.rs` first asked for the median itself without a pause, and showed that `--explain` uses the guess by comparing it with a quartile. Those differ anyway, at 68 masks and 70. It now asks for counts.
- `sparse.rs` cannot have its first workload back with its first bound: that takes 441 products. Its drivers have two uploads in several cities, and the cost is by the padded row. So the test was wrong, and its change was right but for the slack.

## The long checks

The three parts that had failed in the fourth release ran once each, with seed 1, on an optimised build of 93716cfe with debug assertions. They shared six cores with other tests, at a load of 60 to 130.

| Part | Seconds | Result |
| --- | --- | --- |
| `ordeal-disks` | 438 | passed: 148 answers and 5,275 receipts, with 6,242 failed calls on disks |
| `ordeal-decrees` | about 430 | passed: 125 answers and 4,051 receipts, through five decrees |
| `cases` | 1,021 | all 14 passed. A first try was stopped in its first minute, to lower the load |

## What is left

- These mends have no test: a [sealer's marks and the roll call's wait](keeping-crews.md), the [return of free pages](summaries-on-time.md), and the [boundary in a relay's cache](review-of-overload-and-slots.md).
  [JB8's](bugs/JB8-a-spent-petition-by-an-old-state.md) meets its race only by chance.
- The archive's ordeals have not been run in their restored form. `upgrading --packs`, from e3dd2c2e, passed its check after the switch. It was stopped 135 s into the 240 that it allows for retirement, so that part has no result.
