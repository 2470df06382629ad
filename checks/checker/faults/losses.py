"""Nodes whose disks are emptied, put back in time, damaged or full."""

import shutil
import signal
from contextlib import contextmanager, suppress

from .. import questions
from ..clients import WAIT
from ..network import send
from ..stage import Stuck
from . import disks
from .crashes import killed


def losers(stage, among=None):
    """Nodes that may lose their disks.

    Nothing public says when a council member has its share of the key back, and the log is lost with f+1 of those
    shares. So no more than f of the council lose their disks in a whole run, though those may do so again and again.
    """
    victims = stage.tolerable(among, ailing=stage.forgetful)
    stage.forgetful |= victims
    return victims


def demand_recovery(stage, victims):
    """With t others down, a job needs the victims' shares. So this does not take the word of `status` for it."""
    stage.demand_holders()
    others = set.union(*stage.network.seats()[0]) - victims
    with killed(stage, stage.tolerable(among=others, ailing=victims)):
        stage.demand_progress()
    stage.demand_holders()


def wipe(stage):
    with killed(stage, victims := losers(stage)):
        for node in victims:
            stage.take_disk(node).mkdir()
    demand_recovery(stage, victims)


def pull_the_plug(stage):
    """Every node dies the moment that receipts arrive, and t of each committee lose their disks. t+1 must have the rest."""
    # Members who sign before they write are always behind. That is recorded as a violation, and the strike shows its cause.
    with suppress(Stuck):
        stage.demand_holders()
    victims, pids = losers(stage), stage.network.pids(everybody := stage.alive())
    stage.clients.load(stage.contributions(12))
    send(pids, signal.SIGKILL)
    with killed(stage, everybody):
        for node in victims:
            stage.take_disk(node).mkdir()
    stage.demand_census(loss="unheld")
    demand_recovery(stage, victims)


def roll_back(stage):
    backups = {node: stage.network.folder / f"backup-{node}" for node in losers(stage)}
    with killed(stage, set(backups)):
        for node, backup in backups.items():
            shutil.copytree(stage.network.data(node), backup)
    stage.demand_progress()
    stage.linger()
    with killed(stage, set(backups)):
        for node, backup in backups.items():
            backup.rename(stage.take_disk(node))
    demand_recovery(stage, set(backups))


def epoch_keys(stage, node):
    return stage.network.data(node).with_name("epoch-keys")


def new_disk(stage):
    """As `wipe`, but the epoch keys go too, as they do for a volunteer who has kept only what the guide says."""
    with killed(stage, victims := losers(stage)):
        for node in victims:
            stage.take_disk(node).mkdir()
            shutil.rmtree(epoch_keys(stage, node))
    demand_recovery(stage, victims)


def old_disk(stage):
    """As `roll_back`, but the epoch keys go back too. With epochs, they are then not those that the seats were drawn with."""
    backups = {node: stage.network.folder / f"backup-{node}" for node in losers(stage)}
    with killed(stage, set(backups)):
        for node, backup in backups.items():
            shutil.copytree(stage.network.data(node), backup / "data")
            shutil.copytree(epoch_keys(stage, node), backup / "epoch-keys")
    stage.demand_progress()
    stage.linger()
    with killed(stage, set(backups)):
        for node, backup in backups.items():
            (backup / "data").rename(stage.take_disk(node))
            shutil.rmtree(epoch_keys(stage, node))
            (backup / "epoch-keys").rename(epoch_keys(stage, node))
            backup.rmdir()
    demand_recovery(stage, set(backups))


def spoil(stage, victims, spared):
    with killed(stage, victims):
        for node in sorted(victims):
            files = disks.rot(stage.network.data(node), stage.rng, spared)
            stage.record.add("strike", how="rot", nodes=[node], files=files)
    demand_recovery(stage, victims)


def rot(stage):
    spoil(stage, losers(stage), spared={"council"})


def rot_council(stage):
    spoil(stage, losers(stage, among=stage.network.seats()[1]), spared=set())


@contextmanager
def full_disks(stage, victims):
    """A node may stop when its disk is full. It must not lie, and must work again when there is room."""
    folders = [stage.network.data(node) for node in victims]
    with killed(stage, victims):
        for folder in folders:
            disks.move_to_small_disk(folder)
    stage.demand_holders()
    stage.record.add("strike", how="fill", nodes=sorted(victims))
    with disks.filled(folders):
        yield
    stopped = {index for index, node in stage.network.nodes().items() if index in victims and not node["running"]}
    stage.record.add("strike", how="start", nodes=sorted(stopped))
    stage.network.start(stopped)
    demand_recovery(stage, victims)
    with killed(stage, victims):
        for folder in folders:
            disks.move_back(folder)


def fill_t_disks(stage):
    with full_disks(stage, stage.tolerable()):
        stage.demand_progress()


def fill_too_many_disks(stage):
    with full_disks(stage, stage.too_many()):
        stage.clients.load(stage.contributions(12), expected=WAIT, timeout=5)
        stage.clients.ask(questions.CENSUS, expected=WAIT, timeout=5)
