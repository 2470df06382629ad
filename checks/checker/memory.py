"""The most memory that each node has held."""

import os
import re
import signal
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

# What a node promises to stay under, which is 1 GB, in the kernel's megabytes.
LIMIT_MB = 10**9 >> 20
# What docs/how-to/volunteer.md gives it.
CONTAINER_MB = 4096


@contextmanager
def watching(nodes, limit_mb=CONTAINER_MB):
    """Yields the peak in MB for each folder under `nodes`. A node that passes the limit is killed, as in the guide's container."""
    peaks, stop = {}, threading.Event()

    def look():
        for lock in nodes.glob("*/lock"):
            with suppress(OSError, ValueError, IndexError):
                pid, name = int(lock.read_text().split()[0]), lock.parent.name
                # A dead node's id may be another process's by now.
                if is_node(pid, lock.parent):
                    peaks[name] = max(peaks.get(name, 0), held := peak_mb(pid))
                    if held > limit_mb:
                        os.kill(pid, signal.SIGKILL)

    def watch():
        while not stop.wait(0.5):
            look()
        look()

    (watcher := threading.Thread(target=watch, daemon=True)).start()
    try:
        yield peaks
    finally:
        stop.set()
        watcher.join()


def is_node(pid, folder):
    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    return str(folder) in words or Path(f"/proc/{pid}/cwd").resolve() == folder.resolve()


def peak_mb(pid):
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024
