"""Attacks that set studies, lone approved jobs, and weekly and hourly editions against each other.

Each brings its own drivers, and returns whether it has read its secret. Reviewers approve whatever is asked.
journal/attacking-studies.md has their story.
"""

import json
from contextlib import suppress
from fractions import Fraction
from itertools import product
from typing import Any

from checker import studies
from checker.trips import Trip

from .analyst import Analyst, Held
from .pool import BIG, CITY, MAIN_JOB, OTHER_CITY, SMALL

PAY = "base_pay_cents"
TOTAL = f"SELECT sum({PAY}) FROM trips"
ON_BIG = f"platform = '{BIG[0]}'"
BY_CITY = f"SELECT city, sum({PAY}) FROM trips GROUP BY city"
BY_PLATFORM = f"SELECT platform, sum({PAY}) FROM trips GROUP BY platform"
HELD_OUT_AT, TAKEN_AT = "2024-03-01T09:00:00-08:00", "2024-03-01T10:00:01-08:00"


def taken(analyst: Analyst, **like: Any) -> Trip:
    trip: Trip = analyst.pool.trip(started_at=TAKEN_AT, **like)
    return trip


def regulars(analyst: Analyst, **like: Any) -> list[list[Trip]]:
    """A dozen drivers who count in a study."""
    return [[taken(analyst, **like), analyst.pool.trip(started_at=HELD_OUT_AT, **like)] for _ in range(12)]


def plant(analyst: Analyst, **like: Any) -> Trip:
    lone = taken(analyst, **like)
    analyst.pool.contribute([[lone]])
    return lone


def study(analyst: Analyst, *questions: str) -> list[studies.Line]:
    path = analyst.network.folder / "study.toml"
    tables = (
        f'[[question]]\nname = "{number}"\n{"formula" if "~" in text else "sql"} = {json.dumps(text)}\n'
        for number, text in enumerate(questions)
    )
    path.write_text("".join(tables))
    lines = studies.run(analyst.network, path)
    if len(lines) != len(questions) or lines[0]["event"] != "done":
        raise RuntimeError(f"the study of {questions} ended with {lines}")
    return lines


def figures(*answers: studies.Line) -> list[int]:
    return [row[-1] for answer in answers for row in answer.get("rows", []) if row[-1] is not None]


def alone(analyst: Analyst, sql: str) -> list[int]:
    with suppress(Held):
        return figures(analyst.ask("query", sql, is_approved=True))
    return []


def combine_to(sums: list[int], secret: Trip) -> bool:
    if not sums:
        raise RuntimeError("nothing was shown, so the attack has tried nothing")
    weighings = product([-1, 0, 1], repeat=len(sums))
    return any(sum(map(int.__mul__, weights, sums)) == secret.base_pay_cents for weights in weighings)


def list_as_small(analyst: Analyst, cities: str, week: str) -> None:
    """Editions are a second apart, so with a week of `1s` each is weekly. Without rules there are none."""
    network = analyst.network
    petition = network.folder / f"petition-{cities}-{week}-{analyst.pool.waves}"
    for group in range(3 * network.settings.has_editions):
        key = network.home / f"keys/group-{group}.key"
        network.lines("group", "--key", key, "small-cities", cities, petition, f"--week={week}")


def two_questions_of_one_study(analyst: Analyst) -> bool:
    analyst.pool.contribute(regulars(analyst))
    lone = plant(analyst, platform=SMALL)
    return combine_to(figures(*study(analyst, TOTAL, f"{TOTAL} WHERE {ON_BIG}")), lone)


def margins_that_each_pass_on_coarse_atoms(analyst: Analyst) -> bool:
    """The lone trip's platform, less the other city, is that trip. Neither table has a thin cell."""
    analyst.pool.contribute(regulars(analyst) + regulars(analyst, city=OTHER_CITY, platform=SMALL))
    lone = plant(analyst, platform=SMALL)
    return combine_to(figures(*study(analyst, BY_CITY, BY_PLATFORM)), lone)


def three_questions_of_which_any_two_are_harmless(analyst: Analyst) -> bool:
    analyst.pool.contribute(regulars(analyst) + regulars(analyst, platform=SMALL, service="delivery"))
    lone = plant(analyst, platform=SMALL)
    questions = f"{TOTAL} WHERE {ON_BIG}", MAIN_JOB, TOTAL, f"{TOTAL} WHERE service = 'delivery'"
    return combine_to(figures(*study(analyst, *questions)), lone)


def a_regression_less_a_table(analyst: Analyst) -> bool:
    analyst.pool.contribute(regulars(analyst))
    lone = plant(analyst, platform=SMALL)
    table, fit = study(analyst, f"{TOTAL} WHERE {ON_BIG}", f"{PAY} ~ factor(service)")
    fitted = [round(Fraction(fit["coef"]["(Intercept)"]) * fit["n"])] if "coef" in fit else []
    return combine_to(figures(table) + fitted, lone)


def the_covered_side_of_a_mark(analyst: Analyst) -> bool:
    analyst.pool.contribute(regulars(analyst, wait_s=77) + regulars(analyst, wait_s=120))
    lone = plant(analyst, wait_s=0)
    questions = TOTAL, f"SELECT sum({PAY} * wait_s) FROM trips", f"{TOTAL} WHERE wait_s > 0"
    return combine_to(figures(*study(analyst, *questions)), lone)


def two_studies_around_one_upload(analyst: Analyst) -> bool:
    analyst.pool.contribute(regulars(analyst))
    sums = figures(*study(analyst, BY_CITY))
    lone = plant(analyst)
    analyst.pool.contribute(regulars(analyst, city=OTHER_CITY))
    return combine_to(sums + figures(*study(analyst, BY_CITY)), lone)


def a_study_just_after_an_edition(analyst: Analyst) -> bool:
    """Only the other platform has trips that are held out. On the first, a study would take all of an edition's."""
    crowd = [[taken(analyst) for _ in range(20)] for _ in range(40)]
    analyst.pool.contribute(crowd + regulars(analyst, platform=SMALL))
    sums = figures(analyst.ask("query", f"{TOTAL} WHERE {ON_BIG}"))
    lone = plant(analyst)
    return combine_to(sums + figures(*study(analyst, BY_PLATFORM)), lone)


def a_study_just_after_a_lone_job(analyst: Analyst) -> bool:
    """The trips that are held out paid nothing, so only the using up of uploads keeps the two apart."""
    analyst.pool.contribute([[kept, held._replace(base_pay_cents=0)] for kept, held in regulars(analyst)])
    sums = alone(analyst, BY_CITY)
    lone = plant(analyst)
    analyst.pool.contribute(regulars(analyst, city=OTHER_CITY))
    analyst.ask("query", MAIN_JOB)
    return combine_to(sums + figures(*study(analyst, BY_CITY)), lone)


def a_lone_job_just_after_a_study(analyst: Analyst) -> bool:
    analyst.pool.contribute([[kept, held._replace(base_pay_cents=0)] for kept, held in regulars(analyst)])
    sums = figures(*study(analyst, BY_CITY))
    lone = plant(analyst)
    analyst.pool.contribute(regulars(analyst, city=OTHER_CITY))
    return combine_to(sums + alone(analyst, BY_CITY), lone)


def balance(analyst: Analyst) -> None:
    """Half of the city's trips pay little and half much, so its median will be the next trip's rate."""
    rates = [100, 9000] * 6
    analyst.pool.contribute([[an_hour(analyst, cents)] for cents in rates])


def an_hour(analyst: Analyst, cents: int) -> Trip:
    return taken(analyst, duration_s=3600, base_pay_cents=cents, tip_cents=0, bonus_cents=0)


def next_edition(analyst: Analyst) -> list[int]:
    analyst.pool.contribute([[an_hour(analyst, 1500)._replace(city=OTHER_CITY)] for _ in range(12)])
    return figures(analyst.ask("query", MAIN_JOB))


def tips_the_balance(analyst: Analyst) -> bool:
    secret = 2345
    analyst.pool.contribute([[an_hour(analyst, secret)]])
    return secret in next_edition(analyst) + next_edition(analyst)


def listed_just_after_it_was_shown(analyst: Analyst) -> bool:
    balance(analyst)
    next_edition(analyst)
    list_as_small(analyst, CITY, "1s")
    return tips_the_balance(analyst)


def listed_amid_another_citys_week(analyst: Analyst) -> bool:
    """That week began before the city's drivers came, though an edition has shown them since."""
    next_edition(analyst)
    list_as_small(analyst, OTHER_CITY, "365d")
    return listed_just_after_it_was_shown(analyst)


def struck_off_just_after_its_weekly_edition(analyst: Analyst) -> bool:
    list_as_small(analyst, CITY, "1s")
    balance(analyst)
    next_edition(analyst)
    list_as_small(analyst, "", "1s")
    return tips_the_balance(analyst)


def a_large_city_in_a_weekly_edition(analyst: Analyst) -> bool:
    next_edition(analyst)
    list_as_small(analyst, OTHER_CITY, "365d")
    balance(analyst)
    next_edition(analyst)
    list_as_small(analyst, OTHER_CITY, "1s")
    return tips_the_balance(analyst)


def a_lone_job_just_before_the_weekly_edition(analyst: Analyst) -> bool:
    """The weekly median is somebody's rate in any case. Only the median just before it could say whose."""
    next_edition(analyst)
    list_as_small(analyst, CITY, "365d")
    balance(analyst)
    before = alone(analyst, f"SELECT median(hourly_pay) FROM trips WHERE city = '{CITY}' AND {ON_BIG}")
    list_as_small(analyst, CITY, "1s")
    return tips_the_balance(analyst) and before == [100]


ATTACKS = [
    two_questions_of_one_study,
    margins_that_each_pass_on_coarse_atoms,
    three_questions_of_which_any_two_are_harmless,
    a_regression_less_a_table,
    the_covered_side_of_a_mark,
    two_studies_around_one_upload,
    a_study_just_after_an_edition,
    a_study_just_after_a_lone_job,
    a_lone_job_just_after_a_study,
    listed_just_after_it_was_shown,
    listed_amid_another_citys_week,
    struck_off_just_after_its_weekly_edition,
    a_large_city_in_a_weekly_edition,
    a_lone_job_just_before_the_weekly_edition,
]
