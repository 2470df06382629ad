//! Counting a partition's fragments each half hour, and making again those that are [due](ledgerline_archive::repair).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use ledgerline_archive::repair::{Repair, allowance, due};
use ledgerline_archive::{Census, NEEDED, Name, SLOTS};
use ledgerline_client::{lock, now_ms};
use ledgerline_committee::Class;
use ledgerline_ledger::{ENOUGH_SLOTS, Partition, Snapshot, State};
use ledgerline_messages::fragments::Tally;
use tokio::time::{Instant, sleep, timeout};

use crate::Fragments;

/// So many repairs overlap, since slow owners can draw out the end of each.
const AT_ONCE: usize = 4;
/// When the owners of so many more slots are absent, the next census does not wait for its time.
const STORM: usize = 32;
/// An object whose repair has brought nothing rests for twice as many censuses each time, up to 2 to this power.
const MOST_DOUBLINGS: u32 = 4;

pub(crate) async fn run(fragments: &Fragments) {
    let (node, period, rests) = (&fragments.node, fragments.hour() / 2, Mutex::default());
    loop {
        let current = node.caught_up().await;
        let seats = Vec::from_iter(current.state.seats_of(node.id()));
        lock(&fragments.tallies).retain(|id, _| seats.iter().any(|(partition, _)| partition.id == *id));
        let (began, reading, credit) = (Instant::now(), Default::default(), Default::default());
        let round = Round { fragments, rests: &rests, reading, credit, period, began };
        round.credit.store(allowance(node.follower().rate(), period.as_millis() as u64), Relaxed);
        join_all(seats.iter().map(|&(partition, seat)| round.run(partition, seat))).await;

        // Members take their censuses at different times, so that each sees what those before it have done.
        let place = seats.first().map_or(0.0, |(partition, seat)| *seat as f64 / partition.committee.n() as f64);
        let (period_ms, before) = (period.as_millis() as u64, absent_slots(&current.state));
        let wait_ms = period_ms - (now_ms() + period_ms - (period_ms as f64 * place) as u64) % period_ms;
        let wait = if began.elapsed() < period { Duration::from_millis(wait_ms) } else { period / 16 };
        let mut draw = current.state.draw();
        let has_stormed = |now: &Arc<Snapshot>| {
            let is_news = std::mem::replace(&mut draw, now.state.draw()) != now.state.draw();
            (is_news && absent_slots(&now.state) >= before + STORM).then_some(())
        };
        if timeout(wait, node.replica().until(has_stormed)).await.is_ok() {
            sleep((period / 8).mul_f64(place)).await;
        }
    }
}

fn absent_slots(state: &State) -> usize {
    state.slots().by_owner().iter().filter(|(owner, _)| state.roster().is_absent(owner)).map(|it| it.1.len()).sum()
}

/// One census, and the repairs that follow it.
struct Round<'a> {
    fragments: &'a Fragments,
    rests: &'a Mutex<BTreeMap<Name, Rest>>,
    /// Only one object at a time is whole in memory.
    reading: tokio::sync::Mutex<()>,
    /// What is left of the allowance.
    credit: AtomicU64,
    period: Duration,
    began: Instant,
}

/// Liars may claim an object that is lost, or deny one that they have been sent. Either would keep it due for ever.
#[derive(Clone, Copy)]
struct Rest {
    tries: u32,
    since: Instant,
    /// How many slots had it then. It does not rest once that has fallen. That is not noted if it could not be read.
    held: Option<usize>,
}

impl Round<'_> {
    async fn run(&self, partition: &Partition, seat: usize) -> Option<()> {
        let Fragments { node, catalogues, tallies, .. } = self.fragments;
        let objects = catalogues.of(node.follower(), partition, partition.archive().table()?).await?;
        let archive = node.archive(Class::Repair);
        let census = archive.held(&Vec::from_iter(objects.iter().map(|object| object.name))).await;
        lock(tallies).insert(partition.id, tally(&census));
        let n = partition.committee.n();
        let turn = |name: &Name| (seat + n - (name.short() % n as u64) as usize) % n;
        let repairs = due(&census, &archive.slots, turn);
        let is_due = BTreeSet::from_iter(repairs.iter().map(|repair| repair.name));
        lock(self.rests).retain(|name, _| is_due.contains(name) || !census.held.contains_key(name));
        let repairs = repairs.iter().filter(|repair| !self.rests(repair));
        let repairs = Vec::from_iter(repairs.map(|repair| self.repair(repair, turn(&repair.name))));
        stream::iter(repairs).buffer_unordered(AT_ONCE).count().await;
        Some(())
    }

    fn rests(&self, repair: &Repair) -> bool {
        lock(self.rests).get(&repair.name).is_some_and(|rest| {
            rest.since.elapsed() < self.period * (1 << rest.tries.min(MOST_DOUBLINGS)) - self.period
                && rest.held.is_none_or(|held| repair.held >= held)
        })
    }

    /// It counts the object again first, since a fellow may have got there.
    async fn repair(&self, &Repair { name, held, .. }: &Repair, turn: usize) -> Option<()> {
        (self.credit.load(Relaxed) > 0 && self.began.elapsed() < 2 * self.period).then_some(())?;
        let archive = self.fragments.node.archive(if held < ENOUGH_SLOTS { Class::Rescue } else { Class::Repair });
        let repair = due(&archive.held(&[name]).await, &archive.slots, |_| turn).pop()?;
        let remade = {
            let _reading = self.reading.lock().await;
            archive.remake(&repair).await
        };
        let tries = lock(self.rests).get(&name).map_or(0, |rest| rest.tries + 1);
        let held = remade.is_ok().then_some(repair.held);
        lock(self.rests).insert(name, Rest { tries, since: Instant::now(), held });
        let remade = remade.inspect_err(|error| tracing::warn!(%name, %error, "cannot repair an object")).ok()?;
        let cost = repair.cost(remade.fragment_len());
        _ = self.credit.fetch_update(Relaxed, Relaxed, |credit| Some(credit.saturating_sub(cost)));
        let stored = archive.deliver(remade).await.count();
        tracing::info!(%name, held = repair.held, stored, "repaired an object");
        Some(())
    }
}

fn tally(census: &Census) -> Tally {
    let counts = || census.held.values().map(|held| held.count());
    Tally {
        objects: census.held.len() as u64,
        fewest: counts().min().unwrap_or(SLOTS) as u16,
        scarce: counts().filter(|&count| count < ENOUGH_SLOTS).count() as u64,
        out_of_reach: counts().filter(|&count| count < NEEDED).count() as u64,
    }
}
