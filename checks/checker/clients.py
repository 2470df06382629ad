"""Drivers and analysts: real commands, of which all that goes in and comes out is recorded."""

import itertools
import threading
from dataclasses import asdict

from . import commands, questions, trips
from .network import PATIENCE

# What is expected of a command.
FINISH = "finish"  # enough nodes are up for the whole of it
WAIT = "wait"  # too few are, so it must say why it does not finish
EXPLAIN = "explain"  # likewise, though it has had too little time to find the cause
REFUSE = "refuse"  # too few hold the data, so it must be refused, and say so
EITHER = "either"  # nodes come and go meanwhile


class Clients:
    def __init__(self, network, record, seed):
        self.network, self.record = network, record
        self.group = None  # the Unix group to run as
        self._files = itertools.count()
        self._lock = threading.Lock()
        self._unacknowledged = {}
        self._unanswered = {}
        self._approved = set()  # the jobs that the groups have signed for
        self.pseudonyms = {}  # by driver
        self.done = []  # the jobs that gave an answer
        self.answered = []  # each is (question, version), of a version that can be named
        lists = {"cities": network.cities, "platforms": network.platforms}
        record.add("charter", seed=seed, origin=record.origin, **lists, **asdict(network.settings))

    def load(self, contributions, expected=FINISH, **how):
        """Returns whether all were acknowledged. Neighbours must be of different drivers."""
        path = self.network.folder / f"trips-{next(self._files)}.csv"
        trips.write_csv(path, contributions)
        run = self._run(["load", path], **how)
        path.unlink()
        self.record.add("load", contributions=contributions, expected=expected, **run)
        acknowledged = {line["first_row"] for _, line in run["lines"] if "position" in line}
        with self._lock:
            self.pseudonyms |= {line["driver_id"]: line["pseudonym"] for _, line in run["lines"] if "pseudonym" in line}
            for first_row, contribution in zip(first_rows(contributions), contributions):
                name = contribution.driver, tuple(contribution.trips)
                if first_row in acknowledged:
                    self._unacknowledged.pop(name, None)
                else:
                    self._unacknowledged[name] = contribution
        return run["exit"] == 0

    def ask(self, question, version=None, expected=FINISH, job=None, **how):
        """Returns whether the job ran to its end. Given `job`, it waits for that one's result and asks nothing."""
        pinned = [] if version is None else [f"--version={version}"]
        run = self._run(["result", job] if job else question.arguments() + pinned, **how)
        interim = [(seen, line | {"event": "done"}) for seen, line in run["lines"] if line.get("event") == "interim"]
        run["lines"] = [(seen, line) for seen, line in run["lines"] if line.get("event") != "interim"]
        events = {line.get("event"): line for _, line in run["lines"]}
        has_own_edition = self.network.settings.has_editions and events.get("admitted", {}).get("job") in self._approved
        asked = {"question": questions.encode(question), "version": version, "collects": job, "approved": has_own_edition}
        refusal = events.get("refused", {}).get("reason")
        tenures = self.network.tenures(timeout=2) if "erased" in (refusal or "") else None
        self.record.add("job", expected=expected, tenures=tenures, **asked, **run)
        if interim:  # It is another job's answer, on an earlier version.
            self.record.add("interim", **asked | {"version": interim[0][1]["version"]}, **run | {"lines": interim})
        ended = "done" in events or is_for_too_few(refusal or "")
        with self._lock:
            if "done" in events:
                self.done.append(events["done"]["job"])
            if ended or refusal:
                self._unanswered.pop(job, None)
            if admitted := events.get("admitted"):
                if ended and not has_own_edition:
                    self.answered.append((question, admitted["version"]))
                elif not ended and refusal is None:
                    self._unanswered[admitted["job"]] = question, admitted["version"]
        return ended or "erased" in (refusal or "")

    def look_at_jobs(self):
        """Records which jobs have yet to be admitted, and at which position of the log."""
        lines = (line for _, line in self._run(["jobs", "--open", "--limit=1000"], timeout=5)["lines"])
        self.record.add("unadmitted", jobs={it["job"]: it["as_of"] for it in lines if it.get("state") in ("held", "waiting")})

    def unacknowledged(self):
        with self._lock:
            return list(self._unacknowledged.values())

    def unanswered(self):
        with self._lock:
            return list(self._unanswered.items())

    def resolve(self):
        """Sends again what has no receipt, which tells where it lies, and collects the jobs that were left waiting."""
        loads = (self.load(file) for file in into_files(self.unacknowledged()))
        jobs = (self.ask(question, version, job=job) for job, (question, version) in self.unanswered())
        return all(loads) and all(jobs)

    def _run(self, arguments, home=None, timeout=PATIENCE, kill_after=None):
        command = self.network.command(arguments, home, timeout)
        return commands.run(command, self.record.now, timeout + PATIENCE, kill_after, self.group, self._approve)

    def _approve(self, line):
        """The groups sign for whatever is held for review."""
        if line.get("event") == "held" and "approval" in line["reason"]:
            self._approved.add(line["job"])
            self.network.approve(line["job"])


def is_for_too_few(reason):
    return "too few drivers" in reason or "too few new trips" in reason


def first_rows(contributions):
    return itertools.accumulate((len(trips) for _, trips in contributions), initial=0)


def into_files(contributions):
    """Deals contributions into lists that have each driver once, since neighbours of one driver would run together."""
    files = []
    for contribution in contributions:
        file = next((file for file in files if contribution.driver not in file), None)
        if file is None:
            files.append(file := {})
        file[contribution.driver] = contribution
    return [list(file.values()) for file in files]
