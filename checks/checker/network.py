"""A network of real processes, driven through `ledgerline local` and signals."""

import json
import math
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from . import leaks, trips

# How long anything that is promised to finish may take. It tells a hang from a busy machine, and measures no speed.
PATIENCE = 180
# The longest that `local up` lets a node be away before it counts as absent.
GRACE = 20

# Stops the nodes and drops any small disks when its input closes, which also happens if the checker is killed.
JANITOR = 'read _; "$0" local down "$1"; for disk in "$1"/nodes/*/data "$1"/nodes/*; do mountpoint "$disk" && umount -l "$disk"; done'


@dataclass
class Settings:
    committee: int = 4
    nodes: int | None = None  # by default, enough for two partitions and a reserve
    council: int | None = None  # by default, as large as a committee
    epoch: str | None = None  # by default, longer than the run
    min_drivers: int = 3
    version_gap: int = 0
    reviewers: int = 0
    spare_cities: int = 0
    mbit: int | None = None  # every node's `upload_mbit_s`
    edition: str | None = None
    gateways: int = 0
    partition_rows: int | None = None
    indexed_rows: int | None = None  # the rows beyond so many are archived, as soon as may be
    options: tuple[str, ...] = ()  # further ones for `local up`
    has_default_charter: bool = False  # leaves the rules, the cities and the platforms to `local up`

    @property
    def spare_seats(self) -> int:
        """How many members that have vanished a committee does without."""
        return 1 if self.committee >= 22 else 0

    @property
    def has_editions(self):
        return self.version_gap > 0 and self.reviewers > 0


DEFAULT_RULES = {"min_drivers": 10, "version_gap": 10, "reviewers": 2}


def seconds(duration):
    """Of an epoch, such as 20s or 2m."""
    return float(duration[:-1]) * {"s": 1, "m": 60, "h": 3600}[duration[-1]] if duration else math.inf


@dataclass
class Sitting:
    """By partition, the committees that give receipts at a position of the log, and the uploads so far."""

    position: int
    tenures: dict[int, int]
    uploads: dict[int, int]


class Remote:
    """A network as its clients see it, wherever it runs. `home` has its charter and their keys."""

    cities = [*trips.CITIES, leaks.CITY, leaks.DECOY_CITY]
    platforms = trips.PLATFORMS

    def __init__(self, binary, folder, settings, home):
        self.binary, self.folder, self.settings, self.home = Path(binary).resolve(), folder, settings, home
        self.t = (settings.committee - 1) // 3

    @classmethod
    def write_lists(cls, folder):
        paths = {name: folder / f"{name}.txt" for name in ["cities", "platforms"]}
        for name, path in paths.items():
            path.write_text("\n".join(getattr(cls, name)) + "\n")
        return paths

    def run(self, *arguments, home=None, timeout=PATIENCE):
        """Runs a command to its end, whatever its exit code."""
        command = self.command(arguments, home, timeout)
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout + PATIENCE)

    def command(self, arguments, home, timeout):
        return [self.binary, "--network", home or self.home, "--json", f"--timeout={timeout}s", *map(str, arguments)]

    def lines(self, *arguments, **how):
        done = self.run(*arguments, **how)
        if done.returncode != 0:
            raise RuntimeError(f"{arguments} ended with {done.returncode}: {done.stderr}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    def status(self):
        return self.lines("status")[0]

    def approve(self, job):
        """Has as many groups sign as must. Returns whether all could."""
        keys = [self.home / f"keys/group-{group}.key" for group in range(self.settings.reviewers)]
        return all(self.run("group", "--key", key, "approve", job).returncode == 0 for key in keys)

    def tenures(self, **how):
        """Of each partition's newest committee, so any draw changes them. None if the log cannot be read in time."""
        with suppress(RuntimeError):
            return [(it["incoming"] or it)["tenure"] for it in self.lines("status", **how)[0]["partitions"]]

    def sitting(self, **how: int) -> Sitting:
        status = self.lines("status", **how)[0]
        tenures, uploads = ({it["id"]: it[key] for it in status["partitions"]} for key in ["tenure", "uploads"])
        return Sitting(status["position"], tenures, uploads)

    def device(self, name):
        """Another client's folder, with the same keys and nothing else in common."""
        return shutil.copytree(self.home, self.folder / name, ignore=shutil.ignore_patterns("nodes"))


class Network(Remote):
    """A network on this machine, whose nodes can be struck."""

    def __init__(self, binary, folder, settings):
        super().__init__(binary, folder, settings, folder / "network")
        self.lab = self.binary.with_name("ledgerline-lab")
        self.down = set()  # the nodes that were killed or paused on purpose
        self.gone = set()  # those of them that never come back

    @classmethod
    @contextmanager
    def up(cls, binary, folder, settings):
        network = cls(binary, folder, settings)
        janitor = subprocess.Popen(
            ["sh", "-c", JANITOR, network.binary, network.home],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        try:
            network._found()
            yield network
        finally:
            janitor.communicate()

    def _found(self):
        n = self.settings.committee
        options = {
            "nodes": self.settings.nodes or math.ceil(2 * n / 0.9) + 1,
            "committee": n,
            "council": self.settings.council or n,
            "epoch": self.settings.epoch or "1000h",
        }
        if self.settings.gateways:
            options["gateways"] = self.settings.gateways
        if self.settings.partition_rows:
            options["partition-rows"] = self.settings.partition_rows
        if self.settings.indexed_rows:
            options |= {"indexed-rows": self.settings.indexed_rows, "archive-after": "5s"}
        if self.settings.edition:
            options["edition"] = self.settings.edition
        if not self.settings.has_default_charter:
            options |= self.write_lists(self.folder) | {
                "min-drivers": self.settings.min_drivers,
                "version-gap": self.settings.version_gap,
                "reviewers": self.settings.reviewers,
                "spare-cities": self.settings.spare_cities,
            }
        self.local("up", *(f"--{name}={value}" for name, value in options.items()), *self.settings.options)
        self._cap(set(self.nodes()))

    def _cap(self, indexes):
        if self.settings.mbit:
            self.kill(indexes)
            for index in indexes:
                with open(self.data(index).with_name("config.toml"), "a") as config:
                    print(f"upload_mbit_s = {self.settings.mbit}", file=config)
            self.start(indexes)

    def local(self, verb, *arguments, **how):
        return self.lines("local", verb, self.home, *arguments, **how)

    def nodes(self):
        return {node["index"]: node for node in self.local("nodes")}

    def seats(self):
        """The committees and the council, as sets of indexes."""
        status, index = self.status(), {node["id"]: node["index"] for node in self.local("nodes")}
        committees = [{index[member] for member in partition["members"]} for partition in status["partitions"]]
        return committees, {index[member] for member in status["council"]}

    def drawn(self):
        """Each partition's newest committee, whether or not it sits yet."""
        status, index = self.status(), {node["id"]: node["index"] for node in self.local("nodes")}
        return [{index[member] for member in (it["incoming"] or it)["members"]} for it in status["partitions"]]

    def data(self, index):
        return Path(self.nodes()[index]["data"])

    def pids(self, indexes):
        return [node["pid"] for index, node in self.nodes().items() if index in indexes and node["running"]]

    def kill(self, indexes):
        self.down |= indexes
        send(self.pids(indexes), signal.SIGKILL)
        if not eventually(lambda: not self.pids(indexes)):
            raise RuntimeError(f"some of {indexes} outlived SIGKILL")

    def remove(self, indexes):
        self.gone |= indexes
        self.kill(indexes)

    def start(self, indexes):
        if indexes:
            self.local("start", *indexes)
        self.down -= indexes

    def start_all(self):
        self.start({index for index, node in self.nodes().items() if not node["running"]} - self.gone)

    def start_directly(self, nodes):
        """Each `Node` runs with its own Unix group and environment."""
        indexes = {node.index for node in nodes}
        for node in nodes:
            node.start()
        if not eventually(lambda: len(self.pids(indexes)) == len(indexes)):
            raise RuntimeError(f"some of {indexes} do not start")
        self.down -= indexes

    def add(self, count):
        before = set(self.nodes())
        self.local("add", count)
        self._cap(set(self.nodes()) - before)

    def corrupt(self, indexes, liars, kind, *options):
        fellows = "--with=" + ",".join(map(str, liars))
        for index in indexes:
            command = [self.lab, "corrupt", self.home, str(index), kind, fellows, *options]
            done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
            if done.returncode != 0:
                raise RuntimeError(f"node {index} was not corrupted: {done.stderr}")

    def pause(self, indexes):
        self.down |= indexes
        send(self.pids(indexes), signal.SIGSTOP)

    def resume(self, indexes):
        send(self.pids(indexes), signal.SIGCONT)
        self.down -= indexes


def clock_ahead(offset):
    """The environment for a process whose clock is so many seconds ahead."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise RuntimeError("wrong clocks need Debian's libfaketime")
    return os.environ | {"LD_PRELOAD": str(library), "FAKETIME": f"{offset:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def eventually(condition, patience=PATIENCE):
    deadline = time.monotonic() + patience
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1 if deadline - time.monotonic() > patience - 10 else 1)
    return True
