"""K66: see "Every part of `make check`" in docs/reliability.md."""

import re
from pathlib import Path

import pytest

RECORD = Path(__file__).parents[3] / "docs/reliability.md"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parts take many hours, and some fail")
def test_one_commit_has_passed_every_long_check():
    table = RECORD.read_text().split("## Every part of `make check`")[1].split("\n## ")[0]
    runs = re.findall(r"^\| `.*? \| (.*?) \| (.*?) \|$", table, re.MULTILINE)
    commits, results = zip(*runs)
    assert len(set(commits)) == 1 and set(results) == {"passed"}
