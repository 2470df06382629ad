"""With too many down only a new committee may give receipts, and every such fault gets a strike in which none sat."""

from contextlib import contextmanager
from types import SimpleNamespace

import pytest

from checker import record
from checker.network import Settings, Sitting
from checker.stage import STRIKES, Stage, Stuck, uploads_of_successors


def strike_until_still(path, reseatings):
    """Another committee takes its seat in each of the first few strikes."""
    strikes = []
    network = SimpleNamespace(settings=Settings())
    network.sitting = lambda **_: Sitting(1, {0: min(len(strikes), reseatings)}, {0: 5})
    stage = Stage(network, SimpleNamespace(record=record.Record(path)), None)
    stage.try_progress = stage.demand_holders = lambda *_: None

    @contextmanager
    def strike():
        began = stage.record.now()
        yield
        strikes.append((began, stage.record.now()))

    stage.standstill(strike)
    return strikes


@pytest.mark.parametrize("reseatings", [0, 2])
def test_only_the_strike_in_which_no_committee_was_seated_is_a_standstill(reseatings, tmp_path):
    began, ended = strike_until_still(tmp_path / "record", reseatings)[-1]
    *repeated, standstill = record.read(tmp_path / "record")
    assert [it["kind"] for it in [*repeated, standstill]] == ["reseated"] * reseatings + ["standstill"]
    assert began <= standstill["began"] <= standstill["at"] <= ended


def test_a_fault_that_never_holds_the_committees_still_fails_the_run(tmp_path):
    with pytest.raises(Stuck):
        strike_until_still(tmp_path / "record", STRIKES)
    assert record.read(tmp_path / "record")[-1]["kind"] == "stall"


def test_what_a_committee_is_seen_to_have_saved_is_never_put_down_to_a_successor():
    seen = [
        Sitting(10, {0: 1, 1: 1}, {0: 5, 1: 7}),
        Sitting(40, {0: 2, 1: 1}, {0: 9, 1: 11}),
        Sitting(20, {0: 1, 1: 1}, {0: 6, 1: 8}),
        Sitting(5, {0: 0, 1: 1}, {0: 2, 1: 2}),
    ]
    assert uploads_of_successors(seen) == [(10, 0), (20, 0), (40, 3)]
