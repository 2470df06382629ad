"""Says which promise a wrong census breaks. It only chooses the name: every wrong answer is a violation."""

from itertools import combinations

# How many of the batches on each side of a version are tried, and how many of them at once.
NEAR, AT_ONCE = 12, 4


def promise(batches, version, row, later):
    """`batches` maps each position to the census of what it saved. `later` has (version, row) for later censuses."""
    if misplaced(batches, version, row, side=1):
        return "versions"
    if missing := misplaced(batches, version, row, side=-1):
        # They were not lost, if a later census has them.
        for other, its in later:
            lacks = misplaced(batches, other, its, side=-1)
            if other > version and lacks is not None and not lacks & missing:
                return "versions"
    return "durability" if all(found <= due for found, due in zip(row, total(batches, version))) else "exactness"


def total(batches, version):
    return [sum(column) for column in zip(*(row for position, row in batches.items() if position <= version))]


def misplaced(batches, version, row, side):
    """The batches just above (1) or below (-1) the version that explain the row, or None if none do."""
    near = sorted((at for at in batches if (at > version) == (side > 0)), key=lambda at: abs(at - version))[:NEAR]
    excess = [side * (found - due) for found, due in zip(row, total(batches, version))]
    for size in range(AT_ONCE + 1):
        for some in combinations(near, size):
            if all(sum(batches[at][i] for at in some) == wanted for i, wanted in enumerate(excess)):
                return set(some)
    return None
