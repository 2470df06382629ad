# K4. A re-sharing could leave only t+1 honest copies

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** An honest holder was passed over while it restarted, on behalf of a liar who said that it lacked the batch. Another honest member lost its disk before
the first was topped up. The two who had kept their disks held sharings that did not fit, and the batch was lost.

**Cause.** Members replaced the old sharing as soon as the log took the new. They cannot tell a slow member from one that is gone.

**Fix.** The store is now a set of sharings. A commit covers nothing, so the rule against committing over a later sharing has gone, and space is won back only after `forget`.
A seat works out from the records which replaced sharings are spent: those whose possible holders have all signed for the same later one. It is not enough that each has some
later one, since two who were passed over in turn would have none in common. A split copies the others too. The log's state is as it was. A leader whose rescue
fails, or who finds too few holders, asks the members what they have, and rescues from any sharing that t+1 name. So does a member that stands in for it: without that the
first try staged the batch again and again, and the one holder never learnt that the liar took no part.

**The disk.** Keeping every sharing that is not spent would let liars fill the disk (L9). At first the later ones made way after two minutes and a partition's worth, and a holder that was still not
topped up could lose its only sharing. Now none makes way, and members refuse the re-sharing instead. One limit for the whole committee would not do: liars would use it up, no lost disk would be topped up, and
t+1 of those in one tenure would lose batches. So beyond a small common room, a re-sharing names a *sponsor* whose own room it takes, and counts only for what that member lacks. The log checks that
the sponsor signed, and has lost nothing since. A member that has run out resigns, which brings a handoff.

No bound that is independent of t can keep every sharing and refuse no honest member. If t members each lose a disk in turn, while another restarts, each top-up leaves a sharing that may be needed, and t liars can look just like that.

**Tests.** `misleading::a_holder_that_was_passed_over_still_counts_towards_a_rescue`, which was an expected failure, and the same with t liars in a larger committee. Units in
`seat/formers.rs` and the store's `every_sharing_of_a_batch_stays_through_merges_until_it_is_forgotten`. Three of the store's tests now forget what they replace.
`liars_cannot_push_a_sharing_out_while_a_holder_goes_without_a_top_up` was an expected failure. The test of the bound held that later sharings make way, and now holds that they are refused.
For sponsors: `a_large_batch_with_a_former_sharing_is_shared_anew_only_for_a_member_that_answers_for_it`, and the ledger's `a_sponsor_must_sign_…`. In the first, a member also runs out of room and resigns.

**Cost.** While a member is silent, batches that are topped up take twice their room until the next handoff, and liars can make that t+2 times. `Errand`, `Resharing` and a seat's shelf in the state have a new field, and
`Rummage` is a new call. A member that lacks a lost batch asks its fellows about it every eight seconds.

**Second reader.** Had ten batches salvaged on processes after two top-ups, restarts and two wiped disks. By reading, tried names that a liar chooses, crashes in a split's copy, and old
disks. It found that the first account of what is left was too kind, and that a reply could be of any length. A rotten former sharing keeps its file from being merged until the Release.
A reader of the sponsors, who ran no attack, found that re-sharings signed at once could each count on a batch's own room, batch after batch. That now works only once. An honest member that is twice passed over for a whole partition resigns, and its group is charged for the vacancy.

**An attack on the sponsors** lost nothing, but found two faults. A member would sponsor a convoy only if it lacked every batch in it. So liars who had used up the common room could void each convoy by giving its
leader one small batch first, as in M4. And by holding a signature back they could have an honest sponsor charged twice for one loss, until it resigned and its seat was drawn again. Both came of deciding at signing what only
the log can know. It now takes a sponsored re-sharing for just the batches that the sponsor lacks by then, and records which; members forget the rest. The rules for consent, and for one sponsored re-sharing at a time, have gone.

The tests are the ledger's `a_sponsored_re_sharing_counts_only_for_what_its_sponsor_lacks_by_then` and `a_sponsor_must_sign_…`, which now has the new rule, and `a_load_that_counts_only_in_part_…` in `seat/commit.rs`.
Both faults were found by reading. The first was tried on processes with 7 seats. With the mend, the first convoy counted though the liar had come first. But the old code ended the top-up too, since that liar is sooner or later too slow, so the attack was not kept as a test.
The second reader ran five top-ups under a `misleader` and a `shirker`, and found that a sponsor also comes to lack more by being passed over, which is mended.
