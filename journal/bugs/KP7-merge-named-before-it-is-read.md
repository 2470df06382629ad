# KP7. A crash during a merge skipped its read-back

**Status:** fixed

**Found by.** Reading `store/src/tidy.rs`.

**Cause.** A merged segment got its name before it was read back. After a crash in between, the store deleted its inputs on the strength of its directory, though the disk had written it wrongly.

**Fix.** It is read back under its temporary name.

**Test.** `a_merge_that_was_written_wrongly_costs_nothing_wherever_the_process_dies`, in the store's `failures.rs`.

**Cost.** None.
