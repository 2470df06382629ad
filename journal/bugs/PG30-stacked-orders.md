# PG30. Stacked orders counted their minutes twice

**Status:** fixed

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

## In two uploads

A saved trip cannot be shortened, so orders that came in two uploads, as with a file for each app, still counted their common minutes twice. So did a second order that was noted later in the same file: it gave up its half, and the saved one kept all of its own.

The saved one's tag has its start and its span, so the sender knows which seconds already count.

| Option | Outcome |
| --- | --- |
| The later order always gives up the common time | Exact in sum. But one that lies within a saved order would last a second, and pay thousands an hour. |
| It keeps at least the half that it would have in one file | Not built. Nothing is left out, and up to half of the overlap still counts twice. |
| Refuse any file that overlaps a saved trip | Not built. Uber's zip and another app's notes cannot be put in one file, so one of them could never be sent. |
| Tell the importer of the saved spans, and use its question | Not built. A page reads its file offline, and what is saved can change until the upload leaves. |
| Use the answer `shared_time` for it | Not built. A list of rows is a no for the rest, so an answer about the file would have been a silent no here. |
| **Ask when sending. A yes gives up the common time, if a quarter of the trip is left, and else leaves it out** | Chosen. The driver sees which it will be, and may keep the whole length. A quarter is what one of four orders keeps in one file. |

New orders divide what the saved ones leave among themselves. A shortened trip keeps its tag, so it is known again in any file. An app's own handover of up to five minutes is not asked about, as within a file.
All this takes a saved trip never to have shared time with a new one. A file that was saved in parts broke that, so a part now holds whole stacks.
A test of the fix found that a trip still gave up time, within its file, to one that was then left out or was saved already (KD3). It now gets that back.

**Test.** `web/test/stacking.test.ts`, for the page and the command, and `network/notes.rs`.

**Cost.** A question for each such file, and a script must give `--at-once`. The total is exact, but the earlier trip keeps all the common time, so it seems to pay less an hour and the later one more.
An order that lies within a saved one counts only if its driver keeps its whole length, or withdraws and sends both together. Distances are as the driver gave them. Ledgerline's own columns are stored as they stand.
