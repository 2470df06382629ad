//! How often one leader can have the same batches begun. Whether an errand then comes to anything is up to its leader, so each
//! start is charged.
//!
//! An honest leader on a bad link starts again and again too. So the pause grows slowly, to a small part of the time that has been
//! lost. It ends at a multiple of its length on the council's clock: members that each kept their own time might never all be ready.

use ledgerline_client::errands::Errand;
use ledgerline_ledger::Ranges;

/// The passes over its batches that a leader has without a pause.
const FREE: u32 = 24;
/// After those, the pause doubles with each so many.
const DOUBLING: u32 = 4;
const FIRST_PAUSE_MS: u64 = 1000;
/// Makes the longest pause about a minute, which an honest leader may have to wait once all is well again.
const MOST_PASSES: u32 = FREE + 6 * DOUBLING;
/// One pass is forgiven for each of these beyond the pause, in which the leader begins none.
const FORGIVENESS_MS: u64 = 60_000;

/// What one leader has begun with this member, as a sender or as a receiver.
#[derive(Default)]
pub struct Starts {
    /// The last errand that was begun in each lane, and which of its parts.
    lanes: [Option<(Errand, Ranges)>; Errand::LANES],
    /// The batches of the present pass.
    begun: Ranges,
    passes: u32,
    last_ms: u64,
}

impl Starts {
    /// Counts a part, unless it has to wait. An errand's other parts belong to its start.
    pub fn admit(&mut self, errand: &Errand, part: u32, now_ms: u64) -> bool {
        let (lane, part) = (&mut self.lanes[usize::from(errand.lane)], u64::from(part));
        let goes_on = lane.as_ref().is_some_and(|(last, begun)| last == errand && !begun.contains(part));
        if !goes_on && errand.batches.meets(&self.begun) {
            let pause_ms = FIRST_PAUSE_MS << (self.passes.saturating_sub(FREE) / DOUBLING);
            if self.passes >= FREE && now_ms / pause_ms <= self.last_ms / pause_ms {
                return false;
            }
            let forgiven = now_ms.saturating_sub(self.last_ms + pause_ms) / FORGIVENESS_MS.max(pause_ms);
            self.passes = MOST_PASSES.min(u64::from(self.passes).saturating_sub(forgiven) as u32 + 1);
            (self.begun, self.last_ms) = (Ranges::default(), now_ms);
        }
        self.begun.add(&errand.batches);
        lane.take_if(|_| !goes_on);
        lane.get_or_insert_with(|| (errand.clone(), Ranges::default())).1.insert(part..part + 1);
        true
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_ledger::{PartitionId, Position};

    use super::*;

    const DAY: u64 = 86_400;

    fn errand(batch: u64, nonce: u64) -> Errand {
        Errand {
            partition: PartitionId(0),
            from: 0,
            to: 0,
            previous: Position(0),
            batches: (batch..batch + 1).into(),
            sharings: Vec::new(),
            rescue: false,
            is_hopeful: false,
            lane: (batch % Errand::LANES as u64) as u8,
            nonce,
        }
    }

    #[test]
    fn a_partition_is_carried_at_once_and_a_part_that_is_begun_for_ever_is_begun_once_a_minute() {
        let mut starts = Starts::default();
        assert!((0..1000).all(|batch| (0..4).all(|part| starts.admit(&errand(batch, 0), part, 0))));
        for (nonces, parts) in [(1, 1), (DAY, 1), (1, 2)] {
            let mut starts = Starts::default();
            let begun = (0..DAY).filter(|&at| starts.admit(&errand(0, at % nonces), (at % parts) as u32, at * 1000));
            assert!((1000..1420 * parts).contains(&(begun.count() as u64)));
        }
    }

    /// Each has missed some of the leader's calls, so their counts differ.
    #[test]
    fn a_leader_that_fails_for_hours_finds_all_members_ready_together_after_a_small_part_of_that() {
        let (mut members, mut last) = ([(); 5].map(|()| Starts::default()), 0);
        for at in (0..DAY).step_by(8) {
            let mut admits = |member: u64| {
                at < 24 * member || members[member as usize].admit(&errand(0, at), 0, at * 1000 + 50 * member)
            };
            if (0..5).filter(|&member| admits(member)).count() == 5 {
                last = at;
            }
            assert!(at - last <= (at / 5).min(64), "it has waited since {last} s, and it is {at} s");
        }
    }
}
