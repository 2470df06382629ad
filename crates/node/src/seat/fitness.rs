//! Owning up to a seat that this node cannot fill.
//!
//! Such a node still answers registrations, so the log would count it for ever unless it spoke. It [resigns](Resignation) a seat
//! whose key it has lost. While its disk keeps failing it stands aside, as at one of its limits, and is replaced like any node
//! that leaves. And it never lets the log count shares that it cannot get at.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_ledger::{Entry, History, Holding, Parameters, Ranges, Resignation, Signed, Snapshot};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::{Seat, Tenure};
use crate::{Node, lock};

/// For how many grace periods a failure is held against the disk, if the work is not tried again.
const MEMORY: u32 = 16;
const LEAST_PERIOD: Duration = Duration::from_secs(15);
/// The least time between two claims.
const PAUSE: Duration = Duration::from_secs(1);

/// What a node must be able to do for its seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    Open(Tenure),
    /// To open a book.
    Read(History),
    /// To write the records that it has got.
    File,
    /// To have room for uploads.
    Room,
    /// To copy one half of an estate.
    Inherit(Tenure),
    Scrub(Tenure),
    Stage(Tenure),
    Commit(Tenure),
}

impl Duty {
    /// The seat that cannot get at its shares without it.
    fn shuts(self) -> Option<Tenure> {
        match self {
            Self::Open(tenure) | Self::Inherit(tenure) | Self::Scrub(tenure) => Some(tenure),
            Self::Read(_) | Self::File | Self::Room | Self::Stage(_) | Self::Commit(_) => None,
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
pub(crate) struct Ailments {
    grace: Duration,
    spells: Mutex<BTreeMap<Duty, Spell>>,
    failed: Notify,
}

impl Ailments {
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
    fn lasting(&self) -> Vec<Duty> {
        let mut spells = lock(&self.spells);
        spells.retain(|_, spell| spell.last.elapsed() < self.grace.max(LEAST_PERIOD).saturating_mul(MEMORY));
        spells.iter().filter(|(_, spell)| spell.last - spell.first >= self.grace).map(|(&duty, _)| duty).collect()
    }

    /// Whether the node should be relieved of its seats.
    pub fn disk_fails(&self) -> bool {
        !self.lasting().is_empty()
    }
}

/// Says that a seat holds nothing, while it cannot get at its shares. Its audit takes that back once it can.
pub(super) async fn disclaim(node: &Node) -> Infallible {
    loop {
        node.ailments.failed.notified().await;
        let current = node.caught_up().await;
        for duty in node.ailments.lasting() {
            if let Some(claim) = duty.shuts().and_then(|tenure| nothing_held(node, &current, tenure)) {
                tracing::error!(?duty, "a seat cannot get at its shares");
                _ = node.submit(&Entry::Holding(Signed::new(node.network(), &node.keys().signing, claim))).await;
            }
        }
        sleep(PAUSE).await;
    }
}

/// The claim that a seat holds nothing, unless the log knows that.
fn nothing_held(node: &Node, current: &Snapshot, tenure: Tenure) -> Option<Holding> {
    let partition = current.state.partition(tenure.partition).ok()?;
    let (custody, batches) = (partition.custody(tenure.number)?, partition.extent.batches);
    let missing = Ranges::from(0..batches).without(&partition.lost);
    let is_news = !missing.without(&custody.lacked(custody.committee.seat_of(&node.id())?)?).is_empty();
    let as_of = current.state.position();
    is_news.then_some(Holding { partition: partition.id, tenure: tenure.number, as_of, batches, missing })
}

impl Seat {
    /// Takes note of one try at a duty.
    pub(crate) fn note(&self, duty: fn(Tenure) -> Duty, went_well: bool) {
        self.node.ailments.note(duty(self.tenure), went_well);
    }

    /// Gives the seat up if its key is lost.
    pub(super) async fn resign(self: Arc<Self>) {
        if self.keys.is_none() {
            self.give_up("the epoch key that it was drawn with is gone").await;
        }
    }

    /// Has the log take the seat for vacant.
    pub(crate) async fn give_up(&self, why: &str) {
        let (node, Tenure { partition, number }) = (&self.node, self.tenure);
        let is_due = |current: &Snapshot| {
            let custody = current.state.partition(partition).ok().and_then(|it| it.custody(number));
            custody.is_some_and(|it| !it.resigned.contains(self.place))
        };
        while is_due(&*node.caught_up().await) {
            tracing::warn!(tenure = ?self.tenure, why, "resigning a seat");
            let resignation = Resignation { partition, tenure: number };
            _ = node.submit(&Entry::Resignation(Signed::new(node.network(), &node.keys().signing, resignation))).await;
            sleep(PAUSE).await;
        }
    }
}
