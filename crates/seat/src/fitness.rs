//! Owning up to a seat that this node cannot fill.
//!
//! Such a node still answers registrations, so the log would count it for ever unless it spoke. It [resigns](Resignation) a seat
//! whose key it has lost. While its disk keeps failing it stands aside, as at one of its limits, and is replaced like any node
//! that leaves. And it never lets the log count shares that it cannot get at.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Entry, Holding, PartitionId, Ranges, Resignation, Signed, Snapshot, State};
use ledgerline_store::BatchId;
use tokio::time::sleep;

use super::{Duty, Seat, Seating, Tenure};
use crate::blocking;
use ledgerline_node_core::Node;

/// The least time between two claims.
const PAUSE: Duration = Duration::from_secs(1);

/// Says that a seat holds nothing, while it cannot get at its shares. Its audit takes that back once it can.
pub(super) async fn disclaim(node: &Node) -> Infallible {
    loop {
        node.ailments.failure().await;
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

impl Seating {
    /// Whether the log takes this node to lack some of a partition's batches that it may have: its disk fails to give them just
    /// now, or it gives them again and the log has yet to hear.
    pub async fn is_failing(&self, id: PartitionId) -> bool {
        let current = self.node.replica().current();
        let own = self.tenures(&current.state, |_, _| true).into_iter().filter(|tenure| tenure.partition == id);
        let seats: Option<Vec<_>> = own.map(|tenure| self.seats.borrow().get(&tenure)?.clone()).collect();
        let is_shut = self.node.ailments.lasting().into_iter().filter_map(Duty::shuts).any(|it| it.partition == id);
        let Some(seats) = seats.filter(|_| !is_shut) else { return true };
        blocking(move || seats.iter().any(|seat| may_have_lacked(seat, &current.state))).await
    }
}

/// A sharing that is known to have been replaced does not count, or an old disk would keep a true loss from being given up.
fn may_have_lacked(seat: &Seat, state: &State) -> bool {
    let lacked = || state.partition(seat.tenure.partition).ok()?.custody(seat.tenure.number)?.lacked(seat.place);
    let index = seat.index();
    let may_be_current = |id: &BatchId| index.borrow().get(id.sequence).is_none_or(|saved| saved.sharing == id.name);
    let may_have = |range: &Range<u64>| {
        seat.store.has_unavailable(range.clone()).unwrap_or(true)
            || !seat.store.read_back(range.clone(), may_be_current).is_ok_and(|sound| sound.is_empty())
    };
    lacked().is_some_and(|lacked| seat.retired().stored_for(&lacked).as_slice().iter().any(may_have))
}

impl Seat {
    /// Takes note of one try at a duty.
    pub fn note(&self, duty: fn(Tenure) -> Duty, went_well: bool) {
        self.node.ailments.note(duty(self.tenure), went_well);
    }

    /// Gives the seat up if its key is lost.
    pub(super) async fn resign(self: Arc<Self>) {
        if self.keys.is_none() {
            self.give_up("the epoch key that it was drawn with is gone").await;
        }
    }

    /// Has the log take the seat for vacant.
    pub async fn give_up(&self, why: &str) {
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
