//! Scans of many chunks beside members who are slow, lost, or out to spoil what crews do alone.

use std::time::Duration;

use super::{Dice, Query, SECOND, Scenario, Step};
use crate::world::sabotage::Sabotage;

/// What a scan of three rounds meets.
#[derive(Clone, Copy)]
enum Fault {
    None,
    /// One member has a fifth of the usual line, and nobody knows yet.
    SlowLine,
    /// It is silent for 5 s in the first round.
    Pause,
    /// t members are, as the second begins.
    PassedOver,
    /// t are killed in the first round.
    EarlyLoss,
    /// One is as the third begins.
    LateLoss,
    /// t are then.
    LateLosses,
    Saboteurs(Sabotage),
    /// One is down until the second begins.
    Return,
}

const FAULTS: [Fault; 11] = {
    use {Fault::*, Sabotage::*};
    let [checks, followers, stalls] = [Saboteurs(SpoilChecks), Saboteurs(SlightFollowers), Saboteurs(Stall)];
    [None, SlowLine, Pause, PassedOver, EarlyLoss, LateLoss, LateLosses, checks, followers, stalls, Return]
};

impl Scenario {
    /// The seed picks the fault.
    pub(super) fn scan(seats: usize, trips: usize, kbit_s: u64, seed: u64, dice: &mut Dice) -> Self {
        let mut scenario = Self::stocked(seats, seats, SECOND * 3600, trips, kbit_s);
        let (fault, members) = (FAULTS[seed as usize % FAULTS.len()], dice.some(seats / 3, seats));
        let some = match fault {
            Fault::SlowLine | Fault::Pause | Fault::LateLoss | Fault::Return => &members[..1],
            _ => &members,
        };
        let each = |step: fn(usize) -> Step| some.iter().map(move |&member| step(member));
        let lasting = match fault {
            Fault::SlowLine => Some(Step::Narrow(some[0]..some[0] + 1, kbit_s / 5)),
            Fault::Saboteurs(sabotage) => Some(Step::Sabotage(members.clone(), sabotage)),
            Fault::Return => Some(Step::Kill(some[0])),
            _ => None,
        };
        scenario.at(SECOND * 20, lasting.into_iter().chain([Step::Phase("scan"), Step::Ask(Query::Sixteenths)]));
        let (rounds, delay) = match fault {
            Fault::PassedOver | Fault::Return => (1, Duration::ZERO),
            Fault::LateLoss | Fault::LateLosses => (2, Duration::ZERO),
            _ => (0, SECOND * 3 / 4),
        };
        scenario.next(Duration::ZERO, [Step::AwaitRounds(rounds)]);
        match fault {
            Fault::Pause | Fault::PassedOver => {
                scenario.next(delay, each(|member| Step::Pause(member, true)));
                scenario.next(SECOND * 5, each(|member| Step::Pause(member, false)));
            }
            Fault::EarlyLoss | Fault::LateLoss | Fault::LateLosses => scenario.next(delay, each(Step::Kill)),
            Fault::Return => scenario.next(delay, each(Step::Start)),
            Fault::None | Fault::SlowLine | Fault::Saboteurs(_) => {}
        }
        scenario.next(Duration::ZERO, [Step::Settle, Step::Phase("after"), Step::NarrowNodes(1_000_000)]);
        scenario
    }
}
