"""A revision cannot be set against its study to read a trip. The tutorial's test holds its figures to DuckDB's."""

import pytest

from prying import campaign, revisions, samples

COURSES = {
    revisions.a_study_less_its_revision: ("ANSWERED ANSWERED", "held: it is withheld"),
    revisions.one_revision_less_the_next: ("ANSWERED ANSWERED ANSWERED", "held: it is withheld"),
    revisions.the_same_total_after_a_newcomer: ("ANSWERED ANSWERED", "it ran to its end"),
    revisions.counts_on_either_side_of_a_median: ("ANSWERED AIMED", "held: in the question"),
    revisions.a_fit_less_the_same_with_errors_by_city: ("ANSWERED ANSWERED", "it ran to its end"),
}


@pytest.mark.parametrize("attack", revisions.ATTACKS, ids=lambda it: it.__name__)
def test_it_reads_nothing(attack, binary, tmp_path):
    found, (course, words) = revisions.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES), COURSES[attack]
    assert (found.course, found.words[: len(words)]) == (course, words)


@pytest.mark.parametrize("attack", revisions.ATTACKS, ids=lambda it: it.__name__)
def test_it_does_where_each_file_is_a_study_of_its_own(attack, binary, tmp_path):
    assert revisions.on_its_own(attack, binary, tmp_path, samples.ALL_COUNT).is_recovered
