//! New trips that may be saved ones whose start has been corrected.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::Hash;

use chrono::{DateTime, Datelike};

use super::{DAY_S, NO_CHANCE, Sent};
use crate::saving::tag::Work;

/// So many that are alike, at one time of day, are a habit.
const ROUTINE: usize = 3;

/// What a correction may leave of a start.
#[derive(Clone, Copy)]
enum Kept {
    /// The hour and the minute on a clock of twelve hours.
    Dial,
    TimeOfDay,
    /// The minute and the second, which no other offset changes.
    Minute,
    Date,
    AllButTheYear,
    Nothing,
}

impl Kept {
    fn of(self, work: Work) -> i64 {
        let date = DateTime::from_timestamp(work.start(), 0).unwrap_or_default();
        match self {
            Self::Dial => work.start() % (DAY_S / 2),
            Self::TimeOfDay => work.start() % DAY_S,
            Self::Minute => work.start() % 1800,
            Self::Date => work.start() / DAY_S,
            Self::AllButTheYear => i64::from(32 * date.month() + date.day()) * DAY_S + work.start() % DAY_S,
            Self::Nothing => 0,
        }
    }
}

/// The trips that look like a saved one with its start corrected, each with that one's place. The less of the start that is
/// kept, the nearer a driver's note must be. Otherwise the file must have other trips of that upload, or several must have moved.
pub(super) fn moved<P: Copy + Ord + Hash>(
    unsaved: &[&Sent],
    others: &[(Work, P)],
    resent: &HashSet<P>,
) -> HashMap<usize, P> {
    let mut found = HashMap::new();
    for kept in [Kept::Nothing, Kept::Minute, Kept::Date, Kept::TimeOfDay, Kept::Dial, Kept::AllButTheYear] {
        let key = |it: Work| (it.platform(), it.amounts(), it.span(), kept.of(it));
        let mut alike = HashMap::<_, (Vec<_>, Vec<_>)>::new();
        unsaved.iter().for_each(|sent| alike.entry(key(Work(&sent.tag))).or_default().0.push(sent));
        for other in others.iter().take_while(|_| !unsaved.is_empty()) {
            alike.entry(key(other.0)).and_modify(|it| it.1.push(other));
        }
        let pairs = alike.values().filter(|(new, old)| new.len() == 1 && old.len() == 1);
        let pairs = Vec::from_iter(pairs.map(|(new, old)| [Work(&new[0].tag).start(), old[0].0.start()]));
        let (are_rezoned, pairs) = (are_rezoned(&pairs), pairs.len());
        for (new, old) in alike.values().filter(|(_, old)| !old.is_empty()) {
            let [starts, saved]: [BTreeSet<_>; 2] =
                [new.iter().map(|it| Work(&it.tag).start()).collect(), old.iter().map(|it| it.0.start()).collect()];
            let shift = shift(&starts, &saved, new[0].is_typed());
            let (is_pair, are_no_more) = (new.len() == 1 && old.len() == 1, new.len() <= old.len());
            // Notes that tell of some saved trips again, at about their times, have not moved.
            let span = old[0].0.span();
            let are_apart = starts.iter().all(|it| saved.range(it - span / 2..=it + span / 2).next().is_none());
            for sent in new {
                let (start, is_typed) = (Work(&sent.tag).start(), sent.is_typed());
                let is_noted_within = |days: i64| is_typed && (start - old[0].0.start()).abs() <= days * DAY_S;
                let is_moved = is_pair && resent.contains(&old[0].1)
                    || shift.is_some_and(|it| saved.contains(&(start - it)))
                    || match kept {
                        Kept::Nothing => {
                            let is_other_half = [-1, 1].iter().any(|it| saved.contains(&(start + it * DAY_S / 2)));
                            is_pair && is_noted_within(1) || is_typed && is_other_half
                        }
                        Kept::Minute => is_pair && !is_typed && are_rezoned,
                        Kept::Date if is_typed => is_pair || are_no_more && are_apart,
                        Kept::Date => is_pair && pairs > 1,
                        Kept::TimeOfDay if is_typed => are_no_more && old.len() < ROUTINE,
                        // A program that writes Ledgerline's columns may well repeat a day.
                        Kept::TimeOfDay => is_pair && pairs >= NO_CHANCE && sent.traits.is_some(),
                        Kept::Dial => is_pair && is_noted_within(7),
                        Kept::AllButTheYear => is_typed,
                    };
                found.extend(is_moved.then_some((sent.index, old[0].1)));
            }
        }
    }
    found
}

/// Whether a program's starts, each beside a saved one in the same minute of another hour, are hardly so by a timetable.
/// They are timed to the second, or several have moved by under a day.
fn are_rezoned(pairs: &[[i64; 2]]) -> bool {
    2 * pairs.iter().filter(|[new, _]| new % 60 != 0).count() > pairs.len()
        || pairs.iter().filter(|[new, old]| (1..DAY_S).contains(&(new - old).abs())).count() > 1
}

/// The seconds, under a day's, by which all the starts of the smaller set have moved. Those of notes must be several. A program
/// may write equal trips at even steps, so its starts must all have moved by twelve hours.
fn shift(new: &BTreeSet<i64>, old: &BTreeSet<i64>, are_typed: bool) -> Option<i64> {
    let (few, many, sign) = if old.len() <= new.len() { (old, new, 1) } else { (new, old, -1) };
    let first = few.first()?;
    let may_be = |by: &i64| are_typed && few.len() > 1 || by.abs() == DAY_S / 2 && few.len() == many.len();
    let mut shifts = many.range(first - DAY_S + 1..first + DAY_S).map(|it| it - first).filter(may_be);
    shifts.find(|by| few.iter().rev().all(|it| many.contains(&(it + by)))).map(|by| sign * by)
}
