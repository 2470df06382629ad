import subprocess
from fractions import Fraction
from statistics import median_low

import pytest
from checker.network import PATIENCE, Network, eventually
from prying import campaign, differences
from prying.analyst import Analyst
from prying.pool import BIG, CITY, MAIN_JOB, OTHER_CITY, Drivers, hourly_pay


def findings(analyst):
    return dict(campaign.against_the_rules(analyst, seed=1, waves=4))


@pytest.fixture
def analyst(binary, tmp_path):
    with campaign.analyst_on(binary, tmp_path, campaign.DEFAULT_RULES, seed=1) as analyst:
        yield analyst


def test_every_attack_reads_its_trip_where_there_are_no_rules(binary, tmp_path):
    with campaign.analyst_on(binary, tmp_path, campaign.NO_RULES, seed=1) as analyst:
        assert not {name: found for name, found in findings(analyst).items() if not found.is_recovered}


def test_none_does_under_the_default_rules(analyst):
    assert not {name: found for name, found in findings(analyst).items() if found.is_recovered}


@pytest.mark.parametrize("attack", differences.ATTACKS + differences.OF_VERDICTS, ids=lambda it: it.__name__)
def test_no_difference_between_answers_tells_of_one_driver(attack, binary, tmp_path):
    assert not campaign.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES).is_recovered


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
