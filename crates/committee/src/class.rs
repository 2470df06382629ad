//! What a piece of work is for, which decides its share of whatever is scarce.

use std::time::Duration;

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
    /// Re-sharing what too few members hold.
    Rescue,
    /// Answering an analyst.
    Job,
    /// Any other re-sharing: a handoff or a top-up.
    Repair,
    /// What nobody waits for yet, such as masks for the stock.
    Background,
}

impl Class {
    /// In order, so that `class as usize` is an index.
    pub const ALL: [Self; 6] = [Self::Control, Self::Intake, Self::Rescue, Self::Job, Self::Repair, Self::Background];

    /// Classes that want more than there is share it in these proportions. None is zero, so none starves.
    pub fn weight(self) -> u32 {
        match self {
            Self::Control | Self::Intake => 32,
            Self::Rescue => 16,
            Self::Job => 8,
            Self::Repair => 4,
            Self::Background => 1,
        }
    }
}

/// How much of a node's line repairs and background work leave to a job that is sending.
pub struct Yielding;

impl Yielding {
    /// For how long at a stretch repairs make do with their [least share](Self::least_share). Unbroken jobs at that share would make a loss certain.
    pub const ALLOWANCE: Duration = Duration::from_secs(90);
    /// The seconds of it that come back in each with no job.
    pub const EARNED: f64 = 0.25;
    /// What they keep once it has been spent.
    pub const SHARE: f64 = 1.0 / 3.0;

    /// A repair yields only while its committee lacks no more members than this.
    pub const MOST_LACKING: usize = 3;

    /// What they keep at first of a line of so many bytes a second: a tenth, and more of a narrow one. There a repair's timeouts
    /// are long already, and they grow with its waits.
    pub fn least_share(rate: f64) -> f64 {
        (0.1 * USUAL_RATE as f64 / rate).clamp(0.1, Self::SHARE)
    }

    /// The parts of the time, each with its share of such a line, if jobs send for the part `busy`.
    pub fn shares(rate: f64, busy: f64) -> [(f64, f64); 3] {
        let allowed = busy.min((1.0 - busy) * Self::EARNED);
        [(1.0 - busy, 1.0), (allowed, Self::least_share(rate)), (busy - allowed, Self::SHARE)]
    }
}
