//! Saved trips that a file no longer has, such as declined offers that an earlier reading took for work. Only a withdrawal undoes them.

use std::collections::{HashMap, HashSet};

use chrono::{DateTime, NaiveDateTime};
use ledgerline_ledger::Position;

use super::sifting::{DAY_S, Sent};
use super::tag::{Tag, Work};

/// Their starts, in order. A trip that is read in another way keeps its start or its end.
pub(super) fn missing(saved: &HashMap<Tag, Position>, file: &[Sent]) -> Vec<NaiveDateTime> {
    let shares = |of: fn(Work) -> i64| {
        let in_file = HashSet::<_>::from_iter(file.iter().map(|it| (Work(&it.tag).platform(), of(Work(&it.tag)))));
        move |tag: &Tag| in_file.contains(&(Work(tag).platform(), of(Work(tag))))
    };
    let (start, end, day) = (shares(|it| it.start()), shares(|it| it.end()), shares(|it| it.start() / DAY_S));
    let (kept, others): (Vec<_>, Vec<_>) = saved.iter().partition(|(tag, _)| start(tag) || end(tag));
    let resent = HashSet::<_>::from_iter(kept.into_iter().map(|(_, place)| place));
    let lacked = others.into_iter().filter(|(tag, place)| day(tag) && resent.contains(place));
    let mut starts = Vec::from_iter(lacked.filter_map(|(tag, _)| DateTime::from_timestamp(Work(tag).start(), 0)));
    starts.sort();
    starts.iter().map(DateTime::naive_utc).collect()
}
