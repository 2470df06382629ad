//! One round at one partition: sum the chunks, add the totals of the partitions below, and send that on.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use ledgerline_engine::CHUNKS_OF_A_JOB;
use ledgerline_messages::rounds::Order;
use ledgerline_seat::Seat;
use ledgerline_seat::cuts::{Cut, Term};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_tasks::Pace;
use ledgerline_tasks::spill::Stowed;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::chunks::SumChunk;
use super::collector::Collector;
use super::cover::Sums;
use super::disk_mask_pool::Loan;
use super::offer::offer;
use super::pieces::Pieces;
use super::post::{Post, Rows};
use super::restoring::{self, Needs, Restored};
use super::slicer::DeriveSlice;
use super::slices::{Slices, Slicing};
use super::slot::{Backoff, Slot};
use super::stopwatch::Phase;
use super::tree::Tree;
use super::work::{Duty, Leg, supervise};
use super::{partial_sum, slicer};
use crate::blocking;

/// More than a job has chunks. It is prime, so that jobs begin at every seat of any committee.
const RANKS_OF_A_JOB: u64 = 1_000_003;
/// Few chunks are summed again at a time, since then every member coordinates at once.
const REDONE_AT_ONCE: usize = 2;
/// A member that has a chunk this far beyond one that it lacks was left out of that one.
const OVERTAKEN: usize = 2 * CHUNKS_OF_A_JOB;
/// How long a member waits for a partial sum from its fellows before it sums the chunks again.
const CATCH_UP: Duration = Duration::from_secs(3);
/// How long it tries for a partial sum that reaches further than its last, and how long it pauses before each try.
const STRIDE: Duration = Duration::from_secs(10);
const BREATH: Duration = Duration::from_millis(250);

pub(super) struct Summing {
    post: Arc<Post>,
    seat: Arc<Seat>,
    leg: Arc<Leg>,
    /// Behind, if the round began before this node started, or before this committee sat.
    pace: Pace,
    sums: Sums,
    chunks: Vec<SumChunk>,
    loan: Option<Loan>,
    /// The last chunk that it has summed.
    front: Arc<watch::Sender<usize>>,
}

impl Summing {
    pub(crate) fn new(post: Arc<Post>, rows: &Rows, leg: Arc<Leg>, pace: Pace) -> Self {
        let sums = post.sums(rows, &leg);
        let row_group = post.work.node.network().parameters().row_group_rows() as usize;
        let (slicings, needs) = Slicing::of(&leg.round, &rows.cuts, row_group);
        let borrower = (post.work.began_ms, Digest::of("borrower", &(post.work.id, post.partition)));
        let (loan, masks) = post.work.stocks.of(&post.committee).disk_mask_pool.lend(borrower, &needs);
        let mut masks = masks.into_iter();
        // A position's high bits are its era.
        let first_rank = u64::from(post.work.asked.0 as u32) * RANKS_OF_A_JOB;
        // Stored figures take a few steps, beside a division's hundred.
        let is_brief = |cut: &Cut| matches!(cut.term, Term::LookedUp(_) | Term::Figures { .. });
        let side_by_side = rows.cuts.iter().filter(|cut| !is_brief(cut)).count();
        let needs = Needs::new(&rows.seat, &leg.round);
        let chunk = |(index, (cut, before)): (usize, (Arc<Cut>, _))| {
            let pieces = Pieces { sums: sums.clone(), range: cut.portion.pieces(index) };
            let (seat, round, excuses) = (rows.seat.clone(), cut.term.round(&leg.round).clone(), post.excuses.clone());
            let [memory, memory_afresh] = [round.memory(&cut.runs), round.memory_afresh(&cut.runs)]
                .map(|own| own + slicings[index].memory(&round) + cut.term.memory());
            let needs = if Arc::ptr_eq(&round, &leg.round) { needs.clone() } else { Needs::new(&seat, &round) };
            // The round before may be an audit's or another question's. A chunk that took that for its own would make no slices.
            let before = if round.resumes() { before } else { Slot::new() };
            let rank = first_rank + index as u64;
            SumChunk {
                fallback: post.crews.fallback(rank),
                outsiders: post.crews.outsiders(&post, rank, &before).iter().chain(post.lacking(&cut).iter()).collect(),
                restored: rows.restoration.as_ref().and_then(|it| Restored::new(it, &needs, &cut)),
                seat,
                round,
                cut,
                pieces,
                before,
                is_doubted: Arc::default(),
                masks: masks.next().expect("each chunk has an allotment"),
                slices: Slices::new(slicings[index], &mut masks),
                excuses,
                crews: post.crews.clone(),
                spill_store: post.work.spill_store.clone(),
                memory,
                memory_afresh,
                rank,
                side_by_side,
            }
        };
        let before = post.results_before(rows, leg.number);
        let chunks = rows.cuts.iter().cloned().zip(before.iter().cloned()).enumerate().map(chunk).collect();
        Self { sums, post, seat: rows.seat.clone(), leg, pace, chunks, loan, front: Arc::default() }
    }

    /// It never ends. `again` is told when too few members hold the same sums.
    pub(crate) async fn run(mut self, tree: Tree, order: Order, again: Arc<Notify>) {
        let (Post { work, committee, place, partition, .. }, mut tasks) = (&*self.post, JoinSet::new());
        let (work, committee, leg) = (work.clone(), committee.clone(), self.leg.clone());
        let (_, is_needed) = watch::channel(true);
        let collector =
            Collector { work, tree: tree.clone(), committee, place: *place, leg, order, pace: self.pace, is_needed };
        let children = collector.start(tree.children(*partition), &mut tasks);
        let lacking = self.open_chunks(&mut tasks);
        let loan = self.loan.take();
        let summing = async {
            let asked = Instant::now();
            if self.pace == Pace::Behind && !self.sums.gaps().is_empty() {
                self.catch_up().await;
            }
            let waited_ms = asked.elapsed().as_millis() as u64;
            let (job, round, chunks) = (self.post.work.id.0, self.leg.number, self.chunks.len());
            tracing::info!(?job, round, chunks, carried = self.sums.carried(), waited_ms, "summing a round");
            let began = Instant::now();
            let slices = slicer::make(&self.chunks, || self.slices_at_once(), |index| self.sums.has(index));
            tokio::select! {
                biased;
                () = slices.then(|()| std::future::pending()) => {}
                () = self.restore().then(|()| std::future::pending()) => {}
                () = self.sum_all() => {}
            }
            drop(loan);
            self.post.stopwatch.end(round, Phase::Sum);
            let (partition, took, gaps) = (self.post.partition.0, began.elapsed(), self.sums.gaps().len());
            let slices: usize = self.chunks.iter().map(|chunk| chunk.slices.offers().count()).sum();
            let fell_back = self.post.crews.fallen();
            tracing::info!(?job, round, partition, ?took, gaps, slices, fell_back, "summed a round");
            let offering = offer(&self.post, &self.leg, &tree, &self.sums, &children);
            tokio::join!(offering, self.mend(), self.repeat(&again, &children))
        };
        tokio::join!(
            summing,
            self.renew_pieces(lacking),
            self.heed_top_ups(),
            partial_sum::share(&self.post, &self.leg, &self.sums),
            supervise(&mut tasks)
        );
    }

    /// Every chunk is open from the start, so that a member that misses one can still join the next. Returns those for which
    /// too few members hold the same inputs.
    fn open_chunks(&self, tasks: &mut JoinSet<()>) -> mpsc::Receiver<usize> {
        let (complain, lacking) = mpsc::channel(1);
        let Post { work, committee, place, partition, tenure, .. } = &*self.post;
        for (index, (chunk, slot)) in self.chunks.iter().zip(self.sums.chunks.iter().cloned()).enumerate() {
            self.open_slices(index, tasks);
            let duty = Duty::Chunk { partition: *partition, tenure: *tenure, cut: self.sums.cut, index };
            let task = work.task(&self.leg, duty, committee, None);
            let (running, front) = (work.tasks.stand_by(task, *place, chunk.clone()), self.front.clone());
            let (complain, work, is_doubted) = (complain.clone(), work.clone(), chunk.is_doubted.clone());
            let lacking = move || {
                is_doubted.store(true, Relaxed);
                _ = complain.try_send(index);
            };
            tasks.spawn(async move {
                let advance = async {
                    slot.first().await;
                    front.send_modify(|front| *front = index.max(*front));
                };
                tokio::join!(slot.fill(&work, running, Pace::InTurn, lacking), advance);
            });
        }
        lacking
    }

    fn open_slices(&self, chunk: usize, tasks: &mut JoinSet<()>) {
        let &Post { ref work, ref committee, place, partition, tenure, .. } = &*self.post;
        for slice in DeriveSlice::all(&self.chunks[chunk]) {
            let duty = Duty::Slice { partition, tenure, cut: self.sums.cut, chunk, index: slice.index };
            let (results, work) = (slice.results(), work.clone());
            let running = work.tasks.stand_by(work.task(&self.leg, duty, committee, None), place, slice);
            tasks.spawn(async move { results.fill(&work, running, Pace::InTurn, || {}).await });
        }
    }

    /// As many as fit in this job's part of the window.
    fn slices_at_once(&self) -> usize {
        let memory = self.leg.round.derived_circuit(false).map_or(1, |circuit| circuit.memory(circuit.most_rows()));
        (self.post.work.window() / memory).max(1)
    }

    /// Goes through the pieces of its archived rows. A member is in only so many of their crews.
    async fn restore(&self) {
        let Post { work, committee, .. } = &*self.post;
        let is_summed = |index| self.sums.has(index) || self.sums.chunks[index].is_excused();
        restoring::make(&self.chunks, || work.window() * committee.n() / committee.quorum(), is_summed).await
    }

    /// Goes through the chunks in order, as many at once as fit in this job's part of the window.
    ///
    /// Until it has summed a whole round, an heir works up to that from one. The next handoff undoes all that is under way, and may
    /// come before several are done.
    async fn sum_all(&self) {
        let is_new = self.post.is_heir && self.chunks.iter().any(|chunk| chunk.before.is_empty());
        let (mut under_way, mut most) = (FuturesUnordered::new(), if is_new { 1 } else { CHUNKS_OF_A_JOB });
        let mut wanted = BTreeSet::new();
        for index in 0..self.chunks.len() {
            wanted.insert(index);
            while (under_way.len() >= most.min(CHUNKS_OF_A_JOB) || self.memory(&wanted) > self.post.work.window())
                && let Some::<usize>(ended) = under_way.next().await
            {
                wanted.remove(&ended);
                most += usize::from(!self.sums.chunks[ended].is_empty());
            }
            under_way.push(self.sum(index).map(move |()| index));
        }
        under_way.count().await;
    }

    /// The most memory that some chunks take at any member. Crews go round, and outside a crew-only attempt's a member holds none.
    fn memory(&self, chunks: &BTreeSet<usize>) -> usize {
        let (committee, suspect_list) = (&self.post.committee, self.post.work.tasks.suspect_list());
        let able = committee.members.iter().filter(|member| suspect_list.is_reliable(committee, &member.id)).count();
        let (mut crew_only, ordinary): (Vec<_>, Vec<_>) =
            chunks.iter().map(|&at| &self.chunks[at]).partition(|chunk| chunk.is_crew_only());
        let crews = (crew_only.len() * committee.quorum()).div_ceil(able.max(1));
        crew_only.sort_by_key(|chunk| chunk.memory_to_sum());
        crew_only.iter().rev().take(crews).chain(&ordinary).map(|chunk| chunk.memory_to_sum()).sum()
    }

    /// Works towards a chunk in step with the others, who would else wait for this member's turn in the next ones.
    async fn sum(&self, index: usize) {
        let mut front = self.front.subscribe();
        let work = async {
            while !self.post.work.node.tap.lets_sum(index) {
                sleep(BREATH).await;
            }
            if !self.has_rows(index).await {
                self.chunks[index].handed_over().await;
            }
            slicer::made(&self.chunks[index]).await;
            if let Some(restored) = &self.chunks[index].restored {
                restored.made(self.chunks[index].expects_to_resume()).await;
            }
            if self.is_ready(index).await {
                tokio::join!(self.sums.chunks[index].refill(), self.hurry_if_alone(index));
            }
        };
        tokio::select! {
            biased;
            () = self.sums.covers(index) => {}
            () = self.sums.chunks[index].excused() => {}
            _ = front.wait_for(|&front| front >= index + OVERTAKEN) => {}
            () = work => {}
        }
        self.post.work.gauge.note(self.leg.number, index + 1, self.chunks.len());
    }

    /// A member that is behind may be the only one that still wants the round's chunks, and then nobody else will coordinate.
    async fn hurry_if_alone(&self, index: usize) {
        let coordinators = || self.sums.chunks.iter().filter_map(|chunk| chunk.coordinator());
        if self.pace == Pace::Behind && coordinators().next().is_none() {
            sleep(self.post.turn(&self.post.work.id.0)).await;
        }
        if self.pace == Pace::Behind && coordinators().all(|coordinator| coordinator == self.post.place) {
            self.sums.chunks[index].hurry();
        }
    }

    /// Gets the chunks that this member was left out of, in case too few others have them all.
    async fn mend(&self) {
        let unexcused = |index: &usize| !self.sums.chunks[*index].is_excused();
        tokio::select! {
            biased;
            () = self.post.excuses.withdrawn() => {}
            () = self.keep_filling_gaps(unexcused) => self.post.excuses.withdrawn().await,
        }
        self.keep_filling_gaps(|_| true).await;
    }

    /// Tries again after each top-up, while the round lasts. It may be that nobody had all of a chunk's rows.
    async fn keep_filling_gaps(&self, is_wanted: impl Fn(&usize) -> bool) {
        loop {
            let topped_up = self.post.topped_up(&self.seat);
            self.fill_gaps(&is_wanted).await;
            if !self.sums.gaps().iter().any(&is_wanted) {
                return;
            }
            tokio::select! {
                biased;
                () = self.post.work.until_logged(self.leg.number + 1) => return,
                () = topped_up => {}
            }
        }
    }

    /// A top-up gives every member other sharings. Those who are calling the roll would hear of that only at their next call, seconds later.
    async fn heed_top_ups(&self) {
        let mut topped_up = self.post.topped_up(&self.seat);
        while !self.sums.gaps().is_empty() {
            topped_up.await;
            topped_up = self.post.topped_up(&self.seat);
            self.sums.gaps().into_iter().take(CHUNKS_OF_A_JOB).for_each(|index| self.sums.chunks[index].refresh());
        }
    }

    async fn fill_gaps(&self, is_wanted: impl Fn(&usize) -> bool) {
        let gaps = || Vec::from_iter(self.sums.gaps().into_iter().filter(&is_wanted));
        if gaps().len() > 1 {
            self.catch_up().await;
        }
        for index in gaps() {
            if timeout(self.post.turn(&self.post.work.id.0), self.sums.covers(index)).await.is_err()
                && self.has_rows(index).await
            {
                self.sums.chunks[index].hurry();
                self.sums.covers(index).await;
            }
        }
    }

    async fn catch_up(&self) {
        _ = timeout(CATCH_UP, self.sums.partial_sums.refill()).await;
    }

    /// Makes all that goes into the total again, when asked to.
    async fn repeat(&self, again: &Notify, children: &[Arc<Slot<Stowed<Shares>>>]) {
        let mut backoff = Backoff::default();
        loop {
            again.notified().await;
            self.post.excuses.withdraw();
            if backoff.is_due() {
                children.iter().for_each(|child| drop(child.refill()));
                let work = &self.post.work;
                tokio::select! {
                    biased;
                    // The home has had its totals by then.
                    () = work.until_logged(work.last_logged() + 1) => {}
                    () = self.reunite() => {}
                }
                // Whoever asked meanwhile had not seen the outcome.
                again.notified().now_or_never();
            }
        }
    }

    /// Gets a quorum the same sums. If chunks have only left different members out, partial sums add them up a stretch at a time, each
    /// from those who hold that stretch. Summing all again is for sharings that liars claim, and too few honest members hold.
    async fn reunite(&self) {
        while self.sums.carried() < self.chunks.len() && timeout(STRIDE, self.carry_further()).await.is_ok() {
            if self.sums.carried() == self.chunks.len() {
                // The home needs time to find it.
                return sleep(STRIDE).await;
            }
        }
        tracing::info!(job = ?self.post.work.id.0, round = self.leg.number, "summing every chunk again");
        self.redo(0..self.chunks.len()).await;
    }

    async fn carry_further(&self) {
        let reach = self.sums.carried();
        let ask = async {
            loop {
                sleep(BREATH + self.post.turn(&Digest::of("turn to carry further", &reach))).await;
                self.sums.partial_sums.refill().await;
            }
        };
        tokio::select! {
            biased;
            () = self.sums.carries(reach) => {}
            () = ask => {}
        }
    }

    /// Sums a long driver's pieces again, if that is why the closing chunk cannot be. The same goes for a chunk's slices, and its restored rows.
    async fn renew_pieces(&self, mut lacking: mpsc::Receiver<usize>) {
        while let Some(index) = lacking.recv().await {
            let SumChunk { cut, slices, restored, .. } = &self.chunks[index];
            let restored = join_all(restored.iter().map(Restored::renew));
            tokio::select! {
                biased;
                () = self.sums.covers(index) => {}
                _ = async { tokio::join!(self.redo(cut.portion.pieces(index)), slices.renew(self.slices_at_once()), restored) } => {}
            }
        }
    }

    async fn redo(&self, chunks: Range<usize>) {
        let redo = |index: usize| async move {
            let refilled = self.sums.chunks[index].refill();
            if self.has_rows(index).await {
                refilled.await;
            }
        };
        stream::iter(chunks).for_each_concurrent(REDONE_AT_ONCE, redo).await;
    }

    /// Whether it holds all that a chunk is made from. It goes for the pieces that it lacks.
    async fn is_ready(&self, index: usize) -> bool {
        let mut pieces = self.chunks[index].cut.portion.pieces(index);
        for piece in pieces.clone() {
            if !self.sums.has(piece) && self.has_rows(piece).await {
                tokio::select! {
                    biased;
                    () = self.sums.covers(piece) => {}
                    _ = async { tokio::join!(self.sums.chunks[piece].refill(), self.hurry_if_alone(piece)) } => {}
                }
            }
        }
        pieces.all(|piece| self.sums.has(piece)) && self.has_rows(index).await
    }

    async fn has_rows(&self, index: usize) -> bool {
        let chunk = self.chunks[index].clone();
        blocking(move || chunk.has_rows()).await
    }
}
