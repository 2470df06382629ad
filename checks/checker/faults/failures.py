"""Disks whose reads, writes or syncs fail, once or for a while, though every file on them is sound.

All the victims are struck alike, as by a bad kernel or package. A node may stop at such a failure. It must not panic or
lose anything, and once the disk works it must work again: by itself if it still runs, and otherwise when it is started.
"""

import time

from ..failing_disk import TIME_TO_STOP, FailingDisk, Failure, some_failure
from ..node import Node
from ..stage import Stage
from .crashes import killed


def fail(calls: str, is_once: bool, at_all: bool, stage: Stage) -> None:
    victims = stage.alive() if at_all else stage.tolerable()
    nodes = [Node(stage.network, index) for index in sorted(victims)]
    disks = {node: FailingDisk(node.folder, stage.network.folder) for node in nodes}
    for node, disk in disks.items():
        node.environment = disk.environment
    stage.network.kill(victims)
    stage.network.start_directly(nodes)
    stage.demand_progress()
    # Most files are written only under work, and most are read only at a start.
    for at_start in (False, True):
        strike(stage, disks, failure := some_failure(stage.rng, calls, is_once), at_start, at_all)
    if not any(disk.failed for disk in disks.values()):
        strike(stage, disks, failure._replace(part="data/", spared=0), at_start=True, at_all=at_all)
    stage.record.add("strike", how="mend", nodes=sorted(victims), failed=sum(disk.failed for disk in disks.values()))
    # With t others down, work needs the victims' shares and votes.
    with killed(stage, stage.tolerable(among=None if at_all else stage.alive() - victims)):
        stage.demand_progress()
    stage.demand_holders()


def strike(stage: Stage, disks: dict[Node, FailingDisk], failure: Failure, at_start: bool, at_all: bool) -> None:
    stage.record.add("strike", how="fail", nodes=[node.index for node in disks], at_start=at_start, **failure._asdict())
    try:
        for node, disk in disks.items():
            if at_start:
                node.stop()
            disk.fail(failure)
            if at_start:
                node.start()
        if at_all:
            stage.try_progress()
        else:
            stage.demand_progress()
        stage.linger(5)
    finally:
        for disk in disks.values():
            disk.mend()
    time.sleep(TIME_TO_STOP)
    stage.network.start_directly([node for node in disks if not node.is_alive()])
    stage.demand_progress()
    stage.demand_holders()
