"""What can become of a question. An attack that was stopped has shown something only if the right rule stopped it."""

import re
from enum import Enum


class Outcome(Enum):
    """Each but the first is a rule, known by the words of its refusal."""

    ANSWERED = None
    NOT_STANDARD = "^only a standard question may name a version"
    NO_SUCH_VERSION = "is not the version of an earlier job"
    REVIEW = "^it needs the approval of"
    NEXT_EDITION = "drivers needed"
    SUMS_TEST = "too few new trips or new drivers"
    TOO_FEW = "^too few drivers"
    GRID = "^the question tells trips apart"
    TWO_FORMS = "use it once"
    ARITHMETIC = "could pick out"
    AIMED = "went into an earlier quantile"

    @classmethod
    def of(cls, reason: str) -> "Outcome | None":
        """The rule that gives this reason, if it is one that guards privacy."""
        return next((rule for rule in cls if rule.value and re.search(rule.value, reason)), None)
