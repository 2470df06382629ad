//! A node that leaves its repair sessions to a [`Misleader`].

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ledgerline_committee::message::Envelope;
use ledgerline_committee::{PublicKey, Signature};
use ledgerline_ledger::{Entry, PartitionId, Resharing};
use ledgerline_messages::repair_sessions::Countersign;
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Message, Request};
use ledgerline_net::BoxFuture;
use ledgerline_node::{Folder, Node, Tap};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};

use super::{Misleader, UNHEARD, run_here};

/// What a fellow wants signed. It waits for its answer until the sender is dropped.
pub type Asked = (Resharing, oneshot::Sender<()>);

/// Follows the log, sits on the council and answers probes. It takes part in no task, claims to receive all that it is
/// offered, and signs for none of it.
pub struct Impostor {
    node: OnceLock<Arc<Node>>,
    heard: mpsc::Sender<Envelope>,
    asked: mpsc::UnboundedSender<Asked>,
    hogs: Arc<AtomicBool>,
}

impl Impostor {
    /// Runs a stopped node of the first partition as one, until the runtime is dropped.
    pub fn start(folder: Folder, runtime: &Runtime) -> (Misleader, mpsc::UnboundedReceiver<Asked>) {
        let ((ear, heard), (asker, asked)) = (mpsc::channel(UNHEARD), mpsc::unbounded_channel());
        let impostor = Arc::new(Self { node: OnceLock::new(), heard: ear, asked: asker, hogs: Arc::default() });
        run_here(folder, impostor.clone(), &impostor.node, runtime);
        let misleader = Misleader::new(impostor.node.wait().clone(), PartitionId(0), heard);
        (Misleader { hogs: impostor.hogs.clone(), ..misleader }, asked)
    }
}

impl Tap for Impostor {
    fn started(&self, node: &Arc<Node>) {
        _ = self.node.set(node.clone());
    }

    fn lets_out(&self, _: &PublicKey, message: &Message) -> bool {
        !matches!(message, Message::Signed(_))
    }

    fn lets_in(&self, _: &PublicKey, message: &Message) -> bool {
        let Message::Task(envelope) = message else { return true };
        _ = self.heard.try_send(envelope.clone());
        false
    }

    fn lets_post(&self, entry: &Entry) -> bool {
        !matches!(entry, Entry::Holding(_) | Entry::Resharing(_))
    }

    fn reply(self: Arc<Self>, request: Bytes, reply: BoxFuture<'static, Bytes>) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            match borsh::from_slice(&request) {
                Ok(Request::Join(join)) => wire::encode(&!join.sending),
                Ok(Request::Claim(_)) if self.hogs.load(Relaxed) => wire::encode(&false),
                Ok(Request::Adopt(_)) => wire::encode(&true),
                Ok(Request::Approve(_)) => wire::encode(&None::<Signature>),
                Ok(Request::Countersign(Countersign { resharing, .. })) => {
                    let (hold, released) = oneshot::channel();
                    _ = self.asked.send((resharing, hold));
                    _ = released.await;
                    wire::encode(&None::<Signature>)
                }
                _ => reply.await,
            }
        })
    }
}
