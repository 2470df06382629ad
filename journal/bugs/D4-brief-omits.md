# D4. The reviewers' brief said that a question published a count, and it published a trip

**Status:** fixed

**Found by.** The review of disclosure at db05a7c.

**How it showed.** `SELECT count(*) FROM trips ORDER BY CASE WHEN false THEN median(...) ELSE 1 END` was described as a count, and its public record held one trip's
amounts. `y ~ x - I(nullif(platform, 'lyft'))` "took every trip", and left Lyft's out. Eight cancelled copies of a question pushed its answered twin off the list of similar ones.

**Cause.** Lowering kept measures that a dead branch had made and nothing read, and the engine opens every quantile and every test. The description skipped a variable
whose terms were taken out. The list was ordered by wording alone.

**Fix.** A plan with a measure that is neither opened nor part of something opened is refused, in whichever clause it arose. The description names unused variables.
The list puts questions that have run first, and among those the approved ones, which an analyst cannot multiply.

**Tests.** `a_measure_that_the_answer_does_not_read_is_refused` and `a_description_names_a_variable_whose_terms_were_taken_out` in `crates/query/tests/disclosure.rs`;
`questions_that_were_never_answered_do_not_hide_one_that_was_from_reviewers` in `crates/cli/tests/network/review.rs`. All three failed before.

**Cost.** A query with an aggregate in a branch that can never be taken is refused.

**The second reader** tried dead measures inside derived values, sorting by those, and decoys, and found that `sum(x) IS NULL` was refused as unread. What remains is in an aid, and no rule rests on it:
the page searches only the latest thousand records, and eight answered standard questions can still push a standard twin off the list.

An aggregate under `IS NULL` is let through, since the description prints it. Sixteen questions that tried to hide one there were each described or refused:
see `asking_only_whether_an_aggregate_is_null_hides_nothing_from_reviewers`.
