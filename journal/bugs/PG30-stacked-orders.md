# PG30. Stacked orders counted their minutes twice

**Status:** fixed within a file

**Found by.** A test of the driver's page. Seven orders took 143 minutes and were saved as 178: $17.53 an hour for $21.82.

**Cause.** Only Uber's export was joined so that no second counts twice. Notes and Argyle's export were read row by row.

| Option | Outcome |
| --- | --- |
| Merge a stack into one trip, as for Uber | Not built. Two apps' orders have no one platform. An order that was left out before would be lost with the merged trip, which resembles the saved one. |
| Give the shared time to the earlier order | Not built. An order within another would last no time, and the last of a stack would seem to pay several times as well. |
| Divide each second evenly among the orders under way | Chosen. Each keeps its start and its pay, and the sum is exact to the second. |

Any overlap is shared, however small. A tolerance of two minutes would have left `checks/exports` as it was, whose offers come up to 100 s early, but Argyle's seconds are not rounded.
Its reference now halves those overlaps in SQL, and agreed with the importer on all of 150 files. Time that is added to a trip, such as the drive to the pickup, is not shared, since it may lie before the start.

**Trips that were saved whole.** A tag hashes the trip with its whole length, so it is the tag that earlier releases made, whichever orders the file has beside it.

**What failed.** At first the tag hashed the shortened trip. Nothing counted twice, but an order that was saved alone looked changed once a second was noted beside it, and the second was left out as its rival. `web/test/overlaps.test.ts` caught that.

**On real notes.** One driver's 130 rides, some of them shared, lost 840 of 90,663 seconds. Another's 120 lost 300 of 149,760.

**Test.** `crates/trips/tests/notes/copies.rs`, and `network/notes.rs` for what was saved whole.

**Left.** A saved trip cannot be shortened, so orders that come in two uploads still count common minutes again.
The saved one's tag has its span, so the later order could give up all the common time. That is the second option above: one that lies within the saved order would last a second, and pay thousands an hour. Refusing it loses its pay. Distances are as the driver gave them. Ledgerline's own columns are stored as they stand.
