"""Nodes that stop, and come back with their disks."""

from contextlib import contextmanager

from .. import questions
from ..clients import REFUSE
from ..network import GRACE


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


def kill_one(stage):
    with killed(stage, {stage.rng.choice(sorted(stage.alive()))}):
        stage.linger()


def kill_t(stage):
    with killed(stage, stage.tolerable()):
        stage.demand_progress()


def pause_t(stage):
    with paused(stage, stage.tolerable()):
        stage.demand_progress()


def kill_too_many(stage):
    stage.demand_reasons(lambda: killed(stage, stage.too_many()))


def pause_too_many(stage):
    stage.demand_reasons(lambda: paused(stage, stage.too_many()))


def kill_council_quorum(stage):
    _, council = stage.network.seats()
    stage.demand_reasons(lambda: killed(stage, set(stage.rng.sample(sorted(council), (len(council) - 1) // 3 + 1))))


def kill_all(stage):
    with killed(stage, stage.alive()):
        stage.linger(1)


def kill_while_recovering(stage, spared=frozenset()):
    for _ in range(4):
        alive = sorted(stage.alive() - spared)
        with killed(stage, set(stage.rng.sample(alive, stage.rng.randint(1, len(alive))))):
            stage.linger(0.3)
        stage.linger(1)


def storm(stage):
    """t of every committee at once, even while epochs turn, and for long enough to be replaced."""
    with killed(stage, stage.tolerable(across_draws=False)):
        until = stage.record.now() + 1.5 * GRACE
        while stage.record.now() < until:
            stage.demand_progress()
    stage.demand_holders()


def strand(stage):
    """All but t of one committee stop, and the log goes on. Jobs must be refused until they are back. This needs no epochs."""
    stage.demand_progress()
    stage.demand_holders()
    committees, council = stage.network.seats()
    choices = [set(sorted(members, key=council.__contains__)[: -stage.network.t]) for members in committees]
    victims = min(choices, key=lambda victims: len(victims & council))
    if len(victims & council) > (len(council) - 1) // 3:
        stage.record.add("coverage", found=["every committee has too many of the council, so the run needs more nodes"])
        return
    with killed(stage, victims):
        stage.clients.ask(questions.CENSUS, expected=REFUSE)
    stage.demand_holders()
    stage.demand_progress()
