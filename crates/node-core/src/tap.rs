//! The seam through which the lab watches a node, or makes a liar of it. Volunteers run [`Untapped`].

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_committee::{Conduct, Honest, Keys, Place, PublicKey, Task};
use ledgerline_ledger::{Entry, State};
use ledgerline_messages::wire::Message;
use ledgerline_net::BoxFuture;

use crate::{Engine, Node};

/// Sits between a node and the others. Every method changes nothing by default.
pub trait Tap: Send + Sync {
    /// How the node's workers behave.
    fn conduct(&self) -> Arc<dyn Conduct> {
        Arc::new(Honest)
    }

    /// The node is about to listen.
    fn started(&self, _node: &Arc<Node>) {}

    /// What stands in for the node's engine in a term that never ends, and its blocks from a height on.
    fn engine(&self, _from_height: u64) -> Option<(Arc<dyn Engine>, ledgerline_council::Blocks)> {
        None
    }

    /// The node is about to start its engine for a term of the council.
    fn convening(&self, _config: &mut ledgerline_council::Config) {}

    /// The node is taking its seat in the sitting term.
    fn sitting(&self, _opening: ledgerline_council::Opening) {}

    /// The node is taking up a place in a task.
    fn joined(&self, _task: &Arc<Task>, _place: Place, _keys: &Arc<Keys>) {}

    /// How long a worker's message may be, given what a link carries.
    fn longest(&self, bytes: usize) -> usize {
        bytes
    }

    /// How many bytes of jobs' results stay in memory, given the usual.
    fn room(&self, bytes: u64) -> u64 {
        bytes
    }

    /// How much the node may write, given what its disk has room for.
    fn free_bytes(&self, bytes: u64) -> u64 {
        bytes
    }

    /// Whether the block that led to a state can look fresh.
    fn sees_fresh(&self, _state: &State) -> bool {
        true
    }

    /// Whether the node works towards a job's chunk of some number yet.
    fn lets_sum(&self, _chunk: usize) -> bool {
        true
    }

    /// Whether a message is sent.
    fn lets_out(&self, _to: &PublicKey, _message: &Message) -> bool {
        true
    }

    /// Whether a message is heard.
    fn lets_in(&self, _from: &PublicKey, _message: &Message) -> bool {
        true
    }

    /// Whether an entry is sent towards the log.
    fn lets_post(&self, _entry: &Entry) -> bool {
        true
    }

    /// What a caller gets, given its encoded request and the node's reply, which is worked out only if it is awaited.
    fn reply(self: Arc<Self>, _request: Bytes, reply: BoxFuture<'static, Bytes>) -> BoxFuture<'static, Bytes> {
        reply
    }
}

/// Leaves a node alone.
pub struct Untapped;

impl Tap for Untapped {}
