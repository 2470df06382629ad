"""Checks a record against the promises. The names of violations are those of docs/reference/promises.md."""

import math
import re
from collections import defaultdict
from typing import NamedTuple

from . import diagnosis, editions, justice, memory, publicity, questions
from .clients import EXPLAIN, FINISH, REFUSE, WAIT, first_rows, is_for_too_few
from .exclusions import Exclusions, job_ids
from .ordeal.judge import Judge
from .promises import Report, Violation
from .reference import Reference, Wrong
from .trips import Trip

CAUSE = "members of partition|council|disk is full"


class Receipt(NamedTuple):
    driver: str
    trips: frozenset  # of (driver, trip, how often the driver had withdrawn)
    position: int
    seen: float
    first_sent: float  # when the newest of its trips first left any client


def audit(entries):
    """The ordeal has other questions and its own oracle, so its record has its own judge."""
    return Judge(entries).report if entries[0]["kind"] == "ordeal" else Audit(entries).run()


class Audit:
    def __init__(self, entries):
        self.entries = defaultdict(list)
        for entry in entries:
            self.entries[entry["kind"]].append(entry)
        self.report = Report()
        self.exclusions = Exclusions(self.entries)
        self.first_sent = {}  # for each (driver, trip), when it first left a client
        self.positions = {}  # and the first position of any receipt for it
        self.receipts = []
        self.all_there = 0  # when the last census began that found every trip

    def run(self):
        self.read_receipts()
        self.check_receipts()
        self.check_commands()
        self.check_versions()
        for violation in self.exclusions.judge(self.receipts):
            self.violate(*violation)
        for violation in editions.judge(self.entries, self.receipts, self.exclusions, self.report.counts):
            self.violate(*violation)
        self.check_answers()
        self.check_observations()
        self.report.violations.sort(key=lambda violation: violation.at)
        return self.report

    def violate(self, promise, at, detail):
        self.report.violations.append(Violation(promise, at, detail))

    def read_receipts(self):
        counts, unresolved, acknowledged = self.report.counts, {}, set()
        for load in sorted(self.entries["load"], key=lambda load: load["began"]):
            answers = {line.get("first_row"): (seen, line) for seen, line in load["lines"]}
            for first_row, (driver, rows) in zip(first_rows(load["contributions"]), load["contributions"]):
                withdrawals = self.exclusions.withdrawals(driver, before=load["began"])
                trips = frozenset((driver, Trip(*row), withdrawals) for row in rows)
                counts["contributions that repeat some trips"] += any(trip in self.first_sent for trip in trips)
                first_sent = max(self.first_sent.setdefault(trip, load["began"]) for trip in trips)
                seen, line = answers.get(first_row, (None, {}))
                if "position" not in line:
                    counts["contributions left without a receipt"] += 1
                    unresolved.setdefault(trips, load["began"])
                    if load["exit"] == 0:
                        self.violate("receipts", load["at"], f"load succeeded without a receipt for {driver}")
                    continue
                if (line["driver_id"], line["rows"]) != (driver, len(rows)):
                    self.violate("receipts", seen, f"{line} is not for the {len(rows)} rows of {driver}")
                acknowledged.add(trips)
                self.receipts.append(Receipt(driver, trips, line["position"], seen, first_sent))
                for trip in trips:
                    self.positions[trip] = min(line["position"], self.positions.get(trip, math.inf))
        counts.update({"contributions acknowledged": len(self.receipts), "trips": len(self.positions)})
        # From the first contribution whose fate is unknown, nobody can say what a version holds.
        self.known_until = min((at for trips, at in unresolved.items() if trips not in acknowledged), default=math.inf)
        if self.known_until < math.inf:
            self.violate("progress", self.known_until, "a contribution never got a receipt; later jobs are unchecked")

    def check_receipts(self):
        for receipt in self.receipts:
            whole = max(self.positions[trip] for trip in receipt.trips)
            if receipt.position != whole:
                detail = f"a receipt says {receipt.position} for trips that were all saved by {whole}"
                self.violate("once", receipt.seen, detail)
            for standstill in self.entries["standstill"]:
                if standstill["began"] < receipt.first_sent and receipt.seen < standstill["at"]:
                    self.violate("quorum", receipt.seen, f"position {receipt.position} was given with too many down")
        for strike in self.entries["reseated"]:
            given = {(it.position, it.driver) for it in self.receipts if strike["began"] < it.first_sent and it.seen < strike["at"]}
            for position, most in strike["uploads"]:
                if (count := sum(at <= position for at, _ in given)) > most:
                    detail = f"{count} receipts were given by position {position} with too many down, and new committees had saved {most}"
                    self.violate("quorum", strike["at"], detail)

    def check_commands(self):
        for run in self.entries["load"] + self.entries["job"]:
            lines = [line for _, line in run["lines"]]
            story = f"a {run['kind']} begun at {run['began']:.1f} s ended with {run['exit']}: {run['stderr'].strip()}"
            # Whether a refusal for want of drivers is right is for `check_answers` to say.
            ended = run["exit"] == 0 or any(is_for_too_few(line.get("reason", "")) for line in lines)
            if run["killed"] and run["exit"] == -9:
                self.report.counts["clients killed"] += 1
            elif run["exit"] not in (0, 3, 4) or any("garbled" in line for line in lines):
                self.violate("commands", run["at"], story)
            elif run["kind"] == "job" and run["exit"] == 0 and not any(line.get("event") == "done" for line in lines):
                self.violate("commands", run["at"], f"no answer, yet {story}")
            elif any("erased" in line.get("reason", "") for line in lines):
                self.report.counts["old versions refused after an erasure"] += 1
                if run["exit"] != 3 or not self.exclusions.may_be_erased(run, self.receipts):
                    self.violate("exclusions", run["at"], story)
            elif run["expected"] == REFUSE:
                self.report.counts["jobs refused for want of holders"] += 1
                if run["exit"] != 3 or not any(re.search(CAUSE, line.get("reason", "")) for line in lines[-1:]):
                    self.violate("refusal", run["at"], story)
            elif not ended and run["expected"] == FINISH:
                self.violate("progress", run["at"], story)
            elif not ended:
                self.report.counts["commands that waited or were refused"] += 1
                in_json = run["kind"] == "load" or any(line.get("reason") for line in lines)
                # Once other committees sit, too many are no longer down, and a job may only be queued.
                is_reseated = any(it["began"] <= run["began"] <= it["at"] for it in self.entries["reseated"])
                wanted = {WAIT: f"{CAUSE}|queued behind|still being worked on|is tried again" if is_reseated else CAUSE, EXPLAIN: r"\w"}.get(run["expected"])
                if wanted and not (in_json and re.search(wanted, run["stderr"])):
                    self.violate("reasons", run["at"], story)

    def check_versions(self):
        for job in self.entries["job"]:
            versions = [(seen, line["version"]) for seen, line in job["lines"] if "version" in line]
            if not versions:
                continue
            admitted, version = versions[0]
            if {other for _, other in versions} != {version if job["version"] is None else job["version"]}:
                self.violate("versions", admitted, f"a job that asked for {job['version']} named {versions}")
            if job["version"] is not None:
                continue
            # Whatever the log had while the job was seen to wait also came before its admission.
            [name] = job_ids(job)
            waited = max((it["jobs"].get(name, 0) for it in self.entries["unadmitted"]), default=0)
            self.report.counts["jobs seen before their admission"] += waited > 0
            for receipt in self.receipts:
                if (receipt.seen < job["began"] or receipt.position <= waited) and receipt.position > version:
                    self.violate("versions", admitted, f"version {version} lacks {receipt.position}, which came before")
                    break
                if receipt.first_sent > admitted and receipt.position <= version:
                    self.violate("versions", admitted, f"version {version} has {receipt.position}, which came after")
                    break

    def check_answers(self):
        reference, counts = Reference(self.entries["charter"][0], self.entries["city"], self.positions), self.report.counts
        for job in self.entries["job"] + self.entries["interim"]:
            events = {line.get("event"): line for _, line in job["lines"]}
            outcome = events.get("done") or events.get("refused")
            if outcome is None or job["at"] > self.known_until:
                continue
            question = questions.decode(job["question"])
            version = events.get("admitted", outcome).get("version", job["version"])
            if "refused" in events and not is_for_too_few(outcome["reason"]):
                continue  # Whether it might be refused is for `check_commands` to say.
            try:
                if version is None:
                    raise Wrong(f"it was not admitted: {outcome}")
                since = events.get("admitted", outcome).get("since")
                reference.leave_out(excluded := self.exclusions.ranges(job), since, self.exclusions.withdrawers(job))
                counts["jobs that exclude some trips"] += bool(excluded)
                counts.update(reference.check(question, version, outcome, job.get("approved")))
                counts["jobs checked"] += 1
                if question == questions.CENSUS and job["version"] is None:
                    self.all_there = max(self.all_there, job["began"])
                if job["version"] is not None:
                    counts["jobs collected later" if job.get("collects") else "jobs on an old version"] += 1
            except Wrong as wrong:
                promise = self.diagnose(reference, job) if question == questions.CENSUS else "exactness"
                self.violate(promise, job["at"], f"{question.arguments()} at version {version}: {wrong}")

    def diagnose(self, reference, job):
        def counted(job):
            """The version and the row, if this was a census that gave one."""
            answer = job["lines"][-1][1] if job["lines"] else {}
            if questions.decode(job["question"]) == questions.CENSUS and answer.get("rows"):
                return answer["version"], [value or 0 for value in answer["rows"][0]]

        if not counted(job):
            return "durability"
        later = filter(None, (counted(other) for other in self.entries["job"] if other["at"] > job["at"]))
        return diagnosis.promise(reference.batches(), *counted(job), later)

    def check_observations(self):
        self.report.counts.update(f"faults: {fault['name']}" for fault in self.entries["fault"])
        self.report.counts.update({"bytes searched": sum(entry["searched"] for entry in self.entries["leak"])})
        for status in self.entries["status"]:
            handoffs = [partition["handoffs"] for partition in status["partitions"]]
            self.report.counts.update({"partitions": len(handoffs), "handoffs": sum(handoffs), "epochs": status["epoch"]})
            if self.entries["charter"][0]["epoch"] and min(handoffs) == 0:
                self.violate("handoffs", status["at"], "epochs turned, and a partition was never handed over")
        for violation in [*justice.judge(self.entries, self.report), *publicity.judge(self.entries, self.report.counts)]:
            self.violate(*violation)
        if loads := [round(fault["load"]) for fault in self.entries["fault"] if "load" in fault]:
            self.report.counts.update({"machine's load, least": min(loads), "machine's load, most": max(loads)})
        for entry in self.entries["memory"]:
            self.report.counts["most memory of a node, MB"] = max(entry["megabytes"].values(), default=0)
            if over := {node: held for node, held in entry["megabytes"].items() if held > memory.LIMIT_MB}:
                self.violate("memory", entry["at"], f"these nodes held so many MB: {over}")
            if not entry["megabytes"]:
                self.violate("coverage", entry["at"], "no node's memory could be read")
        for heal in self.entries["strike"]:
            if "dropped" in heal:
                self.report.counts["packets dropped"] += heal["dropped"]
                if not heal["dropped"]:
                    self.violate("coverage", heal["at"], "a cut dropped no packet")
            if "failed" in heal:
                self.report.counts["calls on a disk that failed"] += heal["failed"]
                if not heal["failed"]:
                    self.violate("coverage", heal["at"], "a failing disk failed no call")
        promises = {"holders": "holders", "handoffs": "handoffs", "stall": "progress", "impunity": "naming"}
        promises |= {"loss": "durability", "unheld": "quorum", "coverage": "coverage", "crash": "commands", "leak": "secrecy"}
        promises |= {"fork": "one-log"}
        for kind, promise in promises.items():
            for entry in self.entries[kind]:
                if kind in ("loss", "unheld") and entry["at"] < self.all_there:
                    continue  # The trips turned up, so the job that failed broke only progress.
                for finding in entry["found"]:
                    self.violate(promise, entry["at"], f"{kind}: {finding}")
