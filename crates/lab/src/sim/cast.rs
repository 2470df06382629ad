//! The members of a simulated task, and a stand-in for whatever dealt them their inputs.

use std::sync::Arc;

use ledgerline_committee::handover::Mailbox;
use ledgerline_committee::note::Header;
use ledgerline_committee::{Committee, EpochSecret, Keys, Place, SigningKey, Task};
use ledgerline_sharing::dealing::{self, Dealing};
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};

/// A task, with the keys of all its places.
#[derive(Clone)]
pub struct Cast {
    /// The task.
    pub task: Arc<Task>,
    /// Each place's secrets.
    pub keys: Vec<Arc<Keys>>,
}

impl Cast {
    /// What `member` would ask its parcel of a dealing to be encrypted to.
    pub fn mailbox(&self, dealing: &Header, member: Place) -> Mailbox {
        Mailbox::new(&dealing::label(&dealing.context(), member), &self.keys[member].epoch)
    }

    /// A committee of `n`.
    pub fn new(n: usize, seed: &Seed) -> Self {
        Self::of(keys(0..n, seed), n, seed)
    }

    /// A committee of `n`, and a committee of `senders` other nodes that hold its inputs.
    pub fn with_senders(n: usize, senders: usize, seed: &Seed) -> Self {
        Self::of(keys(0..n + senders, seed), n, seed)
    }

    /// A committee of `n` that sends to itself, so that each node has two places.
    pub fn repairing(n: usize, seed: &Seed) -> Self {
        Self::of(keys((0..n).chain(0..n), seed), n, seed)
    }

    fn of(keys: Vec<Arc<Keys>>, n: usize, seed: &Seed) -> Self {
        let committee = |keys: &[Arc<Keys>]| Committee { members: keys.iter().map(|keys| keys.member()).collect() };
        let task = Task {
            network: Digest::of("simulated network", &()),
            work: Digest::of("simulated work", seed),
            committee: committee(&keys[..n]),
            senders: (keys.len() > n).then(|| committee(&keys[n..])),
        };
        Self { task: Arc::new(task), keys }
    }

    /// The committee's places.
    pub fn members(&self) -> Vec<Place> {
        (0..self.task.committee.n()).collect()
    }

    /// Shares `values` among those who hold the task's inputs. Returns each place's shares; the others get none.
    pub fn share(&self, values: &[Fp], coins: &mut Prg) -> Vec<Shares> {
        let (context, n) = (Digest::default(), self.task.source().n());
        let Dealing { commitment, parcels } = Dealing::new(&context, n, 0, values, coins);
        let shares =
            (0..n).map(|seat| commitment.unpack(&context, seat, &parcels[seat]).expect("the dealing is honest"));
        vec![Shares::default(); self.task.places() - n].into_iter().chain(shares).collect()
    }

    /// The secrets behind some of the committee's shares, if there are at least t+1 and all lie on polynomials of degree t.
    pub fn reconstruct(&self, shares: &[(Place, impl AsRef<[Fp]>)]) -> Option<Vec<Fp>> {
        let (base, rest) = shares.split_at_checked(self.task.committee.t() + 1)?;
        let agree = rest.iter().all(|(seat, shares)| interpolate(base, Point::seat(*seat)) == shares.as_ref());
        agree.then(|| interpolate(base, Point::SECRET))
    }
}

fn keys(nodes: impl Iterator<Item = usize>, seed: &Seed) -> Vec<Arc<Keys>> {
    let keys = |node| Keys {
        signing: SigningKey::new(&seed.derive(&("signing key", node))),
        epoch: EpochSecret::new(&seed.derive(&("epoch key", node))),
    };
    nodes.map(keys).map(Arc::new).collect()
}
