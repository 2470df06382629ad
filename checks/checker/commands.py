"""Runs a command for the record: all that it printed, when each line was seen, and how it ended."""

import json
import subprocess
import tempfile
import threading
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


def run(
    command: Sequence[str | Path],
    now: Callable[[], float],
    hung_after: float,
    kill_after: float | None = None,
    group: int | None = None,
    on_line: Callable[[Entry], object] | None = None,
) -> Entry:
    """The command is killed after `kill_after` seconds as a fault, or else after `hung_after`, as one that hangs."""
    began, lines = now(), []
    with (
        tempfile.TemporaryFile("w+") as errors,
        subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors, text=True, group=group
        ) as process,
    ):
        timer = threading.Timer(hung_after if kill_after is None else kill_after, process.kill)
        timer.daemon = True
        timer.start()
        for text in process.stdout or ():
            lines.append((now(), parse(text)))
            if on_line:
                on_line(lines[-1][1])
        code = process.wait()
        timer.cancel()
        errors.seek(0)
        return {"began": began, "lines": lines, "exit": code, "killed": kill_after is not None, "stderr": errors.read()}


def parse(text: str) -> Entry:
    try:
        line = json.loads(text)
    except ValueError:
        line = None
    return line if isinstance(line, dict) else {"garbled": text}


def flattened(entry: Entry) -> Entry:
    """An entry in which each line has its own time, as `seen`, and none is a mere report of progress."""
    if "lines" not in entry:
        return entry
    lines = [line | {"seen": seen} for seen, line in entry["lines"] if line.get("event") != "progress"]
    return entry | {"lines": lines}
