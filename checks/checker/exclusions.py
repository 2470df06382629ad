"""Whether what answers say that they exclude is what drivers and groups asked for, and no more."""

from collections import defaultdict

REASONS = {"driver": {"withdrawn", "replacement"}, "groups": {"revoked"}}


class Exclusions:
    def __init__(self, entries):
        self.made, self.jobs = entries["exclusion"], entries["job"]
        lines = (line for load in entries["load"] for _, line in load["lines"])
        self.gap = entries["charter"][0]["version_gap"]
        self.drivers = {line["pseudonym"]: line["driver_id"] for line in lines if "pseudonym" in line}

    def withdrawals(self, driver, before):
        """A trip that is sent again after a withdrawal is a new one."""
        return sum(it["driver"] == driver and it["by"] == "driver" and it["at"] < before for it in self.made)

    def ranges(self, job):
        """What a job says that it leaves out, as (driver, first position, last position)."""
        listed = next((line["excluded"] for _, line in job["lines"] if "excluded" in line), [])
        return [(self.drivers.get(it.get("pseudonym")), it.get("from"), it.get("through")) for it in listed]

    def withdrawers(self, job):
        """The drivers of whom a job says that it leaves out what they have withdrawn."""
        listed = next((line["excluded"] for _, line in job["lines"] if "excluded" in line), [])
        return {self.drivers.get(it.get("pseudonym")) for it in listed if it["reason"] == "withdrawn"}

    def settler(self, made):
        """The exclusion that gave effect to this one by making up the number of drivers, if any has."""
        waiting = []
        for it in self.made:
            waiting.append(it)
            if len({other["driver"] for other in waiting}) >= self.gap:
                if made in waiting:
                    return it
                waiting = []

    def may_be_erased(self, job, receipts):
        """Whether a job named a version with trips whose withdrawal had taken effect, and a committee was drawn since."""
        asked = next((it for it in self.jobs if not it["collects"] and job["collects"] in job_ids(it)), job)
        if (version := asked["version"]) is None:
            return False
        holders = {receipt.driver for receipt in receipts if receipt.position <= version}
        settlers = [self.settler(it) for it in self.made if it["by"] == "driver" and it["driver"] in holders]
        return any(it and it["began"] < job["at"] and version < it["until"] and is_drawn_since(it, job) for it in settlers)

    def judge(self, receipts):
        """Yields each violation, as (promise, time, detail)."""
        lists = defaultdict(list)
        for job in self.jobs:
            for seen, line in job["lines"]:
                if line.get("event") not in ("admitted", "done"):
                    continue
                lists[line["version"]].append(line.get("excluded"))
                if "excluded" not in line or line["excluded"] != lists[line["version"]][0]:
                    yield "exclusions", seen, f"{line} does not list what its version always excludes"
                for item in line.get("excluded", []):
                    if not any(self.allows(made, item, line["version"], seen) for made in self.made):
                        yield "exclusions", seen, f"version {line['version']} excludes {item}, which nobody asked for"
            if job["version"] is None and any("excluded" in line for _, line in job["lines"]):
                for receipt in self.overdue(job, receipts):
                    yield "exclusions", job["at"], f"a new version still has {receipt.driver}'s trips at {receipt.position}"

    def allows(self, made, item, version, seen):
        is_its = made["driver"] == self.drivers.get(item.get("pseudonym")) and made["began"] < seen
        if not is_its or item["reason"] not in REASONS[made["by"]]:
            return False
        settler = self.settler(made)
        if item["reason"] == "replacement":
            is_waiting = settler is None or settler is not made and version < settler["until"]
            return is_waiting and made["after"] < item["from"] <= item["through"] <= version
        has_effect = settler is not None and settler["after"] < version
        return has_effect and (item["reason"] == "revoked" or item["through"] <= made["until"])

    def overdue(self, job, receipts):
        """The receipts that an exclusion had taken back before a job was asked, and that the job does not exclude."""
        ranges = self.ranges(job)
        for made in (it for it in self.made if (settler := self.settler(it)) and settler["at"] < job["began"]):
            for receipt in (it for it in receipts if it.driver == made["driver"] and it.seen < made["began"]):
                if not any(driver == receipt.driver and first <= receipt.position <= last for driver, first, last in ranges):
                    yield receipt


def job_ids(job):
    return {line["job"] for _, line in job["lines"] if line.get("job")}


def is_drawn_since(made, job):
    """A job's tenures are looked up after its refusal. If the network could not tell them, it has the benefit of the doubt."""
    return job["tenures"] is None or job["tenures"] != made["tenures"]
