import random

from checker import leaks, record, runs, trips
from checker.audit import audit
from checker.network import Settings
from checker.questions import CENSUS, Query, Regression


def test_an_upload_of_30000_trips_is_saved_whole_and_once(binary, tmp_path):
    large = trips.some_trips(random.Random(1), 30_000)
    with runs.staged(binary, tmp_path, Settings(nodes=4), seed=1) as stage:
        for sent in [large[:1], large, large[::-1]]:
            stage.clients.load([trips.Contribution(leaks.DRIVER, sent)])
        for question in [CENSUS, Query([["median", "hourly_pay"]]), Regression("hourly_pay", ["distance_m"])]:
            stage.clients.ask(question)
    report = audit(record.read(tmp_path / runs.RECORD))
    assert not report.violations, str(report)
    assert report.counts["jobs checked"] == 3
