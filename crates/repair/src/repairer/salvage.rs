//! Rescuing batches from sharings that the log no longer counts, when its holders of the current ones are too few or lie.
//!
//! Only the members know what they have, so the leader asks them. A liar can swell the holders of a sharing that too few
//! honest members have, and then that rescue fails. So the leader picks at random, among all that t+1 say they have.

use std::collections::BTreeMap;

use futures::future::join_all;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Custody, Load, Partition, Ranges, Resharing, Seats, Snapshot};
use ledgerline_messages::repair_sessions::{Content, RepairSession, Rummage};
use ledgerline_sharing::{Digest, Prg, Seed};

use super::Repairer;
use super::payload::{LOAD, fewest_senders};
use super::route::{Leg, Route, has_a_pack};
use crate::{READYING, blocking, custody_of};

/// The most sharings that are read of one member's reply.
const MOST_NAMED: usize = 128 * Load::MAX_BATCHES as usize;

/// A sharing, with its batch's number.
type Sharing = (u64, Digest);

/// What enough of one committee's members say they have, either as batches or in packs, and those members.
struct Found<'a> {
    source: &'a Custody,
    is_packed: bool,
    holders: BTreeMap<Sharing, Seats>,
}

impl Repairer {
    /// Tells a member of one of the partition's committees what this one has.
    pub(crate) async fn rummage(
        &self,
        caller: PublicKey,
        Rummage { batches, is_packed, .. }: Rummage,
    ) -> Option<Vec<Sharing>> {
        let (seat, current) = (self.seat.clone(), self.seat.node.replica().current());
        custody_of(&seat, &current)?.0.custodies().find_map(|custody| custody.committee.seat_of(&caller))?;
        seat.reach(&current).await;
        let last = Load::may_cover(&batches).then(|| seat.batch(batches.iter().last()?))??.number;
        seat.inherited(last + 1).await;
        if is_packed {
            let batches = seat.index().borrow().load(&batches)?;
            return Some(blocking(move || seat.packed_sharings(&batches)).await);
        }
        let ids = blocking(move || seat.all_sharings(&batches)).await.ok()?;
        Some(ids.into_iter().map(|id| (id.sequence, id.name)).collect())
    }

    /// Rescues of some of `wanted`, from any sharings that the same t+1 or more members say they have.
    pub(super) async fn salvage(&self, current: &Snapshot, wanted: &Ranges) -> Option<Route> {
        let ((partition, own), mut coins) = (custody_of(&self.seat, current)?, Prg::new(&Seed::fresh()));
        let receivers = self.tasks.detector.of(&own.committee).await;
        (receivers.count() >= own.committee.quorum()).then_some(())?;
        let batches = window(wanted, coins.below(wanted.count().max(1)));
        let asked =
            partition.custodies().flat_map(|it| [false, true].map(|is_packed| self.find(it, &batches, is_packed)));
        let found = join_all(asked).await;
        let mut onward = choose(partition, &found, &mut coins)?;
        let Leg { from, senders, sharings: mut theirs, content } = onward.remove(0);
        theirs.retain(|batch, _| onward.iter().all(|leg| leg.sharings.contains_key(batch)));
        let source = partition.custody(from)?;

        let (mut repair_sessions, mut elements) = (Vec::<RepairSession>::new(), 0);
        for (batch, name) in theirs {
            let size = self.seat.shape(&self.seat.batch(batch)?).stored_len();
            let is_full = |load: &Ranges| load.as_slice().len() == Load::MAX_RANGES || has_a_pack(load, batch);
            if repair_sessions.last().is_none_or(|it| elements + size > LOAD || is_full(&it.batches)) {
                repair_sessions
                    .push(RepairSession { content, ..self.repair_session(source, own, Ranges::default(), true) });
                elements = 0;
            }
            let repair_session = repair_sessions.last_mut().expect("there is one by now");
            repair_session.batches.insert(batch..batch + 1);
            repair_session.sharings.push(name);
            elements += size;
        }
        repair_sessions.truncate(Resharing::MAX_LOADS);
        Some(Route { repair_sessions, senders, receivers, onward })
    }

    /// Only a committee from before a decree can have packs that the log has forgotten.
    async fn find<'a>(&self, source: &'a Custody, batches: &Ranges, is_packed: bool) -> Found<'a> {
        let batches = batches.below(if is_packed { source.decreed_after } else { u64::MAX });
        if batches.is_empty() {
            return Found { source, is_packed, holders: BTreeMap::new() };
        }
        let call = Rummage {
            partition: self.seat.tenure.partition,
            tenure: source.tenure,
            batches: batches.clone(),
            is_packed,
        };
        let ask = async |seat: usize| {
            let answer = self.seat.node.ask(&source.committee.members[seat].id, call.clone());
            (seat, self.canvass.timing.timeout(READYING, answer).await.flatten())
        };
        let mut holders = BTreeMap::<Sharing, Seats>::new();
        for (seat, reply) in join_all(self.tasks.detector.of(&source.committee).await.iter().map(ask)).await {
            for sharing in reply.into_iter().flatten().take(MOST_NAMED).filter(|sharing| batches.contains(sharing.0)) {
                let seats = holders.entry(sharing).or_default();
                *seats = seats.with(seat);
            }
        }
        holders.retain(|_, seats| seats.count() >= fewest_senders(&source.committee, true));
        Found { source, is_packed, holders }
    }
}

/// Senders whose ranges make up the partition's, and who have some batch in common. But for heirs, one committee has it all.
fn choose(partition: &Partition, found: &[Found], coins: &mut Prg) -> Option<Vec<Leg>> {
    let (mut legs, mut next, mut common) = (Vec::new(), Some(partition.range.first), None);
    while let Some(first) = next {
        let sources = found.iter().filter(|it| partition.range_of(it.source).first == first);
        let choices = sources.flat_map(|found| found.holders.iter().map(move |(it, senders)| (found, it.0, *senders)));
        let choices = Vec::from_iter(choices.filter(|it| common.is_none_or(|batch| batch == it.1)));
        let &(found, batch, senders) = choices.get(coins.below(choices.len().max(1) as u64) as usize)?;
        // The honest among these senders are the same for each, so the rescues all succeed if one does.
        let sharings = found.holders.iter().filter(|it| *it.1 == senders).map(|it| *it.0).collect();
        let content = Content::Rows { is_packed: found.is_packed };
        legs.push(Leg { from: found.source.tenure, senders, sharings, content });
        (next, common) = (partition.range.after(partition.range_of(found.source)), Some(batch));
    }
    // Their seals can stay, unless some rows have none.
    if legs.iter().all(|leg| leg.content == Content::Rows { is_packed: false }) {
        legs.iter_mut().for_each(|leg| leg.content = Content::Stored);
    }
    Some(legs)
}

/// As many of some batches as a load may cover, from the one at some index on, and then from the first.
fn window(wanted: &Ranges, first: u64) -> Ranges {
    let mut window = Ranges::default();
    for batch in wanted.iter().skip(first as usize).chain(wanted.iter().take(first as usize)) {
        if window.count() == Load::MAX_BATCHES || window.as_slice().len() == Load::MAX_RANGES {
            break;
        }
        window.insert(batch..batch + 1);
    }
    window
}
