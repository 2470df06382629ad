//! Nodes whose clocks run ahead just when a term is to end.

use std::sync::{Arc, OnceLock};

use ledgerline_ledger::{Rotation, State};
use ledgerline_node::{Folder, Node, Tap};
use tokio::runtime::Runtime;

use super::run_here;

/// Takes no block of a closing term for a fresh one, and does all else as it should.
#[derive(Default)]
pub struct Hasty(OnceLock<()>);

impl Hasty {
    /// Runs a stopped node as one, until the runtime is dropped.
    pub fn start(folder: Folder, runtime: &Runtime) {
        let hasty = Arc::new(Self::default());
        run_here(folder, hasty.clone(), &hasty.0, runtime);
    }
}

impl Tap for Hasty {
    fn started(&self, _: &Arc<Node>) {
        _ = self.0.set(());
    }

    fn sees_fresh(&self, state: &State) -> bool {
        !matches!(state.council().rotation(), Rotation::Closing { .. })
    }
}
