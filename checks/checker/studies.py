"""Runs a study with review, and holds each figure that it shows to DuckDB's or statsmodels's, on the plain trips."""

import json
import math
import re
import subprocess
import tomllib
from collections.abc import Callable
from fractions import Fraction
from pathlib import Path
from typing import Any

import duckdb
from statsmodels.formula.api import ols

from .network import Remote
from .reference import Wrong, close, same

PAY_STUDY = Path(__file__).parents[2] / "examples/pay-study.toml"
HELD_OUT = "(60 * minute(started_at) + second(started_at)) % 16 = (day(started_at) - 1) % 16"
# A study is many jobs' work. Like any patience here, this tells a hang from a busy machine.
PATIENCE = 1800

Line = dict[str, Any]


def run(network: Remote, study: Path, each_line: Callable[[Line], object] = id) -> list[Line]:
    """Asks, has the groups sign once, and returns the line that ends each question."""
    with subprocess.Popen(network.command(["study", study], None, PATIENCE), stdout=subprocess.PIPE) as client:
        lines: list[Line] = []
        for line in map(json.loads, client.stdout or []):
            if not lines and not network.approve(line["job"]):
                raise RuntimeError(f"it was not approved: {line}")
            each_line(line)
            lines.append(line)
    return [line for line in lines if "name" in line]


def trips_of(csv: Path, receipts: list[Line], version: int) -> duckdb.DuckDBPyConnection:
    """`every_trip` has those of a file that a version holds, and `trips` those of them that a study takes."""
    database = duckdb.connect(config={"threads": 1})
    saved = [it for it in receipts if it["position"] <= version]
    rows = [row for it in saved for row in range(it["first_row"], it["first_row"] + it["rows"])]
    database.execute("CREATE TABLE file AS FROM read_csv(?, types = {'started_at': 'VARCHAR'})", [str(csv)])
    database.execute(
        """CREATE TABLE every_trip AS
        SELECT * REPLACE (started_at[:19]::TIMESTAMP AS started_at),
            (base_pay_cents + tip_cents + bonus_cents) * 3600 // duration_s AS hourly_pay
        FROM file WHERE rowid IN (SELECT unnest(?::JSON::BIGINT[]))""",
        [json.dumps(rows)],
    )
    return database.execute(f"CREATE VIEW trips AS FROM every_trip WHERE NOT ({HELD_OUT})")


def check(study: Path, lines: list[Line], database: duckdb.DuckDBPyConnection) -> None:
    questions = tomllib.loads(study.read_text())["question"]
    same("the names", [line["name"] for line in lines], [question["name"] for question in questions])
    same("the jobs and versions", len({(line["job"], line["version"]) for line in lines}), 1)
    for question, line in zip(questions, lines, strict=True):
        if line["event"] == "refused":
            raise Wrong(f"{line['name']} was refused: {line['reason']}")
        same("the trips that are held out", line["held_out"], HELD_OUT)
        (check_table if "sql" in question else check_fit)(question, line, database)


def check_table(question: Line, line: Line, database: duckdb.DuckDBPyConnection) -> None:
    """Its keys must be its first columns, and each of its figures must rest on all of a row's trips."""
    # DuckDB's own median takes the mean of two middle values.
    database.execute("CREATE OR REPLACE MACRO lower_median(x) AS quantile_disc(x, 0.5)")
    sql = question["sql"].replace("median(", "lower_median(").replace("FROM trips", ", count(*) FROM trips")
    keys = len(line["key_types"])
    expected = {row[:keys]: row for row in database.execute(sql).fetchall()}
    for at, (row, counts) in enumerate(zip(line["rows"], line["n"], strict=True)):
        *values, count = expected[tuple(row[:keys])]
        for column in range(keys, len(row)):
            if [at, column] not in line["withheld_values"]:
                what = f"{line['name']}, {row[:keys]}, {line['columns'][column]}"
                close(what, float(Fraction(row[column])), values[column])
                same(f"the N of {what}", counts[column], count)


def check_fit(question: Line, line: Line, database: duckdb.DuckDBPyConnection) -> None:
    cells = " OR ".join(f"({cell})" for cell in line.get("cells", ["true"]))
    trips = database.execute(f"FROM trips WHERE ({cells}) AND ({question.get('where', 'true')})").df()
    errors: dict[str, Line] = {
        "classical": {},
        "hc1": {"cov_type": "HC1"},
        "cluster": {"cov_type": "cluster", "cov_kwds": {"groups": trips.driver_id.factorize()[0]}},
        "city": {"cov_type": "cluster", "cov_kwds": {"groups": trips.city.factorize()[0]}},
    }
    fit = ols(question["formula"].replace("factor(", "C("), trips).fit(**errors[question.get("se", "classical")])
    names = {re.sub(r"C(\(.*\))\[T\.(.*)]", r"factor\1\2", name).replace(" ", ""): name for name in fit.params.index}
    names["(Intercept)"] = names.pop("Intercept")
    same("the terms and the trips", (set(line["coef"]), line["n"]), (set(names), math.floor(fit.nobs)))
    close("R²", line["r2"], fit.rsquared, 1e-9)
    for term, name in names.items():
        close(term, float(Fraction(line["coef"][term])), fit.params[name], 1e-8)
        close(f"the standard error of {term}", line["se"][term], fit.bse[name], 1e-5)
