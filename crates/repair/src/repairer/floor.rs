//! One leader at a time on each [`Track`], since two repair pipelines would mostly carry the same batches.
//!
//! This is mutual exclusion by consent (Ricart and Agrawala, 1981). A member leads once it has asked the fellows who might, and none
//! has objected. One objects while it leads, or while it asks too and has the better rank. Small repairs of different batches go side by side.
//!
//! A liar can always object. So a fellow owes a member the time for which that has waited, and what the member gains meanwhile
//! pays it off. The t who are furthest overdrawn are not heeded. All others are, or a crowd that slowed every leader would have all lead at once.
//! But a member that has waited for nothing as long as any repair session lasts gives way only to those who outrank it, until it gains again.

use std::cmp::Reverse;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_committee::{Place, PublicKey};
use ledgerline_ledger::{Position, Ranges, Seats, Snapshot};
use ledgerline_messages::repair_sessions::{Claim, Track};
use ledgerline_seat::Seat;
use ledgerline_sharing::Digest;
use tokio::time::{Instant, sleep};

use super::Repairer;
use super::payload::PART;
use crate::{ABANDONED, READYING, TURN, custody_of, lock};

/// How long a part may take to arrive, from the call to join it.
pub const COURTESY: Duration = super::ATTEMPTS.saturating_add(READYING);

/// What one member knows of who leads on one track.
pub struct Floor {
    /// By seat.
    accounts: Vec<Account>,
    /// The fellows whom this member outranks.
    juniors: Seats,
    /// What all fellows owe together, up to [`ABANDONED`]. At that, parts lengthen nobody's credit, or liars would each have it by turns.
    debt: Duration,
    /// Each claim of this member's that is being answered has a clone.
    asking: Arc<()>,
    /// How many repair pipelines it leads, or is about to.
    repair_pipelines: usize,
    /// Their batches. A large one has only those that have set out, and leaves the rest to any small one that wants them sooner.
    pub(crate) batches: Ranges,
    /// The last re-sharing when one of those ended.
    ended: Position,
    /// How many parts have arrived, whoever led.
    pub(crate) parts: u64,
    /// When the last did.
    pub(crate) arrival: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// When the fellow was last seen to want the floor, unless it has since said that it does not.
    claimed: Option<Instant>,
    debt: Duration,
    /// The elements that its repair sessions have brought. They lengthen its credit, and pay nothing until the log has them.
    brought: usize,
    /// When they last brought a part, other than of a small repair.
    led: Option<Instant>,
}

/// The floor, which is free again once this is dropped.
pub struct Lead<'a> {
    repairer: &'a Repairer,
    pub(crate) track: Track,
}

/// The wait that so many elements are worth.
fn worth(elements: usize) -> Duration {
    COURTESY.mul_f64(elements as f64 / PART as f64)
}

/// The floor for derived batches ranks the members differently, since one member cannot lead for those and for many saved ones.
fn occasion(seat: &Seat, track: Track) -> Digest {
    let is_derived = track == Track::Derived;
    Digest::of(if is_derived { "turn to lead for derived batches" } else { "turn to lead" }, &seat.tenure.number)
}

impl Floor {
    fn new(seats: usize) -> Self {
        let (debt, asking, repair_pipelines, batches, ended, parts, arrival) = Default::default();
        Self {
            accounts: vec![Account::default(); seats],
            juniors: Seats::default(),
            debt,
            asking,
            repair_pipelines,
            batches,
            ended,
            parts,
            arrival,
        }
    }

    pub fn of(seat: &Seat, track: Track) -> Self {
        let (seats, rank) = (seat.committee.n(), |place| seat.committee.rank(place, &occasion(seat, track)));
        Self { juniors: (0..seats).filter(|&fellow| rank(fellow) > rank(seat.place)).collect(), ..Self::new(seats) }
    }

    /// Notes that a fellow leads, or may be about to.
    pub(crate) fn hear(&mut self, leader: Place) {
        self.accounts[leader].claimed = Some(Instant::now());
    }

    /// Notes that a part has arrived.
    pub(crate) fn credit(&mut self, leader: Place, elements: usize) {
        (self.parts, self.arrival) = (self.parts + 1, Some(Instant::now()));
        self.accounts[leader].brought += elements;
    }

    /// Notes that it was a fellow's, and of a repair that goes beside no other.
    pub(crate) fn note_rival(&mut self, leader: Place) {
        self.accounts[leader].led = Some(Instant::now());
    }

    /// A fellow that has brought such a part since some time, outranks this member, and is heeded.
    pub(crate) fn senior_rival(&self, since: Instant) -> Option<Place> {
        let rivals = Seats::from_iter((0..self.accounts.len()).filter(|&seat| self.accounts[seat].led >= Some(since)));
        rivals.without(self.juniors).without(self.defaulters()).iter().next()
    }

    /// Notes that this member lacks nothing.
    pub(crate) fn forgive(&mut self) {
        self.debt = Duration::ZERO;
        self.accounts.iter_mut().for_each(|it| *it = Account { claimed: it.claimed, ..Account::default() });
    }

    /// Answers a fellow's claim. One that has not seen this member's last entry would carry its batches again.
    fn consents(&mut self, claimant: Place, outranks: bool, previous: Position) -> bool {
        let is_asking = Arc::strong_count(&self.asking) > 1;
        let consents = self.repair_pipelines == 0 && previous >= self.ended && (outranks || !is_asking);
        if consents {
            self.hear(claimant);
        }
        consents
    }

    /// Takes a fellow's answer to this member's claim, which says nothing of what the fellow has claimed since.
    fn note_answer(&mut self, fellow: Place, asked: Instant, consents: bool) {
        match consents {
            true => _ = self.accounts[fellow].claimed.take_if(|claimed| *claimed <= asked),
            false => self.hear(fellow),
        }
    }

    /// Charges some fellows for a wait, in which this member has gained so many elements.
    fn charge(&mut self, awaited: Seats, wait: Duration, gained: usize) {
        if !awaited.is_empty() {
            self.debt = ABANDONED.min((self.debt + wait).saturating_sub(worth(gained)));
        }
        for fellow in awaited.iter() {
            let debt = &mut self.accounts[fellow].debt;
            *debt = (*debt + wait).saturating_sub(worth(gained));
        }
    }

    fn defaulters(&self) -> Seats {
        let most = if self.debt < ABANDONED { ABANDONED } else { COURTESY };
        let overdraft = |it: &Account| it.debt.checked_sub(most.min(COURTESY + worth(it.brought)));
        let mut overdrawn =
            Vec::from_iter((0..).zip(&self.accounts).filter_map(|(seat, it)| Some((seat, overdraft(it)?))));
        overdrawn.sort_by_key(|&(_, overdraft)| Reverse(overdraft));
        overdrawn.into_iter().take(self.accounts.len() / 3).map(|(seat, _)| seat).collect()
    }

    /// Those whose claims are heeded, and still stand.
    fn claimants(&self, stands: impl Fn(Instant) -> bool) -> Seats {
        let passed_over = if self.debt < ABANDONED { Seats::default() } else { self.juniors };
        let claims = |&seat: &Place| self.accounts[seat].claimed.is_some_and(&stands);
        Seats::from_iter((0..self.accounts.len()).filter(claims)).without(self.defaulters()).without(passed_over)
    }
}

impl Repairer {
    pub(super) fn floor(&self, track: Track) -> MutexGuard<'_, Floor> {
        lock(&self.floors[track as usize])
    }

    /// Waits for this member's turn, and for its fellows' consent. `None` as soon as it `wants` nothing.
    pub(super) async fn await_floor(
        &self,
        track: Track,
        wants: impl Fn(&Snapshot) -> Option<Ranges>,
    ) -> Option<Lead<'_>> {
        let (node, mut awaited) = (&self.seat.node, Seats::default());
        let mut wanted = wants(&node.replica().current())?;
        loop {
            let (began, stretch) = (Instant::now(), self.canvass_for(track).timing.stretch());
            let occasion = occasion(&self.seat, track);
            let turn =
                TURN * (self.turn_among(self.contenders(&wanted)?.0, &occasion) + self.deference(track, &wanted));
            let pause = if awaited.is_empty() { turn } else { (TURN + turn).mul_f64(stretch) };
            self.unless(|it| wants(it).is_none(), sleep(pause)).await?;
            let still_wanted = wants(&*node.caught_up().await)?;
            let outcome = self.claim(track, &still_wanted).await?;
            // It is nobody's fault if this member or the log has stood still.
            let wait = began.elapsed().div_f64(stretch).min(TURN + turn + READYING);
            let gained = self.seat.stored_len(&wanted.without(&still_wanted));
            self.floor(track).charge(awaited, wait, gained);
            match outcome {
                Ok(lead) => return Some(lead),
                Err(rivals) => (awaited, wanted) = (rivals, still_wanted),
            }
        }
    }

    /// Takes the floor without asking, from leaders who have brought nothing for long.
    pub(super) fn seize_floor(&self, track: Track, batches: &Ranges) -> Lead<'_> {
        Lead::new(self, &mut self.floor(track), track, batches)
    }

    pub(crate) fn consents(&self, caller: &PublicKey, Claim { track, batches, previous, .. }: Claim) -> bool {
        let rank = |seat| self.seat.committee.rank(seat, &occasion(&self.seat, track));
        let Some(claimant) = self.seat.committee.seat_of(caller).filter(|_| batches.is_tidy_below(u64::MAX)) else {
            return false;
        };
        let outranks = rank(claimant) < rank(self.seat.place);
        if track != Track::Small {
            return self.floor(track).consents(claimant, outranks, previous);
        }
        // What a large repair pipeline has brought may have been missed, and it will not bring that again.
        let current = self.seat.node.replica().current();
        let lacked = custody_of(&self.seat, &current).and_then(|(_, own)| own.lacked(self.seat.place));
        let is_to_come =
            self.floor(Track::Large).batches.meets(&batches.without(&batches.without(&lacked.unwrap_or_default())));
        let mut floor = self.floor(track);
        let leads_others = floor.repair_pipelines > 0 && !floor.batches.meets(&batches);
        !is_to_come && (leads_others || floor.consents(claimant, outranks, previous))
    }

    /// Takes the floor, or says who is in the way. A fellow that does not answer is, if it was last seen to want it.
    async fn claim(&self, track: Track, batches: &Ranges) -> Option<Result<Lead<'_>, Seats>> {
        let (seat, members) = (&self.seat, &self.seat.committee.members);
        let (contenders, previous) = self.contenders(batches)?;
        let returned = self.returned(batches).await;
        let (partition, tenure) = (seat.tenure.partition, seat.tenure.number);
        let small = if track == Track::Small { batches.clone() } else { Ranges::default() };
        let claim = Claim { partition, tenure, track, batches: small, previous };
        let timing = &self.canvass_for(track).timing;
        let stands = |claimed| timing.is_running(claimed, COURTESY);
        let (asked, _asking) = (Instant::now(), self.floor(track).asking.clone());
        let claimants = self.floor(track).claimants(stands);
        let fellows = Seats::from_iter([contenders, returned, claimants].into_iter().flat_map(Seats::iter))
            .without(self.floor(track).defaulters());
        let ask = async |fellow: Place| {
            if let Some(consents) = seat.node.ask(&members[fellow].id, claim.clone()).await {
                self.floor(track).note_answer(fellow, asked, consents);
            }
        };
        timing.timeout(READYING, join_all(fellows.among(self.present()).iter().map(ask))).await;
        let heeded = self.present();
        let mut floor = self.floor(track);
        let rivals = floor.claimants(stands).among(heeded);
        Some(if rivals.is_empty() { Ok(Lead::new(self, &mut floor, track, batches)) } else { Err(rivals) })
    }

    /// The members who might lead for some batches and are not absent, and the last re-sharing of any like those. They are those who lack
    /// any. But if this member lacks none, it is standing in, and so might all the others.
    fn contenders(&self, batches: &Ranges) -> Option<(Seats, Position)> {
        let current = self.seat.node.replica().current();
        let (_, own) = custody_of(&self.seat, &current)?;
        let (serving, holders) = (current.state.roster().serving(&own.committee), own.holders_of_all(batches));
        Some((
            if holders.contains(self.seat.place) { serving } else { serving.without(holders) },
            own.reshared_like(batches),
        ))
    }

    /// For how many more turns a member waits whose batches are safe, while fellows lack some that are short of holders.
    fn deference(&self, track: Track, batches: &Ranges) -> u32 {
        let short = self.short_batches(&self.seat.node.replica().current());
        let can_wait = track != Track::Derived && !self.is_urgent(self.seat.tenure.number, track);
        if can_wait && !short.is_empty() && !short.meets(batches) { self.seat.committee.t() as u32 } else { 0 }
    }

    /// The members who lack any of some batches, and answer though the log has them as absent. Members often come back together.
    async fn returned(&self, batches: &Ranges) -> Seats {
        let (current, committee) = (self.seat.node.replica().current(), &self.seat.committee);
        let holders = custody_of(&self.seat, &current).map(|(_, own)| own.holders_of_all(batches)).unwrap_or_default();
        let absent =
            Seats::from_iter(0..committee.n()).without(current.state.roster().serving(committee)).without(holders);
        if absent.is_empty() { absent } else { absent.among(self.tasks.detector.of(committee).await) }
    }

    /// The fellows who have not been missed for long. A busy one misses a probe now and then, and while links lag it is most
    /// likely behind its own repair session's bytes. But one that the log has as absent is not, however lately it has led.
    fn present(&self) -> Seats {
        let (members, lags) = (&self.seat.committee.members, !self.tasks.lags.own().is_zero());
        let current = self.seat.node.replica().current();
        let is_present = |&seat: &Place| {
            let id = &members[seat].id;
            (lags && !current.state.roster().is_absent(id)) || self.tasks.detector.silence(id) < READYING
        };
        (0..members.len()).filter(|&seat| seat != self.seat.place).filter(is_present).collect()
    }
}

impl<'a> Lead<'a> {
    fn new(repairer: &'a Repairer, floor: &mut Floor, track: Track, batches: &Ranges) -> Self {
        floor.repair_pipelines += 1;
        if track == Track::Small {
            floor.batches.add(batches);
        }
        Self { repairer, track }
    }
}

impl Drop for Lead<'_> {
    fn drop(&mut self) {
        let current = self.repairer.seat.node.replica().current();
        let own = custody_of(&self.repairer.seat, &current).map(|it| it.1);
        let last = own.map(|own| if self.track == Track::Derived { own.derived.reshared } else { own.reshared });
        let mut floor = self.repairer.floor(self.track);
        (floor.repair_pipelines, floor.ended) = (floor.repair_pipelines - 1, last.unwrap_or_default());
        if floor.repair_pipelines == 0 {
            floor.batches = Ranges::default();
        }
    }
}

#[cfg(test)]
mod tests;
