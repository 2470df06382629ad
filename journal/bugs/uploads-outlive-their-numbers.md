# An upload that waited while sequence numbers were given out again counted twice

**Status:** fixed

**Found by.** A check of clients' requests against the promises, at b9410d3.

**How it showed.** A driver had saved X, and was offering Y as upload 1. Then a decree dropped X, or the groups gave up the whole partition. The driver sent X and Y again, as upload 0, and members took the waiting upload too.
152 trips counted as 240, and 40 as 64. After the loss, the first `load` waited for as long as nobody sent the file again.

**Cause.** Members checked only an upload's number. A partition that begins again keeps its committee, so the client did not notice either.

**Fix.** [PR1's](PR1-decree-drops-a-withdrawal.md) covers the decree, and now covers the loss: members take no upload that was chosen before `State::numbered_since`, and the client drafts again when that moves.
The page stops if the committee keeps an upload that it does not know.

**Not chosen.** Members could compare `Manifest::previous` with the last upload's link. That takes a read or 32 bytes of memory for each upload, the link of a lost upload differs between devices, and it would miss a dropped withdrawal.

**Tests.** `an_upload_that_waits_while_its_whole_partition_is_given_up_is_drafted_again` in `network/exclusions.rs`; `uploads_are_numbered_afresh_only_from_the_loss_of_every_batch` in the ledger's `exclusions.rs`; and
"a page stops if the number of a withdrawn upload has gone to another" in `web/test/resending.test.ts`.

**After a split.** A later reading of the code found that the upper half of a split, which has a new id, forgot the loss. A client that slept through both could then have its old upload taken. That was shown only in the ledger's rules.
The state has no lineage, so a partition that has once lost everything now goes by the losses of all earlier partitions too. The test is `both_halves_of_a_split_remember_that_the_whole_numbered_its_uploads_afresh`.

**Cost.** In such a partition, another's loss can make uploads that are on their way be drafted again.
