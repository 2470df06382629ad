import errno
import subprocess
import sys

import pytest

from checker.failing_disk import ALWAYS, FailingDisk, Failure

# Prints the error, or 0, of four calls of each kind.
CALLER = """
import os, sys
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
for call in [lambda: os.pread(file, 1, 0)] * 4 + [lambda: os.write(file, b"x")] * 4 + [lambda: os.fsync(file)] * 4:
    try:
        call()
        print(0)
    except OSError as error:
        print(error.errno)
"""


def failures(disk, name):
    printed = subprocess.check_output([sys.executable, "-c", CALLER, disk.folder / name], env=disk.environment)
    return {call: int(error) for call, error in enumerate(printed.split()) if int(error)}


@pytest.mark.parametrize("calls, first", [("reads", 0), ("writes", 4), ("syncs", 8)])
def test_just_the_chosen_calls_on_the_chosen_files_fail(calls, first, tmp_path):
    disk = FailingDisk(tmp_path, tmp_path)
    disk.fail(Failure(calls, errno.EIO, "struck", spared=1, times=1))
    assert failures(disk, "other") == {}
    assert failures(disk, "struck") == {first + 1: errno.EIO}
    disk.fail(Failure(calls, errno.ENOSPC, "struck", spared=0, times=ALWAYS))
    assert failures(disk, "struck") == dict.fromkeys(range(first, first + 4), errno.ENOSPC)
    disk.mend()
    assert failures(disk, "struck") == {}
    assert disk.failed == 5
