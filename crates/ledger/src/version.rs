//! Versions. Two of them can be subtracted, so they differ by the uploads of several drivers or of none.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::{Extent, Position};

/// A state of the data: exactly the batches whose position is at most this one, less what is [excluded](crate::Exclusions).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    /// The position at which it was made.
    pub position: Position,
    /// Its size, over all partitions.
    pub extent: Extent,
}

/// The versions that have been made, and how near the next one is.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Versions {
    /// The last of each run of versions that have the same batches, by the position of the first. So they grow with the data,
    /// and not with the jobs.
    runs: BTreeMap<Position, Version>,
    /// Who has contributed since the last version. It stops growing at the gap.
    contributors: BTreeSet<PublicKey>,
    /// One that is under the sums test, with those who had contributed towards it. It cannot be named.
    provisional: Option<(Version, BTreeSet<PublicKey>)>,
}

impl Versions {
    pub fn get(&self, position: Position) -> Option<Version> {
        let (_, last) = self.runs.range(..=position).next_back()?;
        (position <= last.position).then_some(Version { position, ..*last })
    }

    pub fn last(&self) -> Option<Version> {
        self.runs.values().next_back().copied()
    }

    pub fn contributors(&self) -> usize {
        self.contributors.len()
    }

    pub fn note_contributors(&mut self, drivers: &[PublicKey], gap: usize) {
        for &driver in drivers {
            if self.contributors.len() < gap {
                self.contributors.insert(driver);
            }
        }
    }

    /// Whether one may be made now: not if its difference from the last would be the work of a few drivers.
    pub fn may_make(&self, gap: usize) -> bool {
        (self.runs.is_empty() && self.provisional.is_none()) || !(1..gap).contains(&self.contributors.len())
    }

    pub fn make(&mut self, version: Version) {
        let alike = self.runs.last_key_value().filter(|(_, last)| last.extent == version.extent);
        self.runs.insert(alike.map_or(version.position, |(&first, _)| first), version);
        self.contributors.clear();
    }

    pub fn make_provisional(&mut self, version: Version) {
        self.provisional = Some((version, std::mem::take(&mut self.contributors)));
    }

    pub fn confirm_provisional(&mut self) {
        if let Some((version, _)) = self.provisional.take().filter(|it| self.get(it.0.position).is_none()) {
            self.runs.insert(version.position, version);
        }
    }

    /// Its contributors count towards the next version again, so a test that fails keeps no other job waiting.
    pub fn forget_provisional(&mut self) {
        if let Some((version, contributors)) = self.provisional.take()
            && self.last().is_none_or(|last| last.position <= version.position)
        {
            self.contributors.extend(contributors);
        }
    }
}
