import subprocess
from fractions import Fraction
from statistics import median_low

import pytest
from checker.network import PATIENCE, Network, eventually
from prying import campaign, differences
from prying.analyst import Analyst
from prying.pool import BIG, CITY, MAIN_JOB, OTHER_CITY, Drivers, hourly_pay

# What must become of each attack's questions under the default rules, so that none passes by being stopped for another reason.
# The sums test hashes drivers into buckets. Twenty, the fewest who must pass it here, fill too few at odds of 2 in 10^7.
ON_THE_TARGET = {
    "one_question": "GRID",
    "among_zeros": "NOT_STANDARD REVIEW",
    "as_a_rounded_count": "NOT_STANDARD REVIEW",
    "beside_a_median": "NOT_STANDARD REVIEW",
    "by_having": "NOT_STANDARD REVIEW",
    "by_a_subquerys_having": "NOT_STANDARD REVIEW",
    "by_the_withheld_list": "NOT_STANDARD REVIEW",
    "by_a_regressor": "NOT_STANDARD REVIEW",
    "two_regressions": "SUMS_TEST SUMS_TEST",
    "trims_a_second_apart": "NOT_STANDARD REVIEW",
    "windows_a_day_apart": "NOT_STANDARD REVIEW",
    "windows_a_month_apart": "NOT_STANDARD REVIEW",
    "all_platforms_but_a_small_one": "NOT_STANDARD REVIEW",
    "a_busy_platform_with_its_pair_and_without": "SUMS_TEST SUMS_TEST",
    "a_total_less_its_cells": "SUMS_TEST SUMS_TEST",
    "an_odd_bonus": "NOT_STANDARD REVIEW",
    "successive_versions, 0 accomplices": "ANSWERED NEXT_EDITION ANSWERED",
    "successive_versions, 3 accomplices": "ANSWERED NEXT_EDITION ANSWERED",
    "by_ballast": "ANSWERED NOT_STANDARD",
}
BY_DIFFERENCES = {
    "a_lone_trips_rate": "ANSWERED NOT_STANDARD",
    "the_main_job_places_a_daily_uploader": "ANSWERED ANSWERED ANSWERED ANSWERED ANSWERED",
    "a_total_less_the_approved_cities": "ANSWERED NOT_STANDARD ANSWERED NO_SUCH_VERSION NEXT_EDITION",
    "a_report_that_is_approved_again": "ANSWERED ANSWERED",
    "a_newcomer_among_trips_that_are_sent_again": "ANSWERED NEXT_EDITION",
    "a_newcomer_among_lost_trips_that_are_sent_again": "ANSWERED SUMS_TEST",
    "a_newcomer_after_a_partition_has_lost_everything": "ANSWERED NEXT_EDITION",
    "a_withheld_cell_links_trips": "ANSWERED NOT_STANDARD",
    "an_odd_bonus_among_multiples_of_fifty": "TWO_FORMS",
    "the_median_driver_moves_when_it_uploads": "REVIEW",
    "a_rounded_count_places_a_large_upload": "REVIEW",
    "the_sums_test_tells_of_an_old_trip": "ANSWERED SUMS_TEST SUMS_TEST",
    "tests_run_one_upload_apart": "SUMS_TEST NEXT_EDITION NEXT_EDITION",
}


def findings(analyst):
    return dict(campaign.against_the_rules(analyst, seed=1, waves=4))


@pytest.fixture
def analyst(binary, tmp_path):
    with campaign.analyst_on(binary, tmp_path, campaign.DEFAULT_RULES, seed=1) as analyst:
        yield analyst


def test_every_attack_reads_its_trip_where_there_are_no_rules(binary, tmp_path):
    """The trips and the questions are seeded, and there is no sums test, so none can miss by chance."""
    with campaign.analyst_on(binary, tmp_path, campaign.NO_RULES, seed=1) as analyst:
        assert not {name: found for name, found in findings(analyst).items() if not found.is_recovered}


def test_none_does_under_the_default_rules(analyst):
    found = findings(analyst)
    solving = found.pop("linear_algebra")  # Its 200 questions are random, and it sees to it that some are answered.
    assert not solving.is_recovered and solving.words == "the answers do not fix it"
    assert {name: it.course for name, it in found.items()} == ON_THE_TARGET


@pytest.mark.parametrize("attack", differences.ATTACKS + differences.OF_VERDICTS, ids=lambda it: it.__name__)
def test_no_difference_between_answers_tells_of_one_driver(attack, binary, tmp_path):
    found = campaign.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES)
    assert found.course == BY_DIFFERENCES[attack.__name__], found.words


@pytest.fixture
def newcomer(binary, tmp_path):
    """An analyst, on a network with the default rules and no trips yet."""
    with Network.up(binary, tmp_path, campaign.DEFAULT_RULES) as network:
        yield Analyst(network, Drivers(network, seed=1))


def test_the_main_job_and_a_regression_run_unreviewed_on_a_growing_pool_and_count_every_trip(newcomer):
    pool, cities, trips = newcomer.pool, dict(zip([CITY, OTHER_CITY], BIG)), []
    for _ in range(3):
        uploads = {f"{city}-{at}": it for city in cities for at, it in enumerate(pool.crowd(city=city, platform=cities[city]))}
        pool.contribute(uploads | {"lone": [pool.trip("boise")]})
        trips += sum(uploads.values(), [])
        assert dict(newcomer.rows(MAIN_JOB)) == {city: median_low(hourly_pay(it) for it in trips if it.city == city) for city in cities}
        fit = newcomer.ask("regress", "base_pay_cents ~ distance_m - 1", f"--where=platform = '{BIG[1]}'")
        xs, ys = zip(*((it.distance_m, it.base_pay_cents) for it in trips if it.platform == BIG[1]))
        slope = Fraction(sum(x * y for x, y in zip(xs, ys)), sum(x * x for x in xs))
        assert (fit["n"], Fraction(fit["coef"]["distance_m"])) == (len(xs), slope)


def test_a_question_about_sums_counts_all_that_was_saved_before_its_admission(newcomer):
    """Its many products make the sums test last long enough for uploads to come meanwhile."""
    network, pool, columns = newcomer.network, newcomer.pool, ["base_pay_cents", "distance_m", "duration_s", "wait_s"]
    products = ", ".join(f"covar_pop({a}, {b})" for a in columns for b in columns if a < b)
    pool.contribute(pool.crowd(100, 200))
    command = network.command(["query", f"SELECT count(*), {products} FROM trips GROUP BY platform, service"], None, PATIENCE)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL):
        assert eventually(lambda: network.lines("jobs"))
        saved_before = 20_000
        while pool.contribute([[pool.trip()]]) and network.lines("jobs")[0]["state"] in ["held", "waiting"]:
            saved_before += 1
    assert network.lines("result", network.lines("jobs")[0]["job"])[-1]["rows"][0][0] >= saved_before
