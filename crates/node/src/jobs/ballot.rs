//! Gathering t+1 of the home's signatures on what a round opened. One of them is honest, so it is true.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_client::rounds::Vote;
use ledgerline_client::wire::Message;
use ledgerline_committee::{Committee, PublicKey, Signature};
use ledgerline_ledger::{Attested, JobId, Statement};
use ledgerline_sharing::Digest;
use tokio::sync::watch;
use tokio::time::timeout;

use super::REPEAT;
use crate::Node;

/// More than any job has.
const MOST_ROUNDS: u32 = 256;

pub(super) struct Ballot {
    node: Arc<Node>,
    job: JobId,
    pub committee: Committee,
    pub seat: usize,
    /// By round and seat, unchecked.
    signatures: watch::Sender<BTreeMap<(u32, usize), Signature>>,
}

impl Ballot {
    pub fn new(node: Arc<Node>, job: JobId, committee: Committee) -> Self {
        let seat = committee.seat_of(&node.id()).expect("the log gave the node this seat");
        Self { node, job, committee, seat, signatures: watch::Sender::default() }
    }

    pub fn take(&self, from: &PublicKey, vote: &Vote) {
        let Some(seat) = self.committee.seat_of(from).filter(|_| vote.round < MOST_ROUNDS) else { return };
        self.signatures.send_modify(|signatures| _ = signatures.insert((vote.round, seat), vote.signature));
        // A member that has restarted learns from the later ones how far behind it is.
        let own = |(&(round, seat), &signature): (&(u32, usize), &Signature)| {
            (vote.asking && seat == self.seat).then_some(Vote { job: self.job, round, signature, asking: false })
        };
        self.signatures
            .borrow()
            .range((vote.round, 0)..)
            .filter_map(own)
            .for_each(|own| self.node.send(from, &Message::Vote(own)));
    }

    /// Whether an honest member has finished this round, or a later one.
    pub fn is_past(&self, round: u32) -> bool {
        BTreeSet::from_iter(self.signatures.borrow().range((round, 0)..).map(|(key, _)| key.1)).len()
            > self.committee.t()
    }

    /// Signs what this member made of a round, and waits for t others to have signed the same.
    pub async fn attest<T: Statement>(&self, round: u32, statement: T) -> Attested<T> {
        let digest = statement.digest(self.node.network());
        let signature = self.node.keys().signing.sign(&digest);
        self.signatures.send_modify(|signatures| _ = signatures.insert((round, self.seat), signature));
        let mut gathering = std::pin::pin!(self.gather(round, digest));
        loop {
            let vote = Message::Vote(Vote { job: self.job, round, signature, asking: true });
            self.node.tell_fellows(&self.committee, &vote);
            if let Ok(signatures) = timeout(REPEAT, &mut gathering).await {
                return Attested { statement, signatures };
            }
        }
    }

    /// Checks each seat's first signature for a round, until t+1 are good.
    async fn gather(&self, round: u32, digest: Digest) -> Vec<(u8, Signature)> {
        let (mut arrivals, mut unheard) = (self.signatures.subscribe(), Vec::from_iter(0..self.committee.n()));
        let mut good = Vec::new();
        while good.len() <= self.committee.t() {
            let next = |signatures: &BTreeMap<_, Signature>| {
                unheard.iter().find_map(|&seat| Some((seat, *signatures.get(&(round, seat))?)))
            };
            let arrived =
                arrivals.wait_for(|signatures| next(signatures).is_some()).await.ok().and_then(|all| next(&all));
            let (seat, signature) = arrived.expect("the ballot holds the sender");
            unheard.retain(|&other| other != seat);
            good.extend(self.committee.members[seat].id.signed(&digest, &signature).then_some((seat as u8, signature)));
        }
        good
    }
}
