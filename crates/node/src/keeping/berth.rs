//! What a receiver keeps for one lane of one leader: a worker for each part that is under way, and the parts that have come.

use std::mem::take;
use std::sync::Arc;

use ledgerline_client::errands::Errand;
use ledgerline_client::saving::Papers;
use ledgerline_sharing::{Digest, Shares};
use tokio::sync::{Mutex, OnceCell};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::cargo::Cargo;
use super::jigsaw::Jigsaw;
use crate::seat::Saved;
use crate::tasks::{Report, Running};

pub type Fetched = OnceCell<Vec<Vec<Papers>>>;

/// A request holds the lock of what it waits for, so however many a leader makes, it has no more than this in memory.
#[derive(Default)]
pub struct Berth {
    pub arrival: Mutex<Option<Arrival>>,
    workers: [Mutex<Option<Receiving>>; Errand::PARTS],
}

/// The worker of one part. It has as many results as its leader likes, and they fit no other part.
pub struct Receiving {
    pub errand: Errand,
    pub part: usize,
    pub running: Running<Shares>,
    /// The last one.
    pub result: Option<(Digest, Shares)>,
}

/// What has come of an errand so far.
pub struct Arrival {
    pub errand: Errand,
    /// When a part was last joined.
    pub joined: Instant,
    pub batches: Vec<Saved>,
    pub cargo: Cargo,
    /// They come beside the parts. A member that joined only once it had them would on narrow links be left out.
    pub papers: JoinSet<Option<Arc<Fetched>>>,
    pub parts: Parts,
    /// If the senders have only a part of the range.
    pub jigsaw: Option<Jigsaw>,
}

impl Berth {
    /// Where the worker of a part is, unless another has taken its place.
    pub fn worker(&self, part: usize) -> &Mutex<Option<Receiving>> {
        &self.workers[part % Errand::PARTS]
    }

    /// Ends the workers that no request is waiting for.
    pub fn end_workers(&self) {
        let idle = self.workers.iter().filter_map(|worker| worker.try_lock().ok()?.take());
        idle.for_each(|worker| worker.running.end());
    }
}

impl Receiving {
    /// Waits for the result of some name.
    pub async fn result(&mut self, wanted: Digest) -> Shares {
        loop {
            if let Some((_, shares)) = self.result.take().filter(|result| result.0 == wanted) {
                return shares;
            } else if let Report::Done { name, output, .. } = self.running.next().await {
                self.result = Some((name, output));
            }
        }
    }
}

/// The results that a receiver has adopted, by part, each with its name.
pub struct Parts(Vec<Option<(Digest, Shares)>>);

impl Parts {
    pub fn new(cargo: &Cargo) -> Self {
        Self(vec![None; cargo.parts()])
    }

    pub fn lacks(&self, part: usize) -> bool {
        self.0.get(part).is_some_and(Option::is_none)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }

    pub fn is_whole(&self) -> bool {
        self.0.iter().all(Option::is_some)
    }

    pub fn add(&mut self, part: usize, name: Digest, shares: Shares) {
        self.0[part] = Some((name, shares));
    }

    /// Gives up the parts, as the stored elements and the parts' names.
    ///
    /// They are put in place by their numbers, and not as they came. The parts of a rescue each have another sharing of a batch's
    /// key, and all members must be left with the same one.
    pub fn assemble(&mut self, cargo: &Cargo) -> Option<(Shares, Vec<Digest>)> {
        let mut elements = Shares::zeros(cargo.elements());
        let mut names = Vec::new();
        for (part, result) in self.0.iter_mut().enumerate() {
            let (name, shares) = result.as_mut()?;
            cargo.paste(part, &take(shares), &mut elements)?;
            names.push(*name);
        }
        Some((elements, names))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_query::{Format, Schema};
    use ledgerline_sharing::{Fp, Prg, Seed};

    use super::*;
    use crate::seat::Shape;

    #[test]
    fn members_who_adopt_a_rescues_parts_in_different_orders_keep_the_same_sharing_of_its_key() {
        let format = Format::new(&Schema::new(vec!["city".into()], vec!["app".into()]).unwrap());
        let cargo = Cargo::new(vec![Shape::new(&format, [4000])], true).unwrap();
        let stored = Shares::zeros(cargo.elements());
        let result = |part: usize| Prg::new(&Seed([part as u8; 32])).elements(cargo.cut(part, &stored).len());
        let assemble = |order: Vec<usize>| -> (Vec<Fp>, Vec<Digest>) {
            let mut parts = Parts::new(&cargo);
            order.into_iter().for_each(|part| parts.add(part, Digest([part as u8; 32]), result(part).into()));
            parts.assemble(&cargo).map(|(elements, names)| (elements.into_vec(), names)).unwrap()
        };
        assert!(cargo.parts() > 1);
        assert!(assemble((0..cargo.parts()).collect()) == assemble((0..cargo.parts()).rev().collect()));
    }
}
