# PR2. An erasure refused versions that held none of its trips

**Status:** fixed

**Found by.** A check of clients' requests against the promises, at 49f3c0c.

**How it showed.** The groups revoked a driver, who later withdrew. After a handoff, the versions between the two were refused, though each left out all of that driver's uploads.

**Cause.** An erasure barred the versions from the first upload to the withdrawal's effect, whatever else had excluded the uploads. The same range was written out twice.

**Fix.** `Removal::held_by` ends the range where any exclusion that covers those uploads first took effect. The switch to rules 3 frees the versions that were barred needlessly.

**Test.** `an_erasure_refuses_no_version_that_a_revocation_had_left_the_trips_out_of` in the ledger's `exclusions.rs`. Its second half shows the bug under rules 2.

**Cost.** A change of the rules.
