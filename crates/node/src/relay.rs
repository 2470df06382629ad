//! Passing on other people's entries, so that neither forgeries, replays nor one signer's chatter fill the log.

use std::num::NonZeroU32;
use std::sync::Arc;

use governor::{DefaultKeyedRateLimiter, Quota};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::Entry;
use ledgerline_net::Standing;
use tokio::sync::Semaphore;

use crate::{Node, blocking};

/// What is passed on of one signer's: so many entries a second, and so many at once.
const RATE: NonZeroU32 = NonZeroU32::new(8).unwrap();
const BURST: NonZeroU32 = NonZeroU32::new(256).unwrap();
/// An entry counts once, and once more for each so many bytes.
const BYTES: usize = 4 << 10;

pub(crate) struct Relay {
    node: Arc<Node>,
    /// By the sender's standing. Checking can cost far more than sending, so each gets one thread, and not the links' own.
    checkers: [Arc<Semaphore>; 3],
    /// Only those on the roster get this far, so it stays small.
    signers: DefaultKeyedRateLimiter<PublicKey>,
}

impl Relay {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        let signers = DefaultKeyedRateLimiter::keyed(Quota::per_second(RATE).allow_burst(BURST));
        Arc::new(Self { node, checkers: [(); 3].map(|()| Semaphore::new(1).into()), signers })
    }

    /// Passes an entry on if it would count, and its signer is within bounds. An honest one will post it again.
    pub async fn pass(self: &Arc<Self>, sender: Standing, entry: Entry) {
        let (relay, turn) = (self.clone(), self.checkers[sender as usize].clone().acquire_owned().await);
        blocking(move || {
            match relay.node.replica().rehearse(&entry) {
                Ok(()) if relay.is_within_bounds(&entry) => relay.node.post(&entry, false),
                Ok(()) => tracing::debug!("an entry is not passed on, since its signer has sent too many"),
                Err(rejection) => tracing::debug!(%rejection, "an entry is not passed on"),
            }
            drop(turn);
        })
        .await;
    }

    fn is_within_bounds(&self, entry: &Entry) -> bool {
        let cost = NonZeroU32::MIN.saturating_add((borsh::object_length(entry).unwrap_or(0) / BYTES) as u32);
        sole_signer(entry).is_none_or(|signer| matches!(self.signers.check_key_n(&signer, cost), Ok(Ok(()))))
    }
}

/// Who can make any number of such entries alone. The other kinds need an honest signature, or count only once or a few times.
fn sole_signer(entry: &Entry) -> Option<PublicKey> {
    match entry {
        Entry::Node { contact, .. } => Some(contact.signer),
        Entry::Holding(claim) => Some(claim.signer),
        Entry::Job(request) => Some(request.signer),
        Entry::Council(motion) => Some(motion.signer),
        Entry::Cancel(cancellation) => Some(cancellation.signer),
        Entry::Resolution(resolved) => resolved.signatures.keys().next().copied(),
        _ => None,
    }
}
