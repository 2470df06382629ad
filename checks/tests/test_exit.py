"""EX1: glibc can crash a program that detaches threads while they end. So ours detach none on their way out."""

import os
import subprocess

import pytest

TRAP = "#include <stdlib.h>\nint pthread_detach(unsigned long thread) { abort(); }"


@pytest.mark.parametrize(
    ("program", "arguments", "code"),
    [
        ("ledgerline", "synth --rows=1 --out=trips.csv", 0),
        ("ledgerline", "--network=missing status", 2),
        ("ledgerline-lab", "corrupt missing 0 mute", 2),
        ("ledgerline-lab", "bench apart cities", 0),
    ],
)
def test_a_command_detaches_no_thread_as_it_ends(program, arguments, code, binary, tmp_path):
    trap = tmp_path / "trap.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", trap], input=TRAP, text=True, check=True)
    command = [binary.with_name(program), *arguments.split()]
    done = subprocess.run(command, cwd=tmp_path, env=os.environ | {"LD_PRELOAD": str(trap)}, capture_output=True)
    assert done.returncode == code, done.stderr
