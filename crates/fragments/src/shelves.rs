//! The folder `data/fragments`. It is made for the first fragment, and is then a [part](ledgerline_node_core::storage) of the node's
//! storage. So a node whose disk of fragments is not mounted waits for it, and one with an old disk says truly what it has.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use ledgerline_archive::DiskStore;
use ledgerline_client::{blocking, lock};
use ledgerline_disk::Result;
use ledgerline_node_core::Node;
use ledgerline_node_core::storage::FRAGMENTS;

pub(crate) struct Shelves {
    node: Arc<Node>,
    store: OnceLock<Arc<DiskStore>>,
    opening: Mutex<()>,
}

impl Shelves {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node, store: OnceLock::new(), opening: Mutex::default() })
    }

    pub fn opened(&self) -> Option<Arc<DiskStore>> {
        self.store.get().cloned()
    }

    /// The store, unless the node has none or its disk fails.
    pub async fn open(self: &Arc<Self>) -> Option<Arc<DiskStore>> {
        if self.store.get().is_none() {
            let shelves = self.clone();
            let opened = blocking(move || shelves.open_or_make(false)).await;
            _ = opened.inspect_err(|error| tracing::warn!(%error, "cannot open the archive's fragments"));
        }
        self.opened()
    }

    /// The same, but it may make one. This blocks.
    pub fn open_or_make(&self, makes: bool) -> Result<Option<Arc<DiskStore>>> {
        let (_opening, folder) = (lock(&self.opening), self.node.folder());
        if self.store.get().is_some() {
            return Ok(self.opened());
        }
        let data = folder.data_dir()?;
        let Some(root) = (if makes { Some(data.make_folder(FRAGMENTS)?) } else { data.folder(FRAGMENTS)? }) else {
            self.node.keeps_fragments.store(false, Relaxed);
            return Ok(None);
        };
        self.node.keeps_fragments.store(true, Relaxed);
        folder.list_new_parts()?;
        let (store, errors) = DiskStore::open(root)?;
        errors.iter().for_each(|error| tracing::warn!(%error, "cannot read a slot's fragments"));
        Ok(Some(self.store.get_or_init(|| Arc::new(store)).clone()))
    }
}
