"""Does one thing with the Python package, and prints what it finds as JSON: analyst.py NETWORK VERB [WORD...]"""

import json
import sys
from typing import Any

import ledgerline


def described(answer: ledgerline.Table | ledgerline.Fit) -> dict[str, Any]:
    names = ["job", "version", "since", "interim", "excluded", "held_out"]
    if isinstance(answer, ledgerline.Table):
        names += ["columns", "key_columns", "rows", "withheld", "withheld_values", "types", "units"]
        own: dict[str, Any] = {"n": answer.n or None, "audited": answer.audited or None}
    else:
        names += ["aliased", "rounded"]
        own = {"n": answer.nobs, "coef": answer.params, "se": answer.bse, "r2": answer.rsquared}
        own |= {"coef_bound": answer.bounds, "se_bound": answer.bse_bounds, "cells": answer.cells or None}
        own["cov"] = answer._covariance
    return {name: getattr(answer, name) for name in names} | own


def main(network: str, verb: str, *words: str) -> object:
    pool = ledgerline.connect(network, timeout=180)
    if verb == "jobs":
        return [job.id for job in pool.jobs()]
    if verb == "interim":
        job = pool.submit(words[0])
        interim = job.interim()
        assert interim is not None
        return {"asked": job.id, "interim": described(interim)}
    (job,) = (job for job in pool.jobs(100) if job.id == words[0])
    found = job.result()
    assert not isinstance(found, ledgerline.Series)
    answers = found.values() if isinstance(found, ledgerline.Study) else [found]
    return {"answers": list(map(described, answers)), "text": repr(found)}


print(json.dumps(main(*sys.argv[1:]), default=lambda exact: f"{exact.numerator}/{exact.denominator}"))
