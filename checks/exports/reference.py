"""The right answers, from the drivers' files by DuckDB and statsmodels. Nothing here uses Ledgerline's importers."""

from collections.abc import Iterator
from fractions import Fraction
from math import isclose
from pathlib import Path
from typing import Any
from zipfile import ZipFile

import duckdb
from statsmodels.formula.api import ols

MEDIANS = "SELECT city, median(hourly_pay) FROM trips GROUP BY city"
FORMULA = "base_pay_cents ~ distance_m + duration_s + factor(platform)"
# Ledgerline's coefficients are exact, and statsmodels's are floats.
TOLERANCE = 1e-9

SETUP = """
CREATE TABLE trips (
    city TEXT, platform TEXT, duration_s BIGINT, distance_m BIGINT,
    base_pay_cents BIGINT, tip_cents BIGINT, bonus_cents BIGINT,
    hourly_pay AS ((base_pay_cents + tip_cents + bonus_cents) * 3600 // duration_s));
CREATE MACRO figure(text) AS coalesce(nullif(trim(replace(text, ',', '.'), ' $'), '-'), '0')::DECIMAL(12, 2);
CREATE MACRO cents(text) AS 100 * figure(text);
CREATE MACRO metres(miles) AS round(1609.344 * figure(miles));
"""

# A request that comes during a ride starts its own trip when that one ends.
UBER = """
WITH rides AS (
    SELECT "{}"::TIMESTAMP AS requested, "{}"::TIMESTAMP AS ended, metres("{}") AS metres,
        greatest(requested, lag(ended) OVER (ORDER BY requested)) AS began
    FROM read_csv($files[1], all_varchar = true) WHERE status = 'completed'),
payments AS (
    SELECT "{}"::TIMESTAMP AS requested, cents("{}") AS cents, category FROM read_csv($files[2], all_varchar = true))
SELECT 'uber', date_diff('second', began, ended), metres,
    sum(if(category IN ('driver_payment_fares', 'commission'), cents, 0)),
    sum(if(category = 'tip', cents, 0)),
    sum(if(category = 'existing_driver_incentive', cents, 0))
FROM rides JOIN payments USING (requested) GROUP BY began, ended, metres
"""

# Only neighbours overlap in these files. Each has half of that time, and the running total is rounded.
SHARED = """
WITH given (platform, began, seconds, metres, pay, tip, bonus) AS ({}),
spans AS (SELECT *, epoch(began)::BIGINT AS first, first + seconds AS last FROM given),
shares AS (
    SELECT *, seconds - (greatest(lag(last) OVER w - first, 0) + greatest(last - lead(first) OVER w, 0)) / 2 AS share
    FROM spans WINDOW w AS (ORDER BY first))
SELECT platform, floor(sum(share) OVER w + 0.5) - floor(sum(share) OVER w - share + 0.5), metres, pay, tip, bonus
FROM shares WINDOW w AS (ORDER BY first)
"""

READERS = {
    "uber_2021": UBER.format(
        "request_timestamp_local",
        "dropoff_timestamp_local",
        "trip_distance_miles",
        "recognize_timestamp_local",
        "amount_local",
    ),
    "uber_2025": UBER.format(
        "Local Request Timestamp", "Local Dropoff Timestamp", "Trip Distance (miles)", "Local Timestamp", "Local Amount"
    ),
    "argyle": SHARED.format("""
        SELECT lower(employer), all_datetimes.accept_at::TIMESTAMP,
            date_diff('second', all_datetimes.accept_at::TIMESTAMP, all_datetimes.dropoff_at::TIMESTAMP),
            metres(distance), cents(income.pay), cents(income.tips), cents(income.bonus)
        FROM (SELECT unnest(results, max_depth := 2) FROM read_json($files))
        WHERE status = 'completed' AND earning_type = 'work'"""),
    "english_notes": SHARED.format("""
        SELECT 'doordash', strptime(Date || ' ' || Accepted, '%m/%d/%Y %I:%M %p'),
            (date_diff('second', strptime(Accepted, '%I:%M %p'), strptime(Delivered, '%I:%M %p')) + 86400) % 86400,
            metres(Miles), cents("Base pay"), cents(Tip) + cents("Cash tip"), cents("Peak pay")
        FROM read_csv($files, all_varchar = true, skip = 1, header = true) WHERE Status = 'Delivered'"""),
    "spanish_notes": SHARED.format("""
        SELECT 'doordash', strptime(Fecha || ' ' || Hora, '%d/%m/%Y %H:%M'),
            60 * figure(Minutos), 1000 * figure(Km), cents("Pago base"), cents(Propina), cents(Bono)
        FROM read_csv($files, all_varchar = true, delim = ';') WHERE Estado = 'Entregado'"""),
}


class Reference:
    def __init__(self) -> None:
        self.database = duckdb.connect()
        self.database.execute(SETUP)

    def add(self, layout: str, file: Path, city: str) -> int:
        """Reads one driver's file, and returns how many trips it has."""
        files = [str(file)]
        if file.suffix == ".zip":
            with ZipFile(file) as archive:
                files = [archive.extract(name, file.parent) for name in archive.namelist()]
        insert = f"INSERT INTO trips SELECT $city, * FROM ({READERS[layout]})"
        return self.database.execute(insert, {"city": city, "files": files}).fetchall()[0][0]

    def medians(self, answer: dict[str, Any]) -> Iterator[tuple[str, object, object, bool]]:
        """Each figure's name, the pool's value, the right one, and whether they agree."""
        found = dict(answer["rows"])
        right = dict(
            self.database.execute(MEDIANS.replace("median(hourly_pay)", "quantile_disc(hourly_pay, 0.5)")).fetchall()
        )
        for city in sorted(found | right):
            yield city, found.get(city), right.get(city), found.get(city) == right.get(city)

    def fit(self, answer: dict[str, Any]) -> Iterator[tuple[str, object, object, bool]]:
        """As `medians`."""
        model = ols(FORMULA.replace("factor", "C"), self.database.table("trips").df()).fit()
        found = {"n": answer["n"], "r2": answer["r2"]}
        found |= {term: float(Fraction(value)) for term, value in answer["coef"].items()}
        found |= {f"se of {term}": value for term, value in answer["se"].items()}
        right = {"n": int(model.nobs), "r2": model.rsquared}
        for name, value in model.params.items():
            term = (
                name.replace("Intercept", "(Intercept)").replace("C(", "factor(").replace("[T.", "").removesuffix("]")
            )
            right |= {term: value, f"se of {term}": model.bse[name]}
        for name in found | right:
            agree = name in found and name in right and isclose(found[name], right[name], rel_tol=TOLERANCE)
            yield name, found.get(name), right.get(name), agree
