"""A council that loses its key, or comes back from old disks."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from .. import publicity
from ..clients import EITHER
from ..inspection import fields
from ..network import eventually, send
from ..questions import CENSUS
from ..stage import Stuck
from .crashes import killed

# How long the log must have stood still before the groups may decree.
STILL = 11


def decree(stage):
    """Every node dies as receipts arrive, and the council's files are lost. The groups decree with some silent, and some on old disks."""
    backups = back_up(stage, stage.tolerable())
    stage.demand_progress()
    pids, seats = stage.network.pids(stage.alive()), stage.network.seats()
    stage.clients.load(stage.contributions(12))
    send(pids, signal.SIGKILL)
    replace_council(stage, backups, *seats)


def decree_unseen(stage):
    """As `decree`, but the committees die after they have signed for some uploads, and before they see the block."""
    network, council = stage.network, set_council_apart(stage)
    backups = back_up(stage, stage.tolerable())
    stage.demand_progress()
    seats = network.seats()
    with ThreadPoolExecutor(1) as pool:
        network.pause(council)
        loading = pool.submit(stage.clients.load, stage.contributions(12), expected=EITHER, timeout=12)
        time.sleep(2)
        network.kill(stage.alive())
        network.resume(council)
        loading.result()
    replace_council(stage, backups, *seats)


def old_council(stage):
    """After a general outage a quorum of the council starts first: all on old disks, but one that was off since those were made."""
    network, council = stage.network, set_council_apart(stage)
    early, *restored = stage.rng.sample(sorted(council), len(council) - (len(council) - 1) // 3)
    network.kill({early, *restored})
    backups = back_up(stage, set(restored))
    stage.demand_progress()
    with killed(stage, set(network.nodes()) - network.gone - {early, *restored}):
        network.kill(set(restored))
        restore(stage, backups)
        network.start({early, *restored})
        time.sleep(10)
    demand_one_log(stage)


def set_council_apart(stage):
    """Has the council's members give up their shares, so that neither body knows what the other has seen."""
    network = stage.network
    committees, council = network.seats()
    if council & set.union(*committees):
        network.add(len(council))
        stage.demand_command("local", "leave", network.home, *sorted(council), "--shares-only")
    stage.demand_holders()
    return council


def back_up(stage, nodes):
    backups = {node: stage.network.folder / f"backup-{node}" for node in nodes}
    with killed(stage, nodes):
        for node, backup in backups.items():
            shutil.copytree(stage.network.data(node), backup)
    return backups


def restore(stage, backups):
    stage.record.add("strike", how="restore", nodes=sorted(backups))
    for node, backup in backups.items():
        backup.rename(stage.take_disk(node))


def replace_council(stage, backups, committees, council):
    """Up to t of each committee stay silent until the decree is made. Any of the old council that does has kept its key."""
    network = stage.network
    network.kill(everybody := set(network.nodes()) - network.gone)
    restore(stage, backups)
    silent, f = set(), (len(council) - 1) // 3
    limits = [(committee, network.t) for committee in committees] + [(council, f), (everybody, len(everybody) - len(council))]
    for node in stage.rng.sample(sorted(everybody), len(everybody)):
        if all(len(body & silent) < most for body, most in limits if node in body):
            silent.add(node)
    for node in council - silent:
        for part in ["council"] + ["log"] * (node not in set.union(*committees)):
            shutil.rmtree(network.data(node) / part, ignore_errors=True)
    stage.record.add("strike", how="decree", council=sorted(council), silent=sorted(silent))
    network.start(everybody - silent)
    time.sleep(STILL)
    stage.demand_command("local", "recover", network.home)
    network.start(silent)
    demand_one_log(stage)


def demand_one_log(stage):
    """A newcomer must find the last census, whichever node it asks first."""
    network = stage.network
    # A client that has seen a dropped block may believe nobody, so the first census is asked by one that has seen none.
    analyst = publicity.stranger(network, f"analyst-{stage.record.now()}")
    shutil.copytree(network.home / "keys", analyst / "keys")
    if not stage.clients.ask(CENSUS, home=analyst):
        raise Stuck
    stage.demand_progress()
    stage.demand_holders()
    nodes = [node for index, node in network.nodes().items() if index not in network.gone]
    answer = network.lines(*CENSUS.arguments())[-1]

    def is_astray(node):
        home = publicity.stranger(network, f"newcomer-{stage.record.now()}")
        (home / "hints").write_text(f"{node['id']}@{node['address']}\n")
        lines = network.run("result", answer["job"], home=home, timeout=10).stdout.splitlines()
        shutil.rmtree(home)
        return answer not in map(fields, lines)

    if not eventually(lambda: not any(map(is_astray, nodes))):
        astray = [node["index"] for node in nodes if is_astray(node)]
        stage.record.add("fork", found=[f"newcomers who ask the nodes {astray} do not get the last census"])
        raise Stuck
