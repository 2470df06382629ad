"""What a fault has to work with: victims that the design says can be spared, and demands to make while they are down."""

import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

from . import leaks, questions, trips
from .clients import EITHER, EXPLAIN, WAIT
from .inspection import inspect
from .network import PATIENCE, Sitting, eventually, seconds

# How often a standstill is tried for, since a fresh committee may cut one short.
STRIKES = 12


class Stuck(Exception):
    """The network did not do what it should, so more faults would prove nothing. The record says what it was."""


def uploads_of_successors(seen: list[Sitting]) -> list[tuple[int, int]]:
    """For each position, the most uploads that other committees than the first ones can have saved by then."""
    first, own, most = seen[0], dict(seen[0].uploads), []
    for now in sorted((it for it in seen if it.position >= first.position), key=lambda it: it.position):
        own |= {id: count for id, count in now.uploads.items() if now.tenures[id] == first.tenures.get(id)}
        most.append((now.position, sum(count - own.get(id, 0) for id, count in now.uploads.items())))
    return most


class Stage:
    def __init__(self, network, clients, rng):
        self.network, self.clients, self.record, self.rng = network, clients, clients.record, rng
        self.forgetful = set()  # the nodes that have ever lost some of their disk
        self._drivers = itertools.count()
        self._spared_in = {}  # for each node that a committee has done without, the epoch in which it first did

    def linger(self, most=2.0):
        time.sleep(self.rng.uniform(0, most))

    def alive(self):
        return set(self.network.nodes()) - self.network.down

    def tolerable(self, among=None, ailing=frozenset(), across_draws=True, drawn=()):
        """Up to t of each committee, such that with them and the `ailing` gone the council keeps its quorum."""
        committees, council = self.network.seats()
        limits = [(committee, self.network.t, self.network.down) for committee in [*committees, *drawn]]
        limits.append((council, (len(council) - 1) // 3, self.network.down | ailing))
        if self.network.settings.epoch and across_draws:  # The next draw may seat all of the victims together.
            limits.append((set(self.network.nodes()), self.network.t, set()))
        candidates = sorted(self.alive() & (set.union(*committees) if among is None else among))
        victims = set()
        for node in self.rng.sample(candidates, len(candidates)):
            if all(len(body & (victims | gone | {node})) <= most for body, most, gone in limits if node in body):
                victims.add(node)
        return victims

    def too_many(self):
        """t+1 of each committee, sparing the council where that can be done."""
        committees, council = self.network.seats()
        ranked = [sorted(members, key=lambda node: (node in council, self.rng.random())) for members in committees]
        return {node for members in ranked for node in members[: self.network.t + 1]}

    def contributions(self, count, most_trips=4):
        """From new drivers. With a dozen, one time in 2,048 they all fall in one of two partitions."""
        drivers = [f"{leaks.DRIVER}-{next(self._drivers)}" for _ in range(count)]
        return [trips.Contribution(driver, trips.some_trips(self.rng, self.rng.randint(1, most_trips))) for driver in drivers]

    def demand_progress(self):
        if not self.clients.load(self.contributions(12)):
            raise Stuck
        self.demand_census()

    def demand_census(self, loss="loss"):
        """If there is none, the record gets an entry of the kind `loss` for what the network admits to have lost."""
        if not self.clients.ask(questions.CENSUS):
            held = {partition["id"]: len(partition["holders"]) for partition in self.network.status()["partitions"]}
            lost = [f"partition {id} has {count} holders" for id, count in held.items() if count <= self.network.t]
            self.record.add(loss, found=lost)
            raise Stuck

    def demand_reasons(self, strike):
        """For a strike that puts too many down. If epochs turn, others may be seated meanwhile, and then work may go on."""
        # A client takes a log that has been still for three seconds as stopped, and cannot name that cause sooner.
        self.standstill(strike, {2: EITHER, 4: EITHER} if self.network.settings.epoch else {2: EXPLAIN, 4: WAIT})

    def try_progress(self, expectations={4: EITHER}):
        """Contributes and asks, all at once, with each of these timeouts."""
        with ThreadPoolExecutor(2 * len(expectations)) as pool:
            running = [
                pool.submit(command, what, expected=expected, timeout=timeout)
                for timeout, expected in expectations.items()
                for command, what in [(self.clients.ask, questions.CENSUS), (self.clients.load, self.contributions(12))]
            ]
        for command in running:
            command.result()

    def standstill(self, strike, expectations={4: EITHER}):
        """Tries for progress within `strike()`, a context in which too many are down, and records that no receipt is due.

        A committee that has no quorum can be replaced in seconds, and only the next may give receipts. Then it strikes again.
        """
        if self.network.settings.epoch:
            with strike():
                return self.try_progress(expectations)
        for _ in range(STRIKES):
            seen = [self.network.sitting()]
            with strike(), ThreadPoolExecutor(1) as pool:
                began, trying = self.record.now(), pool.submit(self.try_progress, expectations)
                while wait([trying], timeout=0.5).not_done:
                    with suppress(RuntimeError):
                        seen.append(self.network.sitting(timeout=1))
                trying.result()
                ended = self.record.now()
            seen.append(self.network.sitting())
            if seen[-1].tenures == seen[0].tenures:
                return self.record.add("standstill", began=began, at=ended)
            self.record.add("reseated", began=began, at=ended, uploads=uploads_of_successors(seen))
            self.demand_holders()
        self.record.add("stall", found=[f"none of {STRIKES} strikes held the committees still"])
        raise Stuck

    def demand_command(self, *arguments):
        done = self.network.run(*arguments)
        if done.returncode != 0:
            self.record.add("stall", found=[f"{arguments} ended with {done.returncode}: {done.stderr}"])
            raise Stuck
        return done.stdout

    def may_spare(self, nodes: set[int], epoch: int) -> bool:
        """Whether one committee may do without some members that are gone. It may only until the epoch ends."""
        few = len(nodes) <= self.network.settings.spare_seats
        return few and all(self._spared_in.setdefault(node, epoch) == epoch for node in nodes)

    def demand_holders(self):
        """Each partition must be seen with n holders, less the vanished member that a large one may do without. Under load that need not be at the same moment."""
        short = {partition["id"]: None for partition in self.network.status()["partitions"]}

        def all_seen():
            nodes, status = self.network.nodes() if self.network.down else {}, self.network.status()
            gone = {nodes[index]["id"]: index for index in self.network.down}
            for partition in status["partitions"]:
                members = set(partition["members"])
                lacking = members - set(partition["holders"])
                is_full = len(members) == self.network.settings.committee and lacking <= gone.keys()
                if is_full and self.may_spare({gone[member] for member in lacking}, status["epoch"]):
                    short.pop(partition["id"], None)
                elif partition["id"] in short:
                    short[partition["id"]] = len(partition["holders"])
            return not short

        eventually(all_seen)
        self.record.add("holders", found=[f"partition {id} stays at {count}" for id, count in short.items()])
        if short:
            raise Stuck

    def demand_unseated(self, gone):
        def seated():
            each, epoch = [gone & members for members in self.network.seats()[0]], self.network.status()["epoch"]
            return sorted(node for kept in each if not self.may_spare(kept, epoch) for node in kept)

        if not eventually(lambda: not seated()):
            self.record.add("holders", found=[f"nodes {seated()} are gone, and keep their seats"])
            raise Stuck

    def named(self):
        named = {verdict["node"] for verdict in self.network.lines("verdicts")}
        return {index for index, node in self.network.nodes().items() if node["id"] in named}

    def demand_named(self, liars):
        """A liar is caught only when it has work to do, so this keeps making some."""

        def at_large():
            return sorted(liars - self.named())

        if not eventually(lambda: not at_large() or self.demand_progress()):
            self.record.add("impunity", found=[f"nodes {at_large()} lie, and are not named"])
            raise Stuck

    def demand_handoffs(self):
        def counts():
            return {partition["id"]: partition["handoffs"] for partition in self.network.status()["partitions"]}

        before = counts()
        patience = max(PATIENCE, 3 * seconds(self.network.settings.epoch))
        if not eventually(lambda: all(count > before.get(id, -1) for id, count in counts().items()), patience):
            self.record.add("handoffs", found=[f"they were {before}, and stay at {counts()}"])
            raise Stuck

    def demand_retirement(self):
        """If the network archives, every partition must retire the rows that it has now. Later ones push them out of the window."""
        if not self.network.settings.indexed_rows:
            return
        saved = {partition["id"]: partition["padded_rows"] for partition in self.network.status()["partitions"]}

        def behind():
            return [it for it in self.network.status()["partitions"] if it["archived_rows"] < saved.get(it["id"], 1)]

        def has_retired():
            lagging = behind()
            if any(it["padded_rows"] < saved.get(it["id"], 0) + 2 * self.network.settings.indexed_rows for it in lagging):
                self.clients.load(self.contributions(4, most_trips=40))
            return not lagging

        if not eventually(has_retired, PATIENCE + 3 * seconds(self.network.settings.epoch)):
            self.record.add("stall", found=[f"partition {it['id']} has retired only {it['archived_rows']} rows" for it in behind()])
            raise Stuck

    def look_for_crashes(self):
        nodes = self.network.nodes()
        if dead := [index for index, node in nodes.items() if not node["running"] and index not in self.network.down]:
            self.record.add("crash", found=[f"node {index} stopped by itself" for index in dead])
            raise Stuck

    def take_disk(self, index):
        """Empties a stopped node's folder, and returns where it was. Its log is kept as evidence."""
        data = self.network.data(index)
        inspect(self.record, data)
        for log in data.glob("*.log"):
            shutil.copy(log, self.network.folder / f"node-{index}-until-{self.record.now():.0f}s.log")
        shutil.rmtree(data)
        return data
