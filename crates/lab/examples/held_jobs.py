"""How long questions wait for admission under the default rules, while 50,000 contributions an hour come in, and when none do.

    python3 crates/lab/examples/held_jobs.py target/release/ledgerline [NODES [COMMITTEE]]
"""
import csv
import itertools
import json
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

A_SECOND, TRIPS = 14, 12
REGRESSION = ["regress", "base_pay_cents ~ distance_m + duration_s + surge_pct + factor(platform)"]
PLAIN = ["regress", "base_pay_cents ~ distance_m + duration_s + surge_pct"]
RATES = ["query", "SELECT city, median(hourly_pay) FROM trips GROUP BY city"]
COUNT = ["query", "SELECT count(*) FROM trips"]
# Only the first load has trips from before 2020.
HOPELESS = ["query", "SELECT sum(tip_cents) FROM trips WHERE started_at < '2020-01-01'"]

program, nodes, committee = [*sys.argv[1:], *["", "4", "4"][len(sys.argv) - 1 :]]


def run(home, *words):
    lines = subprocess.check_output([program, "--network", home, "--json", *map(str, words)], text=True)
    return [json.loads(line) for line in lines.splitlines()]


def wait(home, question):
    """Seconds until the question is admitted or goes to review, and which. An admitted one is followed to its end."""
    began, command = time.monotonic(), [program, "--network", home, "--json", *question]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as asking:
        for event in map(json.loads, asking.stdout):
            if event["event"] == "admitted" or "approval" in event.get("reason", ""):
                waited = time.monotonic() - began
                asking.stdout.read() if event["event"] == "admitted" else asking.kill()
                return waited, event["event"]
    raise SystemExit(f"{question} ended with {asking.returncode}")


def report(what, waits):
    seconds, held = [it[0] for it in waits], sum(it[1] == "held" for it in waits)
    print(f"{what:64} {len(waits):3} jobs, {held:2} to review; median {statistics.median(seconds):5.1f} s, most {max(seconds):5.1f} s", flush=True)


def spaced(home, question, times, pause=0):
    return [(wait(home, question), time.sleep(pause))[0] for _ in range(times)]


@contextmanager
def meanwhile(act):
    stop = threading.Event()
    thread = threading.Thread(target=lambda: [act() for _ in iter(stop.is_set, True)])
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def contributions(file):
    """Made-up drivers' trips, cut into contributions that each come from a driver of their own."""
    rows = csv.DictReader(open(file))
    for number in itertools.count():
        yield [row | {"driver_id": f"d{number}"} for row in itertools.islice(rows, TRIPS)]


def main(folder):
    home, rival = folder / "pool", folder / "rival"
    run(home, "synth", "--rows", 400_000, "--out", folder / "made-up.csv")
    supply, files = list(itertools.islice(contributions(folder / "made-up.csv"), 400_000 // TRIPS)), itertools.count()
    random.Random(1).shuffle(supply)

    def load(count, change=lambda row: row):
        rows, path = [change(row) for _ in range(count) for row in supply.pop()], folder / f"{next(files)}.csv"
        with open(path, "w") as file:
            writer = csv.DictWriter(file, rows[0].keys())
            writer.writeheader(), writer.writerows(rows)
        run(home, "load", path)

    analyst = run(home, "charter", "adopt", home / "charter", rival)[0]["analyst"]
    run(home, "group", "--key", home / "keys/group-1.key", "vouch-analyst", analyst)
    load(20, lambda row: row | {"started_at": "2012" + row["started_at"][4:]})
    load(2500)
    report("the first regression", [wait(home, REGRESSION)])

    with ThreadPoolExecutor(64) as pool:
        with meanwhile(lambda: (pool.submit(load, A_SECOND), time.sleep(1))):
            report("rates, alone", spaced(home, RATES, 5, 1))
            report("regressions with no factor, one straight after another", spaced(home, PLAIN, 6))
            report("regressions by platform, likewise", spaced(home, REGRESSION, 4))
            with meanwhile(lambda: wait(rival, COUNT)):
                report("regressions, beside an analyst who loops", spaced(home, REGRESSION, 3))
                report("rates, beside that", spaced(home, RATES, 5, 1))
            burst = [pool.submit(wait, rival, COUNT) for _ in range(10)]
            time.sleep(1)
            report("a regression, behind a burst", [wait(home, REGRESSION)])
            report("the burst", [it.result() for it in burst])
            with meanwhile(lambda: wait(rival, HOPELESS)):
                time.sleep(1)
                report("rates, beside an analyst who loops on what cannot pass", spaced(home, RATES, 5, 1))
                report("the first regression beside that", [wait(home, REGRESSION)])
                report("later ones", spaced(home, REGRESSION, 2))
        time.sleep(3)
        wait(home, COUNT)
        burst = [pool.submit(wait, asker, REGRESSION) for asker in [home, rival] * 5]
        report("rates, on a quiet pool", spaced(home, RATES, 3))
        report("a burst, on a quiet pool", [it.result() for it in burst])


with tempfile.TemporaryDirectory(prefix="ledgerline-held-") as name:
    try:
        run(name, "local", "up", f"{name}/pool", "--nodes", nodes, "--committee", committee)
        main(Path(name))
    finally:
        run(name, "local", "down", f"{name}/pool")
