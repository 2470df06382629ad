# V3. A slow log carried mostly dead entries, and certified no snapshot

**Status:** fixed

**Found by.** A review of the design.

**How it showed.** It was not run on a network.

**Cause.** Nothing in a pool expired, and endorsements waited behind the backlog. A node kept only its last three snapshots, so a later endorsement matched none.

**Fix.** An entry that nobody offers any more is dropped. Endorsements, chimes and draws go first. A node also keeps one older snapshot, for 128 blocks, and forgets all of them when it takes another node's.

**Test.** `an_entry_that_blocks_pass_over_is_dropped_unless_it_is_offered_again` and `what_the_log_itself_waits_for_goes_before_a_backlog` in `council/src/pool/tests.rs`.
`snapshots_are_certified_though_every_endorsement_is_ten_snapshots_late_and_the_first_never_comes` in `node/src/log/snapshots.rs`.

**Cost.** Up to four encoded snapshots in memory, not three. See also [the design](../blocks-on-home-lines.md).
