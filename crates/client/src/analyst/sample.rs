//! Choosing a sample's ranges, and saying what is left of the reserved drivers. All of it comes from the log's state.

use std::cmp::Reverse;
use std::fmt;

use ledgerline_ledger::{Extent, Network, Snapshot, Stage};
use ledgerline_query::{Days, Frame, Question, Refusal, Sample, StudyFile};
use serde::Serialize;

use crate::Client;

const DAY_MS: u64 = 86_400_000;

pub(super) fn today(current: &Snapshot) -> u32 {
    (current.tip.moment.unix_ms() / DAY_MS) as u32
}

/// The study that a file asks for now. Its sample gets the ranges that can count most, and that no study which waits for review has
/// asked for. If the log would take none, it gets any, so that the log's reason is told.
pub fn framed(
    network: &Network,
    current: &Snapshot,
    StudyFile { heading, study }: StudyFile,
) -> Result<Question, Refusal> {
    let Some(frame) = heading.frame(today(current))?.filter(|_| study.is_study()) else { return Ok(study) };
    let Some(Sample { count, .. }) = frame.sample else { return Ok(study.framed(frame)) };
    let reach = |frame: &Frame| frame.reach_from(today(current));
    let (state, (_, own)) = (&current.state, current.state.unspent(reach(&frame)));
    let held = state.jobs().open().iter().filter(|job| job.stage == Stage::Held);
    let rivals = held.filter_map(|job| job.request.question.frame()).filter(|it| reach(it).meets(reach(&frame)));
    let rivals = Vec::from_iter(rivals.filter_map(|it| it.sample));
    let placed = |sample| Frame { sample: Some(sample), ..frame };
    let rank = |&sample: &Sample| {
        let rows: u64 = sample.ranges().map(|range| own[usize::from(range)].rows).sum();
        let is_refused = state.check_sample(network, current.tip.moment, placed(sample)).is_err();
        (is_refused, Reverse(rows), rivals.iter().any(|rival| rival.meets(sample)))
    };
    let best = (0..=Sample::RESERVED - count).map(|first| Sample { first, count }).min_by_key(rank);
    Ok(study.framed(placed(best.expect("a sample has no more ranges than are reserved"))))
}

impl Client {
    /// The study that a file asks for, [as the log now stands](framed).
    pub(super) async fn framed(&self, file: StudyFile) -> Result<Question, Refusal> {
        if file.heading.is_empty() {
            return Ok(file.study);
        }
        self.ready().await;
        framed(self.network(), &*self.catch_up().await, file)
    }
}

/// What a study's sample can count, and what it leaves to others.
#[derive(Clone, Debug, Serialize)]
pub struct Sampled {
    /// About how many in a hundred of its rows so far can count towards a figure's drivers.
    pub own_percent: u64,
    /// The other ranges that no sample has had on any of its days, and that no standing study is to have.
    pub ranges_left: Vec<u8>,
    #[serde(skip)]
    sample: Sample,
    #[serde(skip)]
    days: Days,
    /// About how much can count.
    #[serde(skip)]
    pub(super) own: Extent,
    /// No more uploads than this can.
    #[serde(skip)]
    pub(super) most_uploads: u64,
}

impl Sampled {
    /// `None` unless it has a sample, on a network that has editions and reserves drivers.
    pub fn of(network: &Network, current: &Snapshot, frame: Frame) -> Option<Self> {
        let (state, days) = (&current.state, frame.reach_from(today(current)));
        let sample = frame.sample.filter(|_| network.parameters().has_editions() && state.reserves_drivers(network))?;
        let (all, by_range) = state.unspent(days);
        let own = sample.ranges().fold(Extent::default(), |sum, range| sum + by_range[usize::from(range)]);
        let is_left = |&first: &u8| {
            let range = Sample { first, count: 1 };
            let is_claimed = state.claims().any(|(other, its)| other.meets(range) && its.meets(days));
            !range.meets(sample) && !is_claimed && by_range[usize::from(first)] == all
        };
        Some(Self {
            own_percent: (100 * own.rows).checked_div(all.rows * u64::from(sample.count)).unwrap_or(100),
            ranges_left: (0..Sample::RESERVED).filter(is_left).collect(),
            sample,
            days,
            own: share(own, 1),
            most_uploads: own.logbooks,
        })
    }
}

/// What so many ranges have of some data.
pub(super) fn share(all: Extent, ranges: u8) -> Extent {
    let part = |all: u64| all * u64::from(ranges) / u64::from(Sample::RANGES);
    Extent { rows: part(all.rows), logbooks: part(all.logbooks), ..all }
}

impl fmt::Display for Sampled {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { own_percent, ranges_left, sample, days, .. } = self;
        write!(
            f,
            "It uses up what {sample} save {days}, even if it is cancelled once it has begun: no later sample counts those uploads \
             towards a figure's drivers. It uses up nothing of the whole pool's. "
        )?;
        if *own_percent < 100 {
            write!(f, "Earlier jobs have used up some of them, and about {own_percent}% can count. ")?;
        }
        write!(
            f,
            "Of the {} reserved ranges, {} are then left whole for those days.",
            Sample::RESERVED,
            ranges_left.len()
        )
    }
}
