"""Statistics over drivers whose logbooks lie in different batches, on real nodes."""

import random
from collections import defaultdict
from statistics import median_low

from checker import trips
from checker.network import Network, Settings

NET = "sum(base_pay_cents - distance_m) * 3600 // sum(duration_s + wait_s)"
SQL = f"""SELECT city, count(*), median(net)
    FROM (SELECT driver_id, city, {NET} AS net FROM trips GROUP BY driver_id, city) GROUP BY city ORDER BY city"""


def test_each_driver_counts_once_in_each_city_however_often_they_contribute(binary, tmp_path):
    rng, totals, nets = random.Random(1), defaultdict(lambda: [0, 0]), defaultdict(list)
    with Network.up(binary, tmp_path, Settings(nodes=4, min_drivers=1)) as network:
        for drivers in [range(8), range(7, 2, -1), range(0, 10, 3)]:
            contributions = [(f"d{driver}", trips.some_trips(rng, 4)) for driver in drivers]
            trips.write_csv(tmp_path / "trips.csv", contributions)
            network.lines("load", tmp_path / "trips.csv")
            for driver, own in contributions:
                for trip in set(own):
                    totals[driver, trip.city][0] += (trip.base_pay_cents - trip.distance_m) * 3600
                    totals[driver, trip.city][1] += trip.duration_s + trip.wait_s
        for (_, city), (cents, seconds) in totals.items():
            nets[city].append(abs(cents) // seconds * (1 if cents > 0 else -1))
        assert network.lines("query", SQL, "--explain")[-1]["stock"]["masks"] > 0
        expected = [[city, len(own), median_low(own)] for city, own in sorted(nets.items())]
        assert network.lines("query", SQL)[-1]["rows"] == expected
