# Release builds wrapped on overflow, where tests panic

**Status:** fixed

**Found by.** Reading the build's profiles. No wrong answer was seen.

**Cause.** Cargo's default.

**Fix.** The project's own crates check for overflow in every profile. A panic in a job already refuses that job. One in an entry of the log would have stopped every node, and again at each start,
so `State::after` undoes that entry and calls it malformed. It copies the state for each entry only in a block that has had a panic.

An entry that counts could still leave a number that overflows at a later block. I listed the ledger's unchecked arithmetic with clippy's `arithmetic_side_effects`, about 130 lines, and followed those
that take a date, a weight, a muster, a generation or an extent from an entry. Each is bounded first. The random walk in `walk.rs` signs extreme numbers too.

**Test.** `an_entry_that_causes_a_panic_changes_nothing_and_those_around_it_count`, in the ledger's `walk.rs`.
