# FL30. Added columns counted twice

**Status:** fixed

**Found by.** A test of the rewritten importers against release 49f3c0c.

**How it showed.** `--add "bonus_cents=Peak pay" --set pay_has_bonus=yes` saved $31 for $22. A Total of $22 stopped neither that nor a fee that was taken off twice.

**Cause.** What holds for a tip in cash, that no figure of the app includes it, was applied to every added or subtracted column.

**Fix.** It holds only for an added column whose heading says cash. Where a tip or a bonus has no column of its own and another is added, a yes can mean two things, so the driver is asked. Taking that column off the pay was tried first, and brought FL12 back for cash under any other heading.

**Test.** Four cases of `crates/trips/tests/exports/tables.json`, from "a tip that is only added". Each failed first on the page, and both importers pass them.

**Cost.** Cash under a heading such as Extra is treated like any other tip: a total without it refuses the file. A script that adds its only tip and says `pay_has_tips=yes` must map it.

## Lengths

`--add "added_s=Minutes to pickup"` saved 3,000 s for 2,700 s, since it was also added to rows whose ends already held it. It no longer is, where the ends leave room for it beside the row's own length, or where the row has no length and runs from accepting. "A pickup is not added to ends that already hold it" failed first. So did "a row with no end takes the guessed duration", which had been loosened to 900 s and expects the true 1,200 s again.
