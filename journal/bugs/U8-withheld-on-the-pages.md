# U8. The pages named the wrong cells as withheld

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Where the command listed -1, 1 and 2 as withheld, the page said "1, 1, 2". The label 5-6 became "5 6". "Download as CSV" wrote an empty cell for a withheld value, as it does for a NULL.

**Cause.** Every key was taken for a slug such as new-york, whose hyphens are spaces. The file was written from the rows alone.

**Fix.** Only on the drivers' pages, and only if it is nothing but words and hyphens, is a key shown as a name. The file says `withheld`, as the table does.

**Tests.** "a key keeps its hyphens" and "the file tells a withheld value from a NULL", in `web/test/answer.test.ts`.

**Cost.** A column of numbers in that file may hold the word.
