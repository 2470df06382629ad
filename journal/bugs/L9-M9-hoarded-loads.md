# L9. One liar filled its fellows' disks with staged loads (also M9)

**Status:** fixed

**Found by.** The review of keeping (L9) and the review of the committee's protocols (M9), at db05a7c.

**How it showed.** It led errand after errand, and took none to the log. An honest member's store grew twelvefold in 90 seconds.

**Cause.** A staged load was discarded only when the log took some other re-sharing.

**Fix.** A member has room for one convoy of each leader (`keeping/dock.rs`). A new load pushes out the unsigned ones that it overlaps. While a signature
counts, nothing is pushed out and nothing comes in. Any load goes three minutes after it was staged, also across a restart, and no signature outlasts that.

**Tests.** `a_leader_that_never_ends_its_convoys_fills_no_disk` and `a_leader_that_takes_nothing_to_the_log_cannot_fill_its_fellows_disks` in
`network/misleading.rs`, and the dock's own.

**Cost.** A leader whose convoy was signed and then came to nothing leads no other for 15 seconds of the log's time. Each liar can still have one more copy of up to 64 loads kept.

**Second reader.** It tried to have a signed load pushed out, also across a restart, and found one way: a member that came back after a split took a state without its
committee for one without re-sharings, and could discard a load that the log had taken. Nothing is discarded on such a state now. No test shows that race.
