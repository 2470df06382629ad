//! A stand-in for the council's BFT engine: one honest sequencer, which makes blocks whenever a quorum of the founders are
//! running and can reach each other. Its blocks, beacon and endorsements are signed and checked as real ones are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_client::{Replica, lock, now_ms};
use ledgerline_committee::PublicKey;
use ledgerline_council::{
    Block, Blocks, CertifiedBlock, Endorsement, Header, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES, Notary,
    Rejected, Stage, leader,
};
use ledgerline_ledger::{Entry, Filed, Item, Network, Snapshot};
use ledgerline_messages::wire;
use ledgerline_net::BoxFuture;
use ledgerline_node::Engine;
use ledgerline_sharing::Digest;
use tokio::sync::mpsc;

use super::kernel::{self, Kernel};
use super::system::now;

/// How often it looks at its members. No two blocks are closer.
const TICK: Duration = Duration::from_millis(50);
/// These three are the real engine's.
const HEARTBEAT: Duration = Duration::from_secs(1);
const STRAGGLE: Duration = Duration::from_secs(2);
const ENDORSING: Duration = Duration::from_secs(4);

pub struct Council {
    notary: Notary,
    /// The state after the last block that was made.
    replica: Replica,
    log: Mutex<Log>,
}

/// What the log does for a while, as it might with a liar and the network against it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mischief {
    /// Only the founder on this machine gets its blocks through, and it puts nothing in them.
    Usurper(usize),
    /// No committee's Seat or Release gets in.
    NoHandovers,
    /// Blocks are between so many seconds old when nodes have them, as on saturated machines.
    Late(u64, u64),
    /// A node's contact waits this long for a block, as behind the answers of hundreds of others.
    SlowContacts(Duration),
    /// And so does a home's notice that it will open a round.
    SlowOpenings(Duration),
}

impl Mischief {
    fn delay(self, entry: &[u8]) -> Option<Duration> {
        let (Self::SlowContacts(wait) | Self::SlowOpenings(wait)) = self else { return None };
        match (self, borsh::from_slice(entry).ok()?) {
            (Self::SlowContacts(_), Item::Entry(Entry::Node { .. }))
            | (Self::SlowOpenings(_), Item::Entry(Entry::Opening(_))) => Some(wait),
            _ => None,
        }
    }
}

#[derive(Default)]
struct Log {
    mischief: Option<Mischief>,
    /// Each with the time at which it is final.
    blocks: Vec<(Duration, CertifiedBlock)>,
    /// By machine. The founders are the first machines.
    seats: BTreeMap<usize, Seat>,
    /// When each recent entry was put in a block.
    ordered: BTreeMap<Bytes, Duration>,
    /// When each slow entry first came.
    offered: BTreeMap<Bytes, Duration>,
    endorsers: BTreeMap<Digest, BTreeSet<usize>>,
    /// The records that its entries have made.
    filed: Vec<Filed>,
}

struct Seat {
    waiting: Vec<Bytes>,
    next_height: u64,
    blocks: mpsc::Sender<CertifiedBlock>,
}

impl Council {
    pub fn convene(notary: Notary, network: Arc<Network>) -> Arc<Self> {
        let council = Arc::new(Self { notary, replica: Replica::new(network), log: Mutex::default() });
        council.clone().tick();
        council
    }

    pub fn current(&self) -> Arc<Snapshot> {
        self.replica.current()
    }

    pub fn filed(&self) -> Vec<Filed> {
        lock(&self.log).filed.clone()
    }

    pub fn misbehave(&self, mischief: Option<Mischief>) {
        lock(&self.log).mischief = mischief;
    }

    /// Seats the node on a machine afresh, if it is a member.
    pub fn seat(self: &Arc<Self>, machine: usize, next_height: u64) -> Option<(Arc<dyn Engine>, Blocks)> {
        self.replica.network().charter().council.get(machine)?;
        let (blocks, delivered) = mpsc::channel(8);
        lock(&self.log).seats.insert(machine, Seat { waiting: Vec::new(), next_height, blocks });
        Some((Arc::new(Member { council: self.clone(), machine }), delivered.into()))
    }

    fn quorum(&self) -> usize {
        self.replica.network().council_size() - self.replica.network().council_faults()
    }

    fn tick(self: Arc<Self>) {
        let log = &mut *lock(&self.log);
        log.seats.retain(|_, seat| !seat.blocks.is_closed());
        let (present, round_trip) = kernel::with(|kernel| largest_side(kernel, log.seats.keys().copied()));
        let parent = log.blocks.last().map(|last| last.1.block.header);
        let since_last = parent.map_or(HEARTBEAT, |parent| Duration::from_millis(now_ms() - parent.time_ms));
        // A block takes a proposal and two rounds of votes. The next proposal can go out after the first.
        if present.len() >= self.quorum() && since_last >= round_trip {
            let (entries, leaders) = match log.mischief {
                Some(Mischief::Usurper(machine)) => (Vec::new(), vec![machine]),
                _ => (log.fill(&present), present.clone()),
            };
            if !entries.is_empty() || since_last >= HEARTBEAT + self.replica.current().rest() {
                let block = self.block(parent, entries, &leaders);
                let step = self.replica.step(&block);
                assert!(step.reached.state.survives_encoding(), "a snapshot would lose a part of the state");
                log.filed.extend(step.applied.iter().filter_map(|it| it.outcome.as_ref().ok()?.filed.clone()));
                self.replica.publish(step);
                log.blocks.push((now() + round_trip * 3 / 2 + lateness(log.mischief), self.notary.certify(block)));
            }
        }
        kernel::with(|kernel| {
            present.into_iter().for_each(|machine| log.deliver(machine, kernel));
            let council = self.clone();
            kernel.at(now() + TICK, move || council.tick());
        });
    }

    /// The rounds of leaders who are away make no block.
    fn block(&self, parent: Option<Header>, entries: Vec<Bytes>, present: &[usize]) -> Block {
        let members: Vec<PublicKey> = self.replica.network().charter().council.iter().map(|seat| seat.id).collect();
        let is_led = |&round: &u64| present.iter().any(|&machine| members[machine] == leader(round, members.clone()));
        let header = Header {
            height: parent.map_or(0, |parent| parent.height) + 1,
            round: (parent.map_or(0, |parent| parent.round) + 1..).find(is_led).expect("somebody is present"),
            parent: parent.map(|parent| parent.digest()).unwrap_or_default(),
            time_ms: now_ms(),
            stage: Stage::Within,
            entries: Header::commit(&entries),
        };
        Block { header, entries }
    }
}

/// It rises and falls by 0.4 s a second, so that no node takes it for its clock's error.
fn lateness(mischief: Option<Mischief>) -> Duration {
    let Some(Mischief::Late(least, most)) = mischief else { return Duration::ZERO };
    let rise_ms = (most - least) * 2_500;
    let phase_ms = now().as_millis() as u64 % (2 * rise_ms);
    Duration::from_millis(1_000 * least + phase_ms.abs_diff(rise_ms) * 2 / 5)
}

/// The most members that are running and reach each other, and the round trip of the median one.
fn largest_side(kernel: &Kernel, members: impl Iterator<Item = usize>) -> (Vec<usize>, Duration) {
    let mut sides = BTreeMap::<u8, Vec<usize>>::new();
    for member in members.filter(|&member| kernel.machines[member].is_running()) {
        sides.entry(kernel.machines[member].line.side).or_default().push(member);
    }
    let mut side = sides.into_values().max_by_key(Vec::len).unwrap_or_default();
    let round_trip = |&member: &usize| kernel.machines[member].line.round_trip();
    side.sort_by_key(round_trip);
    let median = side.get(side.len() / 2).map(round_trip).unwrap_or_default();
    (side, median)
}

impl Log {
    /// Takes as many of some members' entries as fit a block, less the copies.
    fn fill(&mut self, members: &[usize]) -> Vec<Bytes> {
        self.ordered.retain(|_, at| now() < *at + STRAGGLE);
        let (mut entries, mut bytes, mut weight) = (Vec::new(), 0, 0);
        for (_, seat) in self.seats.iter_mut().filter(|(machine, _)| members.contains(machine)) {
            seat.waiting.retain(|entry| {
                let is_handover = || matches!(borsh::from_slice(entry), Ok(Item::Entry(Entry::Handover(_))));
                if self.ordered.contains_key(entry) || (self.mischief == Some(Mischief::NoHandovers) && is_handover()) {
                    return false;
                } else if let Some(wait) = self.mischief.and_then(|it| it.delay(entry))
                    && now() < *self.offered.entry(entry.clone()).or_insert(now()) + wait
                {
                    return true;
                }
                (bytes, weight) = (bytes + entry.len(), weight + wire::weight(entry));
                let fits = bytes <= MAX_BLOCK_BYTES && weight <= MAX_BLOCK_ENTRIES;
                if fits {
                    self.ordered.insert(entry.clone(), now());
                    entries.push(entry.clone());
                }
                !fits
            });
        }
        entries
    }

    fn deliver(&mut self, machine: usize, kernel: &mut Kernel) {
        let seat = self.seats.get_mut(&machine).expect("it is present");
        while let Some((_, block)) = self.blocks.get(seat.next_height as usize - 1).filter(|(at, _)| *at <= now())
            && seat.blocks.try_send(block.clone()).is_ok()
        {
            seat.next_height += 1;
            kernel.wake(machine);
        }
    }
}

struct Member {
    council: Arc<Council>,
    machine: usize,
}

impl Engine for Member {
    fn submit(&self, entry: Bytes) -> Result<(), Rejected> {
        if entry.len() > MAX_ENTRY_BYTES {
            return Err(Rejected::TooLarge);
        }
        lock(&self.council.log).seats.get_mut(&self.machine).ok_or(Rejected::Stopped)?.waiting.push(entry);
        Ok(())
    }

    /// Members whose states differ ask for different digests, and get nothing.
    fn endorse(&self, digest: Digest) -> BoxFuture<'_, Option<Endorsement>> {
        lock(&self.council.log).endorsers.entry(digest).or_default().insert(self.machine);
        let endorsed = async move {
            while lock(&self.council.log).endorsers[&digest].len() < self.council.quorum() {
                tokio::time::sleep(TICK).await;
            }
            self.council.notary.endorse(&digest)
        };
        Box::pin(async { tokio::time::timeout(ENDORSING, endorsed).await.ok() })
    }

    fn beacon(&self, round: u64) -> Option<Vec<u8>> {
        (round <= self.council.current().tip.moment.round).then(|| self.council.notary.beacon(round))
    }

    fn is_voting(&self) -> bool {
        true
    }
}
