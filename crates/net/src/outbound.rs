//! The end of a link that opened it: it sends messages and requests, and takes replies.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::Class;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::frame::Kind;
use crate::outbox::{Outbox, Outgoing};
use crate::party::Party;
use crate::reader::{Reader, Shed};
use crate::shared::Shared;
use crate::writer::Writer;
use crate::{CallError, Peer, Standing, lock, simulator};

/// The pause after a failure. It does not grow: a restarted peer should be found at once, and a dead one is dialled
/// only while somebody keeps sending to it.
const REDIAL: Duration = Duration::from_millis(100);

type Outcome = Result<Bytes, CallError>;

pub(crate) type Links = Mutex<HashMap<Peer, Arc<Link>>>;

/// Everything bound for one peer. It outlives a connection for as long as there is more to send.
#[derive(Default)]
pub(crate) struct Link {
    pub outbox: Arc<Outbox>,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    last: u64,
    waiting: HashMap<u64, oneshot::Sender<Outcome>>,
}

/// A call under way, which is cancelled if dropped.
pub(crate) struct Call {
    link: Arc<Link>,
    id: u64,
    outcome: oneshot::Receiver<Outcome>,
}

impl Call {
    pub async fn reply(mut self) -> Outcome {
        (&mut self.outcome).await.unwrap_or(Err(CallError::Closed))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut calls = lock(&self.link.calls);
        if calls.waiting.remove(&self.id).is_some() && !self.link.outbox.withdraw(self.id) {
            self.link.outbox.push(Outgoing::new(Kind::Cancel, self.id, Bytes::new()));
        }
    }
}

impl Link {
    /// Requests are never dropped for want of room: each has a caller waiting, and leaves the queue with that caller.
    pub fn call(self: &Arc<Self>, class: Class, request: Bytes) -> Call {
        let (sender, outcome) = oneshot::channel();
        let mut calls = lock(&self.calls);
        calls.last += 1;
        let id = calls.last;
        calls.waiting.insert(id, sender);
        self.outbox.push(Outgoing::new(Kind::Request, id, request).of_class(class));
        Call { link: self.clone(), id, outcome }
    }

    /// Connects, again if need be, until there is nothing left to send.
    pub async fn run(self: Arc<Self>, shared: Arc<Shared>, links: Arc<Links>, peer: Peer) {
        loop {
            if let Err(error) = self.connection(&shared, peer).await {
                tracing::debug!(peer = ?peer.key, address = %peer.address, %error, "link lost");
                shared.dropped.fetch_add(self.abandon(error), Relaxed);
                shared.host.lost(&peer.key);
                sleep(REDIAL).await;
            }
            let mut links = lock(&links);
            if self.outbox.is_empty() {
                links.remove(&peer);
                return;
            }
        }
    }

    /// Fails every call and drops every message. Returns the number of messages.
    fn abandon(&self, error: CallError) -> u64 {
        let mut calls = lock(&self.calls);
        for (_, caller) in calls.waiting.drain() {
            let _ = caller.send(Err(error));
        }
        self.outbox.clear()
    }

    /// One connection, from dialling until it is idle or broken.
    async fn connection(&self, shared: &Shared, peer: Peer) -> Result<(), CallError> {
        let peer = shared.itself.get().copied().filter(|itself| itself.key == peer.key).unwrap_or(peer);
        match simulator::installed() {
            None => self.connection_by(shared, peer, || shared.tls.connect(peer)).await,
            Some(simulator) => self.connection_by(shared, peer, || simulator.connect(shared.key, peer)).await,
        }
    }

    async fn connection_by<S: AsyncRead + AsyncWrite, F: Future<Output = Result<S, CallError>>>(
        &self,
        shared: &Shared,
        peer: Peer,
        dial: impl FnOnce() -> F,
    ) -> Result<(), CallError> {
        let stream = timeout(shared.config.connect, dial()).await;
        let (read, mut write) = tokio::io::split(stream.map_err(|_| CallError::Unreachable(io::ErrorKind::TimedOut))??);
        let party = Party { key: peer.key, address: peer.address.ip() };
        let writer = Writer::new(self.outbox.clone(), party, None, &shared.config);
        tokio::select! {
            ended = writer.run(&mut write, shared, || lock(&self.calls).waiting.is_empty()) => ended,
            ended = self.take_replies(read, &writer, shared) => ended,
        }
        .map_err(|_| CallError::Closed)
    }

    async fn take_replies(&self, stream: impl AsyncRead + Unpin, writer: &Writer, shared: &Shared) -> io::Result<()> {
        let mut reader = Reader::new(stream, writer.outlet.peer, shared, &self.outbox);
        loop {
            let Some(frame) = reader.chunk(|| Standing::Node).await? else { continue };
            let outcome = match (frame.header.kind, frame.body) {
                (Kind::Lag, _) => {
                    shared.lags.note(
                        writer.outlet.peer.key,
                        frame.header.class,
                        Duration::from_micros(frame.header.call),
                    );
                    continue;
                }
                (Kind::Ack, body) => {
                    writer.acknowledge(body, shared)?;
                    continue;
                }
                (Kind::Reply, Ok(body)) => Ok(body.released()),
                (Kind::Reply, Err(Shed::TooLarge { limit })) => Err(CallError::TooLarge { limit }),
                (Kind::TooLarge, Ok(body)) => {
                    let limit = body.as_ref().try_into().map_err(|_| io::ErrorKind::InvalidData)?;
                    Err(CallError::TooLarge { limit: u64::from_le_bytes(limit) as usize })
                }
                (Kind::Reply | Kind::TooLarge | Kind::Busy, _) => Err(CallError::Busy),
                (Kind::Message | Kind::Request | Kind::Cancel, _) => return Err(io::ErrorKind::InvalidData.into()),
            };
            if let Some(caller) = lock(&self.calls).waiting.remove(&frame.header.call) {
                let _ = caller.send(outcome);
            }
        }
    }
}
