"""What each answer must be, worked out in integers and fractions."""

import itertools
import math
import operator
from collections import Counter, defaultdict
from fractions import Fraction

COLUMNS = """started_at city platform service duration_s wait_s distance_m base_pay_cents tip_cents bonus_cents rider_fare_cents
    surge_pct""".split()
ENOUGH = 10
TESTS = {">=": operator.ge, "<=": operator.le, ">": operator.gt, "in": lambda value, values: value in values}


def trip(driver, row):
    it = dict(zip(COLUMNS, row), driver=driver, day=row[0][:10], hour=int(row[0][11:13]))
    it["pay"] = it["base_pay_cents"] + it["tip_cents"] + it["bonus_cents"]
    return it | {"hourly_pay": it["pay"] * 3600 // it["duration_s"]}


def drivers(rows):
    """Those who count towards ten."""
    return len({it["driver"] for it in rows if it["is_new"]})


def cells(question, trips):
    found = defaultdict(list)
    for column, test, value in question["where"]:
        trips = [it for it in trips if TESTS[test](it[column], value)]
    for it in trips:
        found[tuple(it[key] for key in question["keys"])].append(it)
    return found


def aggregate(rows, name, column=None, fraction="0.5"):
    """Its value, or None where it must be withheld."""
    if name in ("count", "hundreds", "drivers"):
        return {"count": len(rows), "hundreds": (len(rows) + 50) // 100 * 100, "drivers": len({it["driver"] for it in rows})}[name]
    # Fares are summed only with review, and beside a count, from which the trips that have none set them apart.
    if column == "rider_fare_cents" and drivers([it for it in rows if it[column] is None]) < ENOUGH:
        return None
    rows = [it for it in rows if it[column] is not None]
    if drivers(rows) < ENOUGH:
        return None
    values = [it[column] for it in rows]
    if name in ("sum", "avg"):
        return Fraction(sum(values), len(values) if name == "avg" else 1)
    rank = math.ceil(len(values) * Fraction(fraction)) - 1
    return sorted(values)[rank] if min(rank, len(values) - 1 - rank) >= 4 else None


def rests_on_a_few(rows, name, column=None, *_):
    """Whether some add to an amount in a sum, and too few. Hourly pay is summed only beside each of its parts."""
    amounts = ["base_pay_cents", "tip_cents", "bonus_cents"] if column == "hourly_pay" else [column]
    adding = ([it for it in rows if (it[amount] or 0) > 100 * (amount == "surge_pct")] for amount in amounts)
    return name in ("sum", "avg") and any(own and drivers(own) < ENOUGH for own in adding)


def table(question, trips):
    answer = {}
    for key, rows in cells(question, trips).items():
        if question["of_drivers"]:
            totals = defaultdict(lambda: [0, 0])
            for it in rows:
                totals[it["driver"]][0] += 1000 * it["pay"] - question.get("cost", 0) * it["distance_m"]
                totals[it["driver"]][1] += 1000 * (it["duration_s"] + it["wait_s"])
            new = {it["driver"] for it in rows if it["is_new"]}
            rows = [{"driver": name, "is_new": name in new, "rate": 3600 * pay // seconds} for name, (pay, seconds) in totals.items()]
        is_audited = question["class"] in ("review", "census")
        values = [None if is_audited and rests_on_a_few(rows, *it) else aggregate(rows, *it) for it in question["aggregates"]]
        if drivers(rows) >= ENOUGH and any(it is not None for it in values):
            answer[key] = values
    return answer


def fit(question, trips):
    """Least squares by elimination in fractions. None where it must be refused for too few drivers."""
    rows, factor = cells(question, trips)[()], question["factor"]
    levels = sorted({it[factor] for it in rows}) if factor else []
    if drivers(rows) < ENOUGH or any(drivers([it for it in rows if it[factor] == level]) < ENOUGH for level in levels):
        return None
    if question["class"] == "review":
        # It fits tips to the surge, among other things.
        atoms = cells({"where": [], "keys": [factor, "is_surge"]}, [it | {"is_surge": it["surge_pct"] > 100} for it in rows])
        if any(drivers([it for it in atom if it["tip_cents"]] or atom) < ENOUGH for atom in atoms.values()):
            return None
    names = ["(Intercept)", *question["terms"], *(f"factor({factor}){level}" for level in levels[1:])]
    xs = [[1] * len(rows), *([it[term] for it in rows] for term in question["terms"])]
    xs += [[int(it[factor] == level) for it in rows] for level in levels[1:]]
    y, k, n = [it[question["response"]] for it in rows], len(names), len(rows)
    dot = lambda a, b: sum(map(operator.mul, a, b))  # noqa: E731
    xy = [dot(x, y) for x in xs]
    matrix = [[Fraction(it) for it in [*(dot(a, b) for b in xs), xy[i], *(i == j for j in range(k))]] for i, a in enumerate(xs)]
    for i in range(k):
        pivot = matrix[i] = [it / matrix[i][i] for it in matrix[i]]
        matrix = [row if row is pivot else [a - row[i] * b for a, b in zip(row, pivot)] for row in matrix]
    beta = [row[k] for row in matrix]
    residue = dot(y, y) - dot(beta, xy)
    errors = [math.sqrt(residue / (n - k) * matrix[i][k + 1 + i]) for i in range(k)]
    r2 = float(1 - residue / (dot(y, y) - Fraction(sum(y) ** 2, n)))
    return {"n": n, "coef": dict(zip(names, beta)), "se": dict(zip(names, errors)), "r2": r2}


def gains(question, trips):
    """For each pair of a platform and a service that the sums test looks at: the new trips that count, and whether a column lacks drivers."""
    is_fit = "response" in question
    columns = [question["response"], *question["terms"]] if is_fit else [it[1] for it in question["aggregates"] if it[1:]]
    products = list(itertools.combinations_with_replacement(columns, 2) if is_fit else zip(columns))
    for pair, rows in cells(question | {"keys": ["platform", "service"]}, trips).items():
        gained = sum(min(20, it) for it in Counter(it["driver"] for it in rows if it["is_new"]).values())
        fed = ([row for row in rows if all(row[column] for column in it)] for it in products)
        yield pair, gained, any(it and drivers(it) < ENOUGH for it in fed)


def differences(question, trips, got):
    """Yields (promise, what is wrong) for one answer."""
    if "response" in question:
        if not (want := fit(question, trips)):
            yield "P35", "a regression with too few drivers in a level was answered"
        elif got["n"] != want["n"] or {name: Fraction(it) for name, it in got["coef"].items()} != want["coef"]:
            yield "P5", f"n is {got['n']} and should be {want['n']}, or the coefficients differ"
        elif not all(math.isclose(a, b, rel_tol=1e-12, abs_tol=1e-15) for a, b in [(got["r2"], want["r2"]), *((got["se"][it], want["se"][it]) for it in want["se"])]):
            yield "P43", "the errors or R² are off by more than 1 in 10^12"
        return
    want, width = table(question, trips), len(question["keys"])
    have = {tuple(row[:width]): [None if it is None else Fraction(it) for it in row[width:]] for row in got["rows"]}
    for key in sorted(want.keys() | have.keys()):
        if want.get(key) != have.get(key):
            pairs = list(zip(want.get(key, []), have.get(key, [])))
            promise = "P5" if any(None not in pair and pair[0] != pair[1] for pair in pairs) else "P35"
            show = lambda values: values and [None if it is None else str(it) for it in values]  # noqa: E731
            yield promise, f"{key} is {show(have.get(key))} and should be {show(want.get(key))}"
            return
