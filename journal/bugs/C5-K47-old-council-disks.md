# C5, K47. Council members with old disks voted at once, and the log forked

**Status:** partly fixed

**How it showed.** Two of four were put back from backups, and started with a third that had been off. They made a second branch, with 46 of 69 acknowledged uploads.

**Cause.** A member that the council could not run without trusted its journal at once, and asked nobody outside the council.

**Fix.** It first hears the heights of 2t+1 of every committee, or of the whole council and t+1 of each, and waits until its node has come so far. The node's last block
is the floor below which it does not vote. A receipt needs 2t+1 members to have its block, so no branch can leave one out.

**What is left** of K47: beyond that floor a member with an old disk may still vote twice in a view, and so counts among the f. With more than f such members and liars, blocks that
no receipt rests on can be replaced. Followers then refuse the other branch aloud.

**Tests.** `council_members_with_old_disks_catch_up_before_they_vote` and `a_whole_council_with_old_disks_makes_no_second_log`, in `decrees.rs`.
What is left: `open_bugs::one_liar_who_says_that_it_is_starting_does_not_make_a_member_vote`, in `council/src/rejoin.rs`.

**Cost.** After a general outage the log waits for the committees. If one never comes back, or no member's engine has the last blocks, it takes a decree.

**Second reading.** A node that first named a height of an earlier era was never asked again. Now it is.
