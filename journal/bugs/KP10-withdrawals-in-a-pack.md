# KP10. A driver whose withdrawal had been packed could neither save nor withdraw

**Status:** fixed. No release had it

**Found by.** A check of clients' records against the promises.

**How it showed.** Once the pack had been handed over, that driver's `load` and `withdraw` timed out for good.

**Cause.** Since the fix of [FL3](FL3-stopped-upload-outlives-withdrawal.md), `withdraw` saves an upload with no runs. A pack's directory dealt the papers out to its sources by counting runs,
and so filed that upload's under the batch before. A member that fetches a directory could likewise miss them, if they lay at the edge of a page.

**Fix.** The seat's index counts each batch's uploads, and the directory goes by that. If the papers do not add up, none is written.

**Test.** `a_driver_whose_withdrawal_is_in_a_pack_can_save_and_withdraw_again` in `network/packs.rs`.

**Cost.** Four bytes of memory for each batch.
