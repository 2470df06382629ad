# U2. Parquet that had to be refused was saved

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** With one bit flipped in a page that had a checksum, `load` exited with 0 and the pool's pay was 54162 cents, not 5010.
A file with a column `currency` of MXN was refused as CSV, and saved as dollars as Parquet.

**Cause.** The decoder was built without its check of checksums. Only the reader of exports looked at currencies, and it does not read Parquet.

**Fix.** The check is built in. The strict reader, in both formats, lets a `currency` that is neither empty nor `usd` spoil its run. So `load` does too.

**Tests.** `a_parquet_page_whose_checksum_is_wrong_refuses_the_file` and `a_column_of_currencies_must_name_no_other_than_dollars_in_either_format`.

**Cost.** A checksum for each page that has one. Most writers give none unless asked, ours included, and damage to such a page may still go unseen.

**Tried again.** A second tester had pesos saved as dollars from Ledgerline's own columns with a column `currency_code`, `Currency Code` or `moneda`. Only guessed tables knew those names.
The strict reader and both importers now know all four. The tests are `a_column_of_currencies_is_known_by_each_of_its_names` and the case of `own-pesos.csv` in `expected.json`.
