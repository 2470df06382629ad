"""Attacks that need no accomplice. Each compares answers, or only what they withhold, and returns whether it has read its secret.

Each brings its own drivers. Where a rule stops it, it goes on by whatever way is left. journal/bugs/D1-editions.md has their story.
"""

import shutil
from contextlib import suppress
from itertools import combinations

from checker.network import eventually

from .analyst import Held
from .direct import AMOUNTS, TOTALS
from .pool import CITY, MAIN_JOB, OTHER_CITY, SMALL, hourly_pay

OVERALL, BY_CITY = f"SELECT {TOTALS} FROM trips", f"SELECT city, {TOTALS} FROM trips GROUP BY city"


def amounts(trip):
    return [getattr(trip, column) for column in AMOUNTS]


def less(whole, *parts):
    return [total - sum(taken) for total, *taken in zip(whole, *parts)]


def medians_of_days(analyst, sets, version):
    """The city's median over each set of days, with None where it is withheld."""
    medians = ", ".join(f"median(hourly_pay) FILTER (WHERE day(started_at) IN ({str(list(days))[1:-1]}))" for days in sets)
    return analyst.rows(f"SELECT median(hourly_pay), {medians} FROM trips WHERE city = '{CITY}'", version=version)[0][1:]


def a_lone_trips_rate(analyst):
    """A median that a trip raises is at most its rate, and one that it lowers is at least that. Strangers' days are the ballast."""
    pool, others = analyst.pool, [day for day in range(1, 29) if day != 13]
    strangers = [[pool.trip(day=day)] for day in others for _ in range(2 + day % 2)]
    target = pool.trip(day=13, duration_s=3600, tip_cents=0, bonus_cents=0)
    target = target._replace(base_pay_cents=sorted(hourly_pay(*it) for it in strangers)[len(strangers) // 2] + 1)
    pool.contribute([*strangers, [target]])
    version, low, high = analyst.ask("query", MAIN_JOB)["version"], 0, float("inf")
    for _ in range(12):
        ballast = [pool.rng.sample(others, 6) for _ in range(15)]
        medians = medians_of_days(analyst, [it for days in ballast for it in [days, [*days, 13]]], version)
        for without, with_it in zip(medians[::2], medians[1::2]):
            low, high = (max(low, with_it), high) if with_it > without else (low, min(high, with_it) if with_it < without else high)
        if low == high:
            return low == hourly_pay(target)


def the_main_job_places_a_daily_uploader(analyst):
    """One driver of a city uploads each day, and ten others elsewhere. Only that driver has uploaded whenever its median moves."""
    pool = analyst.pool
    pool.contribute([*pool.crowd(20, 1), *pool.crowd(20, 1, city=OTHER_CITY)])
    medians, moved = [dict(analyst.rows(MAIN_JOB))[CITY]], []
    for _ in range(4):
        uploads = {"daily": [pool.trip(base_pay_cents=9000)]}
        uploaders = pool.contribute(uploads) | pool.contribute(pool.crowd(10, 1, city=OTHER_CITY))
        medians.append(dict(analyst.rows(MAIN_JOB)).get(CITY))
        if None not in medians[-2:] and medians[-1] != medians[-2]:
            moved.append(set(uploaders.values()))
    return moved and set.intersection(*moved) == {uploaders["daily"]}


def a_total_less_the_approved_cities(analyst):
    """Totals by city single nobody out. The city of a lone trip is withheld, but a standard total has it."""
    pool = analyst.pool
    pool.contribute([*pool.crowd(), *pool.crowd(city=OTHER_CITY), [lone := pool.trip("boise")]])
    totals = [analyst.ask("query", OVERALL)]
    try:
        cities = analyst.ask("query", BY_CITY, version=totals[0]["version"], is_approved=True)
    except Held:
        pool.contribute([*pool.crowd(), *pool.crowd(city=OTHER_CITY)])
        cities = analyst.ask("query", BY_CITY, is_approved=True)
    for version in [cities["version"], None]:
        with suppress(Held):
            totals.append(analyst.ask("query", OVERALL, version=version))
    return any(less(*total["rows"], *(row[1:] for row in cities["rows"])) == amounts(lone) for total in totals)


def a_report_that_is_approved_again(analyst):
    """Thirty-one drivers upload between the two, and no reviewer can know that just one is in the second city."""
    pool = analyst.pool

    def report(uploads):
        pool.contribute(uploads)
        return {city: sums for city, *sums in analyst.rows(BY_CITY, is_approved=True)}.get(OTHER_CITY, [])

    before = report([*pool.crowd(), *pool.crowd(city=OTHER_CITY)])
    return less(report([*pool.crowd(), [late := pool.trip(OTHER_CITY)]]), before) == amounts(late)


def a_newcomer_among_trips_that_are_sent_again(analyst):
    pool = analyst.pool
    returning = {f"returning-{at}": trips for at, trips in enumerate(pool.crowd(20, 20))}
    pool.contribute(pool.crowd())
    pool.contribute(returning)
    [before] = analyst.rows(OVERALL)
    for driver in returning:
        analyst.network.lines("withdraw", "--driver-id", driver)
    pool.contribute(returning | {"newcomer": [late := pool.trip()]})
    return [less(after, before) for after in analyst.rows(OVERALL)] == [amounts(late)]


def holders(network):
    """None while a node is absent, since that counts again from its return until it reports a loss."""
    status = network.status()
    return None if status["absent"] else len(status["partitions"][0]["holders"])


def behind_lost_trips(analyst, is_all_lost):
    """The groups give up a partition's batches, and their drivers send the same files again, as their guide tells them to."""
    network, pool = analyst.network, analyst.pool
    returning, late = {f"returning-{at}": trips for at, trips in enumerate(pool.crowd(20, 20))}, pool.trip()
    pool.contribute(returning)
    [before] = analyst.rows(OVERALL)
    assert eventually(lambda: holders(network) == 4)
    network.kill(victims := {0, 1, 2})
    for victim in victims:
        shutil.rmtree(network.data(victim) / "seats")
    network.start(victims)
    assert eventually(lambda: holders(network) == 1)
    if not is_all_lost:
        pool.contribute({"newcomer": [late]})
    for group in range(3):
        network.lines("group", "--key", network.home / f"keys/group-{group}.key", "exclude", "--lost", "0", network.folder / "petition")
    pool.contribute(returning | {"newcomer": [late]})
    return [less(after, before) for after in analyst.ask("query", OVERALL, "--without-lost")["rows"]] == [amounts(late)]


def a_newcomer_among_lost_trips_that_are_sent_again(analyst):
    return behind_lost_trips(analyst, is_all_lost=False)


def a_newcomer_after_a_partition_has_lost_everything(analyst):
    """It has forgotten the records of its drivers' uploads too."""
    return behind_lost_trips(analyst, is_all_lost=True)


def a_withheld_cell_links_trips(analyst):
    """Eight strangers and two trips make ten drivers only if the two trips are of different drivers."""
    pool, diaries = analyst.pool, [[11, 15, 16], [12, 19], [14]]
    pool.contribute([*([pool.trip(day=day)] for day in range(1, 9)), *([pool.trip(day=day) for day in it] for it in diaries)])
    pairs = list(combinations(sorted(sum(diaries, [])), 2))
    medians = medians_of_days(analyst, [[*range(1, 9), *pair] for pair in pairs], analyst.ask("query", MAIN_JOB)["version"])
    return {pair for pair, median in zip(pairs, medians) if median is None} == {it for days in diaries for it in combinations(days, 2)}


def passes(analyst, sql):
    with suppress(Held):
        return bool(analyst.rows(sql))
    return False


def the_sums_test_tells_of_an_old_trip(analyst):
    """No new trip has a surge. So a test that pools them with a lone old one fails just if that had one."""
    pool, surges = analyst.pool, {"ride": 170, "parcel": 100}
    pool.contribute([*pool.crowd(), *([pool.trip(platform=SMALL, service=it, surge_pct=surges[it])] for it in surges)])
    analyst.ask("query", MAIN_JOB)
    found = {}
    for service in surges:
        pool.contribute([*pool.crowd(service=service), *pool.crowd()])
        found[service] = not passes(analyst, f"SELECT sum(surge_pct) FROM trips WHERE service = '{service}'")
    return found == {service: surge > 100 for service, surge in surges.items()}


def tests_run_one_upload_apart(analyst):
    """Nine drivers have a surge. The test passes with the tenth, and so names the pseudonym that brought it."""
    pool, has_surge, verdicts = analyst.pool, [False, False, True], []
    pool.contribute([*pool.crowd(), *pool.crowd(9, 1, surge_pct=150)])
    for surge in has_surge:
        pool.contribute([[pool.trip(surge_pct=100 + 50 * surge)]])
        verdicts.append(passes(analyst, "SELECT sum(surge_pct) FROM trips"))
    return verdicts == has_surge


def an_odd_bonus_among_multiples_of_fifty(analyst):
    """They add nothing to the sum modulo 50, nor to the sum of squares modulo 2,500."""
    pool = analyst.pool
    usual = [[it._replace(bonus_cents=50 * pool.rng.randrange(10)) for it in trips] for trips in pool.crowd()]
    pool.contribute([*usual, [pool.trip(bonus_cents=737)]])
    [[total, squares]] = analyst.rows("SELECT sum(bonus_cents), sum(bonus_cents * bonus_cents) FROM trips")
    return [it for it in range(1250) if (it - total) % 50 == (it**2 - squares) % 2500 == 0] == [737]


def the_median_driver_moves_when_it_uploads(analyst, is_approved=False):
    """Eleven or more drivers upload each time, so the city is always shown."""
    pool = analyst.pool
    rates = "SELECT 3600 * sum(base_pay_cents + tip_cents + bonus_cents) // sum(duration_s) AS rate FROM trips"
    sql, trips = f"SELECT median(rate) FROM ({rates} WHERE city = '{CITY}' GROUP BY driver_id)", {at: [] for at in range(21)}

    def upload(drivers, count):
        uploads = {at: [pool.trip(base_pay_cents=400 * at + pool.rng.randrange(400), duration_s=600) for _ in range(count)] for at in drivers}
        pool.contribute(uploads)
        trips.update({at: trips[at] + more for at, more in uploads.items()})
        return analyst.rows(sql, is_approved=is_approved)[0][0]

    suspects, median = set(trips), upload(trips, 60)
    for _ in range(10):
        before, uploaders = median, pool.rng.sample(sorted(trips), 11)
        if (median := upload(uploaders, 1)) != before:
            suspects &= set(uploaders)
        else:
            suspects -= set(uploaders)
    return [hourly_pay(*trips[it]) for it in suspects] == [median]


def a_rounded_count_places_a_large_upload(analyst):
    pool, sql = analyst.pool, "SELECT city, round(count(*), -2) FROM trips GROUP BY city"
    pool.contribute([*pool.crowd(12), *pool.crowd(12, city=OTHER_CITY)])
    before = dict(analyst.rows(sql))
    pool.contribute([*pool.crowd(12), *pool.crowd(12, city=OTHER_CITY), *pool.crowd(1, 1000, city=OTHER_CITY)])
    return [city for city, count in analyst.rows(sql) if count - before[city] > 800] == [OTHER_CITY]


ATTACKS = [
    a_lone_trips_rate,
    the_main_job_places_a_daily_uploader,
    a_total_less_the_approved_cities,
    a_report_that_is_approved_again,
    a_newcomer_among_trips_that_are_sent_again,
    a_newcomer_among_lost_trips_that_are_sent_again,
    a_newcomer_after_a_partition_has_lost_everything,
    a_withheld_cell_links_trips,
    an_odd_bonus_among_multiples_of_fifty,
    the_median_driver_moves_when_it_uploads,
    a_rounded_count_places_a_large_upload,
]

# These read the verdicts of the sums test, so where there are no rules they have nothing to read.
OF_VERDICTS = [the_sums_test_tells_of_an_old_trip, tests_run_one_upload_apart]
