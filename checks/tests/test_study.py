"""The example's pay study, under the default rules, on 300 drivers who have each sent a long history once."""

import csv
import json
import subprocess
from itertools import groupby

import pytest

from checker import studies
from checker.network import DEFAULT_RULES, Network, Settings

DRIVERS = 300
MAIN_JOB = "SELECT city, median(hourly_pay) FROM trips GROUP BY city"


def write_long_histories(network, path):
    """Those of the busiest of some 7,000 made-up drivers. They have over 100 trips on average."""
    network.lines("synth", "--rows=150000", "--seed=1", "--out", path)
    header, *rows = csv.reader(path.read_text().splitlines())
    histories = sorted((list(own) for _, own in groupby(rows, lambda row: row[0])), key=len)[-DRIVERS:]
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header, *(row for own in histories for row in own)])


@pytest.fixture(scope="module")
def studied(binary, tmp_path_factory):
    folder = tmp_path_factory.mktemp("study")
    with Network.up(binary, folder, Settings(nodes=4, has_default_charter=True, **DEFAULT_RULES)) as network:
        write_long_histories(network, folder / "trips.csv")
        receipts = network.lines("load", folder / "trips.csv")
        edition = network.lines("query", MAIN_JOB)[-1]
        yield network, receipts, edition, studies.run(network, studies.PAY_STUDY)


def test_every_figure_is_right_though_a_standard_question_came_first(studied):
    network, receipts, _, lines = studied
    trips = studies.trips_of(network.folder / "trips.csv", receipts, lines[0]["version"])
    studies.check(studies.PAY_STUDY, lines, trips)
    gross, net, under_the_floor, take_rate, _ = lines
    query = "SELECT city, service FROM every_trip GROUP BY ALL HAVING count(DISTINCT driver_id) >= 10"
    enough, shown = set(trips.execute(query).fetchall()), {tuple(row[:2]) for row in gross["rows"]}
    assert shown <= enough and 2 * len(shown) > len(enough)
    assert len(net["rows"]) == len(shown) and under_the_floor["rows"] and len(take_rate["rows"]) == 2


def test_result_and_one_exhibit_give_the_same_answers(studied):
    network, _, _, lines = studied
    assert [line for line in network.lines("result", lines[0]["job"]) if "name" in line] == lines
    network.lines("export", lines[0]["job"], "--out", network.folder / "exhibit")
    for verified, line in zip(network.lines("verify", network.folder / "exhibit"), lines, strict=True):
        assert verified["event"] == "verified"
        assert all(verified.get(it) == line.get(it) for it in ["name", "version", "rows", "n", "coef", "se", "cells"])


def test_it_uses_up_the_uploads_for_a_second_study_as_explain_says_and_not_for_standard_questions(studied):
    network, _, edition, lines = studied
    (explained,) = network.lines("study", studies.PAY_STUDY, "--explain")
    assert explained["uses_up"] == {"uploads": 0, "since": lines[0]["version"]}
    assert [it["likely_thin"] for it in explained["questions"]] == [True] * 5

    second = network.run("study", studies.PAY_STUDY)
    reasons = [json.loads(line)["reason"] for line in second.stdout.splitlines()]
    assert second.returncode == 3 and reasons == [explained["futile"]] * 5 and "could count no upload" in reasons[0]
    assert network.lines("review") == []
    assert network.lines("query", MAIN_JOB)[-1]["rows"] == edition["rows"]


def test_errors_clustered_by_city_are_statsmodels(binary, tmp_path):
    path, study = tmp_path / "trips.csv", tmp_path / "study.toml"
    formula = "base_pay_cents ~ distance_m + duration_s"
    study.write_text(f'[[question]]\nname = "Pay"\nformula = "{formula}"\nse = "city"\n')
    with Network.up(binary, tmp_path, Settings(nodes=4, has_default_charter=True, **DEFAULT_RULES)) as network:
        network.lines("synth", "--rows=20000", "--seed=1", "--out", path)
        receipts = network.lines("load", path)
        (fit,) = lines = studies.run(network, study)
    studies.check(study, lines, studies.trips_of(path, receipts, fit["version"]))
    assert fit["se_type"] == "city" and fit["n"] > 5000


def test_many_uploads_of_nine_drivers_are_not_enough_for_a_first_study_or_a_later_one(binary, tmp_path):
    path, study = tmp_path / "trips.csv", tmp_path / "study.toml"
    study.write_text('[[question]]\nname = "Trips"\nsql = "SELECT count(*) FROM trips"\n')
    with Network.up(binary, tmp_path, Settings(nodes=4, has_default_charter=True, **DEFAULT_RULES)) as network:

        def upload(drivers, seed):
            network.lines("synth", "--rows=1", f"--seed={seed}", "--out", path)
            header, row = path.read_text().splitlines()
            path.write_text("\n".join([header, *(f"{driver},{row.partition(',')[2]}" for driver in drivers)]))
            network.lines("load", path)

        for seed in [0, 10]:
            upload(range(9), seed + 1)
            upload(range(9), seed + 2)
            refused = network.run("study", study)
            assert (refused.returncode, network.lines("review")) == (3, []) and "at most 9 drivers" in refused.stdout
            upload([9], seed + 3)
            assert [it["event"] for it in studies.run(network, study)] == ["done"]


def test_a_study_is_sent_only_with_ten_uploads_and_each_question_of_a_cancelled_one_is_refused(studied):
    network, _, _, lines = studied
    path = network.folder / "newcomers.csv"
    network.lines("synth", "--rows=1", "--seed=2", "--out", path)
    header, row = path.read_text().splitlines()
    for names, is_refused in [(range(9), True), (range(9, 10), False)]:
        path.write_text("\n".join([header, *(f"newcomer-{name}-{row}" for name in names)]))
        network.lines("load", path)
        (explained,) = network.lines("study", studies.PAY_STUDY, "--explain")
        assert ("at most 9 uploads" in (explained["futile"] or "")) == is_refused
        if is_refused:
            assert (network.run("study", studies.PAY_STUDY).returncode, network.lines("review")) == (3, [])
    command = network.command(["study", studies.PAY_STUDY], None, studies.PATIENCE)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as client:
        job = json.loads(client.stdout.readline())["job"]
        (brief,) = network.lines("review", job)
        network.lines("cancel", job)
        ended = [json.loads(line) for line in client.stdout]
    assert "uses up the 10 uploads" in brief["description"][-1] and client.returncode == 3
    assert [(it["event"], it["name"]) for it in ended] == [("refused", it["name"]) for it in lines]
