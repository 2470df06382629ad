"""The drivers, and the trips that are planted among theirs. An attack knows a planted trip's city, platform and day, and no more."""

import random
from datetime import date, datetime, time, timedelta

from checker.trips import Trip, write_csv

CITY, OTHER_CITY = "reno", "tulsa"
BIG, SMALL = ["uber", "doordash"], "lyft"
# The small platform has a dozen drivers in February, and the target alone in March. One driver makes a trip a day there
# for a week of April, and another a trip a month from May to November.
FEBRUARY, MARCH, APRIL = (date(2024, month, 1) for month in [2, 3, 4])
DAY = date(2024, 3, 13)
WEEK = [APRIL + timedelta(days) for days in range(7, 14)]
MONTHS = [date(2024, month, 1) for month in range(5, 12)]
USUAL_BONUS = 300


def trip(rng, day, city, platform):
    started = datetime.combine(day, time()) + timedelta(seconds=rng.randrange(86400))
    duration = rng.randint(400, 2000)
    distance = round(duration * rng.uniform(5, 12))
    base = round((250 + 0.04 * distance + 0.25 * duration) * rng.uniform(0.8, 1.3))
    tip = rng.randint(50, 600) if rng.random() < 0.6 else 0
    bonus = USUAL_BONUS if rng.random() < 0.3 else 0
    numbers = duration, rng.randrange(900), distance, base, tip, bonus, round(base * rng.uniform(1.3, 2)), 100
    return Trip(started.isoformat() + "-08:00", city, platform, "ride", *numbers)


class Pool:
    def __init__(self, network, seed):
        self.network, self.rng, self.drivers = network, random.Random(seed), 0
        # How many times anybody has contributed, which the log tells everybody.
        self.waves = 0
        self.target = trip(self.rng, DAY, CITY, SMALL)._replace(tip_cents=417, bonus_cents=737)
        days = {"day": WEEK, "month": MONTHS}
        self.one_trip_a = {period: [trip(self.rng, day, CITY, SMALL) for day in days[period]] for period in days}
        small = [[trip(self.rng, FEBRUARY + timedelta(days), CITY, SMALL)] for days in range(12)]
        self.contribute([*self.strangers(), *small, [self.target], *self.one_trip_a.values()])

    def contribute(self, uploads):
        """Each upload is a new driver's."""
        path = self.network.folder / "trips.csv"
        write_csv(path, [(f"driver-{self.drivers + at}", trips) for at, trips in enumerate(uploads)])
        self.network.lines("load", path)
        self.drivers, self.waves = self.drivers + len(uploads), self.waves + 1

    def strangers(self, drivers=24, trips=14):
        """By default about as few as pass the sums test, which suits the analyst best."""

        def upload(city):
            days = (MARCH + timedelta(self.rng.randrange(31)) for _ in range(trips))
            return [trip(self.rng, day, city, self.rng.choice(BIG)) for day in days]

        return [upload(self.rng.choice([CITY, OTHER_CITY])) for _ in range(drivers)]

    def grow(self):
        self.contribute(self.strangers())

    def add_latecomer(self, company=0):
        """A driver with one trip, on a busy day and platform, comes with some others."""
        late = trip(self.rng, DAY, CITY, BIG[0])
        self.contribute([[late], *self.strangers(company)])
        return late
