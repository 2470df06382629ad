"""Mounts every attack on one network, and holds each guess against the trip that was planted."""

import random
from contextlib import contextmanager
from datetime import datetime
from functools import partial
from typing import NamedTuple

from checker import network
from checker.network import Network, Settings

from . import algebra, direct, rates
from .analyst import Analyst, Held
from .pool import MAIN_JOB, USUAL_BONUS, Drivers, Pool, hourly_pay

DEFAULT_RULES = Settings(nodes=4, **network.DEFAULT_RULES)
NO_RULES = Settings(nodes=4, min_drivers=10, version_gap=0, reviewers=0)


class Finding(NamedTuple):
    # Whether any one column was guessed exactly.
    is_recovered: bool
    words: str


@contextmanager
def analyst_on(binary, folder, rules, seed):
    with Network.up(binary, folder, rules) as up:
        analyst = Analyst(up, Pool(up, seed))
        analyst.ask("query", MAIN_JOB)
        yield analyst


def on_its_own(attack, binary, folder, rules):
    """Mounts an attack that brings its own drivers, on a network of its own. Each says whether it has read its secret."""
    with Network.up(binary, folder, rules) as up:
        try:
            return Finding(bool(attack(Analyst(up, Drivers(up, seed=1)))), "it ran to its end")
        except Held as held:
            return Finding(False, f"held: {held}")


def judge(trip, guess):
    started = datetime.fromisoformat(trip.started_at)
    truth = trip._asdict() | {"second": 3600 * started.hour + 60 * started.minute + started.second, "hourly_pay": hourly_pay(trip)}
    errors = {column: value - truth[column] for column, value in guess.items()}
    words = ", ".join(f"{column} off by {error}" if error else f"{column} exactly" for column, error in errors.items())
    return Finding(0 in errors.values(), words or "the answers do not fix it")


def mount(analyst, attack):
    try:
        return judge(analyst.pool.target, attack(analyst))
    except Held as held:
        return Finding(False, f"held: {held}")


def against_the_rules(analyst, seed, waves):
    """The attacks on the one target, or on a latecomer."""
    for attack in direct.OF_THE_TARGET:
        yield attack.__name__, mount(analyst, attack)
    yield "an_odd_bonus", mount(analyst, partial(direct.the_odd_one_out, usual=USUAL_BONUS))
    solve = partial(algebra.linear_algebra, rng=random.Random(seed), waves=waves)
    yield "linear_algebra", mount(analyst, solve)
    for accomplices in [0, 3]:
        yield f"successive_versions, {accomplices} accomplices", judge(*direct.successive_versions(analyst, accomplices))
    yield "by_ballast", mount(analyst, rates.by_ballast)
