//! The end of a link that accepted it: it hands messages and requests to the host, and sends replies.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::Class;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::frame::Kind;
use crate::outbox::{Outbox, Outgoing};
use crate::party::Party;
use crate::reader::{Incoming, Reader, Shed};
use crate::seats::{Doorway, Seats};
use crate::shared::Shared;
use crate::simulator::Arrivals;
use crate::writer::Writer;
use crate::{Config, Peer, Standing, lock};

/// Accepting fails when descriptors run out; trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The bytes of refusals that may wait for a peer, on top of its replies. One that lets more pile up is not reading.
const REFUSALS: usize = 1 << 20;
const MOST_CHARGED: usize = 4 << 20;
/// A longer reply does not wait for memory.
const SHORT_REPLY: usize = 64 << 10;

pub(crate) async fn listen(shared: Arc<Shared>, listener: TcpListener) {
    let config = &shared.config;
    let handshakes = [(); 2].map(|()| Doorway::new(config.handshakes));
    let links = Arc::new(seats_by_standing(config));
    loop {
        let Ok((socket, address)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let (seat, links, task) = (
            handshakes[usize::from(shared.host.expects(address.ip()))].enter(address.ip()),
            links.clone(),
            shared.clone(),
        );
        shared.spawn(async move {
            match seat.hold(timeout(task.config.connect, Box::pin(task.tls.accept(socket)))).await {
                Some(Ok(Ok((key, stream)))) => admit(task, links, Party { key, address: address.ip() }, stream).await,
                Some(Ok(Err(error))) => tracing::debug!(%address, %error, "handshake failed"),
                Some(Err(_)) | None => tracing::debug!(%address, "handshake too slow"),
            }
        });
    }
}

pub(crate) async fn listen_simulated(shared: Arc<Shared>, mut arrivals: Arrivals) {
    let links = Arc::new(seats_by_standing(&shared.config));
    while let Some((Peer { key, address }, socket)) = arrivals.recv().await {
        shared.spawn(admit(shared.clone(), links.clone(), Party { key, address: address.ip() }, socket));
    }
}

fn seats_by_standing(config: &Config) -> [Seats; 3] {
    [Standing::Node, Standing::Client, Standing::Stranger].map(|standing| Seats::new(config.limits(standing).links))
}

/// Serves a link whose peer has proved its key, for as long as it keeps its place among the `links`.
async fn admit(shared: Arc<Shared>, links: Arc<[Seats; 3]>, party: Party, stream: impl AsyncRead + AsyncWrite) {
    let standing = shared.host.standing(&party.key);
    let seat = links[standing as usize].take(party.owner(standing), Some(party.key));
    let caller = Arc::new(party);
    lock(&shared.callers).retain(|caller| caller.strong_count() > 0);
    lock(&shared.callers).push(Arc::downgrade(&caller));
    let ended = seat.hold(serve(shared, party, stream)).await;
    tracing::trace!(peer = ?party.key, ?ended, "link closed");
}

async fn serve(shared: Arc<Shared>, peer: Party, stream: impl AsyncRead + AsyncWrite) -> io::Result<()> {
    let (read, mut write) = tokio::io::split(stream);
    let outbox = Arc::<Outbox>::default();
    let server =
        Server { shared: shared.clone(), peer, outbox: outbox.clone(), tasks: JoinSet::new(), calls: HashMap::new() };
    let writer = Writer::new(outbox.clone(), peer, Some(shared.host.standing(&peer.key)), &shared.config);
    tokio::select! {
        ended = writer.run(&mut write, &shared, || false) => ended,
        ended = server.run(Reader::new(read, peer, &shared, &outbox).telling(), &writer) => ended,
    }
}

/// One peer's requests. They are all cancelled when this is dropped.
struct Server {
    shared: Arc<Shared>,
    peer: Party,
    outbox: Arc<Outbox>,
    /// Each task returns its call and the frame that ends it.
    tasks: JoinSet<(u64, Outgoing)>,
    calls: HashMap<u64, AbortHandle>,
}

impl Server {
    async fn run(mut self, mut reader: Reader<'_, impl AsyncRead + Unpin>, writer: &Writer) -> io::Result<()> {
        let (shared, party) = (self.shared.clone(), self.peer);
        let (host, peer) = (shared.host.clone(), party.key);
        loop {
            let Some(frame) = self.replying_during(reader.chunk(|| host.standing(&peer))).await?? else { continue };
            let (turnstile, length) = (&shared.turnstiles[frame.standing as usize], frame.header.length as usize);
            // A frame that was shed may be of any length, and nobody should have to wait for all of that.
            self.replying_during(turnstile.pass(party.owner(frame.standing), length.min(MOST_CHARGED))).await?;
            match frame.header.kind {
                Kind::Message if frame.header.class == Class::Filler => {}
                Kind::Message => match frame.body {
                    Ok(body) => self.replying_during(host.message(peer, body.charged())).await?,
                    Err(why) => {
                        tracing::debug!(?peer, ?why, "message shed");
                        self.shared.dropped.fetch_add(1, Relaxed);
                    }
                },
                Kind::Request => self.start(frame)?,
                Kind::Cancel => {
                    reader.cancel(frame.header.call);
                    self.calls.remove(&frame.header.call).inspect(AbortHandle::abort);
                    self.outbox.withdraw(frame.header.call);
                }
                Kind::Ack => writer.acknowledge(frame.body, &shared)?,
                Kind::Reply | Kind::Busy | Kind::TooLarge | Kind::Lag => {
                    return Err(io::ErrorKind::InvalidData.into());
                }
            }
        }
    }

    /// Awaits `work`, and queues replies meanwhile. Fails if the link falls idle, or the host panics.
    async fn replying_during<T>(&mut self, work: impl Future<Output = T>) -> io::Result<T> {
        let mut work = pin!(work);
        loop {
            tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next() => match ended {
                    Ok((call, frame)) => {
                        self.calls.remove(&call);
                        self.reply(frame)?;
                    }
                    Err(error) if error.is_cancelled() => {}
                    Err(panic) => return Err(panic.into()),
                },
                output = &mut work => return Ok(output),
                // The other end should be the one to close: only it knows that no frame is on its way.
                () = sleep(2 * self.shared.config.idle), if self.calls.is_empty() => {
                    if self.outbox.is_empty() {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                }
            }
        }
    }

    fn start(&mut self, request: Incoming) -> io::Result<()> {
        let (call, standing, peer) = (request.header.call, request.standing, self.peer);
        // Bulk leaves only as fast as it is acknowledged, which nobody but a node may draw out.
        let class = if standing == Standing::Node { request.header.class } else { Class::Control };
        let limits = *self.shared.config.limits(standing);
        let mut in_flight = self.shared.requests.claim(peer, standing, limits.requests);
        let body = match request.body {
            _ if self.calls.contains_key(&call) => return Err(io::ErrorKind::InvalidData.into()),
            Ok(body) if in_flight.try_grow(1) => body.charged(),
            Ok(_) | Err(Shed::NoMemory) => return self.reply(busy(call)),
            Err(Shed::TooLarge { limit }) => return self.reply(too_large(call, limit)),
            Err(Shed::Cancelled) => return Ok(()),
        };
        let shared = self.shared.clone();
        let task = self.tasks.spawn(async move {
            let _in_flight = in_flight;
            let reply = shared.host.clone().request(peer.key, body).await;
            let mut memory = shared.replies.claim(peer, standing, limits.memory);
            // A reply that waits for memory already takes it.
            let patience = if reply.len() <= SHORT_REPLY { shared.config.patience } else { Duration::ZERO };
            if reply.len() > shared.config.node.frame {
                (call, too_large(call, shared.config.node.frame))
            } else if memory.grow(reply.len() + size_of::<Outgoing>(), patience).await {
                shared.turnstiles[standing as usize].pass(peer.owner(standing), reply.len().min(MOST_CHARGED)).await;
                (call, Outgoing::new(Kind::Reply, call, reply).of_class(class).holding(memory))
            } else {
                (call, busy(call))
            }
        });
        self.calls.insert(call, task);
        Ok(())
    }

    fn reply(&self, frame: Outgoing) -> io::Result<()> {
        if self.outbox.offer(frame, REFUSALS) { Ok(()) } else { Err(io::ErrorKind::QuotaExceeded.into()) }
    }
}

fn busy(call: u64) -> Outgoing {
    Outgoing::new(Kind::Busy, call, Bytes::new())
}

fn too_large(call: u64, limit: usize) -> Outgoing {
    Outgoing::new(Kind::TooLarge, call, Bytes::copy_from_slice(&(limit as u64).to_le_bytes()))
}
