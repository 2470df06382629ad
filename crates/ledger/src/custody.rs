//! One committee's charge of a partition's batches, and which of its members hold which.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::Digest;

use crate::{
    Accumulator, Derived, DerivedHoldings, Forebear, Holding, Origin, PartitionId, Position, Ranges, Rejection,
    Resharing, Retired, Rules, Seats, Statement,
};

/// What the log knows of one seat's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Shelf {
    missing: Ranges,
    /// The position of the member's last [`Holding`].
    claimed: Position,
    /// Where `missing` has been coarsened. The member may well hold what that lists here.
    vague: Range<u64>,
    /// The position of the last [`Holding`] in which the member had lost anything.
    bereft: Position,
    /// When it last lost anything, by its own word or because it was passed over.
    bereft_ms: u64,
}

impl Shelf {
    fn coarsen(&mut self) {
        while self.missing.as_slice().len() > Custody::MAX_MISSING_RANGES
            && let Some(merged) = self.missing.coarsen(Custody::EXACT_RANGES)
        {
            let known = if self.vague.is_empty() { &merged } else { &self.vague };
            self.vague = known.start.min(merged.start)..known.end.max(merged.end);
        }
    }
}

/// A member's word that it has lost the epoch key that it was drawn with. It can still send what it holds, but it can
/// receive nothing, so its seat is vacant. The node stays a candidate, with the key that it has now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resignation {
    /// The partition.
    pub partition: PartitionId,
    /// The committee.
    pub tenure: u64,
}

impl Statement for Resignation {
    const DOMAIN: &'static str = "resignation";
    const IS_OF_AN_ERA: bool = true;
}

/// A committee, and its sharings of a partition's batches. It has at most one current sharing of each.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Custody {
    /// How many committees were drawn for the partition before this one.
    pub tenure: u64,
    /// Who holds the shares.
    pub committee: Committee,
    /// Those of them who have sent a [`Resignation`].
    pub resigned: Seats,
    /// The position of its last re-sharing, or 0.
    pub reshared: Position,
    /// Its re-sharings.
    pub resharings: Accumulator,
    /// The transcripts of the loads whose signatures may still count, and when each was taken. Taken again, one would
    /// stand for shares that its signers have replaced.
    recent: Vec<(Digest, u64)>,
    /// The partition's history when it was drawn, or last amended.
    pub(crate) drawn_after: Accumulator,
    /// Where its first sharings are from, if it has this partition by a split.
    pub forebear: Option<Forebear>,
    /// How many batches the last decree kept, if it was drawn before that. It may have shared those anew in the blocks that were dropped,
    /// and then have only sharings that the log has never named.
    pub decreed_after: u64,
    /// What it was drawn as, if that was in those blocks. It is then an *heir*, and may have only a part of the partition's range.
    pub origin: Option<Origin>,
    /// The batches that it has never had a sharing of. This is exact, for it says what is lost by erasing the others.
    unshared: Ranges,
    shelves: Vec<Shelf>,
    /// Only questions about given batches count these. What a seat lacks, or who holds everything, is of saved batches alone.
    #[borsh(skip)]
    pub derived: DerivedHoldings,
    /// The partition's. What is asked of one of these packs is asked of its sources.
    #[borsh(skip)]
    pub retired: Arc<Retired>,
}

impl Custody {
    /// The most ranges of missing batches that are kept for one seat. Beyond that the log forgets which batches the member
    /// holds in the narrowest gaps, until it says so again: a member that signs every other batch must not bloat the state.
    pub const MAX_MISSING_RANGES: usize = 64;
    /// It forgets nothing among so many first ones. So the earliest can always be topped up, which makes room for the next.
    pub const EXACT_RANGES: usize = Self::MAX_MISSING_RANGES / 2;

    /// A committee that has none of the batches in the history so far, and lacks all but the `lost`.
    pub(crate) fn new(tenure: u64, committee: Committee, drawn_after: Accumulator, lost: &Ranges) -> Self {
        let (unshared, resharings) = (Ranges::from(0..drawn_after.count()).without(lost), Accumulator::default());
        let shelves = vec![Shelf { missing: unshared.clone(), ..Shelf::default() }; committee.n()];
        Self {
            tenure,
            committee,
            resigned: Seats::default(),
            reshared: Position(0),
            resharings,
            recent: Vec::new(),
            drawn_after,
            forebear: None,
            decreed_after: 0,
            origin: None,
            unshared,
            shelves,
            derived: DerivedHoldings::default(),
            retired: Arc::default(),
        }
    }

    /// Those of so many batches that it has had a sharing of, or may have had in blocks that a decree dropped.
    pub(crate) fn may_have_had(&self, batches: u64) -> Ranges {
        Ranges::from(0..batches).without(&self.unshared.without(&(0..self.decreed_after).into()))
    }

    /// The batches that this committee has never had a sharing of.
    pub fn unshared(&self) -> &Ranges {
        &self.unshared
    }

    /// The batches whose current sharing a seat is not known to hold.
    pub fn missing(&self, seat: usize) -> Option<&Ranges> {
        self.shelves.get(seat).map(|shelf| &shelf.missing)
    }

    /// Those of them that it is known to lack.
    pub fn lacked(&self, seat: usize) -> Option<Ranges> {
        let shelf = self.shelves.get(seat)?;
        let mut lacked = shelf.missing.without(&shelf.vague.clone().into());
        lacked.add(&self.unshared);
        Some(lacked)
    }

    /// Those of a re-sharing's batches that it counts for, given its [sponsor](Resharing::sponsor).
    pub fn sponsored(&self, sponsor: Option<u8>, batches: &Ranges) -> Ranges {
        match sponsor.map(|seat| self.lacked(seat.into()).unwrap_or_default()) {
            Some(lacked) => batches.without(&batches.without(&self.retired.stored_for(&lacked))),
            None => batches.without(self.retired.batches()),
        }
    }

    /// The seats that hold every batch.
    pub fn holders(&self) -> Seats {
        self.seats_where(Ranges::is_empty)
    }

    /// The seats that hold the current sharing of one batch.
    pub fn holders_of(&self, batch: u64) -> Seats {
        if let Some(sources) = self.retired.sources(batch) {
            return self.holders_of_all(sources);
        } else if batch >= Derived::SERIES {
            return self.derived.holders_of(batch);
        }
        self.seats_where(|missing| !missing.contains(batch))
    }

    /// The seats that hold the current sharings of all of some batches.
    pub fn holders_of_all(&self, batches: &Ranges) -> Seats {
        let batches = &self.retired.stood_for(batches);
        if Derived::are(batches) {
            return self.seats_with_derived(|held| batches.without(held).is_empty());
        }
        self.seats_where(|missing| batches.without(missing) == *batches)
    }

    /// The seats that may hold the current sharing of any of some batches.
    pub fn holders_of_any(&self, batches: &Ranges) -> Seats {
        let batches = &self.retired.stood_for(batches);
        if Derived::are(batches) {
            return self.seats_with_derived(|held| batches.meets(held));
        }
        let may_hold = |&seat: &usize| self.lacked(seat).is_some_and(|lacked| !batches.without(&lacked).is_empty());
        (0..self.shelves.len()).filter(may_hold).collect()
    }

    /// The position of its last re-sharing of batches like these, saved or derived.
    pub fn reshared_like(&self, batches: &Ranges) -> Position {
        if self.can_remake(batches) { self.derived.reshared } else { self.reshared }
    }

    /// Whether some batches are derived ones that stand for no saved ones.
    pub fn can_remake(&self, batches: &Ranges) -> bool {
        Derived::are(&self.retired.stood_for(batches))
    }

    fn seats_with_derived(&self, test: impl Fn(&Ranges) -> bool) -> Seats {
        (0..self.shelves.len()).filter(|&seat| test(&self.derived.held_by(|holders| holders.contains(seat)))).collect()
    }

    fn seats_where(&self, test: impl Fn(&Ranges) -> bool) -> Seats {
        (0..self.shelves.len()).filter(|&seat| test(&self.shelves[seat].missing)).collect()
    }

    /// The batches that a seat is known to have lacked ever since a position.
    pub(crate) fn lacked_since(&self, since: Position, seat: usize) -> Option<Ranges> {
        if self.shelves.get(seat)?.bereft > since { Some(self.unshared.clone()) } else { self.lacked(seat) }
    }

    /// How many seats have been resigned, or are those of members who do not stay.
    pub(crate) fn vacancies(&self, stays: impl Fn(&PublicKey) -> bool) -> usize {
        self.vacant(stays).count()
    }

    /// The members of those seats.
    pub(crate) fn vacant(&self, stays: impl Fn(&PublicKey) -> bool) -> impl Iterator<Item = PublicKey> {
        let members = self.committee.members.iter().map(|member| member.id).enumerate();
        members.filter(move |(seat, id)| self.resigned.contains(*seat) || !stays(id)).map(|(_, id)| id)
    }

    pub(crate) fn resign(&mut self, member: &PublicKey) -> Result<(), Rejection> {
        let seat = self.committee.seat_of(member).ok_or(Rejection::NotAMember)?;
        if self.resigned.contains(seat) {
            return Err(Rejection::Repeated);
        }
        self.resigned = self.resigned.with(seat);
        Ok(())
    }

    /// Takes a member's word on its own disk. The caller has checked that the log has the batches that it speaks of.
    pub(crate) fn claim(
        &mut self,
        at: Position,
        now_ms: u64,
        member: &PublicKey,
        claim: &Holding,
    ) -> Result<(), Rejection> {
        let seat = self.committee.seat_of(member).ok_or(Rejection::NotAMember)?;
        let (lacked, shelf) = (self.lacked(seat).unwrap_or_default(), &mut self.shelves[seat]);
        if !claim.missing.is_tidy_below(claim.batches) {
            return Err(Rejection::Malformed);
        } else if claim.as_of < shelf.claimed {
            return Err(Rejection::Repeated);
        } else if claim.as_of < self.reshared {
            return Err(Rejection::Outdated);
        }
        shelf.claimed = at;
        if !claim.missing.without(&lacked).is_empty() {
            (shelf.bereft, shelf.bereft_ms) = (at, now_ms);
        }
        shelf.missing.remove(0..claim.batches);
        shelf.vague.start = shelf.vague.start.max(claim.batches);
        for range in claim.missing.as_slice().iter().chain(self.unshared.as_slice()) {
            shelf.missing.insert(range.clone());
            shelf.coarsen();
        }
        Ok(())
    }

    /// Puts new sharings in place of the old, if one gains a holder, and none loses any but those that the signers pass over.
    /// Returns the batches that it has done so for.
    pub(crate) fn reshare(
        &mut self,
        rules: Rules,
        at: Position,
        now_ms: u64,
        resharing: &Resharing,
        by: Seats,
    ) -> Result<Ranges, Rejection> {
        let batches = self.sponsored(resharing.sponsor, &resharing.batches().ok_or(Rejection::Malformed)?);
        let sponsor = resharing.sponsor.map(usize::from);
        // Signers weighed the sponsor's room against what it lacked then.
        let lacks_more = |seat: usize| resharing.made_ms < self.shelves[seat].bereft_ms;
        if sponsor.is_some_and(|sponsor| by.iter().all(|seat| seat != sponsor)) {
            return Err(Rejection::Malformed);
        }
        self.check_fresh(rules, now_ms, resharing)?;
        if sponsor.is_some_and(lacks_more) {
            return Err(Rejection::Outdated);
        } else if by.without(self.holders_of_all(&batches)).is_empty() {
            return Err(Rejection::NoNewHolder);
        } else if !self.holders_of_any(&batches).without(by).without(resharing.passed_over).is_empty() {
            return Err(Rejection::HolderLeftOut);
        }
        self.reshared = at;
        self.holders_of_any(&batches).without(by).iter().for_each(|seat| self.shelves[seat].bereft_ms = now_ms);
        self.remember(rules, now_ms, resharing);
        self.set_holders(&self.retired.stood_for(&batches), by);
        Ok(batches)
    }

    /// Checks that a re-sharing's signatures still count, and have not been used.
    pub(crate) fn check_fresh(&self, rules: Rules, now_ms: u64, resharing: &Resharing) -> Result<(), Rejection> {
        let has_load = |taken: Digest| resharing.loads.iter().any(|load| load.transcripts == taken);
        if resharing.made_ms > now_ms {
            Err(Rejection::Premature)
        } else if !is_live(rules, resharing.made_ms, now_ms) {
            Err(Rejection::Outdated)
        } else if self.recent.iter().any(|&(taken, ms)| is_live(rules, ms, now_ms) && has_load(taken)) {
            Err(Rejection::Repeated)
        } else {
            Ok(())
        }
    }

    /// Notes that they have now.
    pub(crate) fn remember(&mut self, rules: Rules, now_ms: u64, resharing: &Resharing) {
        self.recent.retain(|&(_, ms)| is_live(rules, ms, now_ms));
        self.recent.extend(resharing.loads.iter().map(|load| (load.transcripts, now_ms)));
    }

    /// Nobody lacks a batch that has been given up.
    pub(crate) fn give_up(&mut self, batches: &Ranges) {
        self.set_holders(batches, (0..self.shelves.len()).collect());
    }

    /// Has every member lack some batches until it says otherwise. What any has said or signed before counts for nothing.
    pub(crate) fn doubt(&mut self, at: Position, batches: &Ranges, has_had_them: bool) {
        self.set_holders(batches, Seats::default());
        if has_had_them {
            self.unshared = self.unshared.without(batches);
        }
        (self.reshared, self.derived.reshared) = (at, at);
        self.shelves.iter_mut().for_each(|shelf| shelf.bereft = at);
    }

    /// Notes who holds new sharings. Nobody does, of a batch that another committee has saved.
    pub(crate) fn set_holders(&mut self, batches: &Ranges, holders: Seats) {
        let mark = |missing: &mut Ranges, held| match held {
            true => *missing = missing.without(batches),
            false => missing.add(batches),
        };
        mark(&mut self.unshared, !holders.is_empty());
        for (seat, shelf) in self.shelves.iter_mut().enumerate() {
            mark(&mut shelf.missing, holders.contains(seat));
            if shelf.missing.is_empty() {
                shelf.vague = 0..0;
            }
            shelf.coarsen();
        }
    }
}

fn is_live(rules: Rules, since_ms: u64, now_ms: u64) -> bool {
    now_ms <= since_ms.saturating_add(Resharing::life_ms(rules))
}
