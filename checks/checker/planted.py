"""The checker can fail: real nodes with a bug planted in them must break the right promise, and without it none."""

import shutil
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from . import record, runs
from .audit import audit
from .network import Settings


class Trap(NamedTuple):
    promise: str
    faults: list[str]
    rounds: int = 1
    epoch: str | None = None


TRAPS = {
    "early-receipt": Trap("quorum", ["pull-the-plug"], rounds=3),
    "unsynced-shares": Trap("durability", ["power-cuts"]),
    "short-version": Trap("versions", ["kill-t"], rounds=2),
    "skipped-proof": Trap("exactness", ["corrupt-wrong-product"]),
    "early-erasure": Trap("durability", ["kill-t"], rounds=15, epoch="20s"),
    "missing-verdict": Trap("naming", ["corrupt-wrong-product"]),
}


def is_caught(builds, bug):
    trap = TRAPS[bug]
    with ThreadPoolExecutor() as pool:
        found, control = pool.map(lambda build: broken(builds / build / "ledgerline", trap), [bug, "none"])
    caught = trap.promise in found and not control
    print(f"{bug}: {'caught' if caught else 'NOT CAUGHT'} as {trap.promise}; with it {found}, without it {control}", flush=True)
    return caught


def broken(binary, trap):
    """How often each promise was broken. Only a control that fails keeps its folder."""
    folder = Path(tempfile.mkdtemp(prefix=f"ledgerline-{binary.parent.name}-"))
    runs.soak(binary, folder, Settings(epoch=trap.epoch), seed=1, rounds=trap.rounds, menu=trap.faults)
    violations = audit(record.read(folder / runs.RECORD)).violations
    if violations and binary.parent.name == "none":
        print(f"The control failed, and is kept in {folder}.")
    else:
        shutil.rmtree(folder)
    return dict(Counter(violation.promise for violation in violations))
