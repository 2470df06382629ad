"""Attacks a network with no rules, where every attack must work, and one with the default rules, where none may.
Then it measures what docs/privacy.md says remains."""

import argparse
import sys
import tempfile
from pathlib import Path

from . import campaign

parser = argparse.ArgumentParser(prog="prying", description=__doc__)
parser.add_argument("--binary", type=Path, required=True, help="the ledgerline program")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--waves", type=int, default=40, help="of new trips, with 50 random questions after each (default: 40)")
parser.add_argument("--only", choices=["no-rules", "default-rules", "what-remains"])
options = parser.parse_args()


def show(name, finding):
    print(f"  {'RECOVERED' if finding.is_recovered else 'safe':9}  {name}: {finding.words}", flush=True)
    return finding.is_recovered


def attack(analyst):
    findings = campaign.against_the_rules(analyst, options.seed, options.waves)
    return [show(name, finding) for name, finding in findings]


def what_remains(analyst):
    """These holes are open, and are measured so that the documents stay true. They do not fail the check."""
    show("an odd bonus", campaign.an_odd_bonus(analyst))
    version = campaign.add_ballast(analyst)
    print(f"  rates left for a trip that is alone: {campaign.hourly_pay_alone(analyst, version)}", flush=True)
    by_day, by_version = campaign.hourly_pay_in_company(analyst, version)
    print(f"  for one that is not: {by_day}, and with two versions {by_version}", flush=True)
    for period in ["month", "day"]:
        show(f"a driver with one trip a {period}", campaign.one_trip_a(period, analyst, version))
    return True


PARTS = {
    "no-rules": (campaign.NO_RULES, lambda analyst: all(attack(analyst))),
    "default-rules": (campaign.DEFAULT_RULES, lambda analyst: not any(attack(analyst))),
    "what-remains": (campaign.DEFAULT_RULES, what_remains),
}


def run(part):
    print(part, flush=True)
    rules, check = PARTS[part]
    with tempfile.TemporaryDirectory(prefix="ledgerline-prying-") as folder:
        with campaign.analyst_on(options.binary, Path(folder), rules, options.seed) as analyst:
            held = check(analyst)
            print(f"  {'' if held else 'FAILED; '}questions: {dict(analyst.counts)}")
            return held


sys.exit(0 if all([run(part) for part in PARTS if options.only in [None, part]]) else 1)
