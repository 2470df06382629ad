"""Attacks a network with no rules, where every attack must work, and one with the default rules, where none may.
Then it measures what docs/design/privacy.md says remains."""

import argparse
import sys
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path

from . import campaign, decrees, differences, drivers, mixtures, overlaps, pseudonyms, remains, revisions, samples, signatures

parser = argparse.ArgumentParser(prog="prying", description=__doc__)
parser.add_argument("--binary", type=Path, required=True, help="the ledgerline program")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--waves", type=int, default=40, help="of new trips, with 50 random questions after each (default: 40)")
parser.add_argument("--only", choices=["no-rules", "default-rules", "what-remains"])
options = parser.parse_args()


def show(name, finding):
    print(f"  {'RECOVERED' if finding.is_recovered else 'safe':9}  {name}: {finding.words}", flush=True)
    return finding.is_recovered


def on_the_target(rules):
    with tempfile.TemporaryDirectory(prefix="ledgerline-prying-") as folder:
        with campaign.analyst_on(options.binary, Path(folder), rules, options.seed) as analyst:
            found = [show(*finding) for finding in campaign.against_the_rules(analyst, options.seed, options.waves)]
            print(f"  questions: {dict(Counter(it.name for it in analyst.outcomes))}")
            return found


def each_on_its_own(attacks, rules, on_its_own=campaign.on_its_own):
    def mount(attack):
        with tempfile.TemporaryDirectory(prefix="ledgerline-prying-") as folder:
            return show(attack.__name__, on_its_own(attack, options.binary, Path(folder), rules))

    return [mount(attack) for attack in attacks]


def through_samples(rules):
    moved = [each_on_its_own([samples.AS_TRIPS_MOVE], replace(rules, **move), samples.on_its_own) for move in samples.MOVES]
    return sum(moved, each_on_its_own(samples.ATTACKS, rules, samples.on_its_own))


def no_rules():
    of_samples = through_samples(samples.ALL_COUNT)
    of_revisions = each_on_its_own(revisions.ATTACKS, samples.ALL_COUNT, revisions.on_its_own)
    return all(of_samples + of_revisions + on_the_target(campaign.NO_RULES) + each_on_its_own(differences.ATTACKS + overlaps.ATTACKS + mixtures.ATTACKS, campaign.NO_RULES))


def default_rules():
    attacks = differences.ATTACKS + differences.OF_VERDICTS + overlaps.ATTACKS + mixtures.ATTACKS
    found = on_the_target(campaign.DEFAULT_RULES) + each_on_its_own(attacks, campaign.DEFAULT_RULES)
    found += through_samples(campaign.DEFAULT_RULES)
    found += each_on_its_own(revisions.ATTACKS, campaign.DEFAULT_RULES, revisions.on_its_own)
    return not any(found + each_on_its_own(signatures.ATTACKS, signatures.RULES) + each_on_its_own(decrees.ATTACKS, campaign.DEFAULT_RULES))


def what_remains():
    """These holes are open, and are measured so that the documents stay true. They do not fail the check."""
    return bool(each_on_its_own(remains.ATTACKS + pseudonyms.ATTACKS + drivers.ATTACKS, campaign.DEFAULT_RULES))


def run(name, part):
    print(name, flush=True)
    if not (held := part()):
        print("  FAILED")
    return held


PARTS = {"no-rules": no_rules, "default-rules": default_rules, "what-remains": what_remains}
sys.exit(0 if all([run(*part) for part in PARTS.items() if options.only in [None, part[0]]]) else 1)
