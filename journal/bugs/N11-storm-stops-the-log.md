# N11, V2. A backlog stopped the log for good

**Status:** fixed

**Found by.** A storm at 800 nodes, and then a review of the design.

**How it showed.** A muster opened, and the height stood with the whole council up.

**Cause.** A block took all that waited. Each post was repeated every second, and each councillor sent its whole queue again as often.

**Fix.** Proposals are short, and shrink when they fail. Entries are sent once, and then offered by name, with backoff and a budget. So are posts repeated.

**Test.** `a_backlog_that_no_view_could_carry_is_ordered_though_a_member_is_dead` in `council/tests/council/lines.rs`. Also `council/src/pool/tests.rs` and `client/src/follower/reposts.rs`. The case with sixteen nodes passes.

**Cost.** See [the design](../blocks-on-home-lines.md), which has the options and the wrong guesses too.
