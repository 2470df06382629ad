# RS3 to RS5, RS10, and PG10 to PG13. Four programs each guessed what an answer means

- **Status.** Fixed.
- **Found by.** Tests of the researcher's clients and of the pages.
- **How it showed.** A median of 225 trips stood beside another figure's N of 1125 (RS3). `verify` and the page said "too few drivers" of cities with hundreds (RS4, PG12).
  Python printed a withheld figure as it did a NULL, with no word of the holdout (RS5). A withheld 89% was an empty bar (PG10), and weekdays were plotted as figures (PG11).
  A study's files were all `answer.csv` (PG13). A study with no answer at all was listed as done, and exported (RS10).
- **Cause.** An answer did not say which columns are keys, nor why cells are withheld. The command, `verify`, Python and the page each worked that out from what it had to hand.
- **Fix.** `Rows` has `key_columns`. All four finish an outcome through `Caveats`, which has the version, whose drivers count, the exclusions and whether it is interim.
  The command and Python print one table and the same notes (`client/src/analyst/printed.rs`). The page gets the same fields as testimony, and words them itself, since it translates.
  Members also testify to the last published figures, by the command's own search.
- **More of the kind.** Python's `plot` took the first column for the key. A study's fits lost the order of their terms on the page. "As last published" printed a withheld value as NULL.
- **Test.** `web/test/agreement.test.ts` takes tables, an interim answer and a study with a fit through all four, and compares fields and caveats. It showed that the page had no file for an answer with no rows.
  `research.test.ts` and `python/tests/test_client.py` have the charts.
- **Cost.** A page that shows withheld cells has each member that it asks plan up to 64 recent questions, in the strangers' turn. That was not measured.
