"""The record of a run: a JSON line for each thing that a client sent and got back, each fault and each observation.

| kind | holds |
| --- | --- |
| charter | the network's settings, and the seed |
| load, job | what was sent, each line that came back with its time, the exit code, and what was `expected` of it |
| fault, strike | a fault's name, and then each thing that it did to some nodes |
| unadmitted | the jobs that a listing showed as held or waiting, each with the position of the log at which it was |
| city | one that was added, between two positions of the log |
| exclusion | a driver who withdrew or was revoked, between two positions of the log, and the tenures until then |
| standstill | a time in which no contribution could reach 2t+1 members and the log |
| reseated | a strike that was repeated, since another committee took its seat meanwhile, and how many uploads such ones had saved by some positions |
| holders | the partitions that did not return to n holders in time |
| liars, repented | the nodes that began to lie, and that stopped |
| caught | what a node's own log says that it caught, and when |
| watch | until when each node was seen unnamed |
| verdicts, recheck, impunity, crash, leak | what was found |
| listing, exhibit | the jobs that a stranger is shown, and what an exported answer proves |
| memory | the most that each node held |
| status | the network's state at the end |

An ordeal's record begins with `ordeal`, its options. It has an entry for every command, shaped like `load` and `job`.
"""

import json
import threading
import time


class Record:
    def __init__(self, path):
        self.path = path
        self._start, self.origin = time.monotonic(), time.time()
        self._lock = threading.Lock()
        path.write_text("")

    def now(self):
        return round(time.monotonic() - self._start, 6)

    def add(self, kind, **fields):
        with self._lock, open(self.path, "a") as file:
            print(json.dumps({"kind": kind, "at": self.now(), **fields}), file=file)


def read(path):
    with open(path) as file:
        return [json.loads(line) for line in file]
