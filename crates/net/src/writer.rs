//! Writes one link's frames, a chunk of each lane at a time, as the [`Sender`](crate::sender::Sender) gives them turns.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::Standing;
use crate::frame::{Ack, ChunkHeader};
use crate::outbox::Outbox;
use crate::party::Party;
use crate::shared::Shared;

/// One direction of one connection.
pub(crate) struct Writer {
    pub outbox: Arc<Outbox>,
    pub peer: Party,
    /// The peer's standing, if it opened the link, so that what is written is replies.
    pub caller: Option<Standing>,
    unacknowledged: AtomicU64,
}

impl Writer {
    pub fn new(outbox: Arc<Outbox>, peer: Party, caller: Option<Standing>) -> Arc<Self> {
        Arc::new(Self { outbox, peer, caller, unacknowledged: 0.into() })
    }

    /// Takes the peer's word that bytes have arrived, unless they were never written.
    pub fn acknowledge(&self, ack: Ack, shared: &Shared) -> io::Result<()> {
        let settled = self.unacknowledged.try_update(Relaxed, Relaxed, |bytes| bytes.checked_sub(ack.bytes));
        settled.map_err(|_| io::ErrorKind::InvalidData)?;
        if !self.peer.is_local() {
            shared.sender.acknowledge(shared.stamps.now(), self.peer.key, ack);
        }
        Ok(())
    }

    /// Writes frames as they come. Returns once none has come for the idle time, if `may_close` agrees.
    pub async fn run(
        self: &Arc<Self>,
        stream: &mut (impl AsyncWrite + Unpin),
        shared: &Shared,
        may_close: impl Fn() -> bool,
    ) -> io::Result<()> {
        loop {
            self.write_what_is_due(stream, shared).await?;
            if timeout(shared.config.idle, self.outbox.changed()).await.is_err()
                && may_close()
                && self.outbox.is_empty()
            {
                return Ok(());
            }
        }
    }

    /// A lane asks for its next turn only once the socket has taken the last. So a peer that does not read holds up nobody else.
    async fn write_what_is_due(
        self: &Arc<Self>,
        stream: &mut (impl AsyncWrite + Unpin),
        shared: &Shared,
    ) -> io::Result<()> {
        // The buffer lives for one burst, so an idle link has none.
        let mut wire = Vec::new();
        loop {
            shared.sender.ask(self, self.outbox.wanting_turns());
            let stamp = shared.stamps.now();
            for chunk in self.outbox.take_due() {
                ChunkHeader { frame: chunk.header, length: chunk.bytes.len() as u16, stamp }.encode(&mut wire);
                wire.extend_from_slice(&chunk.bytes);
            }
            if wire.is_empty() {
                return Ok(());
            }
            shared.sent.fetch_add(wire.len() as u64, Relaxed);
            self.unacknowledged.fetch_add(wire.len() as u64, Relaxed);
            timeout(shared.config.stall, stream.write_all(&wire)).await??;
            timeout(shared.config.stall, stream.flush()).await??;
            wire.clear();
        }
    }
}
