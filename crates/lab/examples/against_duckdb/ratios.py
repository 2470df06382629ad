"""Quantiles, sums and floors of quotients, of trips and of drivers. Random queries seldom ask for those."""

from collections.abc import Generator
from typing import Any

import duckdb
from dice import pick

PAY = "base_pay_cents + tip_cents + bonus_cents"
DIVIDENDS = [PAY, f"1000 * ({PAY}) - 42 * distance_m", "rider_fare_cents - base_pay_cents", "tip_cents", "hourly_pay"]
DIVISORS = ["duration_s", "duration_s + wait_s", "rider_fare_cents", "distance_m", "wait_s - tip_cents"]
PERIODS = ["date_trunc('month', started_at)", "date_trunc('week', started_at)"]


def check(db: duckdb.DuckDBPyConnection) -> Generator[Any, dict[str, Any], None]:
    total, cell = pick(["", "sum"]), pick(["city", "platform"])
    above = f"{pick([1, 18, 1000, 3600])} * {total}({pick(DIVIDENDS)})"
    x = f"{above} // ({pick([1, 1, 5, 1000])} * {total}({pick(DIVISORS)}))"
    rows = "trips"
    if total:
        key, condition = pick(["service"] * 4 + [cell] * 30 + PERIODS), pick(["true", "duration_s > 59"])
        rows, x = f"(SELECT {cell}, {x} AS x FROM trips WHERE {condition} GROUP BY driver_id, {cell}, {key})", "x"
    floor = f"{x} {pick(['<', '<=', '>', '='])} {pick([-7, 0, 1, 2, 1000, 1500, 16384, 20000])}"
    items = [f"quantile_disc({x}, {pick([0.25, 0.5, 0.75])})"] * 3 + [f"sum(if({floor}, 1, 0))"] * 2
    items += [f"sum({x})", f"count({x})"]
    chosen = pick([f"({x}) IS NOT NULL", floor])
    sql = f"SELECT {cell}, {pick(items)}, {pick(items)} FROM {rows} WHERE {chosen} GROUP BY 1 ORDER BY 1"
    answer = yield {"sql": sql}
    if "refused" in answer:
        yield "ratios refused"
    assert answer["answer"]["rows"] == [list(row) for row in db.execute(sql).fetchall()]
    yield "ratios"
