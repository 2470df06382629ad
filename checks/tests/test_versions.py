import random

from checker import trips
from checker.network import Network, Settings

COUNT = "SELECT count(*) FROM trips"


def test_a_job_waits_until_enough_distinct_drivers_have_contributed(binary, tmp_path):
    rng = random.Random(1)

    def contribute(*drivers):
        trips.write_csv(tmp_path / "trips.csv", [(driver, trips.some_trips(rng, 1)) for driver in drivers])
        network.lines("load", tmp_path / "trips.csv")

    with Network.up(binary, tmp_path, Settings(nodes=4, version_gap=3)) as network:
        contribute("a", "b", "c")
        first = network.lines("query", COUNT)[-1]
        assert first["rows"] == [[3]]

        contribute("d", "e", "d", "e")
        early = network.run("query", COUNT, timeout=2)
        assert early.returncode == 4 and "admitted" not in early.stdout, early
        assert network.lines("query", COUNT, f"--version={first['version']}")[-1]["rows"] == [[3]]

        contribute("f")
        assert network.lines("query", COUNT)[-1]["rows"] == [[8]]
