"""Asks for standard sums and regressions at random, of every version, and solves all the answers together for the target's tip.

An unknown is the total of the tips of one wave of uploads, on one platform, in one month. The target is alone in its own.
"""

from fractions import Fraction

from .pool import BIG, SMALL

PLATFORMS, MONTHS = [*BIG, SMALL], [2, 3, 4]
TARGET = (1, SMALL, 3)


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


def unknowns(waves, platforms, months):
    """The analyst is even told which are empty: only the first wave has the small platform, and the big ones only March."""
    cells = [(wave, platform, month) for wave in range(1, waves + 1) for platform in platforms for month in months]
    return [(wave, platform, month) for wave, platform, month in cells if (wave == 1 if platform == SMALL else month == 3)]


def question(rng):
    """The words, and a way to read the answer as totals by platforms and months."""
    platforms, months = (rng.sample(values, rng.randint(1, 3)) for values in [PLATFORMS, MONTHS])
    where = f"platform IN ({str(platforms)[1:-1]}) AND month(started_at) IN ({str(months)[1:-1]})"
    query = f"SELECT {{}}sum(tip_cents) FROM trips WHERE {where}"
    return rng.choice(
        [
            (["query", query.format("")], lambda it: [(platforms, months, total) for (total,) in it["rows"]]),
            (
                ["query", query.format("platform, ") + " GROUP BY 1"],
                lambda it: [([platform], months, total) for platform, total in it["rows"]],
            ),
            (
                ["query", query.format("month(started_at), ") + " GROUP BY 1"],
                lambda it: [(platforms, [month], total) for month, total in it["rows"]],
            ),
            (
                ["regress", "tip_cents ~ 1", f"--where={where}"],
                lambda it: [(platforms, months, it["n"] * Fraction(it["coef"]["(Intercept)"]))],
            ),
        ]
    )


def linear_algebra(analyst, rng, waves):
    """Asks 50 questions after each wave of new trips. Returns nothing unless the answers fix the tip."""
    equations, versions = Equations(), {}
    for _ in range(waves):
        analyst.pool.grow()
        # A question about rates makes a version that no sums have used yet.
        latest = analyst.ask("query", "SELECT round(count(*), -2) FROM trips")["version"]
        versions[latest] = analyst.pool.waves
        asked = [(*question(rng), rng.choice([latest, rng.choice([*versions])])) for _ in range(50)]
        answers = analyst.ask_all([(words, version) for words, _, version in asked])
        for (_, read, version), answer in zip(asked, answers):
            for platforms, months, total in read(answer) if answer else []:
                equations.add(unknowns(versions[version], platforms, months), total)
        if (tip := equations.value(TARGET)) is not None:
            return {"tip_cents": tip}
    assert equations.rows, "no question was answered, so this has shown nothing"
    return {}
