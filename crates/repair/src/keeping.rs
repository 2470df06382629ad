//! Starts the work of each of a node's seats, and takes its fellows' calls to the right one.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use ledgerline_committee::budget::Use;
use ledgerline_committee::{Class, PublicKey, Signature};
use ledgerline_ledger::{PartitionId, Resharing};
use ledgerline_messages::repair_sessions::{
    Adopt, Approve, Certify, Claim, Confirm, Countersign, Join, Retire, Rummage, Spoil,
};
use ledgerline_node_core::NodeError;
use ledgerline_seat::{Seat, Seating, Tenure};
use ledgerline_sharing::Digest;
use ledgerline_tasks::Tasks;
use ledgerline_tasks::spill::SpillStore;
use ledgerline_tasks::timing::{Scope, Timing};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::canvass::Canvass;
use crate::derive::Deriver;
use crate::repairer::Repairer;
use crate::retiring::Retirer;
use crate::{ABANDONED, READYING, SLOW_READYING, audit};

/// The timeout for which the [`Timing`] of these waits is made. On narrow links a part gets forty times their lag.
const STEP: Duration = Duration::from_secs(3);

/// The repairers and derivers of a node's seats.
pub struct Keeping {
    tasks: Arc<Tasks>,
    keepers: watch::Sender<BTreeMap<Tenure, Keepers>>,
}

/// Those of one seat, for as long as it is held.
#[derive(Clone)]
struct Keepers {
    repairer: Weak<Repairer>,
    deriver: Weak<Deriver>,
    retirer: Weak<Retirer>,
}

impl Keeping {
    /// It looks after no seat until it [runs](Self::run).
    pub fn new(tasks: Arc<Tasks>) -> Arc<Self> {
        Arc::new(Self { tasks, keepers: watch::Sender::default() })
    }

    /// Gives each seat its repairer and its deriver.
    pub async fn run(self: Arc<Self>, seating: Arc<Seating>) -> Result<(), NodeError> {
        let spill_store = OnceLock::new();
        let keep = |seat: Arc<Seat>| {
            // Each remembers its own idlers. Whoever signs for no derived batch may not be passed over in a repair for that.
            let [canvass, of_derived] = [(); 2]
                .map(|()| Canvass::new(seat.clone(), self.tasks.detector.clone(), self.timing(seat.tenure.partition)));
            let spill_store = spill_store.get_or_init(|| SpillStore::at(&seat.node, Use::Parts)).clone();
            let repairer = Repairer::new(seat.clone(), self.tasks.clone(), canvass.clone(), spill_store);
            let retirer = Retirer::new(seat.clone(), self.tasks.clone(), canvass.clone());
            let deriver = Deriver::new(seat.clone(), self.tasks.clone(), of_derived);
            self.keepers.send_modify(|all| {
                all.retain(|_, keepers| keepers.repairer.strong_count() > 0);
                all.insert(
                    seat.tenure,
                    Keepers {
                        repairer: Arc::downgrade(&repairer),
                        deriver: Arc::downgrade(&deriver),
                        retirer: Arc::downgrade(&retirer),
                    },
                );
            });
            warn_of_draw(&seat);
            async move { _ = tokio::join!(audit::run(&seat), repairer.run(), deriver.run(), retirer.run()) }
        };
        seating.each_held(keep).await
    }

    /// Takes this node's place in one part of a leader's repair session, and says whether it could.
    pub async fn join(&self, leader: PublicKey, join: Join) -> bool {
        let timing = self.timing(join.repair_session.partition);
        let tenure = if join.sending { join.repair_session.from } else { join.repair_session.to };
        let joined = async {
            let repairer = self.repairer(join.repair_session.partition, tenure).await;
            repairer?.join(leader, join).await
        };
        timing.timeout(SLOW_READYING, joined).await.flatten().is_some()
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
        timing.timeout(SLOW_READYING, signed).await?
    }

    /// Writes a derived batch to disk, and signs for it.
    pub async fn certify(&self, caller: PublicKey, Certify(derivation): Certify) -> Option<Signature> {
        let timing = self.timing(derivation.partition);
        let signed =
            async { self.deriver(derivation.partition, derivation.tenure).await?.certify(caller, derivation).await };
        timing.timeout(SLOW_READYING, signed).await?
    }

    /// Reads a pack back, and signs for that.
    pub async fn confirm(&self, caller: PublicKey, Confirm(word): Confirm) -> Option<Signature> {
        let signed = async { self.deriver(word.partition, word.tenure).await?.confirm(caller, word).await };
        self.timing(word.partition).timeout(SLOW_READYING, signed).await?
    }

    /// Reads the key table back, and signs for retiring the objects that this member has restored.
    pub async fn retire(&self, caller: PublicKey, Retire(word): Retire) -> Option<Signature> {
        let tenure = Tenure { partition: word.partition, number: word.tenure };
        let signed = async { self.keepers_of(tenure).await?.retirer.upgrade()?.sign(caller, word).await };
        self.timing(tenure.partition).timeout(SLOW_READYING, signed).await?
    }

    /// Signs for making again an object that this member has failed to restore.
    pub async fn spoil(&self, caller: PublicKey, Spoil(word): Spoil) -> Option<Signature> {
        let tenure = Tenure { partition: word.partition, number: word.tenure };
        let signed = async { self.keepers_of(tenure).await?.retirer.upgrade()?.sign_spoilage(caller, word).await };
        self.timing(tenure.partition).timeout(SLOW_READYING, signed).await?
    }

    /// How many parts have reached its seats.
    pub fn parts(&self) -> u64 {
        self.keepers.borrow().values().filter_map(|it| it.repairer.upgrade()).map(|repairer| repairer.parts()).sum()
    }

    /// All the sharings that a seat has of some batches, each with its batch's number.
    pub async fn rummage(&self, caller: PublicKey, call: Rummage) -> Vec<(u64, Digest)> {
        let found = async { self.repairer(call.partition, call.tenure).await?.rummage(caller, call).await };
        timeout(READYING, found).await.ok().flatten().unwrap_or_default()
    }

    /// A member that has yet to open its seat leads nothing, and will ask before it does.
    pub fn consents(&self, caller: &PublicKey, claim: Claim) -> bool {
        let tenure = Tenure { partition: claim.partition, number: claim.tenure };
        let repairer = self.keepers.borrow().get(&tenure).and_then(|it| it.repairer.upgrade());
        repairer.is_none_or(|repairer| repairer.consents(caller, claim))
    }

    /// Signs for a step of a handoff, if that is due.
    pub async fn approve(&self, caller: PublicKey, Approve(handover): Approve) -> Option<Signature> {
        let approved =
            async { self.repairer(handover.partition, handover.tenure).await?.approve(caller, handover).await };
        self.timing(handover.partition).timeout(SLOW_READYING, approved).await?
    }

    fn timing(&self, partition: PartitionId) -> Timing {
        self.tasks.lags.timing(Scope::Partition(partition), Class::Repair, STEP)
    }

    async fn repairer(&self, partition: PartitionId, number: u64) -> Option<Arc<Repairer>> {
        self.keepers_of(Tenure { partition, number }).await?.repairer.upgrade()
    }

    async fn deriver(&self, partition: PartitionId, number: u64) -> Option<Arc<Deriver>> {
        self.keepers_of(Tenure { partition, number }).await?.deriver.upgrade()
    }

    /// The caller may have seen the draw before this node has.
    async fn keepers_of(&self, tenure: Tenure) -> Option<Keepers> {
        let mut all = self.keepers.subscribe();
        Some(timeout(SLOW_READYING, all.wait_for(|all| all.contains_key(&tenure))).await.ok()?.ok()?[&tenure].clone())
    }
}

fn warn_of_draw(seat: &Seat) {
    let current = seat.node.replica().current();
    if let Some(filling) = current.state.filling(seat.node.network(), current.tip.moment) {
        tracing::warn!("{filling}");
    }
    if let Some(thin) = current.state.thin_draw() {
        let (present, usual) = (thin.present, thin.usual());
        tracing::warn!(present, usual, "far fewer nodes than usual were drawn from; were the rest silenced?");
    }
}
