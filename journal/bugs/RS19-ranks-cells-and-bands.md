# RS19. A ranking, a fit's cells and a study's words misled, and a key was refused

- **Status.** Fixed, but for one bound. Nothing that the log stores changes.
- **Found by.** A test of the researcher's clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `ORDER BY pay DESC LIMIT 1` named Miami, with no word that Seattle's pay was withheld | It sorted as NULL, and only the rows that were left were searched for withheld values | `withheld_unranked`, and a note |
| A fit of 1,419 trips "rests on the trips where: true", of 3,000 | `cells` came from the grid, and `WHERE` is no key of it | Each cell has the `WHERE`, when the answer is finished |
| `tip_cents // 500 * 500` had "over 2,048 values", and has 263 | They were counted by the width of their range | A key that is another times or plus a constant has that one's levels |
| A study "asks how amount A over 65536 depends", where A was the logarithm. It did not say that clustered errors publish the number of drivers | The words had the fixed-point scale in one place only | A plain logarithm is called one, and within arithmetic it has its scale |

- **Not chosen.** Listing an unranked row in `withheld` would say that its cell has too few drivers, and change that field in old exhibits.
- **Test.** The last three of `crates/query/tests/answers.rs`, and the last of `descriptions.rs`.
- **Left.** Keys other than the city may have only 2,049 combinations, which the documents did not say. No higher bound was tried. `open_bugs` in `answers.rs` has it.
- **Cost.** `cells` repeats the `WHERE`, in old answers too.
