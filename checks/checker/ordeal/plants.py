"""Errors that are planted in a record, to show that the judge can fail."""


def last_answer(events, is_wanted):
    return next(line for it in reversed(events) if it["kind"] == "ask" and is_wanted(it) for _, line in it["lines"] if line["event"] == "done" and line["rows"])


def everywhere(events, job, change):
    for line in (line for it in events for _, line in it.get("lines", []) if line.get("job") == job):
        change(line)


def plant_lost_trip(events):
    """An early driver is acknowledged for one more trip, which no answer has."""
    load = next(it for it in events if it["kind"] == "load" and it["exit"] == 0)
    withdrew = {it["driver"] for it in events if it["kind"] == "exclusion"}
    name, _, numbers = next(it for it in load["sent"] if it[0] not in withdrew)
    rows = next(it["rows"] for it in events if it["kind"] == "trips" and it["driver"] == name)
    rows["-1"] = rows[str(numbers[0])]
    seen, line = next(it for it in load["lines"] if it[1].get("driver_id") == name)
    events.append(load | {"sent": [[name, 0, [-1]]], "lines": [(seen, line | {"first_row": 0, "rows": 1})]})


def plant_wrong_digit(events):
    job = last_answer(events, lambda it: it["question"]["aggregates"] == [["median", "hourly_pay"]] if "aggregates" in it["question"] else False)["job"]
    everywhere(events, job, lambda line: line.get("rows") and line["rows"][0].append(line["rows"][0].pop() + 1))


def plant_stale_version(events):
    """A census is given the version, and the right answer, of the first."""
    first = next(line for it in events if it["kind"] == "ask" for _, line in it["lines"] if line["event"] == "done")
    job = last_answer(events, lambda it: it["question"]["class"] == "census" and it["named"] is None)["job"]
    everywhere(events, job, lambda line: line.update({key: first[key] for key in ("version", "since", "rows", "excluded") if key in line}))


def plant_framed_node(events):
    events.append({"kind": "verdicts", "at": events[-1]["at"], "lines": [(events[-1]["at"], {"node": "0" * 64})]})


PLANTS = {"lost-trip": plant_lost_trip, "wrong-digit": plant_wrong_digit, "stale-version": plant_stale_version, "framed-node": plant_framed_node}
