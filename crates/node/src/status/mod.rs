//! What a volunteer sees of their node: a page, and the same figures for Prometheus. None of it is secret.

mod page;

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::Html;
use axum::routing::get;
use ledgerline_client::reach::Reachability;
use ledgerline_client::{age, is_current};
use ledgerline_fragments::Fragments;
use ledgerline_jobs::Jobs;
use ledgerline_ledger::{PartitionId, Snapshot};
use ledgerline_messages::fragments::Tally;
use ledgerline_messages::wire::Inventory;
use ledgerline_node_core::{Node, NodeError};
use ledgerline_seat::{Seating, Shortage};
use tokio::net::TcpListener;

use crate::dispatch::Parts;
use crate::{blocking, lock};

/// The node at one moment.
struct Status {
    id: String,
    network: String,
    /// In a sentence, and whether that is good news.
    condition: (&'static str, bool),
    figures: Vec<Figure>,
    seats: Vec<Post>,
}

/// One metric. Its name ends in its unit, and in `_total` if it only grows.
struct Figure {
    name: &'static str,
    meaning: &'static str,
    value: f64,
}

/// A seat on a committee.
struct Post {
    partition: PartitionId,
    /// Incoming, sitting or outgoing.
    stage: &'static str,
    holds_all: bool,
    rows: u64,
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
    let listener = TcpListener::bind(address).await.map_err(|error| NodeError::Listen(address, error))?;
    let page = async |State(subject)| Html(Status::of(&subject).await.page());
    let metrics =
        async |State(subject)| ([(CONTENT_TYPE, "text/plain; version=0.0.4")], Status::of(&subject).await.metrics());
    let routes = Router::new().route("/", get(page)).route("/metrics", get(metrics)).with_state(subject);
    match ledgerline_gateway::http::serve(listener, routes).await {}
}

impl Status {
    async fn of(Subject { node, jobs, seating, fragments }: &Subject) -> Self {
        let (current, mut stock, mut shortage) = (node.replica().current(), 0, None);
        let seats = posts(node, &current);
        for seat in seats.iter().filter(|seat| seat.stage == "sitting") {
            stock += jobs.inventory(Inventory(seat.partition)).await.masks;
            if let Some(seat) = seating.get(seat.partition).await {
                shortage = shortage.max(blocking(move || seat.shortage()).await);
            }
        }
        let (condition, mut figures) = (condition(node, &current, shortage), figures(node, &current, &seats, stock));
        let value = shortage.map_or(0, |it| it.bytes) as f64;
        figures.push(Figure { name: "disk_lacking_bytes", meaning: "Disk that it lacks for derived data", value });
        figures.extend(archive_figures(node, &current, fragments));
        Self { id: node.id().to_string(), network: node.network().id().to_string(), condition, figures, seats }
    }

    fn metrics(&self) -> String {
        let healthy =
            Figure { name: "healthy", meaning: "Whether all is well", value: u8::from(self.condition.1).into() };
        let mut text = String::new();
        for Figure { name, meaning, value } in [&healthy].into_iter().chain(&self.figures) {
            let (kind, name) =
                (if name.ends_with("_total") { "counter" } else { "gauge" }, format!("ledgerline_{name}"));
            _ = writeln!(text, "# HELP {name} {meaning}\n# TYPE {name} {kind}\n{name} {value}");
        }
        text
    }
}

fn condition(
    node: &Node,
    current @ Snapshot { state, .. }: &Snapshot,
    shortage: Option<Shortage>,
) -> (&'static str, bool) {
    let (id, roster) = (node.id(), state.roster());
    let is_free = node.is_relieved(state);
    let is_named = state.verdicts().iter().any(|named| named.node == id);
    let stays_for_the_council = state.has_let_go(&id) && state.council().needs(node.network(), &id);
    match () {
        () if is_free && is_named => ("Named in a verdict. It holds no shares, and can be switched off.", false),
        () if is_free && roster.is_revoked(&id) => {
            ("Its member group no longer vouches for it. It holds no shares, and can be switched off.", false)
        }
        () if lock(&node.used).is_resting => ("Near its limit on traffic, and resting until the month ends.", false),
        () if !is_current(current) => ("Cannot see the log's latest blocks. Run ledgerline node doctor.", false),
        () if matches!(*node.reachability.borrow(), Reachability::Unreachable(_)) => {
            ("Other nodes cannot reach it, so it gets no seats. Check its address, its firewall and its router.", false)
        }
        () if roster.node(&id).is_none() => ("Not on the roster yet.", false),
        () if is_named => ("Named in a verdict.", false),
        () if roster.is_revoked(&id) => ("Its member group no longer vouches for it.", false),
        () if is_free && node.pressing_limit().is_some() => {
            ("Near one of its limits, and standing aside. It holds no shares, and can be switched off.", false)
        }
        () if node.pressing_limit().is_some() => ("Near one of its limits, and standing aside.", false),
        () if node.ailments.disk_fails() => ("Its disk is full or failing, so it is standing aside.", false),
        () if is_free => ("It has handed over all its shares, and can be switched off.", true),
        () if roster.is_absent(&id) => ("It has missed the last registration, and counts as absent.", false),
        () if state.custodies_of(id).any(|(partition, ..)| !partition.in_doubt(roster).is_empty()) => {
            ("Too few nodes hold its partition's shares. Keep it running, and run ledgerline status.", false)
        }
        () if stays_for_the_council => (
            "It has handed over its shares, but sits on the council until another node can take its place. Keep it running. If \
             this lasts, ask for a new node with open council ports.",
            true,
        ),
        () if state.is_stranded(node.network(), &id) => {
            ("It wants to leave, and no other node can take its seat. Keep it running, and ask for a new node.", false)
        }
        () if state.has_let_go(&id) && node.keeps_fragments.load(Relaxed) => {
            ("Handing on the archive's fragments, whose next owners may be slow or down. Keep it running.", true)
        }
        () if roster.is_leaving(&id) => ("Handing over its shares. Keep it running.", true),
        () if state.custodies_of(id).next().is_none() && state.slots().owners().contains(&id) => {
            ("Storing the archive's fragments, and ready for a seat.", true)
        }
        () if state.custodies_of(id).next().is_none() => ("In reserve, and ready for a seat.", true),
        () if !state.custodies_of(id).any(|(_, custody, seat)| custody.holders().contains(seat)) => {
            ("It has a seat, and is catching up on its shares.", true)
        }
        () if shortage.is_some_and(|it| it.is_total) => {
            ("Its disk has no room for the summary or other derived data, which slows jobs. Give it more.", false)
        }
        () if shortage.is_some() => {
            ("Its disk has no room for derived columns, which slows jobs. Give it more.", false)
        }
        () => ("Holding shares, and in step with the network.", true),
    }
}

fn posts(node: &Node, current: &Snapshot) -> Vec<Post> {
    let custodies = current.state.custodies_of(node.id());
    let posts = custodies.map(|(partition, custody, seat)| {
        let is_incoming = partition.incoming().is_some_and(|it| it.tenure == custody.tenure);
        let is_sitting = custody.tenure == partition.tenure;
        let stage = if is_sitting {
            "sitting"
        } else if is_incoming {
            "incoming"
        } else {
            "outgoing"
        };
        let holds_all = is_sitting && partition.holders().contains(seat);
        Post { partition: partition.id, stage, holds_all, rows: partition.extent.rows }
    });
    posts.collect()
}

fn figures(node: &Node, Snapshot { tip, state }: &Snapshot, seats: &[Post], stock: u64) -> Vec<Figure> {
    let (traffic, used) = (node.follower().endpoint().traffic(), *lock(&node.used));
    let behind = seats.iter().filter(|seat| seat.stage == "sitting" && !seat.holds_all).count();
    let counts = [
        ("seats", "Seats on committees", seats.len() as u64),
        ("seats_behind", "Seats that lack some shares", behind as u64),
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
    counts.into_iter().map(|(name, meaning, value)| Figure { name, meaning, value: value as f64 }).collect()
}

/// A network without an archive has none, and only a member that has taken a census has those of its partitions.
fn archive_figures(node: &Node, Snapshot { state, .. }: &Snapshot, fragments: &Fragments) -> Vec<Figure> {
    if state.slots().owners().is_empty() {
        return Vec::new();
    }
    let tallies = fragments.tallies();
    let sum = |count: fn(&Tally) -> u64| tallies.values().map(count).reduce(|sum, more| sum + more);
    let counts = [
        (
            "network_archived_rows",
            "Rows archived in the network",
            Some(state.partitions().map(|it| it.archived_rows()).sum()),
        ),
        ("slots", "Slots of the archive", Some(state.slots().of(&node.id()).count() as u64)),
        ("fragments", "Fragments stored", Some(fragments.count() as u64)),
        ("objects", "Objects that it counts", sum(|it| it.objects)),
        (
            "fewest_fragments",
            "Fragments of the scarcest, which needs 256",
            tallies.values().map(|it| it.fewest.into()).min(),
        ),
        ("scarce_objects", "Objects with under 640 fragments", sum(|it| it.scarce)),
        ("unreadable_objects", "Objects that cannot be read", sum(|it| it.out_of_reach)),
    ];
    counts
        .into_iter()
        .filter_map(|(name, meaning, value)| Some(Figure { name, meaning, value: value? as f64 }))
        .collect()
}
