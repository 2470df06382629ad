"""The cells of one approved question do not differ by a trip, and a researcher still gets the rest."""

import json
import subprocess

import pytest

from checker.network import PATIENCE, Network
from prying import campaign, overlaps
from prying.pool import BIG, CITY, OTHER_CITY, SMALL, Drivers

# What must become of each attack's questions, so that none passes by being stopped for another reason.
COURSES = {
    "the_one_driver_whose_count_of_trips_is_odd": "ANSWERED",
    "a_third_surge_under_robust_errors": "TOO_FEW",
    "clustered_errors_of_the_one_driver_in_two_cities": "TOO_FEW",
    "driver_effects_of_the_one_driver_on_two_platforms_that_others_join": "TOO_FEW",
    "a_product_of_totals_that_one_driver_has_both_of": "ANSWERED",
    "two_factors_that_one_driver_parts": "TOO_FEW",
    "the_one_driver_whose_surge_varies": "TOO_FEW",
    "the_one_driver_on_two_platforms": "TOO_FEW",
    "a_lone_bonus": "ANSWERED",
    "pay_with_bonuses_less_pay_without": "ANSWERED",
    "arithmetic_for_a_condition": "ARITHMETIC",
    "arithmetic_that_dwarfs_the_others": "ARITHMETIC",
    "arithmetic_on_a_drivers_totals": "ARITHMETIC",
    "a_value_less_its_remainder": "ARITHMETIC",
    "a_third_surge_in_a_table": "TWO_FORMS",
    "a_total_less_its_filter": "ANSWERED",
    "the_same_under_a_subquery": "ANSWERED",
    "three_factors_whose_pairs_all_pass": "TOO_FEW",
    "a_platform_within_cities": "TOO_FEW",
    "the_year_as_a_number": "TOO_FEW",
    "the_only_surge": "TOO_FEW",
    "a_third_surge": "TWO_FORMS",
    "a_refusal_names_its_thin_cells": "GRID TOO_FEW",
}


@pytest.mark.parametrize("attack", overlaps.ATTACKS, ids=lambda it: it.__name__)
def test_an_approved_question_reads_no_trip(attack, binary, tmp_path):
    found = campaign.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES)
    assert found.course == COURSES[attack.__name__], found.words


def test_reviewers_see_the_grid_and_one_approval_gets_a_fit_without_the_thin_cells(binary, tmp_path):
    with Network.up(binary, tmp_path, campaign.DEFAULT_RULES) as network:
        pool = Drivers(network, seed=1)
        pool.contribute([*pool.crowd(12, 2), *pool.crowd(12, 2, platform=SMALL), [pool.trip(city=OTHER_CITY)]])
        question = ["regress", "base_pay_cents ~ distance_m + platform | city", "--se=cluster", "--thin=drop"]
        (grid,) = (line for line in network.lines(*question, "--explain")[0]["plan"] if line.startswith("Its grid"))
        assert "city (" in grid and "platform (" in grid

        with subprocess.Popen(network.command(question, None, PATIENCE), stdout=subprocess.PIPE, text=True) as client:
            job = json.loads(client.stdout.readline())["job"]
            assert grid in network.lines("review", job)[0]["description"]
            network.approve(job)
            *_, done = map(json.loads, client.stdout)
        assert (done["job"], done["n"]) == (job, 48)
        (cells,) = done["cells"]
        assert all(name in cells for name in [CITY, BIG[0], SMALL]) and OTHER_CITY not in cells
        assert network.lines("result", job)[-1]["cells"] == done["cells"]
