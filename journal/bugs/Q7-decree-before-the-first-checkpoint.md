# Q7. A council that was lost just after the first draw left no pedigree

**Status:** fixed

**Found by.** The checker of the promises, in `make check-councils`.

**How it showed.** The checker lost the council four seconds after founding a network, and three times more later. Every committee pledged each time, and yet no exhibit verified with the charter alone (P42).

**Cause.** A [pedigree](C17-K16-verify-believes-decrees.md) needs the council's word on who sits. That was given at once after a Seat, but the first committees sit by their draw, and had to wait for the next checkpoint.

**Fix.** The first draw counts as their Seat, so its block is endorsed.

**Test.** The ledger's `a_snapshot_is_due_as_soon_as_the_first_committees_are_drawn`. By hand, a council that was lost at the first receipt left no pedigree in six tries of six, and with the fix in none.

**Cost.** One checkpoint. A council that is lost between that block and its word on it is K16's rest.
