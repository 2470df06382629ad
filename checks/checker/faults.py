"""The menu of faults. Each strikes, makes the demands that the promises allow, and puts the nodes back.

To add one, write a function of a `Stage` and mark it `@fault`. Stay within what docs/promises.md assumes.
"""

import shutil
from contextlib import contextmanager
from functools import partial

from . import disks, questions
from .clients import WAIT

MENU = {}
NEEDS_EPOCHS = {"replace"}
NEEDS_ROOT = {"fill-t-disks", "fill-too-many-disks"}
# For each kind of `ledgerline-lab corrupt`, what the log may name it for. It must be named for one of those, if any.
OFFENCES = {
    "wrong-product": ["wrong-product"],
    "wrong-proof": ["wrong-product"],
    "wrong-transfer": ["wrong-transfer"],
    "wrong-opening": ["wrong-opening"],
    "bad-parcel": ["bad-parcel"],
    "two-faced": ["two-faced", "wrong-opening"],
    "false-accuser": ["false-complaint"],
    **dict.fromkeys(["forgetful", "braggart", "staller", "dawdler", "mute", "tyrant", "babbler", "loaded-dice"], []),
    **dict.fromkeys(["grudging", "withholder", "garbler", "forger", "stale-gateway", "false-home", "twin"], []),
}
LIARS = [f"corrupt-{kind}" for kind in OFFENCES]


def fault(strike):
    MENU[strike.__name__.replace("_", "-")] = strike
    return strike


def menu(settings):
    """The faults that strike unless others are asked for."""
    left_out = NEEDS_ROOT | set(LIARS) | (set() if settings.epoch else NEEDS_EPOCHS)
    return [name for name in MENU if name not in left_out]


@contextmanager
def killed(stage, nodes):
    stage.record.add("strike", how="kill", nodes=sorted(nodes))
    stage.network.kill(nodes)
    yield
    stage.record.add("strike", how="start", nodes=sorted(nodes))
    stage.network.start(nodes)


@contextmanager
def paused(stage, nodes):
    stage.record.add("strike", how="pause", nodes=sorted(nodes))
    stage.network.pause(nodes)
    try:
        yield
    finally:
        stage.record.add("strike", how="resume", nodes=sorted(nodes))
        stage.network.resume(nodes)


@fault
def kill_one(stage):
    with killed(stage, {stage.rng.choice(sorted(stage.alive()))}):
        stage.linger()


@fault
def kill_t(stage):
    with killed(stage, stage.tolerable()):
        stage.demand_progress()


@fault
def pause_t(stage):
    with paused(stage, stage.tolerable()):
        stage.demand_progress()


@fault
def kill_too_many(stage):
    with killed(stage, stage.too_many()):
        stage.demand_reasons()


@fault
def pause_too_many(stage):
    with paused(stage, stage.too_many()):
        stage.demand_reasons()


@fault
def kill_council_quorum(stage):
    _, council = stage.network.seats()
    with killed(stage, set(stage.rng.sample(sorted(council), (len(council) - 1) // 3 + 1))):
        stage.demand_reasons()


@fault
def kill_all(stage):
    with killed(stage, stage.alive()):
        stage.linger(1)


@fault
def kill_while_recovering(stage):
    for _ in range(4):
        alive = sorted(stage.alive())
        with killed(stage, set(stage.rng.sample(alive, stage.rng.randint(1, len(alive))))):
            stage.linger(0.3)
        stage.linger(1)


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


@fault
def wipe(stage):
    with killed(stage, victims := losers(stage)):
        for node in victims:
            stage.take_disk(node).mkdir()
    demand_recovery(stage, victims)


@fault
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


def spoil(stage, victims, spared):
    with killed(stage, victims):
        for node in sorted(victims):
            files = disks.rot(stage.network.data(node), stage.rng, spared)
            stage.record.add("strike", how="rot", nodes=[node], files=files)
    demand_recovery(stage, victims)


@fault
def rot(stage):
    spoil(stage, losers(stage), spared={"council"})


@fault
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


@fault
def fill_t_disks(stage):
    with full_disks(stage, stage.tolerable()):
        stage.demand_progress()


@fault
def fill_too_many_disks(stage):
    with full_disks(stage, stage.too_many()):
        stage.clients.load(stage.contributions(12), expected=WAIT, timeout=5)
        stage.clients.ask(questions.CENSUS, expected=WAIT, timeout=5)


@fault
def replace(stage):
    """Nodes leave for good, without notice, and as many new ones join."""
    victims = stage.tolerable()
    stage.record.add("strike", how="remove", nodes=sorted(victims))
    stage.network.kill(victims)
    if victims:
        stage.network.local("add", len(victims))
    stage.demand_progress()
    stage.demand_unseated(victims)
    stage.demand_holders()


def corrupt(kind, stage):
    """t of each committee lie, and then come back honest. Those named before are seldom given work."""
    named, nodes = stage.named(), stage.network.nodes()
    unnamed = set.union(*stage.network.seats()[0]) - named
    liars = stage.tolerable(among=unnamed)
    stage.record.add("liars", lie=kind, nodes=[nodes[liar]["id"] for liar in liars], offences=OFFENCES[kind])
    stage.network.corrupt(liars, kind)
    try:
        for _ in range(3):
            stage.demand_progress()
        if OFFENCES[kind]:
            stage.demand_named(liars)
        if stage.network.settings.epoch:
            stage.demand_handoffs()
        stage.demand_progress()
        stage.look_for_crashes()
    finally:
        with killed(stage, liars):
            pass


MENU.update({name: partial(corrupt, kind) for name, kind in zip(LIARS, OFFENCES)})
