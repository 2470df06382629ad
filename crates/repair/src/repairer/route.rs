//! Choosing what the next repair sessions carry, from whom, and how.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::future::join_all;
use ledgerline_ledger::{Custody, Derived, Load, Ranges, Seats, Snapshot};
use ledgerline_messages::repair_sessions::{Content, RepairSession, Track};
use ledgerline_sharing::{Digest, Prg, Seed};

use super::Repairer;
use super::payload::{LOAD, PART, fewest_senders};
use crate::{custody_of, lock};

/// A repair pipeline has at most so many, which is a full partition. The links run dry between one repair pipeline and the next.
const MOST_LOADS: usize = 1024;
/// A small one has no more than fit in its fellows' docks beside those of a large one.
const MOST_SMALL_LOADS: usize = 6;

/// The repair sessions of one repair pipeline, and who seems able to take part.
pub struct Route {
    /// At least one. They have one source.
    pub(crate) repair_sessions: Vec<RepairSession>,
    pub(crate) senders: Seats,
    pub(crate) receivers: Seats,
    /// If that source has only the first part of the partition's range, those that have the [rest](super::jigsaw), in order.
    pub(crate) onward: Vec<Leg>,
}

impl Route {
    /// Those of all its repair sessions.
    pub(crate) fn batches(&self) -> Ranges {
        let mut batches = Ranges::default();
        self.repair_sessions.iter().for_each(|repair_session| batches.add(&repair_session.batches));
        batches
    }
}

/// Some members of one committee, and the sharing that they have of each of some batches.
pub struct Leg {
    pub(crate) from: u64,
    pub(crate) senders: Seats,
    pub(crate) sharings: BTreeMap<u64, Digest>,
    pub(crate) content: Content,
}

impl Leg {
    /// The repair session that gets their part of another's batches.
    pub(crate) fn continues(&self, repair_session: &RepairSession) -> RepairSession {
        let sharings = repair_session.batches.iter().filter_map(|batch| self.sharings.get(&batch).copied()).collect();
        RepairSession { from: self.from, sharings, content: self.content, ..repair_session.clone() }
    }
}

impl Repairer {
    /// The next repair sessions for some of `wanted` that enough members are there to send. Each is a rescue if it must be. They are a
    /// salvage if the log knows of too few holders, or those have just failed.
    pub(super) async fn route(
        &self,
        track: Track,
        current: &Snapshot,
        wanted: &Ranges,
        failed: &Ranges,
    ) -> Option<Route> {
        self.seat.reach(current).await;
        let wanted = &custody_of(&self.seat, current)?.0.retired.stored_for(wanted);
        let mut route = match self.route_by_the_log(current, wanted, failed).await {
            Some(route) if !lock(&self.leading).salvages[track as usize] => Some(route),
            route if self.seat.can_remake(wanted) => route,
            route => self.salvage(current, wanted).await.or(route),
        }?;
        route.repair_sessions.truncate(if track == Track::Small { MOST_SMALL_LOADS } else { MOST_LOADS });
        Some(route)
    }

    /// The key table goes first, then what standard questions wait for, then the batches closest to loss, and of those the newest.
    /// But those that have `failed` must not keep the member from others.
    pub(super) async fn route_by_the_log(&self, current: &Snapshot, wanted: &Ranges, failed: &Ranges) -> Option<Route> {
        let (partition, own) = custody_of(&self.seat, current)?;
        let probed =
            partition.custodies().map(async |custody| (custody, self.tasks.detector.of(&custody.committee).await));
        let sources = join_all(probed).await;
        let receivers = sources.iter().find(|source| source.0.tenure == own.tenure)?.1;
        if receivers.count() < own.committee.quorum() {
            return None;
        }
        let awaited = self.awaited_by_jobs(current);
        let mut stretches = stretches(wanted, &[failed, &awaited], &sources);
        stretches.retain(|stretch| !receivers.without(own.holders_of(stretch.start)).is_empty());
        stretches.retain(|stretch| best_source(&sources, stretch.start).is_some());
        // The senders' halves of a split store are copied from the oldest batch on.
        let newest_first = partition.forebear().is_none();
        if newest_first {
            stretches.reverse();
        }
        stretches.sort_by_cached_key(|&Range { start, .. }| {
            let holders = best_source(&sources, start).map(|source| holders(source, start));
            (
                failed.contains(start),
                !Derived::is_table(start),
                !awaited.contains(start),
                holders,
                Derived::is_pack(start),
            )
        });
        let first = stretches.first()?.start;
        let (source, senders) = best_source(&sources, first)?;
        let is_alike = |batch: u64| {
            failed.contains(batch) == failed.contains(first)
                && best_source(&sources, batch).is_some_and(|best| best.0.tenure == source.tenure)
        };
        stretches.retain(|stretch| is_alike(stretch.start));

        let mut next = None;
        let repair_session = |(batches, rescue)| {
            let repair_session = self.repair_session(source, own, batches, rescue);
            let (nonce, parts) =
                (next.unwrap_or(repair_session.nonce), self.seat.stored_len(&repair_session.batches).div_ceil(PART));
            next = Some(nonce.wrapping_add(parts as u64));
            RepairSession { nonce, ..repair_session }
        };
        let in_order = |stretch: Range<u64>| {
            let batch = move |nth| if newest_first { stretch.end - 1 - nth } else { stretch.start + nth };
            (0..stretch.end - stretch.start).map(batch)
        };
        let repair_sessions =
            self.pack(stretches.into_iter().map(in_order), (source, senders)).into_iter().map(repair_session).collect();
        Some(Route { repair_sessions, senders, receivers, onward: Vec::new() })
    }

    /// A new repair session from one committee to this member's.
    pub(super) fn repair_session(
        &self,
        source: &Custody,
        own: &Custody,
        batches: Ranges,
        rescue: bool,
    ) -> RepairSession {
        RepairSession {
            partition: self.seat.tenure.partition,
            from: source.tenure,
            to: own.tenure,
            previous: own.reshared_like(&batches),
            batches,
            sharings: Vec::new(),
            content: Content::Stored,
            rescue,
            is_hopeful: true,
            lane: 0,
            nonce: u64::from_le_bytes(Prg::new(&Seed::fresh()).bytes()),
        }
    }

    /// Fills load after load, each with batches that enough senders have in common. Says of each whether it takes a rescue.
    fn pack(
        &self,
        stretches: impl Iterator<Item = impl Iterator<Item = u64>>,
        (source, present): Source<'_>,
    ) -> Vec<(Ranges, bool)> {
        let (mut loads, current) = (Vec::<(Ranges, bool)>::new(), self.seat.node.replica().current());
        // Jobs wait only for the batches that no summary counts, so those do not wait for the rest of a load.
        let counted = custody_of(&self.seat, &current).map_or(0, |(partition, _)| partition.summarised_end());
        let awaited = self.awaited_by_jobs(&current);
        let (mut common, mut elements) = (Seats::default(), 0);
        for mut stretch in stretches.map(Iterator::peekable) {
            let holders = stretch.peek().map(|&first| source.holders_of(first)).unwrap_or_default().among(present);
            // Those who have lost their epoch keys can send only in a rescue.
            let can_transfer = |seats: Seats| seats.without(source.resigned).count() >= source.committee.quorum();
            let rescue = !can_transfer(holders);
            // A rescue can spare no holder, for it is not known which of them are honest.
            let suffice = |common: Seats| if rescue { common == holders } else { can_transfer(common.among(holders)) };
            for batch in stretch {
                let size = self.seat.batch(batch).map_or(LOAD, |saved| self.seat.shape(&saved).stored_len());
                // A sender may have the batches from before a split only in the store of the whole, and the rest in its own.
                let is_inherited = |batch| source.forebear.is_some_and(|forebear| batch < forebear.batches);
                let width = |batch| self.seat.batch(batch).map(|saved| self.seat.shape(&saved).width);
                let kind = |batch| (is_inherited(batch), batch < counted, awaited.contains(batch), width(batch));
                let is_alike = |first| kind(first) == kind(batch);
                let has_room = |(load, is_rescue): &(Ranges, bool)| {
                    *is_rescue == rescue
                        && load.count() < Load::MAX_BATCHES
                        && load.as_slice().len() < Load::MAX_RANGES
                        && load.iter().take(1).all(is_alike)
                        && !has_a_pack(load, batch)
                };
                if !(loads.last().is_some_and(has_room) && suffice(common) && elements + size <= LOAD) {
                    if loads.len() == MOST_LOADS {
                        return loads;
                    }
                    loads.push((Ranges::default(), rescue));
                    (common, elements) = (holders, 0);
                }
                loads.last_mut().expect("there is one by now").0.insert(batch..batch + 1);
                (common, elements) = (common.among(holders), elements + size);
            }
        }
        loads
    }
}

/// Whether a load with one more batch would have a pack or a key table, which must go alone.
pub(super) fn has_a_pack(load: &Ranges, batch: u64) -> bool {
    load.iter().take(1).chain([batch]).any(Derived::travels_alone)
}

/// Those of some batches that under 2t+1 of the members who are present hold.
pub(super) fn short_of_holders(custody: &Custody, present: Seats, batches: &Ranges) -> Ranges {
    let (source, mut short) = ((custody, present), Ranges::default());
    let stretches = stretches(batches, &[], &[source]).into_iter();
    stretches.filter(|it| holders(source, it.start) < custody.committee.quorum()).for_each(|it| short.insert(it));
    short
}

/// A committee, and its members who are present.
type Source<'a> = (&'a Custody, Seats);

/// Cuts `wanted` wherever anybody's holdings change, and at the edges of some `others`, so that the work of choosing does not grow with the batches.
fn stretches(wanted: &Ranges, others: &[&Ranges], sources: &[Source<'_>]) -> Vec<Range<u64>> {
    let shelves =
        sources.iter().flat_map(|(custody, _)| (0..custody.committee.n()).filter_map(|seat| custody.missing(seat)));
    let ranges = shelves.chain([wanted]).chain(others.iter().copied()).flat_map(Ranges::as_slice);
    let derived = wanted.as_slice().iter().filter(|range| range.start >= Derived::SERIES).cloned().flatten();
    let cuts = Vec::from_iter(BTreeSet::from_iter(ranges.flat_map(|range| [range.start, range.end]).chain(derived)));
    cuts.windows(2).map(|pair| pair[0]..pair[1]).filter(|stretch| wanted.contains(stretch.start)).collect()
}

/// The committee with the most holders present, if they are enough for a rescue.
fn best_source<'a>(sources: &[Source<'a>], batch: u64) -> Option<Source<'a>> {
    let best = sources.iter().copied().max_by_key(|&source| holders(source, batch))?;
    (holders(best, batch) >= fewest_senders(&best.0.committee, true)).then_some(best)
}

fn holders((custody, present): Source<'_>, batch: u64) -> usize {
    custody.holders_of(batch).among(present).count()
}
