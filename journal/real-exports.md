# Real exports

**The problem.** The first recipe for Uber was written from column names. On a real export it took the fare before commission for
pay, and left out the drive to the pickup: $48.58 an hour, where the truth was $28.90. Of six real files, none was read as it came.

## What was tried on

Public samples, none of which is kept here. The first two are in euros and francs, and are refused as they are, so their currency
code was changed to check the sums. Both importers gave the same trips and reasons for every file.

| File | Rows | Trips | Pay | Tips | Commission | Earned on rows left out |
| --- | --- | --- | --- | --- | --- | --- |
| Paris rides, 2021 (hestiaAI/hestialabs-experiences) | 262 | 242 | 3,082.20 | 37.00 | 1,027.81 | 9.00 |
| Lausanne deliveries, 2023-25 (the same) | 3,886 | 2,813, of about 3,840 rows | 53,558.85 | 872.54 | none | 227.77 |
| Los Angeles rides, to 2025 (ste-hue/uberdriver_dashboard) | 2,021 | 1,889, of 1,898 rows | 16,410.60 | 1,610.91 | 8,336.78 | 1,537.48 |
| Geneva rides, 2015 (hestiaAI) | 301 | refused: it has no payments | | | | |
| Lyft notes (Spoted21/lyft) | 137 | 130 | 988.46 | 145.00 | | |
| Lyft notes (liebscher/lyft) | 283 | 120; most others are waits | 1,059.69 | 145.11 | | |

For the two files of rides, a separate script added up the payments' lines at those rides' times, in decimals. Pay, tips and
commission agree to the cent. For all three, what is imported, passed on and left out adds up to the whole payments file: 3,137.10,
58,581.63 and 19,566.20. Los Angeles has payments for deliveries and no list of them, which is most of what it leaves out.
The Lyft notes needed no column mapped: only the city, app, kind of work, currency, time zone, the unit of "Distance",
and whether pay includes tips.

## Decisions

- **Payments are matched by time,** since the files share no identifier. A ride's lines bear its request's time. I expected
  equality, and 50 of Los Angeles's are a second early.
- **Deliveries are matched by counting.** Their lines bear the time of the customer's order, which is in no other file: only 365 of
  3,856 fall within a second of an acceptance. Pairing them in turn would keep the totals and swap neighbours' pay, which is a guess.
  Joining a run of deliveries until it has as many payments as deliveries is none, and costs only that a trip may be several
  deliveries. Orders that are carried together had to be joined anyway, or the second pays for three minutes' work.
- **The platform's cut.** In Paris, fares less pay is the commission, to the cent. In Los Angeles the riders' prices are 43,393.73
  and the payments' fares only 24,721.48, since Uber bills riders for fees and insurance that never reach the driver's statement.
  `rider_fare_cents` is what the customer paid, so there the price is taken, and the cut is 26,983.13. The page shows the commission too.
  I first told the two apart by the whole file's totals. One more trip could tip that, change every earlier trip, and have all count
  twice. Now a trip's own VAT decides. For the same reason an open order of dates is asked for, and not assumed.
- **An unknown kind of line leaves its trip out.** It might be a car's lease as well as a fee.
- **Plausibility is of the median,** and has no override. A wrong unit moves every trip, and whoever can press "send anyway" will.
  Euros pass it, which is why the currency must also be stated.

Times in Uber's files are subtracted on the local clock, since some have no other. A ride near a change of the clocks is
left out. I took two rides that ended before their request for such, but they were reserved: the request then bears the
booked time, so work starts at the pickup if that is earlier. `wait_duration_minutes` is the wait for the rider, which is now within
the working time. The wait for work is in a third file, which only some exports have, and is not read.
