"""Attacks that still work under the default rules. docs/design/privacy.md says why, under "What remains".

Their trips are seeded. One misses only if thirty drivers hash into too few buckets for the sums test, at odds of 3 in 10^11.
"""

from . import mixtures
from .pool import BIG, CITY, MAIN_JOB, OTHER_CITY, SMALL


def a_large_uploads_average_pay(analyst):
    """A newcomer sends years of trips at once. The others' new trips are taken to be as many as their old, and as well paid."""
    pool, sql = analyst.pool, "SELECT count(*), sum(base_pay_cents) FROM trips"
    pool.contribute(pool.crowd(60))
    [[count, pay]] = analyst.rows(sql)
    own = [it._replace(base_pay_cents=round(0.8 * it.base_pay_cents)) for it in pool.crowd(1, 4000)[0]]
    pool.contribute([own, *pool.crowd(60)])
    [[new_count, new_pay]] = analyst.rows(sql)
    guess, truth = (new_pay - 2 * pay) / (new_count - 2 * count), sum(it.base_pay_cents for it in own) / len(own)
    return abs(guess / truth - 1) < 0.02


def a_citys_tenth_driver(analyst):
    """Nine drivers of a city upload every day. It is shown just when a tenth does too, and the log shows who has."""
    pool, regulars = analyst.pool, {f"regular-{at}": OTHER_CITY for at in range(9)}
    others = {"tenth": OTHER_CITY} | {f"other-{at}": CITY for at in range(30)}

    def day(cities):
        pseudonyms = pool.contribute({name: [pool.trip(city)] for name, city in cities.items()})
        return pseudonyms, OTHER_CITY in dict(analyst.rows(MAIN_JOB))

    everybody, _ = day(regulars | others)
    suspects, was_withheld = set(everybody.values()), False
    for _ in range(12):
        uploaders, is_shown = day(regulars | {name: city for name, city in others.items() if pool.rng.random() < 0.5})
        suspects = suspects & set(uploaders.values()) if is_shown else suspects - set(uploaders.values())
        was_withheld |= not is_shown
    return was_withheld and suspects == {everybody["tenth"]}


def an_odd_duration_among_whole_minutes(analyst):
    """The others add nothing to the sum modulo 60, nor to the sum of squares modulo 3,600. It is not told whose the trip is."""
    pool = analyst.pool
    usual = [[it._replace(duration_s=it.duration_s // 60 * 60) for it in trips] for trips in pool.crowd()]
    pool.contribute([*usual, [pool.trip(duration_s=1027)]])
    [[total, squares]] = analyst.rows("SELECT sum(duration_s), sum(duration_s * duration_s) FROM trips")
    return [it for it in range(1800) if (it - total) % 60 == (it**2 - squares) % 3600 == 0] == [1027]


def a_trip_off_the_rate_card(analyst):
    """Pay follows from time on all trips but one. Its excess then weighs that trip alone, in the sums of products."""
    pool = analyst.pool
    usual = [[it._replace(base_pay_cents=250 + it.duration_s) for it in trips] for trips in pool.crowd()]
    pool.contribute([*usual, [odd := pool.trip(base_pay_cents=5000)]])
    sums = ", ".join(f"sum((base_pay_cents - duration_s - 250) * {it})" for it in [1, "distance_m", "duration_s"])
    [[excess, *weighed]] = analyst.rows(f"SELECT {sums} FROM trips")
    return weighed == [excess * odd.distance_m, excess * odd.duration_s]


def a_trip_off_a_rate_card_that_rounds(analyst):
    """No exact rule holds of the others now, so no test for one sees anything. Their half cents hardly blur the odd trip."""
    pool, card = analyst.pool, "(4 * base_pay_cents - duration_s - 1000)"
    usual = [[it._replace(base_pay_cents=250 + (it.duration_s + pool.rng.randrange(4)) // 4) for it in trips] for trips in pool.crowd()]
    pool.contribute([*usual, [odd := pool.trip(base_pay_cents=9000, duration_s=1777)]])
    [[excess, weighed]] = analyst.rows(f"SELECT sum({card}), sum({card} * duration_s) FROM trips")
    return abs(weighed / excess - odd.duration_s) < 2


def an_odd_bonus_in_an_approved_sum(analyst):
    """Enough drivers have a bonus, but all the others' are alike."""
    analyst.pool.contribute([*analyst.pool.crowd(12, 2, bonus_cents=1000), [analyst.pool.trip(bonus_cents=737)]])
    return [total % 1000 for [total] in analyst.rows("SELECT sum(bonus_cents) FROM trips", is_approved=True)] == [737]


def one_median_in_two_tables_of_a_study(analyst):
    """It is one trip's pay, which thus gets both a city and a platform."""
    for city, platform in [(CITY, BIG[0]), (CITY, SMALL), (OTHER_CITY, BIG[0]), (OTHER_CITY, SMALL)]:
        analyst.pool.contribute([it for pay in [100, 9000] for it in mixtures.regulars(analyst, city=city, platform=platform, base_pay_cents=pay)])
    mixtures.plant(analyst, platform=SMALL, base_pay_cents=1319)
    where = f"city IN {CITY, OTHER_CITY} AND platform IN {BIG[0], SMALL}"
    tables = mixtures.study(analyst, *(f"SELECT {key}, median(base_pay_cents) FROM trips WHERE {where} GROUP BY 1" for key in ["city", "platform"]))
    return [key for table in tables for key, median in table["rows"] if median == 1319] == [CITY, SMALL]


ATTACKS = [
    one_median_in_two_tables_of_a_study,
    an_odd_bonus_in_an_approved_sum,
    a_large_uploads_average_pay,
    a_citys_tenth_driver,
    an_odd_duration_among_whole_minutes,
    a_trip_off_the_rate_card,
    a_trip_off_a_rate_card_that_rounds,
]
