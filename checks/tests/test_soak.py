from checker import faults, record, runs
from checker.audit import audit
from checker.network import Settings


def test_the_promises_hold_through_each_fault_under_load(binary, committee, tmp_path):
    settings = Settings(committee)
    menu = faults.menu(settings)
    runs.soak(binary, tmp_path, settings, seed=1, rounds=1, menu=menu)
    report = audit(record.read(tmp_path / runs.RECORD))
    assert not report.violations, str(report)
    assert [name for name in menu if not report.counts[f"faults: {name}"]] == []
