"""Withdrawals under load and handoffs, and records of them that a bug would leave."""

import pytest

from checker import record, runs
from checker.audit import audit
from checker.network import Settings


@pytest.fixture(scope="module")
def honest(binary, tmp_path_factory):
    folder = tmp_path_factory.mktemp("withdrawals")
    runs.soak(binary, folder, Settings(epoch="10s"), seed=1, rounds=1, menu=["withdraw"])
    return folder / runs.RECORD


@pytest.fixture
def entries(honest):
    # They would give away every doctored answer, whether or not the rules on exclusions did.
    return [entry for entry in record.read(honest) if entry["kind"] != "exhibit"]


def broken(entries):
    return {violation.promise for violation in audit(entries).violations}


def test_answers_are_exact_without_what_they_exclude(honest):
    report = audit(record.read(honest))
    assert not report.violations and report.counts["jobs that exclude some trips"], str(report)


def test_an_exclusion_that_nobody_asked_for(entries):
    entries.remove(next(entry for entry in entries if entry["kind"] == "exclusion"))
    assert "exclusions" in broken(entries)


def test_trips_that_are_left_out_in_silence(entries):
    for _, line in (line for entry in entries if entry["kind"] == "job" for line in entry["lines"]):
        line["excluded"] = []
    assert {"exclusions", "durability"} <= broken(entries)


def test_a_withdrawal_that_has_no_effect(entries):
    made = next(entry for entry in entries if entry["kind"] == "exclusion")
    first_load = next(entry for entry in entries if entry["kind"] == "load")
    entries.append(made | {"driver": first_load["contributions"][0][0]})
    assert "exclusions" in broken(entries)
