//! Which samples the log takes, and what they hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_query::{Days, Frame, Sample};

use super::State;
use crate::dating::DAY_MS;
use crate::sample::{FEWEST_IN_A_SAMPLE, Held};
use crate::{BadSample, Batch, Declaration, Extent, Feature, Job, JobId, Moment, Network, Position, Ranges, Sampling};

impl State {
    /// Whether a quarter of the drivers are kept for samples.
    pub fn reserves_drivers(&self, network: &Network) -> bool {
        self.jobs.reserve.holds(network.parameters())
    }

    /// That of a job that is admitted. It never changes.
    pub fn sampling(&self, network: &Network, job: &Job) -> Sampling {
        let sample = job.request.question.trips_frame().and_then(|frame| frame.sample);
        let Some(version) = job.stage.version().filter(|it| it.since.is_some()).map(|it| it.position) else {
            return Sampling { sample, ..Sampling::default() };
        };
        let Some(sample) = sample else {
            let is_reserved = self.jobs.reserve.holds_at(network.parameters(), version);
            let spares_reserved = is_reserved && job.request.declaration != Declaration::Rates;
            return Sampling { spares_reserved, ..Sampling::default() };
        };
        let all = &self.fourth.samples.held;
        let saved = all.iter().find(|it| it.version == version).map(|own| own.saved.clone()).unwrap_or_default();
        // The runs of one series take trips of different periods, so none has read a trip by which another counts a driver.
        let series = |version| self.fifth.sampled_runs.get(&version);
        let is_anothers = |held: &&Held| series(version).is_none_or(|own| series(held.version) != Some(own));
        let earlier = self.held_at(version).filter(is_anothers);
        let earlier = earlier.filter(|it| it.sample.meets(sample) && it.saved.meets(&saved));
        Sampling {
            sample: Some(sample),
            earlier: earlier.cloned().collect(),
            saved: Some(saved),
            spares_reserved: false,
        }
    }

    /// Checks that a study could now have its sample, or else the whole pool.
    pub fn check_sample(&self, network: &Network, now: Moment, frame: Frame) -> Result<(), BadSample> {
        let Some(sample) = frame.sample else { return self.check_whole_pool(network, frame) };
        let (drivers, stands) = (self.fourth.samples.drivers_in(sample), frame.schedule().is_some());
        let reach = if self.has(Feature::LateRuns) { frame.reach_from(today(now)) } else { frame.reach() };
        if !self.reserves_drivers(network) {
            Err(BadSample::NoReserve)
        } else if drivers < FEWEST_IN_A_SAMPLE && network.parameters().has_editions() {
            Err(BadSample::TooFew(drivers as u8))
        } else if !stands && frame.saved().end > today(now) {
            Err(BadSample::NotEnded)
        } else if self.claims().any(|(other, days)| other.meets(sample) && days.meets(reach)) {
            Err(BadSample::Claimed)
        } else if !stands && self.unspent(frame.saved()).1[places(sample)].iter().all(|own| own.rows == 0) {
            Err(BadSample::UsedUp)
        } else {
            Ok(())
        }
    }

    /// Each run on the whole pool uses up all uploads before it, so a second series of the same days would find none.
    fn check_whole_pool(&self, network: &Network, frame: Frame) -> Result<(), BadSample> {
        let is_scarce = self.has(Feature::RivalStudies) && network.parameters().has_editions();
        let Some(schedule) = frame.schedule().filter(|_| is_scarce) else { return Ok(()) };
        let is_asked = |period: Days| schedule.periods().any(|own| own.meets(period));
        let rival = self.standing().find(|(_, other, series)| {
            other.sample.is_none() && other.schedule().is_some_and(|its| series.to_come(its).any(is_asked))
        });
        rival.map_or(Ok(()), |(job, ..)| Err(BadSample::PoolClaimed(job.id)))
    }

    /// What all drivers saved on some days; and for each reserved range, how much of that was saved at times whose uploads a sample
    /// could still count there. The range has about a 128th of it.
    pub fn unspent(&self, days: Days) -> (Extent, [Extent; Sample::RESERVED as usize]) {
        let (all, intake) = (self.positions_on(days, self.next()), self.jobs.intake());
        let own = |range: usize| intake.within(&self.unheld(&all, range as u8), self.jobs.reserve.spent.extent);
        (intake.within(&all, Extent::default()), std::array::from_fn(own))
    }

    /// For each range of a sample, the positions on some days at which it could still count an upload.
    pub fn countable(&self, sample: Sample, days: Days) -> BTreeMap<u8, Ranges> {
        let mut all = self.positions_on(days, self.next());
        all.remove(0..self.jobs.reserve.spent.position.0 + 1);
        sample.ranges().map(|range| (range, self.unheld(&all, range))).collect()
    }

    /// Those of some positions at which no sample holds a range.
    fn unheld(&self, all: &Ranges, range: u8) -> Ranges {
        let held = self.held_at(Position(u64::MAX)).filter(|held| held.sample.ranges().contains(&range));
        held.fold(all.clone(), |free, held| free.without(&held.saved))
    }

    /// The samples that held their uploads just before a position.
    fn held_at(&self, position: Position) -> impl Iterator<Item = &Held> {
        let holds = move |held: &&Held| held.version < position && !self.fifth.returns.has(held.version, position);
        self.fourth.samples.held.iter().filter(holds)
    }

    /// The ranges and the days that standing studies are yet to take.
    pub fn claims(&self) -> impl Iterator<Item = (Sample, Days)> {
        self.standing().filter_map(|(_, frame, series)| {
            let next = series.to_come(frame.schedule()?).next()?;
            Some((frame.sample?, Days { first: next.first, ..frame.reach() }))
        })
    }

    pub(super) fn reserve_drivers(&mut self) {
        let (at, jobs) = (self.next(), Arc::make_mut(&mut self.jobs));
        (jobs.reserve.resolved, jobs.reserve.spent) = (Some(at), jobs.used_up());
    }

    /// Has the sample of a study that is admitted just now hold its uploads.
    pub(super) fn hold(&mut self, sample: Sample, days: Days, series: Option<JobId>) {
        let held = Held { version: self.next(), sample, saved: self.positions_on(days, self.next()) };
        if let Some(series) = series.filter(|_| self.has(Feature::LateRuns)) {
            Arc::make_mut(&mut self.fifth.sampled_runs).insert(held.version, series);
        }
        Arc::make_mut(&mut Arc::make_mut(&mut self.fourth.samples).held).push(held);
    }

    /// Drivers are counted before any are reserved, so that a resolution has effect at once.
    pub(super) fn note_sampled_drivers(&mut self, network: &Network, batch: &Batch) {
        if self.has(Feature::Samples) && network.parameters().has_editions() {
            let samples = Arc::make_mut(&mut self.fourth.samples);
            batch.uploads.iter().filter(|it| !it.runs.is_empty()).for_each(|it| samples.note(&it.driver));
        }
    }

    /// The positions before a version of which [`Self::saved_on`] holds.
    fn positions_on(&self, days: Days, version: Position) -> Ranges {
        let (is_on, mut found) = (self.saved_on(days, version), Ranges::default());
        let starts = Vec::from_iter(self.changes_of_day(version).range(..version).copied().chain([version]));
        starts.windows(2).filter(|pair| is_on(pair[0])).for_each(|pair| found.insert(pair[0].0..pair[1].0));
        found
    }
}

pub(super) fn today(now: Moment) -> u32 {
    (now.unix_ms() / DAY_MS) as u32
}

fn places(sample: Sample) -> std::ops::Range<usize> {
    sample.first.into()..sample.ranges().end.into()
}
