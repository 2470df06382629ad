"""The checker can fail: each test takes the record of a real, honest run, and makes it one that a bug would leave."""

from fractions import Fraction

import pytest

from checker import afar, record, runs
from checker.audit import audit
from checker.network import Settings
from checker.questions import CENSUS, Query, Regression
from checker.reference import ratio

MEDIANS = Query([["median", "hourly_pay"]], [["city", "city"]], group_by="GROUP BY city")
FIT = Regression("tip_cents", ["distance_m", "wait_s"])


@pytest.fixture(scope="module")
def honest(binary, tmp_path_factory):
    folder = tmp_path_factory.mktemp("honest")
    with runs.staged(binary, folder, Settings(nodes=4), seed=1) as stage:
        clients = stage.clients
        clients.load(stage.contributions(12))
        clients.ask(CENSUS)
        clients.load(last := stage.contributions(1))
        for question in [CENSUS, MEDIANS, FIT]:
            clients.ask(question)
        clients.ask(*clients.answered[0])
        clients.load(last)
    return folder / runs.RECORD


class Story:
    def __init__(self, path):
        self.entries = record.read(path)
        _, _, self.last_load, self.repeat = (entry for entry in self.entries if entry["kind"] == "load")
        self.before, self.after, self.medians, self.fit, self.old = (e for e in self.entries if e["kind"] == "job")

    def broken(self):
        return {violation.promise for violation in audit(self.entries).violations}


@pytest.fixture
def story(honest):
    story = Story(honest)
    # They would give away every doctored answer, whether or not the reference did.
    story.entries = [entry for entry in story.entries if entry["kind"] not in ("exhibit", "listing")]
    return story


def last_line(run):
    return run["lines"][-1][1]


def test_the_honest_record_passes(story):
    assert story.broken() == set()
    assert audit(story.entries).counts["jobs checked"] == 5


@pytest.mark.parametrize("doctored", [{"forged": [0]}, {"said": {}}])
def test_an_exhibit_that_passes_when_altered_or_shows_another_answer(honest, doctored):
    story = Story(honest)
    assert story.broken() == set()
    next(entry for entry in story.entries if entry["kind"] == "exhibit").update(doctored)
    assert story.broken() == {"exhibits"}


def test_an_exhibit_that_puts_the_answer_under_another_question(honest):
    story = Story(honest)
    next(entry for entry in story.entries if entry["kind"] == "exhibit")["said"]["question"] = {"sql": "SELECT 1"}
    assert story.broken() == {"exhibits"}


@pytest.mark.parametrize("doctored", [{"job": "00"}, {"version": 1}, {"question": {"sql": "SELECT 1"}}])
def test_a_question_that_is_not_on_public_record_as_it_was_asked(honest, doctored):
    story = Story(honest)
    next(entry for entry in story.entries if entry["kind"] == "listing")["jobs"][-1].update(doctored)
    assert story.broken() == {"publicity"}


def test_a_lost_contribution(story):
    last_line(story.after)["rows"] = last_line(story.before)["rows"]
    assert story.broken() == {"durability"}


def test_a_version_that_holds_one_batch_too_many(story):
    last_line(story.before)["rows"] = last_line(story.after)["rows"]
    assert story.broken() == {"versions"}


def test_a_census_with_a_sum_that_is_too_large(story):
    last_line(story.after)["rows"][0][1] += 1
    assert story.broken() == {"exactness"}


def test_a_version_one_batch_short_with_the_right_answer_for_it(story):
    for _, line in story.after["lines"]:
        line["version"] = last_line(story.last_load)["position"] - 1
    last_line(story.after)["rows"] = last_line(story.before)["rows"]
    assert story.broken() == {"versions"}


def test_a_version_one_batch_ahead_with_the_right_answer_for_it(story):
    for _, line in story.before["lines"]:
        line["version"] = last_line(story.last_load)["position"]
    last_line(story.before)["rows"] = last_line(story.after)["rows"]
    assert story.broken() == {"versions"}


def test_an_old_version_that_gives_the_new_answer(story):
    last_line(story.old)["rows"] = last_line(story.after)["rows"]
    assert story.broken() == {"versions"}


def test_a_new_version_in_place_of_the_old_one_that_was_asked_for(story):
    story.old["lines"] = story.after["lines"]
    assert story.broken() == {"versions"}


def test_a_median_with_a_wrong_digit(story):
    last_line(story.medians)["rows"][0][1] += 1
    assert story.broken() == {"exactness"}


def test_a_thin_cell_that_is_published(story):
    answer = last_line(story.medians)
    answer["rows"].append([*answer["withheld"].pop(), 0])
    assert story.broken() == {"exactness"}


def test_a_coefficient_that_is_wrong_in_its_fortieth_digit(story):
    coefficients = last_line(story.fit)["coef"]
    coefficients["wait_s"] = ratio(Fraction(coefficients["wait_s"]) * (1 + Fraction(1, 10**40)))
    assert story.broken() == {"exactness"}


def test_a_wrong_standard_error(story):
    last_line(story.fit)["se"]["wait_s"] *= 1 + 1e-9
    assert story.broken() == {"exactness"}


def test_a_regression_refused_without_cause(story):
    story.fit["lines"][-1][1] = {"event": "refused", "reason": "too few drivers have trips in the selection"}
    story.fit["exit"] = 3
    assert story.broken() == {"exactness"}


def test_a_repeat_that_gets_a_new_receipt(story):
    last_line(story.repeat)["position"] += 100
    assert story.broken() == {"once"}


def test_a_receipt_given_while_too_many_were_down(story):
    story.entries.append({"kind": "standstill", "began": story.before["at"], "at": story.after["began"]})
    assert story.broken() == {"quorum"}


def test_a_receipt_given_with_too_many_down_that_no_new_committee_can_have_given(story):
    strike = {"kind": "reseated", "began": story.before["at"], "at": story.after["began"], "uploads": [(0, 0), (10**18, 1000)]}
    story.entries.append(strike)
    assert story.broken() == set()
    strike["uploads"] = [(10**18, 0)]
    assert story.broken() == {"quorum"}


def test_a_job_that_does_not_finish(story):
    story.medians |= {"lines": story.medians["lines"][:1], "exit": 4}
    assert story.broken() == {"progress"}


@pytest.mark.parametrize("expected", ["wait", "explain"])
def test_a_job_that_waits_without_saying_why(story, expected):
    story.medians |= {"lines": story.medians["lines"][:1], "exit": 4, "expected": expected}
    assert story.broken() == {"reasons"}


def test_a_job_that_is_only_said_to_be_queued_while_too_many_are_down(story):
    reason, began = "it is queued behind other jobs", story.medians["began"]
    lines = [story.medians["lines"][0], [story.medians["at"], {"event": "late", "reason": reason}]]
    story.medians |= {"lines": lines, "exit": 4, "expected": "wait", "stderr": reason}
    story.entries.append({"kind": "reseated", "began": began - 2, "at": began - 1, "uploads": []})
    assert story.broken() == {"reasons"}
    story.entries.append({"kind": "reseated", "began": began, "at": story.medians["at"], "uploads": []})
    assert story.broken() == set()
    story.medians["stderr"] = "it has yet to pass the sums test"
    assert story.broken() == {"reasons"}


def test_a_contribution_that_never_gets_a_receipt(story):
    for load in [story.last_load, story.repeat]:
        load |= {"lines": [], "exit": 4, "expected": "either"}
    assert story.broken() == {"progress"}


def test_a_client_that_panics(story):
    story.medians |= {"lines": [], "exit": 101, "expected": "either"}
    assert story.broken() == {"commands"}


def test_an_honest_node_that_is_named(story):
    [verdicts] = (entry for entry in story.entries if entry["kind"] == "verdicts")
    verdicts["found"].append({"node": "00", "offence": "two-faced", "position": 9, "epoch": 1})
    assert story.broken() == {"innocence"}


def test_a_liar_that_is_named_for_what_it_did_not_do(story):
    [verdicts] = (entry for entry in story.entries if entry["kind"] == "verdicts")
    verdicts["found"].append({"node": "00", "offence": "two-faced", "position": 9, "epoch": 1})
    story.entries.append(liars := {"kind": "liars", "at": 0, "nodes": ["00"], "offences": ["two-faced"], "position": 8})
    assert story.broken() == set()
    liars["offences"] = ["bad-parcel"]
    assert story.broken() == {"innocence"}


@pytest.fixture
def trial(story):
    """A liar that is caught at 1 s, named by 3 s, and rechecked, with epochs of 5 s."""
    verdict = {"node": "00", "offence": "two-faced", "position": 9, "epoch": 1}
    entries = {entry["kind"]: entry for entry in story.entries}
    entries["charter"]["epoch"] = "5s"
    entries["verdicts"] |= {"at": 100, "found": [verdict]}
    entries["status"]["partitions"][0]["handoffs"] = 1
    added = {
        "liars": {"lie": "two-faced", "nodes": ["00"], "offences": ["two-faced"], "position": 8},
        "caught": {"finder": "01", "node": "00", "offence": "two-faced", "when": 1},
        "watch": {"began": 0, "at": 20, "unnamed": {"00": 3}},
        "recheck": {"verdict": verdict, "exit": 0, "said": verdict | {"evidence_checked": True}, "stderr": ""},
    }
    added = {kind: {"kind": kind, "at": 0, **fields} for kind, fields in added.items()}
    story.entries += added.values()
    assert story.broken() == set()
    return entries | added


def test_a_node_that_is_named_before_it_lies(story, trial):
    trial["liars"]["position"] = 9
    assert story.broken() == {"innocence"}


def test_a_node_that_is_caught_before_it_lies(story, trial):
    trial["liars"]["at"] = 2
    assert story.broken() == {"innocence"}


def test_a_liar_that_is_named_for_a_side_of_its_lie_while_the_lie_goes_unseen(story, trial):
    trial["liars"]["besides"] = ["wrong-transfer"]
    trial["verdicts"]["found"][0]["offence"] = trial["recheck"]["said"]["offence"] = "wrong-transfer"
    assert story.broken() == set()
    trial["caught"]["offence"] = "wrong-transfer"
    assert story.broken() == {"innocence"}


def test_a_liar_that_is_named_for_a_side_of_its_lie_while_only_an_earlier_lie_was_seen(story, trial):
    story.entries.append(later := trial["liars"] | {"at": 0.5, "besides": ["wrong-transfer"]})
    trial["verdicts"]["found"][0]["offence"] = trial["recheck"]["said"]["offence"] = "wrong-transfer"
    assert story.broken() == set()
    later["at"] = 2
    assert story.broken() == {"innocence"}


def test_logs_from_which_no_catch_can_be_read(story, trial):
    story.entries.remove(trial["caught"])
    assert story.broken() == {"coverage"}


def test_a_liar_that_is_caught_and_never_named(story, trial):
    trial["verdicts"]["found"].clear()
    assert story.broken() == {"naming"}


def test_a_liar_that_is_named_more_than_an_epoch_after_it_was_caught(story, trial):
    trial["watch"]["unnamed"]["00"] = 6.5
    assert story.broken() == {"naming"}


def test_evidence_that_does_not_recheck(story, trial):
    trial["recheck"]["said"]["evidence_checked"] = False
    assert story.broken() == {"evidence"}


def test_a_strike_without_a_liar(story, trial):
    story.entries.append(trial["liars"] | {"nodes": []})
    assert story.broken() == {"coverage"}


def test_a_receipt_given_in_a_standstill_that_was_noted_elsewhere(story):
    origin = story.entries[0]["origin"]
    began, ended = origin + story.before["at"] - afar.SKEW, origin + story.after["began"] + afar.SKEW
    story.entries = afar.with_faults(story.entries, [{"name": "cut", "began": began, "ended": ended, "standstill": True}])
    assert story.broken() == {"quorum"}


def test_a_node_that_held_more_memory_than_the_guide_gives_it(story):
    [peaks] = (entry["megabytes"] for entry in story.entries if entry["kind"] == "memory")
    assert len(peaks) == 4 and min(peaks.values()) > 0
    peaks["0"] = 4097
    assert story.broken() == {"memory"}
    peaks.clear()
    assert story.broken() == {"coverage"}
