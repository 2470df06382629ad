//! Calling a committee's members together.

use std::collections::BTreeMap;
use std::future::ready;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Class, Committee, Place, PublicKey, Signature};
use ledgerline_ledger::{Attested, Seats, Statement};
use ledgerline_messages::wire::Call;
use ledgerline_seat::Seat;
use ledgerline_tasks::detector::Detector;
use ledgerline_tasks::timing::Timing;
use tokio::time::{Instant, sleep};

use crate::{READYING, SLOW_READYING, TURN, lock};

/// How long those who lag are waited for once 2t+1 have answered, and they have no excuse left.
const STRAGGLING: Duration = Duration::from_secs(4);
/// The same, for those who can be done without.
const GLANCE: Duration = Duration::from_millis(200);
/// A member that has been missed for so long is taken to be gone, and not to be paused.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// How long a member remembers who took no part in its repair sessions.
const MEMORY: Duration = Duration::from_secs(120);

/// Some members of a committee.
#[derive(Clone, Copy)]
pub struct Audience<'a> {
    pub(crate) committee: &'a Committee,
    pub(crate) seats: Seats,
    /// Those who are not worth a long wait.
    pub(crate) spare: Seats,
    /// With fewer the call is in vain.
    pub(crate) needed: usize,
    /// For how long any other is waited for, because much would be done again without it.
    pub(crate) forbearance: Duration,
}

/// The fellows of an audience who are worth its forbearance, for those who wait for them in another way.
pub struct Awaited {
    detector: Arc<Detector>,
    members: BTreeMap<Place, PublicKey>,
    forbearance: Duration,
}

impl Awaited {
    pub fn wait_for(&self, seat: Place) -> Duration {
        let may_return = self.members.get(&seat).is_some_and(|id| self.detector.silence(id) < self.forbearance);
        if may_return { self.forbearance } else { Duration::ZERO }
    }
}

/// How one seat asks its fellows, or another committee, and how long it waits for them.
pub struct Canvass {
    seat: Arc<Seat>,
    detector: Arc<Detector>,
    /// For every wait that bytes on their way can lengthen.
    pub timing: Timing,
    /// Who answered probes and yet did not sign for the last repair session that it led, and when they last had a fair wait.
    idlers: Arc<Mutex<Option<(Seats, Instant)>>>,
}

impl Canvass {
    pub fn new(seat: Arc<Seat>, detector: Arc<Detector>, timing: Timing) -> Arc<Self> {
        Arc::new(Self { seat, detector, timing, idlers: Arc::default() })
    }

    /// The same, but its waits go by the lag of another class.
    pub fn of_class(&self, class: Class) -> Self {
        let (seat, detector, idlers) = (self.seat.clone(), self.detector.clone(), self.idlers.clone());
        Self { seat, detector, timing: self.timing.of_class(class), idlers }
    }

    pub fn idlers(&self) -> Seats {
        remembered(*lock(&self.idlers))
    }

    pub fn note_idlers(&self, seats: Seats) {
        let mut idlers = lock(&self.idlers);
        let known = idlers.filter(|_| !seats.is_empty() && seats.without(remembered(*idlers)).is_empty());
        *idlers = Some((seats, known.map_or_else(Instant::now, |(_, at)| at)));
    }

    /// Some of this member's fellows. One that has lately taken no part must not slow every repair session.
    pub fn fellows(&self, seats: Seats) -> Audience<'_> {
        let committee = &self.seat.committee;
        Audience { committee, seats, spare: self.idlers(), needed: committee.quorum(), forbearance: Duration::ZERO }
    }

    pub fn awaited(&self, Audience { committee, seats, spare, forbearance, .. }: Audience<'_>) -> Awaited {
        let members = seats.without(spare).iter().map(|seat| (seat, committee.members[seat].id)).collect();
        Awaited { detector: self.detector.clone(), members, forbearance }
    }

    /// Asks some fellows to sign a statement, and keeps the genuine signatures.
    pub async fn attest<T, C>(&self, seats: Seats, statement: T, request: impl Fn(T) -> C) -> Attested<T>
    where
        T: Statement + Clone,
        C: Call<Reply = Option<Signature>> + Clone,
    {
        self.attest_among(self.fellows(seats), statement, request).await
    }

    /// The same for any audience of fellows.
    pub async fn attest_among<T, C>(&self, fellows: Audience<'_>, statement: T, request: impl Fn(T) -> C) -> Attested<T>
    where
        T: Statement + Clone,
        C: Call<Reply = Option<Signature>> + Clone,
    {
        let (members, digest) = (&self.seat.committee.members, statement.digest(self.seat.node.network()));
        let genuine = |seat: usize, reply: C::Reply| reply.filter(|it| members[seat].id.signed(&digest, it));
        let replies = self.ask(fellows, request(statement.clone()), READYING, ready(()), genuine).await;
        Attested { statement, signatures: replies.into_iter().map(|(seat, it)| (seat as u8, it)).collect() }
    }

    /// Returns those who say yes to a call.
    pub async fn poll<C>(&self, audience: Audience<'_>, call: C, patience: Duration) -> Seats
    where
        C: Call<Reply = bool> + Clone,
    {
        self.poll_until(audience, call, patience, ready(())).await
    }

    /// The same, but those who lag have an excuse until `overdue`.
    pub async fn poll_until<C>(
        &self,
        audience: Audience<'_>,
        call: C,
        patience: Duration,
        overdue: impl Future<Output = ()>,
    ) -> Seats
    where
        C: Call<Reply = bool> + Clone,
    {
        let replies = self.ask(audience, call, patience, overdue, |_, yes| yes.then_some(())).await;
        replies.iter().map(|reply| reply.0).collect()
    }

    /// Patience runs out only once enough have agreed, or too few are left that answer probes. To call again would only add to their load.
    async fn ask<C: Call + Clone, T>(
        &self,
        audience @ Audience { committee, seats, spare, needed, .. }: Audience<'_>,
        call: C,
        patience: Duration,
        overdue: impl Future<Output = ()>,
        accept: impl Fn(usize, C::Reply) -> Option<T>,
    ) -> Vec<(usize, T)> {
        let mut calls = FuturesUnordered::new();
        for (seat, call) in seats.iter().zip(std::iter::repeat(call)) {
            calls.push(async move { (seat, self.seat.node.ask(&committee.members[seat].id, call).await) });
        }
        let (began, mut heard, mut good) = (Instant::now(), Seats::default(), Vec::new());
        let (mut overdue, mut is_overdue) = (pin!(overdue), false);
        let (mut quorate_after, awaited) = (None, self.awaited(audience));
        let mut limits = FuturesUnordered::from_iter([self.timing.sleep_from(began, patience)]);
        loop {
            tokio::select! {
                biased;
                () = &mut overdue, if !is_overdue => is_overdue = true,
                answer = calls.next() => {
                    let Some((seat, reply)) = answer else { break };
                    heard = heard.with(seat);
                    good.extend(reply.and_then(|reply| Some((seat, accept(seat, reply)?))));
                }
                _ = limits.next() => {
                    let unheard = seats.without(heard);
                    let answering = unheard.without(self.detector.silent(committee));
                    let may_suffice = (1..=answering.count()).contains(&needed.saturating_sub(good.len()));
                    let waited = began.elapsed().saturating_sub(quorate_after.unwrap_or_default());
                    let forbears = unheard.iter().any(|seat| waited < awaited.wait_for(seat));
                    if !(forbears || may_suffice && self.timing.is_running(began, SLOW_READYING)) {
                        break;
                    }
                    limits.push(self.timing.sleep_from(Instant::now(), TURN));
                }
                () = sleep(TURN) => {}
            }
            if good.len() >= committee.quorum() {
                let now = Instant::now();
                let took = *quorate_after.get_or_insert(now - began);
                let is_gone = |seat: Place| self.detector.silence(&committee.members[seat].id) >= LONGEST_PAUSE;
                if seats.without(spare).without(heard).iter().all(is_gone) {
                    limits.push(self.timing.sleep_from(now + took, GLANCE));
                } else if is_overdue {
                    limits.push(self.timing.sleep_from(now + took, STRAGGLING));
                }
            }
        }
        good
    }
}

fn remembered(idlers: Option<(Seats, Instant)>) -> Seats {
    idlers.filter(|(_, at)| at.elapsed() < MEMORY).map_or(Seats::default(), |(seats, _)| seats)
}
