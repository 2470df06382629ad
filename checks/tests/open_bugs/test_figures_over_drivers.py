"""What is left of ST1, ST9 and ST10: see "What remains" in docs/design/privacy.md."""

from collections.abc import Callable
from pathlib import Path

import pytest

from prying import campaign, drivers
from prying.analyst import Analyst


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="counts of drivers overlap")
@pytest.mark.parametrize("attack", drivers.ATTACKS, ids=lambda it: it.__name__)
def test_no_approved_figure_rests_on_one_driver(
    attack: Callable[[Analyst], bool], binary: Path, tmp_path: Path
) -> None:
    assert not campaign.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES).is_recovered
