"""Holds a record to the fifth promise: who was named, for what, how soon, and on what evidence."""

import math

from .network import PATIENCE, seconds


def judge(entries, report):
    """Yields each violation, as (promise, time, detail)."""
    for check in [innocence, coverage, timeliness, evidence]:
        yield from check(entries, report.counts)


def innocence(entries, counts):
    def lied(node, offence, position=math.inf, when=math.inf):
        strikes = (liars for liars in entries["liars"] if liars["position"] < position and liars["at"] < when)
        return any(node in liars["nodes"] and offence in guilt(node, liars) for liars in strikes)

    def guilt(node, liars):
        """What a lie brings with it counts only if that very lie was caught too."""
        catches = (catch for catch in honest_catches(entries) if catch["node"] == node and catch["when"] > liars["at"])
        return liars["offences"] + liars.get("besides", []) * any(catch["offence"] in liars["offences"] for catch in catches)

    for entry in entries["verdicts"]:
        for verdict in entry["found"]:
            counts[f"verdicts: {verdict['offence']}"] += 1
            if not lied(verdict["node"], verdict["offence"], verdict["position"]):
                yield "innocence", entry["at"], f"verdicts: {verdict}"
    for catch in honest_catches(entries):
        if not lied(catch["node"], catch["offence"], when=catch["when"]):
            yield "innocence", catch["when"], f"an honest node believes that it {catch}"


def coverage(entries, _):
    for liars in entries["liars"]:
        if not liars["nodes"]:
            yield "coverage", liars["at"], f"nobody was left to be a {liars['lie']}, so the run needs more nodes"
    # Catches are read from the nodes' logs. If that line were reworded, the checks that rest on it would pass unseen.
    for entry in entries["verdicts"]:
        if entry["found"] and entries["watch"] and not entries["caught"]:
            yield "coverage", entry["at"], "liars were named, and no node's log says that it caught one"


def timeliness(entries, counts):
    """Only a node knows when it detected a cheat, so this takes the word of its log for that."""
    epoch, first = seconds(entries["charter"][0]["epoch"]), {}
    for catch in sorted(honest_catches(entries), key=lambda catch: catch["when"]):
        first.setdefault(catch["node"], catch["when"])
    for node, when in first.items():
        for entry in entries["verdicts"]:
            if when + min(epoch, PATIENCE) < entry["at"] and node not in {verdict["node"] for verdict in entry["found"]}:
                yield "naming", when, f"{node} was caught, and never named"
        for watch in entries["watch"]:
            if watch["began"] <= when <= watch["at"]:
                wait = watch["unnamed"].get(node, when) - when
                counts["verdicts timed"] += 1
                counts["longest wait for a verdict, s"] = max(counts["longest wait for a verdict, s"], math.ceil(wait))
                if wait > epoch:
                    yield "naming", when, f"{node} was still unnamed {wait:.0f} s after it was caught"


def evidence(entries, counts):
    for recheck in entries["recheck"]:
        counts["verdicts rechecked"] += 1
        wanted = {field: recheck["verdict"][field] for field in ["node", "offence", "position"]}
        if recheck["exit"] != 0 or not (wanted | {"evidence_checked": True}).items() <= recheck["said"].items():
            yield "evidence", recheck["at"], f"{wanted} does not recheck: {recheck['said']} {recheck['stderr']}"


def honest_catches(entries):
    def is_lying(node, when):
        changes = [entry for entry in entries["liars"] + entries["repented"] if node in entry["nodes"]]
        past = [entry for entry in changes if entry["at"] <= when]
        return past and max(past, key=lambda entry: entry["at"])["kind"] == "liars"

    return [catch for catch in entries["caught"] if not is_lying(catch["finder"], catch["when"])]
