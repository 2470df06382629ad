//! A running job, as all of a node's roles in it see it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use ledgerline_client::age;
use ledgerline_committee::{Committee, PublicKey, Task};
use ledgerline_engine::{Job, Progress, Round, STANDING_SEED, Terms};
use ledgerline_ledger::archive::Reading;
use ledgerline_ledger::{
    self as ledger, Declaration, Extent, Hindrance, JobId, JobRequest, Lane, PartitionId, Position, Sampling, Snapshot,
    Version,
};
use ledgerline_messages::rounds::Ready;
use ledgerline_messages::wire::Message;
use ledgerline_node_core::Node;
use ledgerline_query::{Days, Format, Plan, Refusal, SmallCities};
use ledgerline_sharing::Digest;
use ledgerline_tasks::Tasks;
use ledgerline_tasks::spill::SpillStore;
use tokio::sync::{Notify, OnceCell};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Jobs;
use super::readiness::Readiness;
use super::stock::Stocks;
use super::tree::Tree;
use crate::{blocking, lock};

pub(super) struct Work {
    pub(crate) node: Arc<Node>,
    pub(crate) tasks: Arc<Tasks>,
    pub(crate) spill_store: Arc<SpillStore>,
    pub(crate) shelf: Arc<crate::restoring::Shelf>,
    pub(crate) stocks: Arc<Stocks>,
    pub(crate) format: Arc<Format>,
    pub(crate) id: JobId,
    pub(crate) request: JobRequest,
    pub(crate) version: Version,
    /// No driver counts towards a cell's ten by an upload up to this position.
    pub(crate) old_until: Option<Position>,
    pub(crate) sampling: Sampling,
    small_cities: SmallCities,
    /// The outputs of an earlier job with the same question.
    guess: Option<Arc<Vec<u8>>>,
    /// Whether some partition has more retired rows than a job may read.
    is_too_large_to_scan: bool,
    /// The position of the request.
    pub(crate) asked: Position,
    pub(crate) home: PartitionId,
    /// Whether this is only a job's sums test.
    pub(crate) is_test: bool,
    widest: Extent,
    /// When the log began it, which tells one try of a postponed job from the next.
    pub(crate) began_ms: u64,
    /// When this node saw it begin.
    pub(crate) began: Instant,
    /// How long after the log's beginning that was, by the node's clock.
    pub(crate) heard_after: Duration,
    pub(crate) gauge: Gauge,
    pub(crate) readiness: Readiness,
    /// Why the node has given it up, and whom to tell when it does.
    hindrance: OnceLock<Hindrance>,
    given_up: Arc<Notify>,
    plan: OnceCell<Result<Job, Refusal>>,
    legs: Mutex<BTreeMap<u32, Arc<OnceCell<Arc<Leg>>>>>,
}

/// One of a job's rounds. There is one of each number, since what the home opens is a function of the version.
pub(super) struct Leg {
    pub(crate) number: u32,
    pub(crate) round: Arc<Round>,
    /// Whether a member could keep what it makes, given what the earlier rounds opened.
    pub(crate) fits: Result<(), Refusal>,
    /// Commits to the job, its version, the progress that the round follows, and its layout.
    pub(crate) name: Digest,
}

/// The tasks of a job. A digest is that of the [`Tree`], so that sums over different ranges of drivers never meet.
#[derive(Clone, Copy, borsh::BorshSerialize)]
pub(super) enum Duty {
    Chunk { partition: PartitionId, tenure: u64, cut: Digest, index: usize },
    Slice { partition: PartitionId, tenure: u64, cut: Digest, chunk: usize, index: usize },
    PartialSum { partition: PartitionId, from: u64, to: u64 },
    Transfer(PartitionId, Digest),
    Masks,
    Conclude(Digest),
    Ranks { from: u64, to: u64 },
}

impl Work {
    pub(crate) fn new(
        jobs: &Jobs,
        current: &Snapshot,
        job: &ledger::Job,
        version: Version,
        home: PartitionId,
    ) -> Arc<Self> {
        let (node, tasks, format) =
            (jobs.node.clone(), jobs.tasks.clone(), jobs.node.replica().format(Some(version.position)));
        let ((gauge, plan, legs), id, request) = (Default::default(), job.id, job.request.clone());
        let (old_until, small_cities) = current.state.jobs().new_drivers(job);
        Arc::new(Self {
            node,
            tasks,
            spill_store: jobs.spill_store.clone(),
            shelf: jobs.restored.clone(),
            stocks: jobs.stocks.clone(),
            format,
            id,
            request,
            version,
            old_until,
            sampling: current.state.sampling(jobs.node.network(), job),
            small_cities,
            guess: current.state.guess_for(job),
            is_too_large_to_scan: current
                .state
                .partitions()
                .any(|it| it.boundary_for(job.began_ms).extent.rows > Reading::MOST_ROWS),
            asked: job.asked,
            home,
            is_test: job.is_test,
            widest: job.widest,
            began_ms: job.began_ms,
            began: Instant::now(),
            heard_after: age(current.tip)
                + Duration::from_millis(current.tip.moment.time_ms.saturating_sub(job.began_ms)),
            gauge,
            readiness: Readiness::default(),
            hindrance: OnceLock::new(),
            given_up: jobs.given_up.clone(),
            plan,
            legs,
        })
    }

    /// Has the node lay down all its roles in the job, and tell the log.
    pub(crate) fn give_up(&self, hindrance: Hindrance) {
        if self.hindrance.set(hindrance).is_ok() {
            tracing::error!(job = %self.id, ?hindrance, "the node cannot do this job, and takes no more part in it");
            self.given_up.notify_one();
        }
    }

    pub(crate) fn hindrance(&self) -> Option<Hindrance> {
        self.hindrance.get().copied()
    }

    /// Computes off the threads that serve links, and counts that as the job's.
    pub(crate) async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let tasks = self.tasks.clone();
        blocking(move || tasks.for_job(work)).await
    }

    /// Plans the question. Every member comes to the same plan, or the same refusal.
    pub(crate) async fn plan(self: &Arc<Self>) -> Result<&Job, &Refusal> {
        let work = self.clone();
        let plan = move || {
            // Reviewed questions of an edition keep points that nobody can foresee.
            let is_standard = matches!(work.request.declaration, Declaration::Rates | Declaration::Sums);
            let is_standing =
                work.old_until.is_none() && (is_standard || !work.node.network().parameters().has_editions());
            let terms = Terms {
                min_drivers: work.node.network().parameters().min_drivers as usize,
                rows: work.version.extent.rows,
                seed: if is_standing {
                    *STANDING_SEED
                } else {
                    Digest::of("drivers' points", &(work.id, work.version))
                },
            };
            let (format, reviewers) = (work.format.clone(), work.node.network().parameters().reviewers);
            let plan = Plan::to_run(format.schema(), &work.request.question, reviewers)?;
            let plan = plan.with_small_cities(work.small_cities.clone());
            let job = if work.is_test {
                // Drivers fall into the same buckets throughout an edition, so that asking again tells nothing.
                let terms = Terms { seed: Digest::of("sums test", &work.version.since), ..terms };
                Job::sums_test(format, plan, terms, work.node.network().parameters().version_gap as usize)?
            } else {
                Job::new(format, plan, terms)?
            };
            let job = work.is_too_large_to_scan.then(|| job.within_summary()).flatten().unwrap_or(job);
            job.can_scan(work.node.replica().current().state.partitions().len(), work.widest.rows)?;
            let fitting = |job: Job| job.fits(work.widest.rows, work.widest.logbooks).map(|()| job);
            let near = |job: &Job| fitting(job.near(borsh::from_slice(work.guess.as_ref()?).ok()?)?).ok();
            fitting(job).map(|job| near(&job).unwrap_or(job))
        };
        self.plan.get_or_init(|| self.compute(plan)).await.as_ref()
    }

    /// The days on which its trips were saved, and the hashes of their drivers. It must have been planned.
    pub(crate) fn bounds(&self) -> (Days, RangeInclusive<u64>) {
        let plan = self.plan.get().and_then(|job| job.as_ref().ok()).map(Job::plan);
        plan.map_or((Days::ALL, 0..=u64::MAX), |plan| (plan.days(), plan.sample()))
    }

    /// Whether it reads every day's trips and every driver's, as a summary counts them.
    pub(crate) fn reads_all(&self) -> bool {
        self.bounds() == (Days::ALL, 0..=u64::MAX)
    }

    /// Its part of the window. A job that reads the archive takes long anyway, and narrows no other's.
    pub(crate) fn window(&self) -> usize {
        let current = self.node.replica().current();
        let sharing =
            current.state.jobs().under_way().filter(|(job, ..)| job.lane() != Lane::Archive || job.id == self.id);
        self.tasks.scheduler.window() / sharing.count().max(1)
    }

    /// Works out a round, given the progress that it follows. The home must have opened that, and the job must have a plan.
    pub(crate) async fn leg(self: &Arc<Self>, number: u32, progress: Progress) -> Arc<Leg> {
        let job = self.plan().await.expect("a job without a plan has no rounds").clone();
        let (id, version, widest) = (self.id, self.version, self.widest);
        let leg = move || {
            let round = job.round(&progress).expect("this job made the progress");
            let name = Digest::of("round of a job", &(id, version, &progress, round.layout()));
            Arc::new(Leg { number, fits: round.fits(widest.rows, widest.logbooks), round: round.into(), name })
        };
        let known = lock(&self.legs).entry(number).or_default().clone();
        known.get_or_init(|| self.compute(leg)).await.clone()
    }

    /// The progress that a round follows, if the log has it. The job must have been planned.
    pub(crate) fn logged(&self, round: u32) -> Option<Progress> {
        if round == 0 {
            return Some(Progress::default());
        }
        let current = self.node.replica().current();
        let job = current.state.jobs().get(&self.id).filter(|job| job.milestones >= round)?;
        self.plan.get()?.as_ref().ok()?.earlier(borsh::from_slice(&job.progress).ok()?, round)
    }

    /// Waits until the log has what a round follows.
    pub(crate) async fn until_logged(&self, round: u32) {
        self.node.replica().until(|_| (self.last_logged() >= round).then_some(())).await
    }

    /// The first round from some one on that is still needed, with the progress that it follows, once the log has that.
    pub(crate) async fn next_logged(&self, from: u32) -> (u32, Progress) {
        self.until_logged(from).await;
        let next = |_: &Arc<Snapshot>| {
            let round = from.max(self.first_needed());
            Some((round, self.logged(round)?))
        };
        self.node.replica().until(next).await
    }

    /// The rounds before this are those of a study's questions whose outputs the log has.
    pub(crate) fn first_needed(&self) -> u32 {
        let current = self.node.replica().current();
        let study = current.state.jobs().get(&self.id).filter(|job| job.request.question.is_study());
        study.and_then(|job| borsh::from_slice(&job.progress).ok()).map_or(0, |it: Progress| it.first_needed())
    }

    /// Does a part of a round for as long as that is needed.
    pub(crate) async fn while_needed(self: Arc<Self>, round: u32, part: impl Future<Output = ()>) {
        let needless = async {
            while let logged = self.last_logged()
                && self.first_needed() <= round
            {
                self.until_logged(logged + 1).await;
            }
        };
        tokio::select! {
            biased;
            () = needless => drop(lock(&self.legs).remove(&round)),
            () = part => {}
        }
    }

    /// Waits until the log lets the home open a round. A sums test publishes nothing of an answer, and needs no leave.
    pub(crate) async fn until_opening(&self, round: u32) {
        let is_logged = |current: &Snapshot| current.state.jobs().get(&self.id).is_some_and(|job| job.openings > round);
        self.node.replica().until(|current| (self.is_test || is_logged(current)).then_some(())).await
    }

    /// Tells the committee above, this node too, that the node has summed a partition's round, and that the partitions below have.
    pub(crate) fn say_ready(&self, above: &Committee, partition: PartitionId, round: u32) {
        let ready = Ready { job: self.id, partition, round };
        self.node.tell_fellows(above, &Message::Ready(ready));
        self.take_ready(&self.node.id(), ready);
    }

    pub(crate) fn take_ready(&self, from: &PublicKey, ready: Ready) {
        if let Ok(partition) = self.node.replica().current().state.partition(ready.partition) {
            self.readiness.take(&partition.committee, from, ready);
        }
    }

    /// The last round that the log knows of.
    pub(crate) fn last_logged(&self) -> u32 {
        self.node.replica().current().state.jobs().get(&self.id).map_or(0, |job| job.milestones)
    }

    /// Whether no older job is running at this one's home. Only then may it use the stock, so that two never want one mask batch.
    pub(crate) fn is_first_at_home(&self) -> bool {
        self.node
            .replica()
            .current()
            .state
            .jobs()
            .under_way()
            .find(|job| job.2 == self.home)
            .is_some_and(|job| job.0.id == self.id)
    }

    /// A partition's sitting committee.
    pub(crate) fn committee(current: &Snapshot, partition: PartitionId) -> Committee {
        current.state.partition(partition).expect("partitions never go away").committee.clone()
    }

    /// Tells whether the state still has this committee among a partition's. Once released it may be captured.
    pub(crate) fn trust(&self, partition: PartitionId, committee: &Committee) -> Arc<dyn Fn() -> bool + Send + Sync> {
        let (node, committee) = (self.node.clone(), committee.clone());
        Arc::new(move || {
            let current = node.replica().current();
            let has_it = |partition: &ledger::Partition| partition.custodies().any(|it| it.committee == committee);
            current.state.partition(partition).is_ok_and(has_it)
        })
    }

    pub(crate) fn tree(&self, current: &Snapshot) -> Tree {
        Tree::new(&current.state, self.version, self.home)
    }

    /// Does `work` for what `view` makes of the log, and starts it afresh whenever that changes. It never ends.
    pub(crate) async fn whenever<V: Clone + PartialEq, F: Future<Output = ()>>(
        &self,
        view: impl Fn(&Snapshot) -> V,
        mut work: impl FnMut(V) -> F,
    ) {
        // A decree may take the log back to rounds of a study that have been let go of.
        let is_study = self.request.question.is_study();
        let view = |current: &Snapshot| (view(current), is_study.then(|| current.state.era()));
        loop {
            let known = view(&self.node.replica().current());
            let working = work(known.0.clone());
            tokio::select! {
                biased;
                () = self.node.replica().until(|current| (view(current) != known).then_some(())) => {}
                () = async { working.await; std::future::pending().await } => {}
            }
        }
    }

    /// One of a round's tasks.
    pub(crate) fn task(&self, leg: &Leg, duty: Duty, committee: &Committee, senders: Option<&Committee>) -> Arc<Task> {
        self.task_within(leg.name, duty, committee, senders)
    }

    /// A task whose inputs say which round they are of.
    pub(crate) fn task_of_all_rounds(
        &self,
        duty: Duty,
        committee: &Committee,
        senders: Option<&Committee>,
    ) -> Arc<Task> {
        self.task_within(Digest::of("try at a job", &(self.id, self.began_ms)), duty, committee, senders)
    }

    fn task_within(&self, scope: Digest, duty: Duty, committee: &Committee, senders: Option<&Committee>) -> Arc<Task> {
        let (network, work) = (self.node.network().id_with_rules(), Digest::of("work of a job", &(scope, duty)));
        Arc::new(Task { network, work, committee: committee.clone(), senders: senders.cloned() })
    }
}

/// Restoring rows takes about as long as so many rounds over them.
const RESTORING: usize = 8;

/// How far a job has come, judging by the node's own partition, since all are of about one size.
#[derive(Default)]
pub(super) struct Gauge {
    rounds: AtomicUsize,
    /// In thousandths of a round.
    done: AtomicUsize,
    /// Whether its first round restores archived rows, and so takes most of the time.
    restores: AtomicBool,
}

impl Gauge {
    pub(crate) fn expect(&self, rounds: usize) {
        self.rounds.store(rounds, Relaxed);
    }

    pub(crate) fn expect_restoring(&self) {
        self.restores.store(true, Relaxed);
    }

    /// Notes that a round has summed so many of its chunks. Its conclusion counts as one more.
    pub(crate) fn note(&self, round: u32, summed: usize, chunks: usize) {
        self.done.fetch_max(1000 * round as usize + 1000 * summed / (chunks + 1), Relaxed);
    }

    pub(crate) fn thousandths(&self) -> u16 {
        let (done, expected) = (self.done.load(Relaxed), self.rounds.load(Relaxed));
        // A quantile outside the usual range takes more rounds than were expected, and as a rule several more.
        let rounds = if expected > 0 && done >= 1000 * expected { done / 1000 + 2 } else { expected };
        let more = if self.restores.load(Relaxed) && rounds > 0 { RESTORING } else { 0 };
        (done + more * done.min(1000)).checked_div(rounds + more).unwrap_or(0) as u16
    }
}

/// Waits for ever, unless one of a role's own tasks panics.
pub(super) async fn supervise(tasks: &mut JoinSet<()>) {
    while let Some(ended) = tasks.join_next().await {
        if let Err(Ok(panic)) = ended.map_err(tokio::task::JoinError::try_into_panic) {
            std::panic::resume_unwind(panic);
        }
    }
    std::future::pending().await
}
