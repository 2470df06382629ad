//! Each wait of the hard parts, beside its limit and the calm wait of the same run.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;

use super::rounds::Tally;
use crate::bench::jobs::home::committee::Move;
use crate::bench::jobs::home::meter::Cost;
use crate::bench::jobs::home::traffic::Waits;
use crate::bench::jobs::questions::Kind;
use crate::bench::jobs::report::Spread;

/// How many times its calm wait a job may take beside slow members, and how many times its limit a storm may last.
const BESIDE_SLOW: f64 = 1.5;
const STORM: f64 = 2.0;

/// The figures of the hard parts.
#[derive(Serialize)]
pub struct Findings {
    /// For each job of a stage. All stages have the same.
    pub(super) limits: Vec<f64>,
    /// The first is the calm.
    pub(super) stages: Vec<Stage>,
    pub(super) storms: Vec<Storm>,
}

#[derive(Serialize)]
pub struct Stage {
    pub name: &'static str,
    pub jobs: Vec<Job>,
    pub receipts: Option<Spread>,
    /// How long a handoff keeps the links full, and those that ended.
    pub handoffs: Option<(f64, Vec<Move>)>,
}

#[derive(Serialize)]
pub struct Job {
    pub kind: Kind,
    pub cost: Cost,
    pub rounds: Tally,
}

#[derive(Serialize)]
pub struct Storm {
    pub dead: usize,
    /// The seconds for which a node may be away, and those for which a handoff keeps the links full. Their sum is the limit.
    pub grace: f64,
    pub link: f64,
    /// Whether the links stayed capped to the end.
    pub was_capped: bool,
    pub repair: Move,
    pub waits: Waits,
    pub rounds: Tally,
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0.0, 0.0), |(count, sum), value| (count + 1.0, sum + value));
    sum / count
}

fn verdict(is_met: bool) -> &'static str {
    if is_met { "met" } else { "MISSED" }
}

impl Stage {
    fn of(&self, kind: Kind) -> impl Iterator<Item = &Job> {
        self.jobs.iter().filter(move |job| job.kind == kind)
    }

    fn mean_wait(&self, kind: Kind) -> f64 {
        mean(self.of(kind).map(|job| job.cost.seconds))
    }
}

impl Findings {
    fn write_kind(&self, f: &mut fmt::Formatter<'_>, kind: Kind) -> fmt::Result {
        let calm = &self.stages[0];
        let limit = mean(calm.jobs.iter().zip(&self.limits).filter(|it| it.0.kind == kind).map(|it| *it.1));
        for stage in &self.stages {
            let (wait, rounds) = (stage.mean_wait(kind), Tally::of(stage.of(kind).map(|job| job.rounds)));
            let worst = stage.of(kind).map(|job| job.cost.seconds).fold(0.0, f64::max);
            let sent = mean(stage.of(kind).map(|job| job.cost.sent_bytes.mean)) / 1e6;
            let memory = stage.of(kind).map(|job| job.cost.most_memory_bytes).max().unwrap_or(0) / 1_000_000;
            write!(f, "{kind:16}{:13}{limit:>6.1}{wait:>6.1}{worst:>6.1}{sent:>8.1}", stage.name)?;
            write!(f, "{:>7}{:>10.0}%{memory:>11}", rounds.chunks, rounds.percent_fell_back())?;
            if stage.name != calm.name {
                let ratio = wait / calm.mean_wait(kind);
                write!(f, "{ratio:>12.2} {}", verdict(ratio <= BESIDE_SLOW))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "A job's limit is 40 hops a round, and then the bytes that its plan has a member send.")?;
        writeln!(f, "{:29} limit  mean worst MB sent chunks  fell back memory, MB  times calm", "seconds")?;
        let kinds = BTreeSet::from_iter(self.stages[0].jobs.iter().map(|job| job.kind));
        kinds.into_iter().try_for_each(|kind| self.write_kind(f, kind))?;
        for Stage { name, receipts, handoffs, .. } in &self.stages {
            if let Some(Spread { samples, median, p99, .. }) = receipts {
                write!(f, "\n{name}: {samples} receipts took {median:.1} s at the median and {p99:.1} at p99.")?;
            }
            if let Some((limit, handoffs)) = handoffs {
                let seconds = Vec::from_iter(handoffs.iter().map(|it| it.transfer.seconds));
                write!(f, " The handoffs that ended took {seconds:.0?} s, and their bytes need {limit:.0}.")?;
            }
        }
        if !self.storms.is_empty() {
            write!(
                f,
                "\n\nA storm's limit is the grace period, and then a handoff's bytes on links with nothing else."
            )?;
        }
        for storm in &self.storms {
            write!(f, "\n\n{storm}")?;
            for (&kind, Spread { samples, median, most, .. }) in &storm.waits.by_kind {
                let calm = self.stages[0].mean_wait(kind);
                write!(
                    f,
                    "\n  {samples} of {kind}: {median:.1} s at the median, {most:.1} at most, and {calm:.1} calm"
                )?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Storm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { dead, grace, link, was_capped, repair: Move { until_draw, transfer }, waits, rounds } = self;
        let (whole, limit) = (until_draw.seconds + transfer.seconds, grace + link);
        let freed = if *was_capped { "" } else { ", once the links were freed" };
        write!(f, "{dead} killed: drawn after {:.0} s and whole after {whole:.0}{freed}. ", until_draw.seconds)?;
        let verdict = verdict(*was_capped && whole <= STORM * limit);
        writeln!(f, "The limit is {grace:.0} + {link:.0}, so {:.2} times: {verdict}", whole / limit)?;
        let memory = until_draw.most_memory_bytes.max(transfer.most_memory_bytes) / 1_000_000;
        write!(f, "  {:.0} MB sent since the draw, {memory} MB held, ", transfer.sent_bytes.mean / 1e6)?;
        write!(f, "{:.0}% fell back", rounds.percent_fell_back())?;
        let receipts =
            |it: &Spread| write!(f, "; receipts took {:.1} s at the median and {:.1} at p99", it.median, it.p99);
        waits.receipts.iter().try_for_each(receipts)
    }
}
