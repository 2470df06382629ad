//! Gathering t+1 of the home's signatures on a round's opening, or on what it opened. One of them is honest, so it is true.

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

/// A round, and whether the vote is on its result. They sort in the order in which a member signs.
type Motion = (u32, bool);

pub(super) struct Ballot {
    node: Arc<Node>,
    job: JobId,
    pub committee: Committee,
    pub seat: usize,
    /// By motion and seat, unchecked.
    signatures: watch::Sender<BTreeMap<(Motion, usize), Signature>>,
}

impl Ballot {
    pub fn new(node: Arc<Node>, job: JobId, committee: Committee) -> Self {
        let seat = committee.seat_of(&node.id()).expect("the log gave the node this seat");
        Self { node, job, committee, seat, signatures: watch::Sender::default() }
    }

    pub fn take(&self, from: &PublicKey, vote: &Vote) {
        let Some(seat) = self.committee.seat_of(from).filter(|_| vote.round < MOST_ROUNDS) else { return };
        let motion = (vote.round, vote.is_result);
        self.signatures.send_modify(|signatures| _ = signatures.insert((motion, seat), vote.signature));
        // A member that has restarted learns from the later ones how far behind it is.
        let own = |(&((round, is_result), seat), &signature): (&(Motion, usize), &Signature)| {
            (vote.asking && seat == self.seat).then_some(Vote {
                job: self.job,
                round,
                is_result,
                signature,
                asking: false,
            })
        };
        self.signatures
            .borrow()
            .range((motion, 0)..)
            .filter_map(own)
            .for_each(|own| self.node.send(from, &Message::Vote(own)));
    }

    /// Whether an honest member has finished this round, or a later one.
    pub fn is_past(&self, round: u32) -> bool {
        BTreeSet::from_iter(self.signatures.borrow().range(((round, true), 0)..).map(|(key, _)| key.1)).len()
            > self.committee.t()
    }

    /// Signs what this member made of a round, and waits for t others to have signed the same.
    pub async fn attest<T: Statement>(&self, motion @ (round, is_result): Motion, statement: T) -> Attested<T> {
        let digest = statement.digest(self.node.network());
        let signature = self.node.keys().signing.sign(&digest);
        self.signatures.send_modify(|signatures| _ = signatures.insert((motion, self.seat), signature));
        let mut gathering = std::pin::pin!(self.gather(motion, digest));
        loop {
            let vote = Message::Vote(Vote { job: self.job, round, is_result, signature, asking: true });
            self.node.tell_fellows(&self.committee, &vote);
            if let Ok(signatures) = timeout(REPEAT, &mut gathering).await {
                return Attested { statement, signatures };
            }
        }
    }

    /// Checks each seat's first signature for a motion, until t+1 are good.
    async fn gather(&self, motion: Motion, digest: Digest) -> Vec<(u8, Signature)> {
        let (mut arrivals, mut unheard) = (self.signatures.subscribe(), Vec::from_iter(0..self.committee.n()));
        let mut good = Vec::new();
        while good.len() <= self.committee.t() {
            let next = |signatures: &BTreeMap<_, Signature>| {
                unheard.iter().find_map(|&seat| Some((seat, *signatures.get(&(motion, seat))?)))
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
