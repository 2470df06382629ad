"""Checks random queries and formulas against DuckDB and exact rationals, on shares in the simulator or on real nodes.

    cargo build --workspace --bins --examples
    checks/python crates/lab/examples/against_duckdb target/debug/examples/rehearse SEED QUESTIONS [KIND...]
    checks/python crates/lab/examples/against_duckdb target/debug/ledgerline SEED QUESTIONS [KIND...]

The kind `effects` is asked alone, and needs `.venv/bin/pip install statsmodels`.
"""
import csv
import importlib
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

import duckdb
from dice import CITIES, NUMBERS, PLATFORMS, THIN_CITY, pick, trip

USUAL = ["queries"] * 3 + ["careless", "regressions"]
# The most of each kind's questions that may be refused. A planner that refused everything would never be wrong.
MOST_REFUSED = {"queries": 0.15, "careless": 0.8, "regressions": 0.15, "effects": 0.15, "ratios": 0.15}


def simulate(program, file, questions, min_drivers):
    command = [program, file, "--cities", "4", "--min-drivers", min_drivers]
    return map(json.loads, subprocess.check_output(command, input="\n".join(map(json.dumps, questions)), text=True).splitlines())


def on_nodes(program, file, questions, min_drivers):
    network = file.parent / "network"
    options = ["--nodes", "10", "--committee", "4", "--min-drivers", min_drivers, "--version-gap", "0", "--reviewers", "0"]
    for name, slugs in [("cities", [*CITIES, THIN_CITY]), ("platforms", PLATFORMS)]:
        (file.parent / name).write_text("\n".join(slugs))
        options += [f"--{name}", file.parent / name]
    try:
        subprocess.check_output([program, "local", "up", network, *options])
        subprocess.check_output([program, "--network", network, "load", file, "--json"])
        for question in questions:
            fit = question.get("regression")
            words = ["regress", fit["formula"], f"--where={fit['filter']}", f"--se={fit['errors']}"] if fit else ["query", question["sql"]]
            done = subprocess.run([program, "--network", network, *words, "--json"], capture_output=True, text=True)
            last = json.loads(done.stdout.splitlines()[-1])
            yield {"answer": last} if last["event"] == "done" else {"refused": last["reason"]}
    finally:
        subprocess.check_output([program, "local", "down", network])


def main(program, seed, count, *kinds):
    random.seed(seed)
    # Each driver contributes more than once, and so has several logbooks in a city.
    trips = [trip(driver) for driver in [*range(16), *range(10), 0, 1] for _ in range(pick([1, 2, 5, 20]))]
    trips = list({tuple(row.values()): row for row in trips}.values())
    with tempfile.TemporaryDirectory() as folder:
        with open(file := Path(folder) / "trips.csv", "w") as text:
            writer = csv.DictWriter(text, trips[0])
            writer.writeheader()
            writer.writerows(trips)
        db, types = duckdb.connect(), dict.fromkeys(NUMBERS, "BIGINT") | {"started_at": "VARCHAR"}
        db.execute("SET error_on_division_by_zero = false")
        wide = ", ".join(f"{name}::HUGEINT AS {name}" for name in NUMBERS)
        db.execute(f"""CREATE TABLE trips AS SELECT * REPLACE (started_at[:19]::TIMESTAMP AS started_at, {wide}),
            (base_pay_cents + tip_cents + bonus_cents)::HUGEINT * 3600 // duration_s AS hourly_pay
            FROM read_csv('{file}', types = {types})""")
        kinds = [importlib.import_module(kind) for kind in kinds or USUAL]
        drawn = [pick(kinds) for _ in range(int(count))]
        checks = [kind.check(db) for kind in drawn]
        questions = [next(check) for check in checks]
        answers = list((simulate if "rehearse" in program else on_nodes)(program, file, questions, str(getattr(kinds[0], "MIN_DRIVERS", 1))))
    outcomes = []
    for check, question, answer in zip(checks, questions, answers, strict=True):
        try:
            outcomes.append(check.send(answer))
        except (AssertionError, KeyError, duckdb.Error) as error:
            print(json.dumps(question), repr(error)[:1500], str(answer)[:300], sep="\n", file=sys.stderr)
            outcomes.append("WRONG")
    print(json.dumps({outcome: outcomes.count(outcome) for outcome in sorted(set(outcomes))}))
    for kind, most in MOST_REFUSED.items():
        refused = ["too few drivers" not in answer.get("refused", "too few drivers") for module, answer in zip(drawn, answers) if module.__name__ == kind]
        # So few may be refused by chance.
        if sum(refused) > most * len(refused) + 3:
            sys.exit(f"{sum(refused)} of {len(refused)} {kind} were refused")
    sys.exit("WRONG" in outcomes)


main(*sys.argv[1:])
