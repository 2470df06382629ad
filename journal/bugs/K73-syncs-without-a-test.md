# K73. Two fixes of syncing had no test that failed without them

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** The simulator's power cuts passed with either sync taken out.

**Cause.** Later syncs covered for them.

**Fix.** Each is now watched at the moment when it matters.

**Tests.** One in `keyring.rs` sees which files are synced, and fails without that of the epoch keys' folder. The simulator checks a member's records as it signs for a handover: without their sync, seven of `blackout`'s eight seeds fail.

**Cost.** None to the system.
