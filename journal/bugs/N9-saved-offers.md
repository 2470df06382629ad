# N9. Declined offers that had been saved were not pointed out

**Status:** partly fixed

**Found by.** The journal admitted it.

**How it showed.** A file that no longer counted a saved trip was reported as sent before, and no more.

**Cause.** Only the file's trips were looked for among the saved ones, and never the reverse.

**Fix.** Both clients list the saved trips that a file lacks, if it has others of the same upload, platform and day, and say to withdraw and send it again. Nobody else can correct them, since nobody else has the file or can read the shares.

**Test.** `web/test/overlaps.test.ts`, which failed first. `open_bugs` in `sifting/tests.rs` shows that the earlier reading stays.

**Cost.** A file that begins in the middle of a saved day gets the notice too.
