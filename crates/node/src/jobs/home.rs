//! The home's part in a job: order each round, add up the partitions' totals, open what the round publishes, and in the
//! end post the outcome.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::rounds::{Milestone, Order};
use ledgerline_client::wire::{self, Message};
use ledgerline_committee::{Committee, Context, Halt, Input, Program, one_of_each, one_of_each_and_extra, transfer};
use ledgerline_engine::{Conclusion, Job, Progress, Round};
use ledgerline_ledger::{Answer, Attested, Entry, Outcome, PartitionId, Rejection};
use ledgerline_query::Outputs;
use ledgerline_sharing::Shares;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::ballot::Ballot;
use super::slot::Slot;
use super::stock::{Shelf, Shelves};
use super::{Duty, REPEAT, Work, supervise};
use crate::blocking;
use crate::tasks::Pace;

/// How long each member leaves it to the one before it to post the outcome.
const POSTING_TURN: Duration = Duration::from_millis(500);
/// Fewer masks than this are made on the spot, to leave the stock for a job that needs it.
const WORTH_A_LOT: usize = 64;
/// What a log entry has room for, beside its signatures.
const MOST_OUTPUT_BYTES: usize = ledgerline_council::MAX_ENTRY_BYTES - (16 << 10);

pub(super) async fn play(work: Arc<Work>, ballot: Arc<Ballot>, shelves: Arc<Shelves>) {
    let mut home = Home { work, ballot, shelves, tasks: JoinSet::new(), rounds: 0 };
    let answer = match home.work.plan().await {
        Err(refusal) => Answer::Refused(refusal.to_string()),
        Ok(job) => match wire::encode(&home.compute(job).await) {
            outputs if outputs.len() <= MOST_OUTPUT_BYTES => Answer::Published(outputs.into()),
            _ => Answer::Refused("the answer is too long for the log; ask for fewer cells".into()),
        },
    };
    let Home { work, ballot, mut tasks, rounds, .. } = home;
    let outcome = ballot.attest(rounds, Outcome { job: work.id, version: work.version.position, answer }).await;
    sleep(POSTING_TURN * work.tasks.turn(&ballot.committee, &work.id.0)).await;
    match work.node.submit(&Entry::Outcome(outcome)).await {
        Ok(_) | Err(Rejection::Repeated) => {}
        Err(rejection) => tracing::warn!(job = %work.id, %rejection, "the log refused an outcome"),
    }
    supervise(&mut tasks).await;
}

struct Home {
    work: Arc<Work>,
    ballot: Arc<Ballot>,
    shelves: Arc<Shelves>,
    /// The tasks of every round so far, which go on serving those who lag.
    tasks: JoinSet<()>,
    rounds: u32,
}

impl Home {
    async fn compute(&mut self, job: Job) -> Outputs {
        let (mut progress, mut after, mut previous) = (Progress::default(), None, None);
        loop {
            let conclusion = self.round(&job, progress, after, previous).await;
            match &*conclusion.first().await {
                Conclusion::Done(outputs) => return outputs.clone(),
                Conclusion::Next { progress: next, .. } => progress = next.clone(),
            }
            let milestone = Milestone { job: self.work.id, progress: wire::encode(&progress).into() };
            (after, previous) = (Some(self.ballot.attest(self.rounds, milestone).await), Some(conclusion));
            self.rounds += 1;
        }
    }

    /// Runs one round until this member has its conclusion.
    async fn round(
        &mut self,
        job: &Job,
        progress: Progress,
        after: Option<Attested<Milestone>>,
        previous: Option<Arc<Slot<Conclusion>>>,
    ) -> Arc<Slot<Conclusion>> {
        let (began, work, job, start) = (Instant::now(), self.work.clone(), job.clone(), progress.clone());
        let round = Arc::new(blocking(move || job.round(&start)).await.expect("this job made the progress"));
        let order = Order { job: work.id, after, again: false };
        let is_behind = self.ballot.is_past(self.rounds) || (self.rounds == 0 && work.pace == Pace::Behind);
        let pace = if is_behind { Pace::Behind } else { Pace::InTurn };
        let collector = Arc::new(Collector {
            work: work.clone(),
            ballot: self.ballot.clone(),
            progress,
            order,
            pace,
            len: round.sums(),
        });

        let mut totals = Vec::new();
        for &(partition, _) in &work.ranges {
            let total = Slot::new();
            self.tasks.spawn(collector.clone().collect(partition, total.clone()));
            totals.push(total);
        }
        for total in &totals {
            total.first().await;
        }
        let summed = began.elapsed();

        let task = work.task(&collector.progress, Duty::Conclude, &self.ballot.committee, None);
        let shelf =
            self.shelves.for_round(self.rounds).filter(|_| round.masks() >= WORTH_A_LOT && work.is_first_at_home());
        let (program, conclusion) = (Conclude { round, totals, previous, shelf: shelf.clone() }, Slot::new());
        let (running, slot) = (work.tasks.stand_by(task, self.ballot.seat, program.clone()), conclusion.clone());
        running.conduct_at(pace);
        self.tasks.spawn(async move { slot.fill(running, pace, || program.remake_inputs()).await });
        conclusion.first().await;
        // If it was passed over, not all members hold it, and it should be made again.
        shelf.inspect(|shelf| shelf.clear());
        tracing::info!(job = ?work.id.0, round = self.rounds, ?summed, concluded = ?(began.elapsed() - summed), "a round is over");
        conclusion
    }
}

/// Gets the partitions' totals for one round.
struct Collector {
    work: Arc<Work>,
    ballot: Arc<Ballot>,
    progress: Progress,
    order: Order,
    pace: Pace,
    len: usize,
}

impl Collector {
    /// Takes a partition's total from whichever committee it has.
    async fn collect(self: Arc<Self>, partition: PartitionId, total: Arc<Slot<Shares>>) {
        let (work, home) = (&self.work, &self.ballot.committee);
        loop {
            let senders = work.committee(partition);
            let task = work.task(&self.progress, Duty::Transfer(partition), home, Some(&senders));
            let running = work.tasks.stand_by(task, self.ballot.seat, ReceiveTotal { len: self.len });
            if total.is_empty() {
                running.conduct_at(self.pace);
            }
            let again = || self.send(&senders, 0..senders.n(), Order { again: true, ..self.order.clone() });
            let collecting =
                async { tokio::join!(total.fill(running, self.pace, again), self.keep_ordering(&senders, &total)) };
            tokio::select! {
                _ = collecting => {}
                () = work.reseated(partition, &senders) => {}
            }
        }
    }

    /// Tells t+1 members at a time, so that each hears from an honest one at once, and from this one before long.
    async fn keep_ordering(&self, senders: &Committee, total: &Slot<Shares>) {
        if self.order.after.is_none() && self.pace == Pace::InTurn {
            // Partitions see the admission for themselves.
            sleep(REPEAT / 2).await;
        }
        for first in (self.ballot.seat..).step_by(senders.t() + 1).take_while(|_| total.is_empty()) {
            self.send(senders, first..first + senders.t() + 1, self.order.clone());
            sleep(REPEAT).await;
        }
    }

    fn send(&self, senders: &Committee, seats: std::ops::Range<usize>, order: Order) {
        let message = Message::Order(order);
        seats.for_each(|seat| self.work.node.send(&senders.members[seat % senders.n()].id, &message));
    }
}

/// The home's side of a partition's transfer. The honest senders, without whom it cannot succeed, see to it that the
/// inputs are one result for each of their chunks.
struct ReceiveTotal {
    len: usize,
}

impl Program for ReceiveTotal {
    type Output = Shares;

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let chunks = |offer: &&[Input]| offer.last().map(|input| input.slot);
        let agreed = |&last: &usize| offers.iter().filter(|offer| chunks(offer) == Some(last)).count() >= quorum;
        one_of_each(offers.iter().filter_map(chunks).find(agreed)? + 1, offers, quorum)
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        transfer(cx, self.len, None).await
    }
}

/// The home's own task. Its inputs are exactly one total for each partition, then the last round's conclusion, and then
/// perhaps a lot of masks.
#[derive(Clone)]
struct Conclude {
    round: Arc<Round>,
    totals: Vec<Arc<Slot<Shares>>>,
    previous: Option<Arc<Slot<Conclusion>>>,
    shelf: Option<Arc<Shelf>>,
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
            .chain(self.shelf.iter().flat_map(|shelf| shelf.offers(self.inputs())))
            .collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each_and_extra(self.inputs(), offers, quorum)
    }

    async fn run(&self, cx: &mut Context) -> Result<Conclusion, Halt> {
        let (inputs, stock) = match cx.inputs().split_at_checked(self.inputs()) {
            Some((inputs, [])) => (inputs, None),
            Some((inputs, [lot])) => {
                (inputs, Some(self.shelf.as_ref().and_then(|shelf| shelf.take(&lot.name)).ok_or(Halt::Abstained)?))
            }
            _ => return Err(Halt::Abstained),
        };
        let mut sum = Shares::zeros(self.round.sums());
        for (slot, total) in self.totals.iter().enumerate() {
            sum = sum + &*total.chosen(slot, &inputs[slot]).ok_or(Halt::Abstained)?;
        }
        let slot = self.totals.len();
        let previous =
            self.previous.as_ref().map(|previous| previous.chosen(slot, &inputs[slot]).ok_or(Halt::Abstained));
        match previous.transpose()?.as_deref() {
            Some(Conclusion::Next { kept, .. }) => self.round.conclude(cx, &sum, kept, stock).await,
            Some(Conclusion::Done(_)) | None => self.round.conclude(cx, &sum, &Shares::default(), stock).await,
        }
    }
}
