"""Random questions of every kind that docs/reference/queries.md allows."""

from dataclasses import asdict, dataclass, field

from . import trips, wide

NUMERIC = [*trips.RANGES, "hourly_pay"]
INDEXED = ["hourly_pay", "duration_s"]
CATEGORIES = {"city": trips.CITIES, "platform": trips.PLATFORMS, "service": trips.SERVICES}
CALENDAR = {
    "year": range(2010, 2042),
    "quarter": range(1, 5),
    "month": range(1, 13),
    "day": range(1, 32),
    "hour": range(24),
    "dayofweek": range(7),
    "isodow": range(1, 8),
}


@dataclass
class Query:
    aggregates: list  # each is [function, column], and for quantile_disc also the fraction
    keys: list = field(default_factory=list)  # each is [category or calendar part, its SQL]
    where: str | None = None
    group_by: str = ""
    tail: str = ""  # ORDER BY and what follows it. The order is total, so one answer is right.

    def names(self):
        return [f"k{i}" for i in range(len(self.keys))] + [f"a{i}" for i in range(len(self.aggregates))]

    def arguments(self):
        items = [sql for _, sql in self.keys] + [f"{name}({', '.join(rest)})" for name, *rest in self.aggregates]
        select = ", ".join(f"{item} AS {name}" for item, name in zip(items, self.names()))
        clauses = [f"SELECT {select} FROM trips", self.where and f"WHERE {self.where}", self.group_by, self.tail]
        return ["query", " ".join(filter(None, clauses))]


@dataclass
class Regression:
    response: str
    terms: list  # numeric columns, and the keys of factors
    intercept: bool = True
    where: str | None = None
    crossed: list | None = None  # two of the terms, in their order: a numeric column, and another or a factor
    squared: str | None = None
    absorbed: str | None = None
    errors: str | None = None

    def arguments(self):
        terms = [written(term) for term in self.terms]
        terms += [f"I({self.squared}^2)"] * bool(self.squared) + [":".join(map(written, self.crossed or []))]
        formula = f"{self.response} ~ {' + '.join(filter(None, terms))}{'' if self.intercept else ' - 1'}"
        options = [f"--{name}={value}" for name, value in [("where", self.where), ("se", self.errors)] if value]
        return ["regress", formula + (f" | {self.absorbed}" if self.absorbed else ""), *options]


def written(term):
    return term if term in NUMERIC else f"factor({term})"


# Reads every row and every number, so any trip that is lost, doubled or changed shows in it.
CENSUS = Query([["count", "*"], *(["sum", column] for column in NUMERIC)])

# Those that need no review. DoorDash has one service, which often passes the sums test, and the other platforms seldom do.
STANDARD = [
    Query([["median", "hourly_pay"]], [["city", "city"]], group_by="GROUP BY city"),
    Query([["median", "hourly_pay"]], [["city", "city"]], "duration_s >= 300", "GROUP BY city"),
    Query([["count", "*"], ["sum", "base_pay_cents"]], where="platform = 'doordash'"),
    Query([["count", "*"]], [["platform", "platform"]], group_by="GROUP BY platform"),
    Regression("base_pay_cents", ["duration_s"], where="platform = 'doordash'"),
]


def encode(question):
    return asdict(question)


def decode(fields):
    return (Query if "aggregates" in fields else wide.WideQuery if "sql" in fields else Regression)(**fields)


def key(rng):
    if rng.random() < 0.6:
        return [name := rng.choice(list(CATEGORIES)), name]
    name = rng.choice(list(CALENDAR))
    spellings = [f"{name}(started_at)", f"EXTRACT({name} FROM started_at)", f"date_part('{name}', started_at)"]
    return [name, rng.choice(spellings)]


def operand(rng):
    """Something to compare, and constants on, beside and beyond its values."""
    moments = [trips.moment(rng) for _ in range(3)]
    match rng.randrange(7):
        case 0:
            return "hourly_pay", [-1, 0, 1, 2047, 2048, 2047.5, 1415566799, 1415566800, 2**40, rng.randrange(10**5)]
        case 1:
            return "duration_s", [0, 1, 2, 3599, 3600, 65535, 65536, trips.number(rng, "duration_s")]
        case 2:
            forms = ["'{}'", "TIMESTAMP '{}'", "'{:%Y-%m-%d}'", "DATE '{:%Y-%m-01}'"]
            return "started_at", [rng.choice(forms).format(m) for m in moments] + ["'2009-12-31'", "'2042-01-01'"]
        case 3:
            return "started_at::DATE", [f"'{m.date()}'" for m in moments]
    name, sql = key(rng)
    if name in CALENDAR:
        values = CALENDAR[name]
        return sql, [values[0] - 1, values[0], values[-1], values[-1] + 1, *rng.choices(values, k=4)]
    return sql, [f"'{value}'" for value in CATEGORIES[name] + ([] if name == "service" else ["not-listed"])]


def condition(rng, depth):
    if depth > 0 and rng.random() < 0.55:
        both = f"({condition(rng, depth - 1)} {rng.choice(['AND', 'OR'])} {condition(rng, depth - 1)})"
        return rng.choice([both, both, f"NOT {both}"])
    negated = rng.choice(["", "", "NOT "])
    if rng.random() < 0.08:
        return f"rider_fare_cents IS {negated}NULL"
    sql, constants = operand(rng)
    a, b = rng.sample(constants, 2)
    sign = rng.choice(["=", "<>", "<", "<=", ">", ">="])
    forms = [f"{sql} {sign} {a}", f"{a} {sign} {sql}", f"{sql} {negated}IN ({a}, {b})"]
    return rng.choice([*forms, f"{sql} {negated}BETWEEN {a} AND {b}"])


def aggregate(rng):
    fraction = rng.choice(["0.010001", "0.989999", "0.25", "0.5", "0.75", f"0.{rng.randint(1, 99):02}"])
    return rng.choice([
        ["count", rng.choice(["*", "*", "rider_fare_cents", "tip_cents"])],
        ["sum", rng.choice(NUMERIC)],
        ["avg", rng.choice(NUMERIC)],
        ["median", rng.choice(INDEXED)],
        ["quantile_disc", rng.choice(INDEXED), fraction],
    ])


def query(rng):
    keys = list(dict(key(rng) for _ in range(rng.choice([0, 1, 1, 1, 2]))).items())
    where = condition(rng, 2) if rng.random() < 0.75 else None
    asked = Query([aggregate(rng) for _ in range(rng.randint(1, 3))], keys, where)
    if keys:
        aliases = asked.names()[: len(keys)]
        spelling = rng.choice([[sql for _, sql in keys], aliases, ["1", "2"][: len(keys)], ["ALL"]])
        asked.group_by = f"GROUP BY {', '.join(spelling)}"
        if rng.random() < 0.5:
            order = dict.fromkeys([rng.choice(asked.names()), *aliases])
            asked.tail = "ORDER BY " + ", ".join(name + rng.choice(["", " DESC"]) for name in order)
            asked.tail += rng.choice(["", " LIMIT 3", " LIMIT 2 OFFSET 1"])
    return asked


def regression(rng):
    response, *terms = rng.sample(NUMERIC, rng.randint(2, 5))
    factors = ["platform", "service", "platform", "city", "quarter(started_at)", "isodow(started_at)"]
    terms += rng.sample(factors, rng.choice([0, 0, 1, 1, 2, 3]))
    where = rng.choice([None, None, condition(rng, 1), "city IN ('tulsa', 'akron', 'st-paul')"])
    if rng.random() < 0.25:  # See `trips.trip` for why these are collinear.
        where, more = rng.choice([
            ("platform = 'doordash'", ["wait_s", "distance_m"]),
            ("duration_s = 3600", ["duration_s", "hourly_pay", "base_pay_cents", "tip_cents"]),
        ])
        terms += more
    terms = [term for term in dict.fromkeys(terms) if term != response]
    rng.shuffle(terms)
    return Regression(response, terms, intercept=rng.random() < 0.8, where=where)


def wide_regression(rng):
    response, *terms = rng.sample(list(trips.RANGES), rng.randint(2, 4))
    terms += rng.sample(["platform", "service"], rng.choice([0, 1, 1]))
    absorbed = rng.choice([None, None, "city", "driver_id"])
    return Regression(
        response,
        terms,
        where=rng.choice([None, "city IN ('tulsa', 'akron', 'st-paul')", "tip_cents < distance_m"]),
        crossed=[terms[0], terms[-1]] if len(terms) > 1 and rng.random() < 0.5 else None,
        squared=rng.choice([None, None, terms[0]]),
        absorbed=absorbed,
        errors=rng.choice([None, "cluster"] + ["hc1"] * (absorbed != "driver_id")),
    )


def question(rng, wide_share=0):
    """`wide_share` is how often it needs the general path, or a regression's later features."""
    if wide_share and rng.random() < wide_share:
        return wide.query(rng) if rng.random() < 0.7 else wide_regression(rng)
    return query(rng) if rng.random() < 0.65 else regression(rng)
