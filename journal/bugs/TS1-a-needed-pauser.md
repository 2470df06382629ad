# TS1. A job never ended if it needed a member that kept pausing

**Status:** fixed. It came with the fix of [SC2](SC2-pausing-members.md), and was in no release.

**Found by** a review of that fix, and then a test on real processes.

**How it showed.** One of four members had lost its shares, or lied that it had. Another paused for 2.2 s in every 5.2. A scan had not left its first round after 151 s and 33 attempts. Before SC2's fix it took 50 s.

**Cause.** A known pauser's silence ended an attempt if 2t+1 others were reliable. That counted members who answer, and not holders. So the next attempt had the same crew, and no chunk fitted between two pauses.
Likewise a slow sender was given up 2t times though no other held the inputs.

**Fix.** Its pauses end one attempt at a task. If it is in a later one, that is for want of others, and only timeouts apply, which grow. A slow sender is given up only if enough others have offered the inputs.
The short patience no longer counts towards being missed, which raises alarms.

**Tests.** `the_pauses_of_a_member_that_is_needed_end_only_one_attempt` and `a_very_slow_sender_that_is_needed_is_waited_for`, in `attacks/slow_members.rs`.

The first of those was not run without the fix. The test on real processes was, and with it the scan ended in 75 and 97 s.

**Cost.** Each task may still lose one attempt to each needed pauser. That scan made 12 or 13 attempts, where before SC2's fix it made 6, in 61 s.

**Untried.** A coordinator could see at its first plan that too few others have offered the rows, and wait the pauser out from the start.
