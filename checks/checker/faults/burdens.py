"""No node fails, but the work is heavy."""

import threading
from concurrent.futures import ThreadPoolExecutor

from ..inspection import fields
from ..network import PATIENCE, eventually, seconds
from ..questions import Query
from ..stage import Stuck
from .losses import pull_the_plug

TIPS = Query([["median", "tip_cents"]], [["city", "city"]], group_by="GROUP BY city")
PAY = Query([["median", "hourly_pay"]], [["city", "city"]], group_by="GROUP BY city")
QUARTILES = """SELECT city, date_trunc('week', started_at), platform, quantile_disc(hourly_pay, [0.25, 0.5, 0.75]) FROM trips
    WHERE started_at >= '2020-01-01' AND started_at < '2026-01-01' GROUP BY ALL"""
EPOCHS = 6


def load(stage, trips):
    """About so many, from drivers who have up to 500."""
    for _ in range(trips // 5000):
        if not stage.clients.load(stage.contributions(20, most_trips=500)):
            raise Stuck


def bulk(stage):
    """A median of a column that has no index, whose steps take some seconds each on a home link."""
    load(stage, 30_000)
    if not stage.clients.ask(TIPS):
        raise Stuck


def full_size(stage):
    """As many trips as a partition has among 800 nodes. They must be answered for, and outlive a crash and t disks."""
    load(stage, 730_000)
    if not stage.clients.ask(PAY):
        raise Stuck
    pull_the_plug(stage)


def wide_question(stage):
    """Thousands of cells. It may be slow or refused, and is judged by the nodes' memory and by the work that follows it."""
    load(stage, 100_000)
    done = stage.network.run("query", QUARTILES, timeout=600)
    stage.record.add("strike", how="ask", exit=done.returncode, stderr=done.stderr)
    stage.look_for_crashes()
    if done.returncode == 4:
        stage.network.run("cancel", fields(done.stdout.splitlines()[0])["job"])
    stage.demand_progress()


def queue(stage):
    """Jobs never stop waiting, and every partition must still be handed over in every epoch."""
    network, stop, seen = stage.network, threading.Event(), {}

    def ask():
        while not stop.is_set() and stage.clients.ask(TIPS):
            pass

    def has_seen_enough():
        status = network.status()
        seen.setdefault(status["epoch"], {partition["id"]: partition["handoffs"] for partition in status["partitions"]})
        return len(seen) > EPOCHS + 1

    load(stage, 10_000)
    with ThreadPoolExecutor(8) as pool:
        analysts = [pool.submit(ask) for _ in range(8)]
        try:
            has_turned = eventually(has_seen_enough, PATIENCE + EPOCHS * seconds(network.settings.epoch))
        finally:
            stop.set()
    for analyst in analysts:
        analyst.result()
    epochs = sorted(seen)[1:]  # The first was not seen from its start.
    missed = [(epoch, id) for epoch, after in zip(epochs, epochs[1:]) for id, count in seen[epoch].items() if seen[after].get(id) == count]
    found = [f"partition {id} was not handed over in epoch {epoch}" for epoch, id in missed]
    stage.record.add("handoffs", found=found + [f"only the epochs {sorted(seen)} came"] * (not has_turned))
