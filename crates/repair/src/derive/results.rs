//! What a member keeps of the parts of a derived batch, and of the stages that a summary's pages share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use ledgerline_committee::budget::Use;
use ledgerline_committee::{Halt, Input, Place};
use ledgerline_node_core::Node;
use ledgerline_sharing::{Digest, Shares};
use ledgerline_tasks::spill::{SpillStore, Stowed};

use super::summarising::Fetched;
use crate::lock;

/// One result. Those of stages could fill the memory, so they wait on disk.
pub(super) enum Made {
    InMemory(Arc<Shares>),
    OnDisk(Stowed<Shares>),
}

impl Made {
    /// This may block.
    pub fn fetch(&self) -> Result<Arc<Shares>, Halt> {
        match self {
            Self::InMemory(shares) => Ok(shares.clone()),
            Self::OnDisk(stowed) => stowed.fetch().ok_or(Halt::Abstained),
        }
    }
}

/// Each coordinator's last result of one part, with its name.
#[derive(Default)]
pub(super) struct Results {
    all: Mutex<BTreeMap<Place, (Digest, Arc<Made>)>>,
    spill_store: Option<Arc<SpillStore>>,
}

impl Results {
    /// This may block.
    pub fn keep(&self, coordinator: Place, name: Digest, shares: Shares) {
        let made = match &self.spill_store {
            Some(spill_store) => Made::OnDisk(spill_store.stow(shares)),
            None => Made::InMemory(shares.into()),
        };
        lock(&self.all).insert(coordinator, (name, made.into()));
    }

    pub fn any(&self) -> Option<Arc<Made>> {
        Some(lock(&self.all).values().next()?.1.clone())
    }

    pub fn offers(&self, slot: usize) -> Vec<Input> {
        lock(&self.all).values().map(|&(name, _)| Input { slot, name }).collect()
    }

    pub fn named(&self, name: Digest) -> Option<Arc<Made>> {
        lock(&self.all).values().find(|result| result.0 == name).map(|result| result.1.clone())
    }
}

/// What one page of an update leaves for the next.
pub(super) struct Shared {
    pub fetched: Fetched,
    stages: Mutex<BTreeMap<Digest, Arc<Results>>>,
    spill_store: Arc<SpillStore>,
}

impl Shared {
    pub fn new(node: &Arc<Node>) -> Self {
        Self {
            fetched: Fetched::default(),
            stages: Mutex::default(),
            spill_store: SpillStore::on_disk(node, Use::Results),
        }
    }

    /// The results of the stages with some names. It lets go of all others.
    pub fn stages(&self, names: &[Digest]) -> Vec<Arc<Results>> {
        let new = || Arc::new(Results { all: Mutex::default(), spill_store: Some(self.spill_store.clone()) });
        let mut stages = lock(&self.stages);
        *stages = names.iter().map(|name| (*name, stages.get(name).cloned().unwrap_or_else(new))).collect();
        names.iter().map(|name| stages[name].clone()).collect()
    }

    /// Follows the last page. The rows that it has subtracted must not outlast it.
    pub async fn clear(&self) {
        self.stages(&[]);
        self.fetched.lock().await.take();
    }
}
