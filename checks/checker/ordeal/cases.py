"""Narrow orders of events that random faults seldom meet, each on a calm network under the default rules.

    checks/python -m checker cases --binary PROGRAM [NAME...]

Each case returns whether its promise held, and what it saw. They need root, `ip`, `nft` and libfaketime.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from ..network import PATIENCE, clock_ahead, eventually
from .command import parser, staged
from .questions import CENSUS, MEDIANS, query

CASES = {}


def case(nodes, council=4, options=""):
    def register(script):
        CASES[script.__name__] = script, f"--nodes {nodes} --council {council} --epoch 4h --edition 0 {options}"

    return register


def need(holds, what):
    if not holds:
        raise RuntimeError(f"the case could not be set up: {what}")
    return holds


def event(out, name):
    return next((line for line in out["lines"] if line.get("event") == name), None)


def contribute(run, rng, drivers, trips):
    sent = [run.fresh(rng, run.enrol(rng), count=trips) for _ in range(drivers)]
    need(run.settle(sent, rng, run.record.now() + PATIENCE), "some trips were not saved")
    return sent


def approved(run, *flags, timeout=PATIENCE, question=CENSUS):
    sign = lambda job: [run.approve(job, key) for key in run.groups[:2]]  # noqa: E731
    return run.ask(question, run.analysts[0], *flags, on_held=lambda job: run.helpers.submit(sign, job), timeout=timeout)


def missing(run, rng, *flags):
    """How many of all the trips that were ever sent a census lacks, and what it excludes."""
    contribute(run, rng, 12, 1)  # for its edition
    out = approved(run, *flags)
    done = need(event(out, "done"), out["stderr"])
    return len(run.trips) - done["rows"][0][0], done["excluded"]


def members(run):
    """Of the committee that has fewest on the council, those off it first."""
    status = need(run.look(), "no status")
    ids = min((it["members"] for it in status["partitions"]), key=lambda ids: len(set(ids) & set(status["council"])))
    return sorted((it for it in run.nodes if it.id in ids), key=lambda it: it.id in status["council"])


def leave_alone(run, laggard, meanwhile, then):
    """One node misses what happens meanwhile, and is then the only one up."""
    time.sleep(2)
    with run.down([laggard]):
        missed = meanwhile()
        (outage := run.down([it for it in run.nodes if it is not laggard])).__enter__()
    time.sleep(2)
    try:
        return then(missed)
    finally:
        outage.__exit__(None, None, None)


@case(nodes=5)
def stale_receipt(run, rng):
    """P1, P27: a driver withdraws, and sends the file again to a node that has missed that. A receipt must mean that it is kept."""
    others, [(name, _, numbers)] = contribute(run, rng, 9, 10), contribute(run, rng, 1, 50)
    device = run.folder("second-device", "drivers.key", "enrolment.key")

    def withdraw():
        for driver in [name, *(it[0] for it in others)]:
            need(run.client("exclude", run.devices[0], "withdraw", "--driver-id", driver)["exit"] == 0, "a withdrawal failed")

    unsaved = leave_alone(run, members(run)[0], withdraw, lambda _: run.send([(name, 1, numbers)], device, timeout=15))
    need(run.settle(unsaved, rng, run.record.now() + PATIENCE), "the file was never saved")
    lost = missing(run, rng)[0] - 90
    return lost == 0, f"{50 - lost} of the 50 trips that were sent again are counted"


@case(nodes=6)
def withdrawal_missed(run, rng):
    """P26: one member was down when trips were saved, one has an old disk, and both are cut off. No driver may hear that it has none."""
    absentee, restored = members(run)[:2]
    restored.copy_disk()
    with run.down([absentee]):
        names = [it[0] for it in contribute(run, rng, 20, 10)]
        time.sleep(1)
        with run.down([restored]):
            restored.restore("data")
            (cut := run.severed([absentee, restored], "clients-cross")).__enter__()
    time.sleep(1)
    asking = [run.helpers.submit(run.client, "exclude", run.devices[0], "withdraw", "--driver-id", it, timeout=60) for it in names]
    time.sleep(12)
    cut.__exit__(None, None, None)
    done = sum(bool(event(it.result(), "withdrawn")) for it in asking)
    return done == 20, f"{done} of 20 withdrawals were made"


@case(nodes=12)
def stale_sums_version(run, rng):
    """P3, P4: trips are saved while a sums test is held up. They count if, and only if, the job had yet to be admitted."""
    rides = lambda sent: sum(run.trips[it][2:4] == ["uber", "ride"] for *_, numbers in sent for it in numbers)  # noqa: E731
    contribute(run, rng, 60, 60)
    early, paused = rides([(name, it["trips"]) for name, it in run.drivers.items()]), members(run)[:3]
    late = [run.fresh(rng, run.enrol(rng), count=10) for _ in range(30)]
    need(run.demand("P19", "every partition has n holders", run.is_whole), "a partition is short")
    # With only two paused, their trips would be rescued in seconds, and the job would end.
    [it.signal(signal.SIGSTOP) for it in paused]
    count = query("sums", [["count"]], where=[["platform", "in", ["uber"]], ["service", "in", ["ride"]]])
    named = []
    run.helpers.submit(run.ask, count, run.analysts[1], "--detach", on_job=named.append, timeout=PATIENCE)
    need(eventually(lambda: named and state_of(run, named[0])), "the job is not in the log")
    time.sleep(2)
    before, unsaved, after = state_of(run, named[0]), run.send(late, run.devices[0], timeout=10), state_of(run, named[0])
    [it.signal(signal.SIGCONT) for it in paused]
    still_waits = after in ("held", "waiting")
    need(after != "done" and still_waits == (before in ("held", "waiting")), f"the job was {before}, and then {after}")
    saved = need(rides(late) - rides(unsaved), "the other partition saved nothing")
    counted = need(event(run.collect(named[0], timeout=PATIENCE), "done"), "no answer")["rows"][0][0] - early
    return counted >= saved if still_waits else counted == 0, f"of {saved} trips {'before' if still_waits else 'after'} its admission, it counts {counted}"


@case(nodes=8, council=7)
def answered_then_cancelled(run, rng):
    """P16: an analyst cancels each job at about the moment when it ends. One that gave an answer must stay answered."""
    answered, delay = [], 0.2
    for _ in range(60):
        cancels = []
        cancel = lambda job: cancels.append(run.helpers.submit(lambda: time.sleep(delay) or run.cancel(job)))  # noqa: E731
        done = event(run.ask(MEDIANS, run.analysts[0], on_job=cancel), "done")
        answered += [done["job"]] if done else []
        was_late = any([it.result()["exit"] for it in cancels])
        delay *= 1.3 if not done else 0.8 if was_late else 1
    time.sleep(2)
    states = {line["job"]: line["state"] for line in run.listing()["lines"]}
    lost = sum(states[job] != "done" for job in need(answered, "no job was answered"))
    return lost == 0, f"{lost} of {len(answered)} answered jobs are in the log as cancelled"


@case(nodes=12)
def empty_disk(run, rng):
    """P11, P19: a member comes back with only its identity and settings. It must hold again, and stand in for another."""
    victim, other = members(run)[:2]
    with run.down([victim]):
        victim.erase("data", "epoch-keys")
    contribute(run, rng, 20, 10)
    time.sleep(10)
    is_whole = bool(run.demand("P19", "every partition has n holders", run.is_whole))
    with run.down([other]):
        code = run.ask(MEDIANS, run.analysts[0], timeout=PATIENCE)["exit"]
    return is_whole and code == 0, f"its partition is {'whole' if is_whole else 'short'}, and with another member down a median exits with {code}"


@case(nodes=5)
def old_result(run, rng):
    """P34: an hour and 256 jobs later, `result` still gives an answer. To save the hour, the job is asked with a slow clock."""
    command = run.network.command(MEDIANS["args"], run.analysts[0], 30)
    job = json.loads(subprocess.check_output(command, env=clock_ahead(-3585)).splitlines()[-1])["job"]
    need(event(run.collect(job), "done"), "no answer at first")
    time.sleep(16)
    with ThreadPoolExecutor(6) as pool:
        need(not any(pool.map(lambda _: run.ask(MEDIANS, run.analysts[1])["exit"], range(260))), "a later job failed")
    time.sleep(1)
    out = run.collect(job)
    return bool(event(out, "done")), f"`result` exits with {out['exit']}"


@case(nodes=5)
def stale_result(run, rng):
    """P34, P51: `result` can reach only a node that has missed the job. It may give up, but not say that there is none."""
    ask = lambda: need(event(run.ask(MEDIANS, run.analysts[0]), "done"), "no answer")["job"]  # noqa: E731
    code = leave_alone(run, run.nodes[-1], ask, lambda job: run.collect(job, timeout=15))["exit"]
    return code in (0, 4), f"`result` exits with {code}"


@case(nodes=12)
def lost_batches(run, rng):
    """P29: three of four members lose their shares, the groups give the batches up, and all drivers send again, amid kills."""
    files = [(name, 0, it["trips"]) for name, it in run.drivers.items()]
    part = need(run.demand("P19", "every partition has n holders", run.is_whole), "a partition is short")["partitions"][0]
    with run.down(victims := [it for it in run.nodes if it.id in part["members"]][:3]):
        [it.erase("data/seats") for it in victims]
    if approved(run, timeout=40)["exit"] == 0:
        return False, "a census was answered with one holder left"
    for key in run.groups[: len(run.groups) // 2 + 1]:
        if (out := run.client("exclude", run.office, "group", "--key", key, "exclude", "--lost", part["id"], run.root / "petition"))["exit"]:
            return False, f"the groups could not give the batches up: {out['stderr']}"
    with run.down(rng.sample(run.nodes, 6)):
        pass
    if approved(run)["exit"] != 3:
        return False, "a job without --without-lost was not refused"
    lacks = []
    for _ in range(3):
        count, excluded = missing(run, rng, "--without-lost")
        if not any(it["reason"] == "lost" for it in excluded):
            return False, "an answer does not list the loss"
        lacks.append(count)
        if not run.settle(files, rng, run.record.now() + PATIENCE):
            return False, "the files could not be sent again"
        with run.down(rng.sample(run.nodes, 6)):
            time.sleep(2)
    return lacks[0] > 0 and lacks[1:] == [0, 0], f"a census lacks {lacks[0]} trips after the loss, and {lacks[1:]} after each sending"


@contextmanager
def calendar(run, rng):
    """Restarts the nodes. Yields what puts every process's clock so many hours ahead at once, the clients' too."""
    offset, before = run.root / "offset", dict(os.environ)

    def leap(hours):
        offset.with_suffix(".new").write_text(f"+{hours * 3600:.0f}")
        offset.with_suffix(".new").replace(offset)

    leap(0)
    os.environ.update(clock_ahead(0), FAKETIME_TIMESTAMP_FILE=str(offset), FAKETIME_CACHE_DURATION="1")
    del os.environ["FAKETIME"]
    try:
        with run.down(run.nodes):
            pass
        contribute(run, rng, 1, 1)  # After an outage the council waits for the committees.
        yield leap
    finally:
        os.environ.clear()
        os.environ.update(before)


def await_epoch(run, leap, hours):
    epoch = need(run.demand("P17", "the log moves", lambda _: run.look()), "no status")["epoch"]
    leap(hours)
    need(run.demand("P12", "an epoch begins", lambda _: (run.look() or {}).get("epoch", 0) > epoch), "no epoch began")


@case(nodes=5)
def lone_withdrawal(run, rng):
    """P26: a withdrawal that no other joins takes effect after a month, and not before."""
    with calendar(run, rng) as leap:
        [(name, *_)], seen = contribute(run, rng, 1, 50), []
        need(run.client("exclude", run.devices[0], "withdraw", "--driver-id", name)["exit"] == 0, "the withdrawal failed")
        for days in (29.5, 30.5):
            await_epoch(run, leap, 24 * days)
            count, excluded = missing(run, rng)
            seen.append((count, [it["reason"] for it in excluded]))
    return seen == [(0, []), (50, ["withdrawn"])], f"a census lacks and lists {seen[0]} after 29 days, and {seen[1]} after 30"


@case(nodes=5)
def clocks_put_right(run, rng):
    """C29: clocks that are a month ahead for a moment misdate no trip for good, and give effect to no lone withdrawal."""
    soon = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 3 * 86400))
    with calendar(run, rng) as leap:
        [(name, *_)] = contribute(run, rng, 1, 50)
        need(run.client("exclude", run.devices[0], "withdraw", "--driver-id", name)["exit"] == 0, "the withdrawal failed")
        await_epoch(run, leap, 24 * 31)
        contribute(run, rng, 1, 7)
        leap(0)
        time.sleep(5)
        contribute(run, rng, 12, 1)
        out = approved(run, question=query("census", [["count"]], where=[("saved_at", "<", soon)]))
    done = need(event(out, "done"), out["stderr"])
    lacking = len(run.trips) - done["rows"][0][0]
    return (lacking, done["excluded"]) == (0, []), f"a count of what was saved by {soon} lacks {lacking}, and lists {done['excluded']}"


def state_of(run, job):
    return next((it["state"] for it in run.listing()["lines"] if it["job"] == job), None)


@contextmanager
def stuck_job(run):
    """A running job, which cannot go on until the block ends."""
    need(run.demand("P19", "every partition has n holders", run.is_whole), "a partition is short")
    paused = members(run)[:3]
    [it.signal(signal.SIGSTOP) for it in paused]
    out = run.ask(MEDIANS, run.analysts[0], "--detach")
    job = need(event(out, "admitted"), out["stderr"])["job"]
    need(run.demand("P17", "the job runs", lambda _: state_of(run, job) == "running"), "the job never began")
    yield job
    [it.signal(signal.SIGCONT) for it in paused]
    need(run.demand("P19", "every partition has n holders", run.is_whole), "a partition is short")


def hasten(run, leap, minutes):
    """Has the log make a block at each of so many minutes ahead. It takes steps of under ten for time that has passed."""
    for minute in minutes:
        leap(minute / 60)
        need(run.demand("P17", "the log moves", lambda _: run.look()), "no status")


@case(nodes=12)
def overdue_job(run, rng):
    """P16, P44: a job that cannot go on is refused after four hours, and not before. It stays refused, and its lane is free."""
    with calendar(run, rng) as leap:
        with stuck_job(run) as job:
            hasten(run, leap, range(9, 235, 9))
            time.sleep(15)
            early = state_of(run, job)
            hasten(run, leap, [240, 246])
            run.demand("P44", "the job is refused", lambda _: state_of(run, job) == "refused")
        codes = run.ask(MEDIANS, run.analysts[0], timeout=PATIENCE)["exit"], run.collect(job)["exit"]
    return (early, codes) == ("running", (0, 3)), f"it is {early} after 3.9 hours. Later a new job and its `result` exit with {codes}"


@case(nodes=12)
def job_amid_a_jump(run, rng):
    """C36: a running job is answered, though all clocks were a day ahead for a moment."""
    with calendar(run, rng) as leap:
        with stuck_job(run) as job:
            hasten(run, leap, [24 * 60])
            time.sleep(10)
            leap(0)
        code = run.collect(job, timeout=PATIENCE)["exit"]
    return code == 0, f"its `result` exits with {code}"


def holds(binary, name):
    script, arguments = CASES[name]
    folder = Path(tempfile.mkdtemp(prefix=f"ledgerline-{name}-"))
    try:
        with staged(parser().parse_args([f"--binary={binary}", *arguments.split()]), folder) as run:
            has_held, seen = script(run, random.Random(1))
        print(f"{name} {'passes' if has_held else 'FAILS'}: {seen}", flush=True)
        return has_held
    except RuntimeError as error:
        print(f"{name} has NO VERDICT: {error}", flush=True)
    finally:
        shutil.rmtree(folder, ignore_errors=True)
