"""A standing study from Python. Without reviewers it can begin in the past, so no day need pass."""

import os
import pickle
import subprocess
import time
from datetime import date

import pandas
import pytest
import statsmodels.formula.api as smf
from test_client import PATIENT, run

import ledgerline

STUDY = """
every = "month"
from = 2025-01-20
runs = 3

[[question]]
name = "pay"
sql = "SELECT city, median(base_pay_cents) AS pay FROM trips WHERE wait_s = 0 OR wait_s > 0 GROUP BY city"

[[question]]
name = "rate"
formula = "base_pay_cents ~ distance_m"

[[question]]
name = "gap"
formula = "base_pay_cents ~ factor(city), thin = drop"
"""
MONTHS = [date(2025, month, 1) for month in [1, 2, 3]]


@pytest.fixture(scope="module")
def trips():
    """Denver has too few drivers in February. Each month has trips in its first second and its last."""
    starts = pandas.date_range("2024-12-01", "2025-05-01", freq="MS")
    starts = [*starts, *(starts - pandas.Timedelta(seconds=1))]
    rows = [(driver, start) for driver in range(24) for start in starts if driver % 2 or driver < 6 or start.month != 2]
    trips = pandas.DataFrame(rows, columns=["driver_id", "start"])
    trips = trips.assign(
        city=trips.driver_id.mod(2).map({0: "denver", 1: "miami"}), distance_m=1000 + trips.index * 37 % 900
    )
    fixed = dict(
        platform="uber",
        service="ride",
        duration_s=600,
        wait_s=0,
        tip_cents=0,
        bonus_cents=0,
        rider_fare_cents=None,
        surge_pct=100,
    )
    return trips.assign(
        started_at=trips.start.dt.strftime("%FT%T-08:00"), base_pay_cents=500 + trips.index * 53 % 700, **fixed
    )


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("standing")


@pytest.fixture(scope="module")
def series(folder, trips):
    try:
        run("local", "up", folder / "pool", "--nodes", 4, "--committee", 4, "--reviewers", 0)
        trips.drop(columns="start").to_csv(folder / "trips.csv", index=False)
        run("--network", folder / "pool", "load", folder / "trips.csv")
        (folder / "study.toml").write_text(STUDY)
        pool = ledgerline.connect(folder / "pool", **PATIENT)
        series, deadline = (
            pool.submit_study(folder / "study.toml").result(**PATIENT),
            time.monotonic() + PATIENT["timeout"],
        )
        while len(series.runs) < 3 and time.monotonic() < deadline:
            time.sleep(0.5)
            series = pool.series(series.job)
        yield pickle.loads(pickle.dumps(series))
    finally:
        run("local", "down", folder / "pool")


def of(trips, month):
    return trips[trips.start.dt.to_period("M") == pandas.Period(month, "M")]


def test_each_period_has_just_its_own_trips(series, trips):
    assert (list(series.runs), series.refused, series.next_run) == (MONTHS, {}, None)
    cells = [
        (month, city, own)
        for month in MONTHS
        for city, own in of(trips, month).groupby("city")
        if own.driver_id.nunique() >= 10
    ]
    expected = [
        (pandas.Timestamp(month), city, own.base_pay_cents.quantile(0.5, "lower"), len(own))
        for month, city, own in cells
    ]
    assert (
        list(series.to_pandas("pay")[["period", "city", "pay", "N"]].itertuples(index=False)) == expected
        and len(expected) == 5
    )
    slopes = series.to_pandas("rate").query("term == 'distance_m'")
    assert list(slopes.coef) == pytest.approx(
        [smf.ols("base_pay_cents ~ distance_m", of(trips, it)).fit().params.distance_m for it in MONTHS]
    )


def test_a_line_breaks_where_its_cell_is_withheld(series):
    lines = {line.get_label(): list(line.get_ydata()) for line in series.plot("pay").lines}
    assert lines["miami"] == list(series.to_pandas("pay").query("city == 'miami'").pay)
    assert list(pandas.isna(lines["denver"])) == [False, True, False]
    assert [line.get_label() for line in series.plot("rate").lines] == ["distance_m"]
    with pytest.raises(KeyError, match="pay"):
        series.plot()


def test_fits_on_other_cells_are_told_apart_and_no_line_joins_them(series, folder):
    intercepts = series.to_pandas("gap").query("term == '(Intercept)'")
    assert list(zip(intercepts.basis, intercepts.references, strict=True)) == [
        (1, "factor(city) = denver"),
        (2, "factor(city) = miami"),
        (1, "factor(city) = denver"),
    ]
    (line,) = series.plot("gap").lines
    assert list(pandas.isna(line.get_ydata())) == [False, True, True, True, False]
    assert set(series.to_pandas("rate").basis) == {1}

    command = [os.environ["LEDGERLINE"], "--network", folder / "pool", "series", series.job]
    rate, _, gap = subprocess.run(command, capture_output=True, text=True, check=True).stdout.partition("== gap")
    tables = gap.split("the fit has other cells, terms or reference levels")
    assert ["levels are denver" in it for it in tables] == [True, False, True] and "levels are miami" in tables[1]
    assert "other cells" not in rate
