# K4. A re-sharing could leave only t+1 honest copies

**Status:** partly fixed

**How it showed.** An honest holder was passed over while it restarted, on behalf of a liar who said that it lacked the batch. Another honest member lost its disk before
the first was topped up. The two who had kept their disks held sharings that did not fit, and the batch was lost.

**Cause.** Members replaced the old sharing as soon as the log took the new. They cannot tell a slow member from one that is gone.

**Fix.** The store is now a set of sharings. A commit covers nothing, so the rule against committing over a later sharing has gone, and space is won back only after `forget`.
A seat works out from the records which replaced sharings are spent: those whose possible holders have all signed for the same later one. It is not enough that each has some
later one, since two who were passed over in turn would have none in common. A split copies the others too. The log's state is as it was. A leader whose rescue
fails, or who finds too few holders, asks the members what they have, and rescues from any sharing that t+1 name. So does a member that stands in for it: without that the
first try staged the batch again and again, and the one holder never learnt that the liar took no part.

**What is left.** Keeping every sharing that is not spent would let liars fill the disk (L9), and refusing to sign would let them stop top-ups. So the oldest of a batch stays in any
case, and later ones last for two minutes, and until a partition's worth has been replaced after them. The oldest may never have had all the honest members. Liars must then pass one
over, have the whole partition shared anew before it is topped up or replaced, and wait for a lost disk, which is one fault more than t. Keeping each member's last sharing without
limit was weighed: t liars alone could then make every store t times larger. No bound on the store ends this while a top-up replaces sharings, since members who are silent by turns leave
any number of which none covers another. A top-up that mends the member's share of the same sharing would, and that is a new protocol.

**Tests.** `misleading::a_holder_that_was_passed_over_still_counts_towards_a_rescue`, which was an expected failure, and the same with t liars in a larger committee. Units in
`seat/formers.rs` and the store's `every_sharing_of_a_batch_stays_through_merges_until_it_is_forgotten`. Three of the store's tests now forget what they replace.
`formers::tests::open_bugs` shows what is left.

**Cost.** While a member is silent, batches that are topped up take twice their room until the next handoff, and liars can make that three times. `Errand` has a new field, and
`Rummage` is a new call. A member that lacks a lost batch asks its fellows about it every eight seconds.

**Second reader.** Had ten batches salvaged on processes after two top-ups, restarts and two wiped disks. By reading, tried names that a liar chooses, crashes in a split's copy, and old
disks. It found that the first account of what is left was too kind, and that a reply could be of any length. A rotten former sharing keeps its file from being merged until the Release.
