# RS18. Answers that OP1 had spoilt were shown and verified as exact

- **Status.** They are now marked. Their figures cannot be mended, since the log has only what was opened.
- **Found by.** Reading the fix of [OP1](OP1-days-at-the-upgrade.md).
- **How it showed.** On the recorded network that the second release spoilt, a count with `saved_at >= '2020-01-01'` lacks the first release's trips. After the upgrade, `result` and `verify` gave it with no caveat.
- **Cause.** The fix mended the dates for later jobs, and nothing looked at earlier answers.
- **Fix.** `Caveats` has `may_be_misdated`, for the command, `verify`, Python and the page. It is set if the network began under rules 1, the answer was given under rules 2, and its days have some but not all of those up to the first switch.
  An old exhibit has all that in its own state.
- **Not chosen.** Going by the version would mark the right answer that is given when an old version is asked again. Refusing such exhibits would refuse true ones:
  a network whose nodes had replayed no batch at the switch was not spoilt, and the mended state does not tell which were.
- **Test.** `an_answer_that_was_given_while_trips_were_misdated_says_so_and_no_other_does`, in `crates/cli/tests/network/upgrades/second.rs`. The page's notice has none.
- **Cost.** Some right answers are doubted too. The second release's own `verify` still says nothing.
