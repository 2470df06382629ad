"""Upgrades a busy network of an earlier release, in one of the ways that docs/how-to/upgrade.md gives.
One node sleeps through each live switch. Every receipt, answer and exhibit is then checked against the files."""

import argparse
import operator
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

from checker.network import PATIENCE, Network, Settings, eventually, seconds

from .traffic import Traffic, demand

# The seconds of traffic under each release, which hold a handoff.
STAY = 25
# With --packs: a bound that makes row groups of 2,048 rows, and the window of the archive.
SMALL_BOUND, INDEXED_ROWS = 131_072, 1024


class Cooperative:
    """The volunteers and the member groups. All nodes are started by one installed command."""

    def __init__(self, network: Network, installed: Path) -> None:
        self.network, self.installed = network, installed
        self.started: list[subprocess.Popen[bytes]] = []
        self.petition = network.folder / "petition"

    def install(self, program: Path) -> None:
        self.installed.rename(f"{self.installed}-rules-{self.network.status().get('rules', 1)}")
        shutil.copy(program, self.installed)

    def start(self, index: int) -> None:
        with (self.network.folder / f"node-{index}.log").open("a") as log:
            command = [str(self.installed), "node", "run", str(self.folder(index))]
            self.started.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log))

    def folder(self, index: int) -> Path:
        return self.network.home / "nodes" / str(index)

    def run(self, program: Path, *arguments: object) -> None:
        command = [program, *self.network.command(arguments, None, 180)[1:]]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def sign(self, program: Path, *act: object) -> None:
        self.petition.unlink(missing_ok=True)
        keys = sorted(self.network.home.glob("keys/group-*.key"))
        for key in keys[: len(keys) // 2 + 1]:
            self.run(program, "group", "--key", key, *act, self.petition)

    def rows(self, kind: str) -> list[int]:
        return [partition[f"{kind}_rows"] for partition in self.network.status()["partitions"]]

    def pack(self) -> None:
        """The earlier release packs the first trips, and hands them on without their first shares."""
        self.sign(self.network.binary, "raise-bound", 16 * SMALL_BOUND)
        self.sign(self.network.binary, "indexed-rows", 0)
        demand(eventually(lambda: all(self.rows("packed"))), "a partition has packed nothing")

    def archive(self, packed: list[int]) -> None:
        self.sign(self.network.binary, "archive", f"--indexed-rows={INDEXED_ROWS}", "--archive-after=5s")
        patience = PATIENCE + 3 * seconds(self.network.settings.epoch)
        has_retired = eventually(lambda: all(map(operator.ge, self.rows("archived"), packed)), patience)
        demand(has_retired, f"only {self.rows('archived')} of {packed} packed rows are retired")

    def await_switch(self, indexes: Iterable[int], former: str) -> None:
        formats = [self.folder(index) / "format" for index in indexes]
        demand(eventually(lambda: all(it.read_text() != former for it in formats)), "some nodes have not switched")

    def local(self, program: Path) -> None:
        """All nodes at once, by `local upgrade`."""
        self.run(program, "local", "upgrade", self.network.home)
        self.network.binary = program

    def when_ready(self, program: Path) -> None:
        """The nodes change programs by themselves, once enough have the next."""
        self.install(program)
        self.sign(self.network.binary, "upgrade")
        demand(eventually(lambda: self.network.status()["upgrade"]["due_ms"]), "the switch is never armed")
        self.switch_without_one(program)

    def at_a_time(self, program: Path) -> None:
        """The groups name a time. Each volunteer gives the node their file, and restarts it."""
        self.install(program)
        nodes = list(self.network.nodes())
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 20 + 4 * len(nodes)))
        self.sign(program, "upgrade", "--at", at)
        for index in nodes:
            self.run(program, "node", "upgrade", self.folder(index), f"{self.petition}.signed")
            self.network.kill({index})
            self.start(index)
            time.sleep(3)
        self.switch_without_one(program)

    def switch_without_one(self, program: Path) -> None:
        late, former = min(self.network.seats()[0][0]), (self.folder(0) / "format").read_text()
        others = self.network.nodes().keys() - {late}
        self.network.kill({late})
        self.await_switch(others, former)
        self.network.binary = program
        time.sleep(STAY / 2)
        self.start(late)
        self.await_switch([late], former)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("way", choices=["local", "when_ready", "at_a_time"])
    parser.add_argument("programs", nargs="+", type=Path, help="the releases' programs, the founding one first")
    parser.add_argument("--committee", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    # Off by default, since the first two releases cannot pack. Give it when a later one founds the network. It has no
    # gain to measure. See journal/fourth-checks.md.
    parser.add_argument("--packs", action="store_true", help="pack trips before the switch, and archive them after")
    options = parser.parse_args()
    first, *later = (program.resolve() for program in options.programs)
    folder = Path(tempfile.mkdtemp(prefix="ledgerline-upgrading-"))
    print(f"A run that fails leaves its files in {folder}", flush=True)
    installed = Path(shutil.copy(first, folder / "ledgerline"))
    bound = SMALL_BOUND if options.packs else None
    settings = Settings(committee=options.committee, epoch="20s", min_drivers=1, partition_rows=bound)
    with Network.up(installed, folder, settings) as network:
        network.binary = first
        cooperative, traffic = Cooperative(network, installed), Traffic(network, options.seed)
        try:
            traffic.send_first()
            if options.packs:
                cooperative.pack()
                packed = cooperative.rows("packed")
            with traffic.running(loaders=3, analysts=3):
                for program in later:
                    time.sleep(STAY)
                    getattr(cooperative, options.way)(program)
                time.sleep(STAY)
            traffic.check()
            if options.packs:
                with traffic.running(loaders=1, analysts=1):
                    cooperative.archive(packed)
                traffic.check()
            print(f"Rules {network.status()['rules']}, and all is right: {traffic.summary()}")
        finally:
            for process in cooperative.started:
                process.kill()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
