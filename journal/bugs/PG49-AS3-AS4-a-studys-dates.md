# PG49, AS3, AS4. A study took dates that nobody gave

**Status:** fixed

**Found by.** A review of what we assume of libraries, and a test of the researcher's page. The page signed `2027-02-30` as March 2. The command dropped the third date of three.

**Cause.** The page had a reader of its own, whose library hands dates to JavaScript's `Date`, which rolls them over. The command's library fills an array of two, and does not look for more.

**Fix.** The page calls the command's reader, in the importer's module, and its own is deleted. That reader takes a list, and wants two items.

**Test.** `web/test/study-file.test.ts`, and `a_mistake_in_a_heading_is_named` in `crates/query/tests/frames.rs`.

**Cost.** The module grew from 1.26 to 1.34 MB gzipped, for drivers too. A researcher now fetches it on choosing a study. A module of its own would spare drivers 76 kB, for a second build.
