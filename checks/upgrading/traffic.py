"""Drivers and analysts who never stop, and the check of all that they were told."""

import itertools
import json
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from fractions import Fraction
from pathlib import Path
from random import Random
from typing import Any

from checker import trips
from checker.network import Network
from checker.trips import Trip

Line = dict[str, Any]

DRIVERS_IN_A_FILE = 12
# A client of the earlier release hears nothing once the nodes have switched. It gives up after so many seconds.
ATTEMPT = 8


def totals(saved: list[Trip]) -> Line:
    return {"rows": [[len(saved), sum(it.distance_m for it in saved)]]}


def medians(saved: list[Trip]) -> Line:
    def hourly(platform: str) -> list[int]:
        of_platform = (it for it in saved if it.platform == platform)
        return [(it.base_pay_cents + it.tip_cents + it.bonus_cents) * 3600 // it.duration_s for it in of_platform]

    return {"rows": [[platform, statistics.median_low(hourly(platform))] for platform in sorted(trips.PLATFORMS)]}


def fit(saved: list[Trip]) -> Line:
    n, x, y = len(saved), sum(it.distance_m for it in saved), sum(it.tip_cents for it in saved)
    xx, xy = sum(it.distance_m**2 for it in saved), sum(it.distance_m * it.tip_cents for it in saved)
    slope = Fraction(n * xy - x * y, n * xx - x * x)
    return {"n": n, "coef": {"(Intercept)": str((y - slope * x) / n), "distance_m": str(slope)}}


QUESTIONS: dict[tuple[str, str], Callable[[list[Trip]], Line]] = {
    ("query", "SELECT count(*), sum(distance_m) FROM trips"): totals,
    ("query", "SELECT platform, median(hourly_pay) FROM trips GROUP BY 1 ORDER BY 1"): medians,
    ("regress", "tip_cents ~ distance_m"): fit,
}


@dataclass
class Job:
    question: tuple[str, str]
    admitted: Line
    asked_with: Path
    answer: Line = field(default_factory=dict)
    answered_with: Path | None = None
    exhibit: Path | None = None


def demand(holds: bool, what: str) -> None:
    if not holds:
        raise AssertionError(what)


class Traffic:
    """Each client uses whichever program the network's `binary` names, and tries again until it succeeds."""

    def __init__(self, network: Network, seed: int) -> None:
        self.network, self.seed = network, seed
        self.sent: dict[str, list[Trip]] = {}
        self.files: list[Path] = []
        self.receipts: list[tuple[float, Line]] = []
        self.jobs: list[Job] = []
        self.devices = itertools.count()
        self.ended = threading.Event()
        self.has_failed = False

    def send_first(self) -> None:
        self.send(self.network.home, "first", Random(self.seed), drivers=200)

    @contextmanager
    def running(self, loaders: int, analysts: int) -> Iterator[None]:
        work = [self.load] * loaders + [self.ask] * analysts
        homes = [self.network.device(f"client-{next(self.devices)}") for _ in work]
        self.ended.clear()
        with ThreadPoolExecutor(len(work)) as pool:
            clients = [pool.submit(each, home) for each, home in zip(work, homes, strict=True)]
            try:
                yield
            except BaseException:
                self.has_failed = True
                raise
            finally:
                self.ended.set()
            for client in clients:
                client.result()

    def persist(self, home: Path, *arguments: object) -> Iterator[tuple[Path, list[Line]]]:
        """The program and the lines of each attempt, up to the one that succeeds."""
        deadline = time.monotonic() + 300
        while True:
            program = self.network.binary
            done = self.network.run(*arguments, home=home, timeout=ATTEMPT)
            yield program, [json.loads(line) for line in done.stdout.splitlines()]
            if done.returncode == 0:
                return
            demand(time.monotonic() < deadline and not self.has_failed, f"{arguments} never succeeded: {done.stderr}")
            time.sleep(0.2)

    def send(self, home: Path, name: str, rng: Random, drivers: int = DRIVERS_IN_A_FILE) -> None:
        logs = {f"{name}-{index}": trips.some_trips(rng, rng.choice([3, 8, 8, 20, 120])) for index in range(drivers)}
        file = self.network.folder / f"{name}.csv"
        trips.write_csv(file, logs.items())
        self.sent |= logs
        self.files.append(file)
        for _, lines in self.persist(home, "load", file):
            self.receipts += [(time.monotonic(), line) for line in lines if "position" in line]

    def load(self, home: Path) -> None:
        rng = Random(f"{self.seed} {home.name}")
        for count in itertools.takewhile(lambda _: not self.ended.wait(0.3), itertools.count()):
            self.send(home, f"{home.name}-{count}", rng)

    def ask(self, home: Path) -> None:
        rng = Random(f"{self.seed} {home.name}")
        while not self.ended.is_set():
            job = self.begin(home, rng.choice(list(QUESTIONS)))
            *_, (job.answered_with, lines) = self.persist(home, "result", job.admitted["job"])
            job.answer = lines[-1]
            if rng.random() < 0.3:
                exhibit = self.network.folder / f"exhibit-{job.admitted['job']}"
                list(self.persist(home, "export", job.admitted["job"], "--out", exhibit))
                job.exhibit = exhibit

    def begin(self, home: Path, question: tuple[str, str]) -> Job:
        *_, (program, lines) = self.persist(home, *question, "--detach")
        self.jobs.append(job := Job(question, lines[-1], program))
        return job

    def check(self) -> None:
        """Every file is sent again, and every job's answer is fetched again, by this release."""
        positions = {line["driver_id"]: line["position"] for _, line in self.receipts}
        demand(positions.keys() == self.sent.keys(), "a driver has no receipt")
        with ThreadPoolExecutor(4) as pool:
            again = itertools.chain(*pool.map(lambda file: self.network.lines("load", file), self.files))
        for line in [*(line for _, line in self.receipts), *again]:
            driver = line["driver_id"]
            demand((line["position"], line["rows"]) == (positions[driver], len(self.sent[driver])), f"receipt {line}")

        last = [self.begin(self.network.home, question) for question in QUESTIONS]
        demand(all(job.admitted["version"] >= max(positions.values()) for job in last), "a version lacks a receipt")
        for job in self.jobs:
            version = job.admitted["version"]
            saved = [trip for driver, at in positions.items() if at <= version for trip in self.sent[driver]]
            told = [job.answer] if job.answer else []
            told.append(self.network.lines("result", job.admitted["job"])[-1])
            if job.exhibit:
                told.append(self.network.lines("verify", job.exhibit)[-1])
            right = QUESTIONS[job.question](saved) | {"version": version}
            for answer in told:
                demand(right.items() <= answer.items(), f"{job.question} gave {answer}, and not {right}")
        demand(not self.network.lines("verdicts"), "a node was named")

    def summary(self) -> str:
        times = sorted(at for at, _ in self.receipts)
        pause = max(later - earlier for earlier, later in itertools.pairwise(times))
        across = sum(job.answered_with not in (None, job.asked_with) for job in self.jobs)
        return (
            f"{len(self.sent)} receipts for {sum(map(len, self.sent.values()))} trips, at most {pause:.0f} s apart; "
            f"{len(self.jobs)} answers, {across} of them across a switch; "
            f"{sum(job.exhibit is not None for job in self.jobs)} exhibits"
        )
