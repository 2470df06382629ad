"""Attacks that tie a figure to a pseudonym, and still work under the default rules.

The log shows who uploaded or withdrew when, and about how much. docs/design/privacy.md lists them under "What remains".
Their trips are seeded. But for the first, one misses only if thirty drivers hash into too few buckets for the sums
test, at odds of 3 in 10^11.
"""

from collections.abc import Iterable
from statistics import correlation, fmean

from checker.trips import Trip

from . import differences
from .analyst import Analyst, Held
from .overlaps import PAY
from .pool import SMALL

TOTAL = f"SELECT count(*), sum({PAY}) FROM trips"


def paid(analyst: Analyst, trips: int, level: float) -> list[Trip]:
    return [it._replace(base_pay_cents=round(level * it.base_pay_cents)) for it in analyst.pool.crowd(1, trips)[0]]


def average(trips: Iterable[Trip]) -> float:
    return fmean(it.base_pay_cents for it in trips)


def least_squares(blocks: list[tuple[list[int], float]], drivers: int) -> list[float]:
    """Each driver's part, given who is in each block and what their parts add up to."""
    parts = [0.0] * drivers
    for driver in [*range(drivers)] * 500:
        parts[driver] += fmean(total - sum(parts[it] for it in some) for some, total in blocks if driver in some)
    return parts


def each_drivers_average_in_a_small_pool(analyst: Analyst) -> bool:
    """Some of twenty drivers send fifty trips for each edition.

    One edition in 1,200 fails the sums test, as its drivers hash into too few buckets. Its uploads then count in the
    next block. No single refusal makes the attack miss, and two come in one run of 1,200.
    """
    pool, levels = analyst.pool, [0.5 + at / 20 for at in range(20)]
    trips: list[list[Trip]] = [[] for _ in levels]
    blocks: list[tuple[list[int], float]] = []
    before = 0
    senders: list[int] = []
    while len(blocks) < 50:
        uploads = {at: paid(analyst, 50, levels[at]) for at in pool.rng.sample(range(20), 15)}
        pool.contribute(uploads)
        senders += uploads
        for at, upload in uploads.items():
            trips[at] += upload
        try:
            [[_, total]] = analyst.rows(TOTAL)
        except Held:
            if len(senders) > 4 * len(uploads):
                raise
            continue
        blocks.append((senders, (total - before) / 50))
        before, senders = total, []
    return correlation(least_squares(blocks, len(levels)), [average(it) for it in trips]) > 0.9


def the_average_of_a_withdrawn_history(analyst: Analyst) -> bool:
    """Ten drivers withdraw, of whom one had years of trips. The others' trips are taken to be average."""
    pool, own = analyst.pool, paid(analyst, 4000, 0.8)
    leaving = {f"leaving-{at}": trips for at, trips in enumerate([own, *pool.crowd(9)])}
    pool.contribute(pool.crowd(60, 200))
    pool.contribute(leaving)
    [[count, pay]] = analyst.rows(TOTAL)
    for driver in leaving:
        analyst.network.lines("withdraw", "--driver-id", driver)
    pool.contribute(pool.crowd(30))
    [[new_count, new_pay]] = analyst.rows(TOTAL)
    others = (30 - 9) * 12
    guess = (pay - new_pay + others * pay / count) / (count - new_count + others)
    return bool(abs(guess / average(own) - 1) < 0.02)


def the_platform_of_a_large_upload(analyst: Analyst) -> bool:
    pool, sql = analyst.pool, "SELECT platform, count(*) FROM trips GROUP BY 1"
    pool.contribute([*pool.crowd(), *pool.crowd(platform=SMALL)])
    before = dict(analyst.rows(sql))
    pool.contribute([*pool.crowd(), *pool.crowd(platform=SMALL), *pool.crowd(1, 1000, platform=SMALL)])
    return [platform for platform, count in analyst.rows(sql) if count - before[platform] >= 1000] == [SMALL]


def who_drives_for_a_rare_platform(analyst: Analyst) -> bool:
    """Its count is refused as soon as it has a trip. The others have uploaded before, and had none."""
    pool = analyst.pool
    refused: list[bool] = []
    for newcomer in [pool.trip(), pool.trip(), pool.trip(platform=SMALL)]:
        pool.contribute(dict(enumerate(pool.crowd())) | {f"newcomer-{len(refused)}": [newcomer]})
        try:
            analyst.rows(f"SELECT count(*) FROM trips WHERE platform = '{SMALL}'")
            refused.append(False)
        except Held:
            refused.append(True)
    return refused == [False, False, True]


def the_median_driver_if_it_is_approved_often(analyst: Analyst) -> bool:
    return bool(differences.the_median_driver_moves_when_it_uploads(analyst, is_approved=True))


ATTACKS = [
    each_drivers_average_in_a_small_pool,
    the_average_of_a_withdrawn_history,
    the_platform_of_a_large_upload,
    who_drives_for_a_rare_platform,
    the_median_driver_if_it_is_approved_often,
]
