//! The waits in a storm, beside those in the calm before it.

use std::fmt;
use std::time::Instant;

use ledgerline_ledger::Partition;
use serde::Serialize;

use super::{Acknowledged, Answered, KINDS, Options, Recovery, Storm, Used};
use crate::bench::jobs::report::Spread;

/// How many times as long as in the calm a wait may be.
const TARGET: f64 = 3.0;
/// A partition should be whole in twice the time that its bytes need on the link, and so many seconds more.
const NOTICE: f64 = 30.0;

/// The figures of one storm. There are none unless every answer was right, and every partition recovered.
#[derive(Serialize)]
pub struct Findings {
    options: Options,
    /// The machine's load average over the last minute, at the end.
    load: Option<f64>,
    padded_rows: u64,
    batches: u64,
    /// How many members each committee lost.
    lost: Vec<usize>,
    seconds_to_quorums: f64,
    seconds_to_whole: f64,
    recoveries: Vec<Recovery>,
    waits: Vec<Waits>,
    /// For a receipt from a partition that lost its quorum.
    without_quorum: Option<Spread>,
    used: Used,
}

#[derive(Serialize)]
struct Waits {
    what: String,
    calm: Option<Spread>,
    storm: Option<Spread>,
    /// Of the 99th percentiles for receipts, and of the 95th for jobs.
    ratio: Option<f64>,
}

impl Waits {
    fn new(what: String, calm: Option<Spread>, storm: Option<Spread>, tail: fn(&Spread) -> f64) -> Self {
        let ratio = storm.as_ref().zip(calm.as_ref()).map(|(storm, calm)| tail(storm) / tail(calm));
        Self { what, calm, storm, ratio }
    }
}

impl Findings {
    pub(super) fn of(
        options: Options,
        storm: &Storm,
        used: Used,
        receipts: &[Acknowledged],
        jobs: &[Answered],
    ) -> anyhow::Result<Self> {
        let (&Storm { struck, quorate, whole, .. }, state) = (storm, &storm.before.state);
        let lost = |it: &Partition| it.committee.members.iter().filter(|it| storm.gone.contains(&it.id)).count();
        // What was waiting when the storm struck belongs to the storm.
        let in_storm = |began: Instant, took| began + took >= struck && began < whole;
        let receipts = |is_picked: &dyn Fn(&Acknowledged) -> bool| {
            Spread::of(receipts.iter().filter(|it| is_picked(it)).map(|it| it.took.as_secs_f64()))
        };
        let kept = |it: &Acknowledged| state.partition_of(&it.driver).is_ok_and(|it| lost(it) <= it.committee.t());
        let (calm, stormy) =
            (receipts(&|it| it.due + it.took < struck), receipts(&|it| in_storm(it.due, it.took) && kept(it)));
        let mut waits = vec![Waits::new("a receipt".into(), calm, stormy, |spread| spread.p99)];
        let all_kept = state.partitions().all(|it| lost(it) <= it.committee.t());
        for kind in KINDS {
            let jobs = |is_picked: &dyn Fn(&Answered) -> bool| {
                Spread::of(
                    jobs.iter().filter(|it| it.asked.kind == kind && is_picked(it)).map(|it| it.took.as_secs_f64()),
                )
            };
            let stormy = jobs(&|it| in_storm(it.began, it.took) && (all_kept || it.began >= quorate));
            waits.push(Waits::new(format!("a {kind}"), jobs(&|it| it.began + it.took < struck), stormy, |it| it.p95));
        }
        Ok(Self {
            options,
            load: std::fs::read_to_string("/proc/loadavg")?.split(' ').next().and_then(|load| load.parse().ok()),
            padded_rows: state.extent().rows,
            batches: state.extent().batches,
            lost: state.partitions().map(lost).collect(),
            seconds_to_quorums: if all_kept { 0.0 } else { (quorate - struck).as_secs_f64() },
            seconds_to_whole: (whole - struck).as_secs_f64(),
            recoveries: storm.recoveries.clone(),
            waits,
            without_quorum: receipts(&|it| in_storm(it.due, it.took) && !kept(it)),
            used,
        })
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { options, lost, padded_rows, batches, used: Used { calm, storm, memory }, .. } = self;
        writeln!(f, "{} nodes held {padded_rows} rows in {batches} batches. Committees lost {lost:?}.", options.nodes)?;
        let (quorums, whole) = (self.seconds_to_quorums, self.seconds_to_whole);
        writeln!(f, "All had a quorum after {quorums:.0} s, and {} holders after {whole:.0} s.\n", options.committee)?;
        writeln!(f, "{:>9}{:>9}{:>9}{:>9}{:>9}", "lost", "drawn", "quorum", "whole", "target")?;
        for (lost, Recovery { drawn, quorate, whole, link }) in lost.iter().zip(&self.recoveries).filter(|it| *it.0 > 0)
        {
            writeln!(f, "{lost:>9}{drawn:>9.1}{quorate:>9.1}{whole:>9.1}{:>9.1}", 2.0 * link + NOTICE)?;
        }
        writeln!(
            f,
            "\n{:36}{:>9}{:>9}{:>9}{:>9}{:>9}",
            "seconds of waiting", "samples", "median", "p95", "p99", "most"
        )?;
        let row = |name: String, spread: &Option<Spread>| match spread {
            Some(Spread { samples, median, p95, p99, most, .. }) => {
                format!("{name:36}{samples:>9}{median:>9.2}{p95:>9.2}{p99:>9.2}{most:>9.2}")
            }
            None => format!("{name:36}{:>9}", 0),
        };
        for Waits { what, calm, storm, ratio } in &self.waits {
            let verdict = |ratio| format!("   {ratio:.1} times: {}", if ratio <= TARGET { "met" } else { "MISSED" });
            writeln!(f, "{}", row(format!("{what}, calm"), calm))?;
            writeln!(f, "{}{}", row(format!("{what}, storm"), storm), ratio.map(verdict).unwrap_or_default())?;
        }
        writeln!(f, "{}\n", row("a receipt, where the quorum was lost".into(), &self.without_quorum))?;
        let ([calm, storm], [before, after]) =
            ([calm, storm].map(|it| it.cpu_seconds / it.seconds), memory.map(|it| it >> 20));
        writeln!(f, "The nodes used {calm:.1} cores in the calm and {storm:.1} in the storm.")?;
        writeln!(f, "No node had held more than {before} MB before it, or {after} MB after.")?;
        write!(
            f,
            "Every answer was right. The seed was {}, and the load {:.0}.",
            options.seed.unwrap_or_default(),
            self.load.unwrap_or_default()
        )
    }
}
