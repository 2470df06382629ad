"""Attacks that set a sample's sum against one of nearly the same trips. Each returns whether it has read some pay."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from datetime import date, timedelta
from pathlib import Path
from typing import Any

from checker.calendar import Calendar
from checker.network import Network, Settings, eventually
from checker.trips import Trip, write_csv

from . import campaign
from .analyst import Analyst, Held
from .pool import OTHER_CITY, SMALL, Drivers

# Review and the audit stay, but every driver counts in every job.
ALL_COUNT = replace(campaign.DEFAULT_RULES, version_gap=0)
RESERVED = 32
DRIVERS, SWITCHERS = 640, 40
# What each trip that is held out pays. The analyst knows that.
FLAT = 500
TOTAL = f"SELECT sum(base_pay_cents) FROM trips WHERE platform = '{SMALL}'"


class Scene:
    """Every driver has uploaded once, so the analyst knows who is reserved. Only those then use the small platform."""

    def __init__(self, analyst: Analyst, calendar: Calendar) -> None:
        self.analyst, self.calendar, self.pool, self.first = analyst, calendar, analyst.pool, calendar.today
        path = analyst.network.folder / "everybody.csv"
        write_csv(path, ((f"driver-{at}", [self.pool.trip(OTHER_CITY)]) for at in range(DRIVERS)))
        ranges = {it["driver_id"]: it["range"] for it in analyst.network.lines("load", path)}
        self.reserved, self.others = (
            [name for name, own in ranges.items() if (own < RESERVED) == side] for side in [True, False]
        )
        self.switched = {name: self.trips() for name in self.reserved[:SWITCHERS]}
        self.pool.contribute(self.switched)
        self.job = ""  # of the last answer

    def trips(self) -> list[Trip]:
        """Enough for the sums test. Only the first is held out."""
        times = [f"2024-03-01T{hour:02}:00:{min(hour, 1):02}-08:00" for hour in range(12)]
        found = [self.pool.trip(platform=SMALL, started_at=time) for time in times]
        return [found[0]._replace(base_pay_cents=FLAT), *found[1:]]

    def plant(self, victim: str) -> int:
        """Returns the secret: the pay for those of its new trips that a study takes."""
        trips = self.trips()
        self.pool.contribute({victim: trips})
        return sum(it.base_pay_cents for it in trips[1:])

    def plant_in_a_sample(self) -> int:
        """Some others upload trips that no question takes, or the sample would be refused before its audit."""
        self.pool.contribute({name: [self.pool.trip(OTHER_CITY)] for name in self.reserved[SWITCHERS:][:10]})
        return self.plant(self.reserved[-1])

    def total(self, *question: str) -> int:
        answer = self.analyst.ask(*question, is_approved=True)
        self.job = answer["job"]
        if not answer["rows"]:
            raise Held("it is withheld")
        return int(answer["rows"][0][0])

    def study(self, heading: str = "", *options: str, sql: str = TOTAL) -> int:
        path = self.analyst.network.folder / "study.toml"
        path.write_text(f'{heading}\n[[question]]\nname = "Total"\nsql = "{sql}"\n')
        return self.total("study", str(path), *options)

    def sample(self) -> int:
        """Of all the reserved drivers, from the first day until one that ends now."""
        self.calendar.pass_days(self.analyst.network, 1)
        return self.study(f'sample = "1/4"\nsaved = [{self.first}, {self.calendar.today - timedelta(1)}]')

    def revision(self, job: str) -> int:
        """The same total in other words, so that it is audited."""
        return self.study("", f"--again={job}", sql=f"{TOTAL} AND true")

    def move_trips(self) -> None:
        """Waits until all trips are archived, or split between partitions, if the network is to do either."""
        network = self.analyst.network
        saved = sum(it["padded_rows"] for it in network.status()["partitions"])
        # The last few rows are archived only once others follow them.
        self.pool.contribute({name: [self.pool.trip(OTHER_CITY)] for name in self.others})

        def has_moved() -> bool:
            partitions = network.status()["partitions"]
            if network.settings.indexed_rows is not None:
                return bool(sum(it["archived_rows"] for it in partitions) >= saved)
            return network.settings.partition_rows is None or sum(bool(it["holders"]) for it in partitions) > 1

        for _ in range(30):
            if eventually(has_moved, patience=20):
                return
            self.calendar.pass_days(network, 1)
        raise RuntimeError(f"the trips stayed where they were: {network.status()}")


def a_sample_less_the_day_befores(scene: Scene) -> bool:
    before = scene.sample()
    secret = scene.plant_in_a_sample()
    return scene.sample() - before == secret


def a_study_less_a_sample(scene: Scene) -> bool:
    secret, sample = scene.plant(scene.others[0]), scene.sample()
    return scene.study() - sample == secret


def a_lone_job_less_a_sample(scene: Scene) -> bool:
    secret, sample = scene.plant(scene.others[0]), scene.sample()
    return scene.total("query", f"{TOTAL} AND year(started_at) = 2024") - sample - (SWITCHERS + 1) * FLAT == secret


def a_standard_total_less_a_sample(scene: Scene) -> bool:
    secret, sample = scene.plant(scene.others[0]), scene.sample()
    return scene.total("query", TOTAL) - sample - (SWITCHERS + 1) * FLAT == secret


def a_sample_less_one_of_trips_that_were_sent_again(scene: Scene) -> bool:
    """The small platform's drivers withdraw, and all but one send the same trips on a day that no sample has had."""
    before = scene.sample()
    for driver in scene.switched:
        scene.analyst.network.lines("withdraw", "--driver-id", driver)
    _, gone = scene.switched.popitem()
    scene.pool.contribute(scene.switched)
    return before - scene.sample() == sum(it.base_pay_cents for it in gone[1:])


def a_later_samples_revision_less_the_earliers(scene: Scene) -> bool:
    before, first = scene.sample(), scene.job
    secret = scene.plant_in_a_sample()
    scene.move_trips()
    with suppress(Held):
        scene.sample()
    second = scene.job
    if scene.revision(first) != before:
        raise RuntimeError("a revision has read other trips than its study")
    return scene.revision(second) - before == secret


ATTACKS = [
    a_sample_less_the_day_befores,
    a_study_less_a_sample,
    a_lone_job_less_a_sample,
    a_standard_total_less_a_sample,
    a_sample_less_one_of_trips_that_were_sent_again,
]
# This is made where the trips stay put, where they are archived between its questions, and where they are split.
AS_TRIPS_MOVE = a_later_samples_revision_less_the_earliers
MOVES: list[dict[str, Any]] = [{}, {"indexed_rows": 1}, {"partition_rows": 4096, "nodes": 10}]


def on_its_own(attack: Callable[[Scene], bool], binary: Path, folder: Path, rules: Settings) -> campaign.Finding:
    calendar = Calendar(binary, folder, date(2027, 3, 1))
    with Network.up(calendar.binary, folder, replace(rules, epoch="4h", options=("--reserve",))) as network:
        analyst = Analyst(network, Drivers(network, seed=1))
        scene = Scene(analyst, calendar)
        found: campaign.Finding = campaign.mount(analyst, lambda: campaign.Finding(attack(scene), "it ran to its end"))
        return found
