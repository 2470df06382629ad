"""The list of cities grows, while uploads and jobs that know only the shorter one are under way."""

from ..questions import Query, Regression
from ..trips import Contribution
from .crashes import kill_while_recovering, killed

BY_CITY = Query([["count", "*"], ["median", "hourly_pay"]], [["city", "city"]], group_by="GROUP BY city")


def add_city(stage):
    """t of each committee miss the news, and all crash after it. The new city's trips count, and old answers stay."""
    network, clients = stage.network, stage.clients
    clients.ask(BY_CITY)
    before = network.status()
    # It sorts before the founding cities, so it becomes a factor's reference though its place is the last.
    city = f"added-{len(before['cities'])}"
    with killed(stage, stage.tolerable()):
        groups = sorted(network.home.glob("keys/group-*.key"))
        for key in groups[: len(groups) // 2 + 1]:
            stage.demand_command("group", "--key", key, "add-cities", city, network.folder / f"{city}.petition")
        stage.record.add("city", name=city, after=before["position"], by=network.status()["position"])
        clients.load(moved(stage.contributions(12), city))
    kill_while_recovering(stage)
    clients.load(moved(stage.contributions(12), city))
    earlier = [version for _, version in clients.answered if version <= before["position"]]
    for version in [None, max(earlier)]:
        for question in [BY_CITY, Query([["count", "*"]], where=f"city = '{city}'"), Regression("tip_cents", ["city"])]:
            clients.ask(question, version)
    stage.demand_progress()


def moved(contributions, city):
    """Each driver's first trip is in that city, and the rest stay where they were."""
    return [Contribution(driver, [first._replace(city=city), *rest]) for driver, (first, *rest) in contributions]
