from checker import record, runs
from checker.audit import audit
from checker.network import Settings

HARD_CASES = [
    "queries with rows",
    "empty selections",
    "cells one driver short",
    "cells with just enough drivers",
    "fits with aliased terms",
    "sums past 2^64",
    "regressions refused as thin",
    "jobs on an old version",
]


def test_random_questions_get_exact_answers(binary, committee, tmp_path):
    runs.answers(binary, tmp_path, Settings(committee), seed=1, count=60)
    entries = record.read(tmp_path / runs.RECORD)
    report = audit(entries)
    assert not report.violations, str(report)
    assert [case for case in HARD_CASES if not report.counts[case]] == []
    [status] = [entry for entry in entries if entry["kind"] == "status"]
    assert sum(partition["uploads"] > 0 for partition in status["partitions"]) >= 2
