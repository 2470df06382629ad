import json
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from checker import record
from checker.inspection import read_logs
from checker.node import Node


def test_a_catch_is_dated_by_the_true_time_though_its_finders_clock_was_wrong(tmp_path):
    (tmp_path / "nodes/0/data").mkdir(parents=True)
    (tmp_path / "nodes/0/config.toml").write_text('address = "127.0.0.1:7400"')
    node = Node(SimpleNamespace(home=tmp_path, binary="true"), 0)
    kept = record.Record(tmp_path / "record")

    def start_and_catch(by_its_clock):
        timestamp = datetime.fromtimestamp(kept.origin + by_its_clock, UTC).isoformat()
        with open(node.log, "a") as log:
            for message in ["started", "caught a liar"]:
                line = {"timestamp": timestamp, "message": message, "node": "00", "offence": "two-faced"}
                print(json.dumps(line, separators=(",", ":")), file=log)

    node.environment = {"FAKETIME": "-6"}
    node.start()
    node.stop()
    start_and_catch(94)
    start_and_catch(200)
    read_logs(kept, [node.log])
    catches = [entry["when"] for entry in record.read(kept.path) if entry["kind"] == "caught"]
    assert catches == pytest.approx([100, 200])
