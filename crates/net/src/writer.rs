//! Writes one link's frames, a chunk of each lane at a time, as the [`Sender`](crate::sender::Sender) gives them turns.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::flight::Flight;
use crate::frame::{Ack, ChunkHeader};
use crate::outbox::Outbox;
use crate::outlet::Outlet;
use crate::party::Party;
use crate::reader::{Body, Shed};
use crate::shared::Shared;
use crate::{Config, Standing, lock};

/// One direction of one connection.
pub(crate) struct Writer {
    pub outlet: Arc<Outlet>,
    flight: Mutex<Flight>,
}

impl Writer {
    pub fn new(outbox: Arc<Outbox>, peer: Party, caller: Option<Standing>, config: &Config) -> Arc<Self> {
        let outlet = Arc::new(Outlet { outbox, peer, caller, room: Default::default() });
        Arc::new(Self { outlet, flight: Flight::new(3 * config.liars.unwrap_or(0)).into() })
    }

    /// Takes the peer's word that bytes have arrived, unless they were never written.
    pub fn acknowledge(&self, body: Result<Body, Shed>, shared: &Shared) -> io::Result<()> {
        let Some(ack) = body.ok().and_then(|body| Ack::decode(body.as_ref())) else { return Ok(()) };
        shared.sender.capacity().into_iter().for_each(|line| lock(&self.flight).fit(line));
        lock(&self.flight).acknowledge(shared.stamps.now(), ack).ok_or(io::ErrorKind::InvalidData)?;
        if self.outlet.is_full() {
            self.outlet.outbox.wake();
        }
        // Anybody may call, so only those whom this end has chosen have a say in its rate.
        if !self.outlet.peer.is_local() && self.outlet.caller.is_none() {
            shared.sender.acknowledge(shared.stamps.now(), self.outlet.peer.key, ack);
        }
        Ok(())
    }

    /// Writes frames as they come. Returns once none has come for the idle time, if `may_close` agrees.
    pub async fn run(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        shared: &Shared,
        may_close: impl Fn() -> bool,
    ) -> io::Result<()> {
        loop {
            self.write_what_is_due(stream, shared).await?;
            if self.outlet.is_full() && lock(&self.flight).silence(shared.stamps.now()) >= shared.config.stall {
                return Err(io::ErrorKind::TimedOut.into());
            }
            if timeout(shared.config.idle, self.outlet.outbox.changed()).await.is_err()
                && may_close()
                && self.outlet.outbox.is_empty()
            {
                return Ok(());
            }
        }
    }

    /// A lane asks for its next turn only once the socket has taken the last. So a peer that does not read holds up nobody else.
    async fn write_what_is_due(&self, stream: &mut (impl AsyncWrite + Unpin), shared: &Shared) -> io::Result<()> {
        // The buffer lives for one burst, so an idle link has none.
        let mut wire = Vec::new();
        loop {
            let stamp = shared.stamps.now();
            let mut due = self.outlet.outbox.take_due();
            // The room is known only once all that has had its turn is counted.
            if due.is_empty() {
                let room = if self.outlet.peer.is_local() { [usize::MAX; _] } else { lock(&self.flight).room(stamp) };
                self.outlet.room.iter().zip(room).for_each(|(known, room)| known.store(room, Relaxed));
                shared.sender.ask(&self.outlet, self.outlet.outbox.wanting_turns(room));
                due = self.outlet.outbox.take_due();
            }
            for chunk in due {
                ChunkHeader { frame: chunk.header, length: chunk.bytes.len() as u16, stamp }.encode(&mut wire);
                wire.extend_from_slice(&chunk.bytes);
                lock(&self.flight).note_written(stamp, ChunkHeader::SIZE + chunk.bytes.len(), chunk.header.lane());
            }
            if wire.is_empty() {
                return Ok(());
            }
            shared.sent.fetch_add(wire.len() as u64, Relaxed);
            timeout(shared.config.stall, stream.write_all(&wire)).await??;
            timeout(shared.config.stall, stream.flush()).await??;
            wire.clear();
        }
    }
}
