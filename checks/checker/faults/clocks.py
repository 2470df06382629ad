"""Nodes whose clocks are wrong."""

import time
from contextlib import contextmanager

from ..network import clock_ahead
from ..node import Node
from .crashes import killed

HOUR = 3600


@contextmanager
def wrong_clocks(stage, offsets):
    stage.record.add("strike", how="clocks", offsets=offsets)
    stage.network.kill(set(offsets))
    try:
        nodes = [Node(stage.network, index) for index in offsets]
        for node in nodes:
            node.environment = clock_ahead(offsets[node.index])
        stage.network.start_directly(nodes)
        yield
        stage.look_for_crashes()
    finally:
        with killed(stage, set(offsets)):
            pass


def demand_work(stage):
    stage.demand_progress()
    if stage.network.settings.epoch:
        stage.demand_handoffs()
        stage.demand_handoffs()  # The first may have been drawn before.
    stage.demand_progress()


def slow_clock(stage):
    """f of the council are down, so that it needs a member whose clock is some seconds slow."""
    council = stage.network.seats()[1]
    victims = stage.tolerable(among=council)
    with wrong_clocks(stage, {stage.rng.choice(sorted(council - victims)): -6}), killed(stage, victims):
        demand_work(stage)


def wild_clocks(stage):
    """t of each committee are a minute, an hour or a day out, either way."""
    offsets = {node: stage.rng.choice([-1, 1]) * stage.rng.choice([50, HOUR, 24 * HOUR]) for node in stage.tolerable()}
    with wrong_clocks(stage, offsets):
        demand_work(stage)
    stage.demand_holders()


def clocks_jump(stage):
    """The whole council is a day ahead for ten seconds, as after a bad time server."""
    with wrong_clocks(stage, dict.fromkeys(stage.network.seats()[1], 24 * HOUR)):
        time.sleep(10)
    demand_work(stage)
