"""N18: see "What remains" in docs/design/privacy.md."""

from collections.abc import Callable
from pathlib import Path

import pytest

from prying import campaign, pseudonyms
from prying.analyst import Analyst


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fixes that were tried failed")
@pytest.mark.parametrize("attack", pseudonyms.ATTACKS, ids=lambda it: it.__name__)
def test_no_figure_can_be_tied_to_one_driver(attack: Callable[[Analyst], bool], binary: Path, tmp_path: Path) -> None:
    assert not campaign.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES).is_recovered
