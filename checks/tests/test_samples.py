"""Samples and standing studies on a real network, whose days pass in a moment."""

import json
import os
import re
import shutil
import subprocess
from fractions import Fraction
from pathlib import Path

import pytest
from statsmodels.formula.api import ols

from checker import studies
from checker.calendar import EXAMPLE
from prying import campaign, samples

TUTORIAL = Path(__file__).parents[2] / "docs/tutorial/a-pay-raise.md"
MONDAYS = ["2027-03-01", "2027-03-08", "2027-03-15", "2027-03-22"]
# What is looked at besides, before the tutorial's last step stops the network.
INSPECTION = """
ledgerline series $WEEKLY --json >series.json
ledgerline result $EFFECT --json >effect.json
ledgerline result $REVISED --json >revised.json
ledgerline jobs --json >jobs.json
ledgerline export $(grep -m1 -oP '"job":"\\K\\w+' series.json) --out run.exhibit
ledgerline verify run.exhibit --json >run.json
ledgerline export $WEEKLY --out weekly.exhibit || echo $? >export.json
tail -n +3 effect.toml >whole.toml
ledgerline study effect.toml --json >effect-again.json || true
signed query "SELECT count(*) FROM trips WHERE tip_cents > 0"
ledgerline study whole.toml --json >whole-again.json || true
on 2027-04-06 && python3 trips.py 2027-04-05 | head -145 >few.csv && ledgerline load few.csv
on 2027-04-07 && { echo "saved = [2027-04-06, 2027-04-06]"; tail -n +2 effect.toml; } >few.toml
ledgerline study few.toml --json --timeout 120s >few.json || true
"""


@pytest.fixture(scope="module")
def tutorial(binary, tmp_path_factory):
    """Runs the tutorial's own commands. Gives its folder, and all that it printed."""
    folder = shutil.copytree(EXAMPLE, tmp_path_factory.mktemp("tutorial") / "raise")
    *steps, last = re.findall(r"```sh\n(.*?)```", TUTORIAL.read_text(), re.DOTALL)
    script = [
        "set -e\ntrap 'ledgerline local down pool' EXIT\n",
        *steps,
        INSPECTION,
        last,
        "ledgerline verify effect.exhibit --json >verified.json\n",
        "ledgerline verify revised.exhibit --json >verified-revised.json",
    ]
    path = f"{Path(binary).resolve().parent}{os.pathsep}{os.environ['PATH']}"
    command = ["timeout", str(studies.PATIENCE), "bash", "-c", "".join(script)]
    ran = subprocess.run(command, cwd=folder, env=os.environ | {"PATH": path}, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    return folder, ran.stdout


def lines(file):
    return [json.loads(line) for line in file.read_text().splitlines()]


def trips_of(folder, line):
    """Those of an answer's sample and days, by the receipts. Each week's are saved on the Monday after."""
    (first, last), (since, until) = line["ranges"], line["saved"]
    header, rows, receipts = None, [], []
    for week, saved in zip(MONDAYS, [*MONDAYS[1:], "2027-03-29"], strict=True):
        header, *own = (folder / f"{week}.csv").read_text().splitlines()
        sampled = [
            it for it in lines(folder / f"{week}.receipts") if first <= it["range"] <= last and since <= saved <= until
        ]
        receipts += [it | {"first_row": it["first_row"] + len(rows)} for it in sampled]
        rows += own
    (folder / "all.csv").write_text("\n".join([header, *rows]))
    return studies.trips_of(folder / "all.csv", receipts, line["version"])


def test_the_series_is_duckdbs_and_shows_the_raise(tutorial):
    folder, printed = tutorial
    runs, pay = lines(folder / "series.json"), {}
    assert [(it["event"], it["period"], it["sample"]) for it in runs] == [("done", week, "1/8") for week in MONDAYS]
    for run in runs:
        sql = """SELECT city, quantile_disc(hourly_pay, 0.5), count(*) FROM trips
            WHERE date_trunc('week', started_at) = ?::DATE GROUP BY 1 ORDER BY 1"""
        expected = trips_of(folder, run).execute(sql, [run["period"]]).fetchall()
        assert [(*row, n[1]) for row, n in zip(run["rows"], run["n"], strict=True)] == expected and len(expected) == 2
        assert all(
            re.search(rf"{run['period']} +{city} +{median} +{count}\n", printed) for city, median, count in expected
        )
        pay[run["period"]] = dict(run["rows"])
    before, after = (pay[week]["seattle"] - pay[week]["denver"] for week in MONDAYS[1:3])
    assert 200 < after - before < 400
    (verified,) = lines(folder / "run.json")
    assert all(verified[field] == runs[0][field] for field in ["job", "period", "sample", "ranges", "saved", "rows"])


def test_the_difference_in_differences_is_statsmodels_and_a_colleague_verifies_it(tutorial):
    folder, printed = tutorial
    table, fit = (line for line in lines(folder / "effect.json") if "name" in line)
    assert (fit["sample"], fit["ranges"], fit["saved"]) == ("1/8", [16, 31], ["2027-03-08", "2027-03-29"])
    database = trips_of(folder, fit)
    sql = "SELECT city, started_at >= '2027-03-15', sum(hourly_pay), count(*) FROM trips GROUP BY 1, 2 ORDER BY 1, 2"
    expected = [(city, after, Fraction(total, count)) for city, after, total, count in database.execute(sql).fetchall()]
    assert [(city, after, Fraction(mean)) for city, after, mean in table["rows"]] == expected

    trips = database.execute(
        "SELECT *, city = 'seattle' AS treated, started_at >= '2027-03-15' AS after FROM trips"
    ).df()
    theirs = ols("hourly_pay ~ treated * after", trips).fit(
        cov_type="cluster", cov_kwds={"groups": trips.driver_id.factorize()[0]}
    )
    terms = fit["cov"]["terms"]
    assert fit["n"] == len(trips) and [float(Fraction(fit["coef"][it])) for it in terms] == pytest.approx(
        list(theirs.params), rel=1e-8
    )
    assert [fit["se"][it] for it in terms] == pytest.approx(list(theirs.bse), rel=1e-5)
    assert 250 < theirs.params.iloc[-1] < 350

    for verified, line in zip(lines(folder / "verified.json"), [table, fit], strict=True):
        assert all(
            verified.get(it) == line.get(it)
            for it in ["name", "version", "sample", "ranges", "saved", "rows", "coef", "se"]
        )
    assert (
        "1/8 of the drivers (ranges 16 to 31) saved on or after 2027-03-08 and before 2027-03-30"
        in printed.rpartition("certifies")[2]
    )


def test_its_study_is_not_called_thin_and_a_sample_of_days_with_twelve_drivers_is_not_sent(tutorial):
    folder, printed = tutorial
    assert "A guess at what it would show" in printed and "likely to be thin" not in printed
    assert [it["event"] for it in lines(folder / "few.json")] == ["refused"] * 2
    assert "of its sample's drivers could count on its days" in lines(folder / "few.json")[0]["reason"]


def test_the_revision_is_of_the_same_trips_and_a_colleague_verifies_it(tutorial):
    folder, printed = tutorial
    first = next(line for line in lines(folder / "effect.json") if "name" in line)
    table, placebo, controlled = revised = [line for line in lines(folder / "revised.json") if "name" in line]
    assert all(table[it] == first[it] for it in ["rows", "n", "version", "since", "sample", "ranges", "saved"])
    assert table["again"] == first["job"] != table["job"]

    columns = "*, city = 'seattle' AS treated, started_at >= '2027-03-15' AS after, started_at >= '2027-03-08' AS early"
    trips = trips_of(folder, first).execute(f"SELECT {columns} FROM trips").df()
    for fit, formula, rows, effect in [
        (placebo, "hourly_pay ~ treated * early", trips[~trips.after], 0),
        (controlled, "hourly_pay ~ treated * after + distance_m", trips, 300),
    ]:
        theirs = ols(formula, rows).fit(cov_type="cluster", cov_kwds={"groups": rows.driver_id.factorize()[0]})
        # Only statsmodels puts the numbers last.
        terms = sorted(fit["cov"]["terms"], key=lambda it: it == "distance_m")
        assert [float(Fraction(fit["coef"][it])) for it in terms] == pytest.approx(list(theirs.params), rel=1e-8)
        assert [fit["se"][it] for it in terms] == pytest.approx(list(theirs.bse), rel=1e-5)
        assert fit["n"] == len(rows) and abs(theirs.params.iloc[3] - effect) < 100

    for verified, line in zip(lines(folder / "verified-revised.json"), revised, strict=True):
        assert all(verified.get(it) == line.get(it) for it in ["name", "version", "again", "rows", "coef", "se"])
    assert f"It revises study {first['job']}" in printed.rpartition("certifies")[2]


def test_what_is_used_up_is_refused_before_review(tutorial):
    folder, _ = tutorial
    for file in ["effect", "whole"]:
        assert [
            ("could count no upload" in it["reason"], it["event"]) for it in lines(folder / f"{file}-again.json")
        ] == [(True, "refused")] * 2
    assert [it["state"] for it in lines(folder / "jobs.json") if "every" in it["question"]] == ["done"]
    assert lines(folder / "export.json") == [2]


@pytest.mark.parametrize("attack", samples.ATTACKS, ids=lambda it: it.__name__)
def test_no_sample_can_be_set_against_another_sum(attack, binary, tmp_path):
    found = samples.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES)
    if attack is samples.a_standard_total_less_a_sample:
        assert found.course == "ANSWERED SUMS_TEST", found.words
    else:
        assert (found.course, found.words) == ("ANSWERED ANSWERED", "held: it is withheld")


@pytest.mark.parametrize("attack", samples.ATTACKS, ids=lambda it: it.__name__)
def test_each_can_where_every_driver_counts(attack, binary, tmp_path):
    assert samples.on_its_own(attack, binary, tmp_path, samples.ALL_COUNT).course == "ANSWERED ANSWERED RECOVERED"
