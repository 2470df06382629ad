//! Passing on what the home keeps in secret, such as its quantiles' ranks, so that no round is concluded twice.
//!
//! An incoming home takes what the latest round in the log has left, at the pace of a [partial sum](super::partial sum). That is a function
//! of the version, so any sharing of it will do. Nothing depends on it: without one, the earlier rounds are concluded again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::{Committee, Context, Halt, Input, Place, Program, transfer, transfer_memory};
use ledgerline_engine::Conclusion;
use ledgerline_ledger::Snapshot;
use ledgerline_sharing::{Digest, Shares};
use tokio::sync::watch;
use tokio::time::sleep;

use super::cover::one_of_these;
use super::partial_sum::{self, Heir};
use super::post::Post;
use super::slot::Slot;
use super::work::{Duty, Leg};
use crate::lock;

/// How long a new home waits for the old one's last ranks.
const LAST_CALL: Duration = Duration::from_secs(3);

/// What a member of one of the home's committees holds of each round's conclusion, from its draw to its release.
pub(super) struct Ranks {
    post: Arc<Post>,
    /// By the round that follows, which takes what they kept.
    conclusions: Mutex<BTreeMap<u32, Arc<Slot<Conclusion>>>>,
    /// The rounds in the log that are still needed.
    legs: Mutex<BTreeMap<u32, Arc<Leg>>>,
    /// The name of the last sharing that it was handed.
    handed: watch::Sender<Option<Digest>>,
}

impl Ranks {
    pub(crate) fn new(post: Arc<Post>) -> Arc<Self> {
        let (conclusions, legs, handed) = Default::default();
        Arc::new(Self { post, conclusions, legs, handed })
    }

    /// The conclusion that a round goes on from.
    pub(crate) fn before(&self, round: u32) -> Arc<Slot<Conclusion>> {
        lock(&self.conclusions).entry(round).or_insert_with(Slot::new).clone()
    }

    /// Lets go of the conclusions that the log lacks, and returns the rounds that its latest ranks spare it.
    pub(crate) async fn resume(&self) -> Range<u32> {
        let (Post { work, partition, tenure, .. }, mut handed) = (&*self.post, self.handed.subscribe());
        let logged = work.last_logged();
        lock(&self.conclusions).retain(|&following, _| following <= logged);
        self.read_log().await;
        let is_alone = |current: &Arc<Snapshot>| {
            current.state.partition(*partition).ok()?.custodies().all(|it| it.tenure >= *tenure).then_some(())
        };
        tokio::select! {
            biased;
            _ = handed.wait_for(|_| !self.post.is_heir || self.footing() >= logged) => {}
            () = work.node.replica().until(is_alone) => {}
            () = sleep(LAST_CALL) => {}
        }
        let origin = self.legs().into_iter().rfind(|leg| leg.round.kept() == 0).map_or(0, |leg| leg.number);
        origin..self.footing()
    }

    /// Takes ranks from the home's earlier committees and gives them to its later ones. It never ends.
    pub(crate) async fn relay(self: &Arc<Self>) {
        let work = &self.post.work;
        // Nothing is kept before this, and the job may have no plan.
        work.until_logged(1).await;
        _ = work.plan().await;
        let follow = async {
            loop {
                work.until_logged(self.read_log().await + 1).await;
            }
        };
        tokio::join!(
            follow,
            partial_sum::with_partners(&self.post, |tenure, other| self.clone().exchange(tenure, other))
        );
    }

    async fn exchange(self: Arc<Self>, other_tenure: u64, other: Committee) {
        let &Post { ref work, ref committee, partition, tenure, place, .. } = &*self.post;
        let duty = Duty::Ranks { from: tenure.min(other_tenure), to: tenure.max(other_tenure) };
        if other_tenure < tenure {
            let task = work.task_of_all_rounds(duty, committee, Some(&other));
            return partial_sum::inherit(&self.post, &*self, work.tasks.stand_by(task, place, Receive(self.clone())))
                .await;
        }
        let program = Give { ranks: self.clone(), trusts_receivers: work.trust(partition, &other) };
        let task = work.task_of_all_rounds(duty, &other, Some(committee));
        let _giving = work.tasks.start(task, other.n() + place, program);
        std::future::pending().await
    }

    /// Works out the log's rounds, lets go of those that are not needed, and returns the last.
    async fn read_log(&self) -> u32 {
        let work = &self.post.work;
        let (first, last) = (work.first_needed(), work.last_logged());
        lock(&self.conclusions).retain(|&following, _| following >= first);
        lock(&self.legs).retain(|round, _| (first..=last).contains(round));
        for round in first..=last {
            let is_known = lock(&self.legs).contains_key(&round);
            if !is_known && let Some(progress) = work.logged(round) {
                let leg = work.leg(round, progress).await;
                lock(&self.legs).insert(round, leg);
            }
        }
        last
    }

    fn legs(&self) -> Vec<Arc<Leg>> {
        lock(&self.legs).values().cloned().collect()
    }

    /// The last of the log's rounds for which it lacks no secret.
    fn footing(&self) -> u32 {
        let is_provided = |leg: &Arc<Leg>| leg.round.kept() == 0 || !self.before(leg.number).is_empty();
        self.legs().into_iter().rfind(is_provided).map_or(0, |leg| leg.number)
    }

    /// The round whose ranks a plan's inputs are, and their sharing.
    fn read<'a>(&self, inputs: &'a [Input]) -> Option<(Arc<Leg>, &'a Input)> {
        let [round, sharing] = inputs else { return None };
        Some((self.legs().into_iter().find(|leg| label(leg) == *round && leg.round.kept() > 0)?, sharing))
    }

    fn memory(&self) -> usize {
        transfer_memory(self.legs().iter().map(|leg| leg.round.kept()).max().unwrap_or(0))
    }
}

impl Heir for Ranks {
    type Legacy = (u32, Conclusion);

    async fn wants(&self) {
        while let logged = self.read_log().await
            && self.footing() >= logged
        {
            self.post.work.until_logged(logged + 1).await;
        }
    }

    fn last_taken(&self) -> Option<Digest> {
        *self.handed.borrow()
    }

    fn take(&self, name: Digest, coordinator: Place, (round, conclusion): Self::Legacy) {
        tracing::info!(job = ?self.post.work.id.0, round, "the home is handed its ranks");
        self.before(round).keep(name, coordinator, conclusion);
        self.handed.send_replace(Some(name));
    }
}

/// A transfer's first input. It is no sharing, but names the round, so that senders and receivers mean the same by it.
fn label(leg: &Leg) -> Input {
    Input { slot: 0, name: leg.name }
}

/// The slot of its second, which is a sharing of that round's ranks.
fn slot(leg: &Leg) -> usize {
    1 + leg.number as usize
}

/// A sender's side of the transfer.
struct Give {
    ranks: Arc<Ranks>,
    /// Asked at each attempt, since a task stays open for as long as the member hears nothing from the log.
    trusts_receivers: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl Give {
    /// What this member deals under a plan with these inputs, if anything.
    fn kept(&self, inputs: &[Input]) -> Option<Shares> {
        let (leg, sharing) = self.ranks.read(inputs).filter(|_| (self.trusts_receivers)())?;
        let conclusion = self.ranks.before(leg.number).chosen(slot(&leg), sharing)?;
        let Conclusion::Next { kept, .. } = &*conclusion else { return None };
        (kept.len() == leg.round.kept()).then(|| kept.clone())
    }
}

impl Program for Give {
    type Output = ();

    fn memory(&self) -> usize {
        self.ranks.memory()
    }

    fn holdings(&self) -> Vec<Input> {
        let held = |leg: &Arc<Leg>| [label(leg)].into_iter().chain(self.ranks.before(leg.number).offers(slot(leg)));
        self.ranks.legs().iter().flat_map(held).collect()
    }

    async fn run(&self, cx: &mut Context) -> Result<(), Halt> {
        let kept = self.kept(cx.inputs()).ok_or(Halt::Abstained)?;
        transfer(cx, kept.len(), Some(&kept)).await.map(drop)
    }
}

/// The receivers' side.
struct Receive(Arc<Ranks>);

impl Program for Receive {
    type Output = (u32, Conclusion);

    fn memory(&self) -> usize {
        self.0.memory()
    }

    /// The latest ranks that a quorum holds, if they are later than its own.
    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let footing = self.0.footing();
        self.0.legs().iter().rev().take_while(|leg| leg.number > footing).find_map(|leg| {
            let sharing = one_of_these([slot(leg)], offers, quorum)?;
            Some([label(leg)].into_iter().chain(sharing).collect())
        })
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        let (leg, _) = self.0.read(cx.inputs()).ok_or(Halt::Abstained)?;
        let progress = self.0.post.work.logged(leg.number).ok_or(Halt::Abstained)?;
        Ok((leg.number, Conclusion::Next { progress, kept: transfer(cx, leg.round.kept(), None).await? }))
    }
}
