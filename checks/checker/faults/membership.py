"""Nodes that leave, with or without notice, and nodes that join."""

import math

from ..network import GRACE, PATIENCE, eventually, seconds
from ..stage import Stuck
from .burdens import load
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


def exodus(stage):
    """An eighth of the nodes vanish at once, among them t+1 of one committee. Every job must end, and every partition be whole."""
    network = stage.network
    load(stage, 40_000)
    stage.demand_holders()
    committees, council = network.seats()
    stricken = min(committees, key=lambda members: len(members & council))
    victims = set(sorted(stricken, key=lambda node: (node in council, stage.rng.random()))[: network.t + 1])
    limits = [(committee, network.t) for committee in committees] + [(council, (len(council) - 1) // 3)]
    alive = sorted(stage.alive())
    for node in stage.rng.sample(alive, len(alive)):
        if 8 * len(victims) < len(alive) and all(len(body & victims) < most for body, most in limits if node in body):
            victims.add(node)
    stage.record.add("strike", how="remove", nodes=sorted(victims))
    # They are gone only once the rest has done without them, so that after a failure a census can tell a stall from a loss.
    network.kill(victims)
    stage.demand_progress()
    stage.demand_unseated(victims)
    stage.demand_holders()
    network.remove(victims)
    network.add(len(victims))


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
