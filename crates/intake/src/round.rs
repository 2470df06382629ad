//! One member's work on one batch number: from the roll call, through the disk, to the log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Batch, History, Partition, Rejection, Upload};
use ledgerline_messages::saving::{Papers, Refusal};
use ledgerline_seat::{Bid, Seat};
use ledgerline_sharing::Digest;
use ledgerline_store::Error;
use ledgerline_tasks::{Pace, Report, Running, Tasks};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::desk::Desk;
use super::pool::LIFE;
use super::program::{Saving, Tested};
use super::staged::{RIVALS, Staged};
use crate::blocking;

/// How long after an upload comes the coordinator is told, so that one message tells of many.
const GATHER: Duration = Duration::from_millis(10);
/// How often a member with work in hand repeats what may have been lost.
const BEAT: Duration = Duration::from_millis(500);
/// What it holds is repeated a beat later for each so many uploads, or the list alone would fill a narrow line.
const UPLOADS_A_BEAT: usize = 32;
/// How long the first signed batch may lack its quorum before another is made.
const RETRY: Duration = Duration::from_secs(5);
/// How long a member goes on with an attempt whose batch the log has taken without it.
const LATE: Duration = Duration::from_secs(10);

/// Makes one batch after another, for as long as there are uploads, and otherwise sleeps.
pub(super) async fn make_batches(desk: Arc<Desk>, tasks: Arc<Tasks>) {
    let mut finishing = JoinSet::new();
    loop {
        let current = desk.seat.node.caught_up().await;
        desk.seat.reach(&current).await;
        let id = desk.seat.tenure.partition;
        let has_records = desk.seat.node.has_on_disk(History::Partition(id), &current).await;
        let Some(partition) = current.state.partition(id).ok().filter(|_| has_records) else {
            sleep(BEAT).await;
            continue;
        };
        desk.prune();
        let mut round = Round::new(desk.clone(), &tasks, partition);
        if let Some(winner) = round.run().await
            && round.staged.iter().all(|staged| staged.batch.sharing != winner)
        {
            while finishing.try_join_next().is_some() {}
            finishing.spawn(timeout(LATE, round.finish(winner)));
        }
    }
}

struct Round {
    desk: Arc<Desk>,
    number: u64,
    previous: Digest,
    running: Running<Tested>,
    attempts: Arc<()>,
    /// Whether the worker has been told to coordinate, and has had no result since.
    coordinating: bool,
    /// When the first result came or, once there is one, the first batch was signed.
    first_result: Option<Instant>,
    /// How many members come before this one when results lead to no batch.
    turn: u32,
    staged: VecDeque<Staged>,
    submitting: JoinSet<()>,
}

impl Round {
    fn new(desk: Arc<Desk>, tasks: &Arc<Tasks>, partition: &Partition) -> Self {
        let seat = &desk.seat;
        let (number, previous) = (partition.extent.batches, partition.head);
        let work = Digest::of("saving a batch", &(seat.tenure.partition, number, previous));
        let attempts = Arc::<()>::default();
        let saving = Saving { desk: desk.clone(), number, tries: 0.into(), attempts: attempts.clone() };
        let running = tasks.stand_by(desk.task(work), seat.place, saving);
        let (staged, submitting, turn) = (VecDeque::new(), JoinSet::new(), tasks.turn(&seat.committee, &work));
        Self {
            desk,
            number,
            previous,
            running,
            attempts,
            coordinating: false,
            first_result: None,
            turn,
            staged,
            submitting,
        }
    }

    /// Returns the sharing that the log takes for this number. If all that this member meant to save is gone before that, it
    /// returns nothing, so that the next upload finds a worker that is idle and whose timeouts have not grown.
    async fn run(&mut self) -> Option<Digest> {
        let (mut index, number) = (self.desk.seat.index(), self.number);
        let (mut pool, mut signatures) = (self.desk.pool.subscribe(), self.desk.signatures.subscribe());
        let (mut news, mut beat) = (None, None);
        let mut silent_beats = 0;
        self.offer();
        loop {
            beat = beat.or_else(|| pool.borrow().is_busy(Instant::now()).then(|| Instant::now() + BEAT));
            let is_dozing = beat.is_none() && !pool.borrow().is_empty();
            let due = self.staged.iter().filter_map(|staged| staged.due(&self.desk.seat)).min();
            let taken = async { index.wait_for(|it| it.end() > number).await.map(|it| Some(it.get(number)?.sharing)) };
            tokio::select! {
                biased;
                Ok(winner) = taken => return winner,
                report = self.running.next() => self.hear(report).await,
                () = until(due) => self.submit(),
                () = until(news) => {
                    news = None;
                    self.offer();
                }
                () = until(beat) => {
                    beat = Some(Instant::now() + BEAT);
                    self.desk.prune();
                    while self.submitting.try_join_next().is_some() {}
                    if !pool.borrow().is_busy(Instant::now()) && !self.is_under_way() {
                        return None;
                    }
                    self.renew().await;
                    self.staged.iter().for_each(|staged| staged.announce(&self.desk.seat));
                    self.coordinate();
                    silent_beats += 1;
                    if silent_beats * UPLOADS_A_BEAT >= pool.borrow().on_offer(Instant::now()).count() {
                        silent_beats = 0;
                        self.running.refresh();
                    }
                }
                () = sleep(LIFE), if is_dozing => self.desk.prune(),
                _ = pool.changed(), if news.is_none() => news = Some(Instant::now() + GATHER),
                _ = signatures.changed() => self.count(),
            }
        }
    }

    /// On narrow links, an attempt and its signatures can outlast their uploads' time in the pool.
    fn is_under_way(&self) -> bool {
        let awaits_signatures = !self.staged.is_empty() && self.first_result.is_some_and(|at| at.elapsed() < LIFE);
        // The round has one, and its program another.
        Arc::strong_count(&self.attempts) > 2 || awaits_signatures || !self.submitting.is_empty()
    }

    /// Coordinates if need be, and tells coordinators what this member now holds.
    fn offer(&mut self) {
        self.coordinate();
        self.running.refresh();
    }

    /// Coordinates in its turn if there is anything to save.
    ///
    /// Each result sends a worker to the back of the line. So when results go on leading to no batch, members stop waiting
    /// for their turns, one by one, or a lying coordinator could keep the task by choosing invalid uploads for ever.
    fn coordinate(&mut self) {
        let in_vain = self.first_result.map_or(Duration::ZERO, |first| first.elapsed());
        let wanted =
            (self.staged.is_empty() || in_vain >= RETRY) && !self.staged.iter().any(|it| it.quorum.is_reached());
        if wanted && !self.coordinating && self.desk.pool.borrow().on_offer(Instant::now()).next().is_some() {
            self.coordinating = true;
            self.running.coordinate_at(if in_vain >= RETRY * (self.turn + 1) { Pace::Behind } else { Pace::InTurn });
        }
    }

    async fn hear(&mut self, report: Report<Tested>) {
        let Report::Done { name, output, .. } = report else { return };
        self.coordinating = false;
        self.first_result.get_or_insert_with(Instant::now);
        let members = output.members.iter().copied().collect();
        if let Some(uploads) = stage(&self.desk, self.number, name, output).await {
            let seat = &self.desk.seat;
            let (partition, number, previous) = (seat.tenure.partition, self.number, self.previous);
            let staged = Staged::sign(
                seat,
                Batch { partition, tenure: seat.tenure.number, number, previous, sharing: name, uploads },
                members,
            );
            staged.announce(seat);
            if self.staged.is_empty() {
                self.first_result = Some(Instant::now());
            }
            self.staged.truncate(RIVALS - 1);
            self.staged.push_front(staged);
            self.count();
        }
        self.offer();
    }

    /// Signs again for the batches that the log is slow to take, if they are still on disk.
    async fn renew(&mut self) {
        let (seat, store) = (&self.desk.seat, self.desk.seat.store.clone());
        if self.staged.iter().any(|staged| staged.is_ageing(seat)) {
            let Ok(on_disk) = blocking(move || store.staged()).await else { return };
            self.staged.retain(|staged| on_disk.contains(&staged.batch.sharing));
            self.staged.iter_mut().for_each(|staged| staged.renew(seat));
            self.count();
        }
    }

    fn count(&mut self) {
        let signatures = self.desk.signatures.borrow();
        self.staged.iter_mut().for_each(|staged| staged.count(&self.desk.seat, &signatures));
    }

    fn submit(&mut self) {
        let seat = &self.desk.seat;
        for staged in self.staged.iter_mut().filter(|it| it.due(seat).is_some_and(|due| due <= Instant::now())) {
            let (node, entry) = (seat.node.clone(), staged.submit());
            self.submitting.spawn(async move {
                match node.submit(&entry).await {
                    Ok(_) | Err(Rejection::Repeated | Rejection::NotTheSuccessor | Rejection::Outdated) => {}
                    Err(rejection) => tracing::error!(%rejection, "the log refused a batch"),
                }
            });
        }
    }

    /// A member that is only slow goes on with the winning attempt, which spares it being topped up.
    async fn finish(mut self, winner: Digest) {
        loop {
            if let Report::Done { name, output, .. } = self.running.next().await
                && name == winner
            {
                return drop(stage(&self.desk, self.number, name, output).await);
            }
        }
    }
}

/// Drops an attempt's invalid uploads, and writes the rest to disk. Returns those, if there are any and they are safe.
async fn stage(desk: &Desk, number: u64, name: Digest, tested: Tested) -> Option<Vec<Upload>> {
    let Tested { invalid, valid, contents, .. } = tested;
    invalid.iter().for_each(|pooled| desk.refuse_invalid(pooled));
    let papers: Vec<_> = valid.iter().map(|pooled| pooled.papers.clone()).collect();
    let seat: Arc<Seat> = (!papers.is_empty()).then(|| desk.seat.clone())?;
    let write = move || {
        seat.stage(Bid::Batch(number), name, &papers, &contents).map(|()| papers.iter().map(Papers::listing).collect())
    };
    let let_go = |error: &Error| {
        tracing::error!(%error, number, "cannot write a batch");
        desk.pool.send_modify(|pool| {
            valid.iter().for_each(|pooled| match error {
                Error::Full => pool.refuse(pooled, Refusal::DiskFull, Instant::now()),
                // Its driver offers it again, until the disk has recovered or the member has been replaced.
                _ => pool.forget(pooled),
            })
        });
    };
    blocking(write).await.inspect_err(let_go).ok()
}

async fn until(moment: Option<Instant>) {
    match moment {
        Some(moment) => sleep_until(moment).await,
        None => std::future::pending().await,
    }
}
