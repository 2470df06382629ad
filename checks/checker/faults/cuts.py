"""Links that silently drop their packets."""

from contextlib import contextmanager

from .. import links
from ..node import Node


@contextmanager
def cut(stage, island, outward="", inward="", clients_cross=False):
    """Drops packets between the mainland and the island.

    `outward` and `inward` narrow that on the connections that the island opens, and those that it accepts. None spares them.
    """
    nodes = [Node(stage.network, index) for index in island]
    stage.network.kill(island)
    stage.network.start_directly(nodes)  # Its connections are known by their Unix groups.
    stage.clients.group = links.CLIENTS
    stage.demand_progress()
    stage.demand_holders()
    groups, there = {links.NODES + index for index in island}, {port for node in nodes for port in node.ports}
    spared = groups | {links.CLIENTS} if clients_cross else groups
    rules = {
        f"ct mark {groups} ct original proto-dst != {there}": outward,
        f"ct mark != {spared} ct original proto-dst {there}": inward,
    }
    rules = [f"{match} {only}" for match, only in rules.items() if only is not None]
    with links.dropping(rules) as dropped:
        stage.record.add("strike", how="cut", nodes=sorted(island), rules=rules)
        try:
            yield
        finally:
            stage.record.add("strike", how="heal", nodes=sorted(island), dropped=dropped())
    stage.demand_progress()
    stage.demand_holders()


def cut_t(stage, **how):
    with cut(stage, stage.tolerable(), **how):
        stage.demand_progress()
        stage.linger(5)
        stage.demand_progress()


def cut_t_outward(stage):
    """They can be called, and cannot call."""
    cut_t(stage, inward=None)


def cut_t_inward(stage):
    """They can call, and cannot be called, as behind a router that has lost its forwarding."""
    cut_t(stage, outward=None)


def mute_t(stage):
    """They hear what is sent to them, and no packet of theirs gets out."""
    cut_t(stage, outward="ct direction original", inward="ct direction reply")


def cut_too_many(stage):
    stage.demand_reasons(lambda: cut(stage, stage.too_many()))


def split_in_two(stage):
    """Neither side has 2t+1 of any committee, and clients reach both."""
    stage.standstill(lambda: cut(stage, stage.too_many(), clients_cross=True))
