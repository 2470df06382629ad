# U1. `contribute` saved other values than the file had

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Each with a receipt and exit 0. `--map tip_cents=Tip`, for a column `Tips`, saved every tip as 0. `--map "duration_s=Time (seconds)"`
doubled every duration. `--set service=ride` turned Argyle's deliveries into rides. 24/06/15 to 24/06/19 were saved in five different years.

**Cause.** What the driver said was merged into the recipe, where it could not be told from the recipe's own defaults. A default excused a missing column,
a guess outlived the driver's word on its column, and one setting stood both for an empty cell and for a cell with no known word. A first number over 12 was taken to prove a day.

**Fix.** In the command and in the page alike:

- A column that the driver names must be there, and no longer gives the field that it was guessed for. The command refuses one column for two fields.
- A column of bare seconds is not guessed as time to add if most of its cells are a minute or more. That also covers a duration that is given in two units.
- A value stands in only for an empty cell. Uber's recipe has `unmatched` for products with no known word.
- If every date could begin with a year of two digits, the order is asked, and `year-first` is one of the answers.

Four more of the kind were found on the way. A value that was set was read in its column's unit, so `--set tip_cents=50` gave $50. An order that was
misspelt meant month first. So did any order in Ledgerline's own columns, once a spreadsheet had rewritten their dates. And `--map` cut a heading at its colon.

**Tests.** Thirteen cases of `trips/tests/exports/expected.json`, which both importers read, from "a column that the driver names must be there" on, and `a_column_is_mapped_to_one_field_and_its_name_may_have_a_colon`.
The older case of distances that no car could cover took them from the column of pay. It now takes the same numbers from another column, and expects the same refusal.

**Cost.** A driver whose dates all look like 24/06/24 is asked their order. One column can no longer be both the pay and the rider's fare.

**Tried again.** A second tester found two faults that this fix had brought, and two that it had missed. All are fixed, in the command and in the page.

- `--set 'bonus_cents=$2.00'` saved 2 cents, since a value had lost its column's unit and the sign was dropped. The sign now means dollars. A bare `2.00` for cents is not read, and its rows are listed.
- Odd seconds written `30.000` or `30 Sec` were no longer added, since a pattern of its own judged them. They are now judged by the reader of amounts. A number that it cannot read has its row listed.
- A guessed drive to the pickup was added to a total that the driver had mapped as the duration. Mapping another duration now takes that guess back, and asks.
- A mapped end was ignored beside a guessed duration, and `--set duration_s` replaced the lengths of rows that had an end. The end now wins in both cases.

The tests are the nine cases of `expected.json` from "a value with a dollar sign is in dollars" on. The cost is one more question for a driver who maps a duration.

**And again.** A third tester found three faults that those fixes had brought. Mapping an end threw away the guessed duration and pickup. So with the duration mapped as well, 15 minutes were saved of 25, and a row
with no end took a value that was set in place of its own minutes. The guesses now stay, and each row with an end passes them over. And a whole duration written `20:00` under `Time (seconds)` was guessed as time to add, so that every row was listed,
with no way out. Such a column is now asked about. The tests are the five cases from "a duration that is mapped beside an end keeps its pickup" on. The cost is that question, which `--set added_s=0` answers.
