# Checking the promises after kings

Somebody who wrote none of the nodes' code listed the promises again, from the README and the documents on exclusions, privacy, jobs and
keeping, and ran the checker on the changes. [reliability.md](earlier-checks.md#after-kings-exclusions-and-held-jobs) has the counts.

## Where the checker was lax

It accepted a job refused as erased while the withdrawal still waited, before any draw, with the exit code of a timeout, or though the job had
named no version. It accepted any range as a `replacement`. It now works out from the charter when each exclusion took effect, and looks up the
tenures before a withdrawal and after a refusal. No soak has a version gap, so the rules on waiting are tried only on doctored records.

## The one failure

The new part `kings` gives liars large uploads and medians. Its first run had 8 violations of innocence: two nodes that lied as `wrong-transfer` were named
for a wrong product. Their evidence showed that to be true. Steps through kings look alike in products and in transfers, and the lab's liar spoilt both.

The checker could have allowed either offence. But that is looser, and such a liar would seldom get as far as a transfer. So each liar now lies to kings only in its own
kind of task (`Specialist`), and the check is as it was. Whoever ran the check made that change, and the author of the kings read it.

We guessed that long vectors would be enough to have liars caught by an inquest. They were not: in the next run only the needles were, and the four
others failed a proof or a transfer's differences first. So the part was run once more, on a build that was not kept, whose liars lied in kings' steps alone. All six were
caught by inquests, in products and in transfers, and every answer was exact. The lab has no such kind of liar yet, and should.

## Tests that others had changed

| The change | Is it as strict? |
| --- | --- |
| A handoff moves 19 to 22 elements for each one stored, where it was 40 to 50. | Stricter. The ceiling is the claim. The floor guards against a meter that misses traffic, and is just under the protocol's 5 + 9 × 8 / 5 = 19.4. |
| `two_kings_of_seven` multiplies three pairs in place of one. | Stricter: each king now has an element. |
| The simulator's audit of two-faced members. | Yes. It is again what it was before kings dealt in transfers. |
| Its audit of a wrong transfer through kings. | It is the rule that products had: the liar must be named if an inquest ended and nobody else lied in that attempt. **That asks less than of a dealt transfer,** whose rule stands. |
| The ledger's fixtures in baca90e. | Yes. They gain a voucher and a receipt, and no assertion went. The test of a round that is never revealed is stricter. |

Three of the new tests of privacy among seven are marked `ignore`, for their time. `make check-privacy` runs them.
