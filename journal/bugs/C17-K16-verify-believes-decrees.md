# C17, K16. `verify` believed expelled groups, and councils that had been replaced

**Status:** fixed, but for decrees without a pedigree, where no fix is possible

**Found by.** The review of the council at db05a7c (C17). The project had already admitted K16.

**How it showed.** By reading. Groups that once were a majority could decree a key of their own and put any state under it. A replaced council's key was good for ever.

**Cause.** `verify` started from the charter alone, and took any decree that was valid from there.

**Fix.** It trusts one key, and prints it: `--council-key`, or the last seen in `--network`, or the charter's. A decree alone certifies nothing. A reader who has only the charter,
and has not heard of a decree, cannot know that its key was replaced.

That broke P42: after any decree the charter alone verified nothing. So a decree now has a *pedigree*: the last bulletin that the old council endorsed, and the pledges of 2t+1 of most of its committees, with the
same for earlier decrees. An honest node pledges only to a decree of the groups that it knows to be members, so those who have been expelled cannot make one. `verify` goes forward from the key that it trusts
by such steps, and never back. The groups sign the pedigree's hash and every follower checks it, so no relay can strip it.
The checker lost a council three seconds after a Seat, with the old committee, and its decree had no pedigree. So the council now endorses the very block of a Seat.

**What cannot be fixed.** A decree with `--unpledged` for half of the committees may have no such pledges, and nor may one for a council that was lost between a Seat and its word on that, if the old committee is not all there. All that then ties the new key to the charter is the
groups' signatures. Take a network whose founders truly decreed so, and one that has expelled them, where they make the same bytes offline around an answer of their own. A reader with only the charter is shown the
same file in both, and P42 has him believe it in one and refuse it in the other. He is asked for the key.
See the ledger's `open_bugs::the_key_of_a_decree_that_does_without_a_committee_descends_from_the_charters`.

**Tests.** `decrees::an_exhibit_counts_only_under_the_key_that_its_reader_trusts` and `an_exhibit_verifies_with_the_charter_alone_after_a_decree_that_every_committee_pledged_itself_to`. The ledger's `snapshots.rs` has
forged, borrowed and stripped pedigrees.

**Cost.** After a decree, a reader who knows of it refuses earlier exhibits, which must be exported again. Every snapshot carries each decree's bulletin and pledges, about 200 bytes a node, and a follower that
starts checks the last one's pledges.

**Second reading.** It found nothing to mend in the fix. A later one refuted the proof as it then stood. It holds only if no committee pledges, yet one unpledged committee of any number left a decree without a pedigree.
More than half now suffice (`the_key_of_a_decree_that_does_without_one_committee_of_three_descends_from_the_charters`). Fewer do not, since a forger may pick among all that were ever released, and the reader cannot tell
captured ones from those that were left. It costs this: expelled groups must have captured most committees of some bulletin, where it was all.
