"""What an ordeal's record shows of the archive. The other checks judge the answers, which it must not change."""

from collections import Counter
from collections.abc import Iterator, Mapping

from ..commands import Entry


def has_destroyed(earlier: Entry, later: Entry) -> bool:
    """Whether every partition had retired rows at one status, and has since been handed over without their shares."""
    handoffs = {it["id"]: it["handoffs"] for it in later["partitions"]}
    # A handoff that was under way may have begun with them.
    return all(it["archived_rows"] and handoffs[it["id"]] > it["handoffs"] + 1 for it in earlier["partitions"])


class Retirements:
    """By when the uploads up to each position were retired in every partition, going by what `status` has said."""

    def __init__(self, statuses: list[Entry]):
        self.statuses, self.known = statuses, list(self._sightings(statuses))

    @staticmethod
    def _sightings(statuses: list[Entry]) -> Iterator[tuple[float, int]]:
        behind = 0
        for status in statuses:
            while behind < len(statuses) and Retirements._covers(status, statuses[behind]):
                yield status["at"], statuses[behind]["position"]
                behind += 1

    @staticmethod
    def _covers(status: Entry, earlier: Entry) -> bool:
        retired, saved = status["partitions"], earlier["partitions"]
        if len(retired) != len(saved):  # A split has divided the rows, so only all of them can be compared.
            return min(it["archived_rows"] for it in retired) >= max(it["padded_rows"] for it in saved) / 2
        return all(now["archived_rows"] >= then["padded_rows"] for now, then in zip(retired, saved, strict=True))

    def had(self, position: float, when: float) -> bool:
        return any(at <= when and position <= through for at, through in self.known)

    @property
    def has_destroyed_shares(self) -> bool:
        return any(has_destroyed(it, self.statuses[-1]) for it in self.statuses)


def coverage(of: Mapping[str, list[Entry]], position: Mapping[tuple[int, int], int]) -> Counter[str]:
    """How often clients met retired trips. `position` has where each trip was saved, by era and number."""
    retirements, counts, first = Retirements(of["status"]), Counter[str](), dict[tuple[str, int], int]()
    for load in of["load"]:
        receipts = {line["driver_id"] for line in load["lines"] if "position" in line}
        for name, era, numbers in (it for it in load["sent"] if it[0] in receipts):
            saved = min(position[era, number] for number in numbers)
            first[name, era] = min(saved, first.get((name, era), saved))
            is_retired = retirements.had(saved, load["began"])
            counts["retired trips sent again"] += is_retired
            counts["retired trips sent from a new phone"] += is_retired and load.get("is_new_phone", False)
    withdrawn = ((first.get((it["driver"], it["era"])), it["began"]) for it in of["exclusion"])
    counts["retired trips withdrawn"] = sum(saved is not None and retirements.had(saved, at) for saved, at in withdrawn)
    answered = (it for it in of["ask"] if it["exit"] == 0)
    counts["retired trips in an answer"] = sum(retirements.had(0, it["began"]) for it in answered)
    counts["retired rows"] = sum(it["archived_rows"] for last in of["status"][-1:] for it in last["partitions"])
    counts["retired rows whose shares were destroyed"] = retirements.has_destroyed_shares
    return counts
