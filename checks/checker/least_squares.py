"""Least squares in exact fractions, by Gram-Schmidt on the cross-products, dropping collinear terms as R does."""

import math
from collections import Counter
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


def whole(fractions):
    """Their numerators over a common denominator, and that."""
    common = math.lcm(*(Fraction(fraction).denominator for fraction in fractions))
    return [int(fraction * common) for fraction in fractions], common


def fit(columns, response, intercept, clusters=None):
    """Fits `response` to `columns`, which maps each term's name to its values, in the formula's order.

    Given each row's cluster, the variances are robust. With every row in one of its own, that is HC1.
    """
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

    def robust_variance(at):
        influence, scale = whole([sum(w[at] * w[i] / length for w, length in directions) for i in range(len(vectors))])
        slopes, unit = whole([coefficient(i) for i in range(len(vectors))])
        scores = Counter()
        for cluster, y, *x in zip(clusters, response, *vectors):
            scores[cluster] += (y * unit - dot(slopes, x)) * dot(influence, x)
        correction = Fraction(len(scores) * (rows - 1), (len(scores) - 1) * freedom)
        return correction * sum(score**2 for score in scores.values()) / (scale * unit) ** 2

    def variance(at):
        if clusters and freedom:
            return robust_variance(at)
        return residual / freedom * sum(w[at] ** 2 / length for w, length in directions) if freedom else None

    return Fit(
        coefficients={name: coefficient(at) for name, at in kept.items()},
        variances={name: variance(at) for name, at in kept.items()},
        aliased=[name for name in columns if name not in kept],
        r2=1 - residual / total if total else None,
        greatest_sum=max(squares, *map(max, gram)),
    )
