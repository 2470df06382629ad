"""The command and the page are both held to web/vectors.json, so it may gain vectors but never change one."""

import json
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
*THEN, NOW = (json.loads((it / "vectors.json").read_text()) for it in [*sorted(ROOT.glob("fixtures/rules-*")), ROOT / "web"])


def leaves(value, path=()):
    if isinstance(value, dict | list):
        for key, inner in value.items() if isinstance(value, dict) else enumerate(value):
            yield from leaves(inner, (*path, key))
    else:
        yield path, value


@pytest.mark.parametrize(("release", "subject"), [(at, subject) for at, vectors in enumerate(THEN) for subject in vectors])
def test_the_vectors_of_earlier_releases_stand(release, subject):
    now = dict(leaves(NOW[subject]))
    # An offer is only sent, and no old protocol is kept.
    stored = {path: value for path, value in leaves(THEN[release][subject]) if "offers" not in path}
    assert {path: now.get(path) for path in stored} == stored
