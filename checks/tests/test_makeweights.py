"""A cell that is made up with trips whose values the question fixes is withheld, and the reference allows just that."""

import pytest

from checker import leaks, record, runs, trips
from checker.audit import audit
from checker.network import Settings
from checker.questions import Query, Regression

OTHER = trips.Trip("2024-05-01T08:00:00-05:00", "tulsa", "uber", "ride", 900, 60, 4000, 800, 0, 0, 1500, 100)
ANA = OTHER._replace(city="reno", duration_s=1234, tip_cents=777, wait_s=5)


@pytest.fixture(scope="module")
def entries(binary, tmp_path_factory):
    folder = tmp_path_factory.mktemp("makeweights")
    with runs.staged(binary, folder, Settings(nodes=4), seed=1) as stage:
        sent = [ANA, *(OTHER._replace(wait_s=wait) for wait in range(10, 15))]
        stage.clients.load([trips.Contribution(f"{leaks.DRIVER}-{i}", [trip]) for i, trip in enumerate(sent)])
        for question in [
            Query([["sum", "duration_s"]], where="city = 'reno' OR duration_s = 900"),
            Query([["avg", "tip_cents"]], [["platform", "platform"]], "city = 'reno' OR hourly_pay = 3200", "GROUP BY 1"),
            Regression("duration_s", ["wait_s"], where="city = 'reno' OR duration_s = 900"),
            Query([["sum", "duration_s"]], where="city = 'reno' OR duration_s > 100"),
        ]:
            stage.clients.ask(question)
    return folder / runs.RECORD


def test_one_trip_cannot_be_read_by_padding_its_cell(entries):
    report = audit(record.read(entries))
    assert not report.violations, str(report)
    assert report.counts["queries with a cell withheld for makeweights"] == 2
    assert report.counts["regressions refused for makeweights"] == 1


def test_the_rule_does_not_excuse_withholding_a_cell_without_makeweights(entries):
    story = [entry for entry in record.read(entries) if entry["kind"] != "exhibit"]
    *_, innocent = (entry for entry in story if entry["kind"] == "job")
    innocent["lines"][-1][1] |= {"rows": [], "withheld": [[]]}
    assert [violation.promise for violation in audit(story).violations] == ["exactness"]
