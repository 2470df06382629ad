//! A member's part in handoffs, beyond getting the batches: missing its fellows, and signing for Seat and Release.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::securing::{await_any, await_any_quorum};
use ledgerline_committee::{Committee, PublicKey, Signature};
use ledgerline_ledger::{
    Custody, Entry, Extent, Handover, History, Job, Partition, Ranges, Seats, Signed, Snapshot, State, Statement,
    Stride,
};
use ledgerline_messages::repair_sessions::Approve;
use ledgerline_node_core::log::has_secured;
use ledgerline_sharing::Digest;
use ledgerline_tasks::siren::Siren;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Repairer;
use super::floor::COURTESY;
use crate::audit::{lacking, unlisted};
use crate::{TURN, custody_of};

/// Jobs wait for what is left to move after Seat. So Seat waits, for a while, until that is no more batches than this.
const TAIL: usize = 4;

/// A job goes on under a new committee, but without its rows in play. So a routine Seat waits for the jobs that are running,
/// but at most this long.
const FOR_JOBS: Duration = Duration::from_secs(60);

/// Restored rows end with their committee, so a job gains only from a tenure in which it can fetch, decrypt and sum some. That takes
/// about three minutes on home lines.
const FOR_RESTORING: Duration = Duration::from_secs(600);

/// For how long Release waits for members who are being topped up, beyond the grace period.
const FOR_TOP_UPS: Duration = Duration::from_secs(120);

/// Seat waits for the draw to be safe from decrees for a grace period, and at least this long.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);

/// The alarm is raised this many times sooner when the silent members cost a committee its quorum.
const HASTE: u32 = 5;

/// What has read back is taken to be sound for this long, and for this many times as long as that took.
const READ_BACK_LIFE: Duration = Duration::from_secs(15);
const READ_BACK_REST: u32 = 4;

/// The batches that a member has last read every byte of, and until when it relies on that.
pub type ReadBack = Option<(Ranges, Instant)>;

/// How long Seat waits for jobs, in a handoff of some age: an eighth of an epoch. But one that fills a whole epoch is followed
/// by the next at once, and jobs would never have the members to themselves. So they then get as long as it took, or half the
/// age of the oldest, whose chunks may each outlast such a tenure.
fn for_jobs(epoch: Duration, age: Duration, oldest_job: Duration) -> Duration {
    FOR_JOBS.min(if age + epoch / 8 < epoch { epoch / 8 } else { age.max(oldest_job / 2) })
}

/// How long it waits for a job that has run for some time, however quick the handoff. A new home concludes the `logged` rounds
/// again, which may take all its tenure. So a job that has made less than a round an epoch gets the time that it is behind by.
fn for_rounds(epoch: Duration, run: Duration, logged: u32) -> Duration {
    if logged == 0 { Duration::ZERO } else { FOR_JOBS.min(run.saturating_sub(epoch.saturating_mul(logged + 1))) }
}

/// The same where jobs may have to restore rows. One that is behind gets a tenure that is long enough for that, unless every epoch is.
fn for_restoring(epoch: Duration, run: Duration, logged: u32) -> Duration {
    if run > epoch.saturating_mul(logged + 1) { FOR_RESTORING.saturating_sub(epoch) } else { Duration::ZERO }
}

/// Whether a handoff would leave a partition with no more members that serve. A named one stays if nobody can replace it.
fn mends_nothing(partition: &Partition, current: &Snapshot) -> bool {
    let serving = |committee| current.state.roster().serving(committee).count();
    partition.incoming().is_some_and(|it| serving(&it.committee) <= serving(&partition.committee))
        && is_of_use(partition, current)
}

/// Whether a partition's handoff can wait, because its sitting committee lacks at most a third of the members that it could lose.
fn is_routine(partition: &Partition, current: &Snapshot) -> bool {
    let committee = &partition.committee;
    current.state.roster().serving(committee).count() + committee.t() / 3 >= committee.n()
        && is_of_use(partition, current)
}

/// Whether a partition's sitting committee can run jobs during its handoff.
fn is_of_use(partition: &Partition, current: &Snapshot) -> bool {
    let demands = partition.demands(current.state.rules(), Stride::Seat, current.state.roster());
    demands.is_some_and(|(_, bulk)| !bulk.is_empty())
}

/// Whether some trips are with sitting committees alone. That ends when others have been sent them, or the groups give them up.
fn rests_on_sitting(state: &State) -> bool {
    state.partitions().any(|partition| {
        let holders = |it: &Committee| match std::ptr::eq(it, &partition.committee) {
            true => Seats::default(),
            false => Seats::from_iter((0..it.n()).filter(|&seat| !state.roster().is_absent(&it.members[seat].id))),
        };
        !partition.scarce(partition.committee.t() + 1, holders).is_empty()
    })
}

impl Repairer {
    /// Raises the alarm when a fellow whom the log counts on is silent, or adrift.
    pub(super) async fn watch(&self) {
        let (node, committee) = (&self.seat.node, &self.seat.committee);
        let period = Duration::from_millis(node.network().parameters().grace_ms / 4);
        let mut siren = Siren::default();
        loop {
            self.tasks.detector.until_amiss(committee).await;
            sleep(period / HASTE).await;
            let Some(has_quorum) = self.misses(&*node.caught_up().await, period) else { continue };
            // One alarm opens a registration, and it takes t+1 to cut that short.
            if has_quorum {
                let turn = TURN * self.tasks.turn(committee, &Digest::of("turn to raise the alarm", &committee));
                let has_changed = async {
                    while self.misses(&node.replica().current(), period) == Some(true) {
                        sleep(period / HASTE).await;
                    }
                };
                _ = timeout(turn, has_changed).await;
            }
            let current = node.caught_up().await;
            if let Some(has_quorum) = self.misses(&current, period) {
                siren.sound(node, &current, !has_quorum).await;
            }
        }
    }

    /// If an alarm is due, whether the committee still has its quorum. An outgoing one needs none.
    fn misses(&self, current: &Snapshot, silence: Duration) -> Option<bool> {
        let (partition, own) = custody_of(&self.seat, current)?;
        let (committee, serving) = (&own.committee, current.state.roster().serving(&own.committee));
        let has_quorum = !partition.receives(own.tenure)
            || serving.without(self.tasks.detector.silent(committee)).count() >= committee.quorum();
        let silence = if has_quorum { silence } else { silence / HASTE };
        let is_missed = serving.iter().any(|seat| self.tasks.detector.silence(&committee.members[seat].id) >= silence);
        (is_missed || !self.tasks.detector.adrift(committee).among(serving).is_empty()).then_some(has_quorum)
    }

    /// Keeps the log from taking a slow handoff for one that stands still, and beginning it again.
    pub(super) async fn tell_of_headway(&self) {
        let node = &self.seat.node;
        let due = |current: &Arc<Snapshot>| {
            let headway = custody_of(&self.seat, current)?.0.headway(&node.id(), current.tip.moment)?;
            (headway.tenure == self.seat.tenure.number).then_some(headway)
        };
        loop {
            let (headway, parts) = (node.replica().until(due).await, self.parts());
            sleep(TURN).await;
            let has_had_a_part = self.parts() > parts;
            if has_had_a_part || self.serving.is_receiving() && !self.tasks.lags.own().is_zero() {
                _ = node.submit(&Entry::Headway(Signed::new(node.network(), &node.keys().signing, headway))).await;
            }
        }
    }

    /// Takes each step that this member's committee is ready for, unless a member earlier in turn does.
    pub(super) async fn hand_over(&self) {
        let (node, committee) = (&self.seat.node, &self.seat.committee);
        loop {
            let (stride, ready) = node.replica().until(|current| self.next_stride(current)).await;
            let since = Instant::now();
            let done =
                |current: &Arc<Snapshot>| self.next_stride(current).is_none_or(|it| it.0 != stride).then_some(());
            let take = async {
                if stride == Stride::Seat {
                    self.await_lull().await;
                    self.await_lasting_draw().await;
                }
                sleep(TURN * self.turn_among(ready, &Digest::of("turn to hand over", &(stride, committee)))).await;
                while !self.try_stride(stride).await {
                    sleep(since.elapsed().clamp(TURN, 8 * TURN)).await;
                }
            };
            tokio::select! {
                biased;
                () = node.replica().until(done) => {}
                () = take => sleep(TURN).await,
            }
        }
    }

    /// A step that the log would take from the members who it believes are ready, and those members. This is one.
    fn next_stride(&self, current: &Snapshot) -> Option<(Stride, Seats)> {
        let (partition, own) = custody_of(&self.seat, current)?;
        let (network, roster) = (self.seat.node.network(), current.state.roster());
        let releases = partition.outgoing().map(|old| Stride::Release(old.tenure));
        releases.chain([Stride::Seat]).find_map(|stride| {
            let (signers, batches) =
                partition.demands(current.state.rules(), stride, roster).filter(|it| it.0.tenure == own.tenure)?;
            let ready = signers.holders_of_all(&batches);
            let due = ready.contains(self.seat.place)
                && partition.suffice(network, roster, stride, ready, current.tip.moment);
            due.then_some((stride, ready))
        })
    }

    /// Waits for the moment at which Seat costs jobs least, unless the handoff cannot wait.
    async fn await_lull(&self) {
        let (node, then) = (&self.seat.node, self.seat.node.replica().current());
        let jobs = Vec::from_iter(then.state.jobs().under_way().map(|it| it.0.id));
        let ages =
            then.state.jobs().under_way().map(|it| then.tip.moment.unix_ms().saturating_sub(it.0.request.made_ms));
        let [epoch, oldest_job] =
            [node.network().parameters().epoch_ms, ages.max().unwrap_or(0)].map(Duration::from_millis);
        let behind = |wait: fn(Duration, Duration, u32) -> Duration| {
            let run = |job: &Job| Duration::from_millis(then.tip.moment.time_ms.saturating_sub(job.began_ms));
            then.state
                .jobs()
                .under_way()
                .map(|(job, ..)| wait(epoch, run(job), job.milestones))
                .max()
                .unwrap_or_default()
        };
        let has_retired = custody_of(&self.seat, &then).is_some_and(|(it, _)| it.boundary().batches() > 0);
        let restoring = if has_retired { behind(for_restoring) } else { Duration::ZERO };
        let patience = behind(for_rounds).max(for_jobs(epoch, self.since.elapsed(), oldest_job)).max(restoring);
        drop(then);
        let are_over = |current: &Arc<Snapshot>| {
            let (partition, _) = custody_of(&self.seat, current)?;
            let can_wait =
                is_routine(partition, current) || (!restoring.is_zero() && mends_nothing(partition, current));
            (!can_wait || current.state.jobs().under_way().all(|it| !jobs.contains(&it.0.id))).then_some(())
        };
        _ = timeout(patience, node.replica().until(are_over)).await;
        let is_short = |current: &Arc<Snapshot>| {
            let (partition, own) = custody_of(&self.seat, current)?;
            (!is_of_use(partition, current) || own.unshared().iter().nth(TAIL).is_none()).then_some(())
        };
        _ = timeout(Duration::from_millis(node.network().parameters().grace_ms), node.replica().until(is_short)).await;
    }

    /// Waits until no decree can drop this committee's draw. One that did would not ask for its pledges, and so could drop its
    /// receipts and its shares. If no committee in the network has a quorum to see to that, they must be replaced all the same.
    /// Then t+1 members of one will do, who leave too few to pledge unless they lie or lose their disks. A rescue takes as many.
    async fn await_lasting_draw(&self) {
        let (seat, node, current) = (&self.seat, &self.seat.node, self.seat.node.replica().current());
        let are_gone = |now: &Arc<Snapshot>| {
            let is_gone = |it: &Partition| now.state.roster().serving(&it.committee).count() < it.committee.quorum();
            now.state.partitions().all(is_gone).then_some(())
        };
        let ask = |member| has_secured(node, member, seat.opened_at);
        let patience = LEAST_PATIENCE.max(Duration::from_millis(node.network().parameters().grace_ms));
        tokio::select! {
            biased;
            () = node.replica().until(are_gone) => {}
            () = sleep_until(self.since + patience) => {}
            () = await_any_quorum(&current.state, seat.tenure.partition.0 as usize, ask) => return,
        }
        // The committees that sit may change meanwhile.
        let seated = |state: &State| Vec::from_iter(state.partitions().map(|it| it.tenure));
        loop {
            let current = node.replica().current();
            tokio::select! {
                biased;
                () = node.replica().until(|now| (!rests_on_sitting(&now.state)).then_some(())) => return,
                () = await_any(&current.state, seat.tenure.partition.0 as usize, |it| it.t() + 1, ask) => return,
                () = node.replica().until(|now| (seated(&now.state) != seated(&current.state)).then_some(())) => {}
            }
        }
    }

    async fn try_stride(&self, stride: Stride) -> bool {
        let (node, tenure, present) =
            (&self.seat.node, self.seat.tenure, self.tasks.detector.of(&self.seat.committee).await);
        let current = node.caught_up().await;
        self.seat.reach(&current).await;
        let Some((partition, _)) = custody_of(&self.seat, &current) else { return false };
        let (made_ms, lower) = (current.tip.moment.time_ms, self.lower(partition));
        let handover = Handover { partition: tenure.partition, tenure: tenure.number, stride, made_ms, lower };
        let attested = self.canvass.attest(present, handover, Approve).await;
        tracing::info!(?tenure, ?stride, signers = attested.signatures.len(), "asking for a step of a handoff");
        attested.signatures.len() >= self.seat.committee.quorum()
            && node.submit(&Entry::Handover(attested)).await.is_ok()
    }

    /// See [`Handover::lower`].
    fn lower(&self, partition: &Partition) -> Extent {
        if partition.uncounted() == 0 {
            return Extent::default();
        }
        let batches = partition.boundary().batches()..partition.uncounted();
        let indexed = self.seat.index().borrow().extent_in(partition.range.halves().0, batches);
        partition.boundary().lower + indexed
    }

    /// Signs for a step if this member's disk, and not only the log, says that it has what the step calls for.
    pub(crate) async fn approve(&self, caller: PublicKey, handover: Handover) -> Option<Signature> {
        self.seat.committee.seat_of(&caller)?;
        // Waiting for the log's clock keeps a signature from being dated ahead.
        let reached = |now: &Arc<Snapshot>| (now.tip.moment.time_ms >= handover.made_ms).then(|| now.clone());
        let (node, current) = (&self.seat.node, self.seat.node.replica().until(reached).await);
        self.seat.reach(&current).await;
        let (partition, _) = custody_of(&self.seat, &current).filter(|it| self.lower(it.0) == handover.lower)?;
        let (signers, batches) = partition.demands(current.state.rules(), handover.stride, current.state.roster())?;
        let holds = signers.tenure == handover.tenure && unlisted(&self.seat, &batches).await?.is_empty();
        let holds = holds && (handover.stride == Stride::Seat || !self.awaits_top_up(&current, signers, &batches));
        match handover.stride {
            Stride::Seat if holds => self.await_lasting_draw().await,
            Stride::Release(_) if holds => {
                self.seat.await_deed().await;
                self.await_read_back(&batches).await?;
                crate::audit::read_back_unsettled(&self.seat, partition).await?;
            }
            _ => {}
        }
        // The old committee and the state let go of the records on this word, and shares are of no use without them.
        let holds = holds && node.has_on_disk(History::Partition(partition.id), &current).await;
        let holds = holds && node.has_on_disk(History::Custody(partition.id, signers.tenure), &current).await;
        // A decree may drop the step itself, but not the blocks that its signers have on disk.
        let holds = holds && node.log.can_vouch_for(&current.state).await;
        holds.then(|| node.keys().signing.sign(&handover.digest(node.network())))
    }

    /// Whether fellows who lack some batches are about to get them. A lying leader can leave t honest members out of a handoff,
    /// and its accomplices can then make their own repair sessions outlast the grace period.
    fn awaits_top_up(&self, current: &Snapshot, own: &Custody, batches: &Ranges) -> bool {
        let holders = own.holders_of_all(batches);
        current.state.roster().serving(&own.committee).iter().any(|seat| !holders.contains(seat))
            && self.arrival().is_some_and(|arrival| self.canvass.timing.is_running(arrival, COURTESY))
            && self.awaited_top_ups.get_or_init(Instant::now).elapsed() < FOR_TOP_UPS
    }

    /// `None` unless some batches have lately read back whole. A file that is listed may have rotted since the last scrub.
    async fn await_read_back(&self, batches: &Ranges) -> Option<()> {
        let (batches, mut read_back) =
            (self.seat.retired().stored_for(&batches.without(&self.seat.lost())), self.read_back.subscribe());
        let covers = |it: &ReadBack| {
            it.as_ref().is_some_and(|(sound, until)| Instant::now() < *until && batches.without(sound).is_empty())
        };
        if !covers(&read_back.borrow_and_update()) {
            self.unread.notify_one();
            read_back.changed().await.ok()?;
        }
        covers(&read_back.borrow()).then_some(())
    }

    /// Reads the whole store when a Release is asked for. That may outlast the request, and then serves the next.
    pub(super) async fn read_back(&self) {
        loop {
            self.unread.notified().await;
            let (began, all) = (Instant::now(), Ranges::from(0..self.seat.index().borrow().end()));
            let (retired, lacked) = (self.seat.retired(), lacking(&self.seat, all.clone()).await);
            if lacked.as_ref().is_none_or(|lacked| !lacked.is_empty()) {
                self.seat.doubt();
            }
            let took = began.elapsed();
            let until = Instant::now() + READ_BACK_LIFE + took * READ_BACK_REST;
            self.read_back.send_replace(lacked.map(|lacked| (retired.stored_for(&all.without(&lacked)), until)));
            sleep(took).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_handoffs_follow_without_a_pause_gets_ever_longer_tenures_and_no_epoch_is_missed_for_it() {
        let wait = |times: [u64; 3]| {
            let [epoch, age, oldest_job] = times.map(Duration::from_secs);
            for_jobs(epoch, age, oldest_job).as_secs()
        };
        assert_eq!([0, 40, 100, 9000].map(|oldest_job| wait([8, 10, oldest_job])), [10, 20, 50, 60]);
        assert_eq!([wait([80, 60, 9000]), wait([8000, 60, 9000])], [10, 60]);
    }

    #[test]
    fn a_job_that_restores_rows_gets_tenures_of_up_to_ten_minutes_and_puts_off_no_longer_epoch() {
        let wait = |epoch, run| for_restoring(Duration::from_secs(epoch), Duration::from_secs(run), 0).as_secs();
        assert_eq!([10, 130, 9000].map(|run| wait(60, run)), [0, 540, 540]);
        assert_eq!(wait(600, 9000), 0);
    }

    #[test]
    fn a_job_whose_rounds_fall_behind_quick_handoffs_gets_ever_longer_tenures() {
        let wait = |run, logged| for_rounds(Duration::from_secs(10), Duration::from_secs(run), logged).as_secs();
        assert_eq!([40, 110, 130, 9000].map(|run| wait(run, 10)), [0, 0, 20, 60]);
        assert_eq!(wait(9000, 0), 0);
    }
}
