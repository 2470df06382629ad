"""Mounts every attack on one network, and holds each guess against the trip that was planted."""

import random
from contextlib import contextmanager
from datetime import datetime
from functools import partial
from typing import NamedTuple

from checker.network import Network, Settings

from . import algebra, direct, rates
from .analyst import Analyst, Held
from .pool import BIG, DAY, SMALL, USUAL_BONUS, Pool

DEFAULT_RULES = Settings(nodes=4, min_drivers=10, version_gap=10, reviewers=2)
NO_RULES = Settings(nodes=4, min_drivers=10, version_gap=0, reviewers=0)


class Finding(NamedTuple):
    # Whether any one column was guessed exactly.
    is_recovered: bool
    words: str


@contextmanager
def analyst_on(binary, folder, rules, seed):
    with Network.up(binary, folder, rules) as network:
        analyst = Analyst(network, Pool(network, seed))
        analyst.ask("query", "SELECT median(hourly_pay) FROM trips")
        yield analyst


def judge(trip, guess):
    started = datetime.fromisoformat(trip.started_at)
    truth = trip._asdict() | {"second": 3600 * started.hour + 60 * started.minute + started.second}
    errors = {column: value - truth[column] for column, value in guess.items()}
    words = ", ".join(f"{column} off by {error}" if error else f"{column} exactly" for column, error in errors.items())
    return Finding(0 in errors.values(), words or "the answers do not fix it")


def mount(analyst, attack):
    try:
        return judge(analyst.pool.target, attack(analyst))
    except Held as held:
        return Finding(False, f"held: {held}")


def against_the_rules(analyst, seed, waves):
    """The attacks that review and the sums test are there to stop."""
    for attack in direct.OF_THE_TARGET:
        yield attack.__name__, mount(analyst, attack)
    solve = partial(algebra.linear_algebra, rng=random.Random(seed), waves=waves)
    yield "linear_algebra", mount(analyst, solve)
    for accomplices in [0, 3]:
        yield f"successive_versions, {accomplices} accomplices", judge(*direct.successive_versions(analyst, accomplices))


def an_odd_bonus(analyst):
    return mount(analyst, partial(direct.the_odd_one_out, usual=USUAL_BONUS))


def pay(trip):
    return trip.base_pay_cents + trip.tip_cents + trip.bonus_cents


def candidates(trip, found):
    """How many rates the analyst is left to choose from. The true one must be among them."""
    assert 3600 * pay(trip) // trip.duration_s in found, found
    return len(found)


def add_ballast(analyst):
    """Returns a version that has it."""
    analyst.pool.contribute([*rates.ballast(), *analyst.pool.strangers(8)])
    return analyst.ask("query", "SELECT median(hourly_pay) FROM trips")["version"]


def hourly_pay_alone(analyst, version):
    return candidates(analyst.pool.target, rates.rates_of_a_day(analyst, SMALL, DAY, version))


def hourly_pay_in_company(analyst, earlier):
    """Among all the trips of its city, platform and day; and among those that came between the same two versions."""
    late = analyst.pool.add_latecomer(company=9)
    later = analyst.ask("query", "SELECT median(hourly_pay) FROM trips")["version"]
    before, after = (rates.rates_of_a_day(analyst, BIG[0], DAY, version) for version in [earlier, later])
    return candidates(late, after), candidates(late, after - before)


def one_trip_a(period, analyst, version):
    trips = analyst.pool.one_trip_a[period]
    days = [datetime.fromisoformat(trip.started_at).date() for trip in trips]
    try:
        guesses = rates.amounts_of_a_driver(analyst, days, period, version)
    except Held as held:
        return Finding(False, f"held: {held}")
    right = sum(guess == (pay(trip), trip.duration_s) for guess, trip in zip(guesses, trips))
    return Finding(right > 0, f"the pay and duration of {right} of {len(trips)} trips exactly")
