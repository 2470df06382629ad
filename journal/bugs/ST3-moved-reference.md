# ST3. A series showed a raise where only its reference city had changed

**Status:** fixed

**Found by.** A test of standing studies.

**How it showed.** Nobody's pay changed. In the second week only five of Austin's drivers uploaded, so the fit left Austin out, and Denver became the reference. `series` printed -497 and then 292 for Seattle, in one table, and never named Austin.
Python and the page drew one line through both.

**Cause.** Each run's answer lists its cells and its references. The three views of a series took only terms and figures from it, and joined them by the term's name.

**Fix.** A fit's *basis* is its cells, its terms and its reference levels. Runs are numbered by that, and nothing joins two with different numbers.
The command begins a new table, says why, and gives each table's cells and references. The plots break their lines. `to_pandas` and the page's file have the columns `basis` and `references`.

The terms are part of it for networks without review. Those list no cells, and a reference that has no trips shows only as another term that is dropped.

| Option | Outcome |
| --- | --- |
| Break only where a reference moves | A fit with no factor also changes when a city drops out |
| Refuse a run whose reference is thin | The week's other contrasts are sound, and would be lost |
| Fix the cells at the first run | A cell that is thin later cannot be published, and one that grows would never be |
| Work every run out against a common reference | It is possible for one factor with an intercept, and not for interactions or a fit with no factor |

**Tests.** `test_fits_on_other_cells_are_told_apart_and_no_line_joins_them` in Python, which also reads the command's table, and "no line joins fits that rest on different cells" in `web/test/series.test.ts`.

**Cost.** A series over many small cities breaks often, even for terms that the change does not touch. A `WHERE` that names the large cities avoids that.
