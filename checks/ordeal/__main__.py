"""Puts a real network through overlapping faults under its default rules, and judges the clients' record against docs/promise-list.md.

    checks/python -m ordeal --seed 1 --minutes 5                     committees of 4, the usual faults
    checks/python -m ordeal --committee 13 --faults kill,cut,wipe    --help lists the faults
    checks/python -m ordeal --judge FOLDER [--plant lost-trip]       judges a record again; with a planted error it must fail

Every node is a process of its own. With `cut` or --mbit the run has a network namespace to itself, and needs root, iproute2 and `nft`. The program is
$LEDGERLINE, and liars need `ledgerline-lab` beside it.

Time goes in rounds. In a *storm* several faults overlap, any number of nodes may be down, and only safety is demanded. In a *bearable*
round at most t nodes are struck, and work must finish meanwhile. After each, all faults are lifted, nobody is restarted, and work must
finish within 180 s. At most t nodes in all, and at most f, lie or have lost data until the network has had the chance to mend them.
A seed fixes the trips and the choice of faults, but not the committees or the timing.

Exit codes: 0 no violation, 1 violations, 2 the set-up failed. A failed run keeps its record and the nodes' logs.
"""

import argparse
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from checker import memory

from .faults import DEFAULT, FAULTS, isolate, narrow, narrowed_bytes
from .judge import report
from .plants import PLANTS
from .rounds import Ordeal


def options(arguments=None):
    faults = "\n".join(f"  {name:10} {getattr(Ordeal, name).__doc__}" for name in FAULTS)
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"faults:\n{faults}", formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=5, help="how long faults strike (default 5); the last checks take one or two more")
    # Four faults are off by default; `clock`, `lies` and `ruin` came later, and would change what a seed strikes with.
    # Name them after a change to clocks, evidence or decrees. What they add was not measured. See
    # journal/bugs/K67-K68-faults-that-no-check-had.md.
    parser.add_argument("--faults", default="default", help="names with commas, `none`, `all`, or `default`: all but clock, lies, decree and ruin")
    parser.add_argument("--committee", type=int, default=4)
    parser.add_argument("--nodes", type=int, help="default: 12 for committees of 4, 17 for 7, and else four more than a committee")
    parser.add_argument("--council", type=int, help="default: 7, or a committee if that is more")
    parser.add_argument("--epoch", type=int, default=24, help="in seconds (default 24)")
    parser.add_argument("--edition", type=int, default=6, help="in seconds (default 6); 0 leaves it to `local up`")
    parser.add_argument("--drivers", type=int, default=150, help="how many contribute before the first fault")
    parser.add_argument("--pace", type=float, default=1, help="multiplies the drivers' traffic")
    parser.add_argument("--asking", type=float, default=1, help="multiplies the analysts'")
    parser.add_argument("--analysts", type=int, default=5, help="how many questions are waited for at once (default 5)")
    # Off by default, since it makes a run slow. Give it after a change to links or timeouts, to have faults meet home
    # links. What it adds was not measured. See journal/bugs/K67-K68-faults-that-no-check-had.md.
    parser.add_argument("--mbit", type=int, help="every node's uplink, in Mbit/s")
    # These two are off by default, to spare the disk. Use them to judge a clean run again, or to look into its nodes.
    # They have no gain to measure, and no journal entry covers them.
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs even if all is well")
    parser.add_argument("--keep-nodes", action="store_true", help="keep the nodes' folders too")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge the record that a run left")
    # Off by default, since it makes a clean record fail. Use it after a change to the judge, to show that it still can:
    # it caught all four errors (docs/reliability.md). No journal entry covers it.
    parser.add_argument("--plant", choices=PLANTS, help="with --judge: first doctor the record, in memory")
    o = parser.parse_args(arguments)
    o.faults = {"none": [], "all": FAULTS, "default": DEFAULT}.get(o.faults, o.faults.split(","))
    if unknown := set(o.faults) - set(FAULTS):
        parser.error(f"unknown faults: {unknown}")
    o.size = o.nodes = o.nodes or {4: 12, 7: 17}.get(o.committee, o.committee + 4)
    o.council = o.council or max(7, o.committee)
    return o


def main(o):
    if o.judge:
        return report(o.judge / "record.jsonl", o.plant)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    root = Path(tempfile.mkdtemp(prefix=f"ordeal-{o.seed}-"))
    run, code = Ordeal(o, root), 2
    print(f"seed {o.seed}, {o.nodes} nodes, committees of {o.committee}, council of {o.council}, epochs of {o.epoch} s, in {root}", flush=True)
    run.note("run", **{key: value for key, value in vars(o).items() if key != "judge"})
    try:
        try:
            if "cut" in o.faults or o.mbit:
                isolate()
            if o.mbit:
                narrow(o.mbit)
            run.set_up()
            if not run.census(whole=True):
                raise RuntimeError("the first census was not answered")
        except (RuntimeError, OSError, subprocess.SubprocessError) as error:
            print(f"the set-up failed: {error}")
            return 2
        with memory.watching(run.net / "nodes") as peaks:
            run.play()
        run.note("memory", megabytes=max(peaks.values()))
        if o.mbit:
            print(f"{narrowed_bytes() >> 20} MB went through the nodes' lines")
        run.stop()
        run.helpers.shutdown(cancel_futures=True)
        [it.join(90) for it in run.threads]
        code = report(root / "record.jsonl")
        return code
    finally:
        run.stop()
        for path in (it for it in root.iterdir() if it.is_dir() and it.name != "logs" and not o.keep_nodes):
            shutil.rmtree(path, ignore_errors=True)
        if code == 0 and not o.keep and not o.keep_nodes:
            shutil.rmtree(root)


if __name__ == "__main__":
    sys.exit(main(options()))
