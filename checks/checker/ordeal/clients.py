"""A network, and the drivers, analysts, reviewers and operator who use it. All that they send and get back is recorded."""

import itertools
import json
import random
import re
import shutil
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta

from .. import commands
from ..links import CLIENTS, OPERATOR, as_group
from ..network import PATIENCE
from ..node import Node
from ..stage import Stuck
from .oracle import COLUMNS
from .questions import CENSUS, MEDIAN_DRIVER, MEDIANS, STANDARD, question

CITIES = {"new-york": 40, "chicago": 20, "seattle": 10, "miami": 5, "denver": 2, "honolulu": 0.7}
PLATFORMS = {"uber": 50, "lyft": 35, "doordash": 14, "grubhub": 1}
SERVICES = {"ride": 45, "delivery": 35, "grocery": 20}


def weighted(rng, weights):
    return rng.choices(list(weights), list(weights.values()))[0]


def lacks_signatures(out):
    return any(line["signatures"] < line["needed"] for line in out["lines"] if "needed" in line)


class Run:
    def __init__(self, options, network, record):
        self.o, self.network, self.root = options, network, network.folder
        self.record, self.lock = record, threading.RLock()
        self.n, self.t, self.f = options.committee, (options.committee - 1) // 3, (options.council - 1) // 3
        self.nodes, self.status, self.ailing, self.named, self.unscrubbed = [], None, {}, set(), set()
        self.quiet, self.over = threading.Event(), threading.Event()
        self.serial, self.trip_ids = itertools.count(), itertools.count()
        self.trips, self.idle, self.drivers, self.unsettled = {}, [], {}, []
        self.versions, self.owner, self.has_lied, self.disks = [], {}, False, {}
        self.helpers, self.threads = ThreadPoolExecutor(64), []

    def client(self, kind, folder, *args, extra=None, group=CLIENTS, timeout=60, **how):
        """Runs a command in a client's folder, and records it unless `kind` is None."""
        command = self.network.command(args, folder, max(1, round(timeout)))
        out = commands.run(command, self.record.now, timeout + 45, group=as_group(group), **how)
        if kind:
            self.record.add(kind, args=list(map(str, args)), timeout=timeout, **out, **extra or {})
        return commands.flattened(out)

    def operate(self, kind, *args, folder=None, **how):
        """Likewise for the operator, whom no cut hinders, and by default with no folder to lean on."""
        return self.client(kind, folder or self.root / "nowhere", *args, group=OPERATOR, **how)

    def guarded(self, work, *args):
        try:
            return work(*args)
        except Stuck:
            raise
        except Exception:
            self.record.add("own-error", trace=traceback.format_exc())

    def folder(self, name, *keys):
        """A client's own folder, as on a machine of its own."""
        (place := self.root / name / "keys").mkdir(parents=True, exist_ok=True)
        shutil.copy(self.network.home / "charter", place.parent)
        for key in keys:
            shutil.copy(self.network.home / "keys" / key, place)
        self.hint(place.parent)
        return place.parent

    def hint(self, folder):
        lines = [f"{it.id}@{it.address}\n" for it in self.nodes if it.id and not it.is_gone]
        (folder / "hints.new").write_text("".join(lines))
        (folder / "hints.new").replace(folder / "hints")

    def enlist(self):
        for line in self.operate(None, "local", "nodes", self.network.home)["lines"]:
            if line["index"] == len(self.nodes):
                node = Node(self.network, line["index"], self.root / "logs" / f"{line['index']}.log")
                node.id, node.address = line["id"], line["address"]
                node.adopt()
                self.nodes.append(node)
                self.record.add("node", index=node.index, id=node.id)

    def set_up(self):
        o = self.o
        (self.root / "logs").mkdir()
        self.enlist()
        for node in self.nodes:
            node.stop(), node.start()
        self.groups = sorted((self.network.home / "keys").glob("group-*.key"))
        self.devices = [self.folder(f"device-{it}", "drivers.key", "enrolment.key") for it in range(3)]
        self.reader, self.watcher, self.office = self.folder("reader"), self.folder("watcher"), self.folder("office")
        self.analysts = []
        for name in ["analyst-0", "analyst-1", "analyst-2", "outsider"]:
            key = self.operate(None, "charter", "adopt", self.network.home / "charter", self.root / name)["lines"][0]["analyst"]
            self.hint(self.root / name)
            if name != "outsider":
                self.analysts.append(self.root / name)
                if (out := self.operate(None, "group", "--key", self.groups[0], "vouch-analyst", key, folder=self.office))["exit"]:
                    raise RuntimeError(out["stderr"])
        for key in self.groups[: len(self.groups) // 2 + 1] if o.partition_rows else []:
            self.network.lines("group", "--key", key, "raise-bound", 4_000_000, self.root / "bound.petition")
        rng = random.Random(f"{o.seed} first")
        if not self.settle([self.fresh(rng, self.enrol(rng), 30) for _ in range(o.drivers)], rng, self.record.now() + PATIENCE):
            raise RuntimeError("the first trips were not saved")
        self.idle = list(self.drivers)
        self.look()

    def approved(self, asked, **how):
        sign = lambda job: [self.approve(job, key) for key in self.groups[:2]]  # noqa: E731
        return self.ask(asked, self.analysts[0], on_held=lambda job: self.helpers.submit(self.guarded, sign, job), **how)

    def census(self, whole=False, **how):
        """Whether one was answered and shown. It may be withheld for too few new drivers, and so may single columns."""
        out = self.approved(CENSUS, **how)
        rows = out["exit"] == 0 and out["lines"][-1]["rows"]
        return bool(rows) and not (whole and None in rows[0])

    # Drivers. A contribution is (driver, how often it has withdrawn, its trips' numbers).

    def enrol(self, rng):
        name = f"driver-{next(self.serial)}"
        self.drivers[name] = {"city": weighted(rng, CITIES), "era": 0, "trips": []}
        return name

    def fresh(self, rng, name, most=60, count=None):
        rows, driver = {}, self.drivers[name]
        for _ in range(count or min(most, int(4 * rng.paretovariate(0.9)) - 3)):
            number, duration = next(self.trip_ids), int(rng.lognormvariate(6.6, 0.8)) % 65535 + 1
            start = datetime(2025, 1, 1) + timedelta(seconds=number * 1_000_003 % (180 * 86400))  # no two alike
            distance = min(1_048_575, int(duration * rng.uniform(3, 14)))
            base = min(131_071, 200 + distance // 15 + duration // 5 + rng.randrange(200))
            row = [start.isoformat(), driver["city"] if rng.random() < 0.9 else weighted(rng, CITIES), weighted(rng, PLATFORMS)]
            row += [weighted(rng, SERVICES), duration, rng.randrange(900), distance, base, rng.choice([0, rng.randrange(900)])]
            row += [rng.choice([0, 0, 300]), rng.choice([None, min(131_071, base + rng.randrange(900))]), rng.choice([100, 100, 135, 210])]
            if rng.random() < 0.01:
                place, ends = rng.choice([(4, (1, 65535)), (6, (0, 1_048_575)), (7, (0, 131_071)), (8, (0, 131_071)), (11, (100, 1023))])
                row[place] = rng.choice(ends)
            rows[number] = row
        self.trips.update(rows)
        self.record.add("trips", driver=name, rows=rows)
        driver["trips"] += rows
        return name, driver["era"], list(rows)

    def send(self, contributions, device, what="load", spoil=False, is_new_phone=False, **how):
        """Returns those that got no receipt."""
        with tempfile.NamedTemporaryFile("w", suffix=".csv", dir=self.root) as file:
            print("driver_id", *COLUMNS, sep=",", file=file)
            for name, _, numbers in contributions:
                for start, *rest in map(self.trips.get, numbers):
                    print(name, start + "-05:00", *("" if it is None else it for it in rest), sep=",", file=file)
            if spoil:
                print(contributions[-1][0], "2025-01-01T00:00:00-05:00,miami,uber,ride,0,0,0,0,0,0,,100", sep=",", file=file)
            file.flush()
            if is_new_phone:
                device = self.folder(f"phone-{next(self.serial)}", "drivers.key", "enrolment.key")
            out = self.client(what, device, "load", file.name, extra={"sent": contributions, "is_new_phone": is_new_phone}, **how)
        saved = {line["driver_id"]: line["pseudonym"] for line in out["lines"] if "position" in line}
        for name, pseudonym in saved.items():
            self.drivers[name]["pseudonym"] = pseudonym
        return [it for it in contributions if it[0] not in saved]

    def settle(self, contributions, rng, deadline=None, **first):
        """Sends them until each has a receipt, since only that tells where its trips lie."""
        while contributions and not self.over.is_set() and (deadline is None or self.record.now() < deadline):
            how, first = {"timeout": 40} | first, {}
            if contributions := self.send(contributions, rng.choice(self.devices), **how):
                time.sleep(0.3)
        return not contributions

    def take(self, rng):
        """A driver who has nothing under way. The first few are far busier than the rest."""
        with self.lock:
            return self.idle.pop(int(len(self.idle) * rng.random() ** 4)) if len(self.idle) > 12 else None

    def give_back(self, *names):
        with self.lock:
            self.idle = sorted([*self.idle, *names], key=lambda name: int(name.partition("-")[2]))

    def contribute(self, rng):
        kind = weighted(rng, {"new": 40, "more": 18, "export": 12, "repeat": 8, "devices": 8, "burst": 2, "long": 0.7, "bad": 1})
        name = self.take(rng) if kind in ("more", "export", "repeat", "devices") else None
        first = rng.choices([{}, {"kill_after": rng.uniform(0.02, 0.5)}, {"timeout": 1}], [75, 18, 7])[0]
        if kind == "bad":
            return self.send([self.fresh(rng, self.enrol(rng))], rng.choice(self.devices), "bad-load", spoil=True, timeout=10)
        if not name:
            names = [self.enrol(rng) for _ in range(70 if kind == "burst" else rng.randint(1, 8))]
            # A burst is enough for the sums test.
            usual = 24 if kind == "burst" else None
            sent = [self.fresh(rng, it, count=rng.randint(300, 1500) if kind == "long" and it == names[0] else usual) for it in names]
            return self.settle(sent, rng, **first) and self.give_back(*names)
        driver = self.drivers[name]
        if kind == "devices":
            both, one, other = (self.fresh(rng, name, 15)[2] for _ in range(3))
            racing = [self.helpers.submit(self.settle, [(name, driver["era"], both + it)], random.Random(it[0])) for it in (one, other)]
            is_settled = all([it.result() for it in racing])
        else:
            numbers = self.fresh(rng, name)[2] if kind != "repeat" or not driver["trips"] else []
            numbers = numbers if kind == "more" else rng.sample(driver["trips"], len(driver["trips"]))
            is_new_phone = bool(self.o.indexed_rows) and rng.random() < 0.5
            is_settled = self.settle([(name, driver["era"], numbers)], rng, is_new_phone=is_new_phone, **first)
        if is_settled:
            self.give_back(name)

    def exclude(self, rng):
        """One at a time, so that their order is known. A driver who withdraws mostly sends a corrected file at once."""
        if name := self.take(rng):
            self.exclude_driver(rng, name, by_groups=rng.random() < 0.1)

    def exclude_driver(self, rng, name, by_groups):
        driver, began = self.drivers[name], self.record.now()
        if not driver["trips"] or driver["era"] > 10:
            return self.give_back(name)
        signers, petition = self.groups[: len(self.groups) // 2 + 1] if by_groups else [], self.root / f"{name}.petition"
        self.record.add("exclusion", driver=name, era=driver["era"], signers=len(signers), began=began)
        steps = [["group", "--key", key, "exclude", "--driver", driver["pseudonym"], petition] for key in signers]
        # A decree voids the signatures before it, so a petition goes round until it is carried out.
        for step in itertools.cycle(steps or [["withdraw", "--driver-id", name]]):
            while (out := self.client("exclude", rng.choice(self.devices), *step, extra={"driver": name, "era": driver["era"]}, timeout=30))["exit"]:
                if self.over.wait(0.5):
                    return
            if not lacks_signatures(out):
                break
        self.record.add("excluded", driver=name, era=driver["era"])
        if not by_groups:
            driver["era"] += 1
            driver["trips"] = [it for it in driver["trips"] if rng.random() < 0.8][:200] if rng.random() < 0.7 else []
            if driver["trips"]:
                self.fresh(rng, name, 3)
            if not driver["trips"] or self.settle([(name, driver["era"], list(driver["trips"]))], rng):
                self.give_back(name)

    # Analysts and reviewers.

    def ask(self, asked, analyst, *options, version=None, on_held=None, on_job=None, **how):
        seen = set()

        def heard(line):
            if (job := line.get("job")) and line["event"] != "interim":
                self.owner[job] = analyst
                for event, act in (("held", on_held), (None, on_job)):
                    if act and event in (None, line["event"]) and event not in seen:
                        seen.add(event), act(job)
            if line.get("event") == "done" and version is None and asked["class"] in STANDARD:
                self.versions.append(line["version"])

        options += ("--version", version) if version is not None else ()
        return self.client("ask", analyst, *asked["args"], *options, extra={"question": asked, "named": version}, on_line=heard, **how)

    def approve(self, job, key):
        """Returns whether it is still held."""
        while not self.over.is_set():
            out = self.client("approve", self.office, "group", "--key", key, "approve", job, extra={"job": job, "group": key.name})
            if out["exit"] != 4:
                return out["exit"] == 0 and out["lines"][0]["held"]

    def cancel(self, job, analyst=None, what="cancel"):
        return self.client(what, analyst or self.owner[job], "cancel", job, extra={"job": job}, timeout=30)

    def collect(self, job, folder=None, timeout=60):
        return self.client("result", folder or self.reader, "result", job, extra={"job": job}, timeout=timeout)

    def take_up(self, job, analyst):
        """Only the folder that asked can send a request again that the log may not have. After that any must know the job."""
        if any(line["event"] in ("held", "admitted") for line in self.collect(job, analyst)["lines"]):
            self.collect(job)

    def review(self, job, rng):
        """The first signature also shows, by the log's own order, that the job was then still held."""
        first, second = rng.sample(self.groups, 2)
        self.quiet.wait(rng.uniform(0, 2))
        if self.approve(job, first):
            self.quiet.wait(rng.uniform(0, 3))
            self.cancel(job) if rng.random() < 0.1 else self.approve(job, second)

    def analyse(self, rng, analyst):
        asked, version, own = question(rng), None, random.Random(rng.random())
        if self.o.indexed_rows and rng.random() < 0.2:
            asked = MEDIAN_DRIVER
        manner = weighted(rng, {"wait": 55, "detach": 10, "die": 8, "cancel": 10, "regret": 8, "hasty": 5, "meddle": 2, "outsider": 1})
        if asked["class"] in STANDARD and self.versions and rng.random() < 0.4:
            version = rng.choice(self.versions[-rng.choice([5, 40, 1000]) :])
        later = lambda work, *args: self.helpers.submit(self.guarded, work, *args)  # noqa: E731
        how = {"version": version, "timeout": 40}
        if asked["class"] not in STANDARD:
            how["on_held"] = lambda job: later(self.review, job, own)
        if manner == "outsider":
            return self.client("outsider", self.root / "outsider", *MEDIANS["args"], timeout=5)
        if manner == "cancel":
            how["on_job"] = lambda job: later(lambda: (time.sleep(own.expovariate(4)), self.cancel(job)))
        if manner == "meddle":
            other = self.analysts[self.analysts.index(analyst) - 1]
            how["on_job"] = lambda job: later(self.cancel, job, other, "meddle")
        how |= {"die": {"kill_after": rng.uniform(0.05, 1)}, "hasty": {"timeout": 1}}.get(manner, {})
        out = self.ask(asked, analyst, *["--detach"] * (manner == "detach"), **how)
        job = next((line["job"] for line in out["lines"] if line.get("job")), None)
        if job and manner == "regret":
            self.cancel(job)
        if job and manner in ("detach", "die", "hasty"):
            is_in_log = any(line["event"] in ("held", "admitted") for line in out["lines"])
            later(self.collect, job) if is_in_log else later(self.take_up, job, analyst)

    def keep(self, name, pause, work, *args):
        def loop(rng=random.Random(f"{self.o.seed} {name}")):
            while not self.quiet.wait(rng.expovariate(1 / pause)):
                self.guarded(work, rng, *args)

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    # What the operator sees.

    def look(self):
        """The network's status, if the log is moving."""
        out = self.operate(None, "status", folder=self.watcher, timeout=5)
        if out["exit"] == 0:
            status = {key: value for key, value in out["lines"][0].items() if key != "cities"}
            short = json.loads(re.sub(r'"([0-9a-f]{8})[0-9a-f]{56}"', r'"\1"', json.dumps(status)))
            self.record.add("status", began=out["began"], **short)
            if status["age_ms"] < 3000:
                self.status = status
                return status

    def seated(self, status):
        """The members of every committee that has shares, or is about to."""
        return [set(it["members"]) for part in status["partitions"] for it in (part, part["incoming"], *part["outgoing"]) if it]

    def watch(self):
        while not self.over.wait(1.5):
            self.guarded(self.look)
            # This shows at which position of the log a job had yet to be admitted.
            self.client("jobs", self.watcher, "jobs", "--open", "--limit", 1000, extra={"is_all": False}, timeout=2, group=OPERATOR)
            if self.has_lied:
                self.named |= {line["node"] for line in self.client("verdicts", self.watcher, "verdicts", timeout=5, group=OPERATOR)["lines"]}
            for node in self.nodes:
                if (pid := node.pid) and not node.is_alive(pid) and not node.may_stop and node.pid == pid:
                    code, _ = node.child and node.child.poll(), node.stop()
                    self.record.add("died", node=node.index, code=code, last=node.log.read_text(errors="replace")[-500:])
