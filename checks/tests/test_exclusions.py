"""Withdrawals under load and handoffs, and records of them that a bug would leave."""

import pytest

from checker import record, runs
from checker.audit import Audit, audit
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


@pytest.fixture
def erased(entries):
    """A job on the last version before the first withdrawal, which is refused as erased once committees have changed."""
    made = next(entry for entry in entries if entry["kind"] == "exclusion")
    last = [entry for entry in entries if entry["kind"] == "job"][-1]
    lines = [[last["at"], {"event": "refused", "reason": "its trips are erased"}]]
    entries.append(job := last | {"version": made["after"], "collects": None, "lines": lines, "exit": 3, "tenures": [99]})
    assert broken(entries) == set()
    return job


def test_an_erasure_before_any_draw(entries, erased):
    for entry in entries:
        entry["tenures"] = erased["tenures"]
    assert broken(entries) == {"exclusions"}


def test_an_erasure_that_is_reported_as_a_timeout(entries, erased):
    erased["exit"] = 4
    assert broken(entries) == {"exclusions"}


def test_an_erasure_that_ends_a_job_which_named_no_version(entries, erased):
    asked = (entry for entry in entries if entry["kind"] == "job" and entry["version"] is None and entry["exit"] == 0)
    erased["collects"] = next(asked)["lines"][-1][1]["job"]
    assert broken(entries) == {"exclusions"}


def test_exclusions_and_an_erasure_that_do_not_wait_for_other_drivers(entries, erased):
    entries[0]["version_gap"] = 10
    details = [violation.detail for violation in audit(entries).violations]
    assert any("nobody asked for" in detail for detail in details) and any("ended with 3" in detail for detail in details)


@pytest.mark.parametrize("gap, since, is_allowed", [(10, 1, True), (10, 0, False), (0, 1, False)])
def test_only_what_follows_a_waiting_withdrawal_is_a_replacement(entries, gap, since, is_allowed):
    entries[0]["version_gap"] = gap
    exclusions = Audit(entries).exclusions
    made = exclusions.made[0]
    pseudonym = next(pseudonym for pseudonym, driver in exclusions.drivers.items() if driver == made["driver"])
    item = {"reason": "replacement", "pseudonym": pseudonym, "from": made["after"] + since, "through": made["until"]}
    assert exclusions.allows(made, item, made["until"], made["at"]) == is_allowed
