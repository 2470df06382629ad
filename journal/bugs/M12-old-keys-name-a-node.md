# M12. The keys of a committee that was released long ago can get an honest node named

**Status:** fixed

**Found by.** The review of the committee's protocols at db05a7c.

**How it showed.** Four handoffs later, 2t+1 old signing keys made up another opening. An honest member's true share was off it, and the log named that member.

**Cause.** Signing keys outlive every tenure, and the log takes evidence of any age.

**Fix.** The state keeps a hash of each committee until a draw finds that it has been released for an epoch, and for at least ten minutes (`Witnesses`). The log
and jurors take a wrong opening or a failed check only from those. A finder drops evidence that has lapsed, so that it can bring newer. What the culprit's
own signatures prove never lapses.

**Test.** `verdicts::the_keys_of_a_committee_that_was_released_long_ago_name_nobody`, which also shows that evidence counts for an epoch after the release.
`network/verdicts.rs` has `a_juror_does_not_sign_for_the_notes_of_a_committee_that_is_forgotten`.

**Cost.** The state has a new field, of about 40 bytes for each recent committee. Such a lie goes unnamed if all its finders are away until it lapses. Liars who
come by 2t+1 keys of one committee before then, which is up to three epochs after its release, can still frame a member.

**Second reader.** Looked, by reading, for committees that are made outside a draw, and at transfers, of which only the receivers are checked. Found no gap.
