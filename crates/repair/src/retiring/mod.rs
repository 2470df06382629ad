//! Retiring the objects that have left the window. `docs/design/archive.md` lists the conditions.
//!
//! The log checks those that it can. Each signer sees to the rest for itself: it has [restored](comparing) the object and found it equal to
//! the packs, it has just heard from the owners of enough slots, and the key table reads back from its disk.

mod comparing;
mod due;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::Backoff;
use ledgerline_committee::{Class, PublicKey, Signature};
use ledgerline_ledger::archive::{Name, Retirable, Retirement, Spoilage};
use ledgerline_ledger::{Boundary, ENOUGH_SLOTS, Entry, History, Partition, Ranges, Snapshot, Statement};
use ledgerline_messages::repair_sessions::{Retire, Spoil};
use ledgerline_seat::Seat;
use ledgerline_seat::archived::Unread;
use ledgerline_sharing::Digest;
use ledgerline_tasks::Tasks;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use self::comparing::Comparison;
use self::due::{Due, sitting};
use crate::audit::lacking;
use crate::canvass::Canvass;
use crate::{FOR_TOP_UPS, TURN, blocking, lock};

/// For how long a member signs on one count of an object's fragments, and how often it counts them meanwhile.
const COUNT_LIFE: Duration = Duration::from_secs(60);
const COUNTING: Duration = Duration::from_secs(15);
/// Between two tries at fetching an object.
const REFETCH: Backoff = Backoff::from_millis(1000, 120_000);
/// Shares or fragments are taken to be lost after so many grace periods, and this part of an epoch. Their holders may only be restarting.
const PATIENCE_GRACES: u64 = 4;
const PATIENCE_PART: u64 = 8;

/// What a member has found of an object.
#[derive(Clone, Copy)]
enum Finding {
    /// It equals its packs. This is when the member last heard from enough owners of it.
    Sound(Option<Instant>),
    Different,
    Unreadable,
}

/// A table's generation and, if its objects are retired by force, how many. Rescues that are under way make those fewer.
type Occasion = (u32, Option<usize>);

fn occasion(due: Retirable) -> Occasion {
    (due.table.generation, due.is_forced.then_some(due.objects.len()))
}

/// Retires one seat's objects.
pub(crate) struct Retirer {
    seat: Arc<Seat>,
    tasks: Arc<Tasks>,
    canvass: Arc<Canvass>,
    findings: Mutex<BTreeMap<Name, Finding>>,
    /// Since when objects have been due without a break.
    due_since: Mutex<Option<(Occasion, Instant)>>,
}

impl Retirer {
    pub fn new(seat: Arc<Seat>, tasks: Arc<Tasks>, canvass: Arc<Canvass>) -> Arc<Self> {
        Arc::new(Self { seat, tasks, canvass, findings: Mutex::default(), due_since: Mutex::default() })
    }

    /// A member without its keys can take no part in an attempt.
    pub async fn run(self: &Arc<Self>) {
        if self.seat.keys.is_some() {
            _ = tokio::join!(self.compare_all(), self.propose());
        }
    }

    fn retirable<'a>(&self, current: &'a Snapshot) -> Option<(&'a Partition, Retirable<'a>)> {
        let partition = sitting(&self.seat, current)?;
        Some((partition, partition.retirable(current.state.roster())?))
    }

    /// Keeps a comparison under way for each of the first few objects that are due. It goes on while running jobs are waited for.
    async fn compare_all(self: &Arc<Self>) {
        let (replica, mut comparisons) = (self.seat.node.replica(), JoinSet::new());
        let mut begun = HashMap::<Digest, AbortHandle>::new();
        loop {
            let current = replica.current();
            self.seat.reach(&current).await;
            let retirable = self.retirable(&current);
            self.note(retirable.map(|it| it.1));
            let due = retirable.map(|(partition, it)| due::among(&self.seat, &current, partition, it));
            let due = HashMap::<_, _>::from_iter(due.into_iter().flatten().map(|it| (Digest::of("due", &it), it)));
            begun.extract_if(|name, _| !due.contains_key(name)).for_each(|(_, task)| task.abort());
            lock(&self.findings).retain(|name, _| due.values().any(|it| it.object.name == *name));
            for (name, due) in BTreeMap::from_iter(due) {
                begun.entry(name).or_insert_with(|| comparisons.spawn(self.clone().compare(due)));
            }
            while let Some(ended) = comparisons.try_join_next() {
                if let Some(panic) = ended.err().and_then(|it| it.try_into_panic().ok()) {
                    std::panic::resume_unwind(panic)
                }
            }
            match retirable.is_some() {
                true => sleep(TURN).await,
                false => replica.until(|current| self.retirable(current).map(drop)).await,
            }
        }
    }

    fn note(&self, retirable: Option<Retirable>) {
        let (mut since, occasion) = (lock(&self.due_since), retirable.map(occasion));
        *since = since.filter(|it| Some(it.0) == occasion).or(occasion.map(|it| (it, Instant::now())));
    }

    /// It never ends.
    async fn compare(self: Arc<Self>, due: Due) {
        let (tenure, name, mut pause) = (self.seat.tenure, due.object.name, REFETCH);
        let began = Instant::now();
        lock(&self.findings).remove(&name);
        let comparison = loop {
            let error = match Comparison::fetch(&self.seat, &due).await {
                Ok(comparison) => break comparison,
                Err(error) => error,
            };
            tracing::warn!(?tenure, %name, %error, "cannot read an object, so its rows stay indexed");
            // The next committee would begin its wait anew.
            let of_a_term = Duration::from_millis(self.seat.node.network().parameters().epoch_ms / 4);
            if matches!(error, Unread::Object(_)) && began.elapsed() >= self.patience().min(of_a_term) {
                lock(&self.findings).insert(name, Finding::Unreadable);
            }
            pause.wait().await;
        };
        lock(&self.findings).remove(&name);
        let conclude = |is_equal: bool| {
            if !is_equal {
                tracing::error!(?tenure, %name, "an object differs from its packs, so its rows stay indexed");
            }
            lock(&self.findings).insert(name, if is_equal { Finding::Sound(None) } else { Finding::Different });
        };
        match comparison {
            Some(comparison) => _ = tokio::join!(comparison.run(&self.tasks, conclude), self.count(&due)),
            None => conclude(false),
        }
    }

    /// Counts an object's fragments now and then, once it has been restored.
    async fn count(&self, due: &Due) {
        let name = due.object.name;
        loop {
            while !matches!(lock(&self.findings).get(&name), Some(Finding::Sound(_))) {
                sleep(TURN / 4).await;
            }
            let (began, census) = (Instant::now(), self.seat.node.archive(Class::Background).held(&[name]).await);
            let is_enough = census.held.get(&name).is_some_and(|held| held.count() >= ENOUGH_SLOTS);
            // Nothing rests on one whose batches have all been given up.
            let counted = (is_enough || due.batches.is_empty()).then_some(began);
            lock(&self.findings).entry(name).and_modify(|it| *it = Finding::Sound(counted));
            sleep(COUNTING).await;
        }
    }

    fn patience(&self) -> Duration {
        let parameters = self.seat.node.network().parameters();
        Duration::from_millis(PATIENCE_GRACES * parameters.grace_ms + parameters.epoch_ms / PATIENCE_PART)
    }

    async fn propose(&self) {
        let (node, committee) = (&self.seat.node, &self.seat.committee);
        // Fellows may not have got as far, so every other try is for one object only.
        for is_modest in [false, true].into_iter().cycle() {
            let boundary = |current: &Arc<Snapshot>| {
                let partition = sitting(&self.seat, current)?;
                current.state.retirement_due(partition).map(|_| partition.boundary().batches())
            };
            let start = node.replica().until(boundary).await;
            sleep(TURN * (1 + self.tasks.turn(committee, &Digest::of("turn to retire", &(committee, start))))).await;
            if lock(&self.findings).is_empty() {
                continue;
            }
            let present = self.tasks.detector.of(committee).await;
            // The statement's short life begins at the last block's date.
            node.follower().wake().await;
            let current = node.caught_up().await;
            self.seat.reach(&current).await;
            if let Some(word) = self.spoilage(&current) {
                let attested = self.canvass.attest(present, word, Spoil).await;
                if attested.signatures.len() >= committee.quorum() {
                    tracing::warn!(tenure = ?self.seat.tenure, name = %word.name, "having an object made again");
                    _ = node.submit(&Entry::Spoilage(attested)).await;
                }
            }
            let ready = self.ready(&current);
            let last = if is_modest { ready.first() } else { ready.last() };
            let Some(last) = last.filter(|_| boundary(&current) == Some(start)) else { continue };
            let Some(word) = self.word(&current, last).await else { continue };
            let attested = self.canvass.attest(present, word, Retire).await;
            let (until, signers) = (last.object.scope.batches.end, attested.signatures.len());
            tracing::info!(tenure = ?self.seat.tenure, until, signers, "retiring objects");
            if signers >= committee.quorum() {
                _ = node.submit(&Entry::Retirement(attested)).await;
            }
        }
    }

    /// The first objects, as far as this member would sign for them. The seat must have reached the state.
    fn ready(&self, current: &Snapshot) -> Vec<Due> {
        let Some(partition) = sitting(&self.seat, current) else { return Vec::new() };
        let retirable = current.state.retirement_due(partition).filter(|&it| self.has_waited(current, partition, it));
        let due = retirable.map(|it| due::among(&self.seat, current, partition, it)).unwrap_or_default();
        let findings = lock(&self.findings);
        let is_ready = |due: &Due| match findings.get(&due.object.name) {
            Some(Finding::Sound(Some(counted))) => counted.elapsed() < COUNT_LIFE,
            _ => false,
        };
        due.into_iter().take_while(is_ready).collect()
    }

    /// Of the table's 2t+1 holders t may be liars. So the other fellows get the time to be topped up.
    fn has_waited(&self, current: &Snapshot, partition: &Partition, due: Retirable) -> bool {
        let since = lock(&self.due_since).filter(|it| it.0 == occasion(due));
        let Some((_, since)) = since else { return false };
        let fellows = current.state.roster().serving(&partition.committee);
        (!due.is_forced || since.elapsed() >= self.patience())
            && (fellows.without(partition.holders_of(due.table.number())).is_empty()
                || !self.canvass.timing.is_running(since, FOR_TOP_UPS))
    }

    /// What retires all objects up to one. It is the same at every member, whichever later batches each has seen.
    async fn word(&self, current: &Arc<Snapshot>, Due { object, table, .. }: &Due) -> Option<Retirement> {
        let (partition, end) = (sitting(&self.seat, current)?, object.scope.batches.end);
        let (node, seen, history) = (self.seat.node.clone(), current.clone(), History::Partition(partition.id));
        let records = blocking(move || node.log.histories.accumulator(history, &seen.state, end)).await?;
        let before = partition.boundary();
        let lower = self.seat.index().borrow().extent_in(partition.range.halves().0, before.batches()..end);
        let boundary = Boundary {
            records,
            position: partition.position_after(object),
            extent: partition.extent.each(due::after(&self.seat, partition, object), u64::saturating_sub),
            lower: before.lower + lower,
        };
        let (made_ms, basis) = (current.tip.moment.time_ms, partition.basis(table));
        let bereft = due::bereft(&self.seat, partition, object);
        Some(Retirement { partition: partition.id, tenure: partition.tenure, made_ms, basis, boundary, bereft })
    }

    /// What this member would say against the first object that is due.
    fn spoilage(&self, current: &Snapshot) -> Option<Spoilage> {
        let partition = sitting(&self.seat, current)?;
        let (name, made_ms) = (partition.spoilable(current.state.roster())?.name, current.tip.moment.time_ms);
        let differs = match lock(&self.findings).get(&name)? {
            Finding::Sound(_) => return None,
            finding => matches!(finding, Finding::Different),
        };
        Some(Spoilage { partition: partition.id, tenure: partition.tenure, made_ms, name, differs })
    }

    /// The state once the log's clock has reached a fellow's statement. That keeps a signature from being dated ahead.
    async fn state_at(&self, caller: PublicKey, made_ms: u64) -> Option<Arc<Snapshot>> {
        self.seat.committee.seat_of(&caller)?;
        let reached = |now: &Arc<Snapshot>| (now.tip.moment.time_ms >= made_ms).then(|| now.clone());
        Some(self.seat.node.replica().until(reached).await)
    }

    /// Signs if this member has found the same.
    pub(crate) async fn sign_spoilage(&self, caller: PublicKey, word: Spoilage) -> Option<Signature> {
        let (node, own) = (&self.seat.node, self.spoilage(&*self.state_at(caller, word.made_ms).await?)?);
        (Spoilage { made_ms: word.made_ms, ..own } == word)
            .then(|| node.keys().signing.sign(&word.digest(node.network())))
    }

    /// Signs if this member would have said the same, and every byte of the table reads back from its disk.
    pub(crate) async fn sign(&self, caller: PublicKey, word: Retirement) -> Option<Signature> {
        let (node, current) = (&self.seat.node, self.state_at(caller, word.made_ms).await?);
        self.seat.reach(&current).await;
        let last =
            self.ready(&current).into_iter().find(|it| it.object.scope.batches.end == word.boundary.batches())?;
        (Retirement { made_ms: word.made_ms, ..self.word(&current, &last).await? } == word).then_some(())?;
        if !lacking(&self.seat, Ranges::from_iter([last.table.number()])).await?.is_empty() {
            self.seat.doubt();
            return None;
        }
        let has_its_record = node.has_on_disk(History::Custody(word.partition, word.tenure), &current).await;
        has_its_record.then(|| node.keys().signing.sign(&word.digest(node.network())))
    }
}
