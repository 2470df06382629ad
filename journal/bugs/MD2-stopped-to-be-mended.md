# MD2. Shares on failing disks could be given up once those nodes were stopped to be mended

**Status:** fixed, but for about a second after a disk recovers

**Found by.** A test of the mend for [CR3](CR3-failed-reads-taken-for-a-loss.md).

**How it showed.** Reads failed at all four members, and `exclude --lost` was refused with the advice to have them mended. Three were stopped for that. Seconds later, under a grace period of ten minutes, the same order was taken.
They came back with every segment unchanged, and 30 of 90 trips were left.

**Cause.** A signer asks each member whether its disk is only failing, and took silence for no. The log still had their claims to lack the batches, so no grace period applied.

**Fix.** A silent member counts as failing until the log has it as absent. That is the time that any holder has.

**What is left.** Just after its disk works again, a member says that it is not failing, before it has told the log what it holds. The order was taken in that moment once, and refused a second later.
A member could answer for whatever it has of those batches, but an old disk's stale sharings would then keep a true loss from ever being given up. That was not built, and has no test.

**Test.** `nor_can_they_once_a_member_is_stopped_to_have_its_disk_mended`, in `network/disks.rs`.

**Cost.** After a true loss, a member that has just died holds the order up for the grace period.
