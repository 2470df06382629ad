"""Mounts every attack on one network, and holds each guess against the trip that was planted."""

import random
from contextlib import contextmanager
from datetime import datetime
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
    # What became of each of its questions.
    outcomes: tuple = ()

    @property
    def course(self):
        """Such as "ANSWERED REVIEW", with "RECOVERED" at the end if it has read its secret."""
        return " ".join([it.name for it in self.outcomes] + ["RECOVERED"] * self.is_recovered)


@contextmanager
def analyst_on(binary, folder, rules, seed):
    with Network.up(binary, folder, rules) as up:
        analyst = Analyst(up, Pool(up, seed))
        analyst.ask("query", MAIN_JOB)
        yield analyst


def mount(analyst, attack):
    """`attack()` gives a finding, unless it is stopped."""
    asked = len(analyst.outcomes)
    try:
        found = attack()
    except Held as held:
        found = Finding(False, f"held: {held}")
    return found._replace(outcomes=tuple(analyst.outcomes[asked:]))


def on_its_own(attack, binary, folder, rules):
    """Mounts an attack that brings its own drivers, on a network of its own. Each says whether it has read its secret."""
    with Network.up(binary, folder, rules) as up:
        analyst = Analyst(up, Drivers(up, seed=1))
        return mount(analyst, lambda: Finding(bool(attack(analyst)), "it ran to its end"))


def judge(trip, guess):
    started = datetime.fromisoformat(trip.started_at)
    truth = trip._asdict() | {"second": 3600 * started.hour + 60 * started.minute + started.second, "hourly_pay": hourly_pay(trip)}
    errors = {column: value - truth[column] for column, value in guess.items()}
    words = ", ".join(f"{column} off by {error}" if error else f"{column} exactly" for column, error in errors.items())
    return Finding(0 in errors.values(), words or "the answers do not fix it")


def against_the_rules(analyst, seed, waves):
    """The attacks on the one target, or on a latecomer."""

    def on_the_target(attack, **how):
        return mount(analyst, lambda: judge(analyst.pool.target, attack(analyst, **how)))

    for attack in direct.OF_THE_TARGET:
        yield attack.__name__, on_the_target(attack)
    yield "an_odd_bonus", on_the_target(direct.the_odd_one_out, usual=USUAL_BONUS)
    yield "linear_algebra", on_the_target(algebra.linear_algebra, rng=random.Random(seed), waves=waves)
    for accomplices in [0, 3]:
        found = mount(analyst, lambda: judge(*direct.successive_versions(analyst, accomplices)))
        yield f"successive_versions, {accomplices} accomplices", found
    yield "by_ballast", on_the_target(rates.by_ballast)
