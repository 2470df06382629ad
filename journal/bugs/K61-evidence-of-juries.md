# K61. No node serves the evidence behind a jury's verdict

**Status:** fixed. The entry's other items are [apart](K61-smaller-promises.md).

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** `recheck` said `evidence_checked: false` for a sworn verdict, unless it was given a file from a volunteer's disk. A juror that was already accusing the culprit did not even keep that file.

**Cause.** There was no call for it.

**Fix.** A juror signs only for evidence that it has written down, one piece for each finder and culprit. It serves that by its hash, in parts of 256 kB. `recheck` asks all the jurors, and checks what it gets.

**Tests.** `verdicts::long_evidence_that_reaches_one_juror_is_sworn_to_and_can_be_rechecked`, which expected `false` and now expects that only once every copy has been replaced.
`a_case_goes_on_after_its_finder_has_restarted_and_its_jury_has_been_drawn_again` is the test that K75 asked for.

**Cost.** A new call. A juror with a full disk does not sign. The evidence lasts only as long as one honest juror does, or a copy that somebody has taken.

**Second reader.** Read it as a stranger. Noted that a group with many nodes can have a juror keep a file for each, until the culprit is named.
