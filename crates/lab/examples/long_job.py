"""One job of over 10^9 products that each need traffic, while nodes are killed, committees hand over and short jobs are asked.

    checks/python crates/lab/examples/long_job.py target/release/ledgerline [TRIPS]
"""
import csv
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

KILL_EVERY = 45
# Each of the large values takes some fifteen products a trip to compare with.
VALUES = [*range(1500, 4000, 7), *(i * 7_299_709 for i in range(1, 210))]
LONG = f"SELECT count(*), sum(tip_cents) FROM trips WHERE hourly_pay IN ({', '.join(map(str, VALUES))})"


def peak_megabytes(pid):
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
    except (OSError, IndexError):
        return 0


def main(program, count="270000"):
    run = lambda *words: [json.loads(line) for line in subprocess.check_output([program, *words, "--json"], text=True).splitlines()]
    with tempfile.TemporaryDirectory() as folder:
        network, file = f"{folder}/network", f"{folder}/trips.csv"
        ask = lambda *words: run("--network", network, *words)
        handoffs = lambda: sum(partition["handoffs"] for partition in ask("status")[0]["partitions"])
        run("synth", "--rows", count, "--seed", "1", "--out", file)
        trips = list(csv.DictReader(open(file)))
        pay = lambda trip: sum(int(trip[f"{part}_cents"]) for part in ["base_pay", "tip", "bonus"]) * 3600 // int(trip["duration_s"])
        tips = [int(trip["tip_cents"]) for trip in trips if pay(trip) in VALUES]
        run("local", "up", network, "--nodes", "20", "--committee", "4", "--version-gap", "0", "--reviewers", "0", "--epoch", "3m")
        try:
            ask("load", file)
            products, before, began = ask("query", LONG, "--explain")[0]["products"], handoffs(), time.time()
            long = subprocess.Popen([program, "--network", network, "query", LONG, "--json"], stdout=open(f"{folder}/answer", "w"))
            waits, kills, memory = [], 0, 0
            while long.poll() is None:
                nodes = run("local", "nodes", network)
                memory = max(memory, *(peak_megabytes(node["pid"]) for node in nodes))
                if time.time() - began > KILL_EVERY * (kills + 1):
                    os.kill(random.choice([node["pid"] for node in nodes if node["running"]]), signal.SIGKILL)
                    kills += 1
                asked = time.time()
                assert ask("query", "SELECT count(*) FROM trips")[-1]["rows"] == [[len(trips)]]
                waits.append(round(time.time() - asked, 1))
                run("local", "start", network)
                print(f"{time.time() - began:.0f} s: a short job took {waits[-1]} s; {memory} MB", file=sys.stderr)
                time.sleep(10)
            answer = json.loads(Path(folder, "answer").read_text().splitlines()[-1])
            assert answer.get("rows") == [[len(tips), sum(tips)]], answer
            print(json.dumps({
                "products": products, "seconds": round(time.time() - began), "kills": kills, "handoffs": handoffs() - before,
                "most_megabytes": memory, "short_waits": sorted(waits), "verdicts": ask("verdicts"),
            }))
        finally:
            run("local", "down", network)


main(*sys.argv[1:])
