"""What is done to the nodes."""

import ctypes
import itertools
import os
import re
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from .clients import Run
from .oracle import PATIENCE
from .processes import CLIENTS, LAB, NODES, command

LIES = """wrong-product wrong-proof wrong-transfer wrong-opening bad-parcel two-faced grudging withholder garbler false-accuser staller
    mute tyrant babbler forgetful braggart forger stale-gateway false-home last-word usurper equivocator censor bad-proposer""".split()
OVERLAPPING = ["kill", "crashloop", "pause", "cut"]
SPOILING = ["wipe", "rollback", "rot", "plug", "lie", "vanish"]
ALONE = ["short", "plug", "leave", "grow", "decree"]
BEARABLE = ["kill", "pause", "cut", "wipe", "rollback", "rot", "lie", "vanish"]
DEFAULT = [it for it in dict.fromkeys(OVERLAPPING + SPOILING + ALONE) if it != "decree"]
# Later kinds strike only if they are named, so that a seed keeps its faults.
OVERLAPPING += ["clock"]
SPOILING += ["lies", "ruin"]
ALONE += ["ruin"]
BEARABLE += ["clock", "lies"]
FAULTS = list(dict.fromkeys(OVERLAPPING + SPOILING + ALONE))


def nft(script):
    return subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True, stdout=subprocess.PIPE).stdout


def isolate():
    """Enters a network namespace with only a loopback, and marks each connection with the group that opened it."""
    if ctypes.CDLL(None, use_errno=True).unshare(0x40000000):
        raise RuntimeError(f"a network namespace needs root: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    marks = ", ".join(f"{it} : {it}" for it in range(CLIENTS, NODES + 300))
    nft(f"table inet ordeal {{\n chain marks {{\n type filter hook output priority 0;\n ct state new ct mark set meta skgid map {{ {marks} }}\n}}\n}}")


def narrow(mbit):
    """Gives each node a line of its own, of which it is not told. What it sends waits in the kernel, as behind a home router."""
    lines = range(NODES, NODES + 300)
    script = ["qdisc add dev lo root handle 1: htb"]
    for it in lines:
        script += [f"class add dev lo parent 1: classid 1:{it:x} htb rate {mbit}mbit burst 80k quantum 65536"]
        script += [f"qdisc add dev lo parent 1:{it:x} bfifo limit 1m"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(script) + "\n", text=True, check=True)
    classes = ", ".join(f"{it} : 1:{it:x}" for it in lines)
    nft(f"add rule inet ordeal marks meta priority set meta skgid map {{ {classes} }}")


def narrowed_bytes():
    listed = subprocess.run(["tc", "-s", "class", "show", "dev", "lo"], text=True, check=True, stdout=subprocess.PIPE).stdout
    return sum(map(int, re.findall(r"Sent (\d+) bytes", listed)))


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
        fields |= {"nodes": [it.index for it in victims], "began": time.time()}
        try:
            yield victims, fields
        finally:
            if victims:
                self.note("fault", **fields)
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
            claim = self.claim(rng, count, [it for it in among or self.nodes if (it in self.ailing) == (self.spare() <= 0)], do=do)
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
        with self.claim(rng, self.how_many(rng, is_bearable), do="kill") as (victims, _), self.down(victims):
            meanwhile()

    def crashloop(self, rng, meanwhile, is_bearable):
        """Nodes are killed again and again while they recover."""
        for _ in range(6):
            with self.claim(rng, self.how_many(rng, is_bearable), do="crashloop") as (victims, _), self.down(victims):
                time.sleep(rng.uniform(0, 0.5))
            time.sleep(rng.uniform(0.1, 2.5))

    def pause(self, rng, meanwhile, is_bearable):
        """SIGSTOP."""
        with self.claim(rng, self.how_many(rng, is_bearable), do="pause") as (victims, _):
            try:
                [it.signal(signal.SIGSTOP) for it in victims]
                meanwhile()
            finally:
                [it.signal(signal.SIGCONT) for it in victims]

    def clock(self, rng, meanwhile, is_bearable):
        """Nodes restart with clocks that are seconds, a minute, an hour or a day out. This needs libfaketime."""
        with self.claim(rng, self.how_many(rng, is_bearable), do="clock") as (victims, fields):
            fields["offset"] = rng.choice([-1, 1]) * rng.choice([6, 50, 3600, 86400])
            try:
                for offset in (fields["offset"], 0):
                    with self.down(victims):
                        for node in victims:
                            node.offset = offset
                    if offset:
                        meanwhile()
            finally:
                for node in victims:
                    node.offset = 0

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
            return f"meta l4proto tcp ct mark {set(marks)} ct original proto-dst {set(ports)} {only} counter drop"

        lossy = f"numgen random mod 100 < {loss}"
        out, back = rule(island, rest), rule(rest, island, clients=shape not in ("clients-cross", "clients-stranded", "bridge"))
        rules = {
            "cannot-call": [out],
            "cannot-be-called": [back],
            "lossy": [rule(island, rest, lossy), rule(rest, island, lossy, True)],
            "mute": [rule(island, rest, "ct direction original"), rule(rest, island, "ct direction reply", True)],
            "clients-stranded": [out, back, rule([], rest, clients=True)],
        }.get(shape, [out, back])
        chain, began = f"cut{next(self.serial)}", time.time()
        nft(f"table inet ordeal {{\n chain {chain} {{\n type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}")
        try:
            yield
        finally:
            dropped = sum(map(int, re.findall(r"packets (\d+)", nft(f"list chain inet ordeal {chain}"))))
            nft(f"flush chain inet ordeal {chain}\ndelete chain inet ordeal {chain}")
            self.note("fault", do="cut", shape=shape, nodes=[it.index for it in island], began=began, dropped=dropped)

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
                            fields["files"].append(f"{how} {path.relative_to(self.net)} at {at}")
        meanwhile()

    def plug(self, rng, meanwhile, is_bearable):
        """Every node dies as a receipt arrives, and t lose their disks."""
        with self.spoil(rng, "wipe") as (losers, _), self.claim(rng, len(self.nodes), do="plug") as (others, _):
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
        with self.claim(rng, len(ids), [it for it in self.nodes if it.id in ids], do="short") as (victims, _):
            try:
                [it.signal(signal.SIGSTOP) for it in victims]
                time.sleep(0.3)
                began, sent = time.time(), [self.fresh(rng, self.enrol(rng)) for _ in range(6)]
                self.unsettled += self.send(sent, self.devices[1], timeout=4)
                ended, after = time.time(), self.look() or before
                if len(victims) == len(ids) and self.seated(after) == self.seated(before):
                    self.note("short", began=began, ended=ended)
            finally:
                [it.signal(signal.SIGCONT) for it in victims]

    def lie(self, rng, meanwhile, is_bearable, is_mixed=False):
        """Nodes run as one of the liars of `ledgerline-lab`, and then come back honest."""
        with self.spoil(rng, "lie") as (victims, fields), self.down(victims):
            fields["kind"], self.has_lied = rng.choice(rng.choice([LIES, LIES[:6]])), True
            for node in victims:
                kind = rng.choice([*LIES, "scribbler", "deserter", "misleader"]) if is_mixed else fields["kind"]
                self.note("liar", id=node.id, kind=kind)
                if not command("corrupt", self.net, node.index, kind, program=LAB, group=NODES + node.index)["code"]:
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
        with self.claim(rng, self.t + 1, [it for it in self.nodes if it not in self.ailing], do="leave") as (victims, _):
            out = command("local", "leave", self.net, *(it.index for it in victims), timeout=PATIENCE + 60)
            self.note("leave", **out)
            with self.down([] if out["code"] else victims):
                for node in [] if out["code"] else victims:
                    node.is_gone = True
                    node.erase("data", "epoch-keys")

    def grow(self, rng, meanwhile, is_bearable):
        """Once in a run, enough nodes join for a partition to split."""
        self.o.size += self.n + 1
        self.note("fault", do="grow", nodes=[], began=time.time())

    def decree(self, rng, meanwhile, is_bearable):
        """f+1 of the council lose its files, and no shares of trips. All nodes run while the groups decree a new one."""
        council = [it for it in self.nodes if it.id in (self.look() or self.status)["council"]]
        with self.claim(rng, self.f + 1, council, do="decree") as (victims, _):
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
            with self.claim(rng, self.f + 1, council, do="decree") as (victims, _), self.claim(rng, spare, do="kill") as (silent, _):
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
        self.note("recover", **command("local", "recover", self.net, timeout=PATIENCE))
        for node, pid in running.items():
            node.pid = pid
            if not node.is_alive():
                node.adopt()
            if not node.is_alive():
                node.start()

    def add(self, count):
        self.note("add", **command("local", "add", self.net, count, timeout=PATIENCE))
        self.enlist()
        for folder in [*self.devices, *self.analysts, self.reader, self.watcher, self.office]:
            self.hint(folder)
