"""D11, D12, and what is left of D7: see "What remains" in docs/design/privacy.md."""

import pytest
from prying import campaign, remains


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no fix is possible")
@pytest.mark.parametrize("attack", remains.ATTACKS, ids=lambda it: it.__name__)
def test_editions_keep_an_unusual_driver_secret(attack, binary, tmp_path):
    assert not campaign.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES).is_recovered
