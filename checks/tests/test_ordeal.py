"""The ordeal's judge passes an honest record in which a petition straddles a decree, and fails doctored ones."""

import random

import pytest

from checker import record
from checker.audit import audit
from checker.network import PATIENCE
from checker.ordeal import cases
from checker.ordeal.command import parser, staged
from checker.ordeal.judge import in_effect
from checker.ordeal.plants import PLANTS
from checker.ordeal.questions import MEDIANS
from checker.runs import RECORD


def decree_after_the_next_signature(run, rng):
    client = run.client

    def sign_and_decree(*arguments, **how):
        run.client = client
        signed = client(*arguments, **how)
        run.decree(rng, meanwhile=None, is_bearable=False)
        return signed

    run.client = sign_and_decree


@pytest.fixture(scope="module")
def honest(binary, tmp_path_factory):
    """Nine drivers withdraw, so the groups' exclusion of a tenth decides whether any takes effect."""
    folder, rng = tmp_path_factory.mktemp("ordeal"), random.Random(1)
    options = [f"--binary={binary}", "--nodes=4", "--council=4", "--epoch=4h", "--edition=0", "--drivers=40"]
    with staged(parser().parse_args(options), folder) as run:
        assert run.census(timeout=PATIENCE)
        *nine, tenth = list(run.drivers)[:10]
        for name in nine:
            run.exclude_driver(rng, name, by_groups=False)
        assert run.demand("P19", "every partition has n holders", run.is_whole)
        decree_after_the_next_signature(run, rng)
        run.exclude_driver(rng, tenth, by_groups=True)
        cases.contribute(run, rng, 20, 5)
        assert run.census(timeout=PATIENCE)
        cases.contribute(run, rng, 40, 5)
        assert run.ask(MEDIANS, run.analysts[0], timeout=PATIENCE)["exit"] == 0
    return folder / RECORD


@pytest.fixture
def entries(honest):
    return record.read(honest)


def broken(entries):
    return {violation.detail.partition(":")[0] for violation in audit(entries).violations}


def signings(entries):
    return [entry for entry in entries if entry["kind"] == "exclude" and entry["args"][0] == "group"]


def test_a_petition_that_a_decree_voids_is_signed_again_and_takes_effect(entries):
    report = audit(entries)
    assert not report.violations, str(report)
    assert (report.counts["exclusions"], report.counts["answers"]) == (10, 3)
    assert [it["lines"][-1][1]["signatures"] for it in signings(entries) if it["exit"] == 0] == [1, 1, 2, 3]


def test_a_signature_that_is_lost_without_a_decree(entries):
    assert broken([entry for entry in entries if entry["kind"] != "recover"]) == {"P26"}


def test_a_petition_that_is_said_to_be_carried_out_and_has_no_effect(entries):
    for _, line in (line for entry in entries for line in entry.get("lines", [])):
        line.get("excluded", []).clear()
    assert "P26" in broken(entries)


def test_signatures_may_be_refused_as_void_only_amid_a_decree(entries):
    [decree] = (entry for entry in entries if entry["kind"] == "recover")
    refused = signings(entries)[-1] | {"exit": 3, "lines": [], "stderr": "a decree has made the signatures void"}
    assert broken([*entries, refused | {"began": decree["began"]}]) == set()
    assert broken([*entries, refused]) == {"P17"}


@pytest.mark.parametrize(
    "plant, promise", [("lost-trip", "P2"), ("wrong-digit", "P5"), ("stale-version", "P3"), ("framed-node", "P45")]
)
def test_a_planted_error(entries, plant, promise):
    PLANTS[plant](entries)
    assert promise in broken(entries)


@pytest.mark.parametrize(
    "ending, promise", [({"exit": -9}, "P50"), ({"exit": 101}, "P51"), ({"lines": [(0, {"garbled": "Hello"})]}, "P51")]
)
def test_a_command_that_hangs_crashes_or_prints_what_is_not_json(entries, ending, promise):
    load = next(entry for entry in entries if entry["kind"] == "load")
    assert broken([*entries, load | ending]) == {promise}


@pytest.mark.parametrize("slip", [None, "figure", "job", "exclusions"])
def test_an_interim_answer(entries, slip):
    asked = next(entry for entry in reversed(entries) if entry["kind"] == "ask")
    seen, done = asked["lines"][-1]
    listed = done | {"analyst": "a", "question": {"sql": asked["args"][1]}, "state": "done"}
    entries.append({"kind": "jobs", "at": seen, "is_all": True, "exit": 0, "lines": [(seen, listed)]})
    rows = [[city, pay + 1] for city, pay in done["rows"]]
    slips = {"figure": {"rows": rows}, "job": {"job": "0" * 64}, "exclusions": {"excluded": []}}
    asked["lines"].insert(-1, (seen, done | {"event": "interim"} | slips.get(slip, {})))
    assert ("P57" in broken(entries)) == bool(slip)


def test_revoking_a_driver_whose_withdrawal_is_in_effect_does_not_count_towards_ten():
    first, second = ([{"driver": f"{wave}-{it}", "signers": 0} for it in range(10)] for wave in "ab")
    withdrawn, other = ({"driver": name, "signers": 3} for name in ["a-0", "c"])
    assert in_effect([*first, other, *second[:9]]).total() == 20
    assert in_effect([*first, withdrawn, *second[:9]]).total() == 10
    assert in_effect([*first, withdrawn, *second]).total() == 21
