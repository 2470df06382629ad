"""Trips that are hard to get right: heavy ties, the ends of every range, NULLs, and terms that are collinear."""

import csv
from datetime import datetime, timedelta
from typing import NamedTuple

# Neither list is in alphabetical order, so that a charter's order cannot pass for a factor's.
CITIES = ["tulsa", "akron", "st-paul", "reno", "boise"]
PLATFORMS = ["uber", "doordash", "lyft"]
SERVICES = ["ride", "delivery", "grocery", "parcel"]

RANGES = {
    "duration_s": (1, 65535),
    "wait_s": (0, 65535),
    "distance_m": (0, 1048575),
    "base_pay_cents": (0, 131071),
    "tip_cents": (0, 131071),
    "bonus_cents": (0, 131071),
    "rider_fare_cents": (0, 131071),
    "surge_pct": (100, 1023),
}
FIRST, LAST = datetime(2010, 1, 1), datetime(2041, 12, 31, 23, 59, 59)
EDGES = [FIRST, LAST, datetime(2024, 2, 29, 23, 59, 59), datetime(2024, 3, 1), datetime(2023, 12, 31, 23, 59, 59)]
OFFSETS = ["+00:00", "-08:00", "+05:45", "+14:00", "-12:00"]


class Trip(NamedTuple):
    started_at: str
    city: str
    platform: str
    service: str
    duration_s: int
    wait_s: int
    distance_m: int
    base_pay_cents: int
    tip_cents: int
    bonus_cents: int
    rider_fare_cents: int | None
    surge_pct: int


class Contribution(NamedTuple):
    driver: str
    trips: list[Trip]


def moment(rng):
    """A wall-clock time: at an edge, anywhere, or most often within one year."""
    if rng.random() < 0.15:
        return rng.choice(EDGES)
    start, span = (FIRST, LAST - FIRST) if rng.random() < 0.15 else (datetime(2024, 1, 1), timedelta(days=366))
    return start + timedelta(seconds=rng.randrange(int(span.total_seconds())))


def number(rng, column):
    """An end of the column's range, a neighbour of a power of two, or any value."""
    low, high = RANGES[column]
    carry = 2 ** rng.randrange(high.bit_length()) - rng.randrange(2)
    return max(low, rng.choice([low, high, carry, rng.randint(low, high), rng.randint(low, min(high, 3000))]))


def trip(rng, city):
    numbers = {column: number(rng, column) for column in RANGES}
    shape = rng.random()
    if shape < 0.3:  # Ties, on both sides of a carry: an hourly pay of 2047 or 2048.
        numbers |= {"duration_s": 3600, "base_pay_cents": 2047, "tip_cents": rng.randrange(2), "bonus_cents": 0}
    elif shape < 0.4:  # The greatest hourly pay. Ten of its squares pass 2^64.
        numbers |= {"duration_s": 1, "base_pay_cents": 131071, "tip_cents": 131071, "bonus_cents": 131071}
    elif shape < 0.45:
        numbers |= {"base_pay_cents": 0, "tip_cents": 0, "bonus_cents": 0}
    elif shape < 0.7:
        numbers |= {"duration_s": rng.randint(200, 4000), "base_pay_cents": rng.randint(300, 3000)}
        numbers |= {"tip_cents": rng.randrange(500), "bonus_cents": 0}
    platform, service = rng.choice(PLATFORMS), rng.choice(SERVICES)
    if platform == "doordash":  # Among these, distance is a line in the wait, and the service is always the same.
        numbers["distance_m"], service = 3 * numbers["wait_s"] + 7, "delivery"
    if service == "parcel" or rng.random() < 0.2:
        numbers["rider_fare_cents"] = None
    return Trip(moment(rng).isoformat() + rng.choice(OFFSETS), city, platform, service, **numbers)


def some_trips(rng, count):
    """One driver's trips, in up to three cities. The last city is rare, so that its cells are thin."""
    cities = rng.choices(CITIES, weights=[12, 8, 8, 4, 1], k=rng.randint(1, 3))
    return [trip(rng, rng.choice(cities)) for _ in range(count)]


def write_csv(path, contributions):
    with open(path, "w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["driver_id", *Trip._fields])
        writer.writerows([driver, *trip] for driver, trips in contributions for trip in trips)
