"""The cases in which rows are retired. Epochs are as long as usual, so members leave to bring handoffs about."""

import random
import time
from collections.abc import Callable

from ..network import PATIENCE
from ..node import Node
from .cases import approved, case, contribute, event, need
from .rounds import Ordeal

Verdict = tuple[bool, str]
ARCHIVING = "--indexed-rows 512 --drivers 60"


def wait(run: Ordeal, what: str, holds: Callable[[dict], object]) -> dict:
    need(run.demand("P141", what, lambda _: (now := run.look()) and holds(now)), f"never: {what}")
    return run.status


def await_whole(run: Ordeal) -> None:
    def is_whole(now: dict) -> bool:
        return run.is_whole() and not any(it["incoming"] or it["outgoing"] for it in now["partitions"])

    wait(run, "every partition is at rest with n holders", is_whole)


def await_unseated(run: Ordeal, gone: Node) -> None:
    wait(run, "the council does without one that is gone", lambda now: gone.id not in now["council"])


def members(run: Ordeal) -> list[Node]:
    return [it for it in run.nodes if it.id in run.status["partitions"][0]["members"]]


def destroy(run: Ordeal, node: Node) -> None:
    with run.down([node]):
        node.is_gone = True
        node.erase("data", "epoch-keys")


def hand_over(run: Ordeal) -> None:
    """One of the first partition's members leaves, and a newcomer joins."""
    run.add(1)
    await_whole(run)
    leaver = members(run)[0]
    out = run.operate("leave", "local", "leave", run.network.home, leaver.index, timeout=PATIENCE)
    need(out["exit"] == 0, out["stderr"])
    destroy(run, leaver)
    await_whole(run)


def retire(run: Ordeal, rng: random.Random) -> None:
    """Leaves some of the first partition's rows in the archive alone."""
    for _ in range(8):
        contribute(run, rng, 6, 20)
    wait(run, "objects are confirmed", lambda now: (now["partitions"][0]["archive"] or {}).get("objects", 0) >= 2)
    hand_over(run)
    wait(run, "rows are retired", lambda now: now["partitions"][0]["archived_rows"])
    hand_over(run)


def all_are_counted(run: Ordeal, rng: random.Random) -> Verdict:
    contribute(run, rng, 12, 1)
    out = approved(run)
    counted = (event(out, "done") or {"rows": [[None]]})["rows"][0][0]
    return counted == len(
        run.trips
    ), f"a census exits with {out['exit']}, and counts {counted} of {len(run.trips)} trips"


@case(nodes=5, options=ARCHIVING)
def roster_replaced(run: Ordeal, rng: random.Random) -> Verdict:
    """P2: every node vanishes in turn, each once a newcomer has joined and every partition has n holders again."""
    retire(run, rng)
    for node in [it for it in run.nodes if not it.is_gone]:
        run.add(1)
        destroy(run, node)
        await_unseated(run, node)
        await_whole(run)
    return all_are_counted(run, rng)


@case(nodes=22, options=ARCHIVING)
def disks_wiped_in_turn(run: Ordeal, rng: random.Random) -> Verdict:
    """P2, P11: the nodes outside one committee lose their fragments in turn, while all partitions have n holders."""
    retire(run, rng)
    for node in [it for it in run.nodes if not it.is_gone and it not in members(run)]:
        with run.down([node]):
            node.erase("data/fragments")
        time.sleep(3)
        await_whole(run)
    return all_are_counted(run, rng)
