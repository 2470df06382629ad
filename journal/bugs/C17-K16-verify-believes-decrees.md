# C17, K16. `verify` believed expelled groups, and councils that had been replaced

**Status:** fixed

**How it showed.** By reading. Groups that once were a majority could decree a key of their own and put any state under it. A replaced council's key was good for ever.

**Cause.** `verify` started from the charter alone, and took any decree that was valid from there.

**Fix.** It trusts one key, and prints it: `--council-key`, or the last seen in `--network`, or the charter's. A decree alone certifies nothing. A reader who has only the charter,
and has not heard of a decree, cannot know that its key was replaced.

**Test.** `decrees::an_exhibit_counts_only_under_the_key_that_its_reader_trusts`.

**Cost.** After a decree, answers must be exported again, and readers need the new key.

**Second reading.** It found nothing to mend.
