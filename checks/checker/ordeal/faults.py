"""What is done to the nodes."""

import itertools
import os
import signal
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from .. import commands, failing_disk
from ..faults.power import Disk
from ..links import CLIENTS, NODES, as_group, dropping
from ..network import PATIENCE, clock_ahead
from .clients import Run

LIES = """wrong-product wrong-proof wrong-transfer wrong-opening bad-parcel two-faced grudging withholder garbler false-accuser staller
    mute tyrant babbler forgetful braggart forger stale-gateway false-home last-word usurper equivocator censor bad-proposer""".split()
OVERLAPPING = ["kill", "crashloop", "pause", "cut"]
SPOILING = ["wipe", "rollback", "rot", "plug", "lie", "vanish"]
ALONE = ["short", "plug", "leave", "grow", "decree"]
BEARABLE = ["kill", "pause", "cut", "wipe", "rollback", "rot", "lie", "vanish"]
DEFAULT = [it for it in dict.fromkeys(OVERLAPPING + SPOILING + ALONE) if it != "decree"]
# Later kinds strike only if they are named, so that a seed keeps its faults.
OVERLAPPING += ["clock", "fail", "power"]
SPOILING += ["lies", "ruin", "hollow"]
ALONE += ["ruin"]
BEARABLE += ["clock", "lies", "fail", "hollow"]
FAULTS = list(dict.fromkeys(OVERLAPPING + SPOILING + ALONE))


class Faults(Run):
    """Each takes a generator, and what to do while it lasts: wait in a storm, and demand progress in a bearable round."""

    @contextmanager
    def claim(self, rng, count, among=None, **fields):
        """Up to so many nodes that no other fault has. The council's members are picked more often."""
        with self.lock:
            free = [it for it in (self.nodes if among is None else among) if it.pid and not it.is_claimed and not it.is_gone]
            favoured = set(self.status["council"]) if rng.random() < 0.3 else rng.choice(self.seated(self.status))
            victims = sorted(free, key=lambda it: rng.random() - 0.5 * (it.id in favoured))[:count]
            for node in victims:
                node.is_claimed = True
        fields |= {"nodes": [it.index for it in victims], "began": self.record.now()}
        try:
            yield victims, fields
        finally:
            if victims:
                self.record.add("fault", **fields)
            for node in victims:
                node.is_claimed = False

    def spare(self):
        return min(self.t, self.f) - len(self.ailing)

    def how_many(self, rng, is_bearable):
        living = sum(not it.is_gone for it in self.nodes)
        return self.spare() if is_bearable else rng.choice([1, self.t, self.t + 1, self.t + 1, living // 2, living - 1, living])

    @contextmanager
    def spoil(self, rng, do, among=None):
        """Nodes that may lie or lose data. If no more may, those that are not yet mended are struck again."""
        with self.lock:
            count = rng.choice([1, self.spare()]) if self.spare() > 0 else len(self.ailing)
            claim = self.claim(rng, count, [it for it in among or self.nodes if (it in self.ailing) == (self.spare() <= 0)], name=do)
            victims, fields = claim.__enter__()
            self.ailing |= dict.fromkeys(victims)
        try:
            yield victims, fields
        finally:
            claim.__exit__(None, None, None)

    @contextmanager
    def down(self, victims):
        pids = [(it, it.pid) for it in victims if it.pid]
        with self.lock:
            for node, pid in pids:
                node.pid = None
                os.kill(pid, signal.SIGKILL)
        for node, pid in pids:
            node.child.wait() if node.child else None
            while node.is_alive(pid):
                time.sleep(0.02)
            node.stop()
        try:
            yield
        finally:
            for node in (it for it in victims if not it.is_gone):
                node.start()

    def kill(self, rng, meanwhile, is_bearable):
        """SIGKILL, and a restart with the disk as it was."""
        with self.claim(rng, self.how_many(rng, is_bearable), name="kill") as (victims, _), self.down(victims):
            meanwhile()

    def crashloop(self, rng, meanwhile, is_bearable):
        """Nodes are killed again and again while they recover."""
        for _ in range(6):
            with self.claim(rng, self.how_many(rng, is_bearable), name="crashloop") as (victims, _), self.down(victims):
                time.sleep(rng.uniform(0, 0.5))
            time.sleep(rng.uniform(0.1, 2.5))

    def pause(self, rng, meanwhile, is_bearable):
        """SIGSTOP."""
        with self.claim(rng, self.how_many(rng, is_bearable), name="pause") as (victims, _):
            try:
                [it.signal(signal.SIGSTOP) for it in victims]
                meanwhile()
            finally:
                [it.signal(signal.SIGCONT) for it in victims]

    def power(self, rng, meanwhile, is_bearable):
        """Machines lose power, and every write that was not synced. This needs root and loop devices."""
        with self.claim(rng, self.how_many(rng, is_bearable), name="power") as (victims, fields):
            with self.down(movers := [it for it in victims if it not in self.disks]):
                for node in movers:
                    self.disks[node] = Disk(node.folder, self.root / "network" / f"disk-{node.index}.ext4")
                    self.disks[node].move_in()
            meanwhile()
            with self.down(victims):
                fields["unsynced"] = sum(self.disks[it].lose_power() for it in victims)

    def clock(self, rng, meanwhile, is_bearable):
        """Nodes restart with clocks that are seconds, a minute, an hour or a day out. This needs libfaketime."""
        with self.claim(rng, self.how_many(rng, is_bearable), name="clock") as (victims, fields):
            fields["offset"] = rng.choice([-1, 1]) * rng.choice([6, 50, 3600, 86400])
            try:
                for offset in (fields["offset"], 0):
                    with self.down(victims):
                        for node in victims:
                            node.environment = clock_ahead(offset) if offset else None
                    if offset:
                        meanwhile()
            finally:
                for node in victims:
                    node.environment = None

    def fail(self, rng, meanwhile, is_bearable):
        """Reads, writes or syncs fail, once or for a while, from a restart or later. This needs a C compiler."""
        with self.claim(rng, self.how_many(rng, is_bearable), name="fail") as (victims, fields):
            failure = failing_disk.some_failure(rng, rng.choice(list(failing_disk.ERRORS)), is_once=rng.random() < 0.5)
            disks = [failing_disk.FailingDisk(it.folder, self.root) for it in victims]
            try:
                with self.down(victims):
                    for node, disk in zip(victims, disks):
                        node.environment, node.may_stop = disk.environment, True
                    if not (delay := rng.choice([0, 5])):
                        [it.fail(failure) for it in disks]
                if delay:
                    time.sleep(delay)
                    [it.fail(failure) for it in disks]
                meanwhile()
            finally:
                [it.mend() for it in disks]
                fields |= failure._asdict() | {"failed": sum(it.failed for it in disks)}
                time.sleep(failing_disk.TIME_TO_STOP)
                with self.down([it for it in victims if not it.is_alive()]):
                    for node in victims:
                        node.environment, node.may_stop = None, False

    def cut(self, rng, meanwhile, is_bearable):
        """Packets are dropped around an island of running nodes: all of them, one way, some, or all but the clients'."""
        living = [it for it in self.nodes if not it.is_gone]
        island = rng.sample(living, min(self.how_many(rng, is_bearable), len(living) - 1))
        shape = rng.choice(["whole", "whole", "clients-cross", "cannot-call", "cannot-be-called", "bridge", "lossy", "mute"])
        shape = "clients-stranded" if not is_bearable and rng.random() < 0.2 else shape
        if island:
            with self.severed(island, shape, rng.choice([10, 30])):
                meanwhile()

    @contextmanager
    def severed(self, island, shape, loss=0):
        rest = [it for it in self.nodes if it not in island and not it.is_gone]
        rest = rest[: max(1, len(rest) // 2)] if shape == "bridge" else rest

        def rule(callers, called, only="", clients=False):
            marks, ports = [NODES + it.index for it in callers] + [CLIENTS] * clients, [port for it in called for port in it.ports]
            return f"ct mark {set(marks)} ct original proto-dst {set(ports)} {only}"

        lossy = f"numgen random mod 100 < {loss}"
        out, back = rule(island, rest), rule(rest, island, clients=shape not in ("clients-cross", "clients-stranded", "bridge"))
        rules = {
            "cannot-call": [out],
            "cannot-be-called": [back],
            "lossy": [rule(island, rest, lossy), rule(rest, island, lossy, True)],
            "mute": [rule(island, rest, "ct direction original"), rule(rest, island, "ct direction reply", True)],
            "clients-stranded": [out, back, rule([], rest, clients=True)],
        }.get(shape, [out, back])
        began = self.record.now()
        with dropping(rules) as dropped:
            try:
                yield
            finally:
                self.record.add("fault", name="cut", shape=shape, nodes=[it.index for it in island], began=began, dropped=dropped())

    def wipe(self, rng, meanwhile, is_bearable):
        """A node comes back with an empty `data`, with only its identity, or without one part."""
        with self.spoil(rng, "wipe") as (victims, fields), self.down(victims):
            everything = ["data", "epoch-keys"]
            fields["parts"] = rng.choice([["data"], everything, everything, ["data/seats"], ["data/log"], ["data/council"], ["epoch-keys"]])
            [it.erase(*fields["parts"]) for it in victims]
            time.sleep(rng.uniform(0, 3))
        meanwhile()

    def rollback(self, rng, meanwhile, is_bearable):
        """A node comes back with a copy of its disk that is seconds or epochs old."""
        with self.spoil(rng, "rollback", [it for it in self.nodes if it.copies] if rng.random() < 0.6 else None) as (victims, fields):
            for node in (it for it in victims if not it.copies):
                node.copy_disk()
            time.sleep(rng.uniform(1, 6))
            with self.down(victims):
                fields["parts"] = rng.choice([["data"], ["data", "epoch-keys"], ["data", "epoch-keys"]])
                for node in victims:
                    fields["age"] = node.restore(*fields["parts"])
        meanwhile()

    def rot(self, rng, meanwhile, is_bearable):
        """Files are damaged, under a running node or a stopped one."""
        with self.spoil(rng, "rot") as (victims, fields):
            fields["is_live"], fields["files"] = rng.random() < 0.5, []
            self.unscrubbed.update(victims if fields["is_live"] else [])
            with self.down([] if fields["is_live"] else victims):
                for node, part in itertools.product(victims, ["data/seats", "data/seats", "data/log", "data/council", "epoch-keys"]):
                    files = [Path(top, name) for top, _, names in os.walk(node.folder / part) for name in names]
                    for path in rng.sample(files, min(len(files), rng.randint(0, 3))):
                        with suppress(OSError, ValueError), open(path, "r+b") as file:
                            at, how = rng.randrange(file.seek(0, os.SEEK_END)), rng.choice(["flip", "flip", "zero", "cut"])
                            old = os.pread(file.fileno(), 512, at)
                            new = bytes(len(old)) if how == "zero" else bytes([old[0] ^ 1 << rng.randrange(8)])
                            file.truncate(at) if how == "cut" else os.pwrite(file.fileno(), new, at)
                            fields["files"].append(f"{how} {path.relative_to(self.network.home)} at {at}")
        meanwhile()

    def hollow(self, rng, meanwhile, is_bearable):
        """Running nodes' fragments of the archive become zeros, so they go on saying that they have them."""
        with self.spoil(rng, "hollow") as (victims, fields):
            self.unscrubbed.update(victims)
            fields["bytes"] = 0
            for path in (path for it in victims for path in (it.folder / "data/fragments").rglob("*") if path.is_file()):
                with suppress(OSError), open(path, "r+b") as file:
                    fields["bytes"] += file.write(bytes(path.stat().st_size))
        meanwhile()

    def plug(self, rng, meanwhile, is_bearable):
        """Every node dies as a receipt arrives, and t lose their disks."""
        with self.spoil(rng, "wipe") as (losers, _), self.claim(rng, len(self.nodes), name="plug") as (others, _):
            sent = [self.fresh(rng, self.enrol(rng)) for _ in range(3)]
            left = self.send(sent, self.devices[0], timeout=10)
            with self.down(losers + others):
                [it.erase("data") for it in losers]
        self.unsettled += left

    def short(self, rng, meanwhile, is_bearable):
        """t+1 of every committee are paused, the council's members last, and nothing new may get a receipt."""
        if not (before := self.look()):
            return
        ids = set()
        for members in self.seated(before):
            ids |= set(sorted(members, key=lambda it: (it not in ids, it in before["council"], it))[: self.t + 1])
        with self.claim(rng, len(ids), [it for it in self.nodes if it.id in ids], name="short") as (victims, _):
            try:
                [it.signal(signal.SIGSTOP) for it in victims]
                time.sleep(0.3)
                began, sent = self.record.now(), [self.fresh(rng, self.enrol(rng)) for _ in range(6)]
                self.unsettled += self.send(sent, self.devices[1], timeout=4)
                ended, after = self.record.now(), self.look() or before
                if len(victims) == len(ids) and self.seated(after) == self.seated(before):
                    self.record.add("short", began=began, ended=ended)
            finally:
                [it.signal(signal.SIGCONT) for it in victims]

    def lie(self, rng, meanwhile, is_bearable, is_mixed=False):
        """Nodes run as one of the liars of `ledgerline-lab`, and then come back honest."""
        with self.spoil(rng, "lie") as (victims, fields), self.down(victims):
            fields["lie"], self.has_lied = rng.choice(rng.choice([LIES, LIES[:6]])), True
            for node in victims:
                kind = rng.choice([*LIES, "scribbler", "deserter", "misleader"]) if is_mixed else fields["lie"]
                self.record.add("liar", id=node.id, lie=kind)
                command = [self.network.lab, "corrupt", self.network.home, str(node.index), kind]
                if not commands.run(command, self.record.now, PATIENCE, group=as_group(NODES + node.index))["exit"]:
                    node.adopt(is_stray=False)
            try:
                meanwhile(), time.sleep(5)
            finally:
                for node in victims:
                    node.adopt(), node.stop()

    def lies(self, rng, meanwhile, is_bearable):
        """As `lie`, but each in its own way. It takes committees of 7 to have two at once."""
        self.lie(rng, meanwhile, is_bearable, is_mixed=True)

    def vanish(self, rng, meanwhile, is_bearable):
        """Nodes go for good with their disks, without notice. Others join afterwards."""
        with self.spoil(rng, "vanish") as (victims, _), self.down(victims):
            for node in victims:
                node.is_gone = True
                node.erase("data", "epoch-keys")
        meanwhile()

    def leave(self, rng, meanwhile, is_bearable):
        """t+1 nodes give notice, and are destroyed the moment that `leave` returns."""
        self.add(self.t + 1)
        with self.claim(rng, self.t + 1, [it for it in self.nodes if it not in self.ailing], name="leave") as (victims, _):
            out = self.operate("leave", "local", "leave", self.network.home, *(it.index for it in victims), timeout=PATIENCE + 60)
            with self.down([] if out["exit"] else victims):
                for node in [] if out["exit"] else victims:
                    node.is_gone = True
                    node.erase("data", "epoch-keys")

    def grow(self, rng, meanwhile, is_bearable):
        """Once in a run, enough nodes join for a partition to split."""
        self.o.size += self.n + 1
        self.record.add("fault", name="grow", nodes=[], began=self.record.now())

    def decree(self, rng, meanwhile, is_bearable):
        """f+1 of the council lose its files, and no shares of trips. All nodes run while the groups decree a new one."""
        council = [it for it in self.nodes if it.id in (self.look() or self.status)["council"]]
        with self.claim(rng, self.f + 1, council, name="decree") as (victims, _):
            with self.down(victims):
                [it.erase("data/council") for it in victims]
            self.recover()

    def ruin(self, rng, meanwhile, is_bearable):
        """As `decree`, but some nodes are first put back to old disks, and others stay silent until the decree is made."""
        with self.spoil(rng, "rollback") as (old, _):
            [it.copy_disk() for it in old]
            time.sleep(rng.uniform(1, 6))
            status = self.look() or self.status
            council = [it for it in self.nodes if it.id in status["council"]]
            spare = min(self.t - sum(it.is_gone for it in self.ailing), sum(bool(it.pid) for it in self.nodes) - len(council))
            with self.claim(rng, self.f + 1, council, name="decree") as (victims, _), self.claim(rng, spare, name="kill") as (silent, _):
                with self.down(silent):
                    with self.down(old + victims):
                        [it.erase("data/council") for it in victims]
                        [it.restore("data", "epoch-keys") for it in old]
                    self.recover()

    def recover(self):
        time.sleep(12)
        running = {it: it.pid for it in self.nodes if it.pid}
        for node in running:
            node.pid = None
        self.operate("recover", "local", "recover", self.network.home, timeout=PATIENCE)
        for node, pid in running.items():
            # The watcher would take a replaced process for a death, and kill its successor.
            if node.is_alive(pid):
                node.pid = pid
            else:
                node.adopt()
            if not node.is_alive():
                node.start()

    def add(self, count):
        self.operate("add", "local", "add", self.network.home, count, timeout=PATIENCE)
        self.enlist()
        for folder in [*self.devices, *self.analysts, self.reader, self.watcher, self.office]:
            self.hint(folder)
