//! What a node's disk keeps failing at. A node whose failures last stands aside, and its seats own up to them.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use ledgerline_ledger::{History, Parameters};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::lock;
use crate::tenure::Tenure;

/// For how many grace periods a failure is held against the disk, if the work is not tried again.
const MEMORY: u32 = 16;
const LEAST_PERIOD: Duration = Duration::from_secs(15);

/// What a node must be able to do for its seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// To open a seat's store.
    Open(Tenure),
    /// To open a book.
    Read(History),
    /// To write the records that it has got.
    File,
    /// To have room for uploads.
    Room,
    /// To store the archive's fragments.
    Fragments,
    /// To copy one half of an estate.
    Inherit(Tenure),
    /// To read a seat's shares back.
    Scrub(Tenure),
    /// To write a sharing that the log has yet to take.
    Stage(Tenure),
    /// To keep one that it has taken.
    Commit(Tenure),
}

impl Duty {
    /// The seat that cannot get at its shares without it.
    pub fn shuts(self) -> Option<Tenure> {
        match self {
            Self::Open(tenure) | Self::Inherit(tenure) | Self::Scrub(tenure) => Some(tenure),
            Self::Read(_) | Self::File | Self::Room | Self::Fragments | Self::Stage(_) | Self::Commit(_) => None,
        }
    }
}

/// Failures with no success between them.
#[derive(Clone, Copy)]
struct Spell {
    first: Instant,
    last: Instant,
}

/// What a node's seats keep failing at.
pub struct Ailments {
    grace: Duration,
    spells: Mutex<BTreeMap<Duty, Spell>>,
    failed: Notify,
}

impl Ailments {
    /// Nothing has failed yet.
    pub fn new(parameters: &Parameters) -> Self {
        Self { grace: Duration::from_millis(parameters.grace_ms), spells: Mutex::default(), failed: Notify::new() }
    }

    /// Takes note of one try at a duty.
    pub fn note(&self, duty: Duty, went_well: bool) {
        let (mut spells, now) = (lock(&self.spells), Instant::now());
        if went_well {
            spells.remove(&duty);
        } else {
            spells.entry(duty).or_insert(Spell { first: now, last: now }).last = now;
            self.failed.notify_one();
        }
    }

    /// The duties that have failed for a grace period, which is as long as a node may be away.
    pub fn lasting(&self) -> Vec<Duty> {
        let mut spells = lock(&self.spells);
        spells.retain(|_, spell| spell.last.elapsed() < self.grace.max(LEAST_PERIOD).saturating_mul(MEMORY));
        spells.iter().filter(|(_, spell)| spell.last - spell.first >= self.grace).map(|(&duty, _)| duty).collect()
    }

    /// Whether some seat's last try at writing a sharing has failed.
    pub fn fails_to_write(&self) -> bool {
        lock(&self.spells).keys().any(|duty| matches!(duty, Duty::Stage(_)))
    }

    /// Waits for the next failure.
    pub async fn failure(&self) {
        self.failed.notified().await;
    }

    /// Whether the node should be relieved of its seats.
    pub fn disk_fails(&self) -> bool {
        !self.lasting().is_empty()
    }
}
