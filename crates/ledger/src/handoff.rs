//! Passing a partition from one committee to the next: Draw, Seat and Release.
//!
//! Only Release destroys anything, and it needs the fresh word of the sitting committee that it holds all that is
//! destroyed. A committee that is drawn and never seated is released like any other, for it may have outlived its source.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};

use crate::{
    Attested, Custody, Extent, Feature, Moment, Network, Partition, PartitionId, Ranges, Rejection, Roster, Rules,
    Seats, Statement,
};

/// The steps of a handoff that follow its draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stride {
    /// The incoming committee takes over the saving and the jobs.
    Seat,
    /// The committee of this tenure erases its shares and its epoch keys.
    Release(u64),
}

/// What members sign to take such a step: that they are there, with the batches that it calls for on their disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// The partition.
    pub partition: PartitionId,
    /// The signers' committee: the incoming one for Seat, and the sitting one for Release.
    pub tenure: u64,
    /// The step.
    pub stride: Stride,
    /// When they said so, by the council's clock.
    pub made_ms: u64,
    /// How much of the [uncounted](Partition::uncounted) batches is in the lower half of the partition's range.
    pub lower: Extent,
}

impl Handover {
    /// How long the signatures count. Kept for later, they could release the only copy once their signers were gone.
    pub const LIFE_MS: u64 = crate::SIGNATURE_LIFE_MS;

    /// The same under any rules.
    pub(crate) fn life_ms(network: &Network) -> u64 {
        crate::signed::life_ms(network.rules, 15_000)
    }
}

impl Statement for Handover {
    const DOMAIN: &'static str = "handover";
    const IS_OF_AN_ERA: bool = true;
}

/// A member's word that a repair session is on its way to it over slow links. The log sees nothing of one until it has ended, which may
/// take longer than a handoff may stand still. So the word of 2t+1 of the last committee counts as an advance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Headway {
    /// The partition.
    pub partition: PartitionId,
    /// The member's committee.
    pub tenure: u64,
    /// The time of the handoff's last advance, so that the word counts once.
    pub since_ms: u64,
}

impl Statement for Headway {
    const DOMAIN: &'static str = "headway";
    const IS_OF_AN_ERA: bool = true;
}

/// A partition's committees other than the sitting one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Succession {
    /// The last committee's tenure.
    pub drawn: u64,
    pub incoming: Option<Custody>,
    /// How many batches there were when that was drawn.
    pub bulk: u64,
    /// Each with whether it ever sat.
    pub outgoing: Vec<(Custody, bool)>,
    /// When the sitting committee took its seat.
    pub seated_ms: u64,
    /// When it did, or last got a batch that was new to it.
    pub stocked_ms: u64,
    /// Whether an epoch's draw found it in a handoff, and it has had no fresh committee since.
    pub missed_renewal: bool,
    /// How many of its seats each member group has vacated in this epoch.
    pub forfeits: BTreeMap<PublicKey, usize>,
    /// When the last committee was drawn.
    pub drawn_ms: u64,
    /// When that last came nearer to having everything, or took its seat.
    pub advanced_ms: u64,
    /// Its members who have told of [`Headway`] since.
    hopeful: Seats,
    /// How many stuck handoffs have been drawn again since a renewal last found the partition at rest.
    pub redraws: u32,
}

/// A handoff may stand still for so many grace periods, and at least for longer than one leader can hold up the rest.
const STANDSTILL_GRACES: u64 = 4;
const LEAST_STANDSTILL_MS: u64 = 240_000;
/// Each redraw doubles the time allowed, this many times at most. So a handoff that is merely slow comes to an end, and
/// whoever can stall one wins few new draws by it.
const MOST_DOUBLINGS: u32 = 6;

impl Succession {
    pub fn next_tenure(&mut self) -> u64 {
        self.drawn += 1;
        self.drawn
    }

    pub fn advance(&mut self, now: Moment) {
        (self.advanced_ms, self.hopeful) = (now.time_ms, Seats::default());
    }
}

impl Partition {
    /// The committee that is being filled, to sit next.
    pub fn incoming(&self) -> Option<&Custody> {
        self.succession.incoming.as_ref()
    }

    /// The committees that wait to be released.
    pub fn outgoing(&self) -> impl Iterator<Item = &Custody> {
        self.succession.outgoing.iter().map(|(custody, _)| custody)
    }

    /// The committee that was drawn last.
    pub(crate) fn latest(&self) -> &Custody {
        self.incoming().unwrap_or(self)
    }

    /// Whether a committee has had over half of all that is stored.
    pub fn is_past_halfway(&self, custody: &Custody) -> bool {
        2 * self.weigh(custody.unshared()) < self.weigh(&(0..self.extent.batches).into())
    }

    /// Whether a handoff has stood still for too long, or crawls. Members may answer every registration and yet receive nothing,
    /// and the log cannot tell which they are. Crawling counts, or liars would let a batch through now and then.
    pub(crate) fn is_stuck(&self, network: &Network, now: Moment) -> bool {
        let (Succession { drawn_ms, advanced_ms, redraws, .. }, parameters) = (&self.succession, network.parameters());
        let standstill = parameters.grace_ms.saturating_mul(STANDSTILL_GRACES).max(LEAST_STANDSTILL_MS);
        let first_half = parameters.epoch_ms.saturating_mul(2).saturating_add(standstill.saturating_mul(8));
        let whole = first_half.saturating_mul(if self.is_past_halfway(self.latest()) { 4 } else { 1 });
        let has_passed = |since: u64, ms: u64| {
            now.time_ms.saturating_sub(since) >= ms.saturating_mul(1 << MOST_DOUBLINGS.min(*redraws))
        };
        self.custodies().count() > 1 && (has_passed(*advanced_ms, standstill) || has_passed(*drawn_ms, whole))
    }

    /// What a member could now say. That is not before a third of the least standstill has passed.
    pub fn headway(&self, member: &PublicKey, now: Moment) -> Option<Headway> {
        let (latest, Succession { advanced_ms: since_ms, hopeful, .. }) = (self.latest(), &self.succession);
        let is_due = self.custodies().count() > 1 && now.time_ms.saturating_sub(*since_ms) >= LEAST_STANDSTILL_MS / 3;
        (is_due && !hopeful.contains(latest.committee.seat_of(member)?)).then_some(Headway {
            partition: self.id,
            tenure: latest.tenure,
            since_ms: *since_ms,
        })
    }

    pub(crate) fn note_headway(&mut self, member: &PublicKey, said: Headway, now: Moment) -> Result<(), Rejection> {
        let committee = &self.latest().committee;
        let (seat, quorum) = (committee.seat_of(member).ok_or(Rejection::NotAMember)?, committee.quorum());
        self.headway(member, now).filter(|due| *due == said).ok_or(Rejection::Outdated)?;
        self.succession.hopeful = self.succession.hopeful.with(seat);
        if self.succession.hopeful.count() == quorum {
            self.succession.advance(now);
        }
        Ok(())
    }

    /// Whether these batches would bring the last committee nearer to the end of its handoff.
    pub(crate) fn would_advance(&self, tenure: u64, batches: &Ranges) -> bool {
        let awaited = if self.incoming().is_some() { self.succession.bulk } else { self.extent.batches };
        tenure == self.latest().tenure && batches.below(awaited).meets(self.latest().unshared())
    }

    /// Whether a tenure has ended, for good. A state that is merely behind never says so of one that has not.
    pub fn is_released(&self, tenure: u64) -> bool {
        tenure <= self.succession.drawn && self.custody(tenure).is_none()
    }

    /// The committee whose members sign for a step, and the batches that each must hold.
    ///
    /// Seat waits for the batches saved before the draw, so that jobs can go on meanwhile. If they cannot anyway, nor soon,
    /// it waits for nothing, and the new committee takes contributions while it gets the rest.
    pub fn demands(&self, rules: Rules, stride: Stride, roster: &Roster) -> Option<(&Custody, Ranges)> {
        match stride {
            Stride::Seat => {
                let bulk = Ranges::from(0..self.succession.bulk);
                let working = self.holders_of_all(&bulk).among(roster.serving(&self.committee));
                let incoming = self.incoming()?;
                let is_whole = working.count() >= self.committee.quorum();
                Some((incoming, if is_whole { bulk } else { self.worth_awaiting(rules, bulk, roster) }))
            }
            Stride::Release(_) => Some((&self.sitting, self.released_by(stride)?.may_have_had(self.extent.batches))),
        }
    }

    /// Those of some batches that Seat waits for, though too few of the sitting committee hold them all. Liars may only claim that
    /// a batch can be rescued. The handoff then sticks and is drawn again, and waits no more for any that under 2t+1 hold.
    fn worth_awaiting(&self, rules: Rules, batches: Ranges, roster: &Roster) -> Ranges {
        let is_redrawn = self.succession.redraws > 0;
        let patience = if is_redrawn { Feature::PatientRedraws } else { Feature::PatientSeats };
        if !rules.has(patience) || !self.can_catch_up(&batches, roster) {
            Ranges::default()
        } else if is_redrawn {
            batches.without(&self.in_doubt(roster))
        } else {
            batches
        }
    }

    /// Whether 2t+1 of the sitting committee have most of some batches, and the rest can be had. Top-ups then have it running jobs long
    /// before the next could, and it gets none once it is unseated.
    fn can_catch_up(&self, batches: &Ranges, roster: &Roster) -> bool {
        let (committee, all) = (&self.committee, self.weigh(batches));
        let has_most =
            |&seat: &usize| self.lacked(seat).is_some_and(|lacked| 2 * self.weigh(&batches.without(&lacked)) > all);
        roster.serving(committee).without(self.resigned).iter().filter(has_most).count() >= committee.quorum()
            && !self.scarce(committee.t() + 1, |it| roster.serving(it)).meets(batches)
    }

    /// Whether the word of these holders is enough. Release waits for all n until a grace period has passed.
    pub fn suffice(&self, network: &Network, roster: &Roster, stride: Stride, signers: Seats, now: Moment) -> bool {
        let Some((custody, batches)) = self.demands(network.rules, stride, roster) else { return false };
        let (committee, holders) = (&custody.committee, custody.holders_of_all(&batches).among(signers));
        let overdue = now.time_ms >= self.succession.stocked_ms.saturating_add(network.parameters().grace_ms);
        holders.among(roster.serving(committee)).count() >= committee.quorum()
            && (stride == Stride::Seat || overdue || holders.count() == committee.n())
            && self.released_by(stride).is_none_or(|old| self.outlasts(old, holders, roster, now))
            && !self.awaits_derived(network.rules, stride, roster, now)
    }

    fn released_by(&self, stride: Stride) -> Option<&Custody> {
        self.outgoing().find(|custody| stride == Stride::Release(custody.tenure))
    }

    /// Draw.
    pub(crate) fn appoint(&mut self, committee: Committee, now: Moment) {
        self.interrupt_draft();
        let drawn = self.next_custody(committee);
        let succession = &mut self.succession;
        succession.drawn_ms = now.time_ms;
        succession.advance(now);
        succession.bulk = self.extent.batches;
        let passed = succession.incoming.replace(drawn);
        let has_shares = |custody: &Custody| !custody.may_have_had(self.extent.batches).without(&self.lost).is_empty();
        succession.outgoing.extend(passed.filter(has_shares).map(|custody| (custody, false)));
    }

    /// Seat or Release.
    pub(crate) fn hand_over(
        &mut self,
        network: &Network,
        roster: &Roster,
        now: Moment,
        attested: &Attested<Handover>,
    ) -> Result<(), Rejection> {
        let Handover { tenure, stride, made_ms, lower, .. } = attested.statement;
        let (custody, _) = self
            .demands(network.rules, stride, roster)
            .filter(|it| it.0.tenure == tenure)
            .ok_or(Rejection::Outdated)?;
        let signers = attested.verify(network, &custody.committee, custody.committee.quorum())?;
        if now.time_ms > made_ms.saturating_add(Handover::life_ms(network)) || lower.batches != self.uncounted() {
            return Err(Rejection::Outdated);
        } else if !self.suffice(network, roster, stride, signers, now) {
            return Err(Rejection::NotReady);
        }
        self.lower = self.lower + lower;
        let succession = &mut self.succession;
        if let Stride::Release(tenure) = stride {
            let released = succession.outgoing.extract_if(.., |(custody, _)| custody.tenure == tenure);
            self.handoffs += released.filter(|&(_, sat)| sat).count() as u64;
            self.settle_table(signers);
            if network.rules.has(Feature::StandingSummaries) {
                self.release_summaries(signers);
            }
        } else if let Some(incoming) = succession.incoming.take() {
            succession.outgoing.push((std::mem::replace(&mut self.sitting, incoming), true));
            (succession.seated_ms, succession.stocked_ms) = (now.time_ms, now.time_ms);
            succession.advance(now);
        }
        Ok(())
    }
}
