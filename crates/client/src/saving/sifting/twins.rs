//! New trips that are saved ones in all but their start. A file whose date or hour is corrected is also the file of a driver who
//! did the same trip again, so only they can tell.

use std::collections::HashMap;

use ledgerline_query::{Timestamp, Trip};
use ledgerline_sharing::Seed;

use super::{DAY_S, Sent};
use crate::saving::tag::{Work, digest};

/// Each takes a hash, so a trip is held to so many of its like on either side of it.
const MOST_TRIED: usize = 32;

/// Each with its twin's place. `others` are in order of time. Nobody corrects the times that an app has recorded.
pub(super) fn twins<P: Copy>(key: &Seed, unsaved: &[&Sent], others: &[(Work, P)]) -> Vec<(usize, P)> {
    let outline = |work: Work| (work.platform(), work.amounts(), work.span());
    let mut alike = HashMap::<_, Vec<_>>::new();
    for other in others.iter().take_while(|_| !unsaved.is_empty()) {
        alike.entry(outline(other.0)).or_default().push(other);
    }
    let (mut likely, mut possible) = (Vec::new(), Vec::new());
    for sent in unsaved.iter().filter(|sent| sent.traits.is_none_or(|it| it.is_typed || it.is_own)) {
        let work = Work(&sent.tag);
        let Some(all) = alike.get(&outline(work)) else { continue };
        let at = all.partition_point(|it| it.0.start() < work.start());
        let near = &all[at.saturating_sub(MOST_TRIED)..all.len().min(at + MOST_TRIED)];
        let mut twins = near.iter().filter(|it| is_twin(key, sent, it.0)).peekable();
        possible.extend(twins.peek().map(|it| (sent.index, it.1)));
        // Notes have round figures, which come again by chance. A correction keeps the day, or else the minute.
        let keeps_a_part = |moved: i64| !sent.is_typed() || moved.abs() <= DAY_S || moved % 3600 == 0;
        likely.extend(twins.find(|it| keeps_a_part(work.start() - it.0.start())).map(|it| (sent.index, it.1)));
    }
    if 2 * possible.len() > unsaved.len() { possible } else { likely }
}

fn is_twin(key: &Seed, sent: &Sent, other: Work) -> bool {
    let moved = |started_at| Trip { started_at, duration_s: sent.whole_s(), ..sent.trip.clone() };
    Timestamp::from_unix(other.start(), 0).is_some_and(|it| digest(key, &moved(it)) == other.digest())
}
