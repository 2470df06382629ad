"""The service must start the node whatever else on the machine is late."""

from pathlib import Path

UNIT = Path(__file__).parents[2] / "packaging/ledgerline-node.service"


def test_the_service_depends_on_nothing_that_may_fail_or_never_end():
    settings = [line.split("=", 1) for line in UNIT.read_text().splitlines() if "=" in line and line[0] != "#"]
    assert ["Restart", "always"] in settings
    assert [name for name, _ in settings if name.startswith(("Requi", "BindsTo", "Condition", "Assert"))] == []
    [(name, wait)] = [(name, value) for name, value in settings if "time-wait-sync" in value or "time-sync" in value]
    assert name == "ExecStartPre" and wait.startswith("-+/usr/bin/timeout 60 ")
