"""K66: see "Every part of `make check`" in docs/contributing/reliability.md."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]


def runs():
    """Each is some parts, their commit and their result."""
    table = (ROOT / "docs/contributing/reliability.md").read_text().split("## Every part of `make check`")[1].split("\n## ")[0]
    return re.findall(r"^\| (`.*?) \| (.*?) \| (.*?) \|$", table, re.MULTILINE)


def test_the_record_has_every_long_check_once():
    makefile = (ROOT / "Makefile").read_text().replace("\\\n", "")
    lists = re.findall(r"(?:CHECKS :=|\$\(CHECKS\)) ([^)\n]+)", makefile)
    recorded = [part for parts, _, _ in runs() for part in re.findall(r"`(.*?)`", parts)]
    assert sorted(recorded) == sorted([*" ".join(lists).split(), "planted", "narrow-storm", "hour"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parts take many hours, and some fail")
def test_one_commit_has_passed_every_long_check():
    _, commits, results = zip(*runs())
    assert len(set(commits)) == 1 and set(results) == {"passed"}
