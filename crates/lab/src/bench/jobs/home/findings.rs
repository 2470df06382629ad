//! What the benchmark on home links found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::archiving::Pace;
use super::meter::Cost;
use super::traffic::Waits;
use super::{Options, bytes_a_second, hard};
use crate::bench::jobs::report::Spread;

/// One thing, measured once.
#[derive(Serialize)]
pub struct Sample {
    pub name: String,
    pub round_trip_ms: u32,
    pub during: Cost,
    /// From then until the nodes were idle.
    pub after: Option<Cost>,
}

/// The figures of one run.
#[derive(Serialize)]
pub struct Findings {
    pub(super) options: Options,
    pub(super) core_a_node: bool,
    /// How long after their time packets were delivered, on average. Over a millisecond, the machine was too busy.
    pub(super) lateness_ms: f64,
    /// None if an earlier run did it.
    pub(super) loading: Option<Cost>,
    pub(super) pace: Option<Pace>,
    pub(super) lines: Vec<Line>,
    pub(super) samples: Vec<Sample>,
    /// Of the clients in a burst, a busy repair or a little day.
    pub(super) waits: BTreeMap<&'static str, Waits>,
    pub(super) hard: Option<hard::Findings>,
}

/// The medians of one thing's samples at the first delay. Bytes and CPU are the mean member's.
#[derive(Serialize)]
pub struct Line {
    name: String,
    wait_seconds: Spread,
    /// How much the wait grew, over how much the round trip did.
    round_trips: Option<f64>,
    sent_bytes: f64,
    /// Those bytes, over what a link of the usual rate could have sent in the wait.
    link_share: f64,
    cpu_seconds: f64,
    sent_bytes_after: f64,
    /// Of any node in any sample.
    most_memory_bytes: f64,
}

impl Line {
    /// One for each name, in the order of their first samples.
    pub fn all(options: &Options, samples: &[Sample]) -> Vec<Self> {
        let mut lines = Vec::<Self>::new();
        for Sample { name, .. } in samples {
            if lines.iter().all(|line| line.name != *name) {
                lines.extend(Self::of(name, options, samples));
            }
        }
        lines
    }

    fn of(name: &str, options: &Options, samples: &[Sample]) -> Option<Self> {
        let (near, far): (Vec<_>, Vec<_>) = samples
            .iter()
            .filter(|it| it.name == name)
            .partition(|it| it.round_trip_ms == u32::from(options.round_trip));
        let spread = |figure: fn(&Sample) -> f64| Spread::of(near.iter().copied().map(figure));
        let wait_seconds = spread(|it| it.during.seconds)?;
        let slope = |far: Spread| 1e3 * (far.median - wait_seconds.median) / f64::from(options.extra_delay);
        Some(Self {
            name: name.into(),
            round_trips: Spread::of(far.iter().map(|it| it.during.seconds)).map(slope),
            wait_seconds,
            sent_bytes: spread(|it| it.during.sent_bytes.mean)?.median,
            link_share: spread(|it| it.during.sent_bytes.mean / it.during.seconds)?.median
                / bytes_a_second(options.mbit),
            cpu_seconds: spread(|it| it.during.cpu_seconds.mean)?.median,
            sent_bytes_after: spread(|it| it.after.map_or(0.0, |after| after.sent_bytes.mean))?.median,
            most_memory_bytes: spread(|it| it.during.most_memory_bytes as f64)?.most,
        })
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Options { committee, rows, cities, mbit, slow, round_trip, queue, seed, .. } = &self.options;
        let cores = if self.core_a_node { "with a core each" } else { "on shared cores" };
        let slow = slow.map(|slow| format!(" (one of {slow})")).unwrap_or_default();
        writeln!(
            f,
            "{committee} members {cores}; {rows} trips in {cities} cities; seed {}.",
            seed.unwrap_or_default()
        )?;
        match self.loading {
            Some(loading) => writeln!(f, "Loading took {:.0} s, before the links were capped.", loading.seconds)?,
            None => writeln!(f, "The members started from the folders of an earlier run.")?,
        }
        writeln!(f, "Links of {mbit} Mbit/s{slow}, a round trip of {round_trip} ms and a queue of {queue} ms.")?;
        writeln!(f, "Packets came {:.1} ms late on average. Every answer was checked.", self.lateness_ms)?;
        self.hard.iter().try_for_each(|hard| write!(f, "\n{hard}"))?;
        if self.lines.is_empty() {
            return Ok(());
        } else if self.hard.is_some() {
            writeln!(f, "\n")?;
        }
        writeln!(f, "Bytes and CPU are the mean member's in the median run. Memory is the most that any node held.\n")?;
        write!(f, "{:24}  runs   wait, s  round trips   MB sent  % of link    CPU, s  memory, MB  MB after", "")?;
        self.lines.iter().try_for_each(|line| write!(f, "\n{line}"))?;
        for (name, Waits { receipts, jobs, by_kind }) in &self.waits {
            writeln!(f)?;
            let all = [("receipts", receipts), ("jobs", jobs)].map(|(what, it)| Some((what.into(), it.as_ref()?)));
            let kinds = by_kind.iter().filter(|_| by_kind.len() > 1).map(|(kind, it)| (format!("of {kind}"), it));
            for (what, Spread { samples, median, p95, p99, most, .. }) in all.into_iter().flatten().chain(kinds) {
                write!(f, "\n{name}: {samples} {what} took {median:.2} s at the median, {p95:.2} at p95, ")?;
                write!(f, "{p99:.2} at p99 and {most:.2} at most.")?;
            }
        }
        self.pace.iter().try_for_each(|pace| write!(f, "\n\n{pace}"))
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, wait_seconds: Spread { samples, median, .. }, cpu_seconds, .. } = self;
        let round_trips = self.round_trips.map_or("-".into(), |count| format!("{count:.0}"));
        let [sent, memory, after] = [self.sent_bytes, self.most_memory_bytes, self.sent_bytes_after].map(|it| it / 1e6);
        write!(f, "{name:24}{samples:>6}{median:>10.2}{round_trips:>13}{sent:>10.2}")?;
        write!(f, "{:>11.0}{cpu_seconds:>10.2}{memory:>12.0}{after:>10.2}", 100.0 * self.link_share)
    }
}
