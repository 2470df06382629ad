"""Puts a real network through overlapping faults under its default rules, and judges the clients' record against docs/reference/promises.md.

With `cut` or --mbit the run has a network namespace to itself, and needs root, iproute2 and `nft`; `power` needs root too. Liars need `ledgerline-lab`
beside the program.

Time goes in rounds. In a *storm* several faults overlap, any number of nodes may be down, and only safety is demanded. In a *bearable*
round at most t nodes are struck, and work must finish meanwhile. After each, all faults are lifted, nobody is restarted, and work must
finish within 180 s. At most t nodes in all, and at most f, lie or have lost data until the network has had the chance to mend them.
A seed fixes the trips and the choice of faults, but not the committees or the timing.

Exit codes: 0 no violation, 1 violations, 2 the set-up failed. A failed run keeps its record and the nodes' logs.
"""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .. import links, memory, record
from ..network import Network, Settings, seconds
from ..runs import RECORD
from .clients import CITIES
from .faults import DEFAULT, FAULTS
from .judge import Judge
from .rounds import Ordeal


def parser():
    faults = "\n".join(f"  {name:10} {getattr(Ordeal, name).__doc__}" for name in FAULTS)
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"faults:\n{faults}", formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, required=True, help="the ledgerline program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=5, help="how long faults strike (default 5); the last checks take one or two more")
    # Seven faults are off by default; `clock`, `fail`, `lies`, `ruin`, `power` and `hollow` came later, and would change what a seed strikes with.
    # Name them after a change to clocks, disks, evidence or decrees. What they add was not measured. See
    # journal/bugs/K67-K68-faults-that-no-check-had.md.
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=DEFAULT, metavar="FAULT", help="default: all but clock, fail, lies, decree, ruin, power and hollow")
    parser.add_argument("--committee", type=int, default=4)
    parser.add_argument("--nodes", type=int, help="default: 12 for committees of 4, 17 for 7, and else four more than a committee")
    parser.add_argument("--council", type=int, help="default: 7, or a committee if that is more")
    parser.add_argument("--epoch", type=seconds, default="24s", help="default: 24s")
    parser.add_argument("--edition", type=int, default=6, help="in seconds (default 6); 0 leaves it to `local up`")
    parser.add_argument("--drivers", type=int, default=150, help="how many contribute before the first fault")
    parser.add_argument("--pace", type=float, default=1, help="multiplies the drivers' traffic")
    parser.add_argument("--asking", type=float, default=1, help="multiplies the analysts'")
    parser.add_argument("--analysts", type=int, default=5, help="how many questions are waited for at once (default 5)")
    # Off by default, since it makes a run slow. Give it after a change to links or timeouts, to have faults meet home
    # links. What it adds was not measured. See journal/bugs/K67-K68-faults-that-no-check-had.md.
    parser.add_argument("--mbit", type=int, help="every node's uplink, in Mbit/s")
    # Off by default, since the default charter is what users get. Give 16384 after a change to summaries, and little `--asking`,
    # since they are made between jobs. It has no gain to measure. See journal/checking-summaries.md.
    parser.add_argument("--partition-rows", type=int, help="found with so small a bound and only the drivers' cities, and then raise it, so that summaries are made")
    # Off by default, since the default window is far larger than an ordeal's trips. Give some hundreds after a change to the
    # archive. It has no gain to measure. See journal/checking-the-archive.md.
    parser.add_argument("--indexed-rows", type=int, help="archive the rows beyond so many, with only the drivers' cities; faults begin once some are retired")
    # These two are off by default, to spare the disk. Use them to judge a clean run again, or to look into its nodes.
    # They have no gain to measure, and no journal entry covers them.
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs even if all is well")
    parser.add_argument("--keep-nodes", action="store_true", help="keep the nodes' folders too")
    return parser


@contextmanager
def staged(o, folder):
    """A network under the default rules, with its clients' folders and its first drivers' trips."""
    o.size = o.nodes = o.nodes or {4: 12, 7: 17}.get(o.committee, o.committee + 4)
    o.council = o.council or max(7, o.committee)
    entries = record.Record(folder / RECORD)
    entries.add("ordeal", **{key: value for key, value in vars(o).items() if key not in ("binary", "run")})
    edition = f"{o.edition}s" if o.edition else None
    settings = Settings(o.committee, o.nodes, o.council, f"{o.epoch:.0f}s", edition=edition, indexed_rows=o.indexed_rows, has_default_charter=True)
    if o.partition_rows or o.indexed_rows:
        (cities := folder / "cities.txt").write_text("\n".join(CITIES))
        settings.options = (f"--cities={cities}", "--spare-cities=1")
    if o.partition_rows:
        settings.options += (f"--partition-rows={o.partition_rows}",)
    with Network.up(o.binary, folder, settings) as network:
        run = Ordeal(o, network, entries)
        try:
            run.set_up()
            yield run
        finally:
            run.stop()
            run.helpers.shutdown(cancel_futures=True)
            [it.join(90) for it in run.threads]


def play(o, folder):
    with ExitStack() as stack:
        try:
            if "cut" in o.faults or o.mbit:
                links.isolate()
            if o.mbit:
                links.narrow(o.mbit)
            run = stack.enter_context(staged(o, folder))
            if not run.census(whole=True):
                raise RuntimeError("the first census was not answered")
            if o.indexed_rows and not run.demand_retirement(random.Random(o.seed)):
                raise RuntimeError("no rows were retired")
        except (RuntimeError, OSError, subprocess.SubprocessError) as error:
            print(f"the set-up failed: {error}")
            sys.exit(2)
        with memory.watching(run.network.home / "nodes") as peaks:
            run.play()
        run.record.add("memory", megabytes=max(peaks.values()))
        if o.mbit:
            print(f"{links.narrowed_bytes() >> 20} MB went through the nodes' lines")


def ordeal(o):
    """overlapping faults under the default rules"""
    folder, held = Path(tempfile.mkdtemp(prefix="ledgerline-ordeal-")), False
    print(f"Recording in {folder}, which is kept if a promise is broken.", flush=True)
    try:
        play(o, folder)
        print(report := Judge(record.read(folder / RECORD)).report)
        return (held := not report.violations)
    finally:
        for path in (it for it in folder.iterdir() if it.is_dir() and it.name != "logs" and not o.keep_nodes):
            shutil.rmtree(path, ignore_errors=True)
        if held and not o.keep and not o.keep_nodes:
            shutil.rmtree(folder)
