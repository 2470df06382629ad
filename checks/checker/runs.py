"""The runs that make a record: questions on a calm network, the soak, and a soak under the default rules."""

import itertools
import math
import os
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import NamedTuple

from . import faults, leaks, memory, publicity, questions, trips
from .clients import EITHER, Clients, into_files
from .inspection import hear_verdicts, inspect
from .network import Network
from .record import Record
from .stage import Stage, Stuck

RECORD = "record.jsonl"


class Pace(NamedTuple):
    """How hard the crowd presses. A large network on one machine cannot keep up with what suits a small one."""

    drivers: float = 0.3  # the longest rest between two commands, in seconds
    analysts: float = 0.3
    backlog: float = math.inf  # with this many jobs left waiting, an analyst collects one and asks nothing new
    wide: float = 0  # the share of questions that take the general path, which is costly


@contextmanager
def staged(binary, folder, settings, seed):
    """A network with the markers planted in it, which is searched and asked for its verdicts at the end."""
    record, exhibits = Record(folder / RECORD), []
    with Network.up(binary, folder, settings) as network, memory.watching(network.home / "nodes") as peaks:
        stage = Stage(network, Clients(network, record, seed), random.Random(seed))
        try:
            with suppress(Stuck):
                stage.clients.load(leaks.planted())
                yield stage
                stage.look_for_crashes()
            some = stage.rng.sample(stage.clients.done, min(3, len(stage.clients.done)))
            exhibits = [publicity.export(network, job) for job in some]
            publicity.list_jobs(record, network)
            hear_verdicts(record, network)
            record.add("status", **network.status())
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            record.add("crash", found=[str(error)])
    record.add("memory", megabytes=peaks)
    for exhibit in exhibits:
        publicity.verify(record, network, *exhibit)
    inspect(record, network.home / "nodes")


def answers(binary, folder, settings, seed, count, wide=0):
    """Asks `count` random questions, a third each time that more trips have come in."""
    with staged(binary, folder, settings, seed) as stage, ThreadPoolExecutor(3) as analysts:
        rng, clients = stage.rng, stage.clients
        for part in range(3):
            drivers = [f"{leaks.DRIVER}-{rng.randrange(40)}" for _ in range(16)]
            sent = [trips.Contribution(d, trips.some_trips(rng, rng.choice([1, 2, 9, 33, 70]))) for d in drivers]
            if not all(map(clients.load, into_files(sent))):
                raise Stuck
            if part < 2:
                stage.demand_retirement()
            asked = [questions.CENSUS, *(questions.question(rng, wide) for _ in range(part, count, 3))]
            list(analysts.map(clients.ask, asked))
        clients.ask(*clients.answered[0])


def soak(binary, folder, settings, seed, rounds, menu, minutes=0, pace=Pace()):
    """Strikes with each fault on the menu `rounds` times, in random order, while clients contribute and ask.

    It then goes on with further rounds until `minutes` have passed.
    """
    with staged(binary, folder, settings, seed) as stage:
        stage.demand_progress()
        stage.demand_retirement()
        try:
            with crowd(stage, seed, pace):
                names = [name for _ in range(rounds) for name in stage.rng.sample(menu, len(menu))]
                more = (name for _ in itertools.count() for name in stage.rng.sample(menu, len(menu)))
                until = stage.record.now() + 60 * minutes
                for name in itertools.chain(names, itertools.takewhile(lambda _: stage.record.now() < until, more)):
                    strike(stage, name, go_on=minutes > 0)
        except Stuck:
            # What was acknowledged until now can still be checked, if the network comes back.
            stage.network.start_all()
        settle(stage)


def editions(binary, folder, settings, seed, rounds, menu):
    """A soak with reviewers and editions. Every census needs approval and new drivers, so those keep coming to the end."""
    with staged(binary, folder, settings, seed) as stage:
        clients = stage.clients

        def trickle(rng, **how):
            drivers = [f"{leaks.DRIVER}-regular-{at}" for at in rng.sample(range(60), rng.choice([3, 12, 36]))]
            clients.load([trips.Contribution(driver, trips.some_trips(rng, rng.choice([2, 40]))) for driver in drivers], **how)

        def analyse(rng, **how):
            version = rng.choice(clients.answered)[1] if clients.answered and rng.random() < 0.25 else None
            clients.ask(rng.choice(questions.STANDARD), version, **how)

        with repeating([(trickle, 3), (lambda rng, **_: clients.look_at_jobs(), 1)], f"{seed} drivers"):
            stage.demand_progress()
            with repeating([(analyse, 2)] * 2, seed):
                for name in (name for _ in range(rounds) for name in stage.rng.sample(menu, len(menu))):
                    strike(stage, name, go_on=False)
            if settings.epoch:
                stage.demand_handoffs()
            stage.demand_progress()
            for question in questions.STANDARD:
                clients.load(stage.contributions(36, most_trips=80))
                clients.ask(question)
        if not clients.resolve():
            raise Stuck


def strike(stage, name, go_on):
    try:
        stage.linger(3)
        stage.look_for_crashes()
        stage.record.add("fault", name=name, load=os.getloadavg()[0])
        faults.MENU[name](stage)
    except Stuck:
        if not go_on:
            raise
        stage.network.start_all()
        stage.demand_progress()


def settle(stage):
    """Learns the fate of all that was sent, and checks that everything is still there."""
    if not stage.clients.resolve():
        raise Stuck
    stage.demand_retirement()
    stage.demand_progress()
    for earlier in stage.rng.sample(stage.clients.answered, min(5, len(stage.clients.answered))):
        stage.clients.ask(*earlier)
    stage.demand_holders()


def crowd(stage, seed, pace):
    """Two devices that contribute for the same drivers, and two analysts, until the block ends."""
    sent = []
    homes = [stage.network.home, stage.network.device("second-device")]
    turns = [(Device(stage, home, sent).turn, pace.drivers) for home in homes]
    turns += [(Analyst(stage, pace).turn, pace.analysts)] * 2
    return repeating(turns, seed)


@contextmanager
def repeating(turns, seed):
    """Takes each of some turns again and again, with rests of up to so long, until the block ends."""
    stop = threading.Event()

    def repeat(turn, pause, rng):
        while not stop.wait(rng.uniform(0, pause)):
            turn(rng, expected=EITHER, timeout=rng.choice([1, 5, 15]), kill_after=sudden_death(rng))

    with ThreadPoolExecutor(len(turns)) as pool:
        running = [pool.submit(repeat, *turn, random.Random(f"{seed} {i}")) for i, turn in enumerate(turns)]
        try:
            yield
        finally:
            stop.set()
        for client in running:
            client.result()


def sudden_death(rng):
    return 2 ** rng.uniform(-6, 0) if rng.random() < 0.2 else None


class Device:
    def __init__(self, stage, home, sent):
        self.clients, self.home, self.sent = stage.clients, home, sent

    def turn(self, rng, **how):
        file = into_files([self.contribution(rng) for _ in range(rng.randint(1, 4))])[0]
        self.sent.extend(file)
        self.clients.load(file, home=self.home, **how)

    def contribution(self, rng):
        fresh, kind = trips.some_trips(rng, rng.choice([1, 1, 2, 3, 5, 8, 20, 60])), rng.random()
        if kind < 0.15 and (waiting := self.clients.unacknowledged()):
            return rng.choice(waiting)
        if kind < 0.45 and self.sent:
            # Often one that the other device is sending at this moment.
            driver, old = rng.choice(self.sent[-rng.choice([3, len(self.sent)]) :])
            some = rng.sample(old, rng.randint(1, len(old)))
            return trips.Contribution(driver, rng.choice([old, some, some + fresh, fresh + some + fresh]))
        return trips.Contribution(f"{leaks.DRIVER}-regular-{rng.randrange(60)}", fresh)


class Analyst:
    def __init__(self, stage, pace):
        self.clients, self.pace = stage.clients, pace

    def turn(self, rng, **how):
        if len(waiting := self.clients.unanswered()) >= self.pace.backlog:
            job, asked = rng.choice(waiting)
            return self.clients.ask(*asked, job=job, **how)
        drawn = [questions.question(rng, self.pace.wide) for _ in range(2)]
        question, version = rng.choice([questions.CENSUS, *drawn]), None
        if rng.random() < 0.25:
            earlier, version = rng.choice(self.clients.answered)
            question = rng.choice([question, earlier])
        self.clients.ask(question, version, **how)
