//! Puts frames together from their chunks, in memory that grows only as their bytes arrive.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, timeout};

use crate::Standing;
use crate::frame::{CHUNK, Header, Kind, LANES};
use crate::lag::Gauge;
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
/// The bytes that may wait for a peer, beyond which it is not told of its lag.
const NOTICES: usize = 1 << 10;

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
    unfinished: [Option<Incoming>; LANES],
    gauge: Gauge,
    /// The way back, on a link that this end accepted.
    back: Option<&'a Outbox>,
}

impl<'a, R: AsyncRead + Unpin> Reader<'a, R> {
    pub fn new(stream: R, peer: Party, shared: &'a Shared) -> Self {
        Self { stream, peer, shared, unfinished: Default::default(), gauge: Gauge::new(Instant::now()), back: None }
    }

    /// Tells the peer when its frames lag.
    pub fn telling(self, back: &'a Outbox) -> Self {
        Self { back: Some(back), ..self }
    }

    pub fn note_lag(&self, lag: Duration) {
        self.shared.lags.note(self.peer.key, lag);
    }

    /// Reads one chunk, and returns its frame if that is now whole. The link is unusable if this is dropped half way.
    pub async fn chunk(&mut self, standing: impl FnOnce() -> Standing) -> io::Result<Option<Incoming>> {
        let config = &self.shared.config;
        let mut header = [0; Header::SIZE];
        self.stream.read_exact(&mut header).await?;
        let header = Header::decode(&header).ok_or(io::ErrorKind::InvalidData)?;
        let allowed = |frame: &Incoming| config.stall * STALLS_PER_FRAME.max(frame.header.length / CHUNK as u32);
        if self.unfinished.iter().flatten().any(|frame| frame.began.elapsed() > allowed(frame)) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let mut frame = match self.unfinished[header.lane()].take() {
            Some(frame) if frame.header == header => frame,
            Some(_) => return Err(io::ErrorKind::InvalidData.into()),
            None => self.begin(header, standing()),
        };
        let length = frame.missing.min(CHUNK);
        timeout(config.stall + config.patience, self.fill(&mut frame, length)).await??;
        self.shared.received.fetch_add((Header::SIZE + length) as u64, Relaxed);
        frame.missing -= length;
        if frame.missing == 0 {
            return Ok(Some(frame));
        }
        self.unfinished[header.lane()] = Some(frame);
        Ok(None)
    }

    /// Sheds the request of `call`, if its cancellation has overtaken it.
    pub fn cancel(&mut self, call: u64) {
        for frame in self.unfinished.iter_mut().flatten() {
            if (frame.header.kind, frame.header.call) == (Kind::Request, call) {
                frame.body = Err(Shed::Cancelled);
            }
        }
    }

    fn begin(&mut self, header: Header, standing: Standing) -> Incoming {
        let limits = self.shared.config.limits(standing);
        let missing = header.length as usize;
        let body = if missing > limits.frame {
            Err(Shed::TooLarge { limit: limits.frame })
        } else {
            Ok(Body { bytes: Vec::new(), memory: self.shared.incoming.claim(self.peer, standing, limits.memory) })
        };
        let began = Instant::now();
        let waited = if header.kind == Kind::Message { self.gauge.waited(header.call, began) } else { Duration::ZERO };
        Incoming { header, body, standing, missing, began, waited }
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
            self.measure(frame, frame.missing - length + left as usize);
        }
        Ok(())
    }

    fn measure(&mut self, frame: &Incoming, missing: usize) {
        let (now, come) = (Instant::now(), frame.header.length as usize - missing);
        let rest = (now - frame.began).mul_f64(missing as f64 / come as f64);
        let Some(lag) = self.gauge.note(frame.waited + (now - frame.began), rest, now) else { return };
        // Anybody can make keys, and only a node's lag is of use.
        if frame.standing == Standing::Node {
            self.note_lag(lag);
        }
        if let Some(back) = self.back {
            back.offer(Outgoing::new(Kind::Lag, lag.as_millis() as u64, Bytes::new()), NOTICES);
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::SigningKey;
    use ledgerline_sharing::{Prg, Seed};

    use super::*;
    use crate::Endpoint;

    fn endpoint() -> Endpoint {
        Endpoint::client(&SigningKey::new(&Seed([0; 32])))
    }

    fn party(endpoint: &Endpoint) -> Party {
        Party { key: endpoint.key(), address: [127, 0, 0, 1].into() }
    }

    fn first_chunk(kind: Kind, call: u64, length: usize) -> Vec<u8> {
        let mut wire = Vec::new();
        Header { kind, call, length: length as u32 }.encode(&mut wire);
        wire.resize(Header::SIZE + length.min(CHUNK), 7);
        wire
    }

    #[tokio::test]
    async fn memory_follows_the_bytes_that_came_and_not_the_length_claimed() {
        let (endpoint, wire) = (endpoint(), first_chunk(Kind::Message, 0, 64 << 20));
        let mut reader = Reader::new(wire.as_slice(), party(&endpoint), &endpoint.shared);
        assert!(reader.chunk(|| Standing::Node).await.unwrap().is_none());
        assert_eq!(reader.unfinished[2].take().unwrap().body.unwrap().bytes.capacity(), CHUNK);
    }

    #[tokio::test]
    async fn a_second_frame_in_a_busy_lane_ends_the_link() {
        let (endpoint, wire) = (endpoint(), [1, 2].map(|call| first_chunk(Kind::Request, call, 2 * CHUNK)).concat());
        let mut reader = Reader::new(wire.as_slice(), party(&endpoint), &endpoint.shared);
        assert!(reader.chunk(|| Standing::Node).await.is_ok());
        assert!(reader.chunk(|| Standing::Node).await.is_err_and(|error| error.kind() == io::ErrorKind::InvalidData));
    }

    #[tokio::test]
    async fn a_request_overtaken_by_its_cancellation_is_shed() {
        let (endpoint, wire) = (endpoint(), first_chunk(Kind::Request, 1, 2 * CHUNK).repeat(2));
        let mut reader = Reader::new(wire.as_slice(), party(&endpoint), &endpoint.shared);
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
            let mut reader = Reader::new(wire.as_slice(), party(&endpoint), &endpoint.shared);
            while let Ok(frame) = reader.chunk(|| Standing::Stranger).await {
                if let Some(Incoming { header, body: Ok(body), .. }) = frame {
                    assert_eq!(body.bytes.len(), header.length as usize);
                }
            }
        }
    }
}
