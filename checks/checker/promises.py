"""The promises that a record can break, and the report of what one did."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

# Each name of docs/reference/promises.md, with its numbers there.
PROMISES = {
    "quorum": ["P1"],
    "durability": ["P2"],
    "versions": ["P3", "P4", "P33", "P36"],
    "exactness": ["P5", "P35", "P43", "P57"],
    "reasons": ["P6"],
    "refusal": ["P6"],
    "secrecy": ["P7"],
    "naming": ["P8"],
    "handoffs": ["P12", "P18", "P22", "P23"],
    "progress": ["P13", "P17", "P20", "P21", "P49", "P141"],
    "one-log": ["P15"],
    "jobs": ["P16", "P34", "P44", "P47"],
    "holders": ["P19"],
    "exclusions": ["P24", "P25", "P26", "P27", "P28"],
    "once": ["P31"],
    "receipts": ["P32"],
    "editions": ["P37", "P38", "P40"],
    "publicity": ["P41"],
    "exhibits": ["P42"],
    "innocence": ["P45"],
    "evidence": ["P46"],
    "commands": ["P50", "P51", "P52"],
    "memory": ["P53"],
    # The run's own promise, that its faults did strike.
    "coverage": [],
}
SHOWN_OF_EACH = 10


def name_of(number: str) -> str:
    return next(name for name, numbers in PROMISES.items() if number in numbers)


class Violation(NamedTuple):
    promise: str
    at: float
    detail: str


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)

    def __str__(self) -> str:
        lines = [f"{count:>10}  {name}" for name, count in sorted(self.counts.items())]
        by_promise = defaultdict(list)
        for promise, at, detail in self.violations:
            by_promise[promise].append(f"VIOLATION of {promise} at {at:.1f} s: {detail[:900]}")
        for promise, found in by_promise.items():
            lines += found[:SHOWN_OF_EACH]
            lines.append(f"{len(found):>10}  of {' '.join([promise, *PROMISES[promise]])}")
        return "\n".join([*lines, f"{len(self.violations):>10}  violations"])
