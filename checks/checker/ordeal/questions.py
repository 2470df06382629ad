"""Questions. Each is text for the network, and a description from which the judge works out the answer."""

from .oracle import COLUMNS

NUMBERS = COLUMNS[4:]
STANDARD_NUMBERS = ["base_pay_cents", "distance_m", "duration_s", "wait_s", "surge_pct"]
STANDARD = ("rates", "sums")


def condition(column, test, value):
    if test == "in":
        return f"{column} IN ({', '.join(map(repr, value))})"
    return f"started_at::DATE {test} {value!r}" if column == "day" else f"{column} {test} {value!r}"


def query(kind, aggregates, keys=(), where=(), of_drivers=False, cost=0):
    spell = {"count": "count(*)", "drivers": "count(DISTINCT driver_id)", "hundreds": "round(count(*), -2)"}
    spell |= {"sum": "sum({})", "avg": "avg({})", "quantile": "quantile_disc({}, {})", "median": "median({})"}
    named = ["hour(started_at)" if key == "hour" else key for key in keys]
    source = "trips" + (" WHERE " + " AND ".join(condition(*it) for it in where) if where else "")
    if of_drivers:
        rate = "3600 * sum(base_pay_cents + tip_cents + bonus_cents) // sum(duration_s + wait_s) AS rate"
        if cost:
            rate = f"3600 * sum(1000 * (base_pay_cents + tip_cents + bonus_cents) - {cost} * distance_m) // (1000 * sum(duration_s + wait_s)) AS rate"
        source = f"(SELECT {', '.join(['driver_id', *named, rate])} FROM {source} GROUP BY {', '.join(['driver_id', *named])})"
    text = f"SELECT {', '.join(named + [spell[name].format(*rest) for name, *rest in aggregates])} FROM {source}"
    text += f" GROUP BY {', '.join(named)}" if keys else ""
    return {"class": kind, "args": ["query", text], "aggregates": aggregates, "keys": keys, "where": where, "of_drivers": of_drivers, "cost": cost}


def regression(kind, response, terms, factor=None, where=()):
    formula = f"{response} ~ " + " + ".join(terms + [f"factor({factor})"] * bool(factor))
    args = ["regress", formula] + (["--where", " AND ".join(condition(*it) for it in where)] if where else [])
    return {"class": kind, "args": args, "response": response, "terms": terms, "factor": factor, "where": where, "keys": []}


MEDIANS = query("rates", [["median", "hourly_pay"]], ["city"])
ROUTINE = [MEDIANS, regression("sums", "base_pay_cents", ["distance_m", "duration_s", "surge_pct"], "platform")]
# Where trips are archived, the summary serves it.
MEDIAN_DRIVER = query("review", [["median", "rate"]], ["city"], of_drivers=True, cost=42)
CENSUS = query("census", [["count"], ["drivers"], *(["sum", it] for it in [*NUMBERS, "hourly_pay"])])


def question(rng):
    def some(*conditions):
        return [it for it in conditions if rng.random() < 0.5]

    platforms = ["platform", "in", rng.choice([["uber"], ["lyft"], ["uber", "lyft"]])]
    pairs = [platforms, ["service", "in", rng.choice([["ride"], ["ride"], ["ride", "delivery"]])]]
    day = ["day", rng.choice([">=", "<="]), f"2025-0{rng.randint(2, 5)}-{rng.randint(10, 28)}"]
    ranks = [["quantile", "hourly_pay", it] for it in rng.sample(["0.1", "0.25", "0.5", "0.75", "0.9"], rng.randint(1, 2))]
    least = ["duration_s", ">=", 60 * rng.randint(1, 5)]
    kind = rng.choices(range(10), [15, 16, 4, 4, 8, 12, 9, 4, 3, 3])[0]
    if kind == 0:
        return MEDIANS
    if kind == 1:
        return query("rates", ranks, ["city"], some(least))
    if kind == 2:
        return query("review", ranks + some(["hundreds"]), rng.choice([[], [], ["city"], ["platform"]]), [day, *some(platforms, least)])
    if kind == 3:
        return query("review", [["median", "rate"]], some("city"), some(platforms), of_drivers=True)
    if kind == 4:
        return CENSUS
    if kind == 5:
        return query("sums", [["count"], ["sum", rng.choice(STANDARD_NUMBERS)], ["avg", "base_pay_cents"]], some("platform"), pairs)
    if kind == 6:
        return regression("sums", "base_pay_cents", ["distance_m", "duration_s"], rng.choice([None, "service"]), pairs)
    if kind == 7:
        return query("review", [["count"], ["sum", rng.choice(NUMBERS)], ["avg", "tip_cents"]], some("city"), some(platforms, day))
    if kind == 8:
        return query("review", [["count"], ["median", "distance_m"]], some("hour"), [["tip_cents", ">", rng.randrange(300)]])
    return regression("review", "tip_cents", ["base_pay_cents", "surge_pct"], "service", [["distance_m", ">=", rng.randrange(1, 4000)]])
