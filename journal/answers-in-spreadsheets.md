# Answers in spreadsheets

**The problem.** The page's CSV had exact fractions. A spreadsheet reads `1164077/777` as text, and `11/1` as a date. Labels such as `5-6` and lists such as `100,200` are open to the same.
The command and the Python package write no CSV of an answer, and `to_pandas` gives floats.

| Option | Outcome |
| --- | --- |
| quotes around such cells | Spreadsheets convert a cell after taking its quotes off. |
| `="5-6"` | It looks right in a spreadsheet, but makes a formula of an analyst's text. |
| a column of exact fractions beside each number | It doubles the columns, and those cells are misread as before. |
| decimals, an apostrophe before doubtful text, and a JSON file for exact values | Chosen. |

These were weighed by reasoning. No spreadsheet program was run.

**The cost.** R and pandas see the apostrophe too. So it goes only before text that begins as a formula does, or has digits and no word but a month's name or the like.
ISO dates are left alone, since they are read as what they are.
