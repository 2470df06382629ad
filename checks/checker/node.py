"""One node's process and disk, for the faults that `ledgerline local` cannot bring about."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from contextlib import suppress
from pathlib import Path

from .links import NODES, as_group


class Node:
    def __init__(self, network, index, log=None):
        """Given `log`, all that it logs is gathered there, out of the reach of faults."""
        self.network, self.index, self.folder = network, index, network.home / "nodes" / str(index)
        config = tomllib.loads((self.folder / "config.toml").read_text())
        self.ports = [int(config["address"].rpartition(":")[2]), *config.get("council_ports", [])]
        self.log, self.id = log or self.folder / "data" / "node.log", None
        self.pid = self.child = self.environment = None
        self.is_gone = self.is_claimed = self.is_stray = self.may_stop = False
        self.copies = []

    def start(self):
        with open(self.log, "a") as log:
            # So that whoever reads the log can put its times right.
            print(json.dumps({"clock_ahead": int((self.environment or {}).get("FAKETIME", 0))}), file=log, flush=True)
            quiet = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": log}
            own = {"group": as_group(NODES + self.index), "process_group": 0, "env": self.environment}
            self.child = subprocess.Popen([self.network.binary, "node", "run", self.folder], **own, **quiet)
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
        if (own := self.folder / "data" / "node.log") != self.log and own.exists():
            with open(self.log, "ab") as log:
                log.write(own.read_bytes())
            own.unlink()

    def copy_disk(self):
        """What a snapshot of its machine would hold."""
        place = Path(tempfile.mkdtemp(prefix=f"copy-{self.index}-", dir=self.network.folder))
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
        [shutil.move(place / it, self.folder / it) for it in parts if (place / it).exists()]
        shutil.rmtree(place)
        return round(time.time() - made)

    def erase(self, *parts):
        for part in parts:
            shutil.rmtree(self.folder / part, ignore_errors=True)
        if any(part.startswith("data/") for part in parts):
            # Its volunteer says that no disk is coming with those.
            subprocess.run([self.network.binary, "node", "accept-data", self.folder], check=True, capture_output=True)
