# FL3. An upload that was stopped was saved after its driver's withdrawal

**Status:** fixed

**Found by.** A test of drivers' files, at 49f3c0c.

**How it showed.** Ctrl-C once the shares had left, and then `withdraw`. It said "All your trips are withdrawn", and 12,000 trips were saved seconds later. With nothing saved earlier, it said that there was nothing to withdraw.

**Cause.** A withdrawal covers what the log has. An upload in the members' pools, or on its way there, kept a valid sequence number.

**Fix.** The command and the page first spend that number on an upload with no runs. The log gives a number to one upload, so the stopped one is either dead, or saved and withdrawn with the rest.
An empty upload is no contribution: it replaces nothing, ends no reprints and brings no edition nearer.

| Other ways | Why not |
| --- | --- |
| Ask the members what they have pooled, and wait | It misses parcels that are still in a socket or at a gateway, and a member that signed and restarted |
| Have the log refuse the batch | It cannot tell the stopped upload from a corrected one of the same number, and a driver with nothing saved can put no entry there |
| Upload four rows of padding | Nobody else can see that they are empty, so each withdrawal would end an edition's reprints, and count among its ten drivers |
| Withdraw, spend the number, and withdraw again | This was written first. A page that slept between the steps could take back a corrected file from another device |

At first a batch of empty uploads left its key's own row unsealed, so that no load with it could be rescued. `withdrawals_take_effect_together_and_the_next_handoff_erases_them` caught that.
Empty uploads also counted in a partition's size, and so in `status`. The simulator's check of uploads against receipts caught that, in `every_promise_is_kept_through_two_splits_with_withdrawals_and_faults`.

**Tests.** `no_upload_that_was_on_its_way_counts_after_a_withdrawal` in `network/hostile.rs`; "shares that arrive after a withdrawal are not saved" in `web/test/interrupted.test.ts`; and
`empty_uploads_replace_nothing_and_neither_end_the_reprints_nor_bring_an_edition_nearer` in the ledger's `exclusions.rs`.

**Cost.** Every `withdraw` waits for one batch, and so for a committee that can save. It leaves an upload in the log even if there was nothing to withdraw.
