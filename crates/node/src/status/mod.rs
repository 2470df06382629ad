//! What a volunteer sees of their node: a page, and the same figures for Prometheus. None of it is secret.

mod condition;
mod page;

use std::convert::Infallible;
use std::fmt::Write;
use std::future::ready;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::{CONNECTION, CONTENT_TYPE};
use axum::routing::get;
use ledgerline_client::{Backoff, age, has_stopped};
use ledgerline_fragments::Fragments;
use ledgerline_jobs::Jobs;
use ledgerline_ledger::{PartitionId, Ranges, Snapshot};
use ledgerline_messages::fragments::Tally;
use ledgerline_messages::wire::Inventory;
use ledgerline_node_core::{Folder, Node, NodeError};
use ledgerline_seat::Seating;
use tokio::net::TcpListener;
use tokio::time::sleep;

use self::condition::{Condition, Findings};
use crate::dispatch::Parts;
use crate::{blocking, lock};

/// How often a node that is starting looks whether it has to wait.
const LOOK: Duration = Duration::from_secs(1);

/// The node at one moment.
struct Status {
    id: String,
    network: String,
    condition: Condition,
    figures: Vec<Figure>,
    /// Unless they are unknown.
    seats: Option<Vec<Post>>,
}

/// One metric. Its name ends in its unit, and in `_total` if it only grows.
struct Figure {
    name: &'static str,
    meaning: &'static str,
    /// Unless it is unknown.
    value: Option<f64>,
}

/// A seat on a committee.
struct Post {
    partition: PartitionId,
    /// Incoming, sitting or outgoing.
    stage: &'static str,
    shares: Shares,
    rows: u64,
}

/// What a seat has.
#[derive(Clone, Copy, PartialEq)]
enum Shares {
    All,
    Some,
    /// The log says so, but has stopped, or this node cannot see it.
    Unknown,
    /// Likewise, and its store is empty.
    Lost,
}

/// The parts of a node that it tells of.
#[derive(Clone)]
pub(crate) struct Subject {
    node: Arc<Node>,
    jobs: Arc<Jobs>,
    seating: Arc<Seating>,
    fragments: Arc<Fragments>,
}

impl Subject {
    pub fn of(Parts { node, jobs, seating, fragments, .. }: &Parts) -> Self {
        Self { node: node.clone(), jobs: jobs.clone(), seating: seating.clone(), fragments: fragments.clone() }
    }
}

/// Serves `/` and `/metrics`, if the settings say where.
pub(crate) async fn serve(subject: Subject) -> Result<(), NodeError> {
    let Some(address) = subject.node.config.status else { return Ok(()) };
    let status = move || {
        let subject = subject.clone();
        async move { Status::of(&subject).await }
    };
    match serve_at(address, status).await {}
}

/// The same for a node that waits for its data, and so has none of its parts.
pub(crate) async fn serve_while_waiting(folder: &Folder) -> Infallible {
    loop {
        sleep(LOOK).await;
        if let (Ok(Some(_)), Ok(Some(address))) = (folder.awaited_disk(), folder.config().map(|it| it.status)) {
            let id = folder.id().map(|it| it.to_string()).unwrap_or_default();
            let network = folder.network().map(|it| it.id().to_string()).unwrap_or_default();
            let status = move || {
                let (id, network) = (id.clone(), network.clone());
                ready(Status { id, network, condition: Condition::waiting(), figures: Vec::new(), seats: None })
            };
            return serve_at(address, status).await;
        }
    }
}

/// A port that is taken costs only the page. No connection is kept open, since the next answer may be another server's.
async fn serve_at<F>(address: SocketAddr, status: impl Fn() -> F + Clone + Send + Sync + 'static) -> Infallible
where
    F: Future<Output = Status> + Send,
{
    let mut pause = Backoff::from_millis(1000, 60_000);
    let listener = loop {
        match TcpListener::bind(address).await {
            Ok(listener) => break listener,
            Err(error) => tracing::warn!(%address, %error, "cannot serve the status page"),
        }
        pause.wait().await;
    };
    let answer = |kind: &'static str, render: fn(&Status) -> String| {
        let status = status.clone();
        get(move || async move { ([(CONTENT_TYPE, kind), (CONNECTION, "close")], render(&status().await)) })
    };
    let routes = Router::new()
        .route("/", answer("text/html; charset=utf-8", Status::page))
        .route("/metrics", answer("text/plain; version=0.0.4", Status::metrics));
    ledgerline_gateway::http::serve(listener, routes).await
}

impl Status {
    async fn of(Subject { node, jobs, seating, fragments }: &Subject) -> Self {
        let (current, mut stock, mut shortage) = (node.replica().current(), 0, None);
        let seats = posts(node, seating, &current).await;
        for seat in seats.iter().filter(|seat| seat.stage == "sitting") {
            stock += jobs.inventory(Inventory(seat.partition)).await.masks;
            if let Some(seat) = seating.get(seat.partition).await {
                shortage = shortage.max(blocking(move || seat.shortage()).await);
            }
        }
        let has_lost_shares = seats.iter().any(|seat| seat.shares == Shares::Lost);
        let has_unreadable = fragments.has_unreadable();
        let condition = Condition::of(node, &current, Findings { shortage, has_lost_shares, has_unreadable });
        let mut figures = figures(node, &current, &seats, stock);
        let value = Some(shortage.map_or(0, |it| it.bytes) as f64);
        figures.push(Figure { name: "disk_lacking_bytes", meaning: "Disk that it lacks for derived data", value });
        figures.extend(archive_figures(node, &current, fragments));
        Self {
            id: node.id().to_string(),
            network: node.network().id().to_string(),
            condition,
            figures,
            seats: Some(seats),
        }
    }

    fn metrics(&self) -> String {
        let healthy = Figure {
            name: "healthy",
            meaning: "Whether all is well",
            value: Some(u8::from(self.condition.is_good).into()),
        };
        let mut text = String::new();
        for Figure { name, meaning, value } in [&healthy].into_iter().chain(&self.figures) {
            let Some(value) = value else { continue };
            let (kind, name) =
                (if name.ends_with("_total") { "counter" } else { "gauge" }, format!("ledgerline_{name}"));
            _ = writeln!(text, "# HELP {name} {meaning}\n# TYPE {name} {kind}\n{name} {value}");
        }
        text
    }
}

/// Whether the node's stores for a partition have any batch, unless it has none or cannot tell.
pub(crate) async fn has_shares(node: &Node, seating: &Seating, partition: PartitionId) -> Option<bool> {
    let stores = seating.stores_of(node.replica().current().state.partition(partition).ok()?);
    let stores = stores.filter(|stores| !stores.is_empty())?;
    blocking(move || stores.iter().try_fold(false, |has, store| Some(has || !store.batches(..).ok()?.is_empty()))).await
}

async fn posts(node: &Node, seating: &Seating, current: &Snapshot) -> Vec<Post> {
    let mut posts = Vec::new();
    for (partition, custody, seat) in Vec::from_iter(current.state.custodies_of(node.id())) {
        let stage = match custody.tenure {
            tenure if tenure == partition.tenure => "sitting",
            tenure if partition.incoming().is_some_and(|it| it.tenure == tenure) => "incoming",
            _ => "outgoing",
        };
        let has_any = !Ranges::from(0..partition.extent.batches).without(&partition.lost).is_empty();
        let shares = match stage == "sitting" && partition.holders().contains(seat) {
            false => Shares::Some,
            true if !has_stopped(current) => Shares::All,
            true if has_any && has_shares(node, seating, partition.id).await == Some(false) => Shares::Lost,
            true => Shares::Unknown,
        };
        posts.push(Post { partition: partition.id, stage, shares, rows: partition.extent.rows });
    }
    posts
}

fn figures(node: &Node, Snapshot { tip, state }: &Snapshot, seats: &[Post], stock: u64) -> Vec<Figure> {
    let (traffic, used) = (node.follower().endpoint().traffic(), *lock(&node.used));
    let behind = seats.iter().filter(|seat| seat.stage == "sitting" && seat.shares != Shares::All).count();
    let counts = [
        ("seats", "Seats on committees", seats.len() as u64),
        ("seats_behind", "Seats that may lack some shares", behind as u64),
        ("council_seats", "Seats on the council", state.council().has(node.network(), &node.id()).into()),
        ("disk_used_bytes", "Disk used", used.disk_bytes + node.nameless_bytes()),
        ("disk_free_bytes", "Disk left for it", node.free_bytes().unwrap_or(0)),
        ("stocked_masks", "Masks in stock", stock),
        ("month_bytes", "Traffic this month", used.month.bytes),
        ("sent_bytes_total", "Sent since it started", traffic.sent),
        ("received_bytes_total", "Received since it started", traffic.received),
        ("dropped_messages_total", "Messages dropped", traffic.dropped),
        ("log_age_seconds", "Age of the last block", age(*tip).as_secs()),
        ("log_height", "Blocks in the log", tip.height),
        ("log_position", "Position of the log", state.position().0),
        ("epoch", "Epoch", state.epoch()),
        ("rules", "Rules of the log", state.rules().0.into()),
        (
            "ready_to_switch",
            "Ready for the next rules",
            state.proposal().is_some_and(|it| it.is_ready(&node.id())).into(),
        ),
        ("network_nodes", "Nodes in the network", state.roster().nodes().len() as u64),
        ("network_open_jobs", "Jobs open in the network", state.jobs().open().len() as u64),
        ("network_verdicts", "Verdicts in the network", state.verdicts().len() as u64),
    ];
    counts.into_iter().map(|(name, meaning, value)| Figure { name, meaning, value: Some(value as f64) }).collect()
}

/// A network without an archive has none, and only a member has those of its partitions. They are unknown until it has counted all.
fn archive_figures(node: &Node, Snapshot { state, .. }: &Snapshot, fragments: &Fragments) -> Vec<Figure> {
    if !state.has_slots() {
        return Vec::new();
    }
    let mut counts = vec![
        (
            "network_archived_rows",
            "Rows archived in the network",
            Some(state.partitions().map(|it| it.archived_rows()).sum()),
        ),
        ("slots", "Slots of the archive", Some(state.slots().of(&node.id()).count() as u64)),
        ("fragments", "Fragments stored", Some(fragments.count() as u64)),
    ];
    let (counted, seats) = (fragments.tallies(), state.seats_of(node.id()));
    let archives = seats.filter(|(partition, _)| partition.archive().table().is_some());
    let tallies: Option<Vec<Tally>> = archives.map(|(partition, _)| counted.get(&partition.id).copied()).collect();
    if tallies.as_ref().is_none_or(|all| !all.is_empty()) {
        let all = || tallies.iter().flatten();
        let sum = |count: fn(&Tally) -> u64| all().map(count).reduce(|sum, more| sum + more);
        counts.extend([
            ("objects", "Objects that it counts", sum(|it| it.objects)),
            ("fewest_fragments", "Fragments of the scarcest, which needs 256", all().map(|it| it.fewest.into()).min()),
            ("scarce_objects", "Objects with under 640 fragments", sum(|it| it.scarce)),
            ("unreadable_objects", "Objects that cannot be read", sum(|it| it.out_of_reach)),
            ("census_age_seconds", "Age of those counts", all().map(|it| it.age_ms / 1000).max()),
        ]);
    }
    counts
        .into_iter()
        .map(|(name, meaning, value)| Figure { name, meaning, value: value.map(|it| it as f64) })
        .collect()
}
