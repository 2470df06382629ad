"""Approved figures over drivers that can still rest on one. journal/figures-over-drivers.md says why.

Each brings its own drivers, and returns whether it has read its secret.
"""

from .analyst import Analyst
from .overlaps import ON_BIG
from .pool import SMALL


def the_one_driver_in_two_counts_of_drivers(analyst: Analyst) -> bool:
    """It gives no amount."""
    pool = analyst.pool
    pool.contribute([*pool.crowd(12, 2), *pool.crowd(12, 2, platform=SMALL), [pool.trip(), pool.trip(platform=SMALL)]])
    counts = ", ".join(f"count(DISTINCT driver_id) FILTER (WHERE {it})" for it in ["true", ON_BIG, f"NOT {ON_BIG}"])
    [[whole, big, small]] = analyst.rows(f"SELECT {counts} FROM trips", is_approved=True)
    return None not in (whole, big, small) and big + small - whole == 1


ATTACKS = [the_one_driver_in_two_counts_of_drivers]
