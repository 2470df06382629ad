//! Keeping the data alive: getting every batch to every member that should hold it.
//!
//! Each member [audits](audit) its own disk, and tells the log what it lacks. Then it [leads](lead) *repair sessions* until it
//! lacks nothing, a [repair pipeline] of them at a time, with a [window] of parts under way, and its fellows [serve] them. So nothing is done
//! for a member that is not there, and all that is done counts against the [rate limit](rate_limit) of the one who asked. A committee
//! that has just been drawn lacks everything, so a handoff is the same repair sessions, and then the two steps of the
//! [succession]. `docs/keeping.md` has the whole story.

mod ask;
mod audit;
mod backfill;
mod confirming;
mod derived;
mod deriving;
mod dock;
mod floor;
mod jigsaw;
mod lead;
mod packing;
mod payload;
mod rate_limit;
mod receive_slot;
mod recipe;
mod repair_pipeline;
mod route;
mod salvage;
mod serve;
mod succession;
mod summarising;
mod unpacking;
mod window;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use ledgerline_client::repair_sessions::{Adopt, Approve, Certify, Claim, Confirm, Countersign, Join, Rummage};
use ledgerline_committee::budget::Use;
use ledgerline_committee::{Class, PublicKey, Signature};
use ledgerline_ledger::{Custody, Partition, PartitionId, Resharing, Snapshot};
use ledgerline_sharing::Digest;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use self::floor::Floor;
use self::lead::Leading;
use self::serve::{ABANDONED, Serving};
use self::succession::ReadBack;
use ledgerline_node_core::NodeError;
use ledgerline_seat::{Seat, Seating, Tenure};
use ledgerline_tasks::Tasks;
use ledgerline_tasks::spill::SpillStore;
use ledgerline_tasks::timing::{Scope, Timing};

/// How long a member may take to reach the state that a request rests on, and to read or fetch what it needs.
const READYING: Duration = Duration::from_secs(5);
/// How long each member waits for each one ahead of it in turn.
const TURN: Duration = Duration::from_secs(1);
/// How long one part may take at first. Each failure adds as much again.
const ATTEMPTS: Duration = Duration::from_secs(30);
/// The timeout for which the [`Timing`] of these waits is made. On narrow links a part gets forty times their lag.
const STEP: Duration = Duration::from_secs(3);

/// The repairers of a node's seats.
pub struct Keeping {
    tasks: Arc<Tasks>,
    repairers: watch::Sender<BTreeMap<Tenure, Weak<Repairer>>>,
}

/// Looks after one seat.
struct Repairer {
    seat: Arc<Seat>,
    tasks: Arc<Tasks>,
    /// For every wait that bytes on their way can lengthen.
    timing: Timing,
    serving: Serving,
    /// For the parts of all the node's repair sessions.
    spill_store: Arc<SpillStore>,
    /// When the seat was opened.
    since: Instant,
    leading: Mutex<Leading>,
    /// Held while it leads a repair pipeline, since its fellows have room for one.
    helm: tokio::sync::Mutex<()>,
    /// For saved batches, and for derived ones.
    floors: [Mutex<Floor>; 2],
    sealings: backfill::Sealings,
    waits: Mutex<confirming::Waits>,
    /// Wakes the member when a fellow wants a repair session led.
    pleaded: tokio::sync::Notify,
    read_back: watch::Sender<ReadBack>,
    /// Wakes the member when that does not cover a Release.
    unread: tokio::sync::Notify,
    /// When it first put off a Release for the sake of a top-up.
    awaited_top_ups: OnceLock<Instant>,
}

impl Keeping {
    /// It has no repairers until it [runs](Self::run).
    pub fn new(tasks: Arc<Tasks>) -> Arc<Self> {
        Arc::new(Self { tasks, repairers: watch::Sender::default() })
    }

    /// Gives each seat its repairer.
    pub async fn run(self: Arc<Self>, seating: Arc<Seating>) -> Result<(), NodeError> {
        let spill_store = OnceLock::new();
        let keep = |seat: Arc<Seat>| {
            let (tasks, serving) = (self.tasks.clone(), Serving::new(&seat.committee));
            let ((leading, helm, pleaded, read_back, unread), since) = (Default::default(), Instant::now());
            let floors = [(); 2].map(|()| Floor::of(&seat).into());
            let repairer = Arc::new(Repairer {
                timing: self.timing(seat.tenure.partition),
                spill_store: spill_store.get_or_init(|| SpillStore::at(&seat.node, Use::Parts)).clone(),
                seat,
                tasks,
                serving,
                since,
                leading,
                helm,
                floors,
                sealings: Default::default(),
                waits: Mutex::default(),
                pleaded,
                read_back,
                unread,
                awaited_top_ups: OnceLock::new(),
            });
            self.repairers.send_modify(|repairers| {
                repairers.retain(|_, repairer| repairer.strong_count() > 0);
                repairers.insert(repairer.seat.tenure, Arc::downgrade(&repairer));
            });
            let current = repairer.seat.node.replica().current();
            if let Some(filling) = current.state.filling(repairer.seat.node.network(), current.tip.moment) {
                tracing::warn!("{filling}");
            }
            if let Some(thin) = current.state.thin_draw() {
                let (present, usual) = (thin.present, thin.usual());
                tracing::warn!(present, usual, "far fewer nodes than usual were drawn from; were the rest silenced?");
            }
            async move {
                let lead = async {
                    if repairer.seat.keys.is_some() {
                        _ = tokio::join!(
                            repairer.catch_up(),
                            repairer.stand_in(),
                            repairer.relieve(),
                            repairer.fetch_derived(),
                            repairer.backfill(),
                            repairer.confirm_packs()
                        );
                    }
                };
                _ = tokio::join!(
                    audit::run(&repairer.seat),
                    lead,
                    repairer.sweep(),
                    repairer.clear_docks(),
                    repairer.read_back(),
                    repairer.watch(),
                    repairer.tell_of_headway(),
                    repairer.hand_over()
                )
            }
        };
        seating.each_held(keep).await
    }

    /// Takes this node's place in one part of a leader's repair session, and says whether it could.
    pub async fn join(&self, leader: PublicKey, join: Join) -> bool {
        let timing = self.timing(join.repair_session.partition);
        let tenure = if join.sending { join.repair_session.from } else { join.repair_session.to };
        let joined = async {
            let repairer = self.repairer(join.repair_session.partition, tenure).await;
            repairer.filter(|it| join.sending || it.seat.keys.is_some())?.join(leader, join).await
        };
        timing.timeout(READYING, joined).await.flatten().is_some()
    }

    /// Keeps one result of a part that it has joined, and says whether it could.
    pub async fn adopt(&self, leader: PublicKey, adopt: Adopt) -> bool {
        let timing = self.timing(adopt.repair_session.partition);
        let adopted = async {
            self.repairer(adopt.repair_session.partition, adopt.repair_session.to).await?.adopt(leader, adopt).await
        };
        timing.timeout(ABANDONED, adopted).await.flatten().is_some()
    }

    /// Signs for what a repair session has left staged here.
    pub async fn countersign(&self, leader: PublicKey, call: Countersign) -> Option<Signature> {
        let Resharing { partition, tenure, .. } = call.resharing;
        let timing = self.timing(partition);
        let signed = async { self.repairer(partition, tenure).await?.countersign(leader, call).await };
        timing.timeout(READYING, signed).await?
    }

    /// Writes a derived batch to disk, and signs for it.
    pub async fn certify(&self, caller: PublicKey, Certify(derivation): Certify) -> Option<Signature> {
        let timing = self.timing(derivation.partition);
        let signed =
            async { self.repairer(derivation.partition, derivation.tenure).await?.certify(caller, derivation).await };
        timing.timeout(READYING, signed).await?
    }

    /// Reads a pack back, and signs for that.
    pub async fn confirm(&self, caller: PublicKey, Confirm(word): Confirm) -> Option<Signature> {
        let signed = async { self.repairer(word.partition, word.tenure).await?.confirm(caller, word).await };
        self.timing(word.partition).timeout(READYING, signed).await?
    }

    /// How many parts have reached its seats.
    pub fn parts(&self) -> u64 {
        self.repairers.borrow().values().filter_map(Weak::upgrade).map(|repairer| repairer.floor_of(false).parts).sum()
    }

    /// All the sharings that a seat has of some batches, each with its batch's number.
    pub async fn rummage(&self, caller: PublicKey, call: Rummage) -> Vec<(u64, Digest)> {
        let found = async { self.repairer(call.partition, call.tenure).await?.rummage(caller, call).await };
        timeout(READYING, found).await.ok().flatten().unwrap_or_default()
    }

    /// A member that has yet to open its seat leads nothing, and will ask before it does.
    pub fn consents(&self, caller: &PublicKey, claim: Claim) -> bool {
        let tenure = Tenure { partition: claim.partition, number: claim.tenure };
        let repairer = self.repairers.borrow().get(&tenure).and_then(Weak::upgrade);
        repairer.is_none_or(|repairer| repairer.consents(caller, claim))
    }

    /// Signs for a step of a handoff, if that is due.
    pub async fn approve(&self, caller: PublicKey, Approve(handover): Approve) -> Option<Signature> {
        let approved =
            async { self.repairer(handover.partition, handover.tenure).await?.approve(caller, handover).await };
        timeout(READYING, approved).await.ok()?
    }

    fn timing(&self, partition: PartitionId) -> Timing {
        self.tasks.lags.timing(Scope::Partition(partition), Class::Repair, STEP)
    }

    /// The caller may have seen the draw before this node has.
    async fn repairer(&self, partition: PartitionId, number: u64) -> Option<Arc<Repairer>> {
        let (tenure, mut repairers) = (Tenure { partition, number }, self.repairers.subscribe());
        timeout(READYING, repairers.wait_for(|repairers| repairers.contains_key(&tenure))).await.ok()?.ok()?[&tenure]
            .upgrade()
    }
}

/// A seat's partition and its own committee's custody, unless that has ended.
fn custody_of<'a>(seat: &Seat, current: &'a Snapshot) -> Option<(&'a Partition, &'a Custody)> {
    let partition = current.state.partition(seat.tenure.partition).ok()?;
    Some((partition, partition.custody(seat.tenure.number)?))
}
