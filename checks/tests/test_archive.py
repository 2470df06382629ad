"""Trips that only the archive has any more: by their days of saving, in a sample, and on a driver's three phones."""

import itertools
import random
import shutil
from datetime import date, timedelta

import pytest

from checker import trips
from checker.calendar import Calendar
from checker.network import PATIENCE, Network, Settings, eventually

DAYS = [date(2027, 3, 1) + timedelta(it) for it in range(3)]
DRIVERS, WINDOW = 24, 512
SETTINGS = Settings(nodes=4, epoch="4h", min_drivers=1, indexed_rows=WINDOW, options=("--reserve",))
TOTALS = "SELECT count(*), sum(distance_m) FROM trips"


def totals(saved):
    return [[len(saved), sum(it.distance_m for it in saved)]]


class Pool:
    def __init__(self, network):
        self.network, self.rng, self.minutes = network, random.Random(1), itertools.count()
        self.saved = []  # each trip that `load` has sent, with its day and its driver's range

    def some_trips(self, count):
        """Nothing in them makes `contribute` ask a question."""
        starts = (divmod(next(self.minutes) * 37, 1440) for _ in range(count))
        starts = (f"{date(2024, 1, 1) + timedelta(day)}T{at // 60:02}:{at % 60:02}:01-06:00" for day, at in starts)
        numbers = self.rng.randrange
        return [
            trips.Trip(it, "tulsa", "uber", "ride", 600, 0, numbers(9000), numbers(900), 0, 0, None, 100)
            for it in starts
        ]

    def load(self, day, drivers, count):
        sent = {f"driver-{it}": self.some_trips(count) for it in drivers}
        trips.write_csv(file := self.network.folder / "trips.csv", sent.items())
        for receipt in self.network.lines("load", file):
            self.saved += [(day, receipt["range"], trip) for trip in sent[receipt["driver_id"]]]

    def contribute(self, phone, own):
        trips.write_csv(file := self.network.folder / "own.csv", [("me", own)])
        return self.network.lines("contribute", file, home=phone)[-1]

    def retire_all(self, calendar):
        """Leaves all that is saved in the archive alone. Each day that passes brings a handoff."""
        rows = self.partition()["padded_rows"]
        for driver, count in enumerate([WINDOW // 4, WINDOW]):
            self.load(calendar.today, [f"late-{driver}"], count)

        def is_retired():
            if not (is_done := eventually(lambda: self.partition()["archived_rows"] >= rows, patience=15)):
                self.hand_over(calendar)
            return is_done

        assert eventually(is_retired, 3 * PATIENCE), self.partition()
        self.hand_over(calendar)

    def hand_over(self, calendar):
        handoffs = self.partition()["handoffs"]
        calendar.pass_days(self.network, 1)
        assert eventually(lambda: self.partition()["handoffs"] > handoffs)

    def partition(self):
        return self.network.status()["partitions"][0]

    def ask(self, where):
        return self.network.lines("query", f"{TOTALS} WHERE {where}")[-1]["rows"]


@pytest.fixture(scope="module")
def pool(binary, tmp_path_factory):
    """One phone has sent the first third of a driver's trips, and another the second."""
    folder = tmp_path_factory.mktemp("archive")
    calendar = Calendar(binary, folder, DAYS[0])
    with Network.up(calendar.binary, folder, SETTINGS) as network:
        pool = Pool(network)
        pool.own, pool.phones = pool.some_trips(12), [network.device(f"phone-{it}") for it in range(3)]
        pool.receipts = [pool.contribute(pool.phones[it], pool.own[4 * it : 4 * it + 4]) for it in range(2)]
        for day, drivers in zip(DAYS, [range(DRIVERS), range(DRIVERS, 2 * DRIVERS), range(0, DRIVERS, 4)], strict=True):
            pool.load(day, drivers, 2)
            calendar.pass_days(network, 1)
        pool.retire_all(calendar)
        # Jobs will need a member that has come back with an empty disk.
        network.kill({0})
        shutil.rmtree(network.data(0))
        network.start({0})
        assert eventually(lambda: len(pool.partition()["holders"]) == 4)
        network.kill({1})
        yield pool


@pytest.mark.parametrize("first, last", [(1, 1), (1, 2), (2, 2)])
def test_a_bound_on_the_day_of_saving_is_exact(pool, first, last):
    expected = totals([trip for day, _, trip in pool.saved if DAYS[first] <= day <= DAYS[last]])
    assert pool.ask(f"saved_at >= '{DAYS[first]}' AND saved_at <= '{DAYS[last]}'") == expected


def test_a_sample_is_exact_on_its_ranges_and_days(pool):
    study = pool.network.folder / "study.toml"
    study.write_text(f'sample = "1/4"\nsaved = [{DAYS[1]}, {DAYS[2]}]\n[[question]]\nname = "All"\nsql = "{TOTALS}"\n')
    answer = next(it for it in pool.network.lines("study", study) if "name" in it)
    (low, high), days = answer["ranges"], DAYS[1:]
    assert answer["rows"] == totals([trip for day, own, trip in pool.saved if day in days and low <= own <= high])


def test_no_phone_doubles_a_trip_and_any_can_withdraw_them(pool):
    stale, _, new = pool.phones
    others = [trip for *_, trip in pool.saved]
    assert pool.contribute(new, pool.own[:4])["position"] == pool.receipts[0]["position"]
    pool.contribute(stale, pool.own)
    assert pool.ask("true") == totals(others + pool.own)
    pool.network.lines("withdraw", home=new)
    assert pool.ask("true") == totals(others)
    pool.contribute(stale, pool.own[2:])
    assert pool.ask("true") == totals(others + pool.own[2:])
