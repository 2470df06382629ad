"""KA4. A watched value lets no reader past a waiting writer, so a thread that borrows it twice can wait for itself."""

import re
from pathlib import Path

CRATES = Path(__file__).resolve().parents[2] / "crates"
BORROW = re.compile(r"([\w.]+)\.borrow(?:_and_update)?\(\)")


def test_no_statement_borrows_one_value_twice():
    """A guard that has no name lives to the end of its statement."""
    borrows, twice = 0, []
    for path in CRATES.glob("*/src/**/*.rs"):
        for statement in re.split(r"[;{}]\n|=>", path.read_text()):
            borrowed = BORROW.findall(statement)
            borrows += len(borrowed)
            if len(set(borrowed)) < len(borrowed):
                twice.append(f"{path.relative_to(CRATES)}: {statement.strip()}")
    assert borrows and not twice
