# K75. Fixes and rules that had no test, or none on real nodes

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading. The rules below were tested on the ledger or the store alone, or not at all, or by a test that passed without them.

**Cause.** Each needs an order of events, or a length of time, that a small network does not meet by itself.

**Fix.** Each now runs on whole nodes. None showed a bug in the system.

**Tests.**

| The rule | Its test | It fails if |
| --- | --- | --- |
| A waiting offer holds no more than it has sent. | `offers_that_wait_hold_no_more_than_they_have_sent` | the offer keeps its parcel open: the member takes 731 MB |
| A conductor cannot keep a batch with invalid uploads. | `a_conductor_that_has_invalid_uploads_tested_without_end_keeps_nobody_from_saving` | both the node's rule and the worker's limits on deferring are out. Either is enough |
| A jury's case outlasts a restart and a redraw. | `a_case_goes_on_after_its_finder_has_restarted_and_its_jury_has_been_drawn_again` | not tried |
| A handoff that is past halfway carries on, and is then repaired. | the simulator's `halfway`, in `world.rs` | it is drawn again |
| One leader closes no muster and makes no beacon lapse, and one group keeps to its cap. | the simulator's `minority` | one leader's blocks end a wait, or there is no cap |
| A member keeps the rest of a load whose first batch was shared again. | `network/loads.rs` | a load is committed only while its first batch is current |
| A late load covers no newer sharing, also after a restart from an older state. | `network/loads.rs` | a commit forgets the sharings that were there |
| A lone withdrawal takes effect after a month, and not before. | `lone_withdrawal`, in `make check-cases` | the month never ends |
| A job is refused at its deadline, and not before. | `overdue_job`, in `make check-cases` | the deadline never comes |

When every clock leaps by over ten minutes, all nodes count as absent for up to two, until they have been dialled again. Nothing is lost, and those two cases wait for it.

The simulator's council does not rotate, so lies about the time of a *roll call* are still tried on the ledger's rules alone. That wait has the muster's timer.

**Cost.** None to the system.

## Tests that changed with the fixes

Somebody who wrote none of them read every change to an existing test between 8b04a45 and 8aac65f. These had had no second reader.

| The change | As strict? |
| --- | --- |
| `withholding.rs` gave a note's warrant a second signature, where it had given the note one. | **No.** A liar can still sign the note itself twice, with its epoch key. It now tries both, and fails if a member tells two signatures on a header apart. |
| [K28](K28-endless-attempts.md)'s test on processes counted 200 quick starts, where it had wanted under 200 in three minutes. | **No.** A ration of ten a second would have passed. It now goes on for half a minute, and allows under 50. Without the ration 1,212 are taken. |
| The liar who keeps a batch is now the member whose turn comes first. | Stricter. Three times in four an honest member's turn had come first, and the test passed with every guard out. |
| The rules' fixture has real epoch keys, and a stand-in for the signature on a succession. | Yes. All nodes had one key in each muster before too, and no assertion has gone. |
| The decoders' corpus must have eight kinds of evidence, where it had five. The wire's snapshot lost two words with the inquest. | Stricter. That is every kind of word and of evidence that there is. |
| Two tests of lies that are made up for no longer assert that the gap was closed. | Yes. They demand an end at which every balance is zero, which says the same. |
| The saturated simulation did not ask why a driver waits. | **No.** That check had failed, for [L19](L19-holders-who-are-behind.md). It is back. |

The others follow new fields and names, or demand more. The bytes of a rescue at 250 kbit/s have [a bound](H10-rescue-carried-twice.md) again, on the mean of six seeds.
The simulator's `growth` had taken a withdrawal to cover its driver's later uploads too, and then had only drivers withdraw who sent no more. Its check now counts later uploads, and those drivers come back.
