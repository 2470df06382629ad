"""Members that lie, by way of `ledgerline-lab corrupt`."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..network import GRACE, eventually
from ..questions import Query
from ..stage import Stage
from .crashes import kill_while_recovering, killed

# These lie only on the council.
COUNCILLORS = ["equivocator", "censor", "bad-proposer", "idler", "stuffer", "sly-stuffer"]
# A needle lies in one value of a million unless told otherwise, and a soak's jobs are small.
OPTIONS = {"needle": ["--every=20000"]}
# For each kind of `ledgerline-lab corrupt`, what the log may name it for. It must be named for one of those, if any.
OFFENCES = {
    "wrong-product": ["wrong-product"],
    "wrong-proof": ["wrong-product"],
    "wrong-transfer": ["wrong-transfer"],
    "wrong-opening": ["wrong-opening"],
    "bad-parcel": ["bad-parcel"],
    "garbler": ["bad-parcel"],
    "scribbler": ["bad-note"],
    "deserter": ["wrong-product", "wrong-transfer"],
    "two-faced": ["two-faced", "wrong-opening"],
    "false-accuser": ["false-complaint"],
    "needle": ["wrong-product", "wrong-transfer", "wrong-opening"],
    "last-word": ["wrong-opening"],
    "colluder": ["wrong-opening", "wrong-transfer", "wrong-product"],
    "equivocator": ["two-faced"],
    "stuffer": ["rubbish"],
    **dict.fromkeys(["usurper", "shirker", "censor", "bad-proposer", "idler", "sly-stuffer"], []),
    **dict.fromkeys(["forgetful", "braggart", "staller", "dawdler", "mute", "tyrant", "babbler", "loaded-dice"], []),
    **dict.fromkeys(["grudging", "withholder", "forger", "stale-gateway", "false-home", "twin"], []),
}
# This one spoils a dealing of made-up values. If its victim's complaint comes late, the others find those values wrong.
BESIDES = {"bad-parcel": ["wrong-transfer", "wrong-product"]}
# This one leaves evidence only if both its faces get to propose, so it may go unnamed.
ELUSIVE = {"equivocator"}
MEDIANS = Query([["median", "hourly_pay"]], [["hour", "hour(started_at)"]], group_by="GROUP BY 1")


@contextmanager
def lying(stage, *kinds):
    """t of each committee lie, in these kinds by turns, and then come back honest. Those named before are seldom given work."""
    network = stage.network
    named = stage.named()
    if not network.settings.epoch:
        # The draw that replaces the named could seat t+1 liars together, so let it come first. If nodes are short, none does.
        eventually(lambda: not named & set.union(*network.drawn()), patience=1.5 * GRACE)
    nodes, (committees, council) = network.nodes(), network.seats()
    unnamed = [committee - named for committee in committees]
    # While epochs turn only t may lie in all, and they do most harm together.
    among = max(unnamed, key=len) if network.settings.epoch else set.union(*unnamed)
    # Any number of a new committee may crash, but no more than t may lie.
    liars = stage.tolerable(among=council if set(kinds) & set(COUNCILLORS) else among, drawn=network.drawn())
    parts = {kind: set(sorted(liars)[turn :: len(kinds)]) for turn, kind in enumerate(kinds)}
    for kind, some in parts.items():
        guilt = {"offences": OFFENCES[kind], "besides": BESIDES.get(kind, [])}
        stage.record.add("liars", lie=kind, nodes=[nodes[liar]["id"] for liar in some], **guilt, position=network.status()["position"])
    try:
        for kind, some in parts.items():
            network.corrupt(some, liars, kind, *OPTIONS.get(kind, []))
        yield parts
        stage.look_for_crashes()
    finally:
        with killed(stage, liars):
            stage.record.add("repented", nodes=[nodes[liar]["id"] for liar in liars])
    replace_the_named(stage)


def replace_the_named(stage: Stage) -> None:
    """Adds just enough nodes for 2t+1 to be unnamed. With fewer, P61 forbids the receipts for repeats that the run demands."""
    if (count := 2 * stage.network.t + 1 - len(stage.alive() - stage.named())) > 0:
        stage.record.add("strike", how="add", count=count)
        stage.network.add(count)


@contextmanager
def watching_verdicts(stage):
    """Records until when each node was still seen unnamed. The log must be left running meanwhile."""
    stop, began, unnamed = threading.Event(), stage.record.now(), {}
    ids = [node["id"] for node in stage.network.nodes().values()]

    def watch():
        while not stop.wait(1):
            asked = stage.record.now()
            named = {verdict["node"] for verdict in stage.network.lines("verdicts")}
            unnamed.update({id: asked for id in ids if id not in named})

    with ThreadPoolExecutor(1) as pool:
        watcher = pool.submit(watch)
        try:
            yield
        finally:
            stop.set()
            watcher.result()
            stage.record.add("watch", began=began, unnamed=unnamed)


def demand_justice(stage, liars):
    for _ in range(3):
        stage.demand_progress()
    for kind in filter(OFFENCES.get, liars.keys() - ELUSIVE):
        stage.demand_named(liars[kind])
    if stage.network.settings.epoch:
        stage.demand_handoffs()
    stage.demand_progress()


def corrupt(kind, stage):
    with watching_verdicts(stage), lying(stage, kind) as liars:
        demand_justice(stage, liars)


def two_lies(stage):
    """One kind of liar that leaves evidence, and any other, at once. This needs committees of 7 or more."""
    # A deserter lies only where vectors are long.
    kinds = [kind for kind in OFFENCES if kind not in [*COUNCILLORS, "deserter"]]
    first = stage.rng.choice([kind for kind in kinds if OFFENCES[kind]])
    with watching_verdicts(stage), lying(stage, first, stage.rng.choice([kind for kind in kinds if kind != first])) as liars:
        demand_justice(stage, liars)


def crash_amid(kind, stage):
    """Any number of honest nodes crash, again and again, while the liars stay up and may outnumber those left."""
    with lying(stage, kind) as liars:
        kill_while_recovering(stage, spared=liars[kind])
        with killed(stage, stage.tolerable(among=stage.alive() - liars[kind])):
            stage.try_progress()
        demand_justice(stage, liars)


def bulk_amid(kind, stage):
    """A liar's first work has vectors long enough to go through kings: large uploads, and medians of them."""
    uploads = [stage.contributions(12, most_trips=800) for _ in range(2)]
    stage.clients.load(uploads[0])
    with watching_verdicts(stage), lying(stage, kind) as liars, ThreadPoolExecutor(2) as pool:
        for running in [pool.submit(stage.clients.ask, MEDIANS), pool.submit(stage.clients.load, uploads[1])]:
            running.result()
        demand_justice(stage, liars)


def flood(stage):
    """Outsiders, a driver, an analyst and a node all abuse the network at once, and others must still be served."""
    command = [stage.network.lab, "flood", stage.network.home, "--json"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as flooder:
        until = stage.record.now() + 20
        while stage.record.now() < until:
            stage.demand_progress()
        if flooder.poll() is not None:
            stage.record.add("coverage", found=[f"the flood ended early, with {flooder.returncode}"])
        stage.record.add("strike", how="flood", said=flooder.communicate()[0])
    stage.demand_progress()
