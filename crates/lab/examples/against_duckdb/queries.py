"""Random queries, and what DuckDB makes of them."""
import math
import random
import re
from decimal import Decimal
from fractions import Fraction

from dice import condition, expression, part, period, pick, window


def key():
    return pick([
        "city", "city", "city", "platform", "service", part(), "hour(started_at) // 6", "surge_pct // 100",
        f"least(greatest({expression(1)} // 500, -2), 3)", condition(0), "date_trunc('year', started_at)",
        f"CASE WHEN {condition(0)} THEN 'a' WHEN {condition(0)} THEN 'b' END",
    ])


def aggregate(of, test, kinds):
    """An aggregate, and a count that is zero just if no row feeds it."""
    x, y, where = of(), of(), pick(["", "", f" FILTER (WHERE {test()})"])
    spread, pair = pick(["variance", "var_pop", "stddev", "stddev_pop"]), pick(["corr", "covar_samp", "covar_pop"])
    call, known = {
        "count": pick([("count(*)", "1"), (f"count({x})", x)]),
        "drivers": ("count(DISTINCT driver_id)", "1"),
        "distinct": (f"count(DISTINCT {pick(['platform', 'service', 'city', 'nullif(month(started_at), 2)'])})", "1"),
        "count_if": (f"count_if({(met := test())})", f"CASE WHEN {met} THEN 1 END"),
        "sum": (f"sum({x})", x),
        "avg": (f"avg({x})", x),
        "quantile": (pick([f"median({x})", f"quantile_disc({x}, {pick([0.01, 0.25, 0.333, 0.9])})"]), x),
        "list": (f"quantile_disc({x}, {random.sample([0.1, 0.25, 0.5, 0.9], 3)})", x),
        "spread": pick([(f"{spread}({x})", x), (f"{pair}({x}, {y})", f"({x}) + ({y})")]),
    }[pick(kinds)]
    return call + where, f"count({known}){where}"


def rounded(of, test):
    call, fed = aggregate(of, test, ["avg", "sum", "count", "spread"])
    # Where DuckDB's own arithmetic is inexact, it must not be rounding a half.
    return f"round({call}{' * 1.000001' if 'var' in call or 'dev' in call else ''}, {pick([0, -1, -2])})", fed


def by_driver(dates):
    """A subquery, with keys, numbers and conditions for the query around it."""
    keys = random.sample(["city", "city", "quarter(started_at)", "platform"], pick([0, 1, 1, 2]))
    keys = [*keys[:1], period()] if dates else keys
    kinds = ["count", "sum", "sum", "sum", "distinct", "count_if"]
    sums = [aggregate(lambda: expression(pick([0, 0, 1])), lambda: condition(0), kinds)[0] for _ in range(3)]
    columns = [f"{key} AS k{i}" for i, key in enumerate(keys)] + [f"{sums[0]} AS a", f"{sums[1]} AS b"]
    columns.append(f"{expression(1, sums, lambda: 'count(*) > 3')} AS c")
    having = pick(["", "", " HAVING count(*) > 1", " HAVING avg(tip_cents) > 250"])
    sql = f"SELECT driver_id, {', '.join(columns)} FROM trips WHERE {dates or pick(['true', condition(1)])} GROUP BY ALL{having}"
    test = lambda: f"{pick('abc')} {pick('<>')} {pick(['b', 5, 2000])}"
    outer_keys = [f"k{i}" for i in range(len(keys))] + [test()]
    return f"({sql})", lambda: pick(outer_keys), lambda: expression(pick([0, 0, 1]), "abc", test), test


def agrees(ours, theirs):
    if isinstance(theirs, list):
        return len(ours) == len(theirs) and all(map(agrees, ours, theirs))
    if theirs is None and isinstance(ours, list):
        return all(item is None for item in ours)
    if isinstance(theirs, (float, Decimal)):
        return ours is None if not math.isfinite(theirs) else ours is not None and math.isclose(Fraction(ours), theirs, rel_tol=1e-9, abs_tol=1e-6)
    return ours == (str(theirs)[:10] if hasattr(theirs, "year") else theirs) and isinstance(ours, bool) == isinstance(theirs, bool)


def is_printed(value, kind, text):
    """A whole number to its last digit, and any other to six."""
    if isinstance(value, list):
        return all(is_printed(item, kind, part) for item, part in zip(value, text.strip("[]").split(", "), strict=True))
    if value is None or kind in ("text", "date", "boolean"):
        return text == {None: "NULL", True: "TRUE", False: "FALSE"}.get(value, value)
    assert isinstance(value, float) == (kind == "float"), kind
    return abs(Fraction(text) - Fraction(value)) <= (kind != "integer") * abs(Fraction(value)) / 199_999


def check(db):
    """With a threshold of one driver, an aggregate is published just if it has a row, and a cell if any of its aggregates is."""
    dates = window() if random.random() < 0.2 else None
    trips = "trips", key, lambda: expression(pick([0, 1, 1, 2])), lambda: condition(pick([0, 1]))
    table, a_key, of, test = by_driver(dates) if random.random() < 0.3 else trips
    keys = [f"({key})" for key in {a_key() for _ in range(pick([0, 1, 1, 1, 2]))}]
    where = pick(["true", test()])
    if dates and table == "trips":
        keys, where = [*keys[:1], pick([period(), period(), "year(started_at)"])], f"{dates} AND {where}"
    selected = [aggregate(of, test, ["count", "sum", "avg", "quantile", "quantile", "drivers", "count_if"]) for _ in range(pick([1, 1, 2]))]
    selected += pick([[], [], [aggregate(of, test, ["list", "spread", "spread"])], [rounded(of, test)]])
    (a, fed_a), (b, fed_b) = (aggregate(lambda: of(), test, ["count", "sum", "drivers"]) for _ in range(2))
    having, fed = "true", [count for _, count in selected]
    if random.random() < 0.35:
        arithmetic = [f"({a} IS NULL) = ({b} IS NOT NULL)", f"{a} - {b}", f"100 * {a} // {b}", f"{a} / {b}", f"{a} > {b}", f"greatest({a}, {b}) % 1000"]
        selected, fed = [*selected, (pick(arithmetic), f"{fed_a} * {fed_b}")], [*fed, fed_a, fed_b]
    elif random.random() < 0.2:
        having = f"{a} {pick('<>')} {pick([b, 20])}"
    elif random.random() < 0.2:
        having = f"{a} IS {pick(['', 'NOT ', 'NOT '])}NULL"
    needed = [count for call, count in [(a, fed_a), (b, fed_b)] if having.startswith(f"{call} ") or having.endswith(f" {call}")]
    names = [f"key{i}" for i in range(len(keys))]
    grouping = f"GROUP BY {', '.join(names)}" if keys else ""
    sorts = [pick([f"{len(keys) + 1} DESC", f"{len(keys) + 1} NULLS FIRST", "1 DESC"]), *names]
    order = f"ORDER BY {', '.join(sorts)} LIMIT {pick([3, 10000])}"

    start, source = pick([("", table), (f"WITH drivers AS {table} ", "drivers")]) if table != "trips" else ("", table)

    def query(values, having):
        columns = ", ".join([f"{key} AS {name}" for key, name in zip(keys, names)] + values)
        return f"{start}SELECT {columns} FROM {source} WHERE {where} {grouping} HAVING {having} {order}"

    found = yield {"sql": query([call for call, _ in selected], having)}
    if "refused" in found:
        assert re.search("too large for exact|at most .* are supported|supported as a key|too many steps", found["refused"]), found
        yield "queries refused as too large"
    kept = " AND ".join([having, f"{' + '.join(fed + needed)} > 0", *(f"{count} > 0" for count in needed)])
    published = query([f"CASE WHEN {count} > 0 THEN {call} END" for call, count in selected], kept)
    rows, expected = found["answer"]["rows"], db.execute(with_lower_medians(published)).fetchall()
    assert len(rows) == len(expected) and all(all(map(agrees, *pair)) for pair in zip(rows, expected)), (rows, expected)
    for row, printed in zip(rows, found.get("printed", [])):
        assert all(map(is_printed, row, found["answer"]["types"], printed)), (row, printed)
    yield "all withheld" if not rows else "tables of trips" if table == "trips" else "tables of drivers"


def with_lower_medians(sql):
    """DuckDB's own median interpolates."""
    while (start := sql.find("median(")) >= 0:
        end = next(at for at in range(start + 7, len(sql)) if sql.count("(", start, at + 1) == sql.count(")", start, at + 1))
        sql = f"{sql[:start]}quantile_disc({sql[start + 7:end]}, 0.5{sql[end:]}"
    return sql
