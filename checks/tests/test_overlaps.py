"""The cells of one approved question do not differ by a trip, and a researcher still gets the rest."""

import json
import subprocess

import pytest

from checker.network import PATIENCE, Network
from prying import campaign, overlaps
from prying.pool import BIG, CITY, OTHER_CITY, SMALL, Drivers


@pytest.mark.parametrize("attack", overlaps.ATTACKS, ids=lambda it: it.__name__)
def test_an_approved_question_reads_no_trip(attack, binary, tmp_path):
    assert not campaign.on_its_own(attack, binary, tmp_path, campaign.DEFAULT_RULES).is_recovered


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
