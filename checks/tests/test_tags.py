"""Which rows `load` takes for one trip."""

from pathlib import Path

from checker.network import Network, Settings

HEADER = (
    "driver_id,started_at,city,platform,service,duration_s,wait_s,distance_m,"
    "base_pay_cents,tip_cents,bonus_cents,rider_fare_cents,surge_pct"
)
SETTINGS = Settings(nodes=4, has_default_charter=True, options=("--min-drivers=1", "--reviewers=0", "--version-gap=0"))


def row(fraction: str = "", wait: int = 0, tip: int = 0) -> str:
    return f"d,2024-03-01T12:00:00{fraction}Z,chicago,uber,ride,900,{wait},5000,700,{tip},0,1400,100"


def count_after(binary: Path, folder: Path, *files: list[str]) -> int:
    with Network.up(binary, folder, SETTINGS) as network:
        (network.home / "keys/drivers.key").write_text("01" * 32)
        for rows in files:
            (folder / "trips.csv").write_text("\n".join([HEADER, *rows]))
            network.lines("load", folder / "trips.csv")
        return int(network.lines("query", "SELECT count(*) FROM trips")[-1]["rows"][0][0])


def test_a_fraction_of_a_second_makes_no_other_trip(binary: Path, tmp_path: Path) -> None:
    assert count_after(binary, tmp_path, [row(".123456"), row(".5")], [row(".123")], [row()]) == 1


def test_two_trips_of_one_upload_count_though_their_tags_are_equal(binary: Path, tmp_path: Path) -> None:
    """The pair was found by search, for this key."""
    assert count_after(binary, tmp_path, [row(wait=502, tip=14), row(wait=387, tip=221)]) == 2
