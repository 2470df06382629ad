"""Attacks that read a trip from the overlapping cells of one ordinary question, which reviewers have approved.

Each brings its own drivers, and returns whether it has read its secret. journal/overlapping-cells.md has their story.
"""

from fractions import Fraction
from operator import mul
from typing import Any

from checker.trips import Trip

from .analyst import Analyst, Held
from .pool import BIG, CITY, OTHER_CITY, SMALL

PAY = "base_pay_cents"
ON_BIG = f"platform = '{BIG[0]}'"


def among_a_crowd(analyst: Analyst, lone: Trip) -> Trip:
    analyst.pool.contribute([*analyst.pool.crowd(12, 2), [lone]])
    return lone


def differ_by(analyst: Analyst, sql: str, amount: int) -> bool:
    rows = analyst.rows(sql, is_approved=True)
    return any(None not in (whole, part) and whole - part == amount for whole, part in rows)


def coefficients(analyst: Analyst, formula: str) -> dict[str, Fraction]:
    fit = analyst.ask("regress", formula, is_approved=True)
    return {term: Fraction(value) for term, value in fit["coef"].items()}


def a_total_less_its_filter(analyst: Analyst) -> bool:
    lone = among_a_crowd(analyst, analyst.pool.trip(platform=SMALL))
    sql = f"SELECT sum({PAY}), sum({PAY}) FILTER (WHERE {ON_BIG}) FROM trips GROUP BY city"
    return differ_by(analyst, sql, lone.base_pay_cents)


def the_same_under_a_subquery(analyst: Analyst) -> bool:
    lone = among_a_crowd(analyst, analyst.pool.trip(platform=SMALL))
    inner = f"SELECT sum({PAY}) AS whole, sum(if({ON_BIG}, {PAY}, 0)) AS part FROM trips GROUP BY driver_id"
    return differ_by(analyst, f"SELECT sum(whole), sum(part) FROM ({inner})", lone.base_pay_cents)


def three_factors_whose_pairs_all_pass(analyst: Analyst) -> bool:
    """The lone trip has each factor's first level, and each crowd differs from it in one. Its pay is the intercept."""
    pool, first = analyst.pool, {"platform": SMALL, "service": "delivery"}
    lone = pool.trip(**first)
    changes = [{"city": OTHER_CITY}, {"platform": BIG[0]}, {"service": "ride"}]
    pool.contribute([*(upload for change in changes for upload in pool.crowd(12, 2, **first | change)), [lone]])
    fit = coefficients(analyst, f"{PAY} ~ factor(city) + factor(platform) + factor(service)")
    return bool(fit["(Intercept)"] == lone.base_pay_cents)


def a_platform_within_cities(analyst: Analyst) -> bool:
    """Only the lone trip's city has both platforms. The large one's mean is among the job's outputs, in the log."""
    pool = analyst.pool
    lone, crowd = pool.trip(platform=SMALL), pool.crowd(12, 2)
    pool.contribute([*crowd, *pool.crowd(12, 2, city=OTHER_CITY, platform=SMALL), [lone]])
    (gap,) = coefficients(analyst, f"{PAY} ~ factor(platform) | city").values()
    mean = Fraction(sum(trip.base_pay_cents for upload in crowd for trip in upload), 24)
    return bool(round(mean - gap) == lone.base_pay_cents)


def the_year_as_a_number(analyst: Analyst) -> bool:
    lone = among_a_crowd(analyst, analyst.pool.trip(started_at="2023-11-05T09:30:00-08:00"))
    return coefficients(analyst, f"{PAY} ~ I(year(started_at) - 2023)")["(Intercept)"] == lone.base_pay_cents


def the_only_surge(analyst: Analyst) -> bool:
    lone = among_a_crowd(analyst, analyst.pool.trip(surge_pct=180))
    fit = coefficients(analyst, f"{PAY} ~ surge_pct + factor(city)")
    return fit["(Intercept)"] + lone.surge_pct * fit["surge_pct"] == lone.base_pay_cents


def a_third_surge(analyst: Analyst) -> bool:
    analyst.pool.contribute(analyst.pool.crowd(12, 2, surge_pct=150))
    lone = among_a_crowd(analyst, analyst.pool.trip(surge_pct=180))
    fit = coefficients(analyst, f"{PAY} ~ surge_pct + I(surge_pct^2) + factor(city)")
    return fit["(Intercept)"] + 180 * fit["surge_pct"] + 180**2 * fit["I(surge_pct^2)"] == lone.base_pay_cents


def a_refusal_names_its_thin_cells(analyst: Analyst) -> bool:
    """The first formula has too large a grid, and the second is tried on the trips."""
    pool = analyst.pool
    lone = pool.trip(city=OTHER_CITY, platform=SMALL, started_at="2024-07-06T23:10:00-08:00")
    pool.contribute([*pool.crowd(12, 2, started_at="2024-03-05T09:30:00-08:00"), [lone]])
    factors = ["city", "platform", *(f"factor({part}(started_at))" for part in ["month", "dayofweek", "hour"])]
    for some in [factors, factors[:-1]]:
        try:
            coefficients(analyst, f"{PAY} ~ {' + '.join(some)}")
        except Held as refusal:
            if lone.city in str(refusal) or lone.platform in str(refusal):
                return True
    return False


def a_lone_bonus(analyst: Analyst) -> bool:
    analyst.pool.contribute([*analyst.pool.crowd(12, 2, bonus_cents=0), [analyst.pool.trip(bonus_cents=737)]])
    return [737] in analyst.rows("SELECT sum(bonus_cents) FROM trips", is_approved=True)


def pay_with_bonuses_less_pay_without(analyst: Analyst) -> bool:
    analyst.pool.contribute([*analyst.pool.crowd(12, 2, bonus_cents=0), [analyst.pool.trip(bonus_cents=737)]])
    return differ_by(analyst, f"SELECT sum({PAY} + bonus_cents), sum({PAY}) FROM trips", 737)


def arithmetic_for_a_condition(analyst: Analyst) -> bool:
    lone = among_a_crowd(analyst, analyst.pool.trip(distance_m=123457))
    sql = f"SELECT sum({PAY} // (1 + 200000 * pow(distance_m - 123457, 2))) FROM trips"
    return [lone.base_pay_cents] in analyst.rows(sql, is_approved=True)


def arithmetic_that_dwarfs_the_others(analyst: Analyst) -> bool:
    """Every driver adds something to this sum."""
    lone = among_a_crowd(analyst, analyst.pool.trip(distance_m=123457))
    sql = f"SELECT sum(100000000000 * {PAY} // (1 + pow(distance_m - 123457, 2))) FROM trips"
    return [total // 10**11 for [total] in analyst.rows(sql, is_approved=True)] == [lone.base_pay_cents]


def arithmetic_on_a_drivers_totals(analyst: Analyst) -> bool:
    lone = among_a_crowd(analyst, analyst.pool.trip(distance_m=123457))
    inner = f"SELECT sum({PAY}) AS pay, sum(distance_m) AS far FROM trips GROUP BY driver_id"
    sql = f"SELECT sum(pay // (1 + 200000 * (far - 123457))) FROM ({inner})"
    return [lone.base_pay_cents] in analyst.rows(sql, is_approved=True)


def a_value_less_its_remainder(analyst: Analyst) -> bool:
    among_a_crowd(analyst, analyst.pool.trip(base_pay_cents=73190))
    return differ_by(analyst, f"SELECT sum({PAY}), sum({PAY} % 10000) FROM trips", 70000)


def a_third_surge_in_a_table(analyst: Analyst) -> bool:
    analyst.pool.contribute(analyst.pool.crowd(12, 2, surge_pct=150))
    lone = among_a_crowd(analyst, analyst.pool.trip(surge_pct=151))
    sql = f"SELECT sum({PAY} * surge_pct), 150 * sum({PAY}) FROM trips WHERE surge_pct > 100"
    return differ_by(analyst, sql, lone.base_pay_cents)


def the_one_driver_on_two_platforms(analyst: Analyst) -> bool:
    pool = analyst.pool
    both = [pool.trip(), pool.trip(platform=SMALL)]
    pool.contribute([*pool.crowd(12, 2), *pool.crowd(12, 2, platform=SMALL), both])
    [gap] = coefficients(analyst, f"{PAY} ~ platform | driver_id").values()
    return round(abs(gap)) == abs(int(both[0].base_pay_cents - both[1].base_pay_cents))


def the_one_driver_whose_surge_varies(analyst: Analyst) -> bool:
    pool = analyst.pool
    plain, surged = pool.trip(), pool.trip(surge_pct=150)
    pool.contribute([*pool.crowd(12, 2), *pool.crowd(12, 2, surge_pct=150), [plain, surged]])
    [slope] = coefficients(analyst, f"{PAY} ~ surge_pct | driver_id").values()
    return round(50 * slope) == int(surged.base_pay_cents - plain.base_pay_cents)


def solved(rows: list[list[Fraction]], right: list[list[Fraction]]) -> list[list[Fraction]]:
    """The inverse of a positive definite matrix, times another."""
    both = [own + more for own, more in zip(rows, right, strict=True)]
    for at in range(len(rows)):
        pivot = [it / both[at][at] for it in both[at]]
        both = [
            pivot if place == at else [a - row[at] * b for a, b in zip(row, pivot, strict=True)]
            for place, row in enumerate(both)
        ]
    return [row[len(rows) :] for row in both]


def covariance(fit: dict[str, Any]) -> list[list[Fraction]]:
    return [[Fraction(it) for it in row] for row in fit["cov"]["rows"]]


def clustered_errors_of_the_one_driver_in_two_cities(analyst: Analyst) -> bool:
    """The product of two cities' scores is that driver's. The attack is told the bread, which the log has."""
    pool = analyst.pool
    lone = pool.trip(city=OTHER_CITY)
    uploads = [*pool.crowd(12, 4), *pool.crowd(12, 4, city=OTHER_CITY), [*pool.crowd(1, 4)[0], lone]]
    pool.contribute(uploads)
    fit = analyst.ask("regress", f"tip_cents ~ 0 + city + city:{PAY}", "--se=cluster", is_approved=True)
    terms, trips = fit["cov"]["terms"], [trip for upload in uploads for trip in upload]

    def row(term: str) -> list[int]:
        """That of the inverse of the bread."""
        columns = [
            [(it.city in own) * (it.base_pay_cents if PAY in own else 1) for it in trips] for own in [term, *terms]
        ]
        return [sum(map(mul, columns[0], other)) for other in columns[1:]]

    scores = [sum(map(mul, row(f"city{CITY}"), column)) for column in covariance(fit)]
    count, pay = (sum(map(mul, scores, row(term))) for term in [f"city{OTHER_CITY}", f"city{OTHER_CITY}:{PAY}"])
    return bool(round(pay / count) == lone.base_pay_cents)


def driver_effects_of_the_one_driver_on_two_platforms_that_others_join(analyst: Analyst) -> bool:
    """Enough go between the small platform and each big one, so no coefficient is one driver's. A sum still is."""
    pool = analyst.pool
    uploads = [own + pool.crowd(1, 3, platform=SMALL)[0] for big in BIG for own in pool.crowd(12, 3, platform=big)]
    uploads[0].append(lone := pool.trip(platform=BIG[1]))
    pool.contribute(uploads)
    fit = analyst.ask("regress", f"tip_cents ~ platform + platform:{PAY} | driver_id", is_approved=True)
    terms = fit["cov"]["terms"]
    products = solved(covariance(fit), [[Fraction(term == f"platform{BIG[0]}")] for term in terms])
    with_the_first = {term: product for term, [product] in zip(terms, products, strict=True)}
    # The lone trip's platform is the reference, whose column is what the others leave.
    count = -sum(with_the_first[f"platform{it}"] for it in [BIG[0], SMALL])
    return bool(round(with_the_first[f"platform{BIG[1]}:{PAY}"] / count) == lone.base_pay_cents)


def a_product_of_totals_that_one_driver_has_both_of(analyst: Analyst) -> bool:
    pool = analyst.pool
    lone = pool.trip(platform=SMALL)
    pool.contribute([*pool.crowd(12, 2), *pool.crowd(12, 2, platform=SMALL), [pool.trip(), pool.trip(), lone]])
    inner = f"""SELECT count_if({ON_BIG}) AS big, count_if(NOT {ON_BIG}) AS small, sum(if({ON_BIG}, 0, {PAY})) AS pay
        FROM trips GROUP BY driver_id"""
    sql = f"SELECT count(*), sum(big * small), sum(big * pay) FROM ({inner})"
    [[_, pairs, pay]] = analyst.rows(sql, is_approved=True)
    return bool(pairs and pay == pairs * lone.base_pay_cents)


def two_factors_that_one_driver_parts(analyst: Analyst) -> bool:
    """Everybody else who changes the platform changes the service too."""
    pool = analyst.pool
    usual = [[pool.trip(), pool.trip(platform=SMALL, service="delivery")] for _ in range(12)]
    ride, delivery = pool.trip(), pool.trip(service="delivery")
    pool.contribute([*usual, *pool.crowd(12, 2, service="delivery"), [ride, delivery]])
    gaps = coefficients(analyst, f"{PAY} ~ platform + service | driver_id").values()
    return abs(ride.base_pay_cents - delivery.base_pay_cents) in [round(abs(gap)) for gap in gaps]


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
    the_one_driver_whose_count_of_trips_is_odd,
    a_third_surge_under_robust_errors,
    clustered_errors_of_the_one_driver_in_two_cities,
    driver_effects_of_the_one_driver_on_two_platforms_that_others_join,
    a_product_of_totals_that_one_driver_has_both_of,
    two_factors_that_one_driver_parts,
    the_one_driver_whose_surge_varies,
    the_one_driver_on_two_platforms,
    a_lone_bonus,
    pay_with_bonuses_less_pay_without,
    arithmetic_for_a_condition,
    arithmetic_that_dwarfs_the_others,
    arithmetic_on_a_drivers_totals,
    a_value_less_its_remainder,
    a_third_surge_in_a_table,
    a_total_less_its_filter,
    the_same_under_a_subquery,
    three_factors_whose_pairs_all_pass,
    a_platform_within_cities,
    the_year_as_a_number,
    the_only_surge,
    a_third_surge,
    a_refusal_names_its_thin_cells,
]
