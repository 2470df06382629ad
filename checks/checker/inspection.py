"""What can be learnt from the nodes' folders, and from the verdicts at the end."""

import json
from datetime import datetime

from . import leaks


def inspect(record, folder):
    """Searches a folder of nodes, or of one node, for leaks, panics and the liars that they say they caught."""
    found, searched = leaks.search(folder)
    record.add("leak", found=found, searched=searched)
    panics = []
    for log in folder.rglob("node.log"):
        finder = None
        for line in log.read_bytes().splitlines():
            if b"panicked" in line:
                panics.append(f"{log}: {line}")
            elif b'"message":"started"' in line:
                finder = fields(line).get("id", finder)
            elif b'"message":"caught a liar"' in line and (said := fields(line)):
                when = datetime.fromisoformat(said["timestamp"]).timestamp() - record.origin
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


def export_answers(record, network, jobs):
    """Has each job's answer exported and verified, and then verified again with one bit changed."""
    path = network.folder / "answer.exhibit"
    verify = ["verify", path, "--charter", network.home / "charter"]
    for job, place in jobs:
        exported, verified, forged = network.run("export", job, "--out", path), network.run(*verify), None
        if exported.returncode == 0:
            content = bytearray(path.read_bytes())
            content[int(place * len(content))] ^= 1
            path.write_bytes(content)
            again = network.run(*verify)
            # Some bytes are not read at all, and then all that is shown must stay the same.
            forged = again.returncode not in (2, 3) and (again.returncode, again.stdout) != (0, verified.stdout)
            path.unlink()
        said = fields((verified.stdout.splitlines() or [""])[-1])
        record.add("exhibit", job=job, said=said, forged=forged, place=place, stderr=exported.stderr + verified.stderr)
