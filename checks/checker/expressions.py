"""Random expressions of docs/reference/queries.md, each written twice: for the network, and so that DuckDB means the same."""

from dataclasses import dataclass

from . import trips

NARROW = [column for column in trips.RANGES if column != "rider_fare_cents"]


@dataclass
class Expression:
    sql: str
    reference: str


def plain(sql):
    return Expression(str(sql), str(sql))


def combine(form, *parts, reference=None):
    return Expression(form.format(*(part.sql for part in parts)), (reference or form).format(*(part.reference for part in parts)))


def linear(rng):
    a, b = map(plain, rng.sample(NARROW, 2))
    forms = ["{0}", "{0}", "({0} + {1})", "({0} - {1})", "(3 * {0} - {1} - 1000)"]
    return combine(rng.choice(forms), a, b)


def comparison(rng):
    right = rng.choice([linear(rng), plain(rng.choice([0, 1, 255, 256, 1000, 2047, 65535, -1]))])
    left = rng.choice([linear(rng), linear(rng), plain("hourly_pay")])
    category = rng.choice(["platform = 'uber'", "service <> 'ride'", "rider_fare_cents IS NULL", "hour(started_at) < 12"])
    compared = combine(f"({{}} {rng.choice(['<', '<=', '>', '>=', '<>'])} {{}})", left, right)
    return rng.choice([compared, compared, plain(f"({category})")])


def number(rng):
    a, b, fare = linear(rng), linear(rng), plain("rider_fare_cents")
    divisor, sign = rng.choice([2, 7, 100, 1024, -3]), rng.choice(["//", "%"])
    return rng.choice([
        a,
        combine("({} - {})", fare, a),
        combine("coalesce({}, {})", fare, a),
        combine("CASE WHEN {} THEN {} ELSE {} END", comparison(rng), a, b),
        combine("if({}, {}, NULL)", comparison(rng), a),
        combine(rng.choice(["least({}, {})", "greatest({}, {})", "abs({} - {})", "nullif({}, {})"]), a, b),
        combine("({} * {})", a, b),
        combine(f"round({{}}, {rng.choice([-1, -2])})", a),
        combine("pow({0}, 2)", a, reference="({0} * {0})"),
        combine(f"({{}} {sign} ({divisor}))", a),
        combine(f"(100 * {{}} {sign} {{}})", a, b, reference=f"(100 * {{}} {sign} nullif({{}}, 0))"),
    ])


def key(rng):
    return rng.choice([
        plain("platform"),
        plain("city"),
        plain("(minute(started_at) // 30)"),
        plain("least(hourly_pay // 2048, 3)"),
        plain("(surge_pct // 512)"),
        comparison(rng),
        combine("CASE WHEN {} THEN 'some' ELSE 'other' END", comparison(rng)),
        period("year"),
    ])


def period(unit):
    return Expression(f"date_trunc('{unit}', started_at)", f"date_trunc('{unit}', started_at)::DATE::VARCHAR")
