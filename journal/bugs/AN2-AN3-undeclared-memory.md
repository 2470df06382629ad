# AN2, AN3. Studies and resumed rounds took more memory than they declared

- **Status.** Fixed. The study is answered in 715 MB, the reviewed regression in 704, and the restarted median in 798 and 814.
  Two more runs of the median, on an overloaded machine, ran out of time at 443 and 894 MB. A later one did so beside a build, and ended at 746 MB when it had the same cores to itself.
- **Found by.** A test of answers.
- **How it showed.** Two questions that took 0.7 GB apart took 1.8 as a study. A median that took 0.6 GB took 2.1 when its committee restarted in the last round. With `memory_gb = 2` both were refused.
- **Cause.** A chunk took any result of the round before for its own, even another question's. It then made no slices, and worked all its derived columns out in one attempt (AN2).
  A later round declared only its own circuit, though a chunk that lacks the round before prepares its rows and repeats the earlier rounds (AN3).
- **Fix.** A round that does not resume is given nothing from the one before. A chunk that lacks it declares `Round::memory_afresh`, to the scheduler and to its job's window.
- **Test.** `a_studys_second_question_is_worked_out_in_slices_like_its_first`, in `network/memory.rs`, and `a_late_round_that_begins_afresh_declares_the_memory_of_its_preparation`, in `engine/src/tests.rs`.
  `lab/tests/memory.rs` counts the heap in every round of 14 questions on 4,000 trips, fresh and resumed: tables, quantiles, ratios, subqueries, robust fits, fixed effects, audits and a study.
  Chunks that declare over 10 MB held 0.4 to 0.75 of that, as a mean of four members. Smaller ones held up to 2.1 MB more than they declare. A ratio's late round holds 33 MB afresh, where the old count gave 1.4.
  It leaves out the sums test, slices, packs and the home's conclusions.
- **At ten times its trips.** `ROWS=400000 examples/pay-study.sh` was answered and verified in 15 minutes, on four busy cores and in the dev profile. Its four members stayed under 760 MB through the tables, and reached 918 to 943 MB in the regression. That is one run, with no restart.
- **Cost.** Fewer chunks are summed at once after a restart or a handoff.
