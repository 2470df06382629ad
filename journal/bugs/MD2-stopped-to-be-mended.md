# MD2. Shares on failing disks could be given up once those nodes were stopped to be mended

**Status:** fixed

**Found by.** A test of the mend for [CR3](CR3-failed-reads-taken-for-a-loss.md).

**How it showed.** Reads failed at all four members, and `exclude --lost` was refused with the advice to have them mended. Three were stopped for that. Seconds later, under a grace period of ten minutes, the same order was taken.
They came back with every segment unchanged, and 30 of 90 trips were left.

**Cause.** A signer asks each member whether its disk is only failing, and took silence for no. The log still had their claims to lack the batches, so no grace period applied.

**Fix.** A silent member counts as failing until the log has it as absent. That is the time that any holder has.

**A second fix.** Just after its disk worked again, a member said that it was not failing, before it had told the log what it holds. The order was taken in that moment once, and refused a second later.
By reading, the moment lasts as long as a restarted member's first scrub, which is minutes for a full seat. A member now says yes while a seat is still to be opened, and while it can read back a batch that the log takes it to lack.
We had turned that down, since an old disk's stale sharings would keep a true loss from being given up. But the member's index names the current sharing, so those can be left out.

**Tests.** `nor_can_they_once_a_member_is_stopped_to_have_its_disk_mended` and `nor_between_a_disks_recovery_and_the_logs_hearing_of_it`, in `network/disks.rs`. The second stops the log, and the member said no twenty times of twenty.

**Cost.** After a true loss, a member that has just died holds the order up for the grace period. One that has sound shares and has lost their records holds it up until it is stopped or revoked.
