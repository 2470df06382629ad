//! A member that does all as it should, but whose re-sharings are slow to reach the council.

use std::sync::{Arc, OnceLock};

use ledgerline_ledger::Entry;
use ledgerline_node::{Folder, Node, Tap};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

use super::run_here;

/// Hands over the re-sharings that it would post, so that something can happen between their signing and their block.
pub struct Delayer {
    /// Keeping the node here would keep its port taken for good.
    started: OnceLock<()>,
    held_back: mpsc::UnboundedSender<Entry>,
}

impl Delayer {
    /// Runs a stopped node as one, until the runtime is dropped.
    pub fn start(folder: Folder, runtime: &Runtime) -> mpsc::UnboundedReceiver<Entry> {
        let (held_back, entries) = mpsc::unbounded_channel();
        let delayer = Arc::new(Self { started: OnceLock::new(), held_back });
        run_here(folder, delayer.clone(), &delayer.started, runtime);
        entries
    }
}

impl Tap for Delayer {
    fn started(&self, _: &Arc<Node>) {
        _ = self.started.set(());
    }

    fn lets_post(&self, entry: &Entry) -> bool {
        let Entry::Resharing(_) = entry else { return true };
        _ = self.held_back.send(entry.clone());
        false
    }
}
