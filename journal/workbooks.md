# Excel workbooks

Many drivers keep their log in Excel, and were told to save it as CSV. A sheet is now turned into CSV text and read as any table is,
so titles, totals, questions and row numbers need no second implementation.

The command uses calamine, cell by cell. Its usual call makes a full grid, and a cell in a sheet's far corner would ask for 17 billion.

| For the page | Outcome |
| --- | --- |
| read-excel-file 9.3 | Its source shows that an error cell becomes an empty one, so a tip of `#REF!` would be saved as none. It gives no formats either, so 15% would be $0.15 and euros dollars. |
| Our own, on an XML parser | Not built: it is plumbing that a library should keep. |
| hucre 1.3 | Chosen. It gives formats, errors, formulas and hidden sheets, and has no dependencies. It is 38 kB gzipped, fetched only for a workbook. It asks for Node 24, but what we use passes on 20. |

hucre also fills in a grid. It is given a range, and since it drops cells outside that without a word, the XML is searched for any first.

Showing each cell as Excel would was rejected: a format of whole dollars hides cents, and a short date loses its order. The stored value is used, with only the signs and units of its format.
A time is the exception. Excel stores a typed 5:30 as the morning, so it gets AM or PM only if the driver saw that.

| Rows | The page's reading, in Node | `contribute --dry-run`, in all |
| --- | --- | --- |
| 5,000 | 0.25 s | 0.5 s |
| 50,000 | 1.6 s | 7.1 s |
| 99,000 of 12 columns, over the limit | refused in 0.02 s | refused in 0.06 s |

These are single runs on a busy machine. The fixtures were written by XlsxWriter and openpyxl, and also tried after LibreOffice had saved them again. None came from Excel itself.
