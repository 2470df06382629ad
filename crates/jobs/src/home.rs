//! The home's part in a job: order each round, add up the partitions' totals, open what the round publishes, and in the
//! end post the outcome.
//!
//! What a round opens goes in the log too. A new home, or a restarted member, takes up the log's last round at once. Unless
//! it is handed the [ranks](super::ranks) for that, it [gets the earlier rounds' totals](super::replay), and concludes those again.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use ledgerline_client::weigh;
use ledgerline_committee::{Context, Halt, Input, Program, one_of_each_and_extra};
use ledgerline_engine::{Conclusion, Progress};
use ledgerline_ledger::{Answer, Attested, Entry, Milestone, Opening, Outcome, Rejection, Rules};
use ledgerline_messages::rounds::Order;
use ledgerline_messages::wire;
use ledgerline_query::{Outputs, Plan, Refusal, Sums};
use ledgerline_sharing::Shares;
use ledgerline_tasks::Pace;
use ledgerline_tasks::spill::Stowed;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::ballot::Ballot;
use super::collector::{Collector, until_summed};
use super::masks::Supply;
use super::post::Post;
use super::ranks::Ranks;
use super::replay::Replay;
use super::shelf::HELD_FOR_A_MASK;
use super::slot::Slot;
use super::stock::Stock;
use super::stopwatch::{Phase, Stopwatch};
use super::tree::Tree;
use super::work::{Duty, Leg, Work, supervise};

/// How long each member leaves it to the one before it to post to the log.
const POSTING_TURN: Duration = Duration::from_millis(500);
/// How soon a member looks again whether its disk takes the log.
const FOR_THE_DISK: Duration = Duration::from_secs(1);
/// What a log entry has room for, beside its signatures.
const MOST_OUTPUT_BYTES: usize = ledgerline_council::MAX_ENTRY_BYTES - (16 << 10);

/// A member's part, from its committee's draw to its release.
pub(super) async fn play(post: Arc<Post>, ballot: Arc<Ballot>, stock: Arc<Stock>, pace: Pace) {
    let (ranks, replica) = (Ranks::new(post.clone()), post.work.node.replica());
    let pace = if post.is_heir { Pace::InTurn } else { pace };
    let tenure = async {
        replica.until(|current| post.sits(current).then_some(())).await;
        tokio::select! {
            biased;
            () = replica.until(|current| (!post.sits(current)).then_some(())) => {}
            () = sit(&post, ballot, stock, ranks.clone(), pace) => {}
        }
    };
    tokio::join!(tenure, ranks.relay());
}

async fn sit(post: &Post, ballot: Arc<Ballot>, stock: Arc<Stock>, ranks: Arc<Ranks>, pace: Pace) {
    let (work, stopwatch) = (post.work.clone(), post.stopwatch.clone());
    let behind = (pace == Pace::Behind).then(|| work.last_logged());
    // Clients take an answer for the home's word that no decree can drop the job.
    while !work.node.log.remembers(&work.node.replica().current().state).await {
        sleep(FOR_THE_DISK).await;
    }
    // Planning is the same at every member, and so is a panic in it.
    let vetted = AssertUnwindSafe(vet(&work)).catch_unwind().await.unwrap_or_else(|_| Err("planning it failed".into()));
    stopwatch.end(0, Phase::Start);
    let (refusal, home) = (vetted.err(), &Arc::new(Home { work, ballot, stock, ranks, stopwatch, behind }));
    if let Some(reason) = refusal {
        return home.finish(0, Answer::Refused(reason)).await;
    }
    let answer = |tree| async move {
        // The tasks of every round so far, which go on serving those who lag.
        let mut tasks = JoinSet::new();
        let (round, outputs) = home.compute(&tree, &mut tasks).await;
        let answer = match outputs.map(|outputs| (wire::encode(&outputs), outputs)) {
            Err(refusal) => Answer::Refused(refusal.to_string()),
            Ok((_, Outputs::Short(cells))) if !cells.is_empty() => {
                Answer::Refused(Sums::refusal(home.work.format.schema(), &cells).to_string())
            }
            Ok((outputs, _)) if outputs.len() <= MOST_OUTPUT_BYTES => Answer::Published(outputs.into()),
            _ => Answer::Refused("the answer is too long for the log; ask for fewer cells".into()),
        };
        tokio::join!(home.finish(round, answer), supervise(&mut tasks));
    };
    home.work.whenever(|current| home.work.tree(current), answer).await;
}

/// Checks that the job has a plan, is of the class that the log was told, means what its reviewers read, and is no heavier.
async fn vet(work: &Arc<Work>) -> Result<(), String> {
    let own = work.clone();
    let weighing = work.compute(move || weigh(own.node.network(), own.format.clone(), &own.request.question));
    let (planned, weighed) = tokio::join!(work.plan(), weighing);
    let weighed = weighed.map_err(|refusal| refusal.to_string())?;
    if weighed.declaration != work.request.declaration {
        return Err(misdeclared(work).await.into());
    }
    planned.map_err(ToString::to_string)?;
    // Nobody signs for a standing study's run, or weighs it. Its reviewers read the study.
    let standing = work.node.replica().current().state.series_of(&work.request).map(|series| series.asked);
    // Those of a revision read it with the cities of its version.
    let is_revision = work.request.question.revision().is_some();
    if work.node.network().parameters().reviewers > 0 && !weighed.declaration.is_standard() && !is_revision {
        let (own, as_asked) = (work.clone(), work.node.replica().format(standing.or(Some(work.asked))));
        work.compute(move || Plan::check_meaning(as_asked.schema(), own.format.schema(), &own.request.question))
            .await
            .map_err(|refusal| refusal.to_string())?;
    }
    work.gauge.expect(weighed.rounds);
    if standing.is_some() || work.node.replica().current().state.rules_at(work.asked) < Rules::current() {
        // Its analyst could not know what it would weigh under these.
        return Ok(());
    }
    let mut weight = weighed.weight;
    if weight > work.request.weight && work.asked < work.version.position {
        // Its analyst could not know of the cities that were added while it waited.
        let (own, format) = (work.clone(), work.node.replica().format(Some(work.asked)));
        weight = work
            .compute(move || weigh(own.node.network(), format, &own.request.question))
            .await
            .map_or(weight, |it| it.weight);
    }
    match (weight, work.request.weight) {
        (weight, declared) if weight > declared => {
            Err(format!("it has weight {weight}, and its request says {declared}"))
        }
        _ => Ok(()),
    }
}

/// Why a job's class is not the one that its request declares.
async fn misdeclared(work: &Arc<Work>) -> &'static str {
    for known in [work.asked, work.request.seen] {
        let (own, format) = (work.clone(), work.node.replica().format(Some(known)));
        let weighed = work.compute(move || weigh(own.node.network(), format, &own.request.question)).await;
        if weighed.is_ok_and(|it| it.declaration == work.request.declaration) {
            return "a city was added after it was asked, which changes its class; name its cities, and ask again";
        }
    }
    "its request declares a class that is not its question's"
}

struct Home {
    work: Arc<Work>,
    ballot: Arc<Ballot>,
    stock: Arc<Stock>,
    ranks: Arc<Ranks>,
    stopwatch: Arc<Stopwatch>,
    /// The last round that was under way before this node started.
    behind: Option<u32>,
}

/// What a round leads to.
enum Sequel {
    /// Another, after this progress. It comes with the home's signatures, unless the log has it.
    Round(Progress, Option<Attested<Milestone>>),
    End(Outputs),
}

impl Home {
    /// Returns the last round's number, and its outputs.
    async fn compute(self: &Arc<Self>, tree: &Tree, tasks: &mut JoinSet<()>) -> (u32, Result<Outputs, Refusal>) {
        let spared = self.ranks.resume().await;
        let replay = Replay::new(self.work.last_logged());
        tasks.spawn(replay.clone().run(self.work.clone(), spared));
        let (mut round, progress) = self.work.next_logged(0).await;
        let mut sequel = Sequel::Round(progress, None);
        loop {
            let (progress, after) = match sequel {
                Sequel::Round(progress, after) => (progress, after),
                Sequel::End(outputs) => return (round - 1, Ok(outputs)),
            };
            if let Some(milestone) = &after {
                // Plans leave room. A job that went on without its milestone could be neither cancelled nor stopped.
                let (found, max) = (milestone.statement.progress.len(), MOST_OUTPUT_BYTES);
                if found > max {
                    return (round, Err(Refusal::TooLarge { what: "bytes to publish", found, max }));
                }
                tasks.spawn(self.clone().record(milestone.clone()));
            }
            self.work.gauge.note(round, 0, 0);
            let (leg, conclusion) = (self.work.leg(round, progress).await, self.ranks.before(round + 1));
            if let Err(refusal) = &leg.fits {
                // What has been opened is published all the same.
                self.work.until_logged(round).await;
                return (round, Err(refusal.clone()));
            }
            let order = Order { job: self.work.id, round, after, again: false };
            let part = self.clone().round(tree.clone(), leg, order, replay.clone(), conclusion.clone());
            tasks.spawn(self.work.clone().while_needed(round, part));
            (round, sequel) = tokio::select! {
                biased;
                (next, progress) = self.work.next_logged(round + 1) => (next, Sequel::Round(progress, None)),
                sequel = self.sequel(round, &conclusion) => (round + 1, sequel),
                () = supervise(tasks) => unreachable!("it only panics"),
            };
        }
    }

    async fn sequel(&self, round: u32, conclusion: &Slot<Conclusion>) -> Sequel {
        let conclusion = conclusion.first().await;
        self.stopwatch.end(round, Phase::Conclude);
        match &*conclusion {
            Conclusion::Done(outputs) => Sequel::End(outputs.clone()),
            Conclusion::Next { progress, .. } => {
                let milestone = Milestone { job: self.work.id, round, progress: wire::encode(progress).into() };
                let milestone = self.ballot.attest((round, true), milestone).await;
                self.stopwatch.end(round, Phase::Vote);
                Sequel::Round(progress.clone(), Some(milestone))
            }
        }
    }

    /// Gets a round's totals and concludes it, and then serves those who lag.
    async fn round(
        self: Arc<Self>,
        tree: Tree,
        leg: Arc<Leg>,
        order: Order,
        replay: Arc<Replay>,
        conclusion: Arc<Slot<Conclusion>>,
    ) {
        let (work, committee, place, round) = (&self.work, &self.ballot.committee, self.ballot.seat, leg.number);
        let pace = if self.ballot.is_past(round) || Some(round) <= self.behind { Pace::Behind } else { Pace::InTurn };
        let (began, mut tasks, branches) = (Instant::now(), JoinSet::new(), tree.branches());
        let task = work.task(&leg, Duty::Conclude(tree.digest()), committee, None);
        let masks = Supply::new(work, &leg, (committee, place), &self.stock, pace == Pace::InTurn, &mut tasks);
        let collector = Collector {
            work: work.clone(),
            tree,
            committee: committee.clone(),
            place,
            leg: leg.clone(),
            order,
            pace,
            is_needed: replay.is_needed(round),
        };
        let previous = (leg.round.kept() > 0).then(|| self.ranks.before(round));
        let totals = collector.start(branches.clone(), &mut tasks);
        let conclude = async {
            until_summed(work, round, &branches, &totals).await;
            join_all(previous.iter().map(|previous| previous.first())).await;
            self.stopwatch.end(round, Phase::Totals);
            self.announce(round).await;
            self.stopwatch.end(round, Phase::Opening);
            join_all(totals.iter().map(|total| total.first())).await;
            self.stopwatch.end(round, Phase::Transfer);
            let (summed, is_new) = (began.elapsed(), work.last_logged() <= round);
            // An answer to the roll call that came any sooner would not offer them.
            masks.ready().await;
            self.stopwatch.end(round, Phase::Masks);
            let program = Conclude { leg, totals, previous, masks: masks.clone(), has_tried: Arc::default() };
            let running = work.tasks.stand_by(task, place, program.clone());
            if conclusion.is_empty() {
                drop(conclusion.refill());
            }
            let over = async {
                conclusion.first().await;
                masks.clear();
                tracing::info!(job = ?work.id.0, round, is_new, ?summed, concluded = ?(began.elapsed() - summed), "a round is over");
                replay.end(round);
            };
            tokio::join!(conclusion.fill(work, running, pace, || program.remake_inputs()), over)
        };
        tokio::join!(conclude, supervise(&mut tasks));
    }

    /// Has the log take a round's [`Opening`]. The job waits for that, so the members take no turns to post it.
    async fn announce(&self, round: u32) {
        let post = async {
            let opening = self.ballot.attest((round, false), Opening { job: self.work.id, round }).await;
            _ = self.work.node.submit(&Entry::Opening(opening)).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = self.work.until_opening(round) => {}
            () = post => {}
        }
    }

    /// Puts a milestone in the log, after the one before it. The job does not wait for that.
    async fn record(self: Arc<Self>, milestone: Attested<Milestone>) {
        self.work.until_logged(milestone.statement.round).await;
        self.post(milestone, Entry::Milestone).await;
    }

    async fn finish(&self, round: u32, answer: Answer) {
        let outcome = Outcome { job: self.work.id, version: self.work.version.position, answer };
        let outcome = self.ballot.attest((round, true), outcome).await;
        self.stopwatch.end(round, Phase::Vote);
        self.post(outcome, Entry::Outcome).await;
    }

    /// Leaves that only to those whose signatures it has. Any other may be slow, or have been left out of the conclusion.
    async fn post<T>(&self, attested: Attested<T>, entry: fn(Attested<T>) -> Entry) {
        let signers = attested.signatures.iter().map(|signature| usize::from(signature.0)).collect();
        sleep(POSTING_TURN * self.work.tasks.turn_among(&self.ballot.committee, signers, &self.work.id.0)).await;
        match self.work.node.submit(&entry(attested)).await {
            Ok(_) | Err(Rejection::Repeated) => {}
            Err(rejection) => tracing::warn!(job = %self.work.id, %rejection, "the log refused the home's word"),
        }
    }
}

/// The home's own task. Its inputs are exactly one total for each branch of the tree, and then the last round's conclusion, if that kept anything.
/// One more may follow: a mask batch of masks.
#[derive(Clone)]
struct Conclude {
    leg: Arc<Leg>,
    totals: Vec<Arc<Slot<Stowed<Shares>>>>,
    previous: Option<Arc<Slot<Conclusion>>>,
    masks: Arc<Supply>,
    /// Whether this member has been in an attempt, or passed its turn.
    has_tried: Arc<AtomicBool>,
}

impl Conclude {
    fn inputs(&self) -> usize {
        self.totals.len() + usize::from(self.previous.is_some())
    }

    fn remake_inputs(&self) {
        self.totals.iter().for_each(|total| drop(total.refill()));
        self.previous.iter().for_each(|previous| drop(previous.refill()));
    }
}

impl Program for Conclude {
    type Output = Conclusion;

    fn holdings(&self) -> Vec<Input> {
        let totals = self.totals.iter().enumerate().flat_map(|(slot, total)| total.offers(slot));
        totals
            .chain(self.previous.iter().flat_map(|previous| previous.offers(self.totals.len())))
            .chain(self.masks.offers(self.inputs()))
            .collect()
    }

    /// Only the first attempt leaves anybody out for the masks' sake. Liars could else keep the result from those for ever.
    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let mut inputs = one_of_each_and_extra(self.inputs(), offers, quorum)?;
        if inputs.len() == self.inputs() && !self.has_tried.load(Relaxed) {
            let holders =
                Vec::from_iter(offers.iter().copied().filter(|it| inputs.iter().all(|input| it.contains(input))));
            let mask_batch = self.masks.widely_held(self.inputs(), &holders, quorum);
            // A coordinator that lacks it passes its turn, and that counts as its first try.
            let is_lacked = mask_batch.is_some_and(|it| !self.masks.offers(self.inputs()).contains(&it));
            self.has_tried.fetch_or(is_lacked, Relaxed);
            inputs.extend(mask_batch);
        }
        Some(inputs)
    }

    /// With one, a turn is passed to the next in turn, who takes it at once.
    fn rotation(&self) -> Option<usize> {
        Some(u16::from_le_bytes([self.leg.name.0[0], self.leg.name.0[1]]).into())
    }

    fn memory(&self) -> usize {
        let round = &self.leg.round;
        round.masks() * HELD_FOR_A_MASK + (4 * round.sums() + round.kept()) * size_of::<u64>()
    }

    async fn run(&self, cx: &mut Context) -> Result<Conclusion, Halt> {
        self.has_tried.store(true, Relaxed);
        let (inputs, stock) = match cx.inputs().split_at_checked(self.inputs()) {
            Some((inputs, [])) => (inputs, None),
            Some((inputs, [mask_batch])) => (inputs, Some(self.masks.take(&mask_batch.name).ok_or(Halt::Abstained)?)),
            _ => return Err(Halt::Abstained),
        };
        let (round, slot, nothing) = (&self.leg.round, self.totals.len(), Shares::default());
        let mut sum = Shares::zeros(round.sums());
        for (slot, total) in self.totals.iter().enumerate() {
            sum = sum + &*total.fetch(slot, &inputs[slot]).ok_or(Halt::Abstained)?;
        }
        let previous =
            self.previous.as_ref().map(|it| it.chosen(slot, &inputs[slot]).ok_or(Halt::Abstained)).transpose()?;
        let kept = if let Some(Conclusion::Next { kept, .. }) = previous.as_deref() { kept } else { &nothing };
        round.conclude(cx, &sum, kept, stock).await
    }
}
