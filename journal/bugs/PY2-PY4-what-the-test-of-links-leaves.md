# PY2 to PY4. What the tests of links and of totals left, and what they cost

**Status:** PY3 is fixed. PY2 and PY4 are fixed as far as any exact answer allows, and what is left of each has a test that is expected to fail.

**Found by.** A test of the mend for [ST1, ST9 and ST10](ST1-ST9-ST10-one-driver-in-two-cells.md).

## PY2. The test of a quantile depended on its spelling

One driver had trips on both platforms, and the pool was balanced so that this driver was the median. `median(pay - ubers)`, of two totals, was withheld. The same value as one total, `sum(if(platform = 'doordash', 100 * base_pay_cents, -1))`, gave the pay of that driver's one DoorDash trip.

**Cause.** `audit/totals.rs` asked whether a figure has several totals, and not whether it reads several kinds of trip.

**Fix.** Every quantile of totals needs ten drivers with all its kinds. **Test:** `median(net)`, in the first test of `jobs/products_of_totals.rs`. **Cost:** 28 MB became 36 for one such median on 40,000 made-up trips, and it is still shown.

**Left.** The plain median of drivers' DoorDash pay gave that trip too. It reads one kind. An exact median is some driver's total, and that driver may have one trip in it, as the median trip is one trip.
Withholding just then would tell as much of the driver, and would withhold most medians of a narrow window. Nothing in the answer says whose it is.

## PY3. Fits with month effects were refused, and the advice failed

On `synth --rows 40000 --seed 7`, `base_pay_cents ~ distance_m + factor(month(started_at)) | driver_id` is refused. Adjacent months share 36 to 55 drivers there, and 49 of the other 54 pairs share one to nine. So the refusal is right.
But it advised keeping to the commonest levels, which were refused too, and a lone fit's refusal has used up its uploads.

| Option | Verdict |
| --- | --- |
| have `--thin drop` leave out months until the rest are joined | by those counts it would keep two months of twelve, or three |
| leave out the drivers who span distant months | they are few, but their absence can thin another link, so the tests must be repeated until none changes, and every sum must be taken by driver. `cells` could not say which trips were fitted. Not built |
| give those drivers an effect for each month | another estimator under the same name |
| allow it, since the product of two months' indicators has no amount | it is still one driver's count of trips in each, against line 6 of the guarantee |
| **refuse, with wordings that work, and say so beforehand** | chosen |

**Fix.** The refusal, `--explain` and the reviewers' brief name the wordings. Each was asked on that pool, with drivers reserved:

| `base_pay_cents ~ distance_m` and | Errors | Trips fitted |
| --- | --- | --- |
| `+ month(started_at) + I(month(started_at)^2) \| driver_id` | classical, or clustered | 40,000 |
| `+ I(started_at >= '2025-07-01') \| driver_id` | classical | 40,000 |
| `+ factor(month(started_at)) \| driver_id`, in May and June | classical | 6,967 |
| `\| month(started_at)` | clustered | 40,000 |

**Test.** `so_is_each_that_it_names_for_months_beside_driver_effects`, in `jobs/links.rs`.

## PY4. Refusals answered questions of yes or no

One driver had one trip in a second city. Of seven clustered fits of the two cities, each on one weekday, only the fit of that trip's weekday was refused. A study allows 32 fits.

**Cause.** Each fit had its own test of whether anybody has a link that is not joined.

**Fix.** A fit whose links are all joined needs no such test, and is given. All the others of a file share one, over the links of all its clustered fits, so they stand or fall together. A revision audits a refused one anew, since another may have been to blame.

| Option | Verdict |
| --- | --- |
| refuse every later fit once one is refused | on paper: where the refusals begin is the weekday |
| one verdict for all clustered fits | on paper: `factor(city)`, which is nearly always refused, would take `\| city` with it |
| one such test for each file, and refuse the fits that want a second | on paper: the tutorial's revision has two |

**Test.** `which_fits_of_a_file_are_refused_says_nothing_of_the_trip_that_joins_two_cities`, in `jobs/links.rs`.

**Cost.** Each clustered fit's round of links is as large as the file's last was. If a file has over 128 kinds in all, a fit that needs the test is refused unless it is the last and all before it were given.

**Left.** Each approved file still tells one bit: that somebody has two levels. The fit must be given where nobody has both, as in the tutorial, and cannot be where one driver has.
