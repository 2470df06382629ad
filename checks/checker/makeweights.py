"""Where the rule on makeweights, in docs/privacy.md, is allowed to withhold. Everywhere else it must change nothing."""

import re

from .trips import RANGES

PAY = {"base_pay_cents", "tip_cents", "bonus_cents"}
# The widest piece of a range that counts as fixed.
NARROW = 64


def free_rows(column, where):
    """The condition that a row is surely no makeweight in a sum of `column`, or None if the rule does not touch that sum.

    Each of the rule's tests counts at least the drivers of those rows. So with enough of them, none can fail.
    """
    kin = PAY if column == "hourly_pay" else {"hourly_pay"} if column in PAY else set()
    if not where or not re.search(r" OR |NOT \(", where) or not any(name in where for name in {column, *kin}):
        return None
    thresholds = re.findall(r"(?<![\w.])-?\d+(?:\.\d+)?", re.sub("'[^']*'", "", where)) if column in where else []
    least, _ = RANGES.get(column, (0, None))
    return " AND ".join([f"{column} > {least}", *(f"abs({column} - ({at})) > {NARROW}" for at in thresholds)])
