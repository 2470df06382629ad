# ST7. `--explain` advised a bound that a study may not have

- **Status.** Fixed.
- **Found by.** A test of studies.
- **How it showed.** For a weekly study it said to add `saved_at >= ...`, and with that the study was refused.
- **Cause.** The advice never looked at the frame. By reading, it was as wrong for a study with `saved` or `sample`, and for a revision. So was the refusal of a question that reads too much of the archive.
- **Fix.** Both take their words from `Plan::how_to_begin_on`. A study with days is told to move the first of `saved`. A series and a revision, which cannot choose their days, get no such advice.
- **Test.** `a_bound_on_saving_is_advised_only_as_it_can_be_written`, in `network/studies.rs`.
- **Cost.** None.
