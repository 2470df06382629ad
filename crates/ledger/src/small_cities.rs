//! Small cities go weekly. Too few of their drivers upload in any one edition, so their rates are shown only in the first common edition
//! of each week, and count the drivers who are new since the weekly one before.
//!
//! An edition and its reprints are known here by their [`Version::since`], which no other edition has.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::SmallCities;

use crate::{Position, Version};

/// The cities that a majority of the member groups calls small.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SmallCityList {
    /// One more than that of the list which it replaces, so that none can be replayed.
    pub serial: u64,
    /// Their places among the cities.
    pub cities: BTreeSet<u32>,
    /// The length of a week.
    pub week_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Weeks {
    /// It may not be in force yet.
    pub latest: SmallCityList,
    /// The last weekly edition.
    pub last: Option<Position>,
    /// Each list, by the edition after which it came into force.
    lists: BTreeMap<Position, BTreeSet<u32>>,
    /// For each weekly edition, from where its small cities count.
    weekly: BTreeMap<Position, Position>,
    /// From where those of the next will, and when that was.
    began: (Position, u64),
}

impl Weeks {
    fn in_force(&self, since: Position) -> Option<&BTreeSet<u32>> {
        self.lists.range(..=since).next_back().map(|(_, cities)| cities).filter(|cities| !cities.is_empty())
    }

    /// A list changes only just after an edition that could show every city, so that no city's blocks overlap. While none is small, the
    /// `last` edition could.
    pub fn list(&mut self, list: SmallCityList, last: (Position, u64)) {
        self.latest = list;
        if self.in_force(last.0).is_none() || self.began.0 == last.0 {
            self.begin(last);
        }
    }

    fn begin(&mut self, after: (Position, u64)) {
        self.began = after;
        if self.lists.values().next_back() != Some(&self.latest.cities) {
            self.lists.insert(after.0, self.latest.cities.clone());
        }
    }

    /// Has the next weekly edition count only what is saved after some other. It is due no later for that.
    pub fn count_from(&mut self, edition: Position) {
        self.began.0 = edition;
    }

    pub fn note_common(&mut self, edition: Version, now_ms: u64) {
        let (since, week) = (edition.since.unwrap_or_default(), |ms: u64| ms.checked_div(self.latest.week_ms));
        if self.in_force(since).is_some() && (since == Position(0) || week(now_ms) > week(self.began.1)) {
            self.weekly.insert(since, self.began.0);
            self.last = Some(edition.position);
            self.begin((edition.position, now_ms));
        }
    }

    /// The cities that are small in an edition, if any are; and, if it is weekly, from where they count.
    pub fn of(&self, since: Position, is_common: bool) -> Option<(SmallCities, Option<Position>)> {
        let cities = self.in_force(since)?.iter().map(|&city| city as usize).collect();
        let weekly = self.weekly.get(&since).copied().filter(|_| is_common);
        Some((SmallCities { cities, others_since: weekly.map(|_| since.0) }, weekly))
    }
}
