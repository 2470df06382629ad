"""Nodes that leave, with or without notice, and nodes that join."""

import math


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
    """Enough nodes join for one more partition."""
    count = math.ceil(stage.network.settings.committee / 0.9)
    stage.record.add("strike", how="add", count=count)
    stage.network.add(count)
    stage.demand_progress()
    stage.demand_handoffs()
    stage.demand_holders()
