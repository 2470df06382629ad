"""Editions hold through kills, handoffs and withdrawals under the default rules, and the checker would see it if they did not."""

import pytest

from checker import record, runs
from checker.audit import audit
from checker.network import DEFAULT_RULES, Settings
from checker.questions import STANDARD


@pytest.fixture(scope="module")
def soaked(binary, tmp_path_factory):
    folder, settings = tmp_path_factory.mktemp("soaked"), Settings(epoch="15s", **DEFAULT_RULES)
    runs.editions(binary, folder, settings, seed=1, rounds=1, menu=["withdraw-and-resend", "kill-all", "replace"])
    return audit(record.read(folder / runs.RECORD))


def test_editions_hold_through_faults(soaked):
    assert not soaked.violations, str(soaked)
    assert all(soaked.counts[it] for it in ["editions of approved jobs", "handoffs", "jobs that exclude some trips"]), str(soaked)


@pytest.fixture(scope="module")
def honest(binary, tmp_path_factory):
    """Two medians, of which the second has too few new drivers in most cities, a census, and a count that fails the sums test."""
    folder = tmp_path_factory.mktemp("honest")
    with runs.staged(binary, folder, Settings(nodes=4, **DEFAULT_RULES), seed=1) as stage:
        for drivers in [80, 12]:
            stage.clients.load(stage.contributions(drivers))
            stage.clients.ask(STANDARD[0])
        stage.demand_progress()
        stage.clients.load(stage.contributions(12))
        stage.clients.ask(STANDARD[3])
    return folder / runs.RECORD


class Story:
    def __init__(self, path):
        self.entries = [entry for entry in record.read(path) if entry["kind"] not in ("exhibit", "listing")]
        self.first, self.second, self.census, self.count = (entry for entry in self.entries if entry["kind"] == "job")

    def broken(self):
        return {violation.promise for violation in audit(self.entries).violations}


@pytest.fixture
def story(honest):
    return Story(honest)


def line(job, event):
    return next(line for _, line in job["lines"] if line["event"] == event)


def test_the_honest_record_passes(story):
    assert story.broken() == set()
    assert audit(story.entries).counts["jobs refused by the sums test"] == 1


def test_a_city_that_is_shown_for_its_old_drivers(story):
    done, earlier = line(story.second, "done"), line(story.first, "done")
    assert len(done["rows"]) < len(earlier["rows"])
    done.update(rows=earlier["rows"], withheld=earlier["withheld"])
    assert story.broken() == {"exactness"}


def test_an_edition_that_counts_an_earlier_ones_trips_as_new(story):
    line(story.count, "admitted")["since"] = line(story.first, "admitted")["version"] + 1
    assert "editions" in story.broken()


def test_a_standard_job_on_an_approved_jobs_edition(story):
    line(story.count, "admitted").update({it: line(story.census, "admitted")[it] for it in ["version", "since"]})
    story.count["version"] = line(story.census, "admitted")["version"]
    assert "editions" in story.broken()


def test_a_pair_that_passes_the_sums_test_with_too_few_new_trips(story):
    refused = line(story.count, "refused")
    refused["reason"] = refused["reason"].rsplit(" AND NOT ", 1)[0]
    assert story.broken() == {"exactness"}


def test_a_version_that_lacks_what_was_saved_while_its_job_was_held(story):
    waited = {line(story.first, "admitted")["job"]: line(story.second, "admitted")["version"]}
    story.entries.append({"kind": "unadmitted", "at": 0, "jobs": waited})
    assert story.broken() == {"versions"}
