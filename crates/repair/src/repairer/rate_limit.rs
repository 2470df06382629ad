//! How much work one leader can have a member do.
//!
//! Nobody can check a leader's word that it lacks a batch, and whether a repair session comes to anything is up to its leader. So each may
//! have every batch carried once, at full speed. Asking for one again begins a new *pass*, and after a few passes each must follow a pause.
//!
//! A pause ends at a multiple of its length on the council's clock: members that each kept their own time might never all be ready.
//!
//! Honest leaders repeat themselves too, for as long as disks fail. So the long pauses are not for batches that the log knows to be short
//! of holders, and a leader that fails with others rests before it has earned one.

use std::time::Duration;

use ledgerline_ledger::Ranges;
use ledgerline_messages::repair_sessions::RepairSession;

/// One pass is forgiven for each of these beyond the pause, in which the leader makes none.
pub const FORGIVENESS: Duration = Duration::from_secs(60);
const FIRST_PAUSE_MS: u64 = 1000;
/// A member makes no pass for the sake of others once it has been served so many.
const SPARE_PASSES: u32 = 6;
/// No more are held against one who leads for batches that are short of holders.
const NEEDED_PASSES: u32 = 8;
/// With so many a leader that has failed takes a [`REST`],
const TIRING_PASSES: u32 = 10;
/// which outlasts their pause and has one of them forgiven.
pub const REST: Duration = Duration::from_secs(110);

/// For repair sessions that are begun. An honest leader on a bad link begins again and again too, so the longest pause is about a minute.
const BEGUN: Schedule = Schedule { free: 24, doubling: 4, doublings: 6 };
/// For those of which a part has arrived. The longest pause is about an hour.
const SERVED: Schedule = Schedule { free: 5, doubling: 1, doublings: 12 };

/// How the pause grows.
struct Schedule {
    /// The passes that need none.
    free: u32,
    /// After those it doubles with each so many,
    doubling: u32,
    /// and at most so often.
    doublings: u32,
}

/// One leader's, at a member that sends or at one that receives.
pub struct RateLimit {
    lanes: [Option<Lane>; RepairSession::LANES],
    begun: Passes,
    served: Passes,
}

/// The last repair session that was begun in a lane.
struct Lane {
    repair_session: RepairSession,
    /// Those that were begun.
    parts: Ranges,
    is_served: bool,
}

struct Passes {
    schedule: Schedule,
    /// Of the present one.
    batches: Ranges,
    count: u32,
    last_ms: u64,
}

impl Default for RateLimit {
    fn default() -> Self {
        let passes = |schedule| Passes { schedule, batches: Ranges::default(), count: 0, last_ms: 0 };
        Self { lanes: Default::default(), begun: passes(BEGUN), served: passes(SERVED) }
    }
}

impl RateLimit {
    /// Counts a part, unless it has to wait. A repair session's other parts belong to the first that is begun. So does a try at the
    /// same load by a dearer method, which one sender with wrong shares can make necessary for every load.
    pub(crate) fn admit(&mut self, repair_session: &RepairSession, part: u32, now_ms: u64) -> bool {
        let (lane, part) = (&mut self.lanes[usize::from(repair_session.lane)], u64::from(part));
        let price = |it: &RepairSession| (it.rescue, it.rescue && !it.is_hopeful);
        let begun =
            |is_served| Lane { repair_session: repair_session.clone(), parts: (part..part + 1).into(), is_served };
        match lane {
            Some(last) if last.repair_session == *repair_session && !last.parts.contains(part) => {
                last.parts.insert(part..part + 1);
            }
            Some(last)
                if last.repair_session.batches == repair_session.batches
                    && price(&last.repair_session) < price(repair_session) =>
            {
                *last = begun(last.is_served);
            }
            _ if [&self.begun, &self.served].iter().any(|it| it.must_wait(&repair_session.batches, now_ms)) => {
                return false;
            }
            _ => {
                self.begun.charge(&repair_session.batches, now_ms);
                *lane = Some(begun(false));
            }
        }
        true
    }

    /// Notes that the first part of a repair session has arrived.
    pub(crate) fn serve(&mut self, repair_session: &RepairSession, now_ms: u64) {
        let lane = self.lanes[usize::from(repair_session.lane)].as_mut();
        let own = lane.filter(|lane| lane.repair_session.batches == repair_session.batches);
        if !own.is_some_and(|lane| std::mem::replace(&mut lane.is_served, true)) {
            self.served.charge(&repair_session.batches, now_ms);
        }
    }

    /// Notes that the log bears the leader out: too few hold what it asks for.
    pub(crate) fn relent(&mut self) {
        self.served.count = self.served.count.min(NEEDED_PASSES);
    }

    /// Whether another pass would earn the leader a pause of over a minute.
    pub(crate) fn needs_rest(&self, now_ms: u64) -> bool {
        self.served.unforgiven(now_ms) >= TIRING_PASSES
    }

    /// Whether the leader could be served again, and still have a short pause.
    pub(crate) fn can_spare(&self, now_ms: u64) -> bool {
        self.served.unforgiven(now_ms) < SPARE_PASSES
    }
}

impl Passes {
    fn must_wait(&self, batches: &Ranges, now_ms: u64) -> bool {
        let is_paused = self.count >= self.schedule.free && now_ms / self.pause_ms() <= self.last_ms / self.pause_ms();
        is_paused && batches.meets(&self.batches)
    }

    fn charge(&mut self, batches: &Ranges, now_ms: u64) {
        if batches.meets(&self.batches) {
            let Schedule { free, doubling, doublings } = self.schedule;
            self.count = (self.unforgiven(now_ms) + 1).min(free + doubling * doublings);
            (self.batches, self.last_ms) = (Ranges::default(), now_ms);
        }
        self.batches.add(batches);
    }

    fn unforgiven(&self, now_ms: u64) -> u32 {
        // Only quiet beyond the pause counts, or the pause would stop growing at a minute.
        let quiet_ms = now_ms.saturating_sub(self.last_ms + self.pause_ms());
        let forgiven = quiet_ms / self.pause_ms().max(FORGIVENESS.as_millis() as u64);
        u64::from(self.count).saturating_sub(forgiven) as u32
    }

    fn pause_ms(&self) -> u64 {
        FIRST_PAUSE_MS << (self.count.saturating_sub(self.schedule.free) / self.schedule.doubling)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_ledger::{PartitionId, Position};

    use super::*;

    const DAY: u64 = 86_400;

    fn repair_session(batch: u64, nonce: u64) -> RepairSession {
        RepairSession {
            partition: PartitionId(0),
            from: 0,
            to: 0,
            previous: Position(0),
            batches: (batch..batch + 1).into(),
            sharings: Vec::new(),
            content: Default::default(),
            rescue: false,
            is_hopeful: false,
            lane: (batch % RepairSession::LANES as u64) as u8,
            nonce,
        }
    }

    #[test]
    fn a_partition_is_carried_at_once_and_a_part_that_is_begun_for_ever_is_begun_once_a_minute() {
        let mut limit = RateLimit::default();
        assert!((0..1000).all(|batch| (0..4).all(|part| limit.admit(&repair_session(batch, 0), part, 0))));
        for (nonces, parts) in [(1, 1), (DAY, 1), (1, 2)] {
            let mut limit = RateLimit::default();
            let begun =
                (0..DAY).filter(|&at| limit.admit(&repair_session(0, at % nonces), (at % parts) as u32, at * 1000));
            assert!((1000..1420 * parts).contains(&(begun.count() as u64)));
        }
    }

    /// Each has missed some of the leader's calls, so their counts differ.
    #[test]
    fn a_leader_that_fails_for_hours_finds_all_members_ready_together_after_a_small_part_of_that() {
        let (mut members, mut last) = ([(); 5].map(|()| RateLimit::default()), 0);
        for at in (0..DAY).step_by(8) {
            let mut admits = |member: u64| {
                at < 24 * member || members[member as usize].admit(&repair_session(0, at), 0, at * 1000 + 50 * member)
            };
            if (0..5).filter(|&member| admits(member)).count() == 5 {
                last = at;
            }
            assert!(at - last <= (at / 5).min(64), "it has waited since {last} s, and it is {at} s");
        }
    }

    fn is_served(limit: &mut RateLimit, batch: u64, second: u64) -> bool {
        let repair_session = repair_session(batch, second);
        limit.admit(&repair_session, 0, second * 1000).then(|| limit.serve(&repair_session, second * 1000)).is_some()
    }

    #[test]
    fn a_member_that_lost_its_disk_is_served_at_once_and_one_that_always_lacks_is_served_rarely() {
        let mut limit = RateLimit::default();
        assert!((0..1000).all(|batch| is_served(&mut limit, batch, 0)));
        let served = (0..DAY).filter(|&second| is_served(&mut limit, 0, second)).count();
        assert!((24..48).contains(&served), "{served} times in a day");
    }

    #[test]
    fn each_load_of_a_partition_may_be_tried_by_each_method_once() {
        let mut limit = RateLimit::default();
        let mut carry = |batch, (rescue, is_hopeful)| {
            let repair_session = RepairSession { rescue, is_hopeful, ..repair_session(batch, 0) };
            limit.admit(&repair_session, 0, 0).then(|| limit.serve(&repair_session, 0)).is_some()
        };
        let methods = [(false, true), (true, true), (true, false)];
        assert!((0..1000).all(|batch| methods.into_iter().all(|method| carry(batch, method))));
        assert!(!(0..10).all(|_| methods.into_iter().all(|method| carry(0, method))));
    }

    #[test]
    fn a_member_that_stands_in_whenever_it_can_spare_a_pass_is_never_kept_waiting_long() {
        let (mut limit, batch) = (RateLimit::default(), Ranges::from(0..1));
        for second in 0..DAY {
            if limit.can_spare(second * 1000) {
                is_served(&mut limit, 0, second);
            }
            assert!([&limit.begun, &limit.served].iter().all(|it| !it.must_wait(&batch, (second + 4) * 1000)));
        }
    }
}
