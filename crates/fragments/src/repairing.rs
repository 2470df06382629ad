//! Counting a partition's fragments [now and then](crate::alarms), and making again those that are [due](ledgerline_archive::repair).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use ledgerline_archive::repair::{AT_ONCE, Repair, allowance, due, in_fair_order};
use ledgerline_archive::{Census, Fetched, NEEDED, Name, ReadError, Remade, SLOTS};
use ledgerline_client::{lock, now_ms};
use ledgerline_committee::Class;
use ledgerline_committee::budget::Use;
use ledgerline_ledger::{ENOUGH_SLOTS, Partition, PartitionId};
use ledgerline_messages::fragments::Tally;
use ledgerline_sharing::{Prg, Seed};
use tokio::time::{Instant, sleep, timeout};

use crate::Fragments;
use crate::allowance::Allowance;

/// After an alarm all members count at once. They then begin their repairs one after another, within this long.
const STAGGER: Duration = Duration::from_secs(30);
const CATCHING_UP: Duration = Duration::from_secs(3);
/// An object whose repair has brought nothing rests for twice as many censuses each time, up to 2 to this power.
const MOST_DOUBLINGS: u32 = 4;

pub(crate) async fn run(fragments: &Fragments) {
    let (node, period, rests) = (&fragments.node, fragments.hour() / 2, Mutex::default());
    let (credit, mut credited) = (Allowance::default(), None);
    let mut stagger = STAGGER.min(period / 8);
    loop {
        // Disks are lost while the log stands still too, and nothing here is signed.
        let current = timeout(CATCHING_UP, node.caught_up()).await.unwrap_or_else(|_| node.replica().current());
        let began = Instant::now();
        let alarms = fragments.alarms.set(node.id(), &current);
        let seats = Vec::from_iter(current.state.seats_of(node.id()));
        lock(&fragments.tallies).retain(|id, _| seats.iter().any(|(partition, _)| partition.id == *id));
        let allowed = |time: Duration| allowance(node.follower().rate(), time.as_millis() as u64);
        credit.earn(allowed(credited.replace(began).map_or(period, |last| began - last)), allowed(period));

        // Members take their censuses at different times, so that each sees what those before it have done.
        let place = seats.first().map_or(0.0, |(partition, seat)| *seat as f64 / partition.committee.n() as f64);
        let round = Round { fragments, rests: &rests, credit: &credit, period, began, delay: stagger.mul_f64(place) };
        join_all(seats.iter().map(|&(partition, seat)| round.run(partition, seat))).await;

        let period_ms = period.as_millis() as u64;
        let wait_ms = period_ms - (now_ms() + period_ms - (period_ms as f64 * place) as u64) % period_ms;
        let wait = if began.elapsed() < period { Duration::from_millis(wait_ms) } else { period / 16 };
        let is_alarmed = timeout(wait, alarms.ring(node.replica(), fragments.has_unreadable())).await.is_ok();
        stagger = if is_alarmed { STAGGER.min(period / 8) } else { Duration::ZERO };
    }
}

/// One census, and the repairs that follow it.
struct Round<'a> {
    fragments: &'a Fragments,
    rests: &'a Mutex<BTreeMap<Name, Rest>>,
    credit: &'a Allowance,
    period: Duration,
    began: Instant,
    /// From the census to the first repair.
    delay: Duration,
}

/// Liars may claim an object that is lost, or deny one that they have been sent. Either would keep it due for ever.
#[derive(Clone, Copy)]
struct Rest {
    tries: u32,
    since: Instant,
    /// How many slots had it afterwards. It does not rest once that has fallen. That is not noted if it could not be read.
    held: Option<usize>,
}

/// How many slots have each of a partition's objects, by this member's last count of it.
struct Counts {
    partition: PartitionId,
    held: Mutex<BTreeMap<Name, usize>>,
    /// As its census of them all has found.
    strayed: BTreeSet<Name>,
}

impl Round<'_> {
    async fn run(&self, partition: &Partition, seat: usize) -> Option<()> {
        let Fragments { node, catalogues, .. } = self.fragments;
        let names = catalogues.kept(node.follower(), partition, partition.archive().table()?).await?;
        let census = node.archive(Class::Repair).census(&names).await;
        let counts = Counts { partition: partition.id, held: Mutex::default(), strayed: census.strayed.clone() };
        self.note(&counts, &census);
        let n = partition.committee.n();
        let turn = |name: &Name| (seat + n - (name.short() % n as u64) as usize) % n;
        let repairs = due(&census, node.replica().current().state.slots(), turn);
        let is_due = BTreeSet::from_iter(repairs.iter().map(|repair| repair.name));
        lock(self.rests).retain(|name, _| is_due.contains(name) || !census.held.contains_key(name));
        let repairs = Vec::from_iter(repairs.into_iter().filter(|repair| !self.rests(repair)));
        if !repairs.is_empty() {
            sleep(self.delay).await;
        }
        let repairs = in_fair_order(repairs, &mut Prg::new(&Seed::fresh()));
        let repairs = Vec::from_iter(repairs.iter().map(|repair| self.repair(&counts, repair, turn(&repair.name))));
        stream::iter(repairs).buffer_unordered(AT_ONCE).count().await;
        Some(())
    }

    /// Counts one object again.
    async fn count(&self, counts: &Counts, class: Class, name: Name) -> Census {
        let mut census = self.fragments.node.archive(class).held(&[name]).await;
        census.strayed.extend(counts.strayed.get(&name));
        self.note(counts, &census);
        census
    }

    /// Brings the partition's tally up to date.
    fn note(&self, counts: &Counts, census: &Census) {
        let mut held = lock(&counts.held);
        held.extend(census.held.iter().map(|(&name, slots)| (name, slots.count())));
        lock(&self.fragments.tallies).insert(counts.partition, (tally(&held, &counts.strayed), self.began));
    }

    fn rests(&self, repair: &Repair) -> bool {
        lock(self.rests).get(&repair.name).is_some_and(|rest| {
            rest.since.elapsed() < self.period * (1 << rest.tries.min(MOST_DOUBLINGS)) - self.period
                && rest.held.is_none_or(|held| repair.held >= held)
        })
    }

    /// It counts the object again first, since a fellow may have got there, and afterwards, since owners may only say that they store it.
    async fn repair(&self, counts: &Counts, &Repair { name, is_late, .. }: &Repair, turn: usize) -> Option<()> {
        (self.credit.is_left() && self.began.elapsed() < 2 * self.period).then_some(())?;
        let (node, class) = (&self.fragments.node, if is_late { Class::Rescue } else { Class::Repair });
        let census = self.count(counts, class, name).await;
        let repair = due(&census, node.replica().current().state.slots(), |_| turn).pop()?;
        let held = match self.remake(class, &repair).await? {
            Ok(remade) => {
                // Slow owners can draw this out, so it takes no room from handoffs. A fragment on its way is held twice.
                let memory = node.scheduler.charge(Use::Results, 2 * repair.missing.count() * remade.fragment_len());
                let stored = node.archive(class).deliver(remade).await.count();
                drop(memory);
                tracing::info!(%name, held = repair.held, stored, "repaired an object");
                Some(self.count(counts, class, name).await.held[&name].count())
            }
            Err(error) => {
                tracing::warn!(%name, %error, "cannot repair an object");
                None
            }
        };
        let mut rests = lock(self.rests);
        let tries = rests.get(&name).map_or(0, |rest| rest.tries + 1);
        rests.insert(name, Rest { tries, since: Instant::now(), held });
        Some(())
    }

    /// It is `None` if the allowance is spent.
    async fn remake(&self, class: Class, repair: &Repair) -> Option<Result<Remade, ReadError>> {
        let node = &self.fragments.node;
        let archive = node.archive(class);
        let header = match archive.header(&repair.name).await {
            Ok(header) => header,
            Err(error) => return Some(Err(error)),
        };
        let read = async {
            let reading = node.scheduler.admit(class, Fetched::memory(&header)).await;
            let fetched = archive.fetch_bytes(&header).await?;
            let waiting = node.scheduler.charge(Use::Results, NEEDED * header.fragment_len());
            drop(reading);
            let _memory = node.scheduler.admit(class, Remade::memory(&header)).await;
            drop(waiting);
            archive.remake(fetched, repair.missing).await
        };
        self.credit.spend(repair.cost(header.fragment_len()), read).await
    }
}

fn tally(held: &BTreeMap<Name, usize>, strayed: &BTreeSet<Name>) -> Tally {
    Tally {
        objects: held.len() as u64,
        fewest: held.values().copied().min().unwrap_or(SLOTS) as u16,
        scarce: held.values().filter(|&&count| count < ENOUGH_SLOTS).count() as u64,
        out_of_reach: held.iter().filter(|&(name, &count)| count < NEEDED && !strayed.contains(name)).count() as u64,
        age_ms: 0,
    }
}
