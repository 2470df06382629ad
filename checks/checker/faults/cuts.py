"""Links that silently drop their packets, by nftables, in a network namespace that the run has to itself.

All nodes share an address. So a connection's far end is known by its port, and its near end by the Unix group of the
process that opened it: the nodes on the island are first restarted under a group of their own.
"""

import ctypes
import itertools
import json
import os
import subprocess
import tomllib
from contextlib import contextmanager

from .crashes import killed

CLONE_NEWNET = 0x40000000
CLIENTS = 61000  # the clients' group
ISLANDS = itertools.count(CLIENTS + 1)
# A connection is marked with its opener's group, since its later packets may have no process behind them.
MARKS = f"""
    table inet links {{
        chain marks {{ type filter hook output priority -1; }}
        chain cuts {{ type filter hook output priority 0; }}
    }}
    add rule inet links marks ct state new meta skgid {CLIENTS} ct mark set {CLIENTS}
"""


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def isolate():
    """Call this before any thread or node starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise SystemExit(f"cutting links needs root: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    nft(MARKS)


def ports(network, indexes):
    configs = [tomllib.loads((network.data(index).parent / "config.toml").read_text()) for index in indexes]
    found = [port for c in configs for port in [c["address"].rpartition(":")[2], *c.get("council_ports", [])]]
    return "{ " + ", ".join(map(str, found)) + " }"


@contextmanager
def cut(stage, island, outward="", inward="", clients_cross=False):
    """Drops packets between the mainland and the island.

    `outward` and `inward` narrow that on the connections that the island opens, and those that it accepts. None spares them.
    """
    group = next(ISLANDS)
    nft(f"add rule inet links marks ct state new meta skgid {group} ct mark set {group}")
    with killed(stage, island, group=group):
        pass
    stage.clients.group = CLIENTS
    stage.demand_progress()
    stage.demand_holders()
    there, spared = ports(stage.network, island), f"{{ {group}, {CLIENTS if clients_cross else group} }}"
    rules = {
        f"ct mark {group} ct original proto-dst != {there}": outward,
        f"ct mark != {spared} ct original proto-dst {there}": inward,
    }
    rules = [f"{match} {only}" for match, only in rules.items() if only is not None]
    nft("\n".join(f"add rule inet links cuts meta l4proto tcp {rule} counter drop" for rule in rules))
    stage.record.add("strike", how="cut", nodes=sorted(island), rules=rules)
    try:
        yield
    finally:
        stage.record.add("strike", how="heal", nodes=sorted(island), dropped=dropped())
        nft("flush chain inet links cuts")
    stage.demand_progress()
    stage.demand_holders()


def dropped():
    listed = subprocess.run(["nft", "--json", "list", "chain", "inet", "links", "cuts"], capture_output=True, check=True)
    rules = [item["rule"] for item in json.loads(listed.stdout)["nftables"] if "rule" in item]
    return sum(part["counter"]["packets"] for rule in rules for part in rule["expr"] if "counter" in part)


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
    with cut(stage, stage.too_many()):
        stage.demand_reasons()


def split_in_two(stage):
    """Neither side has 2t+1 of any committee, and clients reach both."""
    with cut(stage, stage.too_many(), clients_cross=True), stage.standstill():
        stage.try_progress()
