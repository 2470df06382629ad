"""What each question's answer must be, from the plain trips: DuckDB for SQL, and exact least squares."""

import csv
import math
import tempfile
from collections import defaultdict
from fractions import Fraction
from itertools import combinations, product

import duckdb

from . import least_squares
from .questions import CALENDAR, CENSUS, NUMERIC, Query
from .trips import RANGES, SERVICES, Trip


class Wrong(Exception):
    """An answer is not the reference's."""


def same(what, found, expected):
    if found != expected:
        raise Wrong(f"{what}: got {found!r}, and it should be {expected!r}")


def close(what, found, expected):
    """For the two figures that are printed as floats."""
    if found is None or expected is None or not math.isclose(found, expected, rel_tol=1e-12):
        same(what, found, expected)


def ratio(fraction):
    return f"{fraction.numerator}/{fraction.denominator}"


def in_duckdb(function, column, *rest):
    """DuckDB's own median interpolates, and its average is a float."""
    match function:
        case "median":
            return f"quantile_disc({column}, 0.5)"
        case "avg":
            return f"[sum({column}), count({column})]"
    return f"{function}({', '.join([column, *rest])})"


class Reference:
    def __init__(self, charter, positions):
        """`positions` maps each (driver, trip) to the position that saved it."""
        self.min_drivers = charter["min_drivers"]
        self.domains = {"city": charter["cities"], "platform": charter["platforms"], "service": SERVICES, **CALENDAR}
        self.db = duckdb.connect(config={"threads": 1})
        types = {"position": "BIGINT", "driver": "VARCHAR"}
        types |= {column: "BIGINT" if column in RANGES else "VARCHAR" for column in Trip._fields}
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
            csv.writer(file).writerows([position, driver, *trip] for (driver, trip), position in positions.items())
            file.flush()
            self.db.execute(f"""
                CREATE TABLE saved AS
                SELECT * REPLACE (left(started_at, 19)::TIMESTAMP AS started_at),
                    (base_pay_cents + tip_cents + bonus_cents) * 3600 // duration_s AS hourly_pay
                FROM read_csv('{file.name}', header = false, auto_detect = false, columns = {types})""")

    def check(self, question, version, outcome):
        """Raises `Wrong` unless the `done` or `refused` event is right. Returns what was notable about the case."""
        selection = f"FROM saved WHERE position <= {version} AND ({question.where or 'true'})"
        check = self._query if isinstance(question, Query) else self._regression
        return [case for case, applies in check(question, selection, outcome).items() if applies]

    def batches(self):
        """For each position, the census of what it saved."""
        sums = ", ".join(f"coalesce({in_duckdb(*aggregate)}, 0)" for aggregate in CENSUS.aggregates)
        return {position: row for position, *row in self._rows(f"SELECT position, {sums} FROM saved GROUP BY ALL")}

    def _query(self, query, selection, outcome):
        same("the outcome", outcome.get("reason", outcome["event"]), "done")
        keys, names = [sql for _, sql in query.keys], query.names()
        columns = keys + [in_duckdb(*aggregate) for aggregate in query.aggregates]
        fares = any(column == "rider_fare_cents" for _, column, *_ in query.aggregates)
        drivers = f"count(DISTINCT driver) FILTER ({'rider_fare_cents IS NOT NULL' if fares else 'true'})"
        # A quantile needs as many rows beyond it, on each side, as the median of the smallest cell has.
        for fraction in (Fraction(rest[0]) for function, _, *rest in query.aggregates if function == "quantile_disc"):
            rank = f"(count(*) * {fraction.numerator} + {fraction.denominator - 1}) // {fraction.denominator}"
            drivers = f"if(least({rank} - 1, count(*) - {rank}) >= {(self.min_drivers - 1) // 2}, {drivers}, 0)"
        cells = f"{selection} GROUP BY ({', '.join(keys)})"
        counts = {tuple(cell): count for *cell, count in self._rows(f"SELECT {', '.join([*keys, drivers])} {cells}")}

        # An average is selected as its sum and count, so the order is taken from DuckDB's quotient.
        select = ", ".join(f"{column} AS {name}" for column, name in zip(columns, names))
        order = query.tail
        for name, (function, *_) in zip(names[len(keys) :], query.aggregates):
            order = order.replace(name, f"{name}[1] / {name}[2]") if function == "avg" else order
        rows = self._rows(f"FROM (SELECT {select} {cells} HAVING {drivers} >= {self.min_drivers}) {order}")
        rows = [[ratio(Fraction(*value)) if isinstance(value, list) else value for value in row] for row in rows]
        every_cell = product(*(self.domains[name] for name, _ in query.keys))
        withheld = [list(cell) for cell in every_cell if counts.get(cell, 0) < self.min_drivers]

        arrange = list if query.tail else sorted
        same("columns", outcome["columns"], names)
        # By their text, since 7.0 must not pass for 7.
        same("rows", arrange(map(str, outcome["rows"])), arrange(map(str, rows)))
        same("withheld", sorted(outcome["withheld"]), sorted(withheld))
        return {
            "queries with rows": rows,
            "empty selections": not any(counts.values()),
            "cells one driver short": self.min_drivers - 1 in counts.values(),
            "cells with just enough drivers": self.min_drivers in counts.values(),
        }

    def _regression(self, regression, selection, outcome):
        terms = [regression.response, *regression.terms]
        known = " AND ".join(f"{term} IS NOT NULL" for term in terms)
        rows = self._rows(f"SELECT driver, {', '.join(terms)} {selection} AND {known}")
        values = {term: [row[at] for row in rows] for at, term in enumerate(["driver", *terms])}

        if thin := self._thin([term for term in terms if term not in NUMERIC], values):
            same("the outcome", outcome["event"], "refused")
            reason = outcome["reason"]
            if "too few drivers" not in reason or not any(all(name in reason for name in cell) for cell in thin):
                raise Wrong(f"the refusal {reason!r} names none of the thin cells {thin}")
            return {"regressions refused as thin": True}

        same("the outcome", outcome.get("reason", outcome["event"]), "done")
        fit = least_squares.fit(design(regression, values), values[regression.response], regression.intercept)
        same("n", outcome["n"], len(rows))
        same("aliased", outcome["aliased"], fit.aliased)
        same("coef", outcome["coef"], {term: ratio(value) for term, value in fit.coefficients.items()})
        close("r2", outcome["r2"], fit.r2)
        for term, variance in fit.variances.items():
            close(f"se of {term}", outcome["se"].get(term), None if variance is None else math.sqrt(variance))
        return {"fits": True, "fits with aliased terms": fit.aliased, "sums past 2^64": fit.greatest_sum >= 2**64}

    def _thin(self, factors, values):
        """The cells of a regression that have too few drivers, each as the names of its levels."""
        if len(set(values["driver"])) < self.min_drivers:
            return [()]
        drivers = defaultdict(set)
        for group in [*combinations(factors, 1), *combinations(factors, 2)]:
            for driver, *levels in zip(values["driver"], *(values[factor] for factor in group)):
                drivers[tuple(f"factor({factor}){level}" for factor, level in zip(group, levels))].add(driver)
        return [cell for cell, feeding in drivers.items() if len(feeding) < self.min_drivers]

    def _rows(self, sql):
        return self.db.execute(sql).fetchall()


def design(regression, values):
    """R's model matrix. Without an intercept, the first factor keeps all of its levels."""
    columns = {"(Intercept)": [1] * len(values["driver"])} if regression.intercept else {}
    skipped = int(regression.intercept)
    for term in regression.terms:
        if term in NUMERIC:
            columns[term] = values[term]
        else:
            for level in sorted(set(values[term]))[skipped:]:
                columns[f"factor({term}){level}"] = [int(value == level) for value in values[term]]
            skipped = 1
    return columns
