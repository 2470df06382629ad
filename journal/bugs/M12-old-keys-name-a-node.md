# M12. The keys of a committee that was released long ago can get an honest node named

**Status:** open

**How it showed.** Four handoffs later, 2t+1 old signing keys made up another opening. An honest member's true share was off it, and the log named that member.

**Cause.** Signing keys outlive every tenure, and the log takes evidence of any age.

**Fix.** None has been tried. Take evidence that rests on others' notes only until an epoch after its committee's release.

**Test.** `ledger/tests/rules/verdicts.rs`, in `open_bugs`.
