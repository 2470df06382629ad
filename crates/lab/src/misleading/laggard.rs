//! Nodes that will not say how far their disks have the log, as if they had not seen the last blocks.

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use ledgerline_ledger::State;
use ledgerline_messages::wire;
use ledgerline_messages::wire::Request;
use ledgerline_net::BoxFuture;
use ledgerline_node::{Folder, Node, Tap};
use tokio::runtime::Runtime;

use super::run_here;

/// Says no to some requests, and does all else as it should.
pub struct Laggard<F> {
    /// Keeping the node here would keep its port taken for good.
    node: OnceLock<Weak<Node>>,
    refuses: F,
}

impl<F: Fn(&State, &Request) -> bool + Send + Sync + 'static> Laggard<F> {
    /// Runs a stopped node as one, until the runtime is dropped. What it `refuses` must be answered by a flag or an option.
    pub fn start(folder: Folder, runtime: &Runtime, refuses: F) {
        let laggard = Arc::new(Self { node: OnceLock::new(), refuses });
        run_here(folder, laggard.clone(), &laggard.node, runtime);
    }
}

impl<F: Fn(&State, &Request) -> bool + Send + Sync + 'static> Tap for Laggard<F> {
    fn started(&self, node: &Arc<Node>) {
        _ = self.node.set(Arc::downgrade(node));
    }

    fn reply(self: Arc<Self>, request: Bytes, reply: BoxFuture<'static, Bytes>) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            let reply = reply.await;
            let current = self.node.get().and_then(Weak::upgrade).map(|node| node.replica().current());
            match (current, borsh::from_slice(&request)) {
                (Some(current), Ok(request)) if (self.refuses)(&current.state, &request) => wire::encode(&false),
                _ => reply,
            }
        })
    }
}
