"""The search that ends every run can find things."""

import base64
import json
import struct

import pytest

from checker import leaks
from checker.leaks import MARKER

CHARTER = f"{leaks.CITY} {leaks.DECOY_CITY}".encode()
LEAKS = {
    "an id in a log": f"saved for {leaks.PLANTERS[3]}".encode(),
    "an id in hex": leaks.PLANTERS[3].encode().hex().encode(),
    "an id inside base64": base64.b64encode(b"x" + leaks.PLANTERS[3].encode()),
    "a city beside the charter's list": CHARTER + leaks.CITY.encode(),
    "a row of 32-bit numbers": struct.pack("<3I", MARKER.wait_s, MARKER.distance_m, MARKER.base_pay_cents),
    "a column of field elements": struct.pack("<2Q", MARKER.tip_cents, MARKER.tip_cents),
    "a field in JSON": json.dumps({"tip_cents": MARKER.tip_cents}).encode(),
    "a field in Rust's debug form": f"rider_fare_cents: Some({MARKER.rider_fare_cents})".encode(),
    "a line of CSV": f"{MARKER.distance_m},{MARKER.base_pay_cents}".encode(),
    "a time": MARKER.started_at.encode(),
}


@pytest.mark.parametrize("leak", LEAKS)
def test_it_finds(leak, tmp_path):
    (tmp_path / "file").write_bytes(b"\xff" * 5 + LEAKS[leak] + b"\xff")
    assert leaks.search(tmp_path)[0]


def test_the_charters_list_of_cities_is_no_leak(tmp_path):
    (tmp_path / "charter").write_bytes(CHARTER)
    assert leaks.search(tmp_path)[0] == []
