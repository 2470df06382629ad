"""Exact statistics on gig drivers' earnings, from data that nobody can read.

>>> pool = ledgerline.connect("pool")
>>> pool.query("SELECT city, median(hourly_pay) FROM trips GROUP BY city").to_pandas()
>>> print(pool.regress("tip_cents ~ distance_m + factor(platform)").summary())
"""

from ._native import Refused
from .connection import Connection, Held, Job, connect
from .results import Fit, Result, Table
from .series import Series
from .study import Study

__all__ = ["Connection", "Fit", "Held", "Job", "Refused", "Result", "Series", "Study", "Table", "connect"]
