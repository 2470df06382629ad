# All of a driver's file is accounted for

**The problem.** After [every column was looked at](unused-columns.md), a fresh test found 25 more kinds of file that were saved wrongly with exit 0.
Nearly all had one cause: where no list of words matched, the importer went ahead.

| Option | Outcome |
| --- | --- |
| More words | Done twice before, and each time the next test found as many. |
| Ask about every column and row | Not built. Clean files would get as many questions as odd ones. |
| **Only cells and arithmetic excuse anything** | The test's 39 cases pass. A list can save a question about names, and none about figures. |

## Questions

These are the fields and columns that the page's importer asks about when a file is first opened. The page remembers the answers.
The first five files are those of `checks/exports`, which passed with its answers unchanged.

| File | Before | After |
| --- | --- | --- |
| Uber's, 2021 and 2025 | 1 | 1 |
| Argyle's | 1 | 1 |
| English notes with cash tips, peak pay and tolls | 8 | 8 |
| Spanish notes | 5 | 5 |
| 200 plain rows | 5 | 5 |
| the same with a store, an order number, a rating, a rate and notes | 5 | 10 |

## Checks

`web/test/layouts.test.ts` writes known trips in random layouts, half of whose words are made up. It found [three more faults](bugs/FL28-more-rows-that-are-no-trips.md)
after all 39 cases had passed.

Three samples were rewritten in 190 ways. Each was read alike, was refused, or had the one changed row left out, but for another offset in Ledgerline's own
columns (N10). Exponents, serial dates and full-width digits are still not read.

Notes of 20,000 rows took 3.0 s of CPU. `load` checked 300,000 rows in 0.6 s, and in 4.1 s with a further column of addresses. Each is one run on a busy machine.

## Left as it is

- A hidden sheet beyond column CZ refuses its workbook, and the message says why.
- A cell of type `d` that ends in Z is moved to the driver's zone, as any time in UTC is.
- A `Trip UUID` in Uber's payments is not read, since no export with one was at hand.
