"""Quantiles, sums and floors of quotients, of trips and of drivers. Random queries seldom ask for those."""
from collections.abc import Generator
from typing import Any

import duckdb
from dice import pick

PAY = "base_pay_cents + tip_cents + bonus_cents"
DIVIDENDS = [PAY, f"1000 * ({PAY}) - 42 * distance_m", "rider_fare_cents - base_pay_cents", "tip_cents", "hourly_pay"]
DIVISORS = ["duration_s", "duration_s + wait_s", "rider_fare_cents", "distance_m", "base_pay_cents", "wait_s - tip_cents"]
PERIODS = ["date_trunc('month', started_at)", "date_trunc('week', started_at)", "platform, hour(started_at)"]


def check(db: duckdb.DuckDBPyConnection) -> Generator[Any, dict[str, Any], None]:
    total, city = pick(["", "sum"]), pick(["city", "'all'"])
    above, below = f"{pick([1, 18, 1000, 3600])} * {total}({pick(DIVIDENDS)})", f"{pick([1, 1, 5, 1000])} * {total}({pick(DIVISORS)})"
    keys = f"GROUP BY driver_id, place, {pick(['service', 'place', 'place', *PERIODS])}" if total else ""
    rows = f"SELECT {city} AS place, {above} // ({below}) AS x FROM trips {pick(['', 'WHERE duration_s > 59'])} {keys}"
    floor = f"x {pick(['<', '<=', '>', '='])} {pick([-7, 0, 1, 2, 1000, 1500, 16384, 20000])}"
    items = [f"quantile_disc(x, {pick([0.1, 0.5, 0.75])})"] * 3 + [f"sum(if({floor}, 1, 0))"] * 2 + ["sum(x)", "count(x)"]
    sql = f"SELECT place, {pick(items)}, {pick(items)} FROM ({rows}) WHERE {pick(['x IS NOT NULL', floor])} GROUP BY place ORDER BY place"
    answer = yield {"sql": sql}
    if "refused" in answer:
        yield "ratios refused"
    assert answer["answer"]["rows"] == [list(row) for row in db.execute(sql).fetchall()]
    yield "ratios"
