//! What a piece of work is for, which decides its share of whatever is scarce.

use borsh::{BorshDeserialize, BorshSerialize};

/// The bytes a second that a volunteer's line is taken to send, until it has been measured: 50 Mbit/s.
pub const USUAL_RATE: u64 = 6_250_000;

/// A kind of work. The most urgent is the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Class {
    /// The log, probes, votes and signatures.
    Control,
    /// Testing and saving uploads, for which a driver waits.
    Intake,
    /// Re-sharing a few batches that members of the sitting committee have missed, for which jobs wait.
    TopUp,
    /// Re-sharing what too few members hold.
    Rescue,
    /// Answering an analyst.
    Job,
    /// Any other re-sharing: a handoff, or a large top-up.
    Repair,
    /// What nobody waits for yet, such as masks for the stock.
    Background,
    /// Bytes that are sent only to measure a line.
    Filler,
}

impl Class {
    /// In order, so that `class as usize` is an index.
    pub const ALL: [Self; 8] = {
        use Class::*;
        [Control, Intake, TopUp, Rescue, Job, Repair, Background, Filler]
    };

    /// Classes that want more than there is share it in these proportions. None is zero, so none starves.
    pub fn weight(self) -> u32 {
        match self {
            Self::Control | Self::Intake | Self::TopUp => 32,
            Self::Rescue => 16,
            Self::Job => 8,
            Self::Repair => 4,
            Self::Background | Self::Filler => 1,
        }
    }

    /// The part of a line that it gets while both want all of it.
    pub fn share_beside(self, other: Self) -> f64 {
        f64::from(self.weight()) / f64::from(self.weight() + other.weight())
    }
}
