//! What a receiver keeps for one lane of one leader: a worker for each part that is under way, and the parts that have come.

use std::sync::Arc;

use ledgerline_committee::Grant;
use ledgerline_messages::repair_sessions::RepairSession;
use ledgerline_messages::saving::Papers;
use ledgerline_seat::Saved;
use ledgerline_sharing::{Digest, Shares};
use ledgerline_tasks::spill::Stowed;
use ledgerline_tasks::{Report, Running};
use tokio::sync::{Mutex, OnceCell};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::jigsaw::Jigsaw;
use super::payload::Payload;

pub type Fetched = OnceCell<Vec<Vec<Papers>>>;

/// A request holds the lock of what it waits for, so however many a leader makes, it has no more kept than this.
#[derive(Default)]
pub struct ReceiveSlot {
    pub(crate) arrival: Mutex<Option<Arrival>>,
    workers: [Mutex<Option<Receiving>>; RepairSession::PARTS],
}

/// The worker of one part. It has as many results as its leader likes, and they fit no other part.
pub struct Receiving {
    pub(crate) repair_session: RepairSession,
    pub(crate) part: usize,
    pub(crate) running: Running<Stowed<Shares>>,
    /// The last one.
    pub(crate) result: Option<(Digest, Stowed<Shares>)>,
}

/// What has come of a repair session so far.
pub struct Arrival {
    pub(crate) repair_session: RepairSession,
    /// When a part was last joined.
    pub(crate) joined: Instant,
    pub(crate) batches: Vec<Saved>,
    /// They come beside the parts. A member that joined only once it had them would on narrow links be left out.
    pub(crate) papers: JoinSet<Option<Arc<Fetched>>>,
    pub(crate) _memory_of_papers: Grant,
    /// Until they have all come.
    pub(crate) parts: Option<Parts>,
    /// If the senders have only a part of the range.
    pub(crate) jigsaw: Option<Jigsaw>,
}

impl ReceiveSlot {
    /// Where the worker of a part is, unless another has taken its place.
    pub(crate) fn worker(&self, part: usize) -> &Mutex<Option<Receiving>> {
        &self.workers[part % RepairSession::PARTS]
    }

    /// Ends the workers that no request is waiting for.
    pub(crate) fn end_workers(&self) {
        let idle = self.workers.iter().filter_map(|worker| worker.try_lock().ok()?.take());
        idle.for_each(|worker| worker.running.end());
    }
}

impl Arrival {
    pub(crate) fn awaits(&self, repair_session: &RepairSession, part: usize) -> bool {
        self.repair_session == *repair_session && self.parts.as_ref().is_some_and(|parts| parts.lacks(part))
    }
}

impl Receiving {
    /// Waits for the result of some name.
    pub(crate) async fn result(&mut self, wanted: Digest) -> Stowed<Shares> {
        loop {
            if let Some((_, shares)) = self.result.take().filter(|result| result.0 == wanted) {
                return shares;
            } else if let Report::Done { name, output, .. } = self.running.next().await {
                self.result = Some((name, output));
            }
        }
    }
}

/// The results that a receiver has adopted.
pub struct Parts {
    payload: Payload,
    /// By part, each with its name.
    results: Vec<Option<(Digest, Stowed<Shares>)>>,
}

impl Parts {
    pub(crate) fn new(payload: Payload) -> Self {
        Self { results: (0..payload.parts()).map(|_| None).collect(), payload }
    }

    pub(crate) fn elements(&self) -> usize {
        self.payload.elements()
    }

    pub(crate) fn lacks(&self, part: usize) -> bool {
        self.results.get(part).is_some_and(Option::is_none)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.results.iter().all(Option::is_none)
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.results.iter().all(Option::is_some)
    }

    pub(crate) fn add(&mut self, part: usize, name: Digest, shares: Stowed<Shares>) {
        self.results[part] = Some((name, shares));
    }

    pub(crate) fn names(&self) -> Vec<Digest> {
        self.results.iter().flatten().map(|result| result.0).collect()
    }

    /// The stored elements, and the parts' names. This blocks.
    ///
    /// They are put in place by their numbers, and not as they came. The parts of a rescue each have another sharing of a batch's
    /// key, and all members must be left with the same one.
    pub(crate) fn assemble(&self) -> Option<(Shares, Vec<Digest>)> {
        let mut elements = Shares::zeros(self.elements());
        for (part, result) in self.results.iter().enumerate() {
            self.payload.paste(part, &result.as_ref()?.1.fetch()?, &mut elements)?;
        }
        Some((elements, self.names()))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_query::{Format, Schema};
    use ledgerline_seat::Shape;
    use ledgerline_sharing::{Fp, Prg, Seed};
    use ledgerline_tasks::spill::SpillStore;

    use super::*;

    #[test]
    fn members_who_adopt_a_rescues_parts_in_different_orders_keep_the_same_sharing_of_its_key() {
        let format = Format::new(&Schema::new(vec!["city".into()], vec!["app".into()]).unwrap());
        let new_payload = || Payload::new(vec![Shape::new(&format, [4000])], true).unwrap();
        let (payload, spill_store) = (new_payload(), SpillStore::of(3 << 20));
        let stored = Shares::zeros(payload.elements());
        let result = |part: usize| Prg::new(&Seed([part as u8; 32])).elements(payload.cut(part, &stored).len());
        let assemble = |order: Vec<usize>| -> (Vec<Fp>, Vec<Digest>) {
            let mut parts = Parts::new(new_payload());
            order
                .into_iter()
                .for_each(|part| parts.add(part, Digest([part as u8; 32]), spill_store.stow(result(part).into())));
            parts.assemble().map(|(elements, names)| (elements.into_vec(), names)).unwrap()
        };
        assert!(payload.parts() > 1);
        assert!(assemble((0..payload.parts()).collect()) == assemble((0..payload.parts()).rev().collect()));
    }
}
