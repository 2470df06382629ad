//! A batch that this member has on disk and has signed, on its way to the log.

use ledgerline_ledger::{Batch, Dated, DatedSignature, Entry, Seats, Statement};
use ledgerline_messages::wire::{BatchSignature, Message};
use ledgerline_seat::Seat;
use ledgerline_sharing::Digest;
use ledgerline_tasks::quorum::{Inbox, Quorum};
use tokio::time::Instant;

/// How many rival batches of one number a member keeps track of.
pub(super) const RIVALS: usize = 16;
/// A signature of this age is made again, so that it has time left to reach the log.
const RENEWAL_MS: u64 = DatedSignature::LIFE_MS / 5;

/// By the batch's digest.
pub(super) type Signatures = Inbox<Digest, DatedSignature, RIVALS>;

pub(super) struct Staged {
    pub(crate) batch: Batch,
    pub(crate) quorum: Quorum<DatedSignature>,
    own: DatedSignature,
    submitted: bool,
}

impl Staged {
    /// The `expected` members should be staging it too. Each that is missed must be topped up, or say later that it holds the batch.
    pub(crate) fn sign(seat: &Seat, batch: Batch, expected: Seats) -> Self {
        let digest = batch.digest(seat.node.network());
        let quorum = Quorum::new(&seat.committee, digest, seat.committee.quorum()).expecting(expected);
        Self { batch, quorum, own: sign(seat, &digest), submitted: false }
    }

    /// Whether this member should [sign again](Self::renew), if it still has the batch.
    pub(crate) fn is_ageing(&self, seat: &Seat) -> bool {
        now_ms(seat) >= self.own.made_ms + RENEWAL_MS
    }

    /// Signs again, and goes to the log again with the signatures that still count.
    pub(crate) fn renew(&mut self, seat: &Seat) {
        self.quorum.reopen(|signature| signature.is_live(now_ms(seat)));
        (self.own, self.submitted) = (sign(seat, &self.quorum.statement), false);
    }

    /// Sends this member's signature to the others.
    pub(crate) fn announce(&self, seat: &Seat) {
        let signed =
            BatchSignature { partition: self.batch.partition, batch: self.quorum.statement, signature: self.own };
        seat.node.tell_fellows(&seat.committee, &Message::Signed(signed));
    }

    pub(crate) fn count(&mut self, seat: &Seat, signatures: &Signatures) {
        let now_ms = now_ms(seat);
        let live = signatures.on(self.quorum.statement).filter(|(_, signature)| signature.is_live(now_ms));
        self.quorum.count([(seat.place, self.own)].into_iter().chain(live));
    }

    /// When this member should put it in the log, if it has yet to.
    pub(crate) fn due(&self, seat: &Seat) -> Option<Instant> {
        self.quorum.due(seat.place).filter(|_| !self.submitted)
    }

    /// The entry for the log.
    pub(crate) fn submit(&mut self) -> Entry {
        self.submitted = true;
        Entry::Batch(Dated { statement: self.batch.clone(), signatures: self.quorum.signatures() })
    }
}

fn sign(seat: &Seat, batch: &Digest) -> DatedSignature {
    DatedSignature::new(&seat.node.keys().signing, batch, now_ms(seat))
}

fn now_ms(seat: &Seat) -> u64 {
    seat.node.replica().current().tip.moment.time_ms
}
