//! Passing on other people's entries, so that neither forgeries, replays nor one signer's chatter fill the log.

mod backlog;

use std::collections::HashSet;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use governor::clock::MonotonicClock;
use governor::middleware::NoOpMiddleware;
use governor::state::keyed::HashMapStateStore;
use governor::{Quota, RateLimiter};
use ledgerline_client::{Applied, Replica};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Entry, Snapshot, State};
use ledgerline_net::Standing;
use ledgerline_sharing::Digest;
use tokio::sync::Mutex;

use self::backlog::{Backlog, Joined};
use crate::{Node, blocking, lock};

/// What is passed on of one signer's: so many entries a second, and so many at once.
const RATE: NonZeroU32 = NonZeroU32::new(8).unwrap();
const BURST: NonZeroU32 = NonZeroU32::new(256).unwrap();
/// An entry counts once, and once more for each so many bytes.
const BYTES: usize = 4 << 10;
/// The same for a claim, as the council's rations count it. Nothing else bounds how many of those a member makes.
const BYTES_OF_A_CLAIM: usize = 512;
/// A node seldom joins, moves or leaves, so that counts as this many entries.
const CONTACT: NonZeroU32 = NonZeroU32::new(32).unwrap();

/// A node's queue of other people's entries.
pub struct Relay {
    node: Arc<Node>,
    /// By the sender's standing. Checking can cost far more than sending, so each gets one thread, and not the links' own.
    rehearsals: [Arc<Mutex<Rehearsal>>; 3],
    rations: Rations,
    backlog: std::sync::Mutex<Backlog<Entry>>,
}

impl Relay {
    /// It has nothing to pass on yet.
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node, rehearsals: Default::default(), rations: Rations::new(), backlog: Default::default() })
    }

    /// Takes an entry that came in `frame`. A node's link carries much else, so its posts wait their turn in the backlog. Others'
    /// hold up their own links.
    pub async fn take(self: &Arc<Self>, from: PublicKey, sender: Standing, entry: Entry, frame: Bytes) {
        if sender != Standing::Node {
            return self.pass(sender, entry).await;
        }
        let joined = lock(&self.backlog).join(from, Applied::name(&entry), frame.len(), entry);
        match joined {
            Joined::First => _ = tokio::spawn(self.clone().pass_all(from)),
            Joined::NoRoom(entry) => self.pass(sender, entry).await,
            Joined::Behind | Joined::Dropped => {}
        }
    }

    /// Works off one node's posts. The nodes take turns, since each has one at the rehearsal's lock.
    async fn pass_all(self: Arc<Self>, from: PublicKey) {
        loop {
            let Some(entry) = lock(&self.backlog).next(&from) else { return };
            self.pass(Standing::Node, entry).await;
        }
    }

    /// Passes an entry on if it would count, and its signer is within bounds. An honest one will post it again.
    async fn pass(self: &Arc<Self>, sender: Standing, entry: Entry) {
        let (relay, mut rehearsal) = (self.clone(), self.rehearsals[sender as usize].clone().lock_owned().await);
        blocking(move || {
            if rehearsal.admits(relay.node.replica(), &relay.rations, &entry) {
                relay.node.post(&entry, false);
            }
        })
        .await;
    }
}

/// The state with the entries that have been passed on since the last block. Copies of those would count without them, and so would
/// their rivals, of which a signer can make any number.
#[derive(Default)]
struct Rehearsal {
    after: Snapshot,
    /// Those entries, so that a copy is known before its signatures are checked.
    passed: HashSet<Digest>,
}

impl Rehearsal {
    fn admits(&mut self, replica: &Replica, rations: &Rations, entry: &Entry) -> bool {
        let current = replica.current();
        if current.tip != self.after.tip {
            *self = Self { after: Snapshot::clone(&current), passed: HashSet::new() };
        }
        let name = Applied::name(entry);
        if self.passed.contains(&name) {
            return false;
        }
        let mut after = self.after.clone();
        match replica.rehearse_on(&mut after, entry) {
            Ok(()) if rations.allow(&self.after.state, entry) => {
                self.after = after;
                self.passed.insert(name);
                return true;
            }
            Ok(()) => tracing::debug!("an entry is not passed on, since its signer has sent too many"),
            Err(rejection) => tracing::debug!(%rejection, "an entry is not passed on"),
        }
        false
    }
}

/// On the system's clock. The default one counts the processor's cycles, which do not stop for the simulator.
type Limiter = RateLimiter<PublicKey, HashMapStateStore<PublicKey>, MonotonicClock, NoOpMiddleware<Instant>>;

/// Only keys that a member group has vouched for get this far.
struct Rations {
    signers: Limiter,
    /// For the contacts of each group's nodes together, since a group can make any number of signers.
    groups: Limiter,
}

impl Rations {
    fn new() -> Self {
        let limiter = || Limiter::hashmap_with_clock(Quota::per_second(RATE).allow_burst(BURST), MonotonicClock);
        Self { signers: limiter(), groups: limiter() }
    }

    fn allow(&self, before: &State, entry: &Entry) -> bool {
        let charge = |signer: PublicKey, cost| matches!(self.signers.check_key_n(&signer, cost), Ok(Ok(())));
        if let Entry::Node { vouch, contact, .. } = entry {
            let listed = before.roster().node(&contact.signer);
            // The answer to a registration counts once and has a deadline, so nothing that others have used up may hold it back.
            let answers = listed.is_some_and(|node| node.contact.registration < contact.statement.registration);
            let group = listed.map_or(vouch.signer, |node| node.group);
            return answers || (charge(contact.signer, CONTACT) && self.groups.check_key(&group).is_ok());
        }
        let bytes = if matches!(entry, Entry::Holding(_)) { BYTES_OF_A_CLAIM } else { BYTES };
        let cost = NonZeroU32::MIN.saturating_add((borsh::object_length(entry).unwrap_or(0) / bytes) as u32).min(BURST);
        sole_signer(entry).is_none_or(|signer| charge(signer, cost))
    }
}

/// Who can make any number of such entries alone. The other kinds need an honest signature, or count only once or a few times.
fn sole_signer(entry: &Entry) -> Option<PublicKey> {
    match entry {
        Entry::Analyst(vouch) => Some(vouch.signer),
        Entry::Holding(claim) => Some(claim.signer),
        Entry::SlotRoom(word) => Some(word.signer),
        Entry::Disclaimer(disclaimer) => Some(disclaimer.signer),
        Entry::Job(request) => Some(request.signer),
        Entry::Council(motion) => Some(motion.signer),
        Entry::Cancel(cancellation) => Some(cancellation.signer),
        Entry::Approval(approval) => Some(approval.signer),
        Entry::Resolution(resolved) => resolved.signatures.keys().next().copied(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::{EpochKey, SigningKey};
    use ledgerline_ledger::{
        Contact, Dialled, Holding, Network, PartitionId, Position, Reached, Role, Signed, Statement, Vouch,
    };

    use super::*;

    fn key(number: u32) -> SigningKey {
        SigningKey::new(&Digest::of("key", &number).into())
    }

    /// Keys 0 to 3 are the founders, and 4 and 5 the groups.
    fn replica() -> Replica {
        let id = |number| key(number).public();
        Replica::new(crate::fixture::network([0, 1, 2, 3].map(id), [0; 96], vec![id(4), id(5)], id(6)))
    }

    fn contact(network: &Network, group: u32, node: u32, serial: u64) -> Entry {
        let (id, address, voucher) = (key(node).public(), ([127, 0, 0, 1], 1).into(), key(group).public());
        let contact =
            Contact { address, epoch_key: EpochKey([0; 32]), registration: 0, leaving: false, serial, voucher };
        let digest = Dialled { node: id, address, made_ms: 0 }.digest(network);
        Entry::Node {
            vouch: Signed::new(network, &key(group), Vouch { key: id, role: Role::Node }),
            contact: Signed::new(network, &key(node), contact),
            reached: Reached {
                made_ms: 0,
                signatures: [0, 1].map(|it| (key(it).public(), key(it).sign(&digest))).into(),
            },
        }
    }

    /// Whether each entry is passed on, if all come before the next block.
    fn passed(replica: &Replica, entries: &[Entry]) -> Vec<bool> {
        let (mut rehearsal, rations) = (Rehearsal::default(), Rations::new());
        entries.iter().map(|it| rehearsal.admits(replica, &rations, it)).collect()
    }

    #[test]
    fn copies_of_an_entry_are_not_passed_on_and_cost_its_signer_nothing() {
        let replica = replica();
        let [first, second] = [1, 2].map(|serial| contact(replica.network(), 4, 10, serial));
        let passed = passed(&replica, &[vec![first; 300], vec![second]].concat());
        assert_eq!(Vec::from_iter((0..=300).filter(|&index| passed[index])), [0, 300]);
    }

    /// A member of the council gets 256 kB a second into the log, and honest entries wait behind these.
    #[test]
    fn long_claims_cost_a_member_what_they_cost_the_council_and_the_longest_still_passes() {
        let (replica, rations) = (replica(), Rations::new());
        let claim = |signer, batches| {
            let missing = (0..batches).step_by(2).collect();
            let holding = Holding { partition: PartitionId(0), tenure: 0, as_of: Position(0), batches, missing };
            Entry::Holding(Signed::new(replica.network(), &key(signer), holding))
        };
        let (long, state) = (claim(0, 480), State::default());
        let passed = (0..256).filter(|_| rations.allow(&state, &long)).count();
        assert!((1..128).contains(&passed), "{passed} claims of 4 kB were passed on at once");
        assert!(rations.allow(&state, &claim(1, 100_000)));
    }

    #[test]
    fn a_node_or_a_group_that_chatters_holds_back_only_itself() {
        let replica = replica();
        let network = replica.network();
        let one_node = Vec::from_iter((1..100).map(|serial| contact(network, 4, 10, serial)));
        let one_group = Vec::from_iter((10..1000).map(|node| contact(network, 4, node, 1)));
        for (chatter, bystander) in [(one_node, contact(network, 4, 11, 1)), (one_group, contact(network, 5, 9, 1))] {
            let passed = passed(&replica, &[chatter, vec![bystander]].concat());
            assert!(passed.contains(&false) && passed[passed.len() - 1]);
        }
    }
}
