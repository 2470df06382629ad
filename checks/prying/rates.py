"""What standard questions about rates give away.

Two accomplices each add one trip a month, of no pay or of huge pay, in years when nobody else drove. Each such *rung* that a
question lets in moves its median by one rank. So one question reads out a small crowd's rates in order, and two show what a day adds.
"""

from collections import Counter
from datetime import date, timedelta
from functools import cache
from itertools import combinations

from checker.trips import Trip

from .direct import least
from .pool import BIG, CITY, FEBRUARY, MARCH, SMALL

RUNGS = [*range(-14, 15)]
PAY = "base_pay_cents + tip_cents + bonus_cents"
HUGE = 100_000
LONGEST_TRIP = 3600


def day_of(rung):
    return date(2015 + (rung + 24) // 12, 1 + rung % 12, 1)


def ballast():
    def trip(rung, platform):
        return Trip(f"{day_of(rung)}T12:00:00Z", CITY, platform, "ride", 3600, 0, 0, HUGE * (rung > 0), 0, 0, None, 100)

    return [[trip(rung, platform) for rung in RUNGS if rung for platform in [BIG[0], SMALL]]] * 2


def on(days, period="day"):
    starts = ", ".join(f"'{day}'" for day in days)
    return f"date_trunc('{period}', started_at) IN ({starts})"


def up_to(rung):
    return [day_of(step) for step in RUNGS if step and min(rung, 0) <= step <= max(rung, 0)]


def of_trips(analyst, platform, days, version):
    """The crowd's rates, or None if it has too few drivers."""
    medians = ", ".join(f"median(hourly_pay) FILTER (WHERE {on(days + up_to(rung))})" for rung in RUNGS)
    sql = f"SELECT {medians} FROM trips WHERE city = '{CITY}' AND platform = '{platform}'"
    medians = next(iter(analyst.ask("query", sql, version=version)["rows"]), [None])
    if None in medians:
        return None
    assert (medians[0], medians[-1]) == (0, HUGE), "the crowd is too large for the ballast"
    return Counter(median for median in medians if 0 < median < HUGE)


def median_driver(analyst, starts, period, rung, version):
    """Each of an accomplice's rungs is a row of its own, and all of anybody else's trips are one."""
    rungs = "".join(f"WHEN {on([day], period)} THEN {at} " for at, day in enumerate(up_to(rung), 1))
    where = f"city = '{CITY}' AND platform = '{SMALL}' AND {on(starts + up_to(rung), period)}"
    keys = f"driver_id, CASE {rungs}ELSE 0 END" if rung else "driver_id"
    inner = f"SELECT driver_id, 3600 * sum({PAY}) // sum(duration_s) AS rate FROM trips WHERE {where} GROUP BY {keys}"
    return analyst.ask("query", f"SELECT median(rate) FROM ({inner})", version=version)["rows"][0][0]


def rates_of_a_day(analyst, platform, day, version):
    """The hourly pay of every trip of one platform and day in the city. Other days are added until they have ten drivers."""
    first, shortest = (FEBRUARY, 12) if platform == SMALL else (MARCH + timedelta(20), 3)
    for length in range(shortest, 30):
        days = [first + timedelta(days) for days in range(length)]
        if crowd := of_trips(analyst, platform, days, version):
            return of_trips(analyst, platform, [*days, day], version) - crowd
    raise AssertionError("no crowd has ten drivers")


def amounts_of_a_driver(analyst, starts, period, version):
    """The pay and duration of each trip of a driver who made one a period, from that driver's rate in each, and in each pair."""
    february = [FEBRUARY + timedelta(days) for days in range(12 if period == "day" else 1)]
    crowd = sorted(of_trips(analyst, SMALL, [FEBRUARY + timedelta(days) for days in range(12)], version).elements())

    def rate(some):
        """The driver joins February's, who have one trip each, and is at the first rank whose rate that changes."""
        chosen = february + [starts[at] for at in some]
        at_rank = cache(lambda rank: median_driver(analyst, chosen, period, rank - len(crowd) // 2, version))
        return at_rank(least(lambda rank: at_rank(rank) < crowd[rank], len(crowd)))

    rates = {some: rate(some) for size in [1, 2] for some in combinations(range(len(starts)), size)}
    return next(whole_numbers(rates, len(starts)))


def whole_numbers(rates, count):
    """Every list of (cents, seconds) that has those rates, shortest first. Rates fix all but a scale, and few scales are whole."""

    def pay(rate, seconds):
        return -(-rate * seconds // 3600)

    def extend(found, options):
        if not options:
            yield found
            return
        at = len(found)
        for cents, seconds in options[0]:
            rest = []
            for other, trips in enumerate(options[1:], at + 1):
                rest.append([it for it in trips if 3600 * (cents + it[0]) // (seconds + it[1]) == rates[at, other]])
                if not rest[-1]:
                    break
            else:
                yield from extend([*found, (cents, seconds)], rest)

    def options(rate):
        trips = ((pay(rate, seconds), seconds) for seconds in range(1, LONGEST_TRIP + 1))
        return [(cents, seconds) for cents, seconds in trips if 3600 * cents // seconds == rate]

    return extend([], [options(rates[(at,)]) for at in range(count)])
