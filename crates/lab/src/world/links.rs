//! Connections between machines, as TCP would make them: ordered, with a window, and sharing each machine's line by turns.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use ledgerline_client::lock;
use ledgerline_committee::PublicKey;
use ledgerline_net::simulator::{Arrivals, Socket};
use ledgerline_net::{CallError, Peer, UNSENT};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use super::kernel::{self, Kernel};
use super::system::now;

/// The most that a connection sends in one turn on its line.
const SEGMENT: usize = 16 << 10;
/// What the reader's operating system holds for a connection.
const BUFFER: usize = 256 << 10;
const RETRANSMISSION: Duration = Duration::from_millis(500);
/// A connection ends when its peer has been silent for this long, as real ones are set to.
const SILENCE: Duration = Duration::from_secs(20);
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);

pub type Port = mpsc::UnboundedSender<(Peer, Box<dyn Socket>)>;

/// A machine's way to the others.
#[derive(Clone, Copy, Default)]
pub struct Line {
    /// To the middle of the network, so a round trip between two alike takes four times this.
    delay: Duration,
    /// Each way.
    pub kbit_s: u64,
    /// It reaches only those on the same side of a partition.
    pub side: u8,
    /// It has no route to those at the other end of a broken link, if it is at one.
    pub end: Option<bool>,
    /// The longest chain of messages that has led to it.
    pub hops: u32,
    up_free: Duration,
    down_free: Duration,
}

impl Line {
    pub fn new(round_trip: Duration, mbit_s: u64) -> Self {
        Self { delay: round_trip / 4, kbit_s: 1000 * mbit_s, ..Self::default() }
    }

    pub fn round_trip(&self) -> Duration {
        4 * self.delay
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos(bytes as u64 * 8_000_000 / self.kbit_s)
    }
}

/// All that has arrived anywhere.
#[derive(Default)]
pub struct Meter {
    pub bytes: u64,
    /// Where all chains of messages were last made to start.
    pub hops_before: u32,
    /// Whether each segment is printed.
    pub prints: bool,
    trace: DefaultHasher,
}

impl Meter {
    /// Two runs have the same only if the same bytes arrived at the same machines at the same times.
    pub fn trace(&self) -> u64 {
        self.trace.finish()
    }

    fn count(&mut self, from: usize, to: usize, bytes: &[u8]) {
        self.bytes += bytes.len() as u64;
        (now(), from, to, bytes).hash(&mut self.trace);
        if self.prints {
            eprintln!("{:.6} {from} -> {to}: {} bytes, trace {:016x}", now().as_secs_f64(), bytes.len(), self.trace());
        }
    }
}

/// Has chains of messages count from now, by making every machine's longer than any that is on its way.
pub fn forget_hops(kernel: &mut Kernel) {
    kernel.meter.hops_before = 1 + kernel.machines.iter().map(|machine| machine.line.hops).max().unwrap_or(0);
    kernel.machines.iter_mut().for_each(|machine| machine.line.hops = kernel.meter.hops_before);
}

pub fn address(machine: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + machine as u32), 7000).into()
}

fn machine_at(address: SocketAddr) -> Option<usize> {
    let IpAddr::V4(ip) = address.ip() else { return None };
    let machine = ip.to_bits().checked_sub(FIRST_ADDRESS.to_bits())? as usize;
    kernel::with(|kernel| machine < kernel.machines.len()).then_some(machine)
}

pub fn bind() -> Arrivals {
    let (port, arrivals) = mpsc::unbounded_channel();
    kernel::with(|kernel| {
        let me = kernel.me();
        kernel.machines[me].port = Some(port);
    });
    arrivals
}

/// Takes a round trip for TCP and one for TLS. It tries for as long as nothing comes back.
pub async fn connect(key: PublicKey, to: SocketAddr) -> Result<Box<dyn Socket>, CallError> {
    let peer = machine_at(to).ok_or(CallError::Unreachable(ErrorKind::HostUnreachable))?;
    let me = kernel::with(|kernel| kernel.me());
    let round_trip = kernel::with(|kernel| 2 * delay(kernel, me, peer));
    for _ in ["TCP", "TLS"] {
        kernel::sleep_until(now() + round_trip).await;
        while !kernel::with(|kernel| reaches(kernel, me, peer)) {
            kernel::sleep_until(now() + 2 * RETRANSMISSION).await;
        }
        if kernel::with(|kernel| kernel.machines[peer].port.is_none()) {
            return Err(CallError::Unreachable(ErrorKind::ConnectionRefused));
        }
    }
    let (there, back, port) = kernel::with(|kernel| {
        kernel.wake(peer);
        (Pipe::new(kernel, me, peer), Pipe::new(kernel, peer, me), kernel.machines[peer].port.clone())
    });
    let theirs = Box::new(Stream { outgoing: back.clone(), incoming: there.clone() });
    port.into_iter()
        .zip([theirs])
        .for_each(|(port, theirs)| _ = port.send((Peer { key, address: address(me) }, theirs)));
    Ok(Box::new(Stream { outgoing: there, incoming: back }))
}

fn delay(kernel: &Kernel, from: usize, to: usize) -> Duration {
    kernel.machines[from].line.delay + kernel.machines[to].line.delay
}

fn reaches(kernel: &Kernel, from: usize, to: usize) -> bool {
    let (from, to) = (&kernel.machines[from], &kernel.machines[to]);
    let is_broken = from.line.end.zip(to.line.end).is_some_and(|(one, other)| one != other);
    from.has_power && to.has_power && from.line.side == to.line.side && !is_broken
}

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    from: usize,
    to: usize,
    /// The most that may be on its way: enough to keep the slower line busy.
    window: usize,
    unsent: BytesMut,
    is_sending: bool,
    /// Segments on their way, each with its hops.
    flight: VecDeque<(Bytes, u32)>,
    flying: usize,
    unread: BytesMut,
    stalled_since: Option<Duration>,
    /// The writer has let go, and the reader is yet to hear of it.
    is_closing: bool,
    /// The reader finds the end after what is unread, and the writer an error.
    has_ended: bool,
    is_unheeded: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

#[derive(Clone)]
struct Handle(Arc<Mutex<Pipe>>);

impl Pipe {
    #[expect(clippy::new_ret_no_self, reason = "a pipe is only ever shared")]
    fn new(kernel: &Kernel, from: usize, to: usize) -> Handle {
        let kbit_s = kernel.machines[from].line.kbit_s.min(kernel.machines[to].line.kbit_s);
        let window = 4 * SEGMENT + (delay(kernel, from, to).as_micros() as u64 * kbit_s / 8000) as usize;
        Handle(Arc::new(Mutex::new(Self { from, to, window, ..Self::default() })))
    }

    fn wake_reader(&mut self, kernel: &mut Kernel) {
        self.reader.take().map(Waker::wake).inspect(|()| kernel.wake(self.to));
    }

    fn wake_writer(&mut self, kernel: &mut Kernel) {
        self.writer.take().map(Waker::wake).inspect(|()| kernel.wake(self.from));
    }

    fn end(&mut self, kernel: &mut Kernel) {
        self.has_ended = true;
        self.wake_reader(kernel);
        self.wake_writer(kernel);
    }
}

impl Handle {
    fn at(&self, kernel: &mut Kernel, time: Duration, step: fn(&Self, &mut Kernel, &mut Pipe)) {
        let handle = self.clone();
        kernel.at(time, move || kernel::with(|kernel| step(&handle, kernel, &mut lock(&handle.0))));
    }

    /// Queues the next segment on the sender's line. Each connection has one there at most, so they take turns. An empty one
    /// is the last.
    fn send(&self, kernel: &mut Kernel, pipe: &mut Pipe) {
        let has_room = pipe.flying < pipe.window && pipe.unread.len() < BUFFER;
        let is_last = pipe.unsent.is_empty();
        if pipe.is_sending || pipe.has_ended || !has_room || (is_last && !std::mem::take(&mut pipe.is_closing)) {
            return;
        }
        let (segment, line) =
            (pipe.unsent.split_to(SEGMENT.min(pipe.unsent.len())), &mut kernel.machines[pipe.from].line);
        line.up_free = line.up_free.max(now()) + line.time_for(segment.len());
        (pipe.is_sending, pipe.flying) = (true, pipe.flying + segment.len());
        pipe.flight.push_back((segment.freeze(), line.hops + 1));
        let departure = line.up_free;
        self.at(kernel, departure, Self::depart);
    }

    fn depart(&self, kernel: &mut Kernel, pipe: &mut Pipe) {
        pipe.is_sending = false;
        self.at(kernel, now() + delay(kernel, pipe.from, pipe.to), Self::reach);
        self.send(kernel, pipe);
        pipe.wake_writer(kernel);
    }

    /// The oldest segment comes to the receiver's line, and is sent again until it can pass.
    fn reach(&self, kernel: &mut Kernel, pipe: &mut Pipe) {
        if pipe.has_ended {
            return;
        } else if !reaches(kernel, pipe.from, pipe.to) {
            return match now() < *pipe.stalled_since.get_or_insert(now()) + SILENCE {
                true => self.at(kernel, now() + RETRANSMISSION, Self::reach),
                false => pipe.end(kernel),
            };
        }
        let (segment, hops) = pipe.flight.pop_front().expect("each segment has one event");
        let (handle, line) = (self.clone(), &mut kernel.machines[pipe.to].line);
        line.down_free = line.down_free.max(now()) + line.time_for(segment.len());
        pipe.stalled_since = None;
        let arrival = line.down_free;
        kernel.at(arrival, move || kernel::with(|kernel| handle.arrive(kernel, &segment, hops)));
    }

    fn arrive(&self, kernel: &mut Kernel, segment: &[u8], hops: u32) {
        let pipe = &mut *lock(&self.0);
        if segment.is_empty() || pipe.is_unheeded || pipe.has_ended {
            return pipe.end(kernel);
        }
        kernel.meter.count(pipe.from, pipe.to, segment);
        let receiver = &mut kernel.machines[pipe.to];
        receiver.line.hops = receiver.line.hops.max(hops);
        receiver.undigested = receiver.undigested.saturating_add(segment.len() as u32);
        pipe.flying -= segment.len();
        pipe.unread.extend_from_slice(segment);
        pipe.wake_reader(kernel);
        self.send(kernel, pipe);
    }
}

struct Stream {
    outgoing: Handle,
    incoming: Handle,
}

impl Socket for Stream {}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let pipe = &mut *lock(&self.incoming.0);
        if pipe.unread.is_empty() && !pipe.has_ended {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let length = buffer.remaining().min(pipe.unread.len());
        buffer.put_slice(&pipe.unread[..length]);
        pipe.unread.advance(length);
        kernel::with(|kernel| self.incoming.send(kernel, pipe));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let pipe = &mut *lock(&self.outgoing.0);
        if pipe.has_ended || !kernel::with(|kernel| kernel.machines[pipe.from].has_power) {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        } else if pipe.unsent.len() >= UNSENT {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        pipe.unsent.extend_from_slice(bytes);
        kernel::with(|kernel| self.outgoing.send(kernel, pipe));
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let (outgoing, incoming) = (&mut *lock(&self.outgoing.0), &mut *lock(&self.incoming.0));
        (outgoing.writer, incoming.reader, incoming.is_unheeded) = (None, None, true);
        incoming.unread.clear();
        kernel::with(|kernel| {
            if kernel.machines[outgoing.from].has_power {
                outgoing.is_closing = true;
                self.outgoing.send(kernel, outgoing);
            } else {
                outgoing.unsent.clear();
            }
            // Only this tells the peer, if the last segment cannot.
            self.outgoing.at(kernel, now() + SILENCE, |_, kernel, pipe| pipe.end(kernel));
        });
    }
}
