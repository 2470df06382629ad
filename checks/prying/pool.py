"""The drivers, and the trips that are planted among theirs. An attack knows a planted trip's city, platform and day, and no more."""

import random
from datetime import date, datetime, time, timedelta

from checker.trips import Trip, write_csv

CITY, OTHER_CITY = "reno", "tulsa"
BIG, SMALL = ["uber", "doordash"], "lyft"
# The small platform has a dozen drivers in February, and the target alone in March. No other trip of it carries a parcel.
FEBRUARY, MARCH, APRIL = (date(2024, month, 1) for month in [2, 3, 4])
DAY = date(2024, 3, 13)
USUAL_BONUS = 300
MAIN_JOB = "SELECT city, median(hourly_pay) FROM trips GROUP BY city"


def trip(rng, day, city, platform):
    started = datetime.combine(day, time()) + timedelta(seconds=rng.randrange(86400))
    duration = rng.randint(400, 2000)
    distance = round(duration * rng.uniform(5, 12))
    base = round((250 + 0.04 * distance + 0.25 * duration) * rng.uniform(0.8, 1.3))
    tip = rng.randint(50, 600) if rng.random() < 0.6 else 0
    bonus = USUAL_BONUS if rng.random() < 0.3 else 0
    numbers = duration, rng.randrange(900), distance, base, tip, bonus, round(base * rng.uniform(1.3, 2)), 100
    return Trip(started.isoformat() + "-08:00", city, platform, "ride", *numbers)


def hourly_pay(*trips):
    return 3600 * sum(it.base_pay_cents + it.tip_cents + it.bonus_cents for it in trips) // sum(it.duration_s for it in trips)


class Drivers:
    def __init__(self, network, seed):
        self.network, self.rng, self.drivers = network, random.Random(seed), 0
        # The sums test hashes pseudonyms into buckets, so the seed decides its verdict only if it decides the drivers' keys too.
        (network.home / "keys/drivers.key").write_text(random.Random(f"keys {seed}").randbytes(32).hex())
        # How many times anybody has contributed, which the log tells everybody.
        self.waves = 0

    def contribute(self, uploads):
        """Each upload is a new driver's, unless they come by name. Returns each one's pseudonym, which the log shows too."""
        if not isinstance(uploads, dict):
            uploads = {f"driver-{self.drivers + at}": trips for at, trips in enumerate(uploads)}
        path = self.network.folder / "trips.csv"
        write_csv(path, uploads.items())
        receipts = self.network.lines("load", path)
        self.drivers, self.waves = self.drivers + len(uploads), self.waves + 1
        return {it["driver_id"]: it["pseudonym"] for it in receipts if "pseudonym" in it}

    def trip(self, city=CITY, platform=BIG[0], day=None, month=3, **columns):
        return trip(self.rng, date(2024, month, day or self.rng.randint(1, 28)), city, platform)._replace(**columns)

    def crowd(self, drivers=30, trips=12, **like):
        """By default, enough to pass the sums test on one platform."""
        return [[self.trip(**like) for _ in range(trips)] for _ in range(drivers)]


class Pool(Drivers):
    def __init__(self, network, seed):
        super().__init__(network, seed)
        self.target = trip(self.rng, DAY, CITY, SMALL)._replace(service="parcel", tip_cents=417, bonus_cents=737)
        small = [[trip(self.rng, FEBRUARY + timedelta(days), CITY, SMALL)] for days in range(12)]
        self.contribute([*self.strangers(), *small, [self.target]])

    def strangers(self, drivers=40, trips=14):
        """By default about as few as pass the sums test, which suits the analyst best."""

        def upload(city):
            days = (MARCH + timedelta(self.rng.randrange(31)) for _ in range(trips))
            return [trip(self.rng, day, city, self.rng.choice(BIG)) for day in days]

        return [upload(self.rng.choice([CITY, OTHER_CITY])) for _ in range(drivers)]

    def grow(self):
        self.contribute(self.strangers())

    def add_latecomer(self):
        """A driver with one trip, on a busy day and platform."""
        late = trip(self.rng, DAY, CITY, BIG[0])
        self.contribute([[late]])
        return late
