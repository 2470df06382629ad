"""Queries on the general path: expressions, FILTER, HAVING and subqueries by driver, and their reference.

Every published value must be DuckDB's. The rules for withholding are held from both sides, with a gap between: a cell
must be withheld if an aggregate or a branch has too few drivers, and must be published if nothing in it could mark out a few.
"""

from dataclasses import dataclass, field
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
    feeders: list  # for each aggregate, the condition that its rows meet
    branches: list  # those of a CASE that is directly aggregated
    conditions: list
    opaque: bool
    quantiles: list = field(default_factory=list)  # each is [its rows' condition, its fraction]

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
    inner = rng.choice(["count(*)", "sum({})", "sum({}) * 3600 // sum(duration_s)"])
    grouped = ", ".join(filter(None, ["driver_id", key]))
    having = rng.choice(["", "", " HAVING count(*) >= 2"])
    form = f"(SELECT {grouped}, {inner.replace('{}', '{0}')} AS x FROM trips WHERE {{1}} GROUP BY {grouped}{having})"
    source = combine(form, expressions.linear(rng), where, opaque="//" in inner or bool(having))
    return source, [plain(key)] if key and rng.random() < 0.7 else []


def query(rng):
    where = rng.choice([plain("surge_pct >= 100"), expressions.comparison(rng)])
    if rng.random() < 0.3:
        source, keys = by_driver(rng, where)
        operands = [plain("x")] * rng.randint(1, 2)
    else:
        source, keys = combine("trips WHERE {}", where), [expressions.key(rng) for _ in range(rng.choice([0, 1, 1]))]
        operands = [expressions.number(rng) for _ in range(rng.randint(1, 2))]
    selected = [aggregate(rng, operand) for operand in operands]
    if operands[0].sql != "x" and rng.random() < 0.2:
        selected.append(quotient(rng))
    having = f"count(*) >= {rng.choice([5, 20, 100])}" if rng.random() < 0.25 else None
    items = [*keys, *(value for value, _, _ in selected)]
    clauses = [f"SELECT {', '.join(item.sql for item in items)} FROM {source.sql}", keys and "GROUP BY 1"]
    values = items[len(keys) :]
    summed = [value for value in values if value.sql.startswith(("sum(CASE", "avg(CASE")) and "FILTER" not in value.sql]
    return WideQuery(
        sql=" ".join(filter(None, [*clauses, having and f"HAVING {having}"])),
        source=source.reference,
        keys=[key.reference for key in keys],
        values=[value.reference for value in values],
        having=having or "true",
        feeders=[feeder for _, feeder, _ in selected],
        branches=[value.branches[0] for value in summed],
        conditions=[branch for value in values for branch in value.branches],
        opaque=source.opaque or any(value.opaque for value in values),
        quantiles=[[feeder, fraction] for _, feeder, fraction in selected if fraction],
    )


def cells(query, run, least):
    """For each cell that has rows: its row, or None if HAVING drops it, and whether it must, may or must not be withheld."""

    def drivers(condition):
        return f"count(DISTINCT driver_id) FILTER ({condition})"

    thin = [f"{drivers(feeder)} < {least}" for feeder in query.feeders]
    thin += [f"{drivers(f'{no} {branch}')} BETWEEN 1 AND {least - 1}" for branch in query.branches for no in ["", "NOT"]]
    for feeder, fraction in query.quantiles:
        rows, fraction = f"count(*) FILTER ({feeder})", Fraction(fraction)
        rank = f"({rows} * {fraction.numerator} + {fraction.denominator - 1}) // {fraction.denominator}"
        thin.append(f"least({rank} - 1, {rows} - {rank}) < {(least - 1) // 2}")
    keys, width = ", ".join(query.keys), len(query.keys)
    atoms = ", ".join([*query.keys, *query.feeders, *query.conditions])
    doubtful = {row[:width] for row in run(f"SELECT {atoms} FROM {query.source} GROUP BY ({atoms}) HAVING {drivers('true')} < {least}")}
    columns = ", ".join([*query.keys, *query.values, query.having, " OR ".join(thin)])
    found = {}
    for *row, kept, must in run(f"SELECT {columns} FROM {query.source} GROUP BY ({keys})"):
        cell = tuple(row[:width])
        found[cell] = row if kept else None, "must" if must else "may" if query.opaque or cell in doubtful else "must not"
    return found
