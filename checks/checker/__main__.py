"""Checks a real network against docs/promises.md."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from . import faults, record, runs
from .audit import audit
from .network import Settings


def parse():
    run = argparse.ArgumentParser(add_help=False)
    run.add_argument("--binary", type=Path, required=True, help="the ledgerline program")
    run.add_argument("--committee", type=int, default=4, help="the seats of a committee (default: 4)")
    run.add_argument("--nodes", type=int, help="default: enough for two partitions")
    run.add_argument("--council", type=int, help="default: as large as a committee")
    run.add_argument("--epoch", help="such as 20s, to have committees hand over (default: they never do)")
    run.add_argument("--seed", type=int, default=1, help="fixes the faults and the workload, though not their timing")
    run.add_argument("--keep", action="store_true", help="keep the record and the nodes' folders even if all is well")

    parser = argparse.ArgumentParser(prog="checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    answers = commands.add_parser("answers", parents=[run], help="random questions on a calm network")
    answers.add_argument("--questions", type=int, default=300)
    soak = commands.add_parser("soak", parents=[run], help="contributions and questions while nodes fail")
    soak.add_argument("--rounds", type=int, default=3, help="how many times each fault strikes (default: 3)")
    soak.add_argument("--faults", nargs="+", choices=faults.MENU, metavar="FAULT", help=", ".join(faults.MENU))
    soak.add_argument("--liars", action="store_true", help="add every corrupt-KIND; needs ledgerline-lab beside it")
    commands.add_parser("audit", help="check a record that was kept").add_argument("record", type=Path)
    return parser.parse_args()


def judge(path):
    report = audit(record.read(path))
    print(report)
    return not report.violations


def main():
    options = parse()
    if options.command == "audit":
        return judge(options.record)

    folder = Path(tempfile.mkdtemp(prefix=f"ledgerline-{options.command}-"))
    print(f"Recording in {folder}, which is kept if a promise is broken.", flush=True)
    settings = Settings(options.committee, options.nodes, options.council, options.epoch)
    if options.command == "answers":
        runs.answers(options.binary, folder, settings, options.seed, options.questions)
    else:
        menu = (options.faults or faults.menu(settings)) + faults.LIARS * options.liars
        runs.soak(options.binary, folder, settings, options.seed, options.rounds, menu)
    held = judge(folder / runs.RECORD)
    if held and not options.keep:
        shutil.rmtree(folder)
    return held


sys.exit(0 if main() else 1)
