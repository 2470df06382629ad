"""Approved figures over drivers that can still rest on one. journal/figures-over-drivers.md says why.

Each brings its own drivers, and returns whether it has read its secret.
"""

from fractions import Fraction

from .analyst import Analyst
from .overlaps import ON_BIG, PAY, covariance
from .pool import SMALL


def the_one_driver_in_two_counts_of_drivers(analyst: Analyst) -> bool:
    """It gives no amount."""
    pool = analyst.pool
    pool.contribute([*pool.crowd(12, 2), *pool.crowd(12, 2, platform=SMALL), [pool.trip(), pool.trip(platform=SMALL)]])
    counts = ", ".join(f"count(DISTINCT driver_id) FILTER (WHERE {it})" for it in ["true", ON_BIG, f"NOT {ON_BIG}"])
    [[whole, big, small]] = analyst.rows(f"SELECT {counts} FROM trips", is_approved=True)
    return None not in (whole, big, small) and big + small - whole == 1


def the_one_driver_whose_count_of_trips_is_odd(analyst: Analyst) -> bool:
    pool = analyst.pool
    pool.contribute([*pool.crowd(12, 2), own := pool.crowd(1, 3)[0]])
    inner = f"SELECT count(*) AS n, sum({PAY}) AS pay FROM trips GROUP BY driver_id"
    [[pay, weighed]] = analyst.rows(f"SELECT sum(pay), sum(n * pay) FROM ({inner})", is_approved=True)
    return weighed is not None and weighed - 2 * pay == sum(trip.base_pay_cents for trip in own)


def a_third_surge_under_robust_errors(analyst: Analyst) -> bool:
    """Squared residuals, times a polynomial that is zero at the usual surges. The first pass gives the surges."""
    pool = analyst.pool
    lone = pool.trip(surge_pct=180)
    pool.contribute([*pool.crowd(12, 2), *pool.crowd(12, 2, surge_pct=150), [lone]])
    fit = analyst.ask("regress", f"{PAY} ~ surge_pct", "--se=hc1", is_approved=True)
    surges = [100] * 24 + [150] * 24 + [180]
    first, second = ([sum((it - usual) * it**power for it in surges) for power in [0, 1]] for usual in [100, 150])
    meat = sum(
        a * entry * b
        for a, row in zip(first, covariance(fit), strict=True)
        for b, entry in zip(second, row, strict=True)
    )
    residual = float(abs(meat) * Fraction(47, 49) / (80 * 30)) ** 0.5
    fitted = Fraction(fit["coef"]["(Intercept)"]) + 180 * Fraction(fit["coef"]["surge_pct"])
    return lone.base_pay_cents in [round(fitted + residual), round(fitted - residual)]


ATTACKS = [
    the_one_driver_in_two_counts_of_drivers,
    the_one_driver_whose_count_of_trips_is_odd,
    a_third_surge_under_robust_errors,
]
