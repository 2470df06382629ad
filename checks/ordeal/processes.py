"""Commands, and the nodes' processes."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
from contextlib import suppress
from pathlib import Path

from checker.network import clock_ahead

BIN = Path(os.environ.get("LEDGERLINE", "target/release/ledgerline")).resolve()
LAB = BIN.with_name("ledgerline-lab")
OPERATOR, CLIENTS, NODES = 60998, 60999, 61000  # Unix groups, by which the firewall knows who opened a connection


def as_group(group):
    return group if os.geteuid() == 0 else None


def command(*args, timeout=60, group=OPERATOR, kill_after=None, on_line=None, program=BIN):
    """Runs a command, and returns all that it said, with the time when each line was seen."""
    options = ["--json", "--timeout", f"{max(1, round(timeout))}s"] if program == BIN else []
    out = {"args": [str(it) for it in args], "began": time.time(), "timeout": timeout, "lines": [], "noise": []}
    with tempfile.TemporaryFile("w+") as errors:
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": errors}
        child = subprocess.Popen([program, *options, *out["args"]], text=True, group=as_group(group), **streams)
        timer = threading.Timer(kill_after or timeout + 45, lambda: (out.update({"killed" if kill_after else "hung": True}), child.kill()))
        timer.start()
        for text in child.stdout:
            try:
                line = json.loads(text) | {"seen": time.time()}
            except (ValueError, TypeError):
                out["noise"].append(text[:200])
                continue
            if line.get("event") != "progress":
                out["lines"].append(line)
                if on_line:
                    on_line(line)
        out["code"], out["ended"] = child.wait(), time.time()
        timer.cancel()
        errors.seek(0)
        return out | {"errors": errors.read()[-800:]}


class Node:
    def __init__(self, run, index):
        self.run, self.index, self.folder = run, index, run.net / "nodes" / str(index)
        config = tomllib.loads((self.folder / "config.toml").read_text())
        self.ports = [int(config["address"].rpartition(":")[2]), *config.get("council_ports", [])]
        self.log, self.id = run.root / "logs" / f"{index}.log", None
        self.pid = self.child = None
        self.is_gone = self.is_claimed = self.is_stray = False
        self.copies, self.offset = [], 0

    def start(self):
        with open(self.log, "a") as log:
            quiet = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": log}
            own = {"group": as_group(NODES + self.index), "process_group": 0, "env": clock_ahead(self.offset) if self.offset else None}
            self.child = subprocess.Popen([BIN, "node", "run", self.folder], **own, **quiet)
        self.pid, self.is_stray = self.child.pid, False

    def adopt(self, is_stray=True):
        """Takes over a process that another command has started."""
        self.child, self.pid, self.is_stray = None, int((self.folder / "lock").read_text().split()[0]), is_stray

    def is_alive(self, pid=None):
        try:
            state = Path(f"/proc/{pid or self.pid}/stat").read_text().rpartition(")")[2].split()
            return state[0] != "Z" or int(state[17]) > 1
        except OSError:
            return False

    def signal(self, number):
        with suppress(ProcessLookupError):
            if pid := self.pid:
                os.kill(pid, number)

    def stop(self):
        pid, child, self.pid = self.pid, self.child, None
        if pid and child:
            child.kill(), child.wait()
        elif pid:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
            while self.is_alive(pid):
                time.sleep(0.02)
        if (own := self.folder / "data" / "node.log").exists():
            with open(self.log, "ab") as log:
                log.write(own.read_bytes())
            own.unlink()

    def copy_disk(self):
        """What a snapshot of its machine would hold."""
        place = Path(tempfile.mkdtemp(prefix=f"copy-{self.index}-", dir=self.run.root))
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        for part in ("data", "epoch-keys"):
            with suppress(OSError):
                shutil.copytree(self.folder / part, place / part)
        self.signal(signal.SIGCONT)
        self.copies.append((time.time(), place))

    def restore(self, *parts):
        """Puts its last copy back, and returns that copy's age."""
        made, place = self.copies.pop()
        self.erase(*parts)
        [(place / it).rename(self.folder / it) for it in parts if (place / it).exists()]
        shutil.rmtree(place)
        return round(time.time() - made)

    def erase(self, *parts):
        for part in parts:
            shutil.rmtree(self.folder / part, ignore_errors=True)
