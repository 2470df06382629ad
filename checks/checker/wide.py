"""Queries on the general path: expressions, FILTER, HAVING and subqueries by driver, and their reference.

Every published value must be DuckDB's, and just those must be withheld that too few drivers feed.
"""

from dataclasses import dataclass
from fractions import Fraction

from . import expressions
from .expressions import combine, plain


@dataclass
class WideQuery:
    sql: str
    source: str  # the reference's FROM and WHERE, over `trips`
    keys: list
    values: list  # an exact fraction is a list of its numerator and its denominator
    having: str
    feeders: list  # for each value, the condition that its rows meet
    fractions: list  # and its fraction, if it is a quantile

    def arguments(self):
        return ["query", self.sql]


def aggregate(rng, operand):
    """Returns it, the condition that its rows meet, and its fraction if it is a quantile."""
    only = expressions.comparison(rng) if operand.sql != "x" and rng.random() < 0.25 else None
    tail, kept = (" FILTER (WHERE {1})", only) if only else ("", plain("true"))
    fraction, counted = rng.choice(["0.25", "0.5", "0.9"]), rng.random() < 0.2
    forms = [
        ("sum({0})" + tail, None, None),
        ("avg({0})" + tail, f"[sum({{0}}){tail}, count({{0}}){tail}]", None),
        ("count({0})" + tail, None, None),
        (f"quantile_disc({{0}}, {fraction})" + tail, None, fraction),
    ]
    if operand.sql in expressions.NARROW:
        n, total, squares = (f"{of}{tail}" for of in ["count({0})", "sum({0})", "sum({0} * {0})"])
        forms += [("variance({0})" + tail, f"[{n} * {squares} - {total} * {total}, {n} * ({n} - 1)]", None)] * 3
    if counted:
        operand, forms = plain(1), [("count(*)" + tail, None, None), ("count(DISTINCT driver_id)" + tail, None, None)]
    form, reference, fraction = rng.choice(forms)
    return combine(form, operand, kept, reference=reference), f"({kept.reference} AND {operand.reference} IS NOT NULL)", fraction


def quotient(rng):
    """Arithmetic on aggregates."""
    a, b = expressions.linear(rng), plain(rng.choice(["duration_s", "surge_pct"]))
    forms = [("100 * sum({}) // sum({})", None), ("sum({}) / sum({})", "[sum({}), sum({})]"), ("sum({}) - sum({})", None)]
    form, reference = rng.choice(forms)
    return combine(form, a, b, reference=reference), "true", None


def by_driver(rng, where):
    key = rng.choice([None, "city", "platform"])
    inner = rng.choice(["count(*)", "sum({})", "sum({}) * 3600 // sum(duration_s)", "count(DISTINCT platform)"])
    grouped = ", ".join(filter(None, ["driver_id", key]))
    having = rng.choice(["", "", " HAVING count(*) >= 2"])
    form = f"(SELECT {grouped}, {inner.replace('{}', '{0}')} AS x FROM trips WHERE {{1}} GROUP BY {grouped}{having})"
    source = combine(form, expressions.linear(rng), where)
    return source, [plain(key)] if key and rng.random() < 0.7 else []


def query(rng):
    where = rng.choice([plain("surge_pct >= 100"), expressions.comparison(rng)])
    if rng.random() < 0.3:
        source, keys = by_driver(rng, where)
        operands = [plain("x")] * rng.randint(1, 2)
    else:
        source, keys = combine("trips WHERE {}", where), [expressions.key(rng) for _ in range(rng.choice([0, 1, 1]))]
        if keys and rng.random() < 0.2:
            source = combine("{} AND year(started_at) = 2024 AND month(started_at) < 4", source)
            keys = [expressions.period(rng.choice(["week", "month"]))]
        operands = [expressions.number(rng) for _ in range(rng.randint(1, 2))]
    selected = [aggregate(rng, operand) for operand in operands]
    if operands[0].sql != "x" and rng.random() < 0.2:
        selected.append(quotient(rng))
    having = f"count(*) >= {rng.choice([5, 20, 100])}" if rng.random() < 0.25 else None
    items = [*keys, *(value for value, _, _ in selected)]
    clauses = [f"SELECT {', '.join(item.sql for item in items)} FROM {source.sql}", keys and "GROUP BY 1"]
    values = items[len(keys) :]
    return WideQuery(
        sql=" ".join(filter(None, [*clauses, having and f"HAVING {having}"])),
        source=source.reference,
        keys=[key.reference for key in keys],
        values=[value.reference for value in values],
        having=having or "true",
        feeders=[feeder for _, feeder, _ in selected],
        fractions=[fraction for _, _, fraction in selected],
    )


def rows_beyond(feeder, fraction):
    """SQL for how many rows lie beyond a quantile, on its shorter side."""
    rows, fraction = f"count(*) FILTER ({feeder})", Fraction(fraction)
    rank = f"({rows} * {fraction.numerator} + {fraction.denominator - 1}) // {fraction.denominator}"
    return f"least({rank} - 1, {rows} - {rank})"


def cells(query, run, least):
    """For each cell that has rows: its row, or None if HAVING drops it; the columns that are withheld alone; and whether it is withheld."""

    def is_fed(feeder, fraction=None):
        tails = f"{rows_beyond(feeder, fraction)} >= {(least - 1) // 2}" if fraction else "true"
        return f"(count(DISTINCT driver_id) FILTER ({feeder}) >= {least} AND {tails})"

    fed = list(map(is_fed, query.feeders, query.fractions))
    values = [f"if({enough}, {value}, NULL)" for enough, value in zip(fed, query.values)]
    # The count in a HAVING is an aggregate too.
    has_row = " OR ".join(fed + [is_fed("true")] * (query.having != "true"))
    columns, width = ", ".join([*query.keys, *values, f"[{', '.join(fed)}]", query.having, has_row]), len(query.keys)
    return {
        tuple(row[:width]): (row if kept else None, [width + at for at, enough in enumerate(each) if not enough], not has_row)
        for *row, each, kept, has_row in run(f"SELECT {columns} FROM {query.source} GROUP BY ({', '.join(query.keys)})")
    }
