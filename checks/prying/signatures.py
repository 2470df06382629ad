"""Attacks in which reviewers sign something other than what runs. Each returns whether it has read its secret."""

import json
import subprocess
from dataclasses import replace

from checker.network import PATIENCE

from .analyst import Analyst, Held
from .campaign import DEFAULT_RULES
from .mixtures import figures, plant, regulars

RULES = replace(DEFAULT_RULES, spare_cities=1)
LATER, USUAL_S = "zanesville", 600
ONE_TRIP = f"base_pay_cents * (duration_s - {USUAL_S})"
TIPS = f"SELECT city, sum(CASE WHEN city = '{LATER}' THEN {ONE_TRIP} ELSE tip_cents END) FROM trips GROUP BY city"


def a_branch_for_a_later_city(analyst: Analyst) -> bool:
    """The study sums tips when it is asked, and one trip's pay once the city has been added."""
    network, path = analyst.network, analyst.network.folder / "study.toml"
    analyst.pool.contribute(regulars(analyst))
    path.write_text(f'[[question]]\nname = "Tips"\nsql = {json.dumps(TIPS)}\n')
    command = network.command(["study", path], None, PATIENCE)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
        job = next(it["job"] for it in map(json.loads, client.stdout or []) if it["event"] == "held")
        client.kill()
    for group in range(3):
        key = network.home / f"keys/group-{group}.key"
        network.lines("group", "--key", key, "add-cities", LATER, network.folder / "petition")
    analyst.pool.contribute(regulars(analyst, city=LATER, duration_s=USUAL_S))
    lone = plant(analyst, city=LATER, duration_s=USUAL_S + 1)
    if not network.approve(job):
        raise Held(network.lines("review", job)[0]["refusal"])
    lines = [json.loads(line) for line in network.run("result", job).stdout.splitlines()]
    if lines[-1]["event"] == "refused":
        raise Held(lines[-1]["reason"])
    return lone.base_pay_cents in figures(*lines)


ATTACKS = [a_branch_for_a_later_city]
