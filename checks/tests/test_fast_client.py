"""A client whose clock is fast by more than an epoch, beside nodes whose clocks are right."""

import os
import subprocess
from pathlib import Path
from random import Random

from checker.network import PATIENCE, Network, Settings, eventually
from checker.trips import some_trips, write_csv

# `make test` does without libfaketime.
FIVE_HOURS_FAST = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += 5 * 3600;
    return failed;
}
"""


def test_a_driver_saves_and_withdraws_and_an_analyst_is_told_of_the_clock(binary: Path, tmp_path: Path) -> None:
    library, trips = tmp_path / "fast.so", tmp_path / "trips.csv"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=FIVE_HOURS_FAST, text=True, check=True)
    with Network.up(binary, tmp_path, Settings(nodes=4, min_drivers=1)) as network:

        def fast(*arguments: object, timeout: float = PATIENCE) -> subprocess.CompletedProcess[str]:
            command, environment = network.command(arguments, None, timeout), os.environ | {"LD_PRELOAD": str(library)}
            return subprocess.run(command, env=environment, capture_output=True, text=True)

        write_csv(trips, [("d", some_trips(Random(1), 3))])
        assert '"position"' in fast("contribute", trips).stdout
        assert '"withdrawn"' in fast("withdraw").stdout
        # It has two seconds in which to find out why a question is late.
        assert eventually(lambda: "clock" in fast("query", "SELECT count(*) FROM trips", timeout=10).stderr)
