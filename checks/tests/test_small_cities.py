"""A city whose ten drivers never upload in one edition is shown once the groups have listed it as small."""

from checker.network import Network
from prying.campaign import DEFAULT_RULES
from prying.pool import CITY, MAIN_JOB, OTHER_CITY, Drivers


def list_as_small(network, week):
    for group in range(3):
        key, petition = network.home / f"keys/group-{group}.key", network.folder / f"petition-{week}"
        network.lines("group", "--key", key, "small-cities", OTHER_CITY, petition, f"--week={week}")


def test_a_small_city_is_shown_only_weekly_and_no_other_counts_from_the_week_before(binary, tmp_path):
    with Network.up(binary, tmp_path, DEFAULT_RULES) as network:
        pool = Drivers(network, seed=1)

        def shown(large, small):
            pool.contribute([*pool.crowd(large, 1), *pool.crowd(small, 1, city=OTHER_CITY)])
            return [city for city, _ in network.lines("query", MAIN_JOB)[-1]["rows"]]

        assert shown(10, 10) == [CITY, OTHER_CITY]
        list_as_small(network, "1year")
        assert network.status()["small_cities"] == [OTHER_CITY]
        assert shown(10, 10) == [CITY]
        # Editions are a second apart, so each is now the first of its week.
        list_as_small(network, "1s")
        assert shown(9, 1) == [OTHER_CITY]
        assert shown(10, 9) == [CITY]
        assert shown(0, 10) == [OTHER_CITY]
        list_as_small(network, "365d")
        assert shown(10, 10) == [CITY]
        weekly = network.lines("query", MAIN_JOB, "--version", network.status()["weekly_version"])[-1]
        assert [city for city, _ in weekly["rows"]] == [OTHER_CITY]
