# U13, U14. A damaged key file withdrew nothing, and output was cut short, each with exit 0

**Status:** fixed

**Found by.** A test of the clients.

**How it showed.** With one wrong digit in a driver's key file, `withdraw` said that no trips were left, and all 50 still counted. `contribute` ran out of time (U13).
On a disk that filled, `query > file` wrote 225 rows of 400, and `web invite` 137 codes of 500 (U14).

**Cause.** Nothing checked a key against the enrolment beside it. And printing dropped every error, for the sake of `head`.

**Fix.** The enrolment is verified before anything is sent. A command whose output failed, for another reason than a closed pipe, finishes its work and exits with 1.

**Test.** `network/mistakes.rs`.

**Cost.** None. A key file with no enrolment in it has nothing to be checked against.
