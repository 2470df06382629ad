//! Versions. Two of them can be subtracted, so they differ by the uploads of several drivers or of none.
//!
//! Where the charter [has editions](Parameters::has_editions), every version is one, or a *reprint* of one: the same trips at a
//! later position. An edition is *common*, and any standard question may run on it, or it is one approved job's alone.
//! `docs/design/privacy.md` says what that guarantees.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::contributors::{Contributor, Contributors};
use crate::present::Present;
use crate::{Extent, Parameters, Position};

/// How many approved jobs may have an edition each, in half the time between two common ones.
const MOST_APPROVED: usize = 12;

/// A version that has given an answer stays in the state for good. Where there are no editions to pace them, a day's worth may be made at
/// once, and then one in this time. The jobs that wait for one all get the same.
const PACE_MS: u64 = 60_000;
const DAY_MS: u64 = 86_400_000;

/// A state of the data: exactly the batches whose position is at most this one, less what is [excluded](crate::Exclusions).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    /// The position at which it was made.
    pub position: Position,
    /// Its size, over all partitions.
    pub extent: Extent,
    /// If it is an edition, the position of the one before, or zero. Only drivers with later trips count towards a cell's ten.
    pub since: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Edition {
    version: Version,
    made_ms: u64,
    is_common: bool,
}

/// The jobs that wait for a version.
#[derive(Clone, Copy)]
pub(crate) struct Queue {
    pub has_standard: bool,
    pub approved: usize,
}

/// What the waiting jobs can be given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Issue {
    /// For all of them, where there are no editions.
    Version,
    /// For the standard ones.
    Reprint,
    /// Likewise.
    Common,
    /// For the oldest of the approved ones.
    Own,
}

/// The versions that have been made, and how near the next one is.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Versions {
    /// Of those that can be named, the last of each run that have the same batches, by the position of the first. So they grow
    /// with the data, and not with the jobs.
    runs: BTreeMap<Position, Version>,
    /// The runs of which nothing has been opened. No answer rests on them, and they cost nobody's budget.
    idle: BTreeSet<Position>,
    /// Some of those who have contributed since the last version, and count towards the next.
    pub contributors: Contributors,
    /// Whether anybody has, though they may not count.
    has_grown: bool,
    /// When anybody last did.
    pub contributed_ms: u64,
    last_edition: Option<Edition>,
    /// When the last common edition was made.
    pub common_ms: Option<u64>,
    /// When the versions so far would all have been made, at their pace.
    paced_ms: u64,
}

impl Versions {
    pub fn get(&self, position: Position) -> Option<Version> {
        let (_, last) = self.runs.range(..=position).next_back()?;
        (position <= last.position).then_some(Version { position, ..*last })
    }

    /// The last that can be named.
    pub fn last(&self) -> Option<Version> {
        self.runs.values().next_back().copied()
    }

    /// The position of the last edition of either kind, and when it was made.
    pub fn last_made(&self) -> (Position, u64) {
        self.last_edition.map(|last| (last.version.position, last.made_ms)).unwrap_or_default()
    }

    /// The last edition that may have been an approved job's, as far as the common ones that are remembered tell. Its extent may be too small.
    pub fn last_uncommon(&self) -> Version {
        let (mut position, _) = self.last_made();
        while let Some(since) = self.get(position).and_then(|common| common.since).filter(|&it| it < position) {
            position = since;
        }
        self.at_least(position)
    }

    /// A version that cannot be named, with the extent of the last one before it that can.
    pub fn at_least(&self, position: Position) -> Version {
        let before = self.runs.range(..position).next_back().map(|(_, version)| version.extent);
        Version { position, extent: before.unwrap_or_default(), since: None }
    }

    fn run_of(&self, position: Position) -> Option<Position> {
        self.runs.range(..=position).next_back().map(|(&first, _)| first)
    }

    /// Lets a version be named for good.
    pub fn keep(&mut self, position: Position) {
        self.run_of(position).map(|run| self.idle.remove(&run));
    }

    /// Forgets the idle runs that hold none of the `wanted` versions, if the last run has just begun.
    pub fn tidy(&mut self, made: Position, wanted: impl Iterator<Item = Position>) {
        if self.idle.contains(&made) {
            let wanted = BTreeSet::from_iter(wanted.chain([made]).filter_map(|position| self.run_of(position)));
            self.idle.extract_if(.., |run| !wanted.contains(run)).for_each(|run| _ = self.runs.remove(&run));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.last_edition.is_none()
    }

    pub fn note_contributors(&mut self, drivers: &[Contributor], present: &Present) {
        if !drivers.is_empty() {
            (self.contributed_ms, self.has_grown) = (present.time_ms, true);
        }
        self.contributors.note(drivers, present);
    }

    /// How many more drivers must contribute, lest the next version differ from the last by the work of a few.
    pub fn lacking(&self, parameters: &Parameters) -> usize {
        let is_free = self.is_empty() || (self.contributors.is_empty() && !parameters.has_editions());
        if is_free { 0 } else { self.contributors.lacking(parameters) }
    }

    /// What may be made now. `excluded` is the position at which the last exclusion took effect.
    pub fn issue(&self, queue: Queue, excluded: Position, parameters: &Parameters, now_ms: u64) -> Option<Issue> {
        let is_unchanged = |last: Edition| last.is_common && !self.has_grown && excluded <= last.version.position;
        let issue = match self.last_edition {
            _ if !queue.has_standard && queue.approved == 0 => return None,
            Some(last) if queue.has_standard && is_unchanged(last) => return Some(Issue::Reprint),
            _ if !parameters.has_editions() && self.paced_ms > now_ms.saturating_add(DAY_MS) => return None,
            _ if !parameters.has_editions() => Issue::Version,
            _ => Some(self.turn(queue, parameters, now_ms)).filter(|&(_, due_ms)| due_ms <= now_ms)?.0,
        };
        (self.lacking(parameters) == 0).then_some(issue)
    }

    /// Which kind of edition comes next, and when. Neither kind can keep the other waiting, or leave it few new trips.
    fn turn(&self, queue: Queue, parameters: &Parameters, now_ms: u64) -> (Issue, u64) {
        let half_ms = parameters.edition_ms / 2;
        let Some(last) = self.last_edition else {
            return (if queue.has_standard { Issue::Common } else { Issue::Own }, 0);
        };
        let is_recent = self.common_ms.is_some_and(|common_ms| now_ms < common_ms.saturating_add(half_ms));
        if queue.approved > 0 && (last.is_common || is_recent || !queue.has_standard) {
            return (Issue::Own, last.made_ms.saturating_add(step_ms(queue, parameters)));
        }
        (Issue::Common, self.common_due_ms(last.made_ms, parameters))
    }

    /// Whether the last edition is so old that an approved job which still lacks drivers must let a common one go first.
    pub fn is_overdue(&self, parameters: &Parameters, now_ms: u64) -> bool {
        let patience_ms = parameters.edition_ms.saturating_add(DAY_MS / 4);
        self.last_edition.is_some_and(|last| now_ms >= last.made_ms.saturating_add(patience_ms))
    }

    /// Whether the next edition is an approved job's.
    pub fn is_own_next(&self, queue: Queue, parameters: &Parameters, now_ms: u64) -> bool {
        queue.approved > 0 && self.turn(queue, parameters, now_ms).0 == Issue::Own
    }

    /// When a common edition is due, if the last of any kind is made at some time.
    fn common_due_ms(&self, last_ms: u64, parameters: &Parameters) -> u64 {
        let after_common = self.common_ms.map_or(0, |common_ms| common_ms.saturating_add(parameters.edition_ms));
        after_common.max(last_ms.saturating_add(parameters.edition_ms / 2))
    }

    /// About when a waiting job's edition is due: a standard one's, or that of an approved one with so many ahead of it.
    pub fn due_ms(&self, queue: Queue, ahead: Option<usize>, parameters: &Parameters, now_ms: u64) -> u64 {
        if !parameters.has_editions() {
            return self.paced_ms.saturating_sub(DAY_MS);
        }
        let steps = |count: usize| step_ms(queue, parameters).saturating_mul(count as u64);
        match (self.turn(queue, parameters, now_ms), ahead) {
            ((Issue::Own, due_ms), None) => self.common_due_ms(due_ms, parameters),
            ((Issue::Own, due_ms), Some(ahead)) => due_ms.saturating_add(steps(ahead)),
            ((_, due_ms), ahead) => due_ms.saturating_add(steps(ahead.map_or(0, |ahead| ahead + 1))),
        }
    }

    /// Goes on as if an edition that nobody can name had been made of the `present` state of the data.
    pub fn assume_edition(&mut self, present: Version) {
        if self.has_grown {
            self.make(Issue::Own, present, self.last_made().1);
        }
    }

    /// Makes a version of the `present` state of the data.
    pub fn make(&mut self, issue: Issue, present: Version, now_ms: u64) -> Version {
        let since = match issue {
            Issue::Version => None,
            Issue::Reprint => self.last_edition.and_then(|last| last.version.since),
            Issue::Common | Issue::Own => Some(self.last_edition.map_or(Position(0), |last| last.version.position)),
        };
        let version = Version { since, ..present };
        if let Issue::Common | Issue::Own = issue {
            self.last_edition = Some(Edition { version, made_ms: now_ms, is_common: issue == Issue::Common });
        }
        if issue == Issue::Common {
            self.common_ms = Some(now_ms);
        }
        if issue != Issue::Own {
            let alike =
                self.runs.last_key_value().filter(|(_, last)| (last.extent, last.since) == (version.extent, since));
            if self.runs.insert(alike.map_or(version.position, |(&first, _)| first), version).is_none() {
                self.paced_ms = self.paced_ms.max(now_ms).saturating_add(PACE_MS);
                self.idle.insert(version.position);
            }
        }
        (self.contributors, self.has_grown) = Default::default();
        version
    }
}

/// The time from one edition to an approved job's.
fn step_ms(queue: Queue, parameters: &Parameters) -> u64 {
    parameters.edition_ms / 2 / queue.approved.clamp(1, MOST_APPROVED) as u64
}
