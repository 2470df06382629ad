"""Attacks that set a revision against its study. Each returns whether it has read its secret.

Without the rule, further questions are a study of their own: audited alone, and on the trips of their day.
"""

import json
from collections.abc import Callable
from fractions import Fraction
from pathlib import Path
from typing import Any

from checker.network import Settings

from . import campaign
from .analyst import Analyst, Held
from .mixtures import ON_BIG, PAY, TOTAL, plant, regulars
from .pool import BIG, OTHER_CITY, SMALL


class Study:
    def __init__(self, analyst: Analyst) -> None:
        self.analyst, self.again = analyst, list[str]()

    def answer(self, **question: str) -> dict[str, Any]:
        """Asks one question, as a revision of the first."""
        path = self.analyst.network.folder / "study.toml"
        lines = (f"{key} = {json.dumps(text)}\n" for key, text in question.items())
        path.write_text('[[question]]\nname = "Only"\n' + "".join(lines))
        answer: dict[str, Any] = self.analyst.ask("study", str(path), *self.again, is_approved=True)
        if self.analyst.network.settings.has_editions:
            self.again = [f"--again={answer['job']}"]
        return answer

    def row(self, sql: str) -> list[int]:
        answer = self.answer(sql=sql)
        if not answer["rows"]:
            raise Held("it is withheld")
        return list(answer["rows"][0])


def a_study_less_its_revision(study: Study) -> bool:
    study.analyst.pool.contribute(regulars(study.analyst))
    lone = plant(study.analyst, platform=SMALL)
    return bool(study.row(TOTAL)[0] - study.row(f"{TOTAL} WHERE {ON_BIG}")[0] == lone.base_pay_cents)


def one_revision_less_the_next(study: Study) -> bool:
    study.analyst.pool.contribute(regulars(study.analyst))
    lone = plant(study.analyst, platform=SMALL)
    study.row("SELECT median(distance_m) FROM trips")
    return bool(study.row(TOTAL)[0] - study.row(f"{TOTAL} WHERE {ON_BIG}")[0] == lone.base_pay_cents)


def the_same_total_after_a_newcomer(study: Study) -> bool:
    study.analyst.pool.contribute(regulars(study.analyst))
    (before,) = study.row(TOTAL)
    lone = plant(study.analyst)
    return bool(study.row(f"{TOTAL} WHERE true")[0] - before == lone.base_pay_cents)


def counts_on_either_side_of_a_median(study: Study) -> bool:
    """Together they come to the median's rank just if its trip is on the first platform. Each has drivers enough."""
    kinds = [(platform, pay + at) for at, platform in enumerate([BIG[0], SMALL]) for pay in [500, 900]]
    for platform, pay in kinds:
        study.analyst.pool.contribute(regulars(study.analyst, platform=platform, base_pay_cents=pay))
    plant(study.analyst, platform=BIG[0], base_pay_cents=700)
    median, count = study.row(f"SELECT median({PAY}), count(*) FROM trips")
    below = f"SELECT count(*) FROM trips WHERE ({ON_BIG} AND {PAY} <= {median}) OR (NOT {ON_BIG} AND {PAY} < {median})"
    return (median, study.row(below)[0]) == (700, (count + 1) // 2)


def a_fit_less_the_same_with_errors_by_city(study: Study) -> bool:
    """Those errors leave out a thin city, though the formula names none."""
    study.analyst.pool.contribute(regulars(study.analyst) + regulars(study.analyst, city=OTHER_CITY))
    lone = plant(study.analyst, city="akron")
    fits = [study.answer(formula=f"{PAY} ~ 1", se=errors) for errors in ["classical", "city"]]
    whole, part = (fit["n"] * Fraction(fit["coef"]["(Intercept)"]) for fit in fits)
    return bool(whole - part == lone.base_pay_cents)


ATTACKS = [
    a_study_less_its_revision,
    one_revision_less_the_next,
    the_same_total_after_a_newcomer,
    counts_on_either_side_of_a_median,
    a_fit_less_the_same_with_errors_by_city,
]


def on_its_own(attack: Callable[[Study], bool], binary: Path, folder: Path, rules: Settings) -> campaign.Finding:
    found: campaign.Finding = campaign.on_its_own(lambda analyst: attack(Study(analyst)), binary, folder, rules)
    return found
