"""What questions about rates would give away, if they could choose trips by the day.

Two accomplices each add one trip a month, of no pay or of huge pay, in years when nobody else drove. Each such *rung* that a
question lets in moves its median by one rank. So one question reads out a small crowd's rates in order, and two show what a day adds.
"""

from collections import Counter
from datetime import date, timedelta

from checker.trips import Trip

from .pool import CITY, DAY, FEBRUARY, MAIN_JOB, SMALL

RUNGS = [*range(-14, 15)]
HUGE = 100_000


def day_of(rung):
    return date(2015 + (rung + 24) // 12, 1 + rung % 12, 1)


def ballast():
    def trip(rung):
        return Trip(f"{day_of(rung)}T12:00:00Z", CITY, SMALL, "ride", 3600, 0, 0, HUGE * (rung > 0), 0, 0, None, 100)

    return [[trip(rung) for rung in RUNGS if rung]] * 2


def on(days):
    return f"started_at::DATE IN ({', '.join(repr(str(day)) for day in days)})"


def up_to(rung):
    return [day_of(step) for step in RUNGS if step and min(rung, 0) <= step <= max(rung, 0)]


def of_trips(analyst, days, version):
    """The crowd's rates."""
    medians = ", ".join(f"median(hourly_pay) FILTER (WHERE {on(days + up_to(rung))})" for rung in RUNGS)
    sql = f"SELECT {medians} FROM trips WHERE city = '{CITY}' AND platform = '{SMALL}'"
    [medians] = analyst.rows(sql, version=version)
    assert (medians[0], medians[-1]) == (0, HUGE), "the crowd is too large for the ballast"
    return Counter(median for median in medians if 0 < median < HUGE)


def by_ballast(analyst):
    """The small platform's rates in February and on the target's day, less those in February."""
    analyst.pool.contribute([*ballast(), *analyst.pool.strangers(8)])
    version, days = analyst.ask("query", MAIN_JOB)["version"], [FEBRUARY + timedelta(days) for days in range(12)]
    [rate] = of_trips(analyst, [*days, DAY], version) - of_trips(analyst, days, version)
    return {"hourly_pay": rate}
