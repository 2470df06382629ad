//! Puts frames together from their chunks, in memory that grows only as their bytes arrive.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::Class;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, timeout};

use crate::Standing;
use crate::frame::{Ack, ChunkHeader, Header, Kind, LONGEST_CHUNK, Lane, SHORTEST_CHUNK};
use crate::lag::{Gauge, Quickest};
use crate::outbox::{Outbox, Outgoing};
use crate::party::Party;
use crate::quota::Claim;
use crate::shared::Shared;

/// The room that a header alone earns. After that, a frame's buffer doubles each time that it is full.
const FIRST_ROOM: usize = 4 << 10;
/// A node's frame of up to this length gets all its room at once. Most of a job's are such, and growing them copied each twice.
const ROOM_OF_A_NODE: usize = 512 << 10;
/// A frame may take as long as each of its chunks may, or as this many. Other lanes must not have it hold memory for ever.
const STALLS_PER_FRAME: u32 = 20;
/// The bytes that may wait for a peer, beyond which it is told of no lag.
const NOTICES: usize = 4 << 10;
/// Short frames are acknowledged together, once they come to so many bytes or are so late.
const WORTH_AN_ACK: (u64, Duration) = (8 << 10, Duration::from_millis(80));

/// A frame's bytes, which keep their memory claimed.
pub(crate) struct Body {
    bytes: Vec<u8>,
    memory: Claim,
}

impl Body {
    /// The bytes, still counted against their sender.
    pub fn charged(self) -> Bytes {
        Bytes::from_owner(self)
    }

    /// The bytes, no longer counted.
    pub fn released(self) -> Bytes {
        self.bytes.into()
    }
}

impl AsRef<[u8]> for Body {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Why a frame was read and not kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shed {
    TooLarge { limit: usize },
    NoMemory,
    Cancelled,
}

/// A frame, whole or in the making.
pub(crate) struct Incoming {
    pub header: Header,
    pub body: Result<Body, Shed>,
    pub standing: Standing,
    missing: usize,
    began: Instant,
    /// How long it had been on its way by then.
    waited: Duration,
}

pub(crate) struct Reader<'a, R> {
    stream: R,
    peer: Party,
    shared: &'a Shared,
    unfinished: BTreeMap<Lane, Incoming>,
    quickest: Quickest,
    gauges: [Gauge; Class::ALL.len()],
    unacknowledged: u64,
    /// The way back.
    back: &'a Outbox,
    /// Whether this end accepted the link. The other tells of nothing but bulk.
    has_accepted: bool,
}

impl<'a, R: AsyncRead + Unpin> Reader<'a, R> {
    pub fn new(stream: R, peer: Party, shared: &'a Shared, back: &'a Outbox) -> Self {
        let (unfinished, quickest) = Default::default();
        let gauges = [Gauge::new(Instant::now()); _];
        Self { stream, peer, shared, unfinished, quickest, gauges, unacknowledged: 0, back, has_accepted: false }
    }

    /// Tells the peer how all its frames arrive.
    pub fn telling(self) -> Self {
        Self { has_accepted: true, ..self }
    }

    /// Reads one chunk, and returns its frame if that is now whole. The link is unusable if this is dropped half way.
    pub async fn chunk(&mut self, standing: impl FnOnce() -> Standing) -> io::Result<Option<Incoming>> {
        let config = &self.shared.config;
        let mut chunk = [0; ChunkHeader::SIZE];
        self.stream.read_exact(&mut chunk).await?;
        let chunk = ChunkHeader::decode(&chunk).ok_or(io::ErrorKind::InvalidData)?;
        let (header, length, now) = (chunk.frame, usize::from(chunk.length), Instant::now());
        let allowed = |it: &Incoming| config.stall * STALLS_PER_FRAME.max(it.header.length / LONGEST_CHUNK as u32);
        if self.unfinished.values().any(|frame| now - frame.began > allowed(frame)) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let delay = self.quickest.delay(chunk.stamp, now);
        let mut frame = match self.unfinished.remove(&header.lane()) {
            Some(frame) if frame.header == header => frame,
            Some(_) => return Err(io::ErrorKind::InvalidData.into()),
            None => self.begin(chunk, delay, standing()),
        };
        if !(frame.missing.min(SHORTEST_CHUNK)..=frame.missing).contains(&length) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        timeout(config.stall + config.patience, self.fill(&mut frame, length)).await??;
        self.shared.received.fetch_add((ChunkHeader::SIZE + length) as u64, Relaxed);
        frame.missing -= length;
        // What is written can no longer be overtaken, so the most urgent class would have taken as long.
        self.measure(Class::Control, frame.standing, delay, Duration::ZERO);
        if frame.standing == Standing::Node {
            self.shared.host.heard(&self.peer.key);
        }
        self.acknowledge(chunk, delay + now.elapsed(), &frame);
        if frame.missing == 0 {
            return Ok(Some(frame));
        }
        self.unfinished.insert(header.lane(), frame);
        Ok(None)
    }

    fn acknowledge(&mut self, chunk: ChunkHeader, delay: Duration, frame: &Incoming) {
        self.unacknowledged += ChunkHeader::SIZE as u64 + u64::from(chunk.length);
        let ack = Ack { bytes: self.unacknowledged, stamp: chunk.stamp, delay };
        let is_late = delay >= WORTH_AN_ACK.1 && ack.bytes >= WORTH_AN_ACK.0 / 32;
        let is_due = self.has_accepted && (frame.missing > 0 || ack.bytes >= WORTH_AN_ACK.0 || is_late);
        // The sender of bulk waits for it, and may be a node that this one has yet to hear of, or that a forwarder makes look local.
        if frame.header.lane().is_bulk() || (is_due && frame.standing == Standing::Node && !self.peer.is_local()) {
            self.back.acknowledge(ack);
            self.unacknowledged = 0;
        }
    }

    /// Sheds the request of `call`, if its cancellation has overtaken it.
    pub fn cancel(&mut self, call: u64) {
        for frame in self.unfinished.values_mut() {
            if (frame.header.kind, frame.header.call) == (Kind::Request, call) {
                frame.body = Err(Shed::Cancelled);
            }
        }
    }

    fn begin(&mut self, chunk: ChunkHeader, delay: Duration, standing: Standing) -> Incoming {
        let header = chunk.frame;
        let limits = self.shared.config.limits(standing);
        let missing = header.length as usize;
        let body = if missing > limits.frame {
            Err(Shed::TooLarge { limit: limits.frame })
        } else {
            Ok(Body { bytes: Vec::new(), memory: self.shared.incoming.claim(self.peer, standing, limits.memory) })
        };
        let queued = if header.kind == Kind::Message { Duration::from_micros(header.call) } else { chunk.stamp };
        let waited = chunk.stamp.saturating_sub(queued) + delay;
        Incoming { header, body, standing, missing, began: Instant::now(), waited }
    }

    /// Reads `length` bytes into the frame, or past it if it is shed.
    async fn fill(&mut self, frame: &mut Incoming, length: usize) -> io::Result<()> {
        let mut left = length as u64;
        while left > 0 {
            let mut chunk = (&mut self.stream).take(left);
            let read = match &mut frame.body {
                Ok(Body { bytes, memory }) if bytes.len() == bytes.capacity() => {
                    let whole = frame.header.length as usize;
                    let is_modest = frame.standing == Standing::Node && whole <= ROOM_OF_A_NODE;
                    let more = if is_modest { whole } else { bytes.len().max(FIRST_ROOM).min(whole - bytes.len()) };
                    if memory.grow(more, self.shared.config.patience).await {
                        bytes.reserve_exact(more);
                    } else {
                        frame.body = Err(Shed::NoMemory);
                    }
                    continue;
                }
                Ok(body) => chunk.read_buf(&mut body.bytes).await? as u64,
                Err(_) => tokio::io::copy(&mut chunk, &mut tokio::io::sink()).await?,
            };
            if read == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            left -= read;
            let (missing, taken) = (frame.missing - length + left as usize, frame.began.elapsed());
            let rest = taken.mul_f64(missing as f64 / (frame.header.length as usize - missing) as f64);
            self.measure(frame.header.class, frame.standing, frame.waited + taken, rest);
        }
        Ok(())
    }

    fn measure(&mut self, class: Class, standing: Standing, took: Duration, rest: Duration) {
        if class == Class::Filler {
            return;
        }
        let Some(lag) = self.gauges[class as usize].note(took, rest, Instant::now()) else { return };
        // Anybody can make keys, and only a node's lag is of use.
        if standing == Standing::Node {
            self.shared.lags.note(self.peer.key, class, lag);
        }
        if self.has_accepted {
            self.back.offer(Outgoing::new(Kind::Lag, lag.as_micros() as u64, Bytes::new()).of_class(class), NOTICES);
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::SigningKey;
    use ledgerline_sharing::{Prg, Seed};

    use super::*;
    use crate::Endpoint;

    const CHUNK: usize = 32 << 10;

    fn endpoint() -> Endpoint {
        Endpoint::client(&SigningKey::new(&Seed([0; 32])))
    }

    fn party(endpoint: &Endpoint) -> Party {
        Party { key: endpoint.key(), address: [127, 0, 0, 1].into() }
    }

    fn first_chunk(kind: Kind, call: u64, length: usize) -> Vec<u8> {
        let mut wire = Vec::new();
        let frame = Header { kind, class: Class::Control, call, length: length as u32 };
        ChunkHeader { frame, length: length.min(CHUNK) as u16, stamp: Duration::ZERO }.encode(&mut wire);
        wire.resize(ChunkHeader::SIZE + length.min(CHUNK), 7);
        wire
    }

    #[tokio::test]
    async fn memory_follows_the_bytes_that_came_and_not_the_length_claimed() {
        let (endpoint, wire) = (endpoint(), first_chunk(Kind::Message, 0, 64 << 20));
        let back = Outbox::default();
        let mut reader = Reader::new(wire.as_slice(), party(&endpoint), &endpoint.shared, &back);
        assert!(reader.chunk(|| Standing::Node).await.unwrap().is_none());
        assert_eq!(reader.unfinished.pop_first().unwrap().1.body.unwrap().bytes.capacity(), CHUNK);
    }

    #[tokio::test]
    async fn a_second_frame_in_a_busy_lane_ends_the_link() {
        let (endpoint, wire) = (endpoint(), [1, 2].map(|call| first_chunk(Kind::Request, call, 2 * CHUNK)).concat());
        let back = Outbox::default();
        let mut reader = Reader::new(wire.as_slice(), party(&endpoint), &endpoint.shared, &back);
        assert!(reader.chunk(|| Standing::Node).await.is_ok());
        assert!(reader.chunk(|| Standing::Node).await.is_err_and(|error| error.kind() == io::ErrorKind::InvalidData));
    }

    #[tokio::test]
    async fn a_request_overtaken_by_its_cancellation_is_shed() {
        let (endpoint, wire) = (endpoint(), first_chunk(Kind::Request, 1, 2 * CHUNK).repeat(2));
        let back = Outbox::default();
        let mut reader = Reader::new(wire.as_slice(), party(&endpoint), &endpoint.shared, &back);
        reader.chunk(|| Standing::Node).await.unwrap();
        reader.cancel(1);
        assert_eq!(reader.chunk(|| Standing::Node).await.unwrap().unwrap().body.err(), Some(Shed::Cancelled));
    }

    #[tokio::test]
    async fn mangled_streams_give_frames_of_their_stated_length_or_an_error() {
        let (endpoint, mut coins) = (endpoint(), Prg::new(&Seed([1; 32])));
        let whole = [0, 3, 20, 1, 9].map(|length| first_chunk(Kind::Request, 1, length)).concat();
        for _ in 0..20_000 {
            let mut wire = whole.clone();
            wire[coins.below(whole.len() as u64) as usize] = coins.bytes::<1>()[0];
            let back = Outbox::default();
            let mut reader = Reader::new(wire.as_slice(), party(&endpoint), &endpoint.shared, &back);
            while let Ok(frame) = reader.chunk(|| Standing::Stranger).await {
                if let Some(Incoming { header, body: Ok(body), .. }) = frame {
                    assert_eq!(body.bytes.len(), header.length as usize);
                }
            }
        }
    }
}
