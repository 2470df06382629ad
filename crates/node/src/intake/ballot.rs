//! Gathering the members' signatures on a batch.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_client::wire::{BatchSignature, Message};
use ledgerline_committee::Place;
use ledgerline_ledger::{Batch, Dated, DatedSignature, Entry, Statement};
use ledgerline_sharing::Digest;
use tokio::time::Instant;

use crate::seat::Seat;

/// How many rival batches of one number a member keeps track of.
pub(super) const RIVALS: usize = 16;
/// How long the rest of an attempt's members are waited for once 2t+1 have signed. Each that is missed must be topped up
/// or must say later that it holds the batch.
const GRACE: Duration = Duration::from_millis(500);
/// How long each signer leaves the one before it to put the batch in the log.
const TURN: Duration = Duration::from_millis(500);
/// A signature of this age is made again, so that it has time left to reach the log.
const RENEWAL_MS: u64 = DatedSignature::LIFE_MS / 3;

/// Each member's latest signatures, unchecked: they may come before this member has the batch.
#[derive(Default)]
pub(super) struct Signatures(BTreeMap<Place, VecDeque<(Digest, DatedSignature)>>);

impl Signatures {
    pub fn keep(&mut self, seat: Place, batch: Digest, signature: DatedSignature) {
        let latest = self.0.entry(seat).or_default();
        latest.retain(|signed| signed.0 != batch);
        latest.truncate(RIVALS - 1);
        latest.push_front((batch, signature));
    }

    /// Takes out the signatures on one batch.
    pub fn take(&mut self, batch: Digest) -> Vec<(Place, DatedSignature)> {
        let take = |(&seat, latest): (&Place, &mut VecDeque<(Digest, DatedSignature)>)| {
            Some((seat, latest.remove(latest.iter().position(|signed| signed.0 == batch)?)?.1))
        };
        self.0.iter_mut().filter_map(take).collect()
    }
}

/// A batch that this member has on disk, and has signed.
pub(super) struct Ballot {
    pub batch: Batch,
    pub digest: Digest,
    expected: Vec<Place>,
    signatures: BTreeMap<Place, DatedSignature>,
    /// When the first signer in turn should put it in the log.
    closes: Option<Instant>,
    submitted: bool,
}

impl Ballot {
    /// Signs a batch that has been staged, and that the `expected` members should be staging too.
    pub fn sign(seat: &Seat, batch: Batch, expected: Vec<Place>) -> Self {
        let digest = batch.digest(seat.node.network());
        let signatures = [(seat.place, DatedSignature::new(&seat.node.keys().signing, &digest, now_ms(seat)))].into();
        Self { batch, digest, expected, signatures, closes: None, submitted: false }
    }

    /// Whether this member should [sign again](Self::renew), if it still has the batch.
    pub fn is_ageing(&self, seat: &Seat) -> bool {
        now_ms(seat) >= self.signatures[&seat.place].made_ms + RENEWAL_MS
    }

    /// Signs again, and goes to the log again with the signatures that still count.
    pub fn renew(&mut self, seat: &Seat) {
        let now_ms = now_ms(seat);
        self.signatures.retain(|_, signature| signature.is_live(now_ms));
        self.signatures.insert(seat.place, DatedSignature::new(&seat.node.keys().signing, &self.digest, now_ms));
        (self.closes, self.submitted) = (None, false);
    }

    /// Sends this member's signature to the others.
    pub fn announce(&self, seat: &Seat) {
        let (partition, signature) = (self.batch.partition, self.signatures[&seat.place]);
        let message = Message::Signed(BatchSignature { partition, batch: self.digest, signature });
        seat.node.tell_fellows(&seat.committee, &message);
    }

    /// Counts the genuine ones among some signatures.
    pub fn count(&mut self, seat: &Seat, signatures: Vec<(Place, DatedSignature)>) {
        for (signer, signature) in signatures {
            if self.signatures.get(&signer).is_none_or(|known| known.made_ms < signature.made_ms)
                && signature.is_live(now_ms(seat))
                && signature.is_genuine(&seat.committee.members[signer].id, &self.digest)
            {
                self.signatures.insert(signer, signature);
            }
        }
        if self.signatures.len() >= seat.committee.quorum() {
            let complete = self.expected.iter().all(|member| self.signatures.contains_key(member));
            let closes = Instant::now() + if complete { Duration::ZERO } else { GRACE };
            self.closes = Some(self.closes.map_or(closes, |earlier| earlier.min(closes)));
        }
    }

    /// Whether enough have signed for the log to take it.
    pub fn has_quorum(&self) -> bool {
        self.closes.is_some()
    }

    /// When this member should put it in the log, if it has yet to.
    pub fn due(&self, seat: &Seat) -> Option<Instant> {
        let rank = |signer: Place| (signer + usize::from(self.digest.0[0])) % seat.committee.n();
        let ahead = self.signatures.keys().filter(|&&signer| rank(signer) < rank(seat.place)).count();
        self.closes.filter(|_| !self.submitted).map(|closes| closes + TURN * ahead as u32)
    }

    /// The entry for the log.
    pub fn submit(&mut self) -> Entry {
        self.submitted = true;
        let signatures = self.signatures.iter().map(|(&seat, &signature)| (seat as u8, signature)).collect();
        Entry::Batch(Dated { statement: self.batch.clone(), signatures })
    }
}

fn now_ms(seat: &Seat) -> u64 {
    seat.node.replica().current().tip.moment.time_ms
}
