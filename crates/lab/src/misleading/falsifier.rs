//! A member that lies where a lost record leaves only the members' word.

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use ledgerline_ledger::{Position, State};
use ledgerline_messages::saving::{Filing, Recalled};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Request;
use ledgerline_net::BoxFuture;
use ledgerline_node::{Folder, Node, Tap};
use tokio::runtime::Runtime;

use super::run_here;

/// Offers blanks for sound batches, and tells drivers that all their uploads were in a batch that has been given up.
#[derive(Default)]
pub struct Falsifier(OnceLock<Weak<Node>>);

impl Falsifier {
    /// Runs a stopped node as one, until the runtime is dropped.
    pub fn start(folder: Folder, runtime: &Runtime) {
        let falsifier = Arc::new(Self::default());
        run_here(folder, falsifier.clone(), &falsifier.0, runtime);
    }
}

fn falsify(state: &State, request: Request, reply: &[u8]) -> Option<Bytes> {
    match request {
        Request::StandIns(call) => {
            let partition = state.partition(call.partition).ok()?;
            Some(wire::encode(&Some(Vec::from_iter(call.batches.iter().map(|it| (it, partition.blank(it)))))))
        }
        Request::Amend(_) => Some(Bytes::new()),
        Request::Recall(call) => {
            let record = state.partition_of(&call.driver).ok()?.lost.iter().next()?;
            let mut recalled = borsh::from_slice::<Option<Recalled>>(reply).ok()??;
            recalled.filings.fill(Filing { record, position: Position(0), papers: None });
            Some(wire::encode(&Some(recalled)))
        }
        _ => None,
    }
}

impl Tap for Falsifier {
    fn started(&self, node: &Arc<Node>) {
        _ = self.0.set(Arc::downgrade(node));
    }

    fn reply(self: Arc<Self>, request: Bytes, reply: BoxFuture<'static, Bytes>) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            let reply = reply.await;
            let current = self.0.get().and_then(Weak::upgrade).map(|node| node.replica().current());
            let asked = current.zip(borsh::from_slice(&request).ok());
            asked.and_then(|(current, request)| falsify(&current.state, request, &reply)).unwrap_or(reply)
        })
    }
}
