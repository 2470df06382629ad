//! New trips that were driven during saved ones. A saved trip cannot be shortened, so the new one gives up all their common time.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::{Sent, Standing};
use crate::saving::tag::{Tag, Work};

/// An app's record of a trip that was accepted as the last one ended gives that up unasked, as it would in one file.
const HANDOVER_S: f64 = 300.0;
/// With less of its length than one of so many orders has, a trip would seem to pay far too well.
const MOST_AT_ONCE: u32 = 4;
const LONGEST_S: i64 = u16::MAX as i64;

/// Some trip's time on the wall clock, and whose it is.
#[derive(Clone, Copy)]
struct Span<T> {
    start: i64,
    end: i64,
    of: T,
}

impl<T: Copy> Span<T> {
    fn new(tag: &Tag, of: T) -> Self {
        Self { start: Work(tag).start(), end: Work(tag).end(), of }
    }

    /// Those that overlap it, of some that are in order.
    fn meets<U: Copy>(self, all: &[Span<U>]) -> impl Iterator<Item = Span<U>> {
        let near = all[all.partition_point(|it| it.start < self.start - LONGEST_S)..].iter().copied();
        near.take_while(move |it| it.start < self.end).filter(move |it| it.end > self.start)
    }

    /// The seconds that it gives up: all that `saved` have, and its part of the rest, which it shares evenly with `peers`.
    fn gives_up<U>(self, saved: &[Span<U>], peers: &[Span<T>]) -> f64 {
        let ends = saved.iter().map(|it| [it.start, it.end]).chain(peers.iter().map(|it| [it.start, it.end]));
        let cuts = ends.flatten().chain([self.start, self.end]).map(|it| it.clamp(self.start, self.end));
        let cuts = Vec::from_iter(BTreeSet::from_iter(cuts));
        let free = cuts.windows(2).filter(|cut| !saved.iter().any(|it| (it.start..it.end).contains(&cut[0])));
        let others = |moment| peers.iter().filter(|it| (it.start..it.end).contains(&moment)).count();
        (self.end - self.start) as f64 - free.map(|it| (it[1] - it[0]) as f64 / (1 + others(it[0])) as f64).sum::<f64>()
    }
}

/// Changes the standings of the new trips that overlap saved ones. Ledgerline's own columns are stored as they stand.
pub(super) fn stack<P: Copy>(saved: &HashMap<Tag, P>, file: &[Sent], standings: &mut [Standing<P>]) {
    let is_new = |&at: &usize| matches!(standings[at], Standing::New) && file[at].traits.is_some_and(|it| !it.is_own);
    let mut new = Vec::from_iter((0..file.len()).filter(is_new).map(|at| Span::new(&file[at].tag, at)));
    if new.is_empty() || saved.is_empty() {
        return;
    }
    // Of a saved trip that it repeats, the file itself has said whether they share any time.
    let shares = |sent: &Sent| sent.traits.is_some_and(|it| it.shared_s.is_some());
    let repeated = HashMap::<_, _>::from_iter(file.iter().map(|it| (Work(&it.tag).identity(), shares(it))));
    let with_word = |(tag, &place): (&Tag, &P)| Span::new(tag, (place, repeated.get(&Work(tag).identity()).copied()));
    let mut busy = Vec::from_iter(saved.iter().map(with_word));
    busy.sort_by_key(|it| it.start);
    new.sort_by_key(|it| it.start);
    let during = |own: Span<usize>| {
        Vec::from_iter(own.meets(&busy).filter(|it| it.of.1.is_none_or(|is_shared| is_shared && shares(&file[own.of]))))
    };
    let kept_s = |own: Span<usize>, saved: &[Span<_>], new: &[Span<usize>]| {
        let peers = own.meets(new).filter(|it| it.of != own.of && shares(&file[it.of]) && shares(&file[own.of]));
        (f64::from(file[own.of].whole_s()) - own.gives_up(saved, &Vec::from_iter(peers))).round().max(1.0) as u32
    };
    let word = |own: Span<usize>| {
        let (sent, saved) = (&file[own.of], during(own));
        let common = own.gives_up(&saved, &[]);
        let is_handover = !sent.is_typed() && common <= HANDOVER_S && 2.0 * common <= sent.whole_s().into();
        if saved.is_empty() || is_handover { Some(!saved.is_empty()) } else { sent.traits?.is_at_once }
    };
    let stays = |&own: &Span<usize>| {
        word(own) == Some(false) || MOST_AT_ONCE * kept_s(own, &during(own), &new) >= file[own.of].whole_s()
    };
    let staying = Vec::from_iter(new.iter().copied().filter(stays));
    // What its file had a trip give to one that is not sent, it gets back.
    let sent = HashSet::<_>::from_iter(staying.iter().map(|it| it.of));
    let unsent = (0..file.len()).filter(|at| shares(&file[*at]) && !sent.contains(at));
    let mut unsent = Vec::from_iter(unsent.map(|at| Span::new(&file[at].tag, at)));
    unsent.sort_by_key(|it| it.start);
    for &own in &new {
        let saved = during(own);
        let kept = |saved| sent.contains(&own.of).then(|| kept_s(own, saved, &staying));
        let is_owed = shares(&file[own.of]) && own.meets(&unsent).next().is_some();
        standings[own.of] = match (word(own), saved.first().map(|it| it.of.0)) {
            (None, Some(place)) => Standing::Beside(place, kept(&saved)),
            (Some(true), Some(place)) => kept(&saved).map_or(Standing::Within(place), Standing::Shortened),
            _ => kept(&[]).filter(|_| is_owed).map_or(Standing::New, Standing::Shortened),
        };
    }
}
