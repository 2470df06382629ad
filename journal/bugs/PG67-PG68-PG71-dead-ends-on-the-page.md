# PG67, PG68, PG71. Dead ends and wrong words on the driver's page

**Status:** fixed

**Found by.** A test of the driver's page.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "Go on without N rows" stayed once pressed | A row's key is made of its cells, and the next reading no longer gave those | The form keeps them |
| Blank City and App columns lost every row, with no question | The heading alone was taken for the answer | A blank one gives no field, in the command too |
| No cell was asked for if every row was lost | The importer asks for leave to go on only if some trip is left | The page then asks for each odd cell |
| A date with no year blamed Start, and a note that was added to the tip showed `tip_cents` | A reason began with the outermost field | It begins with the column to blame, and says that the year is missing |
| A picture was "not UTF-8 text" | The importer knows only bytes | The page names a picture or a PDF that was refused |
| "You can do this 15 times" after a withdrawal | Members do not tell a driver the count | It says what the 16th does, counting earlier ones. It still gives no count |

**Test.** `web/test/answers.test.ts`, and `a_date_with_no_year_is_blamed_itself` in `crates/trips/tests/notes/times.rs`. The last row's wording has none.
