# FL34. Other inputs of the kinds that had been fixed were still saved wrongly

**Status:** fixed

**Found by.** Reading the importers against their own rules, and writing a second input for each place where they went ahead unasked.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "All amounts in MXN" above or below the table saved pesos as dollars | Titles and footers were not read | Another currency refuses the file. A word of cancellations, UTC or a commission puts its rows in doubt |
| Pay of `$10.00` that was merged over two rows counted for each | A dollar sign made it words, which are copied down | Only dates and text without figures are copied |
| Rows under "Offers under $15" or under a date and "Km" were saved | A caption could have no figure | Words where a trip has figures make one |
| `25%`, `brutto` or `#FORMULA!` in every row was passed over | Any one text was harmless | Only a word that is understood is, or a name |
| A wrong total called Gesamt passed as one bad row | One row may be lost unasked | Not if it has no start and pays more than any trip |
| Totals of a day or of the whole were saved where other rows came between | Only neighbours were summed | They are summed again without the sums, and day by day |
| 6-Nov-24 or 06/11/2024 beside 13/6/2024 was November | Only dates with the year first were thought to be a spreadsheet's | Both are asked about |
| A start outranked a date with no year | A date that could not be read was not compared | Its day is |
| "yes" under Never cancelled left the trip out, and Accepted beside Delivered kept it | Any word could come before "cancelled", and every known word counted | Both are asked about |
| "never came" as a row's total or length was passed over | Those cells only check others | Both are asked about |
| Uber's rides of an unknown status were dropped as not completed | Only two statuses meant completed | They count as rows left out |
| Uber's times with their seconds made zeros joined a fee to the next ride | Only missing seconds were noticed | Whole minutes are refused where two requests meet. Refusing them all was rejected, since nothing is then wrong |
| `load` passed `estado`, `aborted_at`, `currency_iso=484` and `$3.00` under a foreign heading | Its lists | A state that is no place is a status, a heading of currency admits only dollars, and a dollar sign is money |

**Test.** The cases of `crates/trips/tests/exports/tables.json` from "beside Ledgerline's columns", and `crates/trips/tests/files.rs`.

**Cost.** One more answer for a column with one unknown word in every row. Asking about every title and footer was rejected, since a titled file must read like a clean one, so those are still known by their words. So are the further columns of `load`, which promises to pass over others.

**Leads.** A date that a workbook stores as text ending in Z was moved by the time zone in the command, and is now read as shown. A hidden sheet beyond column CZ still refuses its workbook, with that cause.
