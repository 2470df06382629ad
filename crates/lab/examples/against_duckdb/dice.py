"""Random trips, expressions and conditions, all with a liking for the ends of their ranges."""
import random

CITIES = ["new-york", "los-angeles", "chicago"]
THIN_CITY = "houston"
PLATFORMS = ["uber", "lyft", "doordash"]
SERVICES = ["ride", "delivery", "grocery", "parcel"]
# Least, usual and greatest values.
NUMBERS = {
    "duration_s": (1, 1200, 65535), "wait_s": (0, 300, 65535), "distance_m": (0, 5000, 1048575),
    "base_pay_cents": (0, 700, 131071), "tip_cents": (0, 200, 131071), "bonus_cents": (0, 1, 131071),
    "rider_fare_cents": (0, 1500, 131071), "surge_pct": (100, 100, 1023),
}
TIMES = ["2010-01-01T00:00:00", "2041-12-31T23:59:59", "2024-02-29T23:59:59", "2024-03-01T00:00:00"]
PARTS = ["year", "quarter", "month", "day", "hour", "dayofweek", "isodow"]
pick = random.choice


def number(name):
    low, usual, high = NUMBERS[name]
    return pick([low, high, random.randint(low, high)] + [usual] * 5 + [random.randint(usual, 2 * usual)] * 5)


def moment():
    fields = [random.randint(low, high) for low, high in [(1, 12), (1, 28), (0, 23), (0, 59), (0, 59)]]
    return pick(TIMES + ["2024-{:02}-{:02}T{:02}:{:02}:{:02}".format(*fields)] * 8)


def trip(driver):
    row = {"driver_id": f"d{driver}", "started_at": moment() + pick(["Z", "-08:00", "+05:30"])}
    row |= {"city": pick(CITIES + [THIN_CITY] * (driver < 2)), "platform": pick(PLATFORMS), "service": pick(SERVICES)}
    row |= {name: number(name) for name in NUMBERS}
    return row | {"rider_fare_cents": pick([row["rider_fare_cents"]] * 2 + [""])}


def part():
    name = pick(PARTS)
    return pick([f"{name}(started_at)", f"EXTRACT({name} FROM started_at)", f"date_part('{name}', started_at)"])


def time_literal():
    text = moment()
    plain = [f"'{text}'", f"'{text[:10]}'", f"'{text[:16].replace('T', ' ')}'", f"'{text}.5'", "'2009-06-01'", "'2050-01-01'"]
    return pick(plain + [f"DATE '{text[:10]}'", f"TIMESTAMP '{text.replace('T', ' ')}'", f"'{text}'::DATE"])


def period():
    return pick([f"date_trunc('{unit}', started_at)" for unit in ["year", "quarter", "month", "week", "week"]] + ["started_at::DATE"])


def window():
    """A condition that allows few enough days to group by."""
    first, last = sorted(f"2024-{random.randint(1, 12):02}-{random.randint(1, 28):02}" for _ in range(2))
    return pick([
        f"started_at >= '{first}' AND started_at < '{last} 12:30'",
        f"started_at::DATE BETWEEN '{first}' AND '{last}'",
        f"year(started_at) = 2024 AND month(started_at) IN (2, 3, {random.randint(1, 12)})",
        f"(started_at < '2010-02-01' OR started_at >= '2041-12-01' OR date_trunc('month', started_at) = '{first[:8]}01')",
    ])


def expression(depth, leaves=None, test=None):
    """An integer. `leaves` and `test` give its columns and conditions, if it is not about one trip."""
    if not depth:
        return pick(leaves or [*NUMBERS, "hourly_pay", "rider_fare_cents", part(), "minute(started_at)"])
    a, b = (expression(pick([0, depth - 1]), leaves, test) for _ in range(2))
    test, constant = test or (lambda: condition(0)), pick([1, 2, 7, 60, 1000, 1024, -3, 86400 * 365])
    return pick([
        lambda: f"({a} {pick('+-')} {b})",
        lambda: f"({a} - {b})",
        lambda: f"({a} * {pick([b, constant])})",
        lambda: f"({a} {pick(['//', '//', '%'])} {pick([b, constant])})",
        lambda: f"(({a} - {b}) * {pick([100, 3600])} // {pick([expression(0, leaves), f'({b} - 300)', constant])})",
        lambda: f"(CASE WHEN {test()} THEN {a} {pick(['', f'ELSE {b}', f'WHEN {test()} THEN -1 ELSE 0'])} END)",
        lambda: f"{pick(['least', 'greatest', 'coalesce', 'nullif'])}({a}, {pick([b, constant])})",
        lambda: f"abs({a} - {b})",
        lambda: pick([f"round({a} - {b}, {pick([-1, -2, 1])})", f"round(({a} % 9999 - 5000) / {pick([2, 8, -4])})::HUGEINT"]),
        lambda: pick([f"({test()})::INTEGER", f"CAST({a} AS HUGEINT)", f"round(({a} % 9999)::DOUBLE / 8)::HUGEINT"]),
        lambda: f"({a} {pick(['//', '%'])} CASE WHEN {pick([test(), f'{b} % 7 > 9'])} THEN {constant} END)",
    ])()


def condition(depth):
    if depth and random.random() < 0.6:
        return f"{pick(['', '', 'NOT '])}({condition(depth - 1)} {pick(['AND', 'OR'])} {condition(depth - 1)})"
    if random.random() < 0.15:
        return f"{expression(1)} {pick(['=', '<>', '<', '>='])} {pick([expression(0), f'0.3 * {expression(0)}'])}"
    if random.random() < 0.05:
        return f"{pick(['rider_fare_cents', expression(1)])} IS {pick(['', 'NOT '])}NULL"
    operand, constant = pick([
        ("city", lambda: repr(pick(CITIES + ["atlantis"]))),
        ("platform", lambda: repr(pick(PLATFORMS))),
        ("service", lambda: repr(pick(SERVICES))),
        ("hourly_pay", lambda: pick([-1, 0, 2703, 2703.5, 9900, random.randint(0, 10**pick([4, 6, 10]))])),
        ("duration_s", lambda: number("duration_s") + pick([-1, 0, 0, 1, 0.5])),
        (plain := pick(list(NUMBERS)), lambda: pick([number(plain) + pick([-1, 0, 0, 1])] * 9 + ["NULL"])),
        ("started_at", time_literal),
        ("started_at::DATE", lambda: repr(moment()[:10])),
        (period(), lambda: f"DATE '{pick([moment()[:10], moment()[:8] + '01', '2024-02-26'])}'"),
        (part(), lambda: pick([random.randint(0, 13), 2024])),
    ])
    op, negation = pick(["=", "<>", "!=", "<", "<=", ">", ">="]), pick(["", "NOT "])
    return pick([
        f"{operand} {op} {constant()}",
        f"{constant()} {op} {operand}",
        f"{operand} {negation}BETWEEN {constant()} AND {constant()}",
        f"{operand} {negation}IN ({constant()}, {constant()})",
    ])
