//! What a question would read of the archive, and how to word one that would read too much. Its committees judge by the same rule.

use std::fmt;
use std::time::Duration;

use ledgerline_engine::Job;
use ledgerline_ledger::archive::Reading;
use ledgerline_ledger::{Partition, Snapshot, State, Version};
use ledgerline_query::{Days, Plan, Sample};

/// The archived rows that a job reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchiveRead {
    /// In all, padding included.
    pub rows: u64,
    /// In the partition that has most of them.
    pub widest: u64,
    /// How long it is until the network's daily allowance has room for it.
    pub allowed_in: Duration,
}

/// A question would read more archived rows than any may.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct TooMuchArchive {
    /// In one partition.
    pub rows: u64,
    /// How to write the longest bound on its days that would fit, or one that fits and leaves out none of its trips, if it can have any.
    pub bound: Option<String>,
    /// Whether it is the latter.
    pub changes_nothing: bool,
    /// The largest sample that would fit, as one in so many drivers, if there is any.
    pub one_in: Option<u32>,
}

/// The version that a job would run on: one that it names, or else all there is.
fn or_latest(state: &State, version: Option<Version>) -> Version {
    version.unwrap_or(Version { position: state.position(), extent: state.extent(), since: None })
}

impl ArchiveRead {
    /// That of a job that is asked now.
    pub fn of(current: &Snapshot, job: &Job, version: Option<Version>) -> Self {
        let (state, plan) = (&current.state, job.plan());
        let (version, hashes) = (or_latest(state, version), plan.sample());
        let reads_all = (plan.days(), &hashes) == (Days::ALL, &(0..=u64::MAX));
        let (looks_up, needs_totals) = (reads_all && !job.scans_beside_totals(), job.scans());
        let read = |partition: &Partition| {
            let boundary = partition.boundary_for(u64::MAX);
            let scan = state.scan((partition, boundary), version, (plan.days(), &hashes)).rows;
            // One that is being handed over is waited for.
            let summary = partition.summary(state.roster());
            let beside = summary.map_or(0, |summary| partition.archived_beside(boundary, version, summary));
            let has_totals = |it| partition.has_totals_for(job.schema(), it, (version.position, boundary));
            if looks_up && (!needs_totals || summary.is_none_or(has_totals)) { scan.min(beside) } else { scan }
        };
        let rows = Vec::from_iter(state.partitions().map(read));
        Self::allowing(current, rows.iter().sum(), rows.into_iter().max().unwrap_or(0))
    }

    /// That of a job that the log has allowed to read any.
    pub(super) fn of_open(current: &Snapshot, job: &ledgerline_ledger::Job) -> Option<Self> {
        let widest = Some(job.archived_rows()).filter(|&rows| rows > 0)?;
        let each = current.state.partitions().map(|it| it.boundary_for(u64::MAX).extent.rows.min(widest));
        Some(Self::allowing(current, each.sum(), widest))
    }

    fn allowing(current: &Snapshot, rows: u64, widest: u64) -> Self {
        let wait_ms = current.state.jobs().accounts().archive_opens_ms().saturating_sub(current.tip.moment.time_ms);
        Self { rows, widest, allowed_in: Duration::from_millis(if rows > 0 { wait_ms } else { 0 }) }
    }

    /// The same, unless that is too much.
    pub fn check(current: &Snapshot, job: &Job, version: Option<Version>) -> Result<Self, TooMuchArchive> {
        let read = Self::of(current, job, version);
        if read.widest <= Reading::MOST_ROWS {
            return Ok(read);
        }
        let (state, plan) = (&current.state, job.plan());
        let scan = |it: &Partition, days| {
            state.scan((it, it.boundary_for(u64::MAX)), or_latest(state, version), (days, &plan.sample())).rows
        };
        Err(TooMuchArchive::new(plan, read.widest, |days| {
            state.partitions().map(|it| scan(it, days)).max().unwrap_or(0)
        }))
    }
}

impl TooMuchArchive {
    /// `widest` gives the most that a scan of some days reads in any partition.
    fn new(plan: &Plan, rows: u64, widest: impl Fn(Days) -> u64) -> Self {
        let since = |first: u32| Days { first: first.max(plan.days().first), ..plan.days() };
        let (mut too_early, mut first) = (plan.days().first, plan.days().end);
        while too_early + 1 < first {
            let middle = too_early.midpoint(first);
            *if widest(since(middle)) > Reading::MOST_ROWS { &mut too_early } else { &mut first } = middle;
        }
        let own = plan.first_day_saved().filter(|&own| own >= first);
        let sampled = plan.frame().and_then(|frame| frame.sample).map_or(Sample::RANGES, |sample| sample.count);
        let ranges =
            (u64::from(sampled) * Reading::MOST_ROWS / widest(plan.days()).max(1)).min(Sample::RESERVED.into());
        let one_in = ranges.checked_ilog2().map(|twos| u32::from(Sample::RANGES) >> twos);
        let (bound, one_in) =
            (plan.how_to_begin_on(since(own.unwrap_or(first)).first), one_in.filter(|_| plan.revision().is_none()));
        Self { rows, changes_nothing: own.is_some() && bound.is_some(), bound, one_in }
    }
}

impl fmt::Display for TooMuchArchive {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [rows, most] = [self.rows, Reading::MOST_ROWS].map(|rows| rows.div_ceil(100_000) as f64 / 10.0);
        write!(
            f,
            "it would read about {rows} million archived rows of one partition, and a job may read {most} million"
        )?;
        self.bound.iter().try_for_each(|bound| write!(f, "; {bound}"))?;
        if self.changes_nothing {
            return f.write_str(", which leaves out no trip that its bound on started_at takes");
        }
        let joint = if self.bound.is_some() { ", or" } else { ";" };
        self.one_in.map_or(Ok(()), |it| {
            write!(f, "{joint} ask it in a study with sample = \"1/{it}\", if the pool reserves drivers")
        })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_query::{Question, Schema};

    use super::*;

    /// The refusal, where each of the first hundred days of 2027 has half a million archived rows.
    fn refusal(condition: &str) -> String {
        let schema = Schema::new(vec!["leeds".into()], vec!["uber".into()]).unwrap();
        let plan = Plan::new(&schema, &Question::Sql(format!("SELECT avg(tip_cents) FROM trips WHERE {condition}")));
        let widest = |days: Days| 500_000 * u64::from(days.end.min(20_919).saturating_sub(days.first.max(20_819)));
        let plan = plan.unwrap();
        TooMuchArchive::new(&plan, widest(plan.days()), widest).to_string()
    }

    #[test]
    fn a_refusal_offers_the_longest_bound_and_the_largest_sample_that_fit() {
        let said = refusal("wait_s > 0");
        assert!(said.contains("about 50 million") && said.contains("saved_at >= '2027-04-08'"), "{said}");
        assert!(said.contains("sample = \"1/64\""), "{said}");
        let said = refusal("saved_at < '2027-01-11' AND started_at >= '2027-01-03'");
        assert!(said.contains("saved_at >= '2027-01-08'") && said.contains("\"1/4\""), "{said}");
    }

    #[test]
    fn a_bound_on_started_at_is_offered_as_one_on_saved_at_if_that_fits() {
        let said = refusal("started_at >= '2027-04-10 08:00' AND wait_s > 0");
        assert!(
            said.ends_with("'2027-04-09' to its WHERE, which leaves out no trip that its bound on started_at takes")
        );
    }
}
