"""Queries as a careless hand writes them: few brackets, needless ones, and aliases that are also columns.

Most are refused. What we answer, DuckDB must answer too, and alike.
"""
import random

import duckdb
from dice import pick
from queries import agrees

COLUMNS = ["surge_pct", "wait_s", "rider_fare_cents", "trips.surge_pct", "hour(started_at)", "month(started_at)"]
ALIASES = ["surge_pct", "SURGE_PCT", "wait_s", "platform", "started_at", "driver_id", "a", "b", '"A"', "trips", "hour"]
CONSTANTS = ["0", "1", "2", "7", "-3", "100", "300", "NULL", "2.5", "07"]
ARITHMETIC = ["+", "-", "*", "//", "%"]
RELATIONS = ["=", "==", "<>", "<", ">=", "IS DISTINCT FROM"]
SUFFIXES = ["IS NULL", "IS NOT NULL", "ISNULL", "NOTNULL", "NOT NULL", "IS TRUE", "IS NOT FALSE", "IS UNKNOWN"]


def perhaps(text, chance=0.2):
    return f"({text})" if random.random() < chance else text


def number(leaves, depth):
    if not depth:
        return perhaps(pick([pick(leaves)] * 2 + [pick(CONSTANTS)]), 0.1)
    a, b, test = number(leaves, depth - 1), number(leaves, pick([0, depth - 1])), lambda: condition(leaves, depth - 1)
    return perhaps(pick([lambda: f"{a} {pick(ARITHMETIC)} {b}"] * 5 + [
        lambda: f"{pick('+-')} {a}",
        lambda: f"{a}::BIGINT",
        lambda: f"({test()})::INT",
        lambda: f"CASE {a} WHEN {b} THEN 1 WHEN NULL THEN 2 {pick(['', 'ELSE 3'])} END",
        lambda: f"if({test()}, {a}, {b})",
        lambda: f"{pick(['least', 'greatest', 'nullif', 'ifnull'])}({a}, {b})",
    ])())


def condition(leaves, depth):
    a, b, c = (number(leaves, pick([0, depth])) for _ in range(3))
    forms = [f"{a} {pick(RELATIONS[:5])} {b}"] * 3 + [f"{a} {pick(SUFFIXES[:2])}"]
    forms += [f"{a} {pick(['', 'NOT '])}{rest}" for rest in [f"BETWEEN {b} AND {c}", f"IN ({b}, {c})"]]
    if depth:
        p, q, r = (condition(leaves, depth - 1) for _ in range(3))
        forms += [f"{p} {pick(['AND', 'OR'])} {q}"] * 3 + [f"NOT {p}", f"{p} {pick(RELATIONS)} {q}", f"{p} {pick(SUFFIXES)}"]
        forms += [f"{p} {pick(RELATIONS)} {pick(['true', 'false', 'NULL'])}", f"{p} BETWEEN {q} AND {r}", f"{p} IN (true, {q})"]
    return perhaps(pick(forms))


def query():
    """Each aggregate has every row, so that only an empty cell is withheld."""
    keys = ["surge_pct", "surge_pct // 200", "-surge_pct", "platform", "platform < 'm'", "hour(started_at) // 6"]
    keys = [pick(keys + [condition(COLUMNS, 1)] * 2) for _ in range(pick([0, 1, 1, 1, 2]))]
    totals = ["count(*)", "sum(surge_pct)", "sum(wait_s)", f"sum(coalesce({number(COLUMNS, 1)}, 0))"]
    values = [pick([pick(totals)] * 2 + [number(totals + keys, 1), condition(totals, 1)]) for _ in range(pick([1, 2]))]
    items = [(item, pick([None, pick(ALIASES)])) for item in random.sample(keys + values, len(keys + values))]
    aliases = [alias for _, alias in items if alias]
    if aliases and random.random() < 0.2:
        items.append((number(aliases, 1), None))
    names = lambda of: [name for at, (item, alias) in enumerate(items, 1) if item in of for name in [item, alias or item, str(at)]]
    grouping = pick([", ".join(perhaps(pick(names([key]) + ["surge_pct"]), 0.3) for key in keys)] * 3 + ["ALL"])
    after = [*totals[:3], *aliases * 2, *(key for key in keys if "surge" in key)]
    sort = perhaps(pick(names(keys + values) + [number(after, 1)]))
    return " ".join(filter(None, [
        "SELECT " + ", ".join(f"{item} {pick(['AS ', ''])}{alias}" if alias else item for item, alias in items),
        "FROM trips",
        pick([None, f"WHERE {condition(COLUMNS, pick([1, 1, 2]))}"]),
        grouping and f"GROUP BY {grouping}",
        pick([None, None, f"HAVING {condition(after, pick([0, 1]))}"]),
        f"ORDER BY {sort} {pick(['', 'DESC', 'DESC NULLS FIRST'])}, {', '.join(map(str, range(1, len(items) + 1)))}",
        pick([None, None, "LIMIT 2", "OFFSET 1", "LIMIT 2 OFFSET 1", "OFFSET 1 LIMIT 2", "LIMIT ALL"]),
    ]))


def check(db):
    found = yield {"sql": (sql := query())}
    if "refused" in found:
        yield "careless queries refused"
    try:
        expected = db.execute(sql).fetchall()
    except duckdb.OutOfRangeException:
        yield "careless queries that overflow in DuckDB"
    except duckdb.Error as error:
        raise AssertionError(f"only DuckDB refuses it: {str(error)[:200]}") from None
    rows = found["answer"]["rows"]
    # Where SQL gives a row for no trips, we withhold the one cell.
    if not rows and len(found["answer"]["withheld"]) == len(expected) == 1:
        yield "all withheld"
    assert len(rows) == len(expected) and all(all(map(agrees, *pair)) for pair in zip(rows, expected)), (rows, expected)
    yield "careless queries answered"
