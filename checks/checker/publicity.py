"""What anybody with the charter can learn and prove: every question that was asked, and the answers."""

import random
import shutil

from . import questions
from .inspection import fields

ANSWER = ["job", "version", "excluded", "columns", "rows", "withheld", "withheld_values", "n", "r2", "coef", "se", "aliased"]
ANSWER += ["types", "units", "key_types", "rounded", "coef_bound", "se_bound"]
FORGERIES = 32


def stranger(network, name="stranger"):
    """A client's folder with no key and no checkpoint. It has the hints, since the founders may be gone."""
    home = network.folder / name
    home.mkdir(exist_ok=True)
    for path in [network.home / "charter", *network.home.glob("hints")]:
        shutil.copy(path, home)
    return home


def list_jobs(record, network):
    record.add("listing", jobs=network.lines("jobs", f"--limit={10**6}", home=stranger(network)))


def export(network, job):
    path = network.folder / f"{job}.exhibit"
    return job, path, network.run("export", job, "--out", path, home=stranger(network)).stderr


def verify(record, network, job, path, stderr):
    """Verifies an exhibit, and then copies of it with one bit changed. Call it once the nodes have stopped."""

    def run(content):
        path.write_bytes(content)
        return network.run("verify", path, "--charter", network.home / "charter", home=network.folder / "nowhere")

    content, rng, forged = path.read_bytes() if path.exists() else b"", random.Random(job), []
    for bit in rng.sample(range(8 * len(content)), min(FORGERIES, len(content))) + bits_of_question(content):
        again = run(flipped(content, bit))
        if again.returncode not in (2, 3):
            forged.append(bit)
    verified = run(content)
    said = fields((verified.stdout.splitlines() or [""])[-1])
    record.add("exhibit", job=job, said=said, forged=forged, stderr=stderr + verified.stderr)


def bits_of_question(content):
    """Most of an exhibit is signatures, so chance seldom hits the text. These changes of case leave it a valid question."""
    return [8 * at + 5 for at in range(len(content)) if content.startswith(b"FROM trips", at)]


def flipped(content, bit):
    changed = bytearray(content)
    changed[bit // 8] ^= 1 << bit % 8
    return changed


def judge(entries, counts):
    """Yields each violation, as (promise, time, detail)."""
    events = [(job, line) for job in entries["job"] for _, line in job["lines"]]
    admitted = {line["job"]: (job, line["version"]) for job, line in events if line.get("event") == "admitted"}
    answers = {line["job"]: line for _, line in events if line.get("event") == "done"}
    for listing in entries["listing"]:
        listed = {line["job"]: line for line in listing["jobs"]}
        for id, (job, version) in admitted.items():
            counts["questions found in public"] += id in listed
            if id not in listed or listed[id]["version"] != version or not is_in_full(job, listed[id]["question"]):
                yield "publicity", listing["at"], f"{job['question']} at version {version} is listed as {listed.get(id)}"
    for exhibit in entries["exhibit"]:
        counts["exhibits"] += 1
        said, (job, _) = exhibit["said"], admitted[exhibit["job"]]
        given, shown = ({field: it.get(field) for field in ANSWER} for it in [answers[exhibit["job"]], said])
        if shown != given or not is_in_full(job, said["question"]) or exhibit["forged"]:
            yield "exhibits", exhibit["at"], f"{exhibit} is not {given} for {job['question']}, or can be altered"


def is_in_full(job, shown):
    verb, text, *options = questions.decode(job["question"]).arguments()
    if verb == "query":
        return shown == {"sql": text}
    options = dict(option.split("=", 1) for option in options)
    return shown == {"regression": {"formula": text, "filter": options.get("--where"), "errors": options.get("--se", "classical")}}
