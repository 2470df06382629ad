"""Asks questions. It waits for an edition that is only a moment away, and never for a reviewer or for drivers."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from checker.network import PATIENCE

from .outcomes import Outcome


class Held(Exception):
    """The network would not answer unattended."""


class Analyst:
    def __init__(self, network, pool):
        self.network, self.pool = network, pool
        self.outcomes = []  # of every question so far
        self.version = None  # of the last answer

    def ask(self, *question, version=None, is_approved=False):
        """A question that cannot be parsed is a fault in the attack, and so is an error here, and not a refusal."""
        command = self.network.command([*question, *[f"--version={version}"] * (version is not None)], None, PATIENCE)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as client:
            event = {}
            for event in map(json.loads, client.stdout):
                reason = event["reason"] if event["event"] == "held" else ""
                if "the approval of" in reason and is_approved:
                    self.network.approve(event["job"])
                elif "the approval of" in reason or "drivers needed" in reason:
                    self.network.run("cancel", event["job"])
                    client.kill()
                    self.stop(reason)
            if event.get("event") == "refused":
                self.stop(event["reason"])
            if event.get("event") != "done":
                raise RuntimeError(f"{question} ended with {event}: {client.stderr.read()}")
        self.outcomes.append(Outcome.ANSWERED)
        self.version = event["version"]
        return event

    def stop(self, reason):
        if not (rule := Outcome.of(reason)):
            raise RuntimeError(f"a question was stopped, but by no rule of privacy: {reason}")
        self.outcomes.append(rule)
        raise Held(reason)

    def ask_all(self, questions):
        """Asks several at a time, each of its own version. None stands for one that was held."""

        def answer(question, version):
            with suppress(Held):
                return self.ask(*question, version=version)

        with ThreadPoolExecutor(12) as threads:
            return list(threads.map(answer, *zip(*questions)))

    def insist(self, *question):
        """Tries the last answer's version, where a difference is exact. Failing that, waits for as few new trips as will do."""
        try:
            return self.ask(*question, version=self.version)
        except Held:
            if self.outcomes[-1] is Outcome.GRID:  # It is too large on any version.
                raise
            # Any other must be stopped by the hold for review, and not merely for naming a version.
            if self.network.lines(*question, "--explain")[0]["class"] == "sums":
                self.pool.grow()
        return self.ask(*question)

    def rows(self, sql, **how):
        return self.ask("query", sql, **how)["rows"]

    def row(self, sql):
        if not (rows := self.insist("query", sql)["rows"]):
            raise Held("it is withheld")
        return rows[0]
