"""Bad input gets a clear error, and changes nothing."""

import json
import os
import random

import pytest

from checker import trips
from checker.network import Network, Settings

COUNT = "SELECT count(*) FROM trips"
HEADER = ",".join(["driver_id", *trips.Trip._fields])
GOOD = trips.Trip("2024-05-01T08:00:00-05:00", "tulsa", "uber", "ride", 900, 60, 4000, 800, 100, 0, 1500, 100)


@pytest.fixture(scope="module")
def running(binary, tmp_path_factory):
    folder, rng = tmp_path_factory.mktemp("bad-input"), random.Random(1)
    with Network.up(binary, folder, Settings(nodes=4)) as network:
        trips.write_csv(folder / "good.csv", [(f"good-{i}", trips.some_trips(rng, 2)) for i in range(5)])
        network.lines("load", folder / "good.csv")
        yield network
        assert network.lines("query", COUNT)[-1]["rows"] == [[10]]
        assert network.lines("verdicts") == []


@pytest.fixture
def network(running):
    yield running
    status = running.status()
    assert (sum(partition["uploads"] for partition in status["partitions"]), status["open_jobs"]) == (5, 0)


def rejected(done, codes, *words):
    assert done.returncode in codes, done
    assert all(word in done.stderr for word in words), done.stderr
    for line in map(json.loads, done.stdout.splitlines()):
        assert "position" not in line and line.get("event") != "done"


def row(trip):
    return ",".join(map(str, ["bad-driver", *trip]))


BAD_VALUES = [(column, value) for column, (low, high) in trips.RANGES.items() for value in (low - 1, high + 1)] + [
    ("tip_cents", 2**32),
    ("tip_cents", 2**64),
    ("tip_cents", "1.5"),
    ("tip_cents", "five"),
    ("tip_cents", ""),
    ("city", "atlantis"),
    ("city", ""),
    ("platform", "hailo"),
    ("service", "taxi"),
    ("started_at", "2009-12-31T23:59:59-08:00"),
    ("started_at", "2042-01-01T00:00:00+08:00"),
    ("started_at", "2024-05-01T08:00:00"),
    ("started_at", "2023-02-29T08:00:00+00:00"),
]


@pytest.mark.parametrize("column, value", BAD_VALUES)
def test_a_bad_value_is_placed_and_none_of_its_contribution_is_saved(network, tmp_path, column, value):
    lines = [HEADER, row(GOOD), row(GOOD._replace(**{column: value})), row(GOOD._replace(wait_s=1))]
    (tmp_path / "bad.csv").write_text("\n".join(lines))
    rejected(network.run("load", tmp_path / "bad.csv"), [2], "line 3", column)


MALFORMED = {
    "a missing column": (f"{HEADER.replace(',tip_cents', '')}\n".encode(), ["tip_cents"]),
    "a column twice": (f"{HEADER},tip_cents\n{row(GOOD)},5\n".encode(), ["tip_cents"]),
    "a short line": (f"{HEADER}\n{row(GOOD)}\n{row(GOOD[:5])}\n".encode(), ["line 3"]),
    "a long line": (f"{HEADER}\n{row(GOOD)}\n{row(GOOD)},7\n".encode(), ["line 3"]),
    "an open quotation": (f'{HEADER}\n{row(GOOD)}\n"{row(GOOD)}\n'.encode(), ["line 3"]),
    "not UTF-8": (f"{HEADER}\n{row(GOOD)}\n{row(GOOD._replace(city='tülsa'))}\n".encode("latin-1"), ["line 3"]),
    "an empty file": (b"", []),
    "noise": (random.Random(1).randbytes(4096), []),
    "noise that claims to be Parquet": (b"PAR1" + random.Random(1).randbytes(4096) + b"PAR1", []),
}


@pytest.mark.parametrize("command", ["load", "contribute"])
@pytest.mark.parametrize("case", MALFORMED)
def test_a_malformed_file_saves_nothing(network, tmp_path, command, case):
    content, words = MALFORMED[case]
    (tmp_path / "bad").write_bytes(content)
    rejected(network.run(command, tmp_path / "bad"), [2], *words)


@pytest.mark.parametrize("bad", [GOOD[:5], GOOD._replace(tip_cents="five"), GOOD._replace(started_at="noon")])
def test_a_malformed_line_stops_the_good_contributions_before_it(network, tmp_path, bad):
    trips.write_csv(tmp_path / "bad.csv", [("first", [GOOD]), ("second", [GOOD]), ("third", [bad])])
    rejected(network.run("load", tmp_path / "bad.csv"), [2], "line 4")


def test_a_missing_file_is_named(network):
    rejected(network.run("load", "no-such-file.csv"), [2], "no-such-file.csv")


def test_a_replayed_file_counts_once(network):
    assert len(network.lines("load", network.folder / "good.csv")) == 5


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM trips",
        "SELECT tip_cents FROM trips",
        "SELECT max(tip_cents) FROM trips",
        "SELECT quantile_disc(hourly_pay, 1) FROM trips",
        "SELECT mode(tip_cents) FROM trips",
        "SELECT count(DISTINCT city) FROM trips",
        "SELECT driver_id, count(*) FROM trips GROUP BY driver_id",
        "SELECT count(*) FROM trips WHERE driver_id = 'good-1'",
        "SELECT count(*) FROM trips a JOIN trips b ON a.city = b.city",
        "SELECT count(*) FROM (SELECT * FROM trips)",
        "SELECT count(*) FROM drivers",
        "DELETE FROM trips",
    ],
)
def test_unsupported_sql_is_told_what_is_supported(network, sql):
    done = network.run("query", sql)
    rejected(done, [2, 3])
    assert any(word in done.stderr for word in ["supported", "columns are", "only"]), done.stderr


@pytest.mark.parametrize(
    "arguments",
    [
        ["query", ""],
        ["query", "SELEC count(*) FROM trips"],
        ["query", f"{COUNT}; {COUNT}"],
        ["query", f"{COUNT} WHERE {'(' * 5000}true{')' * 5000}"],
        ["query", f"{COUNT} WHERE {' OR '.join(['true'] * 10000)} AND nothing"],
        ["query", COUNT, "--version=1"],
        ["query", COUNT, f"--version={2**63}"],
        ["regress", "tip_cents"],
        ["regress", "tip_cents ~ weather"],
        ["regress", "city ~ tip_cents"],
        ["regress", "tip_cents ~ wait_s", "--where=weather = 1"],
        ["result", "not-a-job"],
    ],
    ids=lambda arguments: " ".join(arguments)[:60],
)
def test_a_senseless_question_is_refused(network, arguments):
    rejected(network.run(*arguments), [2, 3])


@pytest.mark.parametrize("key", ["analyst", "enrolment"])
def test_a_key_that_nobody_vouched_for_is_refused(network, tmp_path, key):
    home = network.device(f"forged-{key}")
    (home / "keys" / f"{key}.key").write_text(os.urandom(32).hex())
    trips.write_csv(tmp_path / "good.csv", [("outsider", [GOOD])])
    arguments = ["query", COUNT] if key == "analyst" else ["load", tmp_path / "good.csv"]
    rejected(network.run(*arguments, home=home), [3], key[:5])
