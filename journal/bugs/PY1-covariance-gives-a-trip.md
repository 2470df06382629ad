# PY1. An approved covariance of drivers' totals still gave one driver's trip

- **Status.** Fixed. [Counts of drivers](../figures-over-drivers.md#what-is-left) stay open.
- **Found by.** A test of the mended audit, on real networks.
- **How it showed.** Forty drove for Uber, and 24 of them had tried DoorDash once. Forty couriers had 2 to 9 deliveries, and one of them had made one Uber trip. Over those with a delivery, a covariance and two means gave
  the mean of `(dashes - 1) * uber_pay`, to which only that courier adds. The trip's pay, distance and duration were read exactly, three times of three.
- **Cause.** The mend of [ST10](ST1-ST9-ST10-one-driver-in-two-cells.md) tested "has every kind" and "has two trips of this kind" apart. The Uber drivers passed the first, and the couriers the second. A product needs both of the same drivers.
- **Fix.** One mark in place of several: the rows that have two trips of every kind that the figure reads (`query/src/audit/totals.rs`). [The decision](../figures-over-drivers.md#subqueries-kinds-as-marks) has the other forms.
- **More of the kind,** closed too: `(uber - 1) * (lyft - 1)`, where many have two trips on one platform or on the other.
- **Test.** In `crates/lab/tests/jobs/products_of_totals.rs`: `two_trips_of_one_kind_count_only_beside_the_other_kinds`, and the one after it. Both fail with the earlier marks.
  On a real network, the first case now has its covariances withheld and its means shown.
  Two older tests there wanted figures shown though nobody had two trips on both platforms, which is the rule that leaked. Their few drivers now have two on each, and they expect what they did.
- **Cost.** A product of two platforms' totals is withheld unless ten drivers have two trips on each, where one on each would do. That bites in narrow windows, and with many kinds. Such a figure has one key for its kinds, where it had one more for each kind. On `synth --rows 40000 --seed 7` the covariance of Uber trips and DoorDash pay is still shown, alone and beside two variances. Bytes and times were not measured.
