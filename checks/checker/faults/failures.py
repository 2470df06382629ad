"""Disks whose reads, writes or syncs fail, once or for a while, though every file on them is sound.

All the victims are struck alike, as by a bad kernel or package. A node may stop at such a failure. It must not panic or
lose anything, and once the disk works it must work again: by itself if it still runs, and otherwise when it is started.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from ..failing_disk import PARTS, TIME_TO_STOP, FailingDisk, Failure, some_failure
from ..node import Node
from ..stage import Stage
from .crashes import killed

Disks = dict[Node, FailingDisk]
# A start's first calls are on keys and headers, of which there is one each, so none of those is passed over.
SPARED_AT_A_START = [0, 1, 2, 3, 4, 5, 7, 11, 20, 50]


def fail(calls: str, is_once: bool, at_all: bool, stage: Stage) -> None:
    victims = stage.alive() if at_all else stage.tolerable()
    nodes = [Node(stage.network, index) for index in sorted(victims)]
    disks = {node: FailingDisk(node.folder, stage.network.folder) for node in nodes}
    for node, disk in disks.items():
        node.environment = disk.environment
    stage.network.kill(victims)
    stage.network.start_directly(nodes)
    stage.demand_progress()
    for part in PARTS:
        with failing(stage, disks, some_failure(stage.rng, calls, is_once)._replace(part=part)):
            if at_all:
                stage.try_progress()
            else:
                stage.demand_progress()
            stage.linger()
    demand_recovery(stage, disks)
    # Most files are read only at a start.
    for part in PARTS:
        fail_starts(stage, disks, some_failure(stage.rng, calls, is_once)._replace(part=part))
    demand_recovery(stage, disks)
    stage.record.add("strike", how="mend", nodes=sorted(victims), failed=failed(disks))
    # With t others down, work needs the victims' shares and votes.
    with killed(stage, stage.tolerable(among=None if at_all else stage.alive() - victims)):
        stage.demand_progress()
    stage.demand_holders()


def failed(disks: Disks) -> int:
    return sum(disk.failed for disk in disks.values())


@contextmanager
def failing(stage: Stage, disks: Disks, failure: Failure) -> Iterator[None]:
    """A node that is not running is started amid the failure."""
    stage.record.add("strike", how="fail", nodes=[node.index for node in disks], **failure._asdict())
    try:
        for node, disk in disks.items():
            disk.fail(failure)
            if not node.is_alive():
                node.start()
        yield
    finally:
        for disk in disks.values():
            disk.mend()


def fail_starts(stage: Stage, disks: Disks, failure: Failure) -> None:
    """Starts the nodes again and again, with the failure ever later, until a start does not reach it."""
    for spared in SPARED_AT_A_START:
        for node in disks:
            node.stop()
        before = failed(disks)
        with failing(stage, disks, failure._replace(spared=spared)):
            time.sleep(1.5)
        if failed(disks) == before:
            return


def demand_recovery(stage: Stage, disks: Disks) -> None:
    time.sleep(TIME_TO_STOP)
    stage.network.start_directly([node for node in disks if not node.is_alive()])
    stage.demand_progress()
    stage.demand_holders()
