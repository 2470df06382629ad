"""Drivers take their trips back, and the groups revoke one, while others contribute and ask."""

from ..trips import Contribution
from .crashes import kill_while_recovering, killed


def withdraw(stage):
    """t of each committee miss the news, and all crash after it. A corrected file counts, and what it replaces does not."""
    sent = stage.contributions(12)
    stage.clients.load(sent)
    stage.demand_census()
    leaver, (corrector, (wrong, *rest)), revoked = sent[:3]
    with killed(stage, stage.tolerable()):
        exclude(stage, leaver.driver, "driver")
        exclude(stage, corrector, "driver")
        exclude(stage, revoked.driver, "groups")
        stage.demand_census()
        stage.clients.load([Contribution(corrector, [wrong._replace(tip_cents=wrong.tip_cents // 2), *rest])])
    kill_while_recovering(stage)
    if stage.network.settings.epoch:
        stage.demand_handoffs()
    stage.demand_progress()


def withdraw_and_resend(stage):
    """Enough drivers withdraw for it to take effect, and send the same files again, which must not count as new."""
    sent = stage.contributions(max(1, stage.network.settings.version_gap))
    stage.clients.load(sent)
    stage.demand_census()
    with killed(stage, stage.tolerable()):
        for contribution in sent:
            exclude(stage, contribution.driver, "driver")
        stage.clients.load(sent)
    stage.demand_progress()


def exclude(stage, driver, by):
    network = stage.network
    before = {"after": network.status()["position"], "tenures": network.tenures(), "began": stage.record.now()}
    if by == "driver":
        stage.demand_command("withdraw", f"--driver-id={driver}")
    else:
        groups = sorted(network.home.glob("keys/group-*.key"))
        target = f"--driver={stage.clients.pseudonyms[driver]}", network.folder / f"{driver}.petition"
        for key in groups[: len(groups) // 2 + 1]:
            stage.demand_command("group", "--key", key, "exclude", *target)
    stage.record.add("exclusion", driver=driver, by=by, **before, until=network.status()["position"])
