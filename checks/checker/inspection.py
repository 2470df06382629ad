"""What can be learnt from the nodes' folders, and from the verdicts at the end."""

import json
from datetime import datetime

from . import leaks


def inspect(record, folder):
    """Searches a folder of nodes, or of one node, for leaks, panics and the liars that they say they caught."""
    found, searched = leaks.search(folder)
    record.add("leak", found=found, searched=searched)
    read_logs(record, folder.rglob("node.log"))


def read_logs(record, logs):
    panics = []
    for log in logs:
        finder, ahead, next_ahead = None, 0, 0
        for line in log.read_bytes().splitlines():
            if b"panicked" in line:
                panics.append(f"{log}: {line}")
            elif b'"clock_ahead"' in line:
                next_ahead = fields(line).get("clock_ahead", 0)
            elif b'"message":"started"' in line:
                ahead, next_ahead = next_ahead, 0
                finder = fields(line).get("id", finder)
            elif b'"message":"caught a liar"' in line and (said := fields(line)):
                when = datetime.fromisoformat(said["timestamp"]).timestamp() - ahead - record.origin
                record.add("caught", finder=finder, node=said["node"], offence=said["offence"], when=when)
    record.add("crash", found=panics)


def fields(line):
    try:
        return json.loads(line)
    except ValueError:  # A node may die in the middle of a line.
        return {}


def hear_verdicts(record, network):
    """Lists the verdicts and rechecks each, with a juror's copy of the evidence if the log has none."""
    verdicts = network.lines("verdicts")
    record.add("verdicts", found=verdicts)
    for verdict in verdicts:
        recheck = ["recheck", verdict["position"]]
        done = network.run(*recheck)
        said = fields(done.stdout)
        if said.get("evidence_checked") is False:
            if copy := next(network.home.glob(f"nodes/*/data/evidence/{said['evidence']}"), None):
                done = network.run(*recheck, "--evidence", copy)
        record.add("recheck", verdict=verdict, exit=done.returncode, said=fields(done.stdout), stderr=done.stderr)
