"""Least squares in exact fractions, by Gram-Schmidt on the cross-products, dropping collinear terms as R does."""

from dataclasses import dataclass
from fractions import Fraction
from operator import mul


@dataclass
class Fit:
    coefficients: dict[str, Fraction]
    variances: dict[str, Fraction | None]  # None where no degree of freedom is left
    aliased: list[str]
    r2: Fraction | None  # None where the response does not vary
    greatest_sum: int


def dot(left, right):
    return sum(map(mul, left, right))


def fit(columns, response, intercept):
    """Fits `response` to `columns`, which maps each term's name to its values, in the formula's order."""
    vectors = list(columns.values())
    gram = [[dot(a, b) for b in vectors] for a in vectors]
    moments = [dot(a, response) for a in vectors]

    # Each direction is a combination of the columns that is orthogonal to those before it, with its squared length.
    directions, kept = [], {}
    for at, name in enumerate(columns):
        weights = [Fraction(i == at) for i in range(len(vectors))]
        for earlier, length in directions:
            overlap = dot(earlier, gram[at]) / length
            weights = [w - overlap * e for w, e in zip(weights, earlier)]
        if length := dot(weights, gram[at]):
            directions.append((weights, length))
            kept[name] = at

    squares, rows = dot(response, response), len(response)
    residual = squares - sum((dot(w, moments) ** 2 / length for w, length in directions), Fraction())
    total = squares - (Fraction(sum(response) ** 2, rows) if intercept else 0)
    freedom = rows - len(kept)

    def coefficient(at):
        return sum(w[at] * dot(w, moments) / length for w, length in directions)

    def variance(at):
        return residual / freedom * sum(w[at] ** 2 / length for w, length in directions) if freedom else None

    return Fit(
        coefficients={name: coefficient(at) for name, at in kept.items()},
        variances={name: variance(at) for name, at in kept.items()},
        aliased=[name for name in columns if name not in kept],
        r2=1 - residual / total if total else None,
        greatest_sum=max(squares, *map(max, gram)),
    )
