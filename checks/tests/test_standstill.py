"""A standstill is held against receipts only if the same committees sat throughout, and every such fault gets one."""

from contextlib import contextmanager
from types import SimpleNamespace

import pytest

from checker import record
from checker.network import Settings
from checker.stage import STRIKES, Stage, Stuck


def strike_until_still(path, reseatings):
    """Another committee takes its seat in each of the first few strikes."""
    strikes = []
    network = SimpleNamespace(settings=Settings(), sitting=lambda: [min(len(strikes), reseatings)])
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
