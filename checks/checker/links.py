"""Links that drop their packets or are narrow, by nftables, in a network namespace that the run has to itself.

All nodes share an address. So a connection's far end is known by its port, and its near end by the Unix group of the
process that opened it.
"""

import ctypes
import itertools
import os
import re
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager

CLONE_NEWNET = 0x40000000
# Unix groups. Node i has NODES + i.
OPERATOR, CLIENTS, NODES = 60998, 60999, 61000
NODE_GROUPS = range(NODES, NODES + 300)

_chains = itertools.count()


def as_group(group: int) -> int | None:
    """Only root can take a group, and only root can cut a link."""
    return group if os.geteuid() == 0 else None


def nft(script: str) -> str:
    return subprocess.check_output(["nft", "-f", "-"], input=script + "\n", text=True)


def add_chain(name: str, hook: str, rules: list[str]) -> None:
    header = f"add chain inet links {name} {{ type filter hook {hook} priority 0; }}"
    nft("\n".join(["add table inet links", header, *(f"add rule inet links {name} {rule}" for rule in rules)]))


def isolate() -> None:
    """Call this before any thread or node starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise RuntimeError(f"a network namespace needs root: {os.strerror(ctypes.get_errno())}")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # A connection is marked with its opener's group, since its later packets may have no process behind them.
    marks = ", ".join(f"{group} : {group}" for group in [CLIENTS, *NODE_GROUPS])
    add_chain("marks", "output", [f"ct state new ct mark set meta skgid map {{ {marks} }}"])


@contextmanager
def dropping(matches: list[str]) -> Iterator[Callable[[], int]]:
    """Silently drops the packets that match. Yields what counts them."""
    chain = f"cut{next(_chains)}"
    add_chain(chain, "input", [f"meta l4proto tcp {match} counter drop" for match in matches])
    try:
        yield lambda: sum(map(int, re.findall(r"packets (\d+)", nft(f"list chain inet links {chain}"))))
    finally:
        nft(f"flush chain inet links {chain}\ndelete chain inet links {chain}")


def narrow(mbit: int) -> None:
    """Caps each node's uplink without telling it. What it sends waits in the kernel, as behind a home router."""
    script = ["qdisc add dev lo root handle 1: htb"]
    for group in NODE_GROUPS:
        script.append(f"class add dev lo parent 1: classid 1:{group:x} htb rate {mbit}mbit burst 80k quantum 65536")
        script.append(f"qdisc add dev lo parent 1:{group:x} bfifo limit 1m")
    subprocess.run(["tc", "-batch", "-"], input="\n".join(script) + "\n", text=True, check=True)
    classes = ", ".join(f"{group} : 1:{group:x}" for group in NODE_GROUPS)
    nft(f"add rule inet links marks meta priority set meta skgid map {{ {classes} }}")


def narrowed_bytes() -> int:
    listed = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    return sum(map(int, re.findall(r"Sent (\d+) bytes", listed)))
