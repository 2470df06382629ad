# GT2. An upload in an object that was given up could not be withdrawn

**Status:** fixed

**Found by.** A test of the groups' orders.

**How it showed.** After `exclude --unreadable`, `withdraw` said `unchanged`. The committee kept the key, and a whole copy of the archive still had the ciphertext.

**Cause.** The client withdrew the uploads whose trips it knew, and it forgets those that are lost.

**Fix.** A driver with a lost upload also reads its account, and begins at the first key that is not withdrawn. The log took such a withdrawal already. A page is told only the first key, and begins there unless that is withdrawn.

**Test.** `an_upload_in_an_object_that_is_given_up_can_be_withdrawn_and_its_key_is_erased` in `network/bereft.rs`, which fails without the fix.

**Cost.** One or two more calls, for such drivers only.
