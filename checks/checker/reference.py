"""What each question's answer must be, from the plain trips: DuckDB for SQL, and exact least squares."""

import csv
import math
import re
import tempfile
from collections import defaultdict
from fractions import Fraction
from itertools import combinations, product

import duckdb

from . import least_squares, wide
from .questions import CALENDAR, CENSUS, NUMERIC, Query, Regression, written
from .trips import RANGES, SERVICES, Trip

ABSORBED = "| "
# How many of one driver's new trips count in the sums test.
TRIPS_A_DRIVER = 20


class Wrong(Exception):
    """An answer is not the reference's."""


def same(what, found, expected):
    if found != expected:
        raise Wrong(f"{what}: got {found!r}, and it should be {expected!r}")


def close(what, found, expected, within=1e-12):
    """For the two figures that are printed as floats."""
    if found is None or expected is None or not math.isclose(found, expected, rel_tol=within):
        same(what, found, expected)


def is_bounded(outcome, term, error, fit):
    """Holds a rounded standard error to its bound. True if only that is given, as it may be where the error is next to nothing."""
    if error is None or term not in outcome["se_bound"]:
        return False
    found, bound = outcome["se"][term], outcome["se_bound"][term]
    if abs((found or 0) - error) > bound + error / 10**12:
        raise Wrong(f"the se of {term} is {error}, and was given as {found} within {bound}")
    return found is None and bound <= 1e-6 * max(abs(it) for it in [1, *fit.coefficients.values()])


def ratio(fraction):
    return f"{fraction.numerator}/{fraction.denominator}"


def printed(value):
    if isinstance(value, list):
        return ratio(Fraction(*value)) if value[1] else None
    return f"{value}/1" if isinstance(value, int) and not -(2**63) <= value < 2**64 else value


def literal(values):
    return f"({', '.join(map(repr, values))})"


def in_duckdb(function, column, *rest):
    """DuckDB's own median interpolates, and its average is a float."""
    match function:
        case "median":
            return f"quantile_disc({column}, 0.5)"
        case "avg":
            return f"[sum({column}), count({column})]"
    return f"{function}({', '.join([column, *rest])})"


class Reference:
    def __init__(self, charter, added_cities, positions):
        """`positions` maps each (driver, trip, how often the driver had withdrawn) to the position that saved it."""
        self.min_drivers, self.gap = charter["min_drivers"], charter["version_gap"]
        self.cities, self.added_cities = charter["cities"], added_cities
        self.domains = {"platform": charter["platforms"], "service": SERVICES, **CALENDAR}
        self.db = duckdb.connect(config={"threads": 1})
        types = {"position": "BIGINT", "driver": "VARCHAR"}
        types |= {column: "BIGINT" if column in RANGES else "VARCHAR" for column in Trip._fields}
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
            csv.writer(file).writerows([position, driver, *trip] for (driver, trip, _), position in positions.items())
            file.flush()
            self.db.execute(f"""
                CREATE TABLE sent AS
                SELECT * REPLACE (left(started_at, 19)::TIMESTAMP AS started_at),
                    (base_pay_cents + tip_cents + bonus_cents) * 3600 // duration_s AS hourly_pay
                FROM read_csv('{file.name}', header = false, auto_detect = false, columns = {types})""")
        self.leave_out([])

    def leave_out(self, ranges, since=None, withdrawers=()):
        """The checks that follow do without these, each of which is (driver, first position, last position).

        In an edition, a driver counts towards the threshold only by trips saved after `since`, and never after a withdrawal.
        """
        excluded = [f"driver = '{driver}' AND position BETWEEN {first} AND {last}" for driver, first, last in ranges if driver]
        is_new = "true" if since is None else " AND ".join([f"position > {since}", *(f"driver <> '{it}'" for it in withdrawers)])
        saved = f"SELECT *, if({is_new}, driver, NULL) AS counted FROM sent WHERE NOT ({' OR '.join(excluded) or 'false'})"
        self.db.execute(f"CREATE OR REPLACE VIEW saved AS {saved}")
        self.is_edition = since is not None

    def check(self, question, version, outcome, is_approved=False):
        """Raises `Wrong` unless the `done` or `refused` event is right. Returns what was notable about the case."""
        self.domains["city"] = self._cities(version, outcome)
        if isinstance(question, (Query, Regression)):
            selection = f"FROM saved WHERE position <= {version} AND ({question.where or 'true'})"
            if self.is_edition and not is_approved and not self._passes_the_sums_test(question, selection, outcome):
                return ["jobs refused by the sums test"]
            self.is_audited = is_approved
            cases = (self._query if isinstance(question, Query) else self._regression)(question, selection, outcome)
        else:
            cases = self._wide_query(question, version, outcome)
        return [case for case, applies in cases.items() if applies]

    def batches(self):
        """For each position, the census of what it saved."""
        sums = ", ".join(f"coalesce({in_duckdb(*aggregate)}, 0)" for aggregate in CENSUS.aggregates)
        return {position: row for position, *row in self._rows(f"SELECT position, {sums} FROM saved GROUP BY ALL")}

    def _cities(self, version, outcome):
        """The version's list. While a petition was being signed, the answer says whether it had the city yet."""
        shown = {key for cell in outcome.get("withheld", []) for key in cell}
        added = (it for it in self.added_cities if it["by"] <= version or it["after"] < version and it["name"] in shown)
        return self.cities + [it["name"] for it in added]

    def _passes_the_sums_test(self, question, selection, outcome):
        """Drivers who are hashed together count as one, so a pair may be refused with up to twice the trips that it needs."""
        if isinstance(question, Query) and question.aggregates[0][0] in ("median", "quantile_disc"):
            return True
        by_driver = f"SELECT platform, service, least(count(counted), {TRIPS_A_DRIVER}) AS trips {selection} GROUP BY 1, 2, driver"
        gains = {(platform, service): trips for platform, service, trips in self._rows(f"SELECT platform, service, sum(trips) FROM ({by_driver}) GROUP BY ALL")}
        named, needed = set(re.findall(r"platform = '(.*?)' AND service = '(.*?)'", outcome.get("reason", ""))), self.gap * TRIPS_A_DRIVER
        if any(trips < needed and pair not in named for pair, trips in gains.items()):
            raise Wrong(f"the sums test passed some of {gains} that had too few new trips: {outcome}")
        if any(gains.get(pair, math.inf) > 2 * needed for pair in named):
            raise Wrong(f"the sums test failed some of {gains} that were empty or had plenty of new trips: {outcome}")
        return not named

    def _query(self, query, selection, outcome):
        same("the outcome", outcome.get("reason", outcome["event"]), "done")
        keys, names = [sql for _, sql in query.keys], query.names()
        feeding = [self._feeding(*aggregate) for aggregate in query.aggregates]
        values = [f"if({fed} >= {self.min_drivers}, {in_duckdb(*it)}, NULL)" for fed, it in zip(feeding, query.aggregates)]
        # A thin aggregate is withheld alone, and a row only if it has no other.
        columns, drivers = keys + values, f"greatest({', '.join(feeding)})"
        cells = f"{selection} GROUP BY ({', '.join(keys)})"
        counts = {tuple(cell): count for *cell, count in self._rows(f"SELECT {', '.join([*keys, drivers])} {cells}")}

        # An average is selected as its sum and count, so the order is taken from DuckDB's quotient.
        select = ", ".join(f"{column} AS {name}" for column, name in zip(columns, names))
        order = query.tail
        for name, (function, *_) in zip(names[len(keys) :], query.aggregates):
            order = order.replace(name, f"{name}[1] / {name}[2]") if function == "avg" else order
        rows = self._rows(f"FROM (SELECT {select} {cells} HAVING {drivers} >= {self.min_drivers}) {order}")
        rows = [[printed(value) for value in row] for row in rows]
        every_cell = product(*(self.domains[name] for name, _ in query.keys))
        withheld = [list(cell) for cell in every_cell if counts.get(cell, 0) < self.min_drivers]

        arrange = list if query.tail else sorted
        same("columns", outcome["columns"], names)
        # By their text, since 7.0 must not pass for 7.
        same("rows", arrange(map(str, outcome["rows"])), arrange(map(str, rows)))
        same("withheld", sorted(outcome["withheld"]), sorted(withheld))
        nulls = [[row, column] for row, values in enumerate(outcome["rows"]) for column, value in enumerate(values) if value is None]
        same("withheld_values", outcome["withheld_values"], nulls)
        return {
            "queries with rows": rows,
            "queries with an aggregate withheld alone": nulls,
            "empty selections": not any(counts.values()),
            "cells one driver short": self.min_drivers - 1 in counts.values(),
            "cells with just enough drivers": self.min_drivers in counts.values(),
        }

    def _feeding(self, function, column, *rest):
        """SQL for the number of drivers who feed an aggregate, or zero if it is a quantile too near an end."""
        drivers = f"count(DISTINCT counted) FILTER ({'true' if column == '*' else f'{column} IS NOT NULL'})"
        if self.is_audited and column == "rider_fare_cents":
            # What is approved is the census, from whose other figures the trips with no fare set this one apart.
            drivers = f"least({drivers}, count(DISTINCT counted) FILTER ({column} IS NULL))"
        if self.is_audited and function in ("sum", "avg"):
            # Enough must add to each amount in it, unless nobody does. The census sums each part of hourly pay by itself too.
            for amount in ["base_pay_cents", "tip_cents", "bonus_cents"] if column == "hourly_pay" else [column]:
                adds = f"{amount} > {100 if amount == 'surge_pct' else 0}"
                drivers = f"if(bool_or({adds}) AND count(DISTINCT counted) FILTER ({adds}) < {self.min_drivers}, 0, {drivers})"
        if function != "quantile_disc":
            return drivers
        return f"if({wide.rows_beyond('true', rest[0])} >= {(self.min_drivers - 1) // 2}, {drivers}, 0)"

    def _wide_query(self, query, version, outcome):
        same("the outcome", outcome.get("reason", outcome["event"]), "done")
        unbounded = ", ".join(f"{column}::HUGEINT AS {column}" for column in NUMERIC)
        trips = f"SELECT * REPLACE ({unbounded}), driver AS driver_id FROM saved WHERE position <= {version}"
        cells = wide.cells(query, lambda sql: self._rows(f"WITH trips AS ({trips}) {sql}"), self.min_drivers)
        withheld, rows = {tuple(cell) for cell in outcome["withheld"]}, []
        for cell, (row, thin, is_withheld) in cells.items():
            same(f"whether {cell} is withheld", cell in withheld, is_withheld)
            if row and not is_withheld:
                rows.append(([printed(value) for value in row], thin))
        found = [(row, [column for at, column in outcome["withheld_values"] if at == own]) for own, row in enumerate(outcome["rows"])]
        same("rows, each with its withheld columns", sorted(map(str, found)), sorted(map(str, rows)))
        return {"wide queries with rows": rows, "wide queries with an aggregate withheld alone": outcome["withheld_values"]}

    def _regression(self, regression, selection, outcome):
        terms = [regression.response, *regression.terms, *filter(None, [regression.absorbed])]
        known = " AND ".join(f"{term} IS NOT NULL" for term in terms)
        rows = self._rows(f"SELECT driver, counted, {', '.join(terms)} {selection} AND {known}".replace("driver_id", "driver"))
        values = {term: [row[at] for row in rows] for at, term in enumerate(["driver", "counted", *terms])}

        factors = [term for term in terms if term not in (*NUMERIC, "driver_id")]
        is_secret = regression.absorbed == "driver_id"
        if regression.absorbed == "city" and not regression.errors and self._thin(factors, values):
            factors, is_secret = [factor for factor in factors if factor != "city"], True
        if thin := self._thin(factors, values):
            same("the outcome", outcome["event"], "refused")
            reason = outcome["reason"]
            if "too few drivers" not in reason or not any(all(is_named(name, reason) for name in cell) for cell in thin):
                raise Wrong(f"the refusal {reason!r} names none of the thin cells {thin}")
            return {"regressions refused as thin": True}

        same("the outcome", outcome.get("reason", outcome["event"]), "done")
        clusters = {"hc1": range(len(rows)), "cluster": values["driver"]}.get(regression.errors)
        fit = least_squares.fit(design(regression, values), values[regression.response], regression.intercept, clusters)
        reported = [term for term in fit.coefficients if not term.startswith(ABSORBED)]
        same("n", outcome["n"], len(rows))
        same("aliased", outcome["aliased"], fit.aliased)
        if is_secret:
            return self._within(outcome, fit, reported)
        same("coef", outcome["coef"], {term: ratio(fit.coefficients[term]) for term in reported})
        close("r2", outcome["r2"], fit.r2)
        for term in reported:
            error = None if fit.variances[term] is None else math.sqrt(fit.variances[term])
            if not (clusters and is_bounded(outcome, term, error, fit)):
                close(f"se of {term}", outcome["se"].get(term), error, within=1e-5 if clusters else 1e-12)
        cases = {"fits": True, "fits with aliased terms": fit.aliased, "sums past 2^64": fit.greatest_sum >= 2**64}
        return cases | {"fits with robust errors": clusters}

    def _within(self, outcome, fit, reported):
        """Secret means are rounded, so a coefficient is held to the exact one within a thousandth of its standard error, or
        a millionth of itself. It must say so, and be within its own bound too."""
        same("what is rounded", outcome["rounded"][:1], ["means"])
        same("terms", sorted(outcome["coef"]), sorted(reported))
        close("r2", outcome["r2"], fit.r2, within=1e-6)
        for term in reported:
            exact, error = fit.coefficients[term], math.sqrt(fit.variances[term] or 0)
            bound = min(max(error / 1000, abs(exact) / 10**6), outcome["coef_bound"][term] + abs(exact) / 10**15)
            if not isinstance(outcome["coef"][term], float) or abs(Fraction(outcome["coef"][term]) - exact) > bound:
                same(term, outcome["coef"][term], ratio(exact))
            if fit.variances[term] != 0 and not is_bounded(outcome, term, fit.variances[term] and error, fit):
                close(f"se of {term}", outcome["se"][term], fit.variances[term] and error, within=1e-5)
        return {"fits with secret fixed effects": True}

    def _thin(self, factors, values):
        """The cells of a regression that have too few drivers, each as the names of its levels."""
        if len(set(values["counted"]) - {None}) < self.min_drivers:
            return [()]
        drivers = defaultdict(set)
        for group in [*combinations(factors, 1), *combinations(factors, 2)]:
            for driver, *levels in zip(values["counted"], *(values[factor] for factor in group)):
                drivers[tuple(f"factor({factor}){level}" for factor, level in zip(group, levels))].add(driver)
        return [cell for cell, feeding in drivers.items() if len(feeding - {None}) < self.min_drivers]

    def _rows(self, sql):
        return self.db.execute(sql).fetchall()


def design(regression, values):
    """R's model matrix. Without an intercept, the first factor keeps all of its levels."""
    columns = {"(Intercept)": [1] * len(values["driver"])} if regression.intercept else {}
    if key := regression.absorbed:
        columns = {f"{ABSORBED}{level}": [int(value == level) for value in values[key]] for level in set(values[key])}
    skipped = int(regression.intercept)
    for term in regression.terms:
        if term in NUMERIC:
            columns[term] = values[term]
        else:
            for level in sorted(set(values[term]))[skipped:]:
                columns[f"factor({term}){level}"] = [int(value == level) for value in values[term]]
            skipped = 1
    if column := regression.squared:
        columns[f"I({column}^2)"] = [value**2 for value in values[column]]
    if regression.crossed:
        column, other = regression.crossed
        for name in [name for name in columns if name.startswith(written(other))]:
            columns[f"{column}:{name}"] = [a * b for a, b in zip(values[column], columns[name])]
    return columns


def is_named(level, reason):
    """An absorbed factor is written without `factor()`."""
    return level in reason or re.sub(r"factor\((.*)\)", r"\1", level) in reason
