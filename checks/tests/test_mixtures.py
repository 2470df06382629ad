"""Studies, lone approved jobs and editions cannot be set against each other to read a trip."""

from dataclasses import replace

import pytest

from checker.network import Network, eventually
from prying import campaign, mixtures
from prying.analyst import Analyst
from prying.pool import OTHER_CITY, Drivers


@pytest.mark.parametrize("attack", mixtures.ATTACKS, ids=lambda it: it.__name__)
def test_it_reads_no_trip(attack, binary, tmp_path):
    found = campaign.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES)
    assert (found.is_recovered, found.words) == (False, "it ran to its end")


def test_of_the_weeks_drivers_in_a_summary_only_a_small_citys_count_in_the_weekly_edition(binary, tmp_path):
    with Network.up(binary, tmp_path, replace(campaign.DEFAULT_RULES, partition_rows=8192)) as network:
        analyst = Analyst(network, Drivers(network, seed=1))
        small = next(city for city in network.cities if city not in [mixtures.CITY, OTHER_CITY])
        assert mixtures.next_edition(analyst) == [1500]
        mixtures.list_as_small(analyst, small, "365d")
        mixtures.balance(analyst)
        analyst.pool.contribute([[mixtures.an_hour(analyst, 700)._replace(city=small)] for _ in range(10)])
        batches = network.status()["partitions"][0]["batches"]
        ballast = {"city": OTHER_CITY, "duration_s": 3600, "base_pay_cents": 1500, "tip_cents": 0, "bonus_cents": 0}
        analyst.pool.contribute(analyst.pool.crowd(12, 250, **ballast))
        assert sorted(mixtures.next_edition(analyst)) == [100, 1500]
        assert eventually(lambda: network.status()["partitions"][0]["summarised"] >= batches, patience=900)

        assert not mixtures.tips_the_balance(analyst)
        mixtures.list_as_small(analyst, small, "1s")
        assert sorted(mixtures.next_edition(analyst)) == [700, 1500]
        assert mixtures.next_edition(analyst) == [1500]
