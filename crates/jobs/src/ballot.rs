//! Exchanging t+1 of the home's signatures on a round's opening, or on what it opened. One of them is honest, so it is true.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_committee::{Committee, PublicKey, Signature};
use ledgerline_ledger::{Attested, JobId, Statement};
use ledgerline_messages::rounds::Vote;
use ledgerline_messages::wire::Message;
use ledgerline_node_core::Node;
use ledgerline_tasks::quorum::{Inbox, Quorum};
use tokio::sync::watch;
use tokio::time::timeout;

use super::REPEAT;

/// More than any job has.
const MOST_MOTIONS: usize = 512;

/// A round, and whether the vote is on its result. They sort in the order in which a member signs.
type Motion = (u32, bool);

pub(super) struct Ballot {
    node: Arc<Node>,
    job: JobId,
    pub(crate) committee: Committee,
    pub(crate) seat: usize,
    signatures: watch::Sender<Inbox<Motion, Signature, MOST_MOTIONS>>,
}

impl Ballot {
    pub(crate) fn new(node: Arc<Node>, job: JobId, committee: Committee) -> Self {
        let seat = committee.seat_of(&node.id()).expect("the log gave the node this seat");
        Self { node, job, committee, seat, signatures: watch::Sender::default() }
    }

    pub(crate) fn take(&self, from: &PublicKey, vote: &Vote) {
        let Some(seat) = self.committee.seat_of(from) else { return };
        let motion = (vote.round, vote.is_result);
        self.signatures.send_modify(|signatures| signatures.keep(seat, motion, vote.signature));
        // A member that has restarted learns from the later ones how far behind it is.
        let signatures = self.signatures.borrow();
        for (_, motion, own) in signatures.iter().filter(|it| vote.asking && it.0 == self.seat && it.1 >= motion) {
            self.node.send(from, &self.vote(motion, own, false));
        }
    }

    /// Whether an honest member has finished this round, or a later one.
    pub(crate) fn is_past(&self, round: u32) -> bool {
        let signatures = self.signatures.borrow();
        BTreeSet::from_iter(signatures.iter().filter(|it| it.1 >= (round, true)).map(|it| it.0)).len()
            > self.committee.t()
    }

    /// Signs what this member made of a round, and waits for t others to have signed the same.
    pub(crate) async fn attest<T: Statement>(&self, motion: Motion, statement: T) -> Attested<T> {
        let mut quorum = Quorum::new(&self.committee, statement.digest(self.node.network()), self.committee.t() + 1);
        let (own, mut arrivals) = (self.node.keys().signing.sign(&quorum.statement), self.signatures.subscribe());
        self.signatures.send_modify(|signatures| signatures.keep(self.seat, motion, own));
        while !quorum.is_reached() {
            self.node.tell_fellows(&self.committee, &self.vote(motion, own, true));
            let counting = arrivals.wait_for(|signatures| {
                quorum.count(signatures.on(motion));
                quorum.is_reached()
            });
            _ = timeout(REPEAT, counting).await;
        }
        Attested { statement, signatures: quorum.signatures() }
    }

    fn vote(&self, (round, is_result): Motion, signature: Signature, asking: bool) -> Message {
        Message::Vote(Vote { job: self.job, round, is_result, signature, asking })
    }
}
