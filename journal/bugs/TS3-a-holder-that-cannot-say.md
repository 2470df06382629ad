# TS3. While the log stood still, a member that could not say what it had was called a holder

**Status:** fixed

**Found by.** A test of the status page, which failed once on a busy machine.

**How it showed.** Three of four members came back with empty disks. `status --json` listed two holders.

**Cause.** By reading: since [PG52](PG51-PG59-lost-data-called-safe.md), holders are asked whether they have any share, and only a no took one off the list. A member whose store is not open yet, or cannot be opened, or that answers late, says neither.

**Fix.** Only a yes keeps it on the list. The others are not named as emptied.

**Test.** `nor_is_it_called_one_while_the_log_stands_still`, in `network/disks.rs`.

**Cost.** While the log stands still, a member that has just restarted is left out for a moment.
