"""The package against a real network, and against the same trips in the clear."""

import json
import multiprocessing
import os
import pickle
import signal
import subprocess
from fractions import Fraction
from pathlib import Path

import ledgerline
import numpy
import pandas
import pytest
import statsmodels.formula.api as smf

NOTEBOOK = Path(__file__).parents[2] / "examples" / "pay-study.ipynb"
PATIENT = {"timeout": 180}


def run(*arguments, code=0):
    ran = subprocess.run([os.environ["LEDGERLINE"], *map(str, arguments), "--json"], capture_output=True, text=True)
    assert ran.returncode == code, ran.stderr
    return [json.loads(line) for line in ran.stdout.splitlines()]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("study")
    try:
        run("local", "up", folder / "pool", "--nodes", 4, "--committee", 4, "--version-gap", 0, "--reviewers", 0, "--spare-cities", 1)
        run("synth", "--rows", 6000, "--seed", 3, "--out", folder / "trips.csv")
        run("--network", folder / "pool", "load", folder / "trips.csv")
        yield folder
    finally:
        run("local", "down", folder / "pool")


@pytest.fixture(scope="module")
def pool(folder):
    return ledgerline.connect(folder / "pool", **PATIENT)


@pytest.fixture(scope="module")
def trips(folder):
    return pandas.read_csv(folder / "trips.csv")


def test_a_query_is_exact_and_withholds_thin_cells(pool, trips):
    table = pool.query("SELECT city, avg(tip_cents) AS tip FROM trips GROUP BY city ORDER BY city", **PATIENT)
    cities = [(city, its) for city, its in trips.groupby("city") if its.driver_id.nunique() >= 10]
    assert table.rows == [(city, Fraction(int(its.tip_cents.sum()), len(its))) for city, its in cities]
    assert table.withheld and not {keys[0] for keys in table.withheld} & {city for city, _ in cities}
    assert list(table.to_pandas().tip) == pytest.approx([its.tip_cents.mean() for _, its in cities])
    assert len(table.plot().patches) == len(cities)
    assert pool.query("SELECT count(*) FROM trips", version=table.version, **PATIENT).rows == [(len(trips),)]


def test_bars_are_of_the_figures_and_named_by_all_their_keys(pool):
    table = pool.query("SELECT count(*), service, isodow(started_at) AS day FROM trips GROUP BY service, day")
    axes = table.plot()
    assert [bar.get_width() for bar in axes.patches] == [count for count, _, _ in table.rows]
    assert [label.get_text() for label in axes.get_yticklabels()] == [f"{service}, {day}" for _, service, day in table.rows]


def test_a_regression_is_least_squares(pool, trips):
    fit = pool.regress("tip_cents ~ duration_s + distance_m", where="platform = 'uber'", **PATIENT)
    chosen = trips[trips.platform == "uber"]
    x = numpy.column_stack([numpy.ones(len(chosen)), chosen.duration_s, chosen.distance_m])
    coefficients, squares, *_ = numpy.linalg.lstsq(x, chosen.tip_cents)
    errors = numpy.sqrt(numpy.diag(numpy.linalg.inv(x.T @ x)) * squares[0] / (len(chosen) - 3))
    table = fit.to_pandas()
    assert list(table.index) == ["(Intercept)", "duration_s", "distance_m"] and fit.nobs == len(chosen)
    assert list(table["coef"]) == pytest.approx(coefficients) and list(table["std err"]) == pytest.approx(errors)
    assert f"No. Observations: {len(chosen)}" in fit.summary() and fit.plot().containers


@pytest.mark.parametrize("se", ["classical", "hc1", "cluster"])
@pytest.mark.parametrize("absorbed", ["", "platform"])
def test_the_covariance_is_that_of_statsmodels(pool, folder, trips, se, absorbed):
    model, chosen = "np.log(base_pay_cents) ~ I(distance_m/1000) + duration_s", trips[trips.platform.isin(["uber", "lyft"])]
    fit = pool.regress(f"{model} {'|' if absorbed else '+'} platform", where="platform IN ('uber', 'lyft')", se=se, **PATIENT)
    kind = {"classical": {}, "hc1": {"cov_type": "HC1"}, "cluster": {"cov_type": "cluster", "cov_kwds": {"groups": chosen.driver_id.factorize()[0]}}}
    theirs = smf.ols(model.replace("np.", "numpy.") + " + platform", chosen).fit(**kind[se]).cov_params()
    terms = ["I(distance_m / 1000)", "duration_s"]
    terms = terms if absorbed else ["Intercept", *terms, "platform[T.uber]"]
    assert list(fit.cov_params().index) == list(fit.cov_params().columns) == list(fit.params)
    assert fit.cov_params().to_numpy() == pytest.approx(theirs.loc[terms, terms].to_numpy(), rel=1e-4, abs=0)
    printed = run("--network", folder / "pool", "result", fit.job)[-1]["cov"]
    assert printed == {"terms": list(fit.params), "rows": fit.cov_params().to_numpy().tolist()}


def test_a_frame_has_real_dates_and_on_request_a_row_for_each_withheld_cell(pool, trips):
    sql = """SELECT count(*) AS trips, date_trunc('month', started_at) AS month, service FROM trips
        WHERE started_at >= '2020-01-01' AND started_at < '2028-01-01' AND service = 'ride' GROUP BY service, month"""
    table = pool.query(sql, **PATIENT)
    rides = trips[trips.service == "ride"]
    months = rides.groupby(pandas.to_datetime(rides.started_at.str[:7]))
    assert table.to_pandas().set_index("month").trips.to_dict() == {month: len(its) for month, its in months if its.driver_id.nunique() >= 10}
    whole = table.to_pandas(withheld=True)
    assert sorted(whole.month) == list(pandas.date_range("2020-01-01", "2027-12-01", freq="MS")) and set(whole.service) == {"ride"}
    assert list(whole.withheld) == list(whole.trips.isna()) and (~whole.withheld).sum() == len(table.rows) > 0


def test_a_list_of_quantiles_is_plotted_with_its_fractions(pool):
    table = pool.query("SELECT platform, quantile_disc(hourly_pay, [0.75, 0.25, 0.5]) FROM trips GROUP BY platform", **PATIENT)
    axes = table.plot()
    dots = {line.get_label(): [None if numpy.isnan(it) else it for it in line.get_xdata()] for line in axes.lines}
    assert dots == {label: [row[1][at] for row in table.rows] for at, label in enumerate(["75%", "25%", "50%"])}
    assert [label.get_text() for label in axes.get_yticklabels()] == [row[0] for row in table.rows]


def test_an_answer_that_was_pickled_is_the_same_and_can_still_be_exported(pool, folder):
    for answer in pool.query("SELECT avg(tip_cents) FROM trips", **PATIENT), pool.submit_regression("tip_cents ~ distance_m").result(**PATIENT):
        again = pickle.loads(pickle.dumps(answer))
        assert repr(again) == repr(answer) and again.to_pandas().equals(answer.to_pandas())
        again.export(folder / "unpickled")
        assert run("verify", folder / "unpickled", "--charter", folder / "pool/charter")[0]["job"] == answer.job


def test_what_would_single_out_a_driver_is_refused_with_the_reason(pool):
    with pytest.raises(ledgerline.Refused, match="driver"):
        pool.query("SELECT driver_id, count(*) FROM trips GROUP BY driver_id")


def test_a_forked_process_is_told_to_connect_anew(pool, folder, trips):
    def work():
        with pytest.raises(RuntimeError, match="connect again"):
            pool.query("SELECT count(*) FROM trips", timeout=1)
        assert ledgerline.connect(folder / "pool", **PATIENT).query("SELECT count(*) FROM trips", **PATIENT).rows == [(len(trips),)]

    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(PATIENT["timeout"])
    child.kill()
    assert child.exitcode == 0
    assert pool.query("SELECT count(*) FROM trips", **PATIENT).rows == [(len(trips),)]


def test_a_job_outlasts_the_wait_for_it_and_can_be_rejoined(pool, folder, trips):
    job = pool.submit("SELECT sum(distance_m) FROM trips")
    with pytest.raises(TimeoutError):
        job.result(timeout=0)
    [again] = [it for it in ledgerline.connect(folder / "pool", **PATIENT).jobs() if it.id == job.id]
    assert again.result(**PATIENT).rows == [(trips.distance_m.sum(),)]


def test_an_exported_answer_verifies_offline_and_not_once_it_is_changed(pool, folder, trips):
    total, file, charter = int(trips.bonus_cents.sum()), folder / "answer", folder / "pool" / "charter"
    table = pool.query("SELECT sum(bonus_cents) FROM trips", **PATIENT)
    table.export(file)
    run("--network", folder / "pool", "export", table.job, "--out", folder / "again")
    for exhibit in [file, folder / "again"]:
        [shown] = run("verify", exhibit, "--charter", charter)
        assert (shown["job"], shown["version"], shown["rows"]) == (table.job, table.version, [[total]])

    whole, spelt = file.read_bytes(), lambda number: number.to_bytes(16, "little")
    for forged in [whole.replace(spelt(total), spelt(total + 1)), whole.replace(b"bonus_", b"Bonus_"), whole[:-1]]:
        assert forged != whole
        file.write_bytes(forged)
        run("verify", file, "--charter", charter, code=3)
    run("trial", "write", folder / "other", "--nodes", 4, "--committee", 4, "--hosts", "127.0.0.1:7400")
    run("verify", folder / "again", "--charter", folder / "other" / "charter", code=3)


def test_the_example_notebook_runs(folder, monkeypatch):
    monkeypatch.chdir(folder)
    cells = json.loads(NOTEBOOK.read_text())["cells"]
    exec("\n".join("".join(cell["source"]) for cell in cells if cell["cell_type"] == "code"), {})
    assert run("verify", "pay-by-city.exhibit", "--charter", "pool/charter")[0]["rows"]


def test_an_added_city_is_in_later_versions_only(pool, folder):
    sql, network = "SELECT city, count(*) FROM trips GROUP BY city", folder / "pool"
    before = pool.query(sql, **PATIENT)
    for group in range(3):
        key = network / "keys" / f"group-{group}.key"
        run("--network", network, "group", "--key", key, "add-cities", "tulsa", folder / "petition")
    after, again = pool.query(sql, **PATIENT), pool.query(sql, version=before.version, **PATIENT)
    assert pool.cities() == [*pool.cities(version=before.version), "tulsa"]
    assert after.rows == before.rows and set(after.withheld) - set(before.withheld) == {("tulsa",)}
    assert (again.rows, again.withheld) == (before.rows, before.withheld)


def test_a_held_job_says_why_and_is_answered_once_it_is_approved(folder, trips):
    reviewed = folder / "reviewed"
    try:
        run("local", "up", reviewed, "--nodes", 4, "--committee", 4, "--reviewers", 1)
        run("--network", reviewed, "load", folder / "trips.csv")
        job = ledgerline.connect(reviewed, **PATIENT).submit("SELECT count(*) FROM trips WHERE tip_cents > 0")
        with pytest.warns(ledgerline.Held, match="tip_cents"), pytest.raises(TimeoutError):
            job.result(timeout=5)
        run("--network", reviewed, "group", "--key", reviewed / "keys" / "group-0.key", "approve", job.id)
        assert job.result(**PATIENT).rows == [((trips.tip_cents > 0).sum(),)]
    finally:
        run("local", "down", reviewed)


def test_a_question_that_waits_for_an_edition_has_an_interim_answer_and_may_name_the_last(folder, trips):
    slow, sql = folder / "slow", "SELECT city, median(hourly_pay) FROM trips GROUP BY city"
    try:
        run("local", "up", slow, "--nodes", 4, "--committee", 4, "--edition", "100h")
        pool = ledgerline.connect(slow, **PATIENT)
        with pytest.raises(ledgerline.Refused, match="no job has made a version"):
            pool.query(sql, version="last")
        with pytest.raises(ValueError, match="latest"):
            pool.query(sql, version="latest")
        run("--network", slow, "load", folder / "trips.csv")
        first = pool.query(sql, **PATIENT)
        trips.head(1).assign(driver_id="newcomer").to_csv(folder / "more.csv", index=False, float_format="%d")
        run("--network", slow, "load", folder / "more.csv")
        job = pool.submit(sql)
        interim = job.interim(**PATIENT)
        assert first.rows and (interim.version, interim.rows) == (first.version, first.rows) and interim.saved_by

        def stop(result):
            raise LookupError(result.version)

        with pytest.raises(LookupError, match=str(first.version)):
            job.result(interim=stop, **PATIENT)
        assert pool.query(sql, version="last", **PATIENT).rows == first.rows
    finally:
        run("local", "down", slow)


def test_pay_without_tips_is_a_ratio_like_any_other(pool, trips):
    rates = sorted(3600 * (trips.base_pay_cents + trips.bonus_cents) // trips.duration_s)
    table = pool.query("SELECT median(3600 * (base_pay_cents + bonus_cents) // duration_s) FROM trips", **PATIENT)
    assert table.rows == [(rates[(len(rates) - 1) // 2],)]


def test_a_job_that_is_refused_for_want_of_holders_is_not_answered_when_they_are_back(folder, trips):
    apart, sql = folder / "apart", "SELECT count(*) FROM trips"
    try:
        run("local", "up", apart, "--nodes", 4, "--committee", 4, "--version-gap", 0, "--reviewers", 0, "--grace", "4s")
        run("local", "add", apart, 4, "--no-council")
        run("local", "leave", apart, 0, 1, 2, 3, "--shares-only", "--timeout", "180s")
        run("--network", apart, "load", folder / "trips.csv")
        pool, other = ledgerline.connect(apart, **PATIENT), ledgerline.connect(apart, **PATIENT)
        for node in run("local", "nodes", apart)[5:]:
            os.kill(node["pid"], signal.SIGKILL)
        with pytest.raises(TimeoutError):
            other.query(sql + " LIMIT 1", timeout=0)
        with pytest.raises(ledgerline.Refused, match="members of partition 0"):
            pool.query(sql, **PATIENT)
        listed = {job.question["sql"]: job for job in pool.jobs()}
        refused, rejoined = listed[sql], listed[sql + " LIMIT 1"]
        assert not refused.is_open
        # One that is only rejoined waits, for longer than the refusal took once the log had missed the holders.
        with pytest.raises(TimeoutError):
            rejoined.result(timeout=20)

        run("local", "start", apart)
        assert rejoined.result(**PATIENT).rows == [(len(trips),)]
        with pytest.raises(ledgerline.Refused, match="cancel"):
            refused.result(**PATIENT)
    finally:
        run("local", "down", apart)


def test_a_label_stays_text_and_a_number_keeps_its_digits(pool, trips):
    label = "CASE WHEN platform = 'uber' THEN '24/7' WHEN wait_s < 0 THEN '1/0' ELSE '9/5' END"
    table = pool.query(f"SELECT {label}, sum(wait_s) * 10000000000000000000, 4 / 3000 FROM trips GROUP BY 1", **PATIENT)
    waited = int(trips[trips.platform == "uber"].wait_s.sum()) * 10**19
    assert table.rows[0] == ("24/7", waited, Fraction(1, 750)) and table.rows[1][0] == "9/5"
    assert type(table.rows[0][1]) is int and table.withheld in ([], [("1/0",)])
    assert repr(table).splitlines()[1].split() == ["24/7", str(waited), "0.00133333"]


def test_a_fit_that_rests_on_rounding_says_so(pool, trips):
    fit = pool.regress("base_pay_cents ~ log(duration_s)", **PATIENT)
    slope = numpy.polyfit(numpy.log(trips.duration_s), trips.base_pay_cents, 1)[0]
    assert type(fit.params["log(duration_s)"]) is float and fit.params["log(duration_s)"] == pytest.approx(slope, rel=1e-9)
    assert fit.rounded == ["logarithms"] and fit.bounds.keys() == fit.params.keys() and "logarithms" in fit.summary()


def test_an_exact_frame_keeps_every_digit_beside_a_null(pool, trips):
    table = pool.query("SELECT platform, CASE WHEN platform = 'uber' THEN count(*) + 9007199254740992 END FROM trips GROUP BY 1", **PATIENT)
    frame = table.to_pandas(exact=True).set_index("platform").iloc[:, 0]
    assert type(frame["uber"]) is int and frame["uber"] == int((trips.platform == "uber").sum()) + 2**53
    assert frame["lyft"] is None


def test_a_question_that_times_out_on_its_way_to_the_log_is_named(folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stopped = folder / "stopped"
    try:
        run("local", "up", stopped, "--nodes", 4, "--committee", 4, "--version-gap", 0, "--reviewers", 0, "--grace", "10m")
        pool = ledgerline.connect(stopped, **PATIENT)
        for node in run("local", "nodes", stopped)[2:]:
            os.kill(node["pid"], signal.SIGKILL)
        monkeypatch.setattr(ledgerline.connection, "PATIENCE", 1.0)
        with pytest.raises(TimeoutError, match="after 20 s: job [0-9a-f]{64} has been sent") as late:
            pool.query("SELECT count(*) FROM trips", timeout=20)
        run("local", "start", stopped)
        job = str(late.value).split("job ")[1][:64]
        assert run("--network", stopped, "result", job, "--timeout", "180s")[-1]["event"] == "done"
    finally:
        run("local", "down", stopped)
