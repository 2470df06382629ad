"""Whether jobs ran on editions as docs/reference/jobs.md has them. The reference checks that only new drivers counted in each."""

from collections import defaultdict


def judge(entries, receipts, exclusions, counts):
    """Yields each violation, as (promise, time, detail)."""
    charter, editions = entries["charter"][0], defaultdict(dict)
    has_editions = charter["version_gap"] > 0 and charter["reviewers"] > 0
    for job in entries["job"]:
        for seen, line in job["lines"]:
            if line.get("event") != "admitted":
                continue
            if (line.get("since") is not None) != has_editions:
                yield "editions", seen, f"{line} does not fit the charter"
            elif has_editions:
                editions[line["since"]][line["job"]] = line["version"], job

    def contributors(after, version, job):
        ranges = exclusions.ranges(job)
        saved = (it for it in receipts if after < it.position <= version)
        return {it.driver for it in saved if not any(d == it.driver and first <= it.position <= last for d, first, last in ranges)}

    earlier = 0
    for since, jobs in sorted(editions.items()):
        (first, oldest), (last, newest) = (pick(jobs.values(), key=lambda it: it[0]) for pick in [min, max])
        is_approved, at = any(job["approved"] for _, job in jobs.values()), newest["at"]
        counts["editions of approved jobs" if is_approved else "common editions"] += 1
        if is_approved and len(jobs) > 1:
            yield "editions", at, f"an approved job shares the edition since {since}: {sorted(jobs)}"
        if contributors(first, last, newest) or exclusions.withdrawers(oldest) != exclusions.withdrawers(newest):
            yield "editions", at, f"versions {first} and {last} are both the edition since {since}, and differ"
        if contributors(since, earlier, oldest):
            yield "editions", at, f"version {first} counts as new some trips that version {earlier} had"
        # A driver who withdraws after contributing has still contributed.
        if since > 0 and len({it.driver for it in receipts if since < it.position <= first}) < charter["version_gap"]:
            yield "editions", at, f"too few drivers contributed between versions {since} and {first}"
        earlier = last
