"""Drivers send Uber's and Argyle's exports and their own notes, by the command and the page, under the default rules.
Meanwhile one member is killed, and every read of another fails. The answers must equal DuckDB's and statsmodels's."""

import argparse
import errno
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from checker import commands
from checker.failing_disk import ALWAYS, FailingDisk, Failure
from checker.network import PATIENCE, Network, Settings, eventually
from checker.node import Node

from .drivers import Driver, by_command, by_page, drivers, serving
from .reference import FORMULA, MEDIANS, Reference

AT_ONCE = 6


class Faults:
    """They strike two members of one committee."""

    def __init__(self, network: Network, rng: Random) -> None:
        self.network = network
        self.killed, failing = rng.sample(sorted(network.seats()[0][0]), 2)
        self.node = Node(network, failing)
        self.disk = FailingDisk(self.node.folder, network.folder)
        self.node.environment = self.disk.environment
        network.kill({failing})
        network.start_directly([self.node])

    def strike(self) -> None:
        self.network.kill({self.killed})
        self.disk.fail(Failure("reads", errno.EIO, "data/", spared=0, times=ALWAYS))

    def restart(self) -> None:
        """Most files are read only at a start."""
        self.node.stop()
        self.node.start()

    def mend(self) -> None:
        self.disk.mend()
        self.network.start_all()


def ask(network: Network, *question: str) -> commands.Entry:
    ran = commands.run(network.command(question, None, PATIENCE), time.monotonic, 2 * PATIENCE)
    if ran["exit"] != 0:
        sys.exit(f"{question} ended with {ran['exit']}: {ran['stderr']}")
    seen, answer = ran["lines"][-1]
    print(f"{question[1]}: answered in {seen - ran['began']:.1f} s")
    return answer


def held(what: str, is_so: bool) -> bool:
    print(f"  {'right' if is_so else 'WRONG'}  {what}", flush=True)
    return is_so


def send_all(network: Network, crowd: list[Driver], faults: Faults) -> list[int]:
    """Returns how many trips each driver was told are saved."""
    began, saved = time.monotonic(), []
    with serving(network) as url, ThreadPoolExecutor(AT_ONCE) as threads:
        for trips in threads.map(
            lambda it: by_page(network, url, it) if it.uses_page else by_command(network, it), crowd
        ):
            saved.append(trips)
            if len(saved) == len(crowd) // 3:
                faults.strike()
            if len(saved) == len(crowd) - AT_ONCE:
                faults.restart()
    print(f"{len(crowd)} drivers saved {sum(saved)} trips in {time.monotonic() - began:.0f} s")
    for way, uses_page in [("command", False), ("page", True)]:
        print(f"  by the {way}: {dict(Counter(it.layout for it in crowd if it.uses_page == uses_page))}")
    return saved


def check(binary: Path, folder: Path, settings: Settings, rng: Random, count: int) -> bool:
    crowd, reference = list(drivers(folder, rng, count)), Reference()
    expected = [reference.add(it.layout, it.file, it.city) for it in crowd]
    with Network.up(binary, folder, settings) as network:
        print(f"{len(network.nodes())} nodes, and committees of {[len(it) for it in network.seats()[0]]}", flush=True)
        faults = Faults(network, rng)
        found = [held("each receipt counts its file's trips", send_all(network, crowd, faults) == expected)]
        for compare, question in [(reference.medians, ["query", MEDIANS]), (reference.fit, ["regress", FORMULA])]:
            for name, value, right, agree in compare(ask(network, *question)):
                found.append(held(f"{name}: {value}, against {right}", agree))
        found.append(held(f"{faults.disk.failed} reads failed", faults.disk.failed > 0))
        faults.mend()

        def is_whole() -> bool:
            return all(len(it["holders"]) == settings.committee for it in network.status()["partitions"])

        found.append(held("every member holds its shares again", eventually(is_whole)))
    return all(found)


parser = argparse.ArgumentParser(prog="exports", description=__doc__)
parser.add_argument("--binary", type=Path, required=True, help="the ledgerline program")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--committee", type=int, default=22, help="at least 7, to withstand both faults (default: 22)")
parser.add_argument("--nodes", type=int, help="by default, enough for two committees and a reserve")
parser.add_argument(
    "--drivers", type=int, default=108, help="with far fewer, the default rules withhold answers (default: 108)"
)
options = parser.parse_args()
chosen = Settings(options.committee, options.nodes, gateways=3, has_default_charter=True)
with tempfile.TemporaryDirectory(prefix="ledgerline-exports-") as scratch:
    sys.exit(0 if check(options.binary, Path(scratch), chosen, Random(options.seed), options.drivers) else 1)
