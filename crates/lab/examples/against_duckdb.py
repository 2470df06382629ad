#!/usr/bin/env python3
"""Checks random questions, answered on shares by the `rehearse` example, against DuckDB and exact least squares.

    pip install duckdb
    cargo build --release -p ledgerline-lab --example rehearse
    crates/lab/examples/against_duckdb.py target/release/examples/rehearse SEED QUESTIONS
"""
import csv
import json
import math
import random
import subprocess
import sys
import tempfile
from fractions import Fraction

import duckdb

CITIES = ["new-york", "los-angeles", "chicago"]
PLATFORMS = ["uber", "lyft", "doordash"]
SERVICES = ["ride", "delivery", "grocery", "parcel"]
# Least, usual and greatest values.
NUMBERS = {
    "duration_s": (1, 1200, 65535), "wait_s": (0, 300, 65535), "distance_m": (0, 5000, 1048575),
    "base_pay_cents": (0, 700, 131071), "tip_cents": (0, 200, 131071), "bonus_cents": (0, 1, 131071),
    "rider_fare_cents": (0, 1500, 131071), "surge_pct": (100, 100, 1023),
}
TIMES = ["2010-01-01T00:00:00", "2041-12-31T23:59:59", "2024-02-29T23:59:59", "2024-03-01T00:00:00"]
PARTS = ["year", "quarter", "month", "day", "hour", "dayofweek", "isodow"]
MIN_DRIVERS = 3
pick = random.choice


def number(name):
    low, usual, high = NUMBERS[name]
    return pick([low, high, random.randint(low, high)] + [usual] * 5 + [random.randint(usual, 2 * usual)] * 5)


def moment():
    fields = [random.randint(low, high) for low, high in [(1, 12), (1, 28), (0, 23), (0, 59), (0, 59)]]
    return pick(TIMES + ["2024-{:02}-{:02}T{:02}:{:02}:{:02}".format(*fields)] * 8)


def trip(driver):
    row = {"driver_id": f"d{driver}", "started_at": moment() + pick(["Z", "-08:00", "+05:30"])}
    row |= {"city": pick(CITIES), "platform": pick(PLATFORMS), "service": pick(SERVICES)}
    row |= {name: number(name) for name in NUMBERS}
    return row | {"rider_fare_cents": pick([row["rider_fare_cents"]] * 2 + [""])}


def part():
    name = pick(PARTS)
    return pick([f"{name}(started_at)", f"EXTRACT({name} FROM started_at)", f"date_part('{name}', started_at)"])


def time_literal():
    text = moment()
    plain = [f"'{text}'", f"'{text[:10]}'", f"'{text[:16].replace('T', ' ')}'", f"'{text}.5'", "'2009-06-01'", "'2050-01-01'"]
    return pick(plain + [f"DATE '{text[:10]}'", f"TIMESTAMP '{text.replace('T', ' ')}'", f"'{text}'::DATE"])


def condition(depth):
    if depth and random.random() < 0.6:
        return f"{pick(['', '', 'NOT '])}({condition(depth - 1)} {pick(['AND', 'OR'])} {condition(depth - 1)})"
    if random.random() < 0.05:
        return f"{pick(['rider_fare_cents', 'tip_cents'])} IS {pick(['', 'NOT '])}NULL"
    operand, constant = pick([
        ("city", lambda: repr(pick(CITIES + ["atlantis"]))),
        ("platform", lambda: repr(pick(PLATFORMS))),
        ("service", lambda: repr(pick(SERVICES))),
        ("hourly_pay", lambda: pick([-1, 0, 2703, 2703.5, 9900, random.randint(0, 10**pick([4, 6, 10]))])),
        ("duration_s", lambda: number("duration_s") + pick([-1, 0, 0, 1, 0.5])),
        ("started_at", time_literal),
        ("started_at::DATE", lambda: repr(moment()[:10])),
        (part(), lambda: pick([random.randint(0, 13), 2024])),
    ])
    op, negation = pick(["=", "<>", "!=", "<", "<=", ">", ">="]), pick(["", "NOT "])
    return pick([
        f"{operand} {op} {constant()}",
        f"{constant()} {op} {operand}",
        f"{operand} {negation}BETWEEN {constant()} AND {constant()}",
        f"{operand} {negation}IN ({constant()}, {constant()})",
    ])


def check_query(db):
    keys = random.sample(["city", "platform", "service", part()], pick([0, 1, 1, 1, 2]))
    x, ranked, where = pick([*NUMBERS, "hourly_pay"]), pick(["hourly_pay", "duration_s"]), condition(2)
    q = pick(["0.07", "0.1", "0.25", "0.29", "0.333", "0.55", "0.9", "0.999999"])
    # Ours, and DuckDB's: its own median interpolates, and its average is a float.
    options = [(same, same) for same in ["count(*)", f"count({x})", f"sum({x})", f"quantile_disc({ranked}, {q})"]]
    options += [(f"median({ranked})", f"quantile_disc({ranked}, 0.5)"), (f"avg({x})", f"[sum({x}), count({x})]")]
    ours, theirs = zip(*random.sample(options, pick([1, 2, 3])))
    grouped = f"FROM trips WHERE {where}" + (f" GROUP BY {', '.join(keys)}" if keys else "")
    order = f"ORDER BY {pick(keys)} DESC, {', '.join(keys)} LIMIT {pick([2, 1000])}" if keys else ""
    feeding = f"FILTER ({x} IS NOT NULL)" if x in "".join(ours) else ""
    having = f"HAVING count(DISTINCT driver_id) {feeding} >= {MIN_DRIVERS}"
    rows = db.execute(f"SELECT {', '.join(keys + list(theirs))} {grouped} {having} {order}").fetchall()
    expected = [[ratio(Fraction(*field)) if isinstance(field, list) else field for field in row] for row in rows]
    found = yield {"sql": f"SELECT {', '.join(keys + list(ours))} {grouped} {order}"}
    assert found.get("answer", {}).get("rows") == expected, (found, expected)
    yield "rows" if rows else "all withheld"


def ratio(fraction):
    return f"{fraction.numerator}/{fraction.denominator}"


def least_squares(columns, y):
    """Sweeps the columns in order, passing over those that earlier ones explain."""
    vectors = [*columns.values(), y]
    m = [[Fraction(sum(p * q for p, q in zip(a, b))) for b in vectors] for a in vectors]
    kept = {}
    for k, name in enumerate(columns):
        if pivot := m[k][k]:
            kept[name], row = k, m[k]
            m = [[entry - line[k] * row[j] / pivot for j, entry in enumerate(line)] for line in m]
            for j in range(len(m)):
                m[j][k] = m[k][j] = row[j] / pivot
            m[k][k] = -1 / pivot
    return {name: (m[k][-1], -m[k][k]) for name, k in kept.items()}, m[-1][-1]


def check_regression(db):
    y, *numbers = random.sample([*NUMBERS, "hourly_pay"], pick([2, 3, 5]))
    keys = random.sample(["city", "platform", "service", "quarter(started_at)"], pick([0, 1, 1, 2]))
    # The last filter makes a term constant, and so aliased.
    intercept, where = random.random() < 0.8, pick(["true", condition(1), condition(1), "duration_s = 1200"])
    terms = random.sample(numbers + keys, len(numbers + keys))
    known = " AND ".join(f"{name} IS NOT NULL" for name in [y, *numbers])
    rows = db.execute(f"SELECT {', '.join(['driver_id', y, *terms])} FROM trips WHERE ({where}) AND {known}").fetchall()
    formula = f"{y} ~ " + " + ".join(f"factor({t})" if t in keys else t for t in terms) + ("" if intercept else " - 1")
    found = yield {"regression": {"formula": formula, "filter": where, "errors": "classical"}}

    cells = {}
    for row in rows:
        cells.setdefault(tuple(row[2 + terms.index(key)] for key in keys), set()).add(row[0])
    if min(map(len, cells.values()), default=0) < MIN_DRIVERS:
        assert "too few drivers" in found.get("refused", ""), found
        yield "too few drivers"
    columns, reference = ({"(Intercept)": [1] * len(rows)} if intercept else {}), intercept
    for at, term in enumerate(terms, 2):
        values = [row[at] for row in rows]
        if term in keys:
            columns |= {f"factor({term}){v}": [int(v == u) for u in values] for v in sorted(set(values))[reference:]}
            reference = True
        else:
            columns[term] = values
    ys, fit = [row[1] for row in rows], found["answer"]
    estimates, residual = least_squares(columns, ys)
    assert fit["n"] == len(ys) and fit["aliased"] == [name for name in columns if name not in estimates], fit
    assert fit["coef"] == {name: ratio(coefficient) for name, (coefficient, _) in estimates.items()}, fit
    total, freedom = sum(v * v for v in ys) - intercept * Fraction(sum(ys) ** 2, len(ys)), len(ys) - len(estimates)
    assert fit["r2"] == (float(1 - residual / total) if total else None), fit
    for name, (_, variance) in estimates.items():
        se = fit["se"][name]
        assert math.isclose(se, math.sqrt(variance * residual / freedom), rel_tol=1e-12) if freedom else se is None, fit
    yield "fits with aliased terms" if fit["aliased"] else "fits"


def main(program, seed, count):
    random.seed(seed)
    trips = [trip(driver) for driver in range(16) for _ in range(pick([1, 5, 40]))]
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
        writer = csv.DictWriter(file, trips[0])
        writer.writeheader()
        writer.writerows(trips)
        file.flush()
        db = duckdb.connect()
        db.execute(f"""CREATE TABLE trips AS SELECT * REPLACE (started_at[:19]::TIMESTAMP AS started_at),
            (base_pay_cents + tip_cents + bonus_cents) * 3600 // duration_s AS hourly_pay
            FROM read_csv('{file.name}', types = {{'started_at': 'VARCHAR'}})""")
        checks = [pick([check_query, check_query, check_regression])(db) for _ in range(int(count))]
        questions = [json.dumps(next(check)) for check in checks]
        command = [program, file.name, "--cities", "4", "--min-drivers", str(MIN_DRIVERS)]
        lines = subprocess.check_output(command, input="\n".join(questions), text=True).splitlines()
    kinds = []
    for check, question, line in zip(checks, questions, lines, strict=True):
        try:
            kinds.append(check.send(json.loads(line)))
        except AssertionError as error:
            sys.exit(f"{question}\n{error}")
    print(json.dumps({kind: kinds.count(kind) for kind in sorted(set(kinds))}))


if __name__ == "__main__":
    main(*sys.argv[1:])
