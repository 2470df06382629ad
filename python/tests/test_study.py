"""A study from Python, on a network with reviewers."""

import pickle
import time
from fractions import Fraction

import pandas
import pytest
from test_client import PATIENT, run

import ledgerline

STUDY = """
[[question]]
name = "tips"
sql = "SELECT service = 'ride' AS is_a_ride, avg(tip_cents) FROM trips GROUP BY 1"

[[question]]
name = "pay"
formula = "base_pay_cents ~ distance_m"

[[question]]
name = "nobody"
formula = "base_pay_cents ~ distance_m"
where = "city = 'honolulu'"
"""


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("reviewed")
    try:
        run("local", "up", folder / "pool", "--nodes", 4, "--committee", 4)
        run("synth", "--rows", 3000, "--seed", 3, "--out", folder / "trips.csv")
        run("--network", folder / "pool", "load", folder / "trips.csv")
        yield folder
    finally:
        run("local", "down", folder / "pool")


@pytest.mark.filterwarnings("error::ledgerline.Held")
def test_one_review_gives_each_answer_by_name_and_one_exhibit(folder):
    pool = ledgerline.connect(folder / "pool", **PATIENT)
    (folder / "study.toml").write_text(STUDY)
    with pytest.raises(ledgerline.Held, match="it is a study"):
        pool.study(folder / "study.toml")
    pool.jobs()[0].cancel()
    job = pool.submit_study(folder / "study.toml")
    for group in range(2):
        run("--network", folder / "pool", "group", "--key", folder / f"pool/keys/group-{group}.key", "approve", job.id)
    study = pickle.loads(pickle.dumps(ledgerline.connect(folder / "pool", **PATIENT).job(job.id).result(**PATIENT)))

    trips = pandas.read_csv(folder / "trips.csv")
    start = pandas.to_datetime(trips.started_at.str[:19]).dt
    taken = trips[(60 * start.minute + start.second) % 16 != (start.day - 1) % 16]
    groups = taken.groupby(taken.service == "ride")
    assert study["tips"].rows == [(key, Fraction(int(its.tip_cents.sum()), len(its))) for key, its in groups]
    assert study["tips"].n == [(None, len(its)) for _, its in groups]
    assert list(study["tips"].to_pandas().N) == [len(its) for _, its in groups]
    assert (study["pay"].nobs, study["pay"].version) == (len(taken), study.version)
    assert list(study) == ["tips", "pay"] and "too few new drivers" in study.refused["nobody"]
    assert "OLS" in repr(study) and "Refused" in repr(study)

    study.export(folder / "exhibit")
    lines = run("verify", folder / "exhibit", "--charter", folder / "pool/charter")
    assert [line["event"] for line in lines] == ["verified", "verified", "refused"]
    with pytest.raises(ledgerline.Refused, match="could count no upload"):
        pool.submit_study(folder / "study.toml")

    further = '[[question]]\nname = "waits"\nsql = "SELECT sum(wait_s) FROM trips"\n'
    (folder / "revised.toml").write_text(STUDY + further)
    job = pool.submit_study(folder / "revised.toml", again=study.job)
    for group in range(2):
        run("--network", folder / "pool", "group", "--key", folder / f"pool/keys/group-{group}.key", "approve", job.id)
    revised = job.result(**PATIENT)
    assert (revised.version, revised["tips"].rows) == (study.version, study["tips"].rows)
    assert (revised.question["again"], revised["waits"].rows) == (study.job, [(taken.wait_s.sum(),)])
    assert (study.again, revised.again, revised["waits"].again) == (None, study.job, study.job)


def test_a_study_that_is_refused_in_full_has_no_answer_and_no_exhibit(tmp_path):
    network = tmp_path / "pool"
    try:
        run("local", "up", network, "--nodes", 4, "--committee", 4, "--reviewers", 0)
        pool, nobody = ledgerline.connect(network, **PATIENT), STUDY[STUDY.rindex("[[question]]") :]
        run("synth", "--rows", 100, "--seed", 3, "--out", tmp_path / "trips.csv")
        run("--network", network, "load", tmp_path / "trips.csv")
        (tmp_path / "once.toml").write_text(nobody)
        with pytest.raises(ledgerline.Refused, match="every question of the study was refused"):
            pool.study(tmp_path / "once.toml", **PATIENT)

        (tmp_path / "standing.toml").write_text('every = "week"\nfrom = 2025-03-03\nruns = 1\n' + nobody)
        job = pool.submit_study(tmp_path / "standing.toml")
        while not (runs := job.result(**PATIENT).runs):
            time.sleep(0.2)
        (only,) = runs.values()
        with pytest.raises(ledgerline.Refused, match="every question of the study was refused"):
            only.export(tmp_path / "exhibit")
        assert not (tmp_path / "exhibit").exists()
    finally:
        run("local", "down", network)


def test_a_mistake_in_the_file_is_named(folder):
    (folder / "bad.toml").write_text(STUDY.replace("where", "filter"))
    with pytest.raises(ValueError, match="line 13"):
        ledgerline.connect(folder / "pool", **PATIENT).study(folder / "bad.toml")
