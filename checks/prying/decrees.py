"""Attacks on what a decree makes the log forget. Each returns whether it has read its secret."""

import time

from checker.network import eventually

from .analyst import Analyst
from .differences import OVERALL, amounts, less

SEATED, OTHERS = set(range(4)), set(range(4, 8))


def an_answered_edition_is_dropped(analyst: Analyst) -> bool:
    """The nodes without a seat miss an edition, and the groups go on from what those have."""
    network, pool = analyst.network, analyst.pool
    network.add(len(OTHERS))
    pool.contribute(pool.crowd(30, 20))
    time.sleep(5)
    network.kill(OTHERS)
    [before] = analyst.rows(OVERALL)
    network.kill(SEATED)
    network.run("local", "start", network.home, *OTHERS, timeout=10)
    assert eventually(lambda: network.run("local", "recover", network.home, "--unpledged=0").returncode == 0)
    network.start(SEATED)
    pool.contribute([[late := pool.trip()]])
    return [less(after, before) for after in analyst.rows(OVERALL)] == [amounts(late)]


ATTACKS = [an_answered_edition_is_dropped]
