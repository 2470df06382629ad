//! Opening the seats that the log gives a node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{PartitionId, Snapshot};
use ledgerline_query::Format;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::{Seat, Tenure};
use crate::{Node, NodeError, blocking};

const RETRY: Duration = Duration::from_secs(1);

/// A node's seats.
pub struct Seating {
    node: Arc<Node>,
    /// A seat whose store cannot be opened is `None` until it can.
    seats: watch::Sender<BTreeMap<Tenure, Option<Arc<Seat>>>>,
}

impl Seating {
    pub(crate) fn new(node: Arc<Node>) -> Self {
        Self { node, seats: watch::Sender::default() }
    }

    /// The node's seat on a partition's committee, as the state now has it, unless it has none or its disk fails.
    pub async fn get(&self, partition: PartitionId) -> Option<Arc<Seat>> {
        let tenure = self.tenures(&self.node.replica().current()).into_iter().find(|it| it.partition == partition)?;
        self.seats.subscribe().wait_for(|seats| seats.contains_key(&tenure)).await.ok()?[&tenure].clone()
    }

    /// Runs `work` for each seat that the node has or gets, each in a task of its own. It ends only if one panics.
    pub(crate) async fn each<F>(&self, work: impl Fn(Arc<Seat>) -> F) -> Result<(), NodeError>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (mut seats, mut started, mut tasks) = (self.seats.subscribe(), Vec::new(), JoinSet::new());
        loop {
            for seat in seats.borrow_and_update().values().flatten() {
                if !started.contains(&seat.tenure) {
                    started.push(seat.tenure);
                    tasks.spawn(work(seat.clone()));
                }
            }
            tokio::select! {
                _ = seats.changed() => {}
                Some(Err(_)) = tasks.join_next() => return Err(NodeError::Panicked),
            }
        }
    }

    /// Opens each seat, and has it follow its partition's history.
    pub(crate) async fn run(self: Arc<Self>) -> Result<(), NodeError> {
        tokio::select! {
            ended = self.each(Seat::follow) => ended,
            never = self.open_all() => match never {},
        }
    }

    async fn open_all(&self) -> std::convert::Infallible {
        let format = Arc::new(Format::new(&self.node.network().charter().schema));
        loop {
            let is_closed = |tenure: &Tenure| self.seats.borrow().get(tenure).is_none_or(Option::is_none);
            let closed = |current: &Arc<Snapshot>| {
                let tenure = self.tenures(current).into_iter().find(is_closed)?;
                Some((tenure, current.state.partition(tenure.partition).ok()?.committee.clone()))
            };
            let (tenure, committee) = self.node.replica().until(closed).await;
            let (node, format) = (self.node.clone(), format.clone());
            let opened = blocking(move || Seat::open(node, format, tenure, committee)).await;
            let seat = opened.inspect_err(|error| tracing::error!(?tenure, %error, "cannot open a seat")).ok();
            let failed = seat.is_none();
            self.seats.send_modify(|seats| _ = seats.insert(tenure, seat.map(Arc::new)));
            if failed {
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    fn tenures(&self, current: &Snapshot) -> Vec<Tenure> {
        let seats = current.state.seats_of(self.node.id());
        seats.map(|(partition, _)| Tenure { partition: partition.id, number: partition.handoffs }).collect()
    }
}
