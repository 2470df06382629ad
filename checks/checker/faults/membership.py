"""Nodes that leave, with or without notice, and nodes that join."""

import math

from ..network import GRACE, PATIENCE, eventually, seconds
from ..stage import Stuck
from .crashes import kill_while_recovering


def replace(stage):
    """Nodes leave for good, without notice, and as many new ones join."""
    victims = stage.tolerable()
    stage.record.add("strike", how="remove", nodes=sorted(victims))
    stage.network.remove(victims)
    if victims:
        stage.network.add(len(victims))
    stage.demand_progress()
    stage.demand_unseated(victims)
    stage.demand_holders()


def leave(stage):
    """A whole committee gives notice. As soon as `leave` returns, their disks are destroyed."""
    leavers = stage.rng.choice(stage.network.seats()[0])
    stage.network.add(len(leavers))
    stage.record.add("strike", how="leave", nodes=sorted(leavers))
    stage.demand_command("local", "leave", stage.network.home, *sorted(leavers))
    stage.network.remove(leavers)
    for node in leavers:
        stage.take_disk(node)
    stage.demand_progress()
    stage.demand_holders()


def grow(stage):
    """Enough nodes join for one more partition, so one must split. This needs epochs."""
    network = stage.network
    before, n = len(network.status()["partitions"]), network.settings.committee
    wanted = max(math.ceil((before + 1) * n / 0.9), (before + 1) * n + network.t)
    # Room is counted among those who may be drawn, which the named may not.
    if (count := wanted - len(stage.alive() - stage.named())) > 0:
        stage.record.add("strike", how="add", count=count)
        network.add(count)
    epoch = seconds(network.settings.epoch)
    patience = max(2 * epoch, 4 * GRACE) + epoch + PATIENCE
    if not eventually(lambda: len(network.status()["partitions"]) > before, patience):
        stage.record.add("handoffs", found=[f"{wanted} nodes are up, and the partitions stay at {before}"])
        raise Stuck
    # Each half is now copying its rows, and about to hand them over.
    kill_while_recovering(stage)
    stage.demand_handoffs()
    stage.demand_progress()
    stage.demand_holders()
