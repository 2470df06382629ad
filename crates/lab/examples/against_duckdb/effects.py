"""Fixed effects whose levels stay secret, and thin levels that are pooled, against statsmodels with a dummy for each level.

Both are given the same formula. A cell needs three drivers here, and one city has only two.
"""
import math
import random
import re
import warnings
from fractions import Fraction

import numpy
import patsy
import statsmodels.formula.api as statsmodels
from dice import NUMBERS, THIN_CITY, pick

MIN_DRIVERS = 3
FACTORS = ["C(platform)", "C(service)"]


def variable(name):
    return pick([name] * 4 + [f"I({name} / 1000)", f"np.log({name} + 1)", f"I({name} - wait_s * 3)", f"I({name} + 9000000)"] + [
        f"I({name} // 1000)", f"I(({name} // 1000) ** 2)", f"I(({name} // duration_s) ** 2)" if name in NUMBERS and name != "duration_s" else name,
    ])


def check(db):
    response, *numbers = map(variable, random.sample([*NUMBERS, "hourly_pay"], pick([2, 3, 4])))
    terms = numbers + random.sample(FACTORS, pick([0, 0, 1, 2]))
    absorbed = pick(["driver_id", "driver_id", "city", "pool"])
    errors = {"driver_id": pick(["classical", "cluster"]), "city": "classical", "pool": pick(["classical", "hc1", "cluster"])}[absorbed]
    terms += [f"{numbers[0]}:C(platform)"] * (absorbed == "driver_id" and random.random() < 0.2)
    where = pick(["true", "true", "surge_pct < 500", "hour(started_at) > 3"])
    key = f"pool(city, '{THIN_CITY}', 'chicago')" if absorbed == "pool" else absorbed
    formula = f"{response} ~ {' + '.join(terms)}"
    found = yield {"regression": {"formula": f"{formula} | {key}", "filter": where, "errors": errors}}
    if re.search("uncertain|too large for exact", found.get("refused", "")):
        yield "effects refused as uncertain or too large"
    if "refused" in found:
        assert re.search(r"too few drivers have trips in \S*C\((platform|service)", found["refused"]), found
        yield "effects refused for another factor's thin levels"

    trips = db.execute(f"SELECT *, if(city = '{THIN_CITY}', 'chicago', city) AS pool FROM trips WHERE {where}").df()
    trips = trips.dropna(subset=["rider_fare_cents"] if "fare" in formula else []).astype({name: float for name in [*NUMBERS, "hourly_pay"]})
    options = {"classical": {}, "hc1": {"cov_type": "HC1"}, "cluster": {"cov_type": "cluster", "cov_kwds": {"groups": trips.driver_id.factorize()[0]}}}
    with warnings.catch_warnings(action="ignore"):
        model = statsmodels.ols(f"{formula} + C({absorbed})", trips, eval_env=patsy.EvalEnvironment([{"np": numpy}]))
        # It works in floats, which lose digits on columns of different sizes, or far from zero. This changes no slope.
        columns = model.exog - model.exog.mean(axis=0) * [name != "Intercept" for name in model.exog_names]
        sizes = (columns**2).sum(axis=0) ** 0.5
        if not sizes.all() or numpy.linalg.matrix_rank(columns / sizes) < len(sizes):
            assert found["answer"]["aliased"], found
            yield "effects with aliased terms"
        theirs = type(model)(model.endog, columns / sizes).fit(method="qr", **options[errors])
    fit = found["answer"]
    assert (absorbed != "pool") == ("means" in fit["rounded"]), fit
    assert fit["n"] == theirs.nobs and not fit["aliased"] and math.isclose(fit["r2"], theirs.rsquared, abs_tol=1e-6), (fit, theirs.rsquared)
    plain = lambda name: frozenset(re.sub(r"\[T\.(.*?)\]", r"\1", name).replace(" ", "").split(":"))
    places = {plain(name): at for at, name in enumerate(model.exog_names)}
    assert len(fit["coef"]) == len(places) - trips[absorbed].nunique(), (fit, places)
    for name, coefficient in fit["coef"].items():
        at = places[plain(name)]
        expected, error = theirs.params[at] / sizes[at], theirs.bse[at] / sizes[at]
        assert math.isclose(Fraction(coefficient), expected, rel_tol=1e-6, abs_tol=1e-6 * error), (name, float(Fraction(coefficient)), expected)
        assert math.isclose(fit["se"][name], error, rel_tol=1e-5), (name, fit["se"][name], error)
    yield f"effects of {absorbed} with {errors} errors"
