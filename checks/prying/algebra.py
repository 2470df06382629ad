"""Asks for standard sums and regressions at random, of every version, and solves all the answers together for the target's base pay.

An unknown is the total base pay of one wave of uploads, on one platform and service. The target is alone in its own.
"""

from fractions import Fraction

from .pool import BIG, MAIN_JOB, SMALL

PLATFORMS, SERVICES = [*BIG, SMALL], ["ride", "parcel", "grocery"]
TARGET = (1, SMALL, "parcel")


class Equations:
    """In reduced row echelon form: each pivot's row, whose constant is under None."""

    def __init__(self):
        self.rows = {}

    def add(self, unknowns, total):
        row = dict.fromkeys(unknowns, Fraction(1)) | {None: Fraction(total)}
        for pivot, earlier in self.rows.items():
            row = eliminate(row, pivot, earlier)
        pivot = next((unknown for unknown in row if unknown), None)
        if pivot is None:
            assert not row.get(None), "the answers contradict one another"
            return
        row = {unknown: weight / row[pivot] for unknown, weight in row.items()}
        self.rows = {other: eliminate(earlier, pivot, row) for other, earlier in self.rows.items()} | {pivot: row}

    def value(self, unknown):
        row = self.rows.get(unknown, {})
        return row.get(None, 0) if row.keys() - {None} == {unknown} else None


def eliminate(row, pivot, by):
    scale = row.get(pivot, 0)
    weights = {unknown: row.get(unknown, 0) - scale * by.get(unknown, 0) for unknown in [*row, *by]}
    return {unknown: weight for unknown, weight in weights.items() if weight}


def unknowns(waves, platforms, services):
    """The analyst is even told which are empty: only the first wave has the small platform, and the big ones only rides."""
    cells = [(wave, platform, service) for wave in range(1, waves + 1) for platform in platforms for service in services]
    return [it for it in cells if it in [TARGET, (1, SMALL, "ride")] or it[1] in BIG and it[2] == "ride"]


def question(rng):
    """The words, and a way to read the answer as totals by platforms and services."""
    platforms, services = (rng.sample(values, rng.randint(1, 3)) for values in [PLATFORMS, SERVICES])
    where = f"platform IN ({str(platforms)[1:-1]}) AND service IN ({str(services)[1:-1]})"
    query = f"SELECT {{}}sum(base_pay_cents) FROM trips WHERE {where}"
    return rng.choice(
        [
            (["query", query.format("")], lambda it: [(platforms, services, total) for (total,) in it["rows"]]),
            (
                ["query", query.format("platform, ") + " GROUP BY 1"],
                lambda it: [([platform], services, total) for platform, total in it["rows"]],
            ),
            (
                ["query", query.format("service, ") + " GROUP BY 1"],
                lambda it: [(platforms, [service], total) for service, total in it["rows"]],
            ),
            (
                ["regress", "base_pay_cents ~ 1", f"--where={where}"],
                lambda it: [(platforms, services, it["n"] * Fraction(it["coef"]["(Intercept)"]))],
            ),
        ]
    )


def linear_algebra(analyst, rng, waves):
    """Asks 50 questions after each wave of new trips. Returns nothing unless the answers fix the pay."""
    equations, versions = Equations(), {}
    for _ in range(waves):
        analyst.pool.grow()
        latest = analyst.ask("query", MAIN_JOB)["version"]
        versions[latest] = analyst.pool.waves
        asked = [(*question(rng), rng.choice([latest, rng.choice([*versions])])) for _ in range(50)]
        answers = analyst.ask_all([(words, version) for words, _, version in asked])
        for (_, read, version), answer in zip(asked, answers):
            for platforms, services, total in read(answer) if answer else []:
                equations.add(unknowns(versions[version], platforms, services), total)
        if (pay := equations.value(TARGET)) is not None:
            return {"base_pay_cents": pay}
    assert equations.rows, "no question was answered, so this has shown nothing"
    return {}
