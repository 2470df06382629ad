"""A node's disk, whose reads, writes or syncs can be made to fail while it runs. This needs a C compiler."""

import ctypes
import errno
import mmap
import os
import subprocess
import tempfile
from pathlib import Path
from random import Random
from typing import NamedTuple

# In the order of `enum kind` in failing_disk.c.
ERRORS = {
    "reads": [errno.EIO, errno.EIO, errno.ENOMEM],
    "writes": [errno.EIO, errno.ENOSPC, errno.EROFS],
    "syncs": [errno.EIO, errno.ENOSPC],
}
PARTS = ["data/seats", "data/log", "data/council", "epoch-keys", "data/"]
ALWAYS = 1 << 62
# A node that stops at a failure has done so within this many seconds. Any later, it has stopped by itself.
TIME_TO_STOP = 5


class Failure(NamedTuple):
    calls: str
    error: int
    part: str  # of the node's folder
    spared: int  # how many such calls succeed first
    times: int


def some_failure(rng: Random, calls: str, is_once: bool) -> Failure:
    spared = int(2 ** rng.uniform(0, 5)) - 1
    return Failure(calls, rng.choice(ERRORS[calls]), rng.choice(PARTS), spared, 1 if is_once else ALWAYS)


class Plan(ctypes.Structure):
    _fields_ = [
        *((name, ctypes.c_int64) for name in ["kind", "failed", "error", "to_spare", "to_fail"]),
        ("prefix", ctypes.c_char * 4096),
    ]


class FailingDisk:
    """It acts on the processes that are started with its `environment`, and on their files in `folder`."""

    def __init__(self, folder: Path, scratch: Path) -> None:
        self.folder = folder.resolve()
        own = Path(tempfile.mkdtemp(prefix="failing-disk-", dir=scratch))
        library, source = own / "failing_disk.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        with open(own / "plan", "w+b") as file:
            file.truncate(ctypes.sizeof(Plan))
            self._plan = Plan.from_buffer(mmap.mmap(file.fileno(), 0))
        self.environment = os.environ | {"LD_PRELOAD": str(library), "FAILING_DISK": str(own / "plan")}

    def fail(self, failure: Failure) -> None:
        self.mend()
        plan = self._plan
        plan.prefix = os.fsencode(f"{self.folder}/{failure.part}")
        plan.error, plan.to_spare, plan.to_fail = failure.error, failure.spared, failure.times
        plan.kind = 1 + list(ERRORS).index(failure.calls)

    def mend(self) -> None:
        self._plan.kind = 0

    @property
    def failed(self) -> int:
        """How many calls have failed."""
        return self._plan.failed
