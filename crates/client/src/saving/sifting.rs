//! Which of a file's trips are new, by their [tags](super::tag) and those that the driver has saved.

mod fractions;
mod moving;
mod rereading;
mod stacking;
mod twins;

use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use chrono::{DateTime, Datelike, Timelike, Weekday};
use ledgerline_query::{Traits, Trip};
use ledgerline_sharing::Seed;

pub(super) use self::fractions::with_former_tags;
use self::moving::moved;
use self::rereading::reread;
use self::stacking::stack;
use self::twins::twins;
use super::tag::{Tag, Work};

pub(super) const DAY_S: i64 = 86_400;
/// No two trips that start further apart can overlap: it is more than a span, or than the difference of two offsets.
const REACH_S: i64 = 2 * DAY_S;
/// How far off a time in a driver's notes may be.
const ROUNDING_S: i64 = 5 * 60;
/// So many trips do not come again by chance, each at its time of day and with its figures.
const NO_CHANCE: usize = 3;

/// What to do with a trip that differs from every saved one, and yet may be the same work as one of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Overlaps {
    /// There is no driver to ask. Trips in Ledgerline's own columns are the same only if equal, and others are left out.
    #[default]
    Unattended,
    /// Save nothing, and say which trips are in doubt.
    Ask,
    /// The driver says that the trips at these indices are other work. The rest of those in doubt are left out.
    Others(HashSet<usize>),
}

/// One trip of a file.
#[derive(Clone, Copy)]
pub(super) struct Sent<'a> {
    pub index: usize,
    /// As the file has it.
    pub trip: &'a Trip,
    pub tag: Tag,
    /// The first two releases hashed a start with its fraction of a second.
    pub former_tag: Option<Tag>,
    pub traits: Option<&'a Traits>,
}

impl Sent<'_> {
    fn identities(&self) -> impl Iterator<Item = Tag> {
        std::iter::once(&self.tag).chain(&self.former_tag).map(|tag| Work(tag).identity())
    }

    fn is_typed(&self) -> bool {
        self.traits.is_some_and(|it| it.is_typed)
    }

    /// Its length before it shared any with the other trips of its file.
    fn whole_s(&self) -> u32 {
        self.trip.duration_s + self.traits.and_then(|it| it.shared_s).unwrap_or(0)
    }
}

/// What is to become of a trip. `P` is the place of a saved one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing<P> {
    New,
    /// It is new, and keeps so many seconds of its whole length, beside what is saved.
    Shortened(u32),
    Saved(P),
    /// It differs from that one, but would count the same work again.
    Rival(P),
    /// Only the driver knows whether it would.
    Doubtful(P),
    /// It is other work, which overlaps that one. If the driver says that they drove both at once, it keeps so many seconds.
    Beside(P, Option<u32>),
    /// They have said so, and it would keep too little.
    Within(P),
}

impl<P> Standing<P> {
    pub fn place(self) -> Option<P> {
        match self {
            Self::New | Self::Shortened(_) => None,
            Self::Saved(at) | Self::Rival(at) | Self::Doubtful(at) | Self::Beside(at, _) | Self::Within(at) => Some(at),
        }
    }
}

/// The standing of each of one file's trips. A saved trip that the file repeats is nobody's rival: the file itself says
/// that its other trips are other work, however they overlap. So it makes no difference in how many uploads a file is sent.
/// `above` has the tags of the file's earlier contributions, and `key` made them all.
pub(super) fn sift<P: Copy + Ord + Hash>(
    key: &Seed,
    saved: &HashMap<Tag, P>,
    above: &HashSet<Tag>,
    file: &[Sent],
    overlaps: &Overlaps,
) -> Vec<Standing<P>> {
    let is_attended = *overlaps != Overlaps::Unattended;
    let in_file = HashSet::<_>::from_iter(file.iter().flat_map(Sent::identities));
    let all = saved.iter().map(|(tag, &place)| (Work(tag), place));
    let (repeated, mut others): (Vec<_>, Vec<_>) =
        all.partition(|(work, _)| in_file.contains(&work.identity()) || above.contains(work.0));
    let repeated = HashMap::<_, _>::from_iter(repeated.into_iter().map(|(work, place)| (work.identity(), place)));
    let place_of = |sent: &Sent| sent.identities().find_map(|it| repeated.get(&it).copied());
    if !is_attended && file.iter().all(|it| Work(&it.tag).is_plain()) {
        others.retain(|(other, _)| !other.is_plain());
    }
    others.sort_by_key(|(other, _)| other.start());
    // The trips that the driver vouches for are signs against the rest, even once they are saved.
    let is_vouched = |sent: &Sent| matches!(overlaps, Overlaps::Others(told) if told.contains(&sent.index));
    let unsaved = Vec::from_iter(file.iter().filter(|it| is_attended && (is_vouched(it) || place_of(it).is_none())));
    let mut corrected = HashMap::<_, _>::from_iter(twins(key, &unsaved, &others));
    corrected.extend(moved(&unsaved, &others, &repeated.values().copied().collect()));
    corrected.extend(reread(&unsaved, &others));
    let is_loose = is_attended || others.iter().any(|(other, _)| other.is_export());

    let standing = |sent: &Sent| {
        let work = Work(&sent.tag);
        if let Some(place) = place_of(sent) {
            return Standing::Saved(place);
        }
        let reach = if is_loose || work.is_export() { REACH_S } else { 0 };
        let later = others[others.partition_point(|(other, _)| other.start() < work.start() - reach)..].iter();
        let near = later.take_while(|(other, _)| other.start() <= work.start() + reach);
        let closest = near.filter_map(|&(other, place)| against(sent, other, place, is_attended)).min();
        match (closest.or(corrected.get(&sent.index).copied().map(Standing::Doubtful)), overlaps) {
            _ if is_vouched(sent) => Standing::New,
            (Some(Standing::Doubtful(place)), Overlaps::Others(_) | Overlaps::Unattended) => Standing::Rival(place),
            (standing, _) => standing.unwrap_or(Standing::New),
        }
    };
    let mut standings = Vec::from_iter(file.iter().map(standing));
    if is_attended {
        stack(saved, file, &mut standings);
    }
    standings
}

/// How a trip stands to one saved trip, unless the two are plainly different work.
fn against<P>(sent: &Sent, other: Work, place: P, is_attended: bool) -> Option<Standing<P>> {
    let work = Work(&sent.tag);
    let has_same_amounts = work.amounts() == other.amounts();
    let starts_together = work.instant() == other.instant() || work.start() == other.start();
    let is_alike_at_once = is_attended && has_same_amounts && starts_alike(work, other);
    let (may_be_it, is_it) = if work.platform() != other.platform() {
        // A driver can work for two at once. It is surely one trip only if its app was their word, and not the file's.
        let is_retold = has_same_amounts && starts_together && (work.is_told() || other.is_told());
        (is_retold || is_alike_at_once, is_retold)
    } else if !work.is_export() && !other.is_export() {
        let instants = work.instant().zip(other.instant());
        let is_at_once = instants.map_or(work.start() == other.start(), |(a, b)| a == b);
        let is_equal = instants.is_none() && work.digest() == other.digest();
        let is_it = is_at_once && (has_same_amounts || work.span() == other.span());
        let is_rezoned = is_attended && work.start() == other.start() && starts_alike(work, other);
        (is_at_once && (is_attended || is_equal) || is_alike_at_once || is_rezoned, is_it)
    } else {
        let shared = work.end().min(other.end()) - work.start().max(other.start());
        // Two merged trips can have a leg in common, though it is a small part of either. It ends within both, so the
        // later one must have dropped something off before the earlier one ends.
        let later = if work.start() > other.start() { work } else { other };
        let legs = [work.leg_minutes(), other.leg_minutes()];
        let may_share_a_leg = !legs.contains(&0) && shared > 60 * (later.leg_minutes() - 1);
        // Trips that follow each other may overlap a little, by rounding or because one was accepted during the other.
        let overlaps = 2 * shared > work.span().min(other.span());
        let is_reread = sent.traits.is_some_and(|it| it.other_starts.contains(&(other.start() - work.start())));
        let ends_together = work.end() == other.end();
        // Notes have round amounts, which a second order may well share.
        let is_apart = sent.is_typed() && (work.start() - other.start()).abs() >= ROUNDING_S;
        let signs = [has_same_amounts, is_reread, ends_together].into_iter().filter(|&it| it).count();
        // A merged trip's amounts say nothing of any one leg.
        let is_alike = signs >= 2 || has_same_amounts && !is_apart || legs != [0, 0];
        // Two orders are often accepted at once.
        let may_be_stacked = sent.is_typed() && !has_same_amounts && work.span() != other.span();
        (starts_together || overlaps || may_share_a_leg || is_reread, starts_together && !may_be_stacked || is_alike)
    };
    may_be_it.then_some(if is_it { Standing::Rival(place) } else { Standing::Doubtful(place) })
}

/// Whether two starts differ in no more than their seconds or their offset. On November's first Sunday the clock shows 1:30 twice.
fn starts_alike(work: Work, other: Work) -> bool {
    let apart = work.instant().zip(other.instant()).map(|(a, b)| (a - b).abs());
    let clock = DateTime::from_timestamp(work.start(), 0).unwrap_or_default();
    let is_that_night = clock.month() == 11 && clock.day() <= 7 && clock.weekday() == Weekday::Sun;
    let is_shown_twice = apart == Some(3600) && is_that_night && clock.hour() == 1;
    (work.start() - other.start()).abs() < 60 && !is_shown_twice || apart.is_some_and(|it| it < 60)
}

#[cfg(test)]
mod tests;
