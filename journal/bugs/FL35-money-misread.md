# FL35. Money and waits were misread, though the file showed it

**Status:** fixed

**Found by.** A test of drivers' files.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A tip counted twice where it equalled an ignored toll, though the driver had said that the pay includes it | Pay and tip that came to the total overruled the driver | Only a total that their word cannot explain does |
| In a column of fees, a refund was taken off too: $28 for $34 | Signs were dropped | Both signs in such a column refuse the file |
| "cancelled" in an end was not seen where the length was mapped | The cell was not needed | Its row is asked about |
| A tip of 50 beside pay in cents was $50 | Each column was dollars by itself | Its unit is asked |
| The amount before Uber's fee was saved beside the payout | An ignored column excused any total | None excuses a payout below the pay |
| "Espera en restaurante" also counted as an unpaid wait | Any heading that began with Espera did | It is asked about, as Wait is |

**Test.** The cases of `crates/trips/tests/exports/tables.json` from "a toll that equals the tip".

**Cost.** A script with such a file exits with 2 until it gives the answer.
