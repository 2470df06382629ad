//! Liars that choose with care which values to change.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use ledgerline_client::lock;
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Conduct, Moment, Plan, PublicKey, Task};
use ledgerline_node::Node;
use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::{Digest, Fp};

use crate::liar::Liar;

/// Lies to kings, or as one, only in transfers or only in products. Their steps look alike, and a liar that spoilt both
/// would be named for whichever came first.
pub struct Specialist {
    liar: Arc<Liar>,
    in_transfers: bool,
    /// The attempts of its kind.
    attempts: Mutex<HashSet<Digest>>,
}

impl Specialist {
    pub fn new(liar: Arc<Liar>, in_transfers: bool) -> Arc<Self> {
        Arc::new(Self { liar, in_transfers, attempts: Mutex::default() })
    }

    pub fn note(&self, task: &Task, plan: &Plan) {
        if task.senders.is_some() == self.in_transfers {
            lock(&self.attempts).insert(plan.attempt(task));
        }
    }
}

impl Conduct for Specialist {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        let is_for_kings = matches!(at.purpose, Purpose::Pieces | Purpose::Sums | Purpose::PublicSums);
        if !is_for_kings || lock(&self.attempts).contains(&at.attempt) {
            self.liar.uttering(at, values);
        }
    }
}

/// Changes one in so many of all the products, shares and openings that it ever utters.
pub struct Needle {
    pub every: u64,
    pub uttered: AtomicU64,
}

impl Conduct for Needle {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        if at.purpose != Purpose::Randoms {
            let before = self.uttered.fetch_add(values.len() as u64, Ordering::Relaxed);
            let first = self.every - 1 - before % self.every;
            values.iter_mut().skip(first as usize).step_by(self.every as usize).for_each(|value| *value += Fp::new(1));
        }
    }
}

/// Is honest through every product, proof and transfer, and then changes the last of the values that are opened.
pub struct LastWord;

impl Conduct for LastWord {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        if let (Purpose::Values, Some(last)) = (at.purpose, values.last_mut()) {
            *last += Fp::new(1);
        }
    }
}

/// Moves its share onto one wrong polynomial with its accomplices', which also fits t honest members' shares. So 2t
/// members agree on a value that is one too high, which is as near as t liars can come.
pub struct Colluder {
    pub node: Arc<Node>,
    pub accomplices: Vec<PublicKey>,
}

impl Conduct for Colluder {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        let current = self.node.replica().current();
        let Some((partition, seat)) = current.state.seats_of(self.node.id()).next() else { return };
        let committee = &partition.committee;
        let honest = (0..committee.n()).filter(|&seat| !self.accomplices.contains(&committee.members[seat].id));
        let points = Vec::from_iter([Point::SECRET].into_iter().chain(honest.take(committee.t()).map(Point::seat)));
        if let (Purpose::Values | Purpose::Shares | Purpose::Pieces, Some(first)) = (at.purpose, values.first_mut()) {
            *first += lagrange(&points, Point::seat(seat))[0];
        }
    }
}
