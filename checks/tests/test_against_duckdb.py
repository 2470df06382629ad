"""A short run of the random comparison, on shares in the simulator. `cargo test --workspace` builds its program."""

import os
import subprocess
import sys
from pathlib import Path

COMPARISON = Path(__file__).parents[2] / "crates/lab/examples/against_duckdb"


def test_random_questions_mean_what_they_do_in_duckdb_and_few_are_refused(binary):
    rehearse = binary.parent / "examples/rehearse"
    command = [sys.executable, "-B", COMPARISON, rehearse if rehearse.exists() else binary, "1", "100"]
    subprocess.run(command, check=True, env=os.environ | {"PYTHONHASHSEED": "0"})
