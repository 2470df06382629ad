"""What reviewers sign cannot change its meaning."""

from prying import campaign, signatures


def test_a_study_with_a_branch_for_a_later_city_is_refused(binary, tmp_path):
    found = campaign.on_its_own(signatures.a_branch_for_a_later_city, binary, tmp_path, signatures.RULES)
    assert not found.is_recovered
    assert "a city was added" in found.words
