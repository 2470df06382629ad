# PR1. A decree that dropped a withdrawal made resent trips count twice

**Status:** fixed

**Found by.** A check of clients' requests against the promises, at 49f3c0c.

**How it showed.** The council was cut off from the committee. Drivers withdrew and sent their files again, and a decree dropped the withdrawals. 60 trips counted as 110, and 50 still counted once everybody had withdrawn.

**Cause.** Which trips an upload has rests on what its driver saw saved, withdrawn or lost. The client gave up at a decree, but only once it had heard of it, and members took its upload meanwhile.
Afterwards the client knew one position for each trip, the later. And the log took no withdrawal that began before the end of an earlier one.

**Fix.**

- An offer has a position that its driver had seen, and members take none from before the last decree. That covers a dropped loss and a dropped upload too.
- The client remembers every copy of a trip. It withdraws from the first, and sends no third while any counts.
- Under rules 3 a withdrawal may begin at any upload that is not withdrawn. One may even follow the sixteenth.
- "Revoked", and what `withdraw` says of its effect, now come from a state that no decree can drop.
- The page drafts on the word of 2t+1 members, which only `--unpledged` can undo. It now also stops if an upload that was gone has come back.

**Not chosen.** Waiting for the committee to secure what the draft rests on costs every returning driver a round trip, and fails under `--unpledged`. The manifest cannot hold the era, since its form is frozen.
So the position is unsigned. A gateway that changes it gains nothing but after `--unpledged`.

**Tests.** `no_member_takes_an_upload_that_was_drafted_before_a_decree` in `network/hostile.rs`; the test in `client/src/saving/driver.rs`; and
`a_withdrawal_reaches_an_upload_from_before_an_earlier_one_but_only_once_after_the_last` in the ledger's `exclusions.rs`.

**Cost.** Eight bytes an offer. Trips that already count twice do so until their driver withdraws, since nobody else can read the tags.
