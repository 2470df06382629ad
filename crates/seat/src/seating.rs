//! Opening the seats that the log gives a node.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use ledgerline_ledger::{Custody, Partition, PartitionId, Snapshot, State};
use ledgerline_node_core::{Node, NodeError};
use ledgerline_query::Format;
use ledgerline_store::{Error, Store};
use tokio::sync::{Notify, watch};
use tokio::task::{AbortHandle, JoinSet};

use super::{Duty, Seat, Tenure, deeds, fitness};
use crate::blocking;

const RETRY: Duration = Duration::from_secs(1);
const MENDING: Duration = Duration::from_secs(10);

/// Picks some of a node's seats.
pub(super) type Filter = fn(&Partition, &Custody) -> bool;

const SITTING: Filter = |partition, custody| partition.tenure == custody.tenure;
const ALL: Filter = |_, _| true;

/// A node's seats, each from its committee's Draw to its Release.
pub struct Seating {
    pub(super) node: Arc<Node>,
    /// A seat that cannot be opened is `None` until it can.
    pub(super) seats: watch::Sender<BTreeMap<Tenure, Option<Arc<Seat>>>>,
    /// Held while opening or erasing, so that no seat is opened behind the eraser.
    pub(super) changing: tokio::sync::Mutex<()>,
    /// Wakes the eraser when a seat has no more need of an estate.
    pub(super) bequeathed: Notify,
}

impl Seating {
    /// It opens no seat until it [runs](Self::run).
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, seats: watch::Sender::default(), changing: Default::default(), bequeathed: Notify::new() }
    }

    /// The node's seat on a partition's sitting committee, unless it has none, its disk fails, or its key is lost.
    pub async fn get(&self, partition: PartitionId) -> Option<Arc<Seat>> {
        let sitting = self.tenures(&self.node.replica().current().state, SITTING);
        let tenure = sitting.into_iter().find(|it| it.partition == partition)?;
        let is_settled = |seats: &BTreeMap<_, _>| {
            seats.contains_key(&tenure) || is_released(&self.node.replica().current().state, tenure)
        };
        self.seats.subscribe().wait_for(is_settled).await.ok()?.get(&tenure)?.clone().filter(|seat| seat.keys.is_some())
    }

    /// The node's stores that have all of a partition's drivers, an estate among them. `None` while a seat is not open.
    pub fn stores_of(&self, partition: &Partition) -> Option<Vec<Store>> {
        let (seats, mut stores) = (self.seats.borrow(), Vec::new());
        let store = |tenure| Some(seats.get(&tenure)?.as_ref()?.store.clone());
        let own = partition.custodies().filter(|it| it.committee.seat_of(&self.node.id()).is_some());
        for custody in own.filter(|it| partition.range_of(it) == partition.range) {
            stores.push(store(Tenure::of(partition, custody))?);
            stores.extend(custody.forebear.and_then(|whole| store(whole.into())));
        }
        Some(stores)
    }

    /// Runs `work` for each seat that has its key, while its committee sits. It ends only if some work panics.
    pub async fn each<F>(&self, work: impl Fn(Arc<Seat>) -> F) -> Result<(), NodeError>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let with_key = |seat: Arc<Seat>| OptionFuture::from(seat.keys.is_some().then(|| work(seat))).map(drop);
        self.each_of(SITTING, with_key).await
    }

    /// Runs `work` for each seat, incoming and outgoing ones too.
    pub async fn each_held<F>(&self, work: impl Fn(Arc<Seat>) -> F) -> Result<(), NodeError>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.each_of(ALL, work).await
    }

    async fn each_of<F>(&self, filter: Filter, work: impl Fn(Arc<Seat>) -> F) -> Result<(), NodeError>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (mut seats, mut states) = (self.seats.subscribe(), self.node.replica().watch());
        let (mut started, mut tasks) = (BTreeMap::<Tenure, AbortHandle>::new(), JoinSet::new());
        loop {
            let wanted = self.tenures(&states.borrow_and_update().clone().state, filter);
            started.extract_if(.., |tenure, _| !wanted.contains(tenure)).for_each(|(_, task)| task.abort());
            for seat in seats.borrow_and_update().values().flatten().filter(|seat| wanted.contains(&seat.tenure)) {
                started.entry(seat.tenure).or_insert_with(|| tasks.spawn(work(seat.clone())));
            }
            tokio::select! {
                _ = seats.changed() => {}
                _ = states.changed() => {}
                Some(Err(error)) = tasks.join_next() => if error.is_panic() {
                    return Err(NodeError::Panicked);
                },
            }
        }
    }

    /// Opens each seat, has it follow its partition's history, and erases it in the end.
    pub async fn run(self: Arc<Self>) -> Result<(), NodeError> {
        tokio::select! {
            ended = self.each_held(Seat::follow) => ended,
            ended = self.each_held(|seat| self.clone().bequeath(seat)) => ended,
            ended = self.each_held(Seat::forget) => ended,
            ended = self.each_held(Seat::resign) => ended,
            ended = self.each_held(Seat::keep_deed) => ended,
            ended = self.each_held(|seat| self.clone().complete(seat)) => ended,
            ended = self.each_held(Seat::supersede) => ended,
            never = deeds::show(&self.node) => match never {},
            never = fitness::disclaim(&self.node) => match never {},
            never = self.mend_keys() => match never {},
            error = self.open_all() => Err(error),
            never = self.erase_all() => match never {},
        }
    }

    /// Keys are read only at the start, and deeds after a decree. Rot in their files would add up unseen, and cost many seats at one restart.
    async fn mend_keys(&self) -> Infallible {
        loop {
            tokio::time::sleep(MENDING).await;
            let node = self.node.clone();
            let seats = Vec::from_iter(self.seats.borrow().values().flatten().cloned());
            let mend = move || {
                // Whoever deletes the node's folder must not find its keys back.
                node.folder().check_format()?;
                let own = node.keys().mend();
                seats
                    .iter()
                    .map(|seat| seat.store.mend_key().and(seat.mend_deed().map_err(Error::from)))
                    .fold(own.map_err(Error::from), Result::and)
            };
            if let Err(error) = blocking(mend).await {
                tracing::warn!(%error, "cannot mend the file of a key or a deed");
            }
        }
    }

    /// Ends only at a store that a later release wrote.
    async fn open_all(&self) -> NodeError {
        let format = Arc::new(Format::new(&self.node.network().charter().schema));
        loop {
            let closed = |current: &Arc<Snapshot>| {
                let is_closed = |tenure: &Tenure| self.seats.borrow().get(tenure).is_none_or(Option::is_none);
                let seats = current.state.custodies_of(self.node.id());
                let seats = seats.map(|(partition, custody, _)| {
                    (Tenure::of(partition, custody), partition.range_of(custody), custody)
                });
                let closed: Vec<_> = seats.filter(|it| is_closed(&it.0)).map(|it| (it.0, it.1, it.2.clone())).collect();
                (!closed.is_empty()).then_some(closed)
            };
            let mut failed = false;
            for (tenure, range, Custody { committee, forebear, origin, .. }) in self.node.replica().until(closed).await
            {
                let _opening = self.changing.lock().await;
                if is_released(&self.node.replica().current().state, tenure) {
                    self.seats.send_modify(|_| ());
                    continue;
                }
                let (node, format) = (self.node.clone(), format.clone());
                let opened =
                    blocking(move || Seat::open(node, format, tenure, committee, range, forebear, origin)).await;
                if let Err(error @ Error::UnknownFormat(_)) = opened {
                    return NodeError::Store(error);
                }
                let seat = opened.inspect_err(|error| tracing::warn!(?tenure, %error, "cannot open a seat")).ok();
                self.node.ailments.note(Duty::Open(tenure), seat.is_some());
                failed |= seat.is_none();
                self.seats.send_modify(|seats| _ = seats.insert(tenure, seat.map(Arc::new)));
            }
            if failed {
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    pub(super) fn tenures(&self, state: &State, filter: Filter) -> Vec<Tenure> {
        let seats = state.custodies_of(self.node.id()).filter(|(partition, custody, _)| filter(partition, custody));
        seats.map(|(partition, custody, _)| Tenure::of(partition, custody)).collect()
    }
}

pub(super) fn is_released(state: &State, tenure: Tenure) -> bool {
    state.has_ended(tenure.partition, tenure.number)
}
