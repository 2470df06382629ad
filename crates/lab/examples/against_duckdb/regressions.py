"""Random formulas, and their fits in exact rationals."""
import math
import random
import re
from fractions import Fraction

from dice import NUMBERS, condition, pick

FACTORS = {"city": "city", "platform": "platform", "factor(service)": "service", "I(wait_s > 300)": "wait_s > 300"}
FACTORS["factor(quarter(started_at))"] = "quarter(started_at)"


def numeric(name):
    """A variable's name, its SQL, and what is then done to that."""
    same = lambda x: x
    return pick([(name, name, same)] * 5 + [
        (f"log({name})", f"nullif({name}, 0)", lambda x: Fraction(math.log(x))),
        (f"I({name}/1000)", name, lambda x: Fraction(x, 1000)),
        (f"I({name} - wait_s)", f"{name} - wait_s", same),
        (f"I({name} // 7)", f"{name} // 7", same),
        (f"I(({name} // 1000)^2)", f"({name} // 1000) * ({name} // 1000)", same),
    ] + [(f"I({name}^2)", f"{name} * {name}", same)] * (name != "hourly_pay") + [
        (f"I({name} * 9000000 - wait_s)", f"{name} * 9000000 - wait_s", same),
        (f"I({name} + 9000000000)", f"{name} + 9000000000", same),
    ])


def least_squares(columns, y):
    """Sweeps the columns in order, passing over those that earlier ones explain. Gives each one's row of the inverse too."""
    vectors = [*columns.values(), y]
    m = [[Fraction(dot(a, b)) for b in vectors] for a in vectors]
    kept = {}
    for k, name in enumerate(columns):
        if pivot := m[k][k]:
            kept[name], row = k, m[k]
            m = [[entry - line[k] * row[j] / pivot for j, entry in enumerate(line)] for line in m]
            for j in range(len(m)):
                m[j][k] = m[k][j] = row[j] / pivot
            m[k][k] = -1 / pivot
    return {name: (m[k][-1], {other: -m[k][j] for other, j in kept.items()}) for name, k in kept.items()}, m[-1][-1]


def dot(a, b):
    return sum(p * q for p, q in zip(a, b))


def design(terms, values, has_constant):
    """R's columns, for terms whose margins are all in the model."""
    columns = {}
    for term in terms:
        block = {"": [1] * len(values[term[0]])}
        for name in term:
            own = {name: values[name]}
            if name in FACTORS:
                label = lambda level: str(level).upper() if isinstance(level, bool) else level
                own = {f"{name}{label(v)}": [int(v == u) for u in values[name]] for v in sorted(set(values[name]))[has_constant:]}
                has_constant = True
            block = {f"{a}:{b}".lstrip(":"): [p * q for p, q in zip(x, z)] for b, z in own.items() for a, x in block.items()}
        columns |= block
    return columns


def variances(errors, estimates, columns, y, drivers, residual):
    n, freedom = len(y), len(y) - len(estimates)
    if errors == "classical":
        return {name: inverse[name] * residual / freedom for name, (_, inverse) in estimates.items()}
    rows = list(zip(*(columns[name] for name in estimates)))
    e = [v - dot(row, (b for b, _ in estimates.values())) for v, row in zip(y, rows)]
    clusters = drivers if errors == "cluster" else range(n)
    count, found = len(set(clusters)), {}
    correction = n / freedom if errors == "hc1" else count > 1 and (n - 1) * count / (freedom * (count - 1))
    for name, (_, inverse) in estimates.items():
        sums = dict.fromkeys(clusters, 0)
        for cluster, error, row in zip(clusters, e, rows):
            sums[cluster] += error * dot(row, inverse.values())
        found[name] = correction * sum(float(score) ** 2 for score in sums.values()) if correction else None
    return found


def is_within_bound(fit, name, exact):
    """A rounded coefficient is a float, and no further from the truth than its answer says."""
    return isinstance(fit["coef"][name], float) and abs(Fraction(fit["coef"][name]) - exact) <= fit["coef_bound"][name] + abs(exact) / 10**15


def is_certain(fit, name, exact, classical):
    """A standard error has five digits and is within its bound. Only one that is next to nothing may be left out."""
    found, bound = fit["se"][name], fit["se_bound"].get(name, exact / 10**12)
    if found is None:
        return exact <= bound <= classical / 1000
    return abs(found - exact) <= min(bound, exact / 10**5)


def check(db):
    response, *numbers = map(numeric, random.sample([*NUMBERS, "hourly_pay"], pick([2, 3, 4])))
    factors = random.sample(list(FACTORS), pick([0, 1, 1, 2]))
    absorbed = factors.pop() if factors and random.random() < 0.4 else None
    names = random.sample([name for name, *_ in numbers] + factors, len(numbers + factors))
    crossed = names[:2] if len(names) > 1 and random.random() < 0.4 else []
    intercept, errors = bool(absorbed) or random.random() < 0.8, pick(["classical", "hc1", "cluster"])
    # The last filter makes a term constant, and so aliased.
    where = pick(["true", condition(1), condition(1), "duration_s = 1200"])
    right = " + ".join(([" * ".join(crossed)] if crossed else []) + names[len(crossed):]) + ("" if intercept else " - 1")
    formula = f"{response[0]} ~ {right}" + (f" | {absorbed}" if absorbed else "")
    found = yield {"regression": {"formula": formula, "filter": where, "errors": errors}}

    variables = [response, *numbers] + [(name, FACTORS[name], lambda x: x) for name in factors + [absorbed] if name]
    rows = db.execute(f"SELECT driver_id, {', '.join(sql for _, sql, _ in variables)} FROM trips WHERE {where}").fetchall()
    rows = [row for row in rows if None not in row]
    if re.search("too large for exact|at most .* are supported", found.get("refused", "")):
        assert not found.get("ran"), "it was refused only after it had run"
        yield "formulas refused as too large"
    is_rounded = "log(" in formula
    if is_rounded and "uncertain" in found.get("refused", ""):
        yield "formulas refused as uncertain"
    if not rows:
        assert "too few drivers" in found.get("refused", ""), found
        yield "too few drivers"
    values = {name: [change(row[at]) for row in rows] for at, (name, _, change) in enumerate(variables, 1)}
    hidden = design([[absorbed]], values, False) if absorbed else {}
    columns = hidden or ({"(Intercept)": [1] * len(rows)} if intercept else {})
    columns = columns | design([[name] for name in names] + [crossed] * bool(crossed), values, intercept)
    y, fit = values[response[0]], found["answer"]
    estimates, residual = least_squares(columns, y)
    assert fit["n"] == len(y) and fit["aliased"] == [name for name in columns if name not in estimates], fit
    reported = {name: b for name, (b, _) in estimates.items() if name not in hidden}
    total = dot(y, y) - intercept * Fraction(sum(y) ** 2) / len(y)
    r2 = float(1 - residual / total) if total else None
    assert ("logarithms" in fit["rounded"]) == is_rounded and fit["coef"].keys() == reported.keys(), fit
    if is_rounded:
        assert all(is_within_bound(fit, name, b) for name, b in reported.items()), (fit, {name: float(b) for name, b in reported.items()})
        assert fit["r2"] == r2 or math.isclose(fit["r2"], r2, abs_tol=1e-6), fit
    else:
        assert (fit["coef"], fit["r2"]) == ({name: f"{b.numerator}/{b.denominator}" for name, b in reported.items()}, r2), (fit, reported)
    if len(y) > len(estimates):
        expected, classical = (variances(kind, estimates, columns, y, [row[0] for row in rows], residual) for kind in [errors, "classical"])
        for name in reported if residual else []:
            usual = math.sqrt(classical[name])
            assert fit["se"][name] is None if expected[name] is None else is_certain(fit, name, math.sqrt(expected[name]), usual), (name, fit, expected)
    yield f"fits with {errors} errors"
