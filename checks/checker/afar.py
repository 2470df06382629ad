"""A network on other machines, where the checker only runs clients, and somebody else strikes.

1. Found it with the lists of `checker lists`, a `--min-drivers` of 3, and a `--version-gap` and `--reviewers` of 0.
2. Run `checker drive` on a machine that no fault hits, and note each fault as a JSON line, with times in Unix seconds:
   `{"name": "power-loss", "began": 1799071200.5, "ended": 1799071215.0, "standstill": true}`. A standstill is a time in
   the whole of which nothing could be saved. Keep each fault well under 180 s, since no command is excused from finishing.
3. Afterwards run `checker inspect` on each machine, and give its record and the faults to `checker audit`.
"""

import random
from contextlib import suppress

from . import leaks, publicity, runs
from .clients import Clients
from .inspection import hear_verdicts
from .record import Record
from .stage import Stage, Stuck

# How far the clocks of two machines may differ, in seconds.
SKEW = 0.25


def drive(network, seed, minutes, pace):
    """The soak's crowd, and beside it a patient driver and analyst whose every command must finish."""
    record = Record(network.folder / runs.RECORD)
    stage = Stage(network, Clients(network, record, seed), random.Random(seed))
    with suppress(Stuck):
        stage.clients.load(leaks.planted())
        stage.demand_progress()
        with runs.crowd(stage, seed, pace):
            while record.now() < 60 * minutes:
                with suppress(Stuck):
                    stage.demand_progress()
                stage.linger()
        runs.settle(stage)
    publicity.list_jobs(record, network)
    hear_verdicts(record, network)
    record.add("status", **network.status())


def with_faults(entries, faults):
    """The record, with the faults that were noted elsewhere in its own time."""
    origin = next(entry["origin"] for entry in entries if entry["kind"] == "charter")
    for fault in faults:
        began, ended = fault["began"] - origin, fault["ended"] - origin
        entries = [*entries, {"kind": "fault", "at": began, "name": fault["name"]}]
        if fault.get("standstill"):
            entries.append({"kind": "standstill", "began": began + SKEW, "at": ended - SKEW})
    return entries
