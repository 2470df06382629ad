# K65. 35 slow tests were in no make target

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading. Those of liars through handoffs had not run since kings dealt again.

**Cause.** They were marked as ignored, for their length, and nothing ran such tests.

**Fix.** They are `make check-slow`, a part of `make check`. Their first run found [R2](R2-stuffed-blocks.md) again, and [Q3](Q3-mute-members-slow-a-handoff.md).

**Test.** That part. [docs/reliability.md](../../docs/contributing/reliability.md#every-part-of-make-check) has its last run.

**Cost.** None to the system.
