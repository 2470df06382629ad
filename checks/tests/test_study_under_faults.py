"""A study keeps its version and its figures while drivers upload, committees are redrawn and members are killed."""

from concurrent.futures import ThreadPoolExecutor

from checker import studies
from checker.network import DEFAULT_RULES, Network, Settings, eventually

TABLES = [
    f"SELECT {key}, {figure} FROM trips GROUP BY 1"
    for key in ["service", "city"]
    for figure in ["median(hourly_pay)", "avg(tip_cents)", "median(duration_s)"]
]


def test_a_study_outlives_handoffs_and_restarts_on_a_pool_that_grows(binary, tmp_path):
    study, trips = tmp_path / "study.toml", [tmp_path / f"trips-{seed}.csv" for seed in range(2)]
    study.write_text("".join(f"[[question]]\nname = '{sql}'\nsql = '{sql}'\n" for sql in TABLES))
    with Network.up(binary, tmp_path, Settings(epoch="10s", has_default_charter=True, **DEFAULT_RULES)) as network:
        for seed, path in enumerate(trips):
            network.lines("synth", "--rows=5000", f"--seed={seed}", "--out", path)
        receipts, loads = network.lines("load", trips[0]), []

        def restart(indexes):
            network.kill(indexes)
            network.start(indexes)

        def lose_a_member_until_a_draw():
            tenures, lost = network.tenures(), {min(network.seats()[0][0])}
            network.kill(lost)
            assert eventually(lambda: network.tenures() != tenures)
            network.start(lost)

        faults = {0.2: lambda: restart(set(network.nodes())), 0.5: lose_a_member_until_a_draw}

        def strike(line):
            if line["event"] == "admitted":
                loads.append(threads.submit(network.lines, "load", trips[1]))
            elif faults and (line.get("done", 0) >= min(faults) or "name" in line):
                faults.pop(min(faults))()

        with ThreadPoolExecutor() as threads:
            lines = studies.run(network, study, strike)
        assert all(it["position"] > lines[0]["version"] for it in loads[0].result())
    studies.check(study, lines, studies.trips_of(trips[0], receipts, lines[0]["version"]))
    assert all(line["rows"] for line in lines)
