# PY2 to PY4. What the tests of links and of totals leave, and what they cost

**Status:** open

**Found by.** A test of the mend for [ST1, ST9 and ST10](ST1-ST9-ST10-one-driver-in-two-cells.md). None has a test in the project yet.

## PY2. The test of a quantile depends on its spelling

One driver has trips on both platforms, and the pool is balanced so that this driver is the median. `median(pay - ubers)`, of two totals, is withheld. The same value as one total, `sum(if(platform = 'doordash', 100 * base_pay_cents, -1))`, is shown.
It gave the pay of that driver's one DoorDash trip in both runs. So did the plain median of drivers' DoorDash pay, in one run.

**Cause.** `audit/totals.rs` asks whether a figure has several totals, and not whether it reads several kinds of trip. The guarantee leaves quantiles out, so no promise is broken.

## PY3. Fits with month effects are refused, and the advice fails

On `synth --rows 40000 --seed 7`, `base_pay_cents ~ distance_m + factor(month(started_at)) | driver_id` with `--thin drop` is refused, and uses up its uploads. The fourth release answers it. By quarter it is the same.
Distant months nearly always share one to nine drivers, so the refusal is right. But it advises keeping to the commonest levels, and the six and the three commonest months are refused too. Adjacent months were not tried.

A clustered `factor(month(..))` is refused as well. There `| month(..)`, `--se hc1` and one month alone were all answered.

## PY4. Refusals answer questions of yes or no

One driver has one trip in a second city. Of seven clustered fits of the two cities, each on one weekday, only the fit of that trip's weekday is refused. That was so in both runs, and none was refused without that trip.
A study allows 32 fits. It is the same kind as any withheld cell, and only reviewers stop it. Hours and pay were not tried.
