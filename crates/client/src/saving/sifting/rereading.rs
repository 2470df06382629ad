//! A file that may be a saved one, read or written anew. Several things may have been corrected at once, so that one trip
//! shows little by itself. It counts that most of them show the same.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::iter::once;

use chrono::{DateTime, Datelike};

use super::{DAY_S, NO_CHANCE, Sent};
use crate::saving::tag::Work;

const ROUND_S: i64 = 5 * 60;

type Key = [i64; 4];

/// What a new trip may have in common with a saved one.
#[derive(Clone, Copy)]
enum Likeness {
    /// Other answers about its row give that start. They may give any length and amounts too.
    Answers,
    /// They give that end. Notes with an end and a length have another start for each answer about the length.
    End,
    /// The time on a clock of twelve hours, where the date is only the driver's word.
    Dial,
    /// That time, the length and the amounts.
    Routine,
    /// That time, the numbers of the date in any order, and the length or the amounts.
    OneFigure,
    /// All but the order of those numbers.
    BothFigures,
    /// That time, the day and the month of another year, and the length or the amounts.
    OtherYear,
}

impl Likeness {
    fn keys(self, work: Work) -> Vec<Key> {
        let dial = work.start() % (DAY_S / 2);
        match self {
            Self::Answers => once([work.start(), 0, 0, 0]).chain(work.instant().map(|it| [0, it, 0, 0])).collect(),
            Self::End => vec![[work.end(), 0, 0, 0]],
            Self::OtherYear => {
                let date = DateTime::from_timestamp(work.start(), 0).unwrap_or_default();
                vec![[dial, date.month().into(), date.day().into(), 0]]
            }
            Self::Dial => vec![[dial, 0, 0, 0]],
            Self::Routine => vec![[dial, work.span(), u16::from_le_bytes(work.amounts()).into(), 0]],
            Self::OneFigure | Self::BothFigures => {
                let date = DateTime::from_timestamp(work.start(), 0).unwrap_or_default();
                let mut key = [dial, (date.year() % 100).into(), date.month().into(), date.day().into()];
                key[1..].sort_unstable();
                vec![key]
            }
        }
    }

    /// The keys of the saved trips that a new one may be.
    fn sought(self, sent: &Sent) -> Vec<Key> {
        let work = Work(&sent.tag);
        let mut keys = self.keys(work);
        if let (Self::Answers, Some(traits)) = (self, sent.traits) {
            for column in once(&0).chain(&traits.other_starts) {
                keys.extend(once(&0).chain(&traits.rereadings).map(|by| [work.start() + column + by, 0, 0, 0]));
            }
        }
        if let (Self::End, Some(traits)) = (self, sent.traits) {
            keys.extend(traits.rereadings.iter().map(|by| [work.end() + by, 0, 0, 0]));
        }
        keys
    }

    /// Whether it holds between two trips with one key.
    fn holds(self, sent: &Sent, other: Work) -> bool {
        let work = Work(&sent.tag);
        let may_share_app = work.platform() == other.platform() || work.is_told() || other.is_told();
        let is_imported = work.is_export() || other.is_export();
        let figures = [work.span() == other.span(), work.amounts() == other.amounts()];
        let apart = other.start() - work.start();
        match self {
            Self::Answers | Self::Dial => may_share_app && is_imported,
            Self::End | Self::Routine => may_share_app && sent.is_typed(),
            Self::OtherYear => may_share_app && sent.is_typed() && figures.contains(&true) && apart.abs() > DAY_S,
            Self::OneFigure => figures.contains(&true) && (sent.is_typed() || apart == 0 && is_imported),
            Self::BothFigures => {
                may_share_app && figures == [true; 2] && apart != 0 && (sent.is_typed() || apart % DAY_S == 0)
            }
        }
    }

    /// The trips that have it, each with its twin's place. A few may by chance, so they must be most of the new trips, or most of
    /// what the file lacks of the uploads that have them.
    fn find<P: Copy + Ord + Hash>(self, unsaved: &[&Sent], others: &[(Work, P)]) -> Vec<(usize, P)> {
        let mut by_key = HashMap::<_, Vec<_>>::new();
        for other in others {
            self.keys(other.0).into_iter().for_each(|key| by_key.entry(key).or_default().push(other));
        }
        let twin = |sent: &Sent| {
            let twins = self.sought(sent).into_iter().filter_map(|key| by_key.get(&key)).flatten();
            twins.filter(|it| self.holds(sent, it.0)).map(|it| it.1).min()
        };
        let found = Vec::from_iter(unsaved.iter().filter_map(|it| Some((it.index, twin(it)?))));
        let uploads = HashSet::<_>::from_iter(found.iter().map(|it| it.1));
        let lacked = others.iter().filter(|(_, place)| uploads.contains(place)).count();
        let are_enough = match self {
            Self::Answers | Self::End | Self::BothFigures | Self::OtherYear => true,
            Self::Routine | Self::OneFigure => found.len().min(lacked) >= NO_CHANCE,
            Self::Dial => {
                let is_odd = |it: &&&Sent| Work(&it.tag).start() % ROUND_S != 0 && twin(it).is_some();
                share_hours(found.len().min(lacked), unsaved.iter().filter(is_odd).count(), [lacked, unsaved.len()])
            }
        };
        if are_enough && 2 * found.len() > lacked.min(unsaved.len()) { found } else { Vec::new() }
    }
}

/// Whether two lists of trips share more times of day than two days would. Those may well share half, if none is `odd` and all round.
fn share_hours(shared: usize, odd: usize, [one, other]: [usize; 2]) -> bool {
    let is_whole = shared == one.min(other);
    let quarters = if is_whole || odd > 0 { 2 } else { 3 };
    4 * shared > quarters * one.max(other) || is_whole && odd >= NO_CHANCE
}

/// The trips of such a file, each with the place of the saved one that it may be.
pub(super) fn reread<P: Copy + Ord + Hash>(unsaved: &[&Sent], others: &[(Work, P)]) -> Vec<(usize, P)> {
    if unsaved.is_empty() {
        return Vec::new();
    }
    // Among all of a driver's trips, some has nearly any time of day. So each upload is taken by itself.
    let mut uploads = BTreeMap::<_, Vec<_>>::new();
    if unsaved.iter().any(|sent| sent.traits.is_some_and(|it| it.is_day_told)) {
        others.iter().for_each(|other| uploads.entry(other.1).or_default().push(*other));
    }
    let mut found = Vec::from_iter(uploads.values().flat_map(|upload| Likeness::Dial.find(unsaved, upload)));
    use Likeness::*;
    for likeness in [Routine, OneFigure, OtherYear, End, Answers, BothFigures] {
        found.extend(likeness.find(unsaved, others));
    }
    found
}
