"""Whether what answers say that they exclude is what drivers and groups asked for, and no more."""

from collections import defaultdict

REASONS = {"driver": {"withdrawn", "replacement"}, "groups": {"revoked"}}


class Exclusions:
    def __init__(self, entries):
        self.made, self.jobs = entries["exclusion"], entries["job"]
        lines = (line for load in entries["load"] for _, line in load["lines"])
        self.drivers = {line["pseudonym"]: line["driver_id"] for line in lines if "pseudonym" in line}

    def withdrawals(self, driver, before):
        """A trip that is sent again after a withdrawal is a new one."""
        return sum(it["driver"] == driver and it["by"] == "driver" and it["at"] < before for it in self.made)

    def ranges(self, job):
        """What a job says that it leaves out, as (driver, first position, last position)."""
        listed = next((line["excluded"] for _, line in job["lines"] if "excluded" in line), [])
        return [(self.drivers.get(it.get("pseudonym")), it.get("from"), it.get("through")) for it in listed]

    def may_be_erased(self, job, version, receipts):
        """Whether a version may hold trips that their driver had withdrawn by the job's end."""
        withdrawn = {it["driver"] for it in self.made if it["by"] == "driver" and it["began"] < job["at"] and version < it["until"]}
        return any(receipt.driver in withdrawn and receipt.position <= version for receipt in receipts)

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
                    if not any(self.allows(made, item, seen) for made in self.made):
                        yield "exclusions", seen, f"version {line['version']} excludes {item}, which nobody asked for"
            if job["version"] is None and any("excluded" in line for _, line in job["lines"]):
                for receipt in self.overdue(job, receipts):
                    yield "exclusions", job["at"], f"a new version still has {receipt.driver}'s trips at {receipt.position}"

    def allows(self, made, item, seen):
        is_its = made["driver"] == self.drivers.get(item.get("pseudonym")) and made["began"] < seen
        if not is_its or item["reason"] not in REASONS[made["by"]]:
            return False
        return {"withdrawn": item["through"] <= made["until"], "replacement": made["pending"]}.get(item["reason"], True)

    def overdue(self, job, receipts):
        """The receipts that an exclusion had taken back before a job was asked, and that the job does not exclude."""
        ranges = self.ranges(job)
        for made in (it for it in self.made if it["at"] < job["began"] and not it["pending"]):
            for receipt in (it for it in receipts if it.driver == made["driver"] and it.seen < made["began"]):
                if not any(driver == receipt.driver and first <= receipt.position <= last for driver, first, last in ranges):
                    yield receipt
