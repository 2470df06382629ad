//! Leaving the floor to fellows who lead errands already. Two convoys at once mostly carry the same batches.
//!
//! A liar can hold the floor and do nothing with it. That is a turn wasted like any other, so it goes on the bench, where
//! it counts only if few waste theirs: when a crowd makes every leader slow, they still wait for each other.
//!
//! Or it can end convoy after convoy that brings next to nothing. So each owes a member the time for which that has waited,
//! and what the member gains meanwhile pays that off. It waits no more for the t who owe most.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_committee::{Bench, Committee, PublicKey};
use ledgerline_ledger::Position;
use tokio::time::Instant;

use super::cargo::PART;
use super::serve::ABANDONED;

/// How long a part may take to arrive, from the call to join it.
pub const COURTESY: Duration = super::ATTEMPTS.saturating_add(super::READYING);
/// For how long a leader may be missed and keep the floor. A busy one misses a probe now and then, and a convoy that begins
/// beside its own carries a whole window again.
const ABSENCE: Duration = Duration::from_secs(5);

/// The fellows whose errands one member has joined.
pub struct Rivals {
    committee: Committee,
    bench: Bench,
    leaders: BTreeMap<PublicKey, Rival>,
    /// When a part of any errand last arrived, its own included.
    arrival: Option<Instant>,
    /// How many have.
    pub parts: u64,
    /// When one of a fellow's last did.
    rivals_arrival: Option<Instant>,
    /// What each owes for waits since this member last lacked nothing.
    debts: BTreeMap<PublicKey, Duration>,
    /// Those who owe too much to be waited for.
    defaulters: Vec<PublicKey>,
}

struct Rival {
    /// The re-sharing that its convoy is to follow.
    previous: Position,
    heard: Instant,
    /// How long this member has waited for that convoy, and how much of that since a part arrived.
    waited: Duration,
    idled: Duration,
    /// Whether that has been counted against it.
    is_marked: bool,
    /// The last re-sharing that it knew of, if it has ended its convoy since it was last heard. Its account stays, or a liar would
    /// give up now and then.
    ended: Option<Position>,
    /// Whether it has said that more loads are to follow those that it last had signed.
    goes_on: bool,
}

impl Rivals {
    pub fn new(committee: Committee, bench: Bench) -> Self {
        Self {
            committee,
            bench,
            leaders: BTreeMap::new(),
            arrival: None,
            parts: 0,
            rivals_arrival: None,
            debts: BTreeMap::new(),
            defaulters: Vec::new(),
        }
    }

    /// Notes that a fellow has called for a part of an errand, which is to follow the log's last re-sharing.
    pub fn hear(&mut self, leader: PublicKey, previous: Position, now: Instant) {
        let known = self.leaders.remove(&leader);
        let fresh = Rival {
            previous,
            heard: now,
            waited: Duration::ZERO,
            idled: Duration::ZERO,
            is_marked: false,
            ended: None,
            goes_on: known.as_ref().is_some_and(|rival| rival.goes_on),
        };
        let known = known.filter(|rival| rival.previous >= previous);
        self.leaders.insert(leader, Rival { heard: now, ended: None, ..known.unwrap_or(fresh) });
    }

    /// Notes that the part has arrived.
    pub fn credit(&mut self, leader: &PublicKey, now: Instant) {
        self.parts += 1;
        self.arrival = Some(now);
        if let Some(rival) = self.leaders.get_mut(leader) {
            (rival.heard, rival.idled, self.rivals_arrival) = (now, Duration::ZERO, Some(now));
        }
    }

    /// Notes that a fellow is having the successor of `previous` signed, and whether its convoy goes on after that.
    pub fn hear_of_entry(&mut self, leader: &PublicKey, previous: Position, goes_on: bool) {
        let Some(rival) = self.leaders.get_mut(leader) else { return };
        if rival.previous < previous {
            (rival.previous, rival.waited) = (previous, Duration::ZERO);
        }
        rival.goes_on = goes_on;
    }

    /// Notes that a fellow's convoy has ended. That word may overtake the block with the `last` re-sharing, and counts only from then.
    pub fn dismiss(&mut self, leader: &PublicKey, last: Position) {
        self.leaders.entry(*leader).and_modify(|rival| (rival.ended, rival.goes_on) = (Some(last), false));
    }

    /// Notes that a wait has ended, and has brought this member so many elements that it lacked.
    pub fn settle(&mut self, gained: usize) {
        let paying = self.debts.iter_mut().filter(|(leader, _)| !self.defaulters.contains(leader));
        paying.for_each(|(_, debt)| *debt = debt.saturating_sub(COURTESY.mul_f64(gained as f64 / PART as f64)));
        let mut owing = Vec::from_iter(self.debts.iter().filter(|(_, debt)| **debt >= COURTESY));
        owing.sort_by_key(|(_, debt)| std::cmp::Reverse(**debt));
        self.defaulters = owing.into_iter().take(self.committee.t()).map(|(leader, _)| *leader).collect();
    }

    /// Notes that this member lacks nothing.
    pub fn forgive(&mut self) {
        (self.debts, self.defaulters) = Default::default();
    }

    /// Whether to cut a convoy short that began at some moment, for a fellow who has called since and `outranks` this member.
    /// It is charged the `loss`.
    pub fn give_way(&mut self, began: Instant, loss: Duration, outranks: impl Fn(&PublicKey) -> bool) -> bool {
        let counts = |leader| !self.bench.wastes_turns(&self.committee, leader) && !self.defaulters.contains(leader);
        let callers = self.leaders.iter().filter(|(leader, rival)| rival.heard > began && counts(leader));
        let callers = Vec::from_iter(callers.filter(|(leader, _)| outranks(leader)));
        callers.iter().for_each(|(leader, _)| *self.debts.entry(**leader).or_default() += loss);
        !callers.is_empty()
    }

    pub fn have_advanced_since(&self, moment: Instant) -> bool {
        self.rivals_arrival > Some(moment)
    }

    /// Whether parts are still arriving. Between two convoys, the last one's count.
    pub fn are_advancing(&self, is_running: impl Fn(Instant, Duration) -> bool) -> bool {
        self.arrival.is_some_and(|arrival| is_running(arrival, COURTESY))
    }

    /// Whether to leave the successor of `previous` to others for a further `pause`, which is charged to them.
    pub fn defer(
        &mut self,
        previous: Position,
        pause: Duration,
        is_running: impl Fn(Instant, Duration) -> bool,
        absence: impl Fn(&PublicKey) -> Duration,
    ) -> bool {
        let (Self { committee, bench, leaders, debts, defaulters, .. }, mut deferred) = (self, false);
        for (leader, rival) in leaders.iter_mut().filter(|(_, rival)| rival.goes_on || rival.previous >= previous) {
            if !rival.is_marked && (rival.idled >= COURTESY || rival.waited >= ABANDONED) {
                bench.mark_conductor(*leader, COURTESY.as_secs_f32());
                rival.is_marked = true;
            }
            let has_left = absence(leader) >= ABSENCE || rival.ended.is_some_and(|last| last <= previous);
            let is_live = !has_left && is_running(rival.heard, COURTESY + pause);
            if is_live && !bench.wastes_turns(committee, leader) && !defaulters.contains(leader) {
                *debts.entry(*leader).or_default() += pause;
                (rival.waited, rival.idled, deferred) = (rival.waited + pause, rival.idled + pause, true);
            }
        }
        deferred
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::{EpochKey, Member};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn at(now: Instant) -> impl Fn(Instant, Duration) -> bool {
        move |since, base| now < since + base
    }

    fn rivals() -> Rivals {
        let member = |index| Member { id: PublicKey([index; 32]), epoch_key: EpochKey([0; 32]) };
        Rivals::new(Committee { members: (0..7).map(member).collect() }, Bench::default())
    }

    /// How long a member waits, up to an hour, while some `leaders` call every second and never finish a convoy.
    fn wait(rivals: &mut Rivals, previous: u64, leaders: &[u8], parts_arrive: bool) -> Duration {
        let start = Instant::now();
        let mut defers = |second| {
            let now = start + SECOND * second;
            for leader in leaders.iter().map(|&index| PublicKey([index; 32])) {
                rivals.hear(leader, Position(previous), now);
                parts_arrive.then(|| rivals.credit(&leader, now));
            }
            rivals.defer(Position(previous), SECOND, at(now), |_| Duration::ZERO)
        };
        SECOND * (0..3600).take_while(|&second| defers(second)).count() as u32
    }

    #[test]
    fn liars_who_hold_the_floor_are_waited_for_once_and_stop_no_later_convoy() {
        for (parts_arrive, first) in [(false, COURTESY), (true, ABANDONED)] {
            let (mut rivals, began) = (rivals(), Instant::now());
            assert_eq!(wait(&mut rivals, 0, &[1, 2], parts_arrive), first);
            assert_eq!(wait(&mut rivals, 1, &[1, 2], parts_arrive), Duration::ZERO);
            assert!(!rivals.give_way(began, SECOND, |_| true));
        }
    }

    #[test]
    fn a_leader_is_waited_for_through_many_convoys_only_if_they_bring_enough() {
        for (gained, convoys) in [(PART / 100, 4), (PART, 100)] {
            let (mut rivals, now) = (rivals(), Instant::now());
            let is_awaited = |&convoy: &u64| {
                rivals.hear(PublicKey([1; 32]), Position(convoy), now);
                let deferred = rivals.defer(Position(convoy), 10 * SECOND, at(now), |_| Duration::ZERO);
                rivals.settle(gained);
                deferred
            };
            assert_eq!((0..100).take_while(is_awaited).count(), convoys);
        }
    }

    #[test]
    fn a_liar_who_calls_whenever_a_member_begins_is_soon_given_way_to_no_more() {
        let (mut rivals, began, liar) = (rivals(), Instant::now(), PublicKey([1; 32]));
        let gives_way = |_: &u32| {
            rivals.settle(0);
            rivals.hear(liar, Position(0), began + SECOND);
            rivals.dismiss(&liar, Position(0));
            rivals.give_way(began, 10 * SECOND, |_| true)
        };
        assert_eq!((0..100).take_while(gives_way).count(), 4);
    }

    #[test]
    fn a_top_up_advances_between_its_convoys_whoever_leads_them() {
        for has_called in [true, false] {
            let (mut rivals, now, leader) = (rivals(), Instant::now(), PublicKey([1; 32]));
            has_called.then(|| rivals.hear(leader, Position(0), now));
            assert!(!rivals.are_advancing(at(now)));
            rivals.credit(&leader, now);
            rivals.hear(leader, Position(1), now);
            assert!(rivals.are_advancing(at(now + SECOND)) && !rivals.are_advancing(at(now + COURTESY)));
        }
    }

    #[test]
    fn a_leader_keeps_the_floor_through_a_missed_probe_but_not_through_a_lasting_absence() {
        let (mut rivals, now) = (rivals(), Instant::now());
        let leader = PublicKey([1; 32]);
        rivals.hear(leader, Position(0), now);
        rivals.bench.miss(leader);
        assert_eq!(
            [SECOND, ABSENCE].map(|absence| rivals.defer(Position(0), SECOND, at(now), |_| absence)),
            [true, false]
        );
    }

    #[test]
    fn a_convoy_has_ended_only_for_a_member_that_has_seen_its_last_entry() {
        let (mut rivals, now, leader) = (rivals(), Instant::now(), PublicKey([1; 32]));
        rivals.hear(leader, Position(7), now);
        for (last, later, is_awaited) in [(7, SECOND, false), (9, SECOND, true), (u64::MAX, 2 * COURTESY, false)] {
            rivals.dismiss(&leader, Position(last));
            assert_eq!(rivals.defer(Position(7), SECOND, at(now + later), |_| Duration::ZERO), is_awaited);
        }
    }

    #[test]
    fn leaders_are_still_waited_for_when_more_than_t_are_slow() {
        let mut rivals = rivals();
        (1..=2).for_each(|leader| _ = wait(&mut rivals, leader.into(), &[leader], false));
        assert!(wait(&mut rivals, 3, &[3], false) > ABANDONED);
    }
}
