"""Checks a real network against docs/reference/promises.md."""

import argparse
import shutil
import signal
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from . import afar, faults, links, planted, record, runs
from .audit import audit
from .inspection import inspect
from .network import DEFAULT_RULES, Network, Remote, Settings
from .ordeal import archive_cases, cases  # noqa: F401, since it only adds to the cases
from .ordeal import command as ordeal
from .ordeal.plants import PLANTS


def parse():
    run = argparse.ArgumentParser(add_help=False)
    run.add_argument("--binary", type=Path, required=True, help="the ledgerline program")
    run.add_argument("--committee", type=int, default=4, help="the seats of a committee (default: 4)")
    # Off by default, since some faults are aimed at committees that stay. Give it to have faults meet handoffs, after a
    # change to those. What it adds was not measured. journal/bugs-found-by-faults.md has what such runs found.
    run.add_argument("--epoch", help="such as 20s, to have committees hand over (default: they never do)")
    run.add_argument("--seed", type=int, default=1, help="fixes the faults and the workload, though not their timing")
    # Off by default, which keeps `make test` to the plain questions. Raise it after a change to the planner, to check
    # the wider SQL on real nodes. What it adds was not measured. journal/robust-errors.md has a bug that such a
    # question found.
    run.add_argument("--wide", type=float, default=0, help="the share of questions with expressions, subqueries and such")
    local = argparse.ArgumentParser(add_help=False)
    local.add_argument("--nodes", type=int, help="default: enough for two partitions")
    local.add_argument("--council", type=int, help="default: as large as a committee")
    # Off by default, to spare the disk; a failed run is kept anyway. Use it to study one that passed. It has no gain to
    # measure, and no journal entry covers it.
    local.add_argument("--keep", action="store_true", help="keep the record and the nodes' folders even if all is well")
    # None by default, as in a charter. Give some with the fault `add-city`, which needs them. Their cost was counted
    # and not timed. See journal/adding-cities.md.
    local.add_argument("--spare-cities", type=int, default=0, help="each strike of add-city takes one")
    # Off by default, since it makes a run slow. Give it after a change to links or timeouts: at 20 Mbit/s a job of 690
    # MB once sent 3.9 GB and finished no chunk. See journal/bugs/H3-narrow-job.md.
    local.add_argument("--mbit", type=int, help="cap what every node sends, in Mbit/s, as a volunteer may")
    # Off by default, since the default window is far larger than a run's trips. Give some hundreds, and a short --epoch, after a
    # change to the archive. It has no gain to measure. See journal/checking-the-archive.md.
    local.add_argument("--indexed-rows", type=int, help="archive the rows beyond so many, and wait now and then until more are retired")
    busy = argparse.ArgumentParser(add_help=False)
    # Off by default, so that a run ends with its rounds. Give it to look for what builds up over time, as `make
    # check-hour` does. What it adds was not measured. See journal/bugs/K21-K62-backlog.md.
    busy.add_argument("--minutes", type=float, default=0, help="go on for at least this long, even after a violation")
    pace = "the most seconds between a driver's commands, and an analyst's; and the most jobs left waiting"
    busy.add_argument("--pace", type=float, nargs=3, default=runs.Pace()[:3], metavar="N", help=pace)

    parser = argparse.ArgumentParser(prog="checker", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(run, *parents, **more):
        added = commands.add_parser(run.__name__.removesuffix("_"), parents=parents, help=run.__doc__, **more)
        added.set_defaults(run=run)
        return added.add_argument

    command(answers, run, local)("--questions", type=int, default=300)
    option, names = command(soak, run, local, busy), [*faults.GROUPS, *faults.MENU]
    option("--rounds", type=int, default=3, help="how many times each fault strikes (default: 3)")
    # Only crashes, losses and, with epochs, `replace` strike by default. Many others need root, the lab, or a network
    # of their own shape. Name them to test what they aim at, as the parts of `make check` do. What each adds was not
    # measured. See journal/bugs/K67-K68-faults-that-no-check-had.md.
    option("--faults", nargs="+", choices=names, metavar="FAULT", help="faults or groups: " + ", ".join(names))
    # Off by default, so that every question is answered at once. Turn it on after a change to review or editions, to
    # have those meet faults. What it adds was not measured. See journal/bugs/K67-K68-faults-that-no-check-had.md.
    option("--editions", action="store_true", help="with the default rules: reviewers, editions and ten new drivers")
    # Off by default, since it needs the lab and many nodes: each is named only once. Turn it on after a change to a
    # protocol, to try every lie. What it adds was not measured. journal/bugs-found-by-faults.md has what liars found.
    option("--liars", action="store_true", help="add every corrupt-KIND; needs ledgerline-lab beside it")
    own = ordeal.parser()
    command(ordeal.ordeal, own, add_help=False, description=own.description, epilog=own.epilog, formatter_class=own.formatter_class)
    option = command(cases_, description=cases.__doc__, formatter_class=argparse.RawTextHelpFormatter)
    option("--binary", type=Path, required=True, help="the ledgerline program")
    option("names", nargs="*", help="default: " + ", ".join(cases.CASES))
    option = command(planted_)
    option("folder", type=Path, help="what checks/planted/build made")
    option("bugs", nargs="*", help="default: " + ", ".join(planted.TRAPS))
    command(lists)("folder", type=Path)
    option = command(drive, run, busy, description=afar.__doc__, formatter_class=argparse.RawTextHelpFormatter)
    option("--network", type=Path, required=True, help="a client's folder, with an analyst's and the drivers' keys")
    option("folder", type=Path, help="a new folder for the record")
    option = command(inspect_)
    option("folder", type=Path, help="of a node, or of several")
    option("record", type=Path, help="where to write what was found")
    option = command(audit_)
    option("records", type=Path, nargs="+")
    option("--faults", type=Path, help="those that struck from outside; see `drive --help`")
    # Off by default, since it makes a clean record fail. Use it after a change to the judge, to show that it still can:
    # it caught all four errors (journal/earlier-checks.md). See journal/one-checker.md.
    option("--plant", choices=PLANTS, help="first doctor an ordeal's record, in memory")
    return parser.parse_args()


def judge(entries):
    report = audit(entries)
    print(report)
    return not report.violations


def locally(options, run):
    if options.indexed_rows and not options.epoch:
        sys.exit("nothing is retired before a handoff: give --epoch")
    folder = Path(tempfile.mkdtemp(prefix=f"ledgerline-{options.run.__name__}-"))
    print(f"Recording in {folder}, which is kept if a promise is broken.", flush=True)
    sizes = options.committee, options.nodes, options.council, options.epoch
    run(folder, Settings(*sizes, spare_cities=options.spare_cities, mbit=options.mbit, indexed_rows=options.indexed_rows))
    held = judge(record.read(folder / runs.RECORD))
    if held and not options.keep:
        shutil.rmtree(folder)
    return held


def answers(options):
    """random questions on a calm network"""

    def run(folder, settings):
        runs.answers(options.binary, folder, settings, options.seed, options.questions, options.wide)

    return locally(options, run)


def soak(options):
    """contributions and questions while nodes fail"""

    def run(folder, settings):
        menu = faults.expand((options.faults or faults.menu(settings)) + ["liars"] * options.liars)
        if (needy := {"grow", "queue"} & set(menu)) and not settings.epoch:
            sys.exit(f"{needy.pop()} needs epochs that turn: give --epoch")
        if (aimed := {"strand", "exodus", *faults.COUNCILS} & set(menu)) and settings.epoch:
            sys.exit(f"a handoff may change the committees at which {aimed.pop()} is aimed: leave out --epoch")
        if faults.CUTS.keys() & menu:
            links.isolate()
        if options.editions:
            return runs.editions(options.binary, folder, replace(settings, **DEFAULT_RULES), options.seed, options.rounds, menu)
        pace = runs.Pace(*options.pace, options.wide)
        runs.soak(options.binary, folder, settings, options.seed, options.rounds, menu, options.minutes, pace)

    return locally(options, run)


def cases_(options):
    """narrow orders of events that once broke a promise"""
    links.isolate()
    return all([cases.holds(options.binary, name) for name in options.names or cases.CASES])


def planted_(options):
    """show that bugs in the nodes are caught, each under the right name"""
    return all([planted.is_caught(options.folder, bug) for bug in options.bugs or planted.TRAPS])


def lists(options):
    """write the cities and platforms that a network needs for `drive`"""
    return Network.write_lists(options.folder)


def drive(options):
    """contributions and questions on a network that runs elsewhere"""
    options.folder.mkdir()
    settings = Settings(options.committee, epoch=options.epoch)
    network = Remote(options.binary, options.folder, settings, options.network)
    afar.drive(network, options.seed, options.minutes, runs.Pace(*options.pace, options.wide))
    return True


def inspect_(options):
    """search nodes' folders for leaks and panics"""
    inspect(record.Record(options.record), options.folder)
    return True


def audit_(options):
    """check a record that was kept"""
    entries = [entry for path in options.records for entry in record.read(path)]
    if options.plant:
        PLANTS[options.plant](entries)
    return judge(afar.with_faults(entries, record.read(options.faults)) if options.faults else entries)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
options = parse()
sys.exit(0 if options.run(options) else 1)
