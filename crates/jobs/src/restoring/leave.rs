//! Which retired uploads a round needs, and the log's leave to restore them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::PublicKey;
use ledgerline_engine::{ChunkLimit, Lookup, Round};
use ledgerline_ledger::archive::Reading;
use ledgerline_ledger::{Entry, Exclusions, Hindrance, Position, Ranges, Signed, Snapshot, Summary};
use ledgerline_seat::archived::{Chosen, Sought, Unread};
use ledgerline_seat::cuts::{Cut, Term, cut_with_archive};
use ledgerline_seat::{Seat, Selection};
use tokio::time::{Instant, sleep, timeout};

use super::parts::Restoration;
use crate::post::Post;
use crate::{REPEAT, blocking};

/// How long an object may be out of reach before a member gives the job up. Its owners may only be restarting.
const FOR_AN_OBJECT: Duration = Duration::from_secs(600);
/// A round that could read a summary, and has none, waits so long for one before it reads more rows than this in its place.
const FOR_A_SUMMARY: (Duration, u64) = (Duration::from_secs(180), 1 << 15);

/// The retired uploads that one round is cut with.
pub(crate) struct Retired {
    pub restoration: Arc<Restoration>,
    /// The limit of the chunks that have any.
    pub narrow: ChunkLimit,
}

/// What is known of a round's archived rows before any is fetched.
struct Expected {
    sought: Sought,
    rows: u64,
}

impl Post {
    /// Gets the retired uploads that a round needs, if any. It takes its `summary` away, if fewer are needed without that.
    ///
    /// Beside that, it needs all of the `whole` drivers'. It never ends if the job is given up, or queues again.
    pub(crate) async fn retired(
        &self,
        seat: &Arc<Seat>,
        round: &Arc<Round>,
        (summary, whole): (&mut Option<Summary>, BTreeSet<PublicKey>),
    ) -> Option<Retired> {
        let (current, own) = (self.work.node.replica().current(), round.clone());
        let scan = self.scan(&current)?;
        let lookup = round.lookup().or_else(|| round.lookup_of_drivers());
        let mut beside = summary.as_ref().zip(lookup).and_then(|(summary, it)| self.beside(&current, summary, it));
        beside.iter_mut().for_each(|beside| beside.sought.drivers.extend(&whole));
        if summary.is_none() && scan.rows > FOR_A_SUMMARY.1 && self.work.reads_all() && lookup.is_some() {
            sleep(FOR_A_SUMMARY.0.saturating_sub(self.work.began.elapsed())).await;
        }
        let Expected { sought, rows } = beside.filter(|beside| beside.rows <= scan.rows).unwrap_or_else(|| {
            *summary = None;
            scan
        });
        if sought.is_empty() {
            return None;
        } else if rows > Reading::MOST_ROWS {
            return self.end(Hindrance::Archive).await;
        }
        let mut known = self.restorations.lock().await;
        let restoration = match known.iter().find(|known| known.0 == sought) {
            Some((_, restoration)) => restoration.clone(),
            None => {
                self.have_leave(rows).await;
                let restoration = self.fetch(seat, &sought).await;
                self.have_leave(restoration.archived.rows() as u64).await;
                known.push((sought, restoration.clone()));
                restoration
            }
        };
        drop(known);
        if summary.is_none() && restoration.archived.rows() > 0 {
            self.work.gauge.expect_restoring();
        }
        Some(Retired { restoration, narrow: blocking(move || own.limit_for_restored()).await })
    }

    /// The number of the first batch that the job reads from the window.
    pub(crate) fn boundary(&self, current: &Snapshot) -> u64 {
        current.state.partition(self.partition).map_or(0, |it| it.boundary_for(self.work.began_ms).batches())
    }

    /// What a scan needs, unless nothing is retired, or all of that is lost.
    fn scan(&self, Snapshot { state, .. }: &Snapshot) -> Option<Expected> {
        let (partition, (days, hashes)) = (state.partition(self.partition).ok()?, self.work.bounds());
        let boundary = partition.boundary_for(self.work.began_ms);
        (!Ranges::from(0..boundary.batches()).without(&partition.lost).is_empty()).then_some(())?;
        let scan = state.scan((partition, boundary), self.work.version, (days, &hashes));
        Some(Expected { sought: Sought::saved_at(boundary.batches(), scan.positions, hashes), rows: scan.rows })
    }

    /// What a round needs beside a summary.
    fn beside(&self, Snapshot { state, .. }: &Snapshot, summary: &Summary, lookup: &Lookup) -> Option<Expected> {
        let (partition, version) = (state.partition(self.partition).ok()?, self.work.version);
        let boundary = partition.boundary_for(self.work.began_ms);
        let retired = Ranges::from(0..boundary.batches()).without(&partition.lost);
        let counts = [(&summary.batches, summary.exclusions), (&retired, version.position)];
        let mut sought = Sought::differing(state.exclusions(), partition.range, counts, boundary);
        sought.positions = Ranges::from(0..boundary.position.0 + 1).without(&(0..version.position.0 + 1).into());
        // New rows are seldom retired. The tests for enough drivers do without those of a large archive, which errs on the safe side.
        if lookup.tests().is_some() && boundary.extent.rows <= Reading::MOST_ROWS {
            let old = Ranges::from(0..self.work.old_until.map_or(0, |until| until.0 + 1));
            sought.positions.add(&Ranges::from(0..boundary.position.0 + 1).without(&old));
        }
        Some(Expected { sought, rows: partition.archived_beside(boundary, version, summary) })
    }

    /// Waits until the log allows so many rows. Less than a row group needs no leave.
    async fn have_leave(&self, rows: u64) {
        let (work, node) = (&self.work, &self.work.node);
        let allowed = |current: &Snapshot| {
            let mut jobs = current.state.jobs().under_way();
            jobs.find(|(job, ..)| (job.id, job.began_ms) == (work.id, work.began_ms)).map(|it| it.0.archived_rows())
        };
        let reading = Reading { job: work.id, partition: self.partition, tenure: self.tenure, rows };
        let ask = async {
            sleep(self.turn(&work.id.0)).await;
            loop {
                let known = allowed(&node.replica().current());
                _ = node.submit(&Entry::Reading(Signed::new(node.network(), &node.keys().signing, reading))).await;
                _ = timeout(5 * REPEAT, node.replica().until(|now| (allowed(now) != known).then_some(()))).await;
            }
        };
        tokio::select! {
            biased;
            () = async {}, if rows <= node.network().parameters().row_group_rows() => {}
            () = node.replica().until(|current| (allowed(current) >= Some(rows)).then_some(())) => {}
            () = ask => {}
        }
    }

    async fn fetch(&self, seat: &Arc<Seat>, sought: &Sought) -> Arc<Restoration> {
        let began = Instant::now();
        loop {
            match seat.archived(sought, Reading::CEILING as usize).await {
                Ok(archived) => {
                    let (rows, pieces, took) = (archived.rows(), archived.pieces().len(), began.elapsed());
                    let (job, partition, tenure) = (self.work.id.0, self.partition.0, self.tenure);
                    tracing::info!(?job, partition, tenure, rows, pieces, ?took, "fetched archived rows");
                    return Arc::new(Restoration::open(self, seat, archived));
                }
                Err(Unread::TooMany) => return self.end(Hindrance::Archive).await,
                Err(error) => tracing::warn!(job = %self.work.id, %error, "cannot fetch archived rows yet"),
            }
            if began.elapsed() > FOR_AN_OBJECT {
                return self.end(Hindrance::Unreadable).await;
            }
            sleep(REPEAT.max(began.elapsed() / 4)).await;
        }
    }

    async fn end<T>(&self, hindrance: Hindrance) -> T {
        self.work.give_up(hindrance);
        std::future::pending().await
    }
}

impl Retired {
    /// Cuts a scan of some runs of the window, and of the retired uploads that it `counts`.
    pub fn cut_with(
        &self,
        window: ((&Seat, &Ranges), &Selection),
        counts: impl Fn(Position, &PublicKey) -> bool,
        is_old: impl Fn(Position, &PublicKey) -> bool,
        limit: ChunkLimit,
    ) -> Vec<Cut> {
        let chosen = self.restoration.archived.choose(|_, saved, driver| counts(saved, driver));
        cut_with_archive(window, &chosen, is_old, [limit, self.narrow])
    }

    /// Cuts some for a pass that has only tests.
    pub fn cut_tested(
        &self,
        packs: (&Seat, &Ranges),
        tests: &Round,
        is_chosen: impl Fn(u64, Position, &PublicKey) -> bool,
    ) -> Vec<Cut> {
        let (chosen, limit) = (self.restoration.archived.choose(is_chosen), tests.limit_for_restored());
        cut_with_archive(
            (packs, &Selection::default()),
            &chosen,
            |_, _| false,
            [ChunkLimit { drivers: None, ..limit }; 2],
        )
    }

    /// Adds those in which a version and a summary differ to a cut around that, and the new ones that its tests need.
    pub fn cut_beside(
        &self,
        (packs, cuts): ((&Seat, &Ranges), &mut Vec<Cut>),
        ((summary, lookup), exclusions): (&(Summary, Arc<Lookup>), &Exclusions),
        counts: impl Fn(Position, &PublicKey) -> bool,
        is_old: impl Fn(Position, &PublicKey) -> bool,
    ) {
        let added = cuts.iter().filter(|cut| matches!(cut.term, Term::Added));
        let earlier = added.flat_map(|cut| &cut.runs).map(|run| run.rows).sum();
        let (archived, has_tests) = (&self.restoration.archived, lookup.tests().is_some());
        let sides = |batch, saved, driver: &PublicKey| {
            [summary.counts(exclusions, batch, saved, driver), counts(saved, driver)]
        };
        let cut = |chosen: Chosen, is_old: &dyn Fn(Position, &PublicKey) -> bool| {
            cut_with_archive((packs, &Selection::default()), &chosen, is_old, [self.narrow; 2]).into_iter()
        };
        let only = |side: [bool; 2]| archived.choose(|batch, saved, driver| sides(batch, saved, driver) == side);
        cuts.extend(cut(only([false, true]), &is_old).map(|cut| cut.after(earlier)));
        cuts.extend(cut(only([true, false]), &|_, _| has_tests).map(|cut| cut.being(Term::Subtracted)));
        let tested = archived.choose(|batch, saved, driver| {
            has_tests && sides(batch, saved, driver) == [true; 2] && !is_old(saved, driver)
        });
        cuts.extend(cut(tested, &|_, _| false).map(|cut| cut.being(Term::Tested(lookup.clone()))));
    }
}
