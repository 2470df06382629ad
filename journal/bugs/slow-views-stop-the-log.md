# Slow disks or long round trips stopped the log

**Status:** fixed for slow views

**Found by.** A test in which each sync took a second at two councillors of four.

**How it showed.** No block was made in 190 s.

**Cause.** The timeouts were the same in every view.

**Fix.** They double once more than f views in a row have failed, and shrink when views are quick.

**Test.** `the_log_goes_on_and_survives_a_restart_though_a_proposal_and_its_votes_take_longer_than_a_view` in `council/tests/council/lines.rs`. It slows the lines, not the disks. In the case that showed it, 40 trips were saved in 55 s.

**Cost.** See [the design](../blocks-on-home-lines.md), which has the options and the wrong guesses too.
