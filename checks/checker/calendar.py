"""Passes days for a whole network and its clients at once, with the clock of the tutorial on a pay raise."""

import os
import shlex
import subprocess
import time
from datetime import date, timedelta
from pathlib import Path

from .network import Remote

EXAMPLE = Path(__file__).parents[2] / "examples/raise"


class Calendar:
    """Its `binary` is the command, under this calendar's date."""

    def __init__(self, binary: Path, folder: Path, today: date) -> None:
        self.binary, self.file, library = folder / "dated-ledgerline", folder / "calendar", folder / "clock.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, EXAMPLE / "clock.c", "-ldl"], check=True)
        words = [
            "env",
            f"LD_PRELOAD={library}",
            f"CALENDAR={self.file}",
            f"NOON={int(time.time())}",
            str(Path(binary).resolve()),
        ]
        self.binary.write_text(f'#!/bin/sh\nexec {shlex.join(words)} "$@"\n')
        self.binary.chmod(0o755)
        self.file.touch()
        self._set(today)

    def _set(self, day: date) -> None:
        self.today = day
        os.truncate(self.file, (day - date(1970, 1, 1)).days)

    def pass_days(self, network: Remote, days: int) -> None:
        """The last goes by itself, so that the log believes it. A client waits for that if epochs are under a day."""
        for step in filter(None, [days - 1, 1]):
            self._set(self.today + timedelta(step))
            network.status()
