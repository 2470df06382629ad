# FI2, AS6, UL3. Columns of a known export were passed over

**Status:** fixed

**Found by.** A test of drivers' files, and a review of the code against Argyle's schema.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `cash_tip_usd` and `is_completed` in Uber's list were ignored | Any heading in Uber's style was taken for Uber's | Its headings are listed by name. `is_completed` passes only if it agrees with the status |
| A surge of 1.5 was saved as none | The same | It is read |
| Tips that a driver added to the list were lost if the payments came too, and so was money added to Argyle's export | Only the known columns were joined, and only `income.*` was asked about | Both are asked about |
| Argyle's `is_surge` was saved as no surge | The recipe said that it had none | `no_surge` asks. There is no multiplier to read, and `surge_pct` cannot be empty |
| Amazon Flex's groceries were saved as parcels | What the app is mostly for was taken as its word | `parcels` asks |

**Test.** `crates/trips/tests/notes/{guesses,services}.rs` and `web/test/guessing.test.ts`.

**Cost.** An Argyle export with a surge or with Amazon Flex needs an answer, and `checks/exports` now gives the first. A fit on the surge still takes those trips as having none, if the driver says yes.

## Whether the two questions are needed

Real exports are to get no new question, so both were looked at again. An export with no surge and no Amazon Flex gets neither.

| In place of the question | Why not |
| --- | --- |
| Save a surged trip with `surge_pct` 100 | The row says that it had one. That is AS6. |
| Work the multiplier out of its bonus | A bonus may as well be a quest, and a surge may be in the pay. |
| Leave those trips out | They are the best paid, so the rest would misstate the pay. |
| Store that the surge is unknown | That changes the row's encoding, and every query that reads the column. |
| Take Amazon Flex for parcels | That is UL3: it brings groceries too. |
| Save it as the "delivery" that the row has | Here that word means a meal, which is wrong for both. |

Each is a value that the row does not state, so both stay. Neither is asked again of a row that has been saved. `--set "service:Amazon Flex=parcel"` answers the second beforehand.
