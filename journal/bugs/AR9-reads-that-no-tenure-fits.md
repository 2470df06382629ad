# AR9. A job on archived rows never ended, if no fetch and chunk fitted between two handoffs

**Status:** fixed, for a least step of up to ten minutes

**Found by.** [A long read under churn](../drivers-totals.md#a-long-read-under-churn), whose test had then been moved to faster lines.

**How it showed.** With epochs of 60 s on 1 Mbit/s, a scan of 504 retired rows had not ended after nine handoffs.

**Cause.** Restored rows end with their committee. Seat did wait for a job that was behind, but only once that had logged a round, for a minute at most, and never beside a named member, even if the next committee had the same one.

**Fix.** In a partition with retired rows, Seat waits for a job that has made less than a round an epoch, until the tenure has lasted ten minutes. That is three times the least step at the reference. It does not wait if the handoff would fill a vacancy.

| Option | Why, or why not |
| --- | --- |
| Hand the restored rows over | a transfer of every piece is a second handoff, and a piece that is not finished is lost all the same |
| Smaller pieces after each vain tenure | a new cut voids the sums that are carried, and the fetch alone took 65 s on 300 kbit/s |
| Wait for as long as the job is behind by | built first. On 300 kbit/s the first wait ended with the round half done, and the job was in its last round when the simulator's 600 s were up |
| **Wait for up to ten minutes** | chosen |

**Tests.** `a_read_of_the_archive_ends_though_no_fetch_and_chunk_fit_in_an_epoch`, in `lab/tests/history.rs`, has the expected failure's case, and the 300 kbit/s that the test of long reads had at first.
That one demands again that every run meets a handoff, and not three of five.

**Cost.** With epochs of under ten minutes and an archive, a slow job can stretch one to that. Nothing changes with longer ones.
