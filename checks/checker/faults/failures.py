"""Disks whose reads, writes or syncs fail, once or for a while, though every file on them is sound.

All the victims are struck alike, as by a bad kernel or package. A node may stop at such a failure. It must not panic or
lose anything, and once the disk works it must work again: by itself if it still runs, and otherwise when it is started.
"""

import time

from ..failing_disk import TIME_TO_STOP, FailingDisk, Failure, some_failure
from ..node import Node
from ..stage import Stage
from .losses import demand_recovery


def fail(calls: str, is_once: bool, at_all: bool, stage: Stage) -> None:
    victims = stage.alive() if at_all else stage.tolerable()
    nodes = [Node(stage.network, index) for index in sorted(victims)]
    disks = [FailingDisk(node.folder, stage.network.folder) for node in nodes]
    for node, disk in zip(nodes, disks, strict=True):
        node.environment = disk.environment

    def start_the_stopped() -> None:
        for node in nodes:
            if not node.is_alive():
                node.start()

    def work_amid(failure: Failure, from_the_start: bool) -> None:
        stage.record.add("strike", how="fail", nodes=sorted(victims), at_start=from_the_start, **failure._asdict())
        for node, disk in zip(nodes, disks, strict=True):
            if from_the_start:
                node.stop()
            disk.fail(failure)
        try:
            start_the_stopped()
            if at_all:
                stage.try_progress()
            else:
                stage.demand_progress()
            stage.linger(5)
        finally:
            for disk in disks:
                disk.mend()

    stage.network.kill(victims)
    stage.network.start_directly(nodes)
    stage.demand_progress()
    # Most files are read only at a start, and most are written only under work.
    for from_the_start in (False, True):
        work_amid(failure := some_failure(stage.rng, calls, is_once), from_the_start)
    if not any(disk.failed for disk in disks):
        work_amid(failure._replace(part="data/", spared=0), from_the_start=True)
    stage.record.add("strike", how="mend", nodes=sorted(victims), failed=sum(disk.failed for disk in disks))
    time.sleep(TIME_TO_STOP)
    stage.network.start({node.index for node in nodes if not node.is_alive()})
    stage.demand_progress()
    demand_recovery(stage, set() if at_all else victims)
