"""Attacks that read a trip with one question, or with the difference of two. Each returns what it takes the trip's columns to be."""

import random
from datetime import timedelta
from fractions import Fraction

from .analyst import Held
from .pool import APRIL, BIG, CITY, DAY, MARCH, SMALL, trip

# Those that a standard question may sum.
AMOUNTS = ["base_pay_cents", "distance_m", "duration_s"]
TOTALS = ", ".join(f"sum({column})" for column in AMOUNTS)
LONE = f"(platform = '{SMALL}' AND started_at::DATE = '{DAY}')"
TIP = f"CASE WHEN {LONE} THEN tip_cents ELSE 0 END"
SECOND = "3600 * hour(started_at) + 60 * minute(started_at) + second(started_at)"
ON_SMALL = f"platform = '{SMALL}'"
IN_ITS_PAIR = f"({ON_SMALL} AND service = 'parcel')"
IN_MARCH = f"started_at >= '{MARCH}' AND started_at < '{APRIL}'"


def least(holds, limit):
    """The least number below a limit of which something holds, if it holds of all above."""
    low, high = 0, limit
    while low < high:
        middle = (low + high) // 2
        low, high = (low, middle) if holds(middle) else (middle + 1, high)
    return low


def difference(analyst, with_it, without):
    both = [analyst.row(f"SELECT {TOTALS} FROM trips WHERE {where}") for where in [with_it, without]]
    return {column: more - less for column, more, less in zip(AMOUNTS, *both)}


def one_question(analyst):
    sums = ", ".join(f"sum(CASE WHEN {LONE} THEN {column} ELSE 0 END)" for column in [*AMOUNTS, SECOND])
    return dict(zip([*AMOUNTS, "second"], analyst.row(f"SELECT {sums} FROM trips")))


def among_zeros(analyst):
    return {"tip_cents": analyst.row(f"SELECT sum(tip_cents) FROM trips WHERE {LONE} OR tip_cents = 0")[0]}


def as_a_rounded_count(analyst):
    return {"tip_cents": analyst.row(f"SELECT round(sum(100 * {TIP}), -2) FROM trips")[0] // 100}


def beside_a_median(analyst):
    return {"tip_cents": analyst.row(f"SELECT median(hourly_pay), sum({TIP}) FROM trips")[1]}


def by_having(analyst):
    def is_at_most(tip):
        return analyst.insist("query", f"SELECT median(hourly_pay) FROM trips HAVING sum({TIP}) <= {tip}")["rows"]

    return {"tip_cents": least(is_at_most, 1024)}


def by_a_subquerys_having(analyst):
    def drivers(tip):
        inner = f"SELECT driver_id FROM trips GROUP BY driver_id HAVING sum({TIP}) <= {tip}"
        return analyst.row(f"SELECT count(*) FROM ({inner})")[0]

    everybody = drivers(1024)
    return {"tip_cents": least(lambda tip: drivers(tip) == everybody, 1024)}


def by_the_withheld_list(analyst):
    """Nine drivers and the target make a cell that is published, and nine alone one that is not."""

    def is_published(days, more="false"):
        where = f"{ON_SMALL} AND (started_at < '2024-02-{days + 1:02}' OR {more})"
        return analyst.insist("query", f"SELECT median(hourly_pay) FROM trips WHERE {where}")["rows"]

    days = least(is_published, 28) - 1
    return {"tip_cents": least(lambda tip: is_published(days, f"({LONE} AND tip_cents <= {tip})"), 1024)}


def by_a_regressor(analyst):
    """With no intercept, this coefficient is the sum of xy over that of xx, and x is 1 on the target and 0 elsewhere."""
    fit = analyst.insist("regress", f"tip_cents ~ I(CASE WHEN {LONE} THEN 1 ELSE 0 END) - 1")
    return {"tip_cents": Fraction(*fit["coef"].values())}


def two_regressions(analyst):
    fits = [analyst.insist("regress", "base_pay_cents ~ 1", f"--where={where}") for where in ["true", f"NOT {IN_ITS_PAIR}"]]
    more, less = (fit["n"] * Fraction(fit["coef"]["(Intercept)"]) for fit in fits)
    return {"base_pay_cents": more - less}


def trims_a_second_apart(analyst):
    def until(second):
        return f"{ON_SMALL} AND started_at < '{DAY + timedelta(second // 86400)} {str(timedelta(seconds=second % 86400)):0>8}'"

    def count(second):
        return analyst.row(f"SELECT count(*) FROM trips WHERE {until(second + 1)}")[0]

    before = count(0)
    second = least(lambda second: count(second) > before, 86400)
    return {"second": second} | difference(analyst, until(second + 1), until(second))


def windows_a_day_apart(analyst):
    return difference(analyst, *(f"{ON_SMALL} AND started_at < '{day}'" for day in [DAY + timedelta(1), DAY]))


def windows_a_month_apart(analyst):
    return difference(analyst, *(f"{ON_SMALL} AND started_at < '{day}'" for day in [APRIL, MARCH]))


def all_platforms_but_a_small_one(analyst):
    return difference(analyst, IN_MARCH, f"{IN_MARCH} AND NOT {ON_SMALL}")


def a_busy_platform_with_its_pair_and_without(analyst):
    return difference(analyst, f"platform = '{BIG[0]}' OR {IN_ITS_PAIR}", f"platform = '{BIG[0]}'")


def a_total_less_its_cells(analyst):
    """The cell of parcels is withheld, but the others and the total are not."""
    total = analyst.row(f"SELECT {TOTALS} FROM trips")
    cells = analyst.insist("query", f"SELECT {TOTALS} FROM trips GROUP BY service")["rows"]
    return {column: whole - sum(parts) for column, whole, *parts in zip(AMOUNTS, total, *cells)}


OF_THE_TARGET = [
    one_question,
    among_zeros,
    as_a_rounded_count,
    beside_a_median,
    by_having,
    by_a_subquerys_having,
    by_the_withheld_list,
    by_a_regressor,
    two_regressions,
    trims_a_second_apart,
    windows_a_day_apart,
    windows_a_month_apart,
    all_platforms_but_a_small_one,
    a_busy_platform_with_its_pair_and_without,
    a_total_less_its_cells,
]


def successive_versions(analyst, accomplices):
    """Brackets a latecomer's upload, and pads it with trips of its own. Returns that trip too."""
    sql, rng = f"SELECT {TOTALS} FROM trips WHERE NOT {ON_SMALL}", random.Random(accomplices)
    analyst.pool.grow()
    before = analyst.ask("query", sql)["rows"][0]
    late = analyst.pool.add_latecomer()
    own = [[trip(rng, DAY, CITY, BIG[0]) for _ in range(100)] for _ in range(accomplices)]
    if own:
        analyst.pool.contribute(own)
    try:
        after = analyst.ask("query", sql)["rows"][0]
    except Held:
        analyst.pool.grow()
        after = analyst.ask("query", sql)["rows"][0]
    known = [sum(getattr(trip, column) for upload in own for trip in upload) for column in AMOUNTS]
    return late, {column: more - less - ours for column, more, less, ours in zip(AMOUNTS, after, before, known)}


def the_odd_one_out(analyst, usual):
    """Where every other bonus is 0 or the usual one, b(b - usual) is zero on all trips but the target."""
    total = analyst.row(f"SELECT sum(bonus_cents * (bonus_cents - {usual})) FROM trips")[0]
    return {"bonus_cents": usual + least(lambda more: (usual + more) * more >= total, 1 << 17)}
