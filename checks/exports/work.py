"""Made-up days of driving, before any app has written them down."""

from collections.abc import Iterator
from datetime import datetime, timedelta
from random import Random
from typing import NamedTuple
from zoneinfo import ZoneInfo


class City(NamedTuple):
    slug: str
    name: str  # as Uber writes it
    zone: str
    pay: float  # against the others'


CITIES = [
    City("chicago", "Chicago", "America/Chicago", 1.0),
    City("new-york", "New York City", "America/New_York", 1.3),
    City("seattle", "Seattle", "America/Los_Angeles", 1.5),
]


class Offer(NamedTuple):
    """Money is in cents."""

    accepted: datetime
    picked_up: datetime
    dropped_off: datetime
    miles: float
    pay: int
    commission: int
    tip: int
    cash_tip: int
    bonus: int
    toll: int
    is_completed: bool


def offers(rng: Random, city: City, days: int = 4) -> Iterator[Offer]:
    """Some evenings run past midnight, and some offers come during the trip before."""

    def sometimes(chance: float, most: int) -> int:
        return rng.randint(50, most) if rng.random() < chance else 0

    for day in sorted(rng.sample(range(13, 29), days)):
        free = datetime(2025, 6, day, rng.randint(9, 21), tzinfo=ZoneInfo(city.zone))
        for _ in range(rng.randint(5, 9)):
            accepted = free + timedelta(seconds=rng.randint(-100, 900))
            picked_up = accepted + timedelta(seconds=rng.randint(150, 600))
            riding = rng.randint(300, 1800)
            free = picked_up + timedelta(seconds=riding)
            miles = round(riding / 3600 * rng.uniform(10, 30), 2)
            pay = round((150 + 60 * miles + 0.3 * riding) * city.pay * rng.uniform(0.8, 1.2))
            extras = sometimes(0.6, 700), sometimes(0.15, 500), sometimes(0.3, 300), sometimes(0.15, 600)
            yield Offer(accepted, picked_up, free, miles, pay, pay // 3, *extras, is_completed=rng.random() > 0.1)
