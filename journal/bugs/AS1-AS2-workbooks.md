# AS1, AS2. Array formulas and newer conditional formats were missed

**Status:** fixed

**Found by.** A review of the code against calamine and the file format.

**How it showed.** Tips from an array formula that no spreadsheet had worked out were saved as zeros. Rows under an `x14` conditional format passed with no question, and its strike went to the last cell.

**Cause.** Only an array's first cell has the formula. The newer format gives its range after its rules, as text.

**Fix.** Each array's range is read from the sheet, so cells that the writer left out are covered too. A rule's range is taken from either place, and nothing after the cells marks one.

**Test.** `crates/trips/tests/notes/workbooks.rs`.

**Cost.** One more pass over each sheet, which was not timed.
