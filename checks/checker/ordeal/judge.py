"""Judges a record against docs/reference/promises.md. It reads nothing else."""

import bisect
import json
import math
import re
from collections import Counter, defaultdict
from datetime import datetime
from typing import Any

from ..commands import flattened
from ..memory import LIMIT_MB
from ..network import PATIENCE
from ..promises import Report, Violation, name_of
from . import archive
from .clients import lacks_signatures
from .oracle import ENOUGH, differences, fit, gains, table, trip
from .questions import ROUTINE, STANDARD


class Clock:
    """The highest position that any client had seen by a time."""

    def __init__(self, sightings):
        self.times, self.highest = [], []
        for when, position in sorted(sightings):
            self.times.append(when)
            self.highest.append(max([position, *self.highest[-1:]]))

    def before(self, when):
        at = bisect.bisect_left(self.times, when)
        return self.highest[at - 1] if at else -1


def legible(event):
    """Sets apart, as `noise`, what a command printed that is not JSON."""
    lines = event.get("lines", [])
    return event | {"lines": [it for it in lines if "garbled" not in it], "noise": [it for it in lines if "garbled" in it]}


def in_effect(exclusions: list[dict[str, Any]]) -> Counter[str]:
    """By driver. They take effect ten drivers at a time, not counting one who is revoked once a withdrawal of theirs is in effect."""
    settled: Counter[str] = Counter()
    waiting = []
    for exclusion in exclusions:
        waiting.append(exclusion)
        if len({it["driver"] for it in waiting if not (it["signers"] and settled[it["driver"]])}) >= ENOUGH:
            settled.update(it["driver"] for it in waiting)
            waiting = []
    return settled


class Judge:
    def __init__(self, events):
        self.of, self.report = defaultdict(list), Report()
        self.counts = self.report.counts
        for event in events:
            self.of[event["kind"]].append(legible(flattened(event)))
        self.start, self.run = events[0]["at"], events[0]
        self.trips = {int(number): trip(it["driver"], row) for it in self.of["trips"] for number, row in it["rows"].items()}
        self.storms = [(it["began"], it["at"]) for it in self.of["round"] if not it["is_bearable"]]
        for check in (self.receipts, self.exclusions, self.jobs, self.interims, self.versions, self.editions, self.sums, self.exhibits, self.network, self.commands, self.coverage):
            check()
        self.report.violations.sort(key=lambda it: it.at)

    def broke(self, promise, when, text):
        self.report.violations.append(Violation(name_of(promise), when, f"{promise}: {text}"))

    def amid_decree(self, began, ended):
        return any(it["began"] < ended and began < it["at"] for it in self.of["recover"])

    def in_storm(self, began, ended, after=0):
        return any(first < ended and began < last + after for first, last in self.storms)

    def receipts(self):
        """Gives each trip the least position among the receipts for it, apart for each time that its driver began anew."""
        self.position, self.first_sent, self.names, self.acks = {}, {}, {}, []
        for load in sorted(self.of["load"], key=lambda it: it["began"]):
            lines, first_row = {it["driver_id"]: it for it in load["lines"] if "position" in it}, 0
            for name, era, numbers in load["sent"]:
                for number in numbers:
                    self.first_sent.setdefault((era, number), load["began"])
                if line := lines.pop(name, None):
                    self.names[line["pseudonym"]] = name
                    self.acks.append((line["seen"], line["position"], name, era, numbers))
                    if (line["first_row"], line["rows"]) != (first_row, len(numbers)):
                        self.broke("P32", line["seen"], f"{name}'s receipt names the wrong rows")
                    for number in numbers:
                        self.position[era, number] = min(line["position"], self.position.get((era, number), math.inf))
                first_row += len(numbers)
            for name in lines:
                self.broke("P32", load["at"], f"a receipt for {name}, who sent nothing")
        self.acked = Clock((seen, position) for seen, position, *_ in self.acks)
        seen = [(it["seen"], it["version"]) for out in self.of["ask"] + self.of["result"] for it in out["lines"] if "version" in it]
        self.seen = Clock([*seen, *(it[:2] for it in self.acks)])
        self.uploads, self.when_new = defaultdict(list), []  # by (driver, era, position)
        for (era, number), position in self.position.items():
            self.uploads[self.trips[number]["driver"], era, position].append(self.trips[number])
        for seen, position, name, era, numbers in self.acks:
            self.counts["receipts"] += 1
            if position != (first := max(self.position[era, it] for it in numbers)):
                self.broke("P32", seen, f"{name}'s trips were all saved by {first}, and a later receipt says {position}: saved twice, or forgotten (P2, P31)")
            sent = max(self.first_sent[era, it] for it in numbers)
            self.when_new.append((sent, position))
            if position <= (known := self.seen.before(sent)):
                promise = "P27" if era and any((era - 1, it) in self.position for it in numbers) else "P4"
                self.broke(promise, seen, f"{name}'s receipt is at {position}, though the log was at {known} before those trips were first sent (P15)")
            for window in (it for it in self.of["short"] if it["began"] <= sent and seen <= it["ended"]):
                self.broke("P1", seen, f"{name} got a receipt while t+1 of every committee were paused")
        self.unknown = {}  # drivers with trips whose fate was never learnt, and the position from which they may count
        for (era, number), sent in self.first_sent.items():
            if (era, number) not in self.position:
                name = self.trips[number]["driver"]
                self.unknown[name] = min(self.seen.before(sent), self.unknown.get(name, math.inf))
        for load in self.of["bad-load"]:
            if any("position" in it for it in load["lines"]) or load["exit"] == 0:
                self.broke("P52", load["at"], "a contribution with a duration of 0 s was acknowledged")

    def exclusions(self):
        """They were made one at a time. Each lies after `low` and at or before `high`."""
        self.made, confirmed = [], {(it["driver"], it["era"]): it["at"] for it in self.of["excluded"]}
        for it in self.of["exclusion"]:
            tries = [out for out in self.of["exclude"] if (out["driver"], out["era"]) == (it["driver"], it["era"])]
            done = confirmed.get((it["driver"], it["era"]), math.inf)
            bounds = [position for sent, position in self.when_new if sent > done]
            bounds += [line["position"] for out in tries for line in out["lines"] if line.get("event") == "withdrawn"]
            self.made.append(it | {"low": self.seen.before(it["began"]), "high": min(bounds, default=math.inf)})
            if tries and any(line.get("event") == "unchanged" for line in tries[0]["lines"]):
                self.broke("P26", tries[0]["at"], f"{it['driver']} has saved trips, and `withdraw` said that it has none")
            signed = [out for out in tries if out["exit"] == 0] if it["signers"] else []
            for first, last in zip(signed, signed[it["signers"] - 1 :]):
                if lacks_signatures(last) and not self.amid_decree(first["began"], last["at"]):
                    self.broke("P26", last["at"], f"a majority signed to exclude {it['driver']}, with no decree between, and that was too few")
        self.counts["exclusions"] = len(confirmed)

    def eras(self, count):
        """How many of each driver's exclusions have taken effect once so many have been made."""
        return in_effect(self.made[:count])

    def live(self, version, excluded):
        """The uploads that a version has, by its own list."""
        ranges = defaultdict(list)
        for it in excluded:
            ranges[self.names.get(it.get("pseudonym"))].append((it.get("from"), it.get("through")))
        return {it for it in self.uploads if it[2] <= version and not any(first <= it[2] <= last for first, last in ranges.get(it[0], ()))}

    def rows(self, version):
        """A version's trips. Those since the edition before are new, unless their driver has withdrawn."""
        if self.cached[0] != version:
            excluded, since = self.lists[version], self.since[version]
            withdrew = {self.names.get(it.get("pseudonym")) for it in excluded if it["reason"] == "withdrawn"}
            marks = {it: {"is_new": it[2] > since and it[0] not in withdrew} for it in self.live(version, excluded)}
            self.cached = version, [it | mark for upload, mark in marks.items() for it in self.uploads[upload]]
        return self.cached[1]

    def is_known(self, version):
        return version in self.lists and not any(low < version for low in self.unknown.values())

    def jobs(self):
        self.job, self.lists = defaultdict(lambda: {"lines": [], "refusals": [], "ask": None}), {}
        self.since, self.cached = {}, (None, [])
        listings = [it for it in self.of["jobs"] if it["is_all"] and it["exit"] == 0]
        self.listed = {it["job"]: it for it in listings[-1]["lines"]} if listings else {}
        texts = {json.dumps(it["args"]): it for it in [*ROUTINE, *(out["question"] for out in self.of["ask"])]}
        for out in self.of["ask"] + self.of["result"]:
            if name := out.get("job") or next((it["job"] for it in out["lines"] if it.get("job")), None):
                job = self.job[name]
                job["lines"] += [it for it in out["lines"] if it.get("job") == name]
                job["refusals"] += [it | {"began": out["began"]} for it in out["lines"] if it["event"] == "refused"]
                job |= {"ask": out, "question": out["question"]} if out["kind"] == "ask" else {}
            elif out["exit"] == 3:
                self.refusal(None, {"ask": out, "lines": []}, {"reason": out["stderr"], "seen": out["at"], "began": out["began"]})
        self.analysts = {line["analyst"] for name, line in self.listed.items() if self.job[name]["ask"]}
        for name, line in self.listed.items():
            asked = line["question"]
            fitted = asked.get("regression", {})
            args = ["query", asked["sql"]] if "sql" in asked else ["regress", fitted["formula"]] + ["--where", fitted["filter"]] * bool(fitted["filter"])
            if json.dumps(args) not in texts or self.job[name].setdefault("question", texts[json.dumps(args)])["args"] != args:
                self.broke("P41", line["seen"], f"job {name[:8]} is listed with a question that was not asked: {args}")
        for it in (it for job in self.job.values() for it in job["lines"] if "version" in it):
            if self.lists.setdefault(it["version"], it["excluded"]) != it["excluded"]:
                self.broke("P25", it["seen"], f"job {it['job'][:8]} lists other exclusions for version {it['version']} than another did")
            if self.since.setdefault(it["version"], it["since"]) != it["since"]:
                self.broke("P15", it["seen"], f"version {it['version']} follows two different editions")
        for name, job in list(self.job.items()):
            label, line = f"job {name[:8]}", self.listed.get(name)
            numbered = [it for it in job["lines"] if "version" in it]
            answers = [it for it in job["lines"] if it["event"] == "done"]
            versions = {it["version"] for it in numbered + [line] * bool(line)} - {None}
            job["version"], job["answer"] = min(versions, default=None), answers[0] if answers else None
            if len(versions) > 1:
                self.broke("P15", numbered[0]["seen"], f"{label} has the versions {sorted(versions)}")
            if listings and not line and any(it["event"] in ("admitted", "held") for it in job["lines"]):
                self.broke("P41", job["lines"][0]["seen"], f"{label} is not in the public list")
            self.fate(label, name, job, line, answers)
            for refusal in job["refusals"][:1]:
                self.refusal(name, job, refusal)
            if job["ask"]:
                self.admission(label, name, job, numbered)
            if not answers or "question" not in job:
                continue
            got = answers[0]
            if not self.is_known(got["version"]):
                self.counts["answers not judged"] += 1
                continue
            self.counts["answers"] += 1
            self.counts[f"answers of class {job['question']['class']}"] += 1
            self.counts["answers with figures"] += bool(got.get("rows") or got.get("coef"))
            for promise, text in differences(job["question"], self.rows(got["version"]), got):
                is_census = job["question"]["class"] == "census" and promise == "P5"
                self.broke("P2" if is_census else promise, got["seen"], f"{label}, at version {got['version']}: {text}: {job['question']['args']}")

    def interims(self) -> None:
        """Each is exact on the last common edition, and names a job that published it. So is a row that was last published."""
        for out in self.of["ask"]:
            asked, own = out["question"], next((self.job[it["job"]] for it in out["lines"] if it.get("job")), None)
            for got in (it for it in out["lines"] if it["event"] == "interim"):
                version, label = got["version"], f"the interim answer from job {got['job'][:8]}"
                shown = (job["answer"] for job in self.job.values() if job.get("answer") and job.get("question", {}).get("class") in STANDARD)
                if asked["class"] not in STANDARD or version > (own["version"] or math.inf):
                    self.broke("P57", got["seen"], f"{label} is to a question that needs review, or is later than the fresh one")
                if any(it["seen"] < out["began"] and it["since"] > got["since"] for it in shown):
                    self.broke("P57", got["seen"], f"{label} is on version {version}, though a later common edition had been seen")
                if self.listed and self.listed.get(got["job"], {}).get("version") != version:
                    self.broke("P57", got["seen"], f"{label} is on version {version}, and that job is not")
                if self.is_known(version):
                    self.counts["interim answers"] += 1
                    if (got["excluded"], got["since"]) != (self.lists[version], self.since[version]):
                        self.broke("P57", got["seen"], f"{label} has other exclusions than version {version}, or follows another edition")
                    for _, text in differences(asked, self.rows(version), got):
                        self.broke("P57", got["seen"], f"{label}, at version {version}: {text}: {asked['args']}")
            for old in (old for it in out["lines"] for old in it.get("last_published", []) if self.is_known(old["version"])):
                self.counts["rows last published"] += 1
                if table(asked, self.rows(old["version"])).get((old["row"][0],)) != old["row"][1:]:
                    self.broke("P57", out["at"], f"{old} was never published for {asked['args']}")

    def is_routine(self, name: str) -> bool:
        """Whether a job is listed with a routine question, and under the key of no analyst who asked any."""
        line = self.listed.get(name)
        return bool(line) and self.job[name].get("question", {}).get("args") in [it["args"] for it in ROUTINE] and line["analyst"] not in self.analysts

    def is_for_interim(self, name: str) -> bool:
        """Whether a client that was held for an edition asked this in the same breath, of an earlier one."""
        line = self.listed.get(name)
        if not line or self.job[name]["ask"] or self.job[name].get("question", {}).get("class") not in STANDARD:
            return False
        alike = (it for it in self.listed.values() if all(it[key] == line[key] for key in ("analyst", "question")))
        # The log's times are whole seconds, and one may end between the two.
        asked = datetime.fromisoformat(line["asked"])
        twins = (self.job[it["job"]] for it in alike if (asked - datetime.fromisoformat(it["asked"])).total_seconds() in (0, 1))
        was_held = lambda job: job["ask"] and any(it.get("event") == "held" for it in job["ask"]["lines"])  # noqa: E731
        return any(was_held(it) and line.get("version", math.inf) < (it["version"] or math.inf) for it in twins)

    def fate(self, label, name, job, line, answers):
        bare = [{key: value for key, value in it.items() if key != "seen"} for it in answers]
        if any(it != bare[0] for it in bare):
            self.broke("P16", answers[-1]["seen"], f"{label} has two different answers")
        cancels = [it for it in self.of["cancel"] if it["job"] == name]
        is_cancelled = any(it["exit"] == 0 for it in cancels)
        # The last edition's routine jobs begin after all others have ended.
        is_late = self.is_routine(name) and line["state"] in ("queued", "running") and all(it["seen"] > line["seen"] for it in answers)
        if answers and (is_cancelled or line and line["state"] not in ("done", "published") and not is_late):
            self.broke("P16", answers[0]["seen"], f"{label} gave its analyst an answer, and the log has it as {line['state'] if line else 'cancelled'}")
        elif is_cancelled and line and line["state"] in ("done", "published"):
            self.broke("P16", cancels[0]["at"], f"{label} was confirmed as cancelled, and the log has it as done")
        # That a level is thin is an output too, so the log has such a regression as done.
        if line and line["state"] == "done" and not answers and not any("too few drivers" in it["reason"] for it in job["refusals"]):
            self.broke("P34", line["seen"], f"{label} is done, and `result` did not give its answer")
        if any(it["exit"] == 0 for it in self.of["meddle"] if it["job"] == name):
            self.broke("P44", job["lines"][0]["seen"], f"{label} was cancelled by another analyst")

    def refusal(self, name, job, line):
        reason, out = line["reason"], job["ask"]
        began = out["began"] if out else self.start
        if "cancelled it" in reason:
            is_fair = any(it["job"] == name and it["began"] < line["seen"] for it in self.of["cancel"]) or self.in_storm(began, line["seen"], 10)
            kind, promise = "cancelled", "P44"
        elif "too few new trips" in reason:
            # Drivers share buckets in the test, so it may count fewer trips than there are.
            is_short = lambda: any(trips < 400 or is_thin for _, trips, is_thin in gains(job["question"], self.rows(job["version"])))  # noqa: E731
            is_fair = not self.is_known(job.get("version")) or job["question"]["class"] == "sums" and is_short()
            kind, promise = "by the sums test", "P38"
        elif re.search("erased|withdr", reason):
            # A client that died or gave up early never learnt its job's name.
            nameless = [it for it in self.of["ask"] if it["question"] == job.get("question") and not any(line.get("job") for line in it["lines"])]
            named = max((it["named"] for it in ([out] if out else nameless) if it["named"] is not None), default=None)
            named = job["version"] if self.is_routine(name) or self.is_for_interim(name) else named
            settled = self.eras(sum(it["began"] < line["seen"] for it in self.made))
            is_fair = named is not None and any(position <= named and era < settled[driver] for driver, era, position in self.uploads)
            kind, promise = "erased", "P28"
        elif re.search("too few drivers|thin", reason) and "response" in job.get("question", {}):
            kind, promise, is_fair = "thin", "P35", not self.is_known(job["version"]) or not fit(job["question"], self.rows(job["version"]))
        else:
            kind, promise, is_fair = "short of members", "P17", re.search("hold|member", reason) and self.in_storm(began, line["seen"], 10)
        self.counts[f"refused: {kind}"] += 1
        if not is_fair:
            self.broke(promise, line["seen"], f"job {(name or '')[:8]} was refused without cause: {reason.strip()}")

    def admission(self, label, name, job, numbered):
        out, version, kind = job["ask"], job["version"], job["question"]["class"]
        approvals = sorted((it for it in self.of["approve"] if it["job"] == name), key=lambda it: it["began"])
        firsts = list({it["group"]: it for it in reversed(approvals)}.values())[::-1]
        job["second"] = sorted(it["began"] for it in firsts)[1] if len(firsts) > 1 else math.inf
        if kind in STANDARD and any(it["event"] == "held" and "approval" in it["reason"] for it in job["lines"]):
            self.broke("P37", out["at"], f"{label} is a standard question, and was held for review")
        if version is None:
            return
        self.counts["admissions"] += 1
        if kind not in STANDARD and job["second"] > min((it["seen"] for it in numbered), default=1e18):
            self.broke("P37", out["at"], f"{label} was admitted before two groups had signed")
        if out["named"] is not None:
            if version != out["named"]:
                self.broke("P33", out["at"], f"{label} named version {out['named']}, and was given {version}")
            return
        waits = [it for listing in self.of["jobs"] for it in listing["lines"] if it["job"] == name and it["state"] in ("held", "waiting")]
        for it in waits[-1:]:
            self.counts["jobs seen before their admission"] += 1
            if any(version < position <= it["as_of"] for _, _, position in self.uploads):
                self.broke("P3", it["seen"], f"{label} has version {version}, and still waited at {it['as_of']}, after further trips")
        # A first signature that leaves a job held is in the log after every receipt that was seen before it was sent.
        proofs = [(out["began"], "it was asked")] + [(job["second"], "its last signature was sent")] * (kind not in STANDARD and len(firsts) > 1)
        proofs += [(it["began"], "a signature that found it still held was sent") for it in firsts if it["exit"] == 0 and it["lines"][0]["held"]]
        for when, why in proofs:
            if (position := self.acked.before(when)) > version:
                missed = sum(len(rows) for (_, _, at), rows in self.uploads.items() if version < at <= position)
                self.broke("P3", when, f"{label} ({kind}) has version {version}, without {missed} trips up to {position} that were acknowledged before {why}")
                break

    def versions(self):
        earlier = None
        for version, excluded in sorted(self.lists.items()):
            live, when = self.live(version, excluded), self.start
            when = min(it["seen"] for job in self.job.values() if job["version"] == version for it in job["lines"] or [{"seen": when}])
            for it in excluded:
                if not any(made["driver"] == self.names.get(it.get("pseudonym")) and made["low"] < version for made in self.made):
                    self.broke("P24", when, f"version {version} excludes what nobody asked for: {it}")
            least, most = sum(it["high"] <= version for it in self.made), sum(it["low"] < version for it in self.made)
            wanted = [{it for it in self.uploads if it[2] <= version and it[1] == eras[it[0]]} for eras in map(self.eras, range(least, max(least, most) + 1))]
            if live not in wanted:
                want = min(wanted, key=lambda it: len(it ^ live))
                self.broke("P26", when, f"version {version} wrongly counts the uploads {sorted(live - want)[:3]} and wrongly excludes {sorted(want - live)[:3]} (P24, P27)")
            if earlier and 0 < len(changed := {it[0] for it in live ^ earlier[1]}) < ENOUGH and not self.unknown:
                self.broke("P36", when, f"versions {earlier[0]} and {version} differ by the trips of only {len(changed)} drivers")
            earlier = version, live
        self.counts["versions"] = len(self.lists)

    def editions(self):
        """No trip is new in two editions, and an approved job has its own."""
        jobs = defaultdict(list)
        for job in (it for it in self.job.values() if it["version"] in self.since and "question" in it):
            jobs[self.since[job["version"]]].append(job)
        earlier = 0
        for since, own in sorted(jobs.items()):
            when = max(it["seen"] for job in own for it in job["lines"] or [{"seen": self.start}])
            if len(own) > 1 and any(it["question"]["class"] not in STANDARD for it in own):
                self.broke("P37", when, f"an approved job shares the edition since {since}")
            if self.listed and since not in {0, *(it["version"] for it in self.listed.values())} or any(it["version"] <= since for it in own):
                self.broke("P35", when, f"new drivers are counted since {since}, which is no earlier job's version")
            if earlier and any(position > since for _, _, position in self.live(earlier, self.lists[earlier])):
                self.broke("P40", when, f"the edition since {since} takes trips for new that version {earlier} had")
            earlier = max(it["version"] for it in own)
        self.counts["editions"] = len(jobs)

    def sums(self):
        for name, job in self.job.items():
            if job["answer"] and job.get("question", {}).get("class") == "sums" and self.is_known(job["version"]):
                self.counts["sums tests repeated"] += 1
                for pair, trips, is_thin in gains(job["question"], self.rows(job["version"])):
                    if trips < 200 or is_thin:
                        self.broke("P38", job["answer"]["seen"], f"job {name[:8]} ran unreviewed, though {pair} gained {trips} trips, or too few drivers")

    def exhibits(self):
        for out in (it for it in self.of["export"] if it["exit"]):
            self.broke("P42", out["at"], f"job {out['job'][:8]} could not be exported: {out['stderr']}")
        for out in self.of["verify"]:
            self.counts["exhibits"] += out["flip"] is None
            answer = self.job[out["job"]]["answer"] or {}
            shown = {"since": answer.get("since")} | (out["lines"] or [{}])[0]
            if out["exit"] and out["flip"] is None:
                self.broke("P42", out["at"], f"the exhibit of job {out['job'][:8]} is refused: {out['stderr']}")
            elif not out["exit"] and any(shown.get(key) != value for key, value in answer.items() if key not in ("event", "seen")):
                self.broke("P42", out["at"], f"the exhibit of job {out['job'][:8]}, with bit {out['flip']} changed, shows another answer")

    def network(self):
        heights = Clock((it["at"], it["height"]) for it in self.of["status"])
        for it in self.of["status"]:
            if it["height"] < (known := heights.before(it["began"])) and it["age_ms"] < 1000 and known - it["height"] > 50:
                self.broke("P15", it["at"], f"one client saw height {known}, and later a fresh block at {it['height']}")
            if any(len(set(part["members"])) != self.run["committee"] for part in it["partitions"]):
                self.broke("P23", it["at"], "a committee does not have n distinct members")
        for it in self.of["demand"]:
            self.counts["longest wait for a demand, in s"] = max(self.counts["longest wait for a demand, in s"], round(it["at"] - it["began"]))
            if not it["met"] or it["promise"] == "P17" and it["at"] - it["began"] > PATIENCE:
                self.broke(it["promise"], it["began"], f"not in {it['at'] - it['began']:.0f} s: {it['demand']}")
        for what, promise in (("leave", "P20"), ("add", "P21"), ("recover", "P49"), ("recheck", "P46")):
            for out in (it for it in self.of[what] if it["exit"]):
                self.broke(promise, out["at"], f"`{what}` exited with {out['exit']}: {out['stderr'].strip()}")
        liars = {it["id"]: it["at"] for it in reversed(self.of["liar"])}
        named = {line["node"]: line["seen"] for out in reversed(self.of["verdicts"]) for line in out["lines"]}
        self.counts["verdicts"] = len(named)
        for node in (node for node, when in named.items() if when < liars.get(node, math.inf)):
            self.broke("P45", named[node], f"node {node[:8]} was named while honest")
        caught = {it["node"]: it["when"] for it in sorted(self.of["caught"], key=lambda it: -it["when"]) if it["finder"] not in liars}
        for node, when in caught.items():
            by = next((seen for name, seen in named.items() if name.startswith(node)), math.inf)
            if not any(name.startswith(node) and since < when for name, since in liars.items()):
                self.broke("P45", when, f"node {node[:8]} was caught while honest")
            elif by == math.inf or by - when > self.run["epoch"] + 3 and not self.in_storm(when, by):
                self.broke("P8", when, f"node {node[:8]} was caught, and named {'never' if by == math.inf else f'{by - when:.0f} s later'}")
        for it in self.of["died"]:
            self.broke("P50", it["at"], f"node {it['node']} stopped by itself, with {it['code']}: {it['last'].strip().splitlines()[-1:]}")
        for it in self.of["crash"]:
            for text in {re.sub(r"\d+", "", text)[:300]: text for text in it["found"]}.values():
                self.broke("P50", it["at"], text)
        for it in self.of["memory"]:
            self.counts["most memory of a node, in MB"] = it["megabytes"]
            if it["megabytes"] > LIMIT_MB:
                self.broke("P53", it["at"], f"a node had {it['megabytes']} MB")

    def commands(self):
        for what, out in ((what, it) for what, events in self.of.items() for it in events if "stderr" in it):
            text = f"`{what}` exited with {out['exit']}: {out['stderr'].strip()[-200:]}"
            if out["exit"] == -9 and not out["killed"]:
                self.broke("P50", out["at"], f"`{what}` was still running 45 s after its timeout of {out['timeout']} s")
            elif out["exit"] == -9:
                self.counts["clients killed"] += 1
            elif out["noise"] or out["exit"] not in (0, 2, 3, 4) or "panicked" in out["stderr"]:
                self.broke("P51", out["at"], text)
            elif out["exit"] == 2 and what in ("load", "ask", "result", "exclude", "approve", "cancel"):
                self.broke("P51", out["at"], f"on good input, {text}")
            elif (what, out["exit"]) == ("exclude", 3) and "signatures void" in out["stderr"] and self.amid_decree(out["began"], out["at"]):
                self.counts["petitions that a decree overtook"] += 1
            elif out["exit"] == 3 and what in ("load", "exclude"):
                self.broke("P17", out["at"], f"on good input, {text}")
            elif out["exit"] in (3, 4) and not out["stderr"].strip():
                self.broke("P6", out["at"], f"`{what}` gave up without a reason")
            if what == "outsider" and any(it.get("event") in ("admitted", "held", "done") for it in out["lines"]):
                self.broke("P47", out["at"], "an analyst for whom no group vouches had a job taken")

    def coverage(self):
        self.counts.update(f"faults: {it['name']}" for it in self.of["fault"])
        for field, name in (("dropped", "packets dropped"), ("failed", "calls on a disk that failed"), ("unsynced", "disks that lost writes with their power")):
            self.counts[name] = sum(it.get(field, 0) for it in self.of["fault"])
        self.counts.update(trips=len(self.position), jobs=len(self.job))
        self.counts["most batches in a summary"] = max((part.get("summarised", 0) for it in self.of["status"] for part in it["partitions"]), default=0)
        for last in self.of["status"][-1:]:
            handoffs = [it["handoffs"] for it in last["partitions"]]
            self.counts.update(epochs=last["epoch"], terms=last["term"], partitions=len(handoffs), handoffs=sum(handoffs))
        if self.run.get("indexed_rows"):
            self.counts.update(met := archive.coverage(self.of, self.position))
            for name in (name for name, count in met.items() if not count):
                self.report.violations.append(Violation("coverage", self.start, f"there were no {name}"))
        for it in self.of["own-error"]:
            self.report.violations.append(Violation("coverage", it["at"], f"the checker itself failed: {it['trace'][-800:]}"))
