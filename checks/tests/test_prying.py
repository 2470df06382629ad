import pytest
from prying import campaign


def findings(analyst):
    return dict(campaign.against_the_rules(analyst, seed=1, waves=4))


@pytest.fixture
def analyst(binary, tmp_path):
    with campaign.analyst_on(binary, tmp_path, campaign.DEFAULT_RULES, seed=1) as analyst:
        yield analyst


def test_every_attack_reads_its_trip_where_there_are_no_rules(binary, tmp_path):
    with campaign.analyst_on(binary, tmp_path, campaign.NO_RULES, seed=1) as analyst:
        assert not {name: found for name, found in findings(analyst).items() if not found.is_recovered}


def test_none_does_under_the_default_rules(analyst):
    assert not {name: found for name, found in findings(analyst).items() if found.is_recovered}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an open hole: see What remains, in docs/privacy.md")
def test_the_one_odd_bonus_among_round_ones_stays_secret(analyst):
    assert not campaign.an_odd_bonus(analyst).is_recovered
