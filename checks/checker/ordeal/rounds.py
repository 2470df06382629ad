"""Rounds of faults, and what is demanded after each and at the end."""

import itertools
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..inspection import read_logs
from ..network import PATIENCE
from ..stage import Stuck
from .faults import ALONE, BEARABLE, OVERLAPPING, SPOILING, Faults
from .questions import MEDIAN_DRIVER, MEDIANS


class Ordeal(Faults):
    def demand(self, promise, what, holds, patience=PATIENCE):
        began = self.record.now()
        while not (met := holds(began + patience)) and self.record.now() < began + patience:
            time.sleep(0.5)
        self.record.add("demand", promise=promise, demand=what, began=began, met=bool(met))
        return met

    def demand_progress(self, rng, when):
        def answered(deadline):
            self.unsettled += [self.fresh(rng, self.enrol(rng), 8) for _ in range(24)]
            with self.lock:
                sent, self.unsettled = self.unsettled, []
            if not self.settle(sent, rng, deadline):
                self.unsettled += sent
                return False
            self.give_back(*(it[0] for it in sent))
            left = lambda: max(2, min(60, deadline - self.record.now()))  # noqa: E731
            return self.census(self.quiet.is_set(), timeout=left()) and self.ask(MEDIANS, self.analysts[0], timeout=left())["exit"] == 0

        with self.trickle(rng):
            if not self.demand("P17", f"receipts, a census and a median {when}", answered):
                raise Stuck

    @contextmanager
    def trickle(self, rng):
        """An edition needs ten new drivers, so some must go on coming once the other traffic has stopped."""
        def flow(own=random.Random(rng.random())):
            while not ended.wait(1) and self.quiet.is_set():
                self.settle([self.fresh(own, self.enrol(own), 4) for _ in range(12)], own, self.record.now() + PATIENCE)

        ended = threading.Event()
        flowing = self.helpers.submit(flow)
        try:
            yield
        finally:
            ended.set(), flowing.result()

    def is_whole(self, _=None):
        status, gone = self.look(), {it.id for it in self.nodes if it.is_gone}
        return status and all(len(set(it["holders"]) - gone) == self.n for it in status["partitions"]) and status

    def demand_retirement(self, rng):
        """Every partition must retire further rows."""
        def has_retired(_):
            if next(uploads) * 24 < 2 * self.o.indexed_rows:  # which is enough to push all earlier rows out of the window
                self.settle([self.fresh(rng, self.enrol(rng), count=24)], rng, self.record.now() + PATIENCE)
            return (now := self.look()) and all(it["archived_rows"] > was.setdefault(it["id"], it["archived_rows"]) for it in now["partitions"])

        was, uploads = {it["id"]: it["archived_rows"] for it in self.status["partitions"]}, itertools.count()
        return self.demand("P141", "every partition retires further rows", has_retired, PATIENCE + 3 * self.o.epoch)

    def calm(self, rng):
        """Nothing is wrong now. Work must finish, and the network must mend whoever was spoilt."""
        for node in (it for it in self.nodes if not it.pid and not it.is_gone):  # it died, and that is on record
            node.start(), time.sleep(2)
            if not node.is_alive():
                node.stop(), node.erase("data", "epoch-keys"), node.start()
                self.ailing[node] = None
        self.demand_progress(rng, "once all faults are lifted")
        if (wanted := self.o.size - sum(not it.is_gone and it.id not in self.named for it in self.nodes)) > 0:
            self.add(wanted)
        for node in (it for it in self.nodes if it.is_stray and it.pid):
            with self.down([node]):
                pass
        if not (status := self.demand("P19", "every partition has n holders", self.is_whole)):
            return
        for node, since in list(self.ailing.items()):
            self.ailing[node] = since = since or status | {"at": self.record.now()}
            then = {(part["id"], it["tenure"]) for part in since["partitions"] for it in (part, part["incoming"]) if it}
            still = any(node.id in it["members"] and (part["id"], it["tenure"]) in then for part in status["partitions"] for it in (part, *part["outgoing"]))
            # A share of the council's key comes back with a new term. A node that was restarted has scrubbed its disk, so the
            # log's list of holders is then the truth. Otherwise only a new committee is sure to have everything.
            has_settled = self.record.now() > since["at"] + 15
            is_off_council = node.id not in since["council"] + status["council"] and has_settled
            has_key = is_off_council or status["term"] >= since["term"] + 2 and not (node.is_gone and node.id in status["council"])
            if has_key and (not still or has_settled and node not in self.unscrubbed):
                del self.ailing[node]
                self.unscrubbed.discard(node)
        node = rng.choice([it for it in self.nodes if it.pid])
        if "rollback" in self.o.faults and not node.copies:
            node.copy_disk()

    def strike(self, rng):
        may_spoil = self.spare() > 0 or rng.random() < 0.5 and any(it.pid for it in self.ailing)
        menu = [it for it in self.o.faults if (may_spoil or it not in SPOILING) and (it != "grow" or self.o.size == self.o.nodes)]
        if not menu:
            return time.sleep(3)
        first = rng.choice(menu + 3 * [it for it in menu if it in SPOILING])
        is_bearable = first in BEARABLE and self.spare() > 0 and rng.random() < 0.3
        others = [it for it in self.o.faults if it in OVERLAPPING]
        chosen = [first] + (rng.choices(others, k=rng.randint(0, 3)) if others and not is_bearable and first not in ALONE else [])
        began, striking = self.record.now(), []

        def one(name, own, delay):
            length = own.choice([2, 5, 10, 15, 1.2 * min(self.o.epoch, 30)]) * own.uniform(0.7, 1.3)
            demand = lambda: (self.demand_progress(own, f"with t struck by {name}"), time.sleep(length / 2))  # noqa: E731
            time.sleep(delay)
            self.guarded(getattr(self, name), own, demand if is_bearable else lambda: time.sleep(length), is_bearable)

        print(f"{self.record.now() - self.began:4.0f} s  {'bearable' if is_bearable else 'storm'}: {', '.join(chosen)}", flush=True)
        try:
            for name in chosen:
                striking.append(self.helpers.submit(one, name, random.Random(rng.random()), rng.uniform(0, 8) * bool(striking)))
            [it.exception() for it in striking]
            [it.result() for it in striking]
        finally:
            self.record.add("round", began=began, faults=chosen, is_bearable=is_bearable)

    def play(self):
        rng, self.began = random.Random(f"{self.o.seed} faults"), self.record.now()
        self.helpers.submit(self.guarded, self.watch)
        for number in range(6):
            self.keep(f"driver {number}", 1.5 / self.o.pace, self.contribute)
        self.keep("withdrawals", 3 / self.o.pace, self.exclude)
        for number in range(self.o.analysts):
            self.keep(f"analyst {number}", 2 / self.o.asking, self.analyse, self.analysts[number % 3])
        try:
            while self.record.now() < self.began + 60 * self.o.minutes:
                time.sleep(rng.uniform(1, 6))
                self.strike(random.Random(rng.random()))
                self.calm(random.Random(rng.random()))
                if self.o.indexed_rows:
                    self.demand_retirement(random.Random(rng.random()))
                    self.demand("P17", "the median driver is answered", lambda _: self.approved(MEDIAN_DRIVER, timeout=PATIENCE)["exit"] == 0)
            self.finish(rng)
        except Stuck:
            print("the network is stuck", flush=True)
            self.record.add("seats", seats=self.seats())

    def seats(self):
        return {it.index: sorted(os.listdir(place)) for it in self.nodes if it.pid and (place := it.folder / "data/seats").exists()}

    def listing(self, *options):
        return self.client("jobs", self.folder(f"stranger-{next(self.serial)}"), "jobs", "--limit", 10**6, *options, extra={"is_all": not options})

    def finish(self, rng):
        print(f"{self.record.now() - self.began:4.0f} s  last checks", flush=True)
        self.quiet.set()
        self.demand("P17", "every driver's upload and withdrawal ends", lambda _: not any(it.is_alive() for it in self.threads))
        self.demand_progress(rng, "at the end")
        for line in self.listing("--open")["lines"]:
            if line["state"] == "held":
                [self.approve(line["job"], key) for key in self.groups[:2]]
        self.demand_progress(rng, "at the end")
        with self.trickle(rng):
            self.demand("P13", "no job is open", lambda _: (out := self.listing("--open"))["exit"] == 0 and not out["lines"])
        if self.o.epoch <= 120 and (start := self.look() or self.status):
            was = {it["id"]: it["handoffs"] for it in start["partitions"]}
            moved = lambda _: (now := self.look()) and all(it["handoffs"] > was.get(it["id"], 0) for it in now["partitions"])  # noqa: E731
            self.demand("P12", "every partition is handed over again", moved, PATIENCE + self.o.epoch)
            self.demand("P18", "a new term begins", lambda _: (now := self.look()) and now["term"] > start["term"])

        def is_erased(_):
            seats, now = self.seats(), self.look()
            kept = now and {f"partition-{part['id']}-tenure-{it['tenure']}" for part in now["partitions"] for it in (part, part["incoming"], *part["outgoing"]) if it}
            if left := now and {index: sorted(set(names) - kept) for index, names in seats.items() if set(names) - kept}:
                self.record.add("seats", seats=left)
            return now and not left

        self.demand("P22", "no running node keeps the folder of a released seat", is_erased, 60)
        again = [(name, self.drivers[name]["era"], self.drivers[name]["trips"]) for name in self.idle if self.drivers[name]["trips"]]
        self.demand("P32", "every driver's whole file gets a receipt again", lambda deadline: self.settle(again, rng, deadline, timeout=150))
        self.demand_progress(rng, "at the end")
        time.sleep(2)
        jobs = self.listing()["lines"]
        with ThreadPoolExecutor(4) as pool:
            results = list(pool.map(lambda line: self.collect(line["job"], timeout=20), jobs))
        done, exhibits = [it["job"] for it, out in zip(jobs, results) if out["exit"] == 0], {}
        for job in rng.sample(done, min(12, len(done))):
            exhibits[job] = self.root / f"{job}.exhibit"
            self.client("export", self.reader, "export", job, "--out", exhibits[job], extra={"job": job})
        for line in self.client("verdicts", self.watcher, "verdicts")["lines"]:
            self.client("recheck", self.reader, "recheck", line["position"])
        self.stop()
        for job, path in (it for it in exhibits.items() if it[1].exists()):
            content = path.read_bytes()
            for flip in [None, *rng.sample(range(8 * len(content)), 4)]:
                path.write_bytes(content if flip is None else content[: flip // 8] + bytes([content[flip // 8] ^ 1 << flip % 8]) + content[flip // 8 + 1 :])
                self.operate("verify", "verify", path, "--charter", self.network.home / "charter", extra={"job": job, "flip": flip})
            path.unlink()

    def stop(self):
        if self.over.is_set():
            return
        self.quiet.set(), self.over.set()
        for node in self.nodes:
            node.stop()
        self.operate(None, "local", "down", self.network.home)
        read_logs(self.record, (self.root / "logs").glob("*.log"))
