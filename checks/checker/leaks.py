"""Plants telltale trips, and searches the nodes' folders for them.

Every node holds the charter, which lists every city. So there is a decoy city, as public as the planted one but
without trips: a file that names the planted city more often than the decoy has learnt something. No question names
either. A short number turns up in random bytes by chance, so those are sought in pairs, as a row or a column has them.
"""

import base64
import hashlib
import re
from contextlib import suppress
from datetime import datetime
from itertools import pairwise

from .trips import RANGES, Contribution, Trip

CITY, DECOY_CITY = "quaxmoor-falls", "quaxmoor-fells"
DRIVER = "driver-zq7wk"  # every driver's id starts with this
MARKER = Trip("2033-07-19T21:43:57-07:00", CITY, "lyft", "ride", 1, 51413, 987631, 123457, 98773, 111119, 104743, 919)
# A median may rightly publish the duration or the hourly pay, so those are no markers.
NUMBERS = {column: getattr(MARKER, column) for column in RANGES if column != "duration_s"}
PLANTERS = [f"{DRIVER}-planted-{i}" for i in range(12)]


def planted():
    marked = [MARKER._replace(service=service) for service in ["ride", "delivery", "grocery"]]
    return [Contribution(driver, marked) for driver in PLANTERS]


def varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def spellings(secret):
    """Some bytes as they are, in hex, as a printed list, and in base64 at each alignment."""
    yield from [secret, secret.hex().encode(), secret.hex().upper().encode(), str(list(secret))[1:-1].encode()]
    for skip in range(3):
        whole = secret[skip:]
        yield base64.b64encode(whole[: len(whole) // 3 * 3])


def needles():
    """Maps bytes that must be on no node's disk to what they would give away."""
    found = {spelling: "a driver's id" for spelling in spellings(DRIVER.encode())}
    found[DRIVER.encode("utf-16-le")] = "a driver's id"
    for name in ["md5", "sha1", "sha256", "blake2s"]:
        digest = hashlib.new(name, PLANTERS[0].encode()).digest()[:12]
        found |= {digest: "a hash of a driver's id", digest.hex().encode(): "a hash of a driver's id"}

    numbers = list(NUMBERS.values())
    moment = datetime.fromisoformat(MARKER.started_at)
    seconds = int(moment.timestamp())
    long = [seconds, seconds + int(moment.utcoffset().total_seconds())]
    pairs = [*pairwise(numbers), *((value, value) for value in numbers[:-1] + long)]
    for a, b in pairs:
        forms = [a.to_bytes(size, end) + b.to_bytes(size, end) for size in (4, 8) for end in ("little", "big")]
        found |= dict.fromkeys(forms, f"the values {a} and {b}")
    found[b"".join(map(varint, numbers[:4]))] = "a trip's values, as varints"
    found |= {value.to_bytes(8, end): "a trip's time" for value in long for end in ("little", "big")}
    return found | {spelling: "a trip's time" for spelling in spellings(MARKER.started_at[:19].encode())}


NEEDLES = needles()
# In text: a marker as a field's value, or two in a row.
NAMED = [rf"{column}\W{{1,9}}(Some\W)?{value}\b" for column, value in NUMBERS.items()]
LISTED = [rf"{a}[\s,;]+{b}\b" for a, b in pairwise(NUMBERS.values())]
IN_TEXT = [re.compile(pattern.encode()) for pattern in NAMED + LISTED]


def search(folder):
    """Returns a line for each thing that a file under `folder` gives away, and how many bytes were read."""
    leaks, size = [], 0
    for path in folder.rglob("*"):
        content = str(path.relative_to(folder)).encode()
        with suppress(FileNotFoundError, IsADirectoryError):  # A running node merges and deletes files.
            content += b"\n" + path.read_bytes()
        size += len(content)
        found = {what for needle, what in NEEDLES.items() if needle in content}
        found |= {f"the text {text[0]}" for pattern in IN_TEXT if (text := pattern.search(content))}
        if content.count(CITY.encode()) > content.count(DECOY_CITY.encode()):
            found.add("a trip's city")
        leaks += [f"{path} holds {what}" for what in sorted(found)]
    return leaks, size
