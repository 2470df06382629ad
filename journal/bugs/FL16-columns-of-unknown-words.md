# FL16. `load` passed over a status or an amount in unknown words

**Status:** fixed

**Found by.** [A test of files in other languages](FL40-third-inputs.md).

**How it showed.** `abgebrochen` under `ergebnis` was saved as a trip, and 1.50 under `trinkgeld` was dropped. The page and `contribute` passed the first too, beside Ledgerline's own columns.

**Cause.** A further column was harmless unless some word of it was known to do harm.

| Option | Outcome |
| --- | --- |
| More words | Done twice before. |
| Refuse every further column | Not built. Programs write ids, ratings and notes beside their trips. |
| Refuse one with few different words | Not built. That is known only at the file's end, and a status among free remarks has many. |
| **Under an unknown heading, pass only cells that can be neither** | Chosen. They are all ids or times, all the same word, or all empty or zero. |

The rule needs one remembered cell, so the file is still streamed. Both readers use it.

**What it broke.** pandas writes the index of a filtered table last, as `__index_level_0__`, and such a Parquet file was refused (KD2). Headings of indices are now known in any place.

**Test.** `crates/trips/tests/files.rs` and `notes/unseen.rs`.

**Cost.** A harmless column of figures or of several words needs `--ignore` if its heading is not in `headings.json`. Under a known heading such as `notes`, words are still judged only if they are known.
