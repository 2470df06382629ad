//! The wire format.
//!
//! A frame travels in chunks, each behind the frame's header. Its class and its length put it in a *lane*. Frames of one
//! lane go in order and lanes take turns, so a long frame delays a short one by a chunk, and a receiver never has more
//! frames unfinished than there are lanes.

use std::time::Duration;

use bytes::{Buf, BufMut};
use ledgerline_committee::Class;

/// The most bytes of a frame that travel together.
pub(crate) const LONGEST_CHUNK: usize = u16::MAX as usize;
/// Only a frame's last chunk may be shorter.
pub(crate) const SHORTEST_CHUNK: usize = 1 << 10;
/// The lengths at which one band of frames ends and the next begins.
const BOUNDS: [usize; 3] = [4 << 10, 64 << 10, 1 << 20];
pub(crate) const BANDS: usize = BOUNDS.len() + 1;

/// What a frame means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Message = 0,
    Request = 1,
    /// The caller no longer wants the reply.
    Cancel = 2,
    Reply = 3,
    /// A quota stands in the way of the reply.
    Busy = 4,
    /// The request was too long. The body is the limit, as a little-endian `u64`.
    TooLarge = 5,
    /// From the end that accepted a link: frames of a class are arriving, and [late](crate::lag).
    Lag = 6,
    /// From the same end, and from the other for the bulk of replies. The body is an [`Ack`].
    Ack = 7,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lane {
    pub band: usize,
    pub class: Class,
}

impl Lane {
    /// Whether its frames are the long messages of committees' work, or filler. Every chunk of those is acknowledged.
    pub fn is_bulk(self) -> bool {
        (self.band > 0 && self.class != Class::Control) || self.class == Class::Filler
    }

    /// Whether it is bulk that is less urgent than a job.
    pub fn yields(self) -> bool {
        self.is_bulk() && matches!(self.class, Class::Repair | Class::Background)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: Kind,
    pub class: Class,
    /// The call that the frame belongs to. A message has here when it was queued, and a lag its length, in microseconds.
    pub call: u64,
    /// The length of the whole frame, as claimed by its sender.
    pub length: u32,
}

impl Header {
    pub fn lane(&self) -> Lane {
        Lane { band: BOUNDS.iter().filter(|&&bound| self.length as usize > bound).count(), class: self.class }
    }
}

/// What goes before each chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ChunkHeader {
    pub frame: Header,
    pub length: u16,
    /// When it was written, by its sender's clock.
    pub stamp: Duration,
}

impl ChunkHeader {
    pub const SIZE: usize = 24;

    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u8(self.frame.kind as u8);
        out.put_u8(self.frame.class as u8);
        out.put_u64_le(self.frame.call);
        out.put_u32_le(self.frame.length);
        out.put_u16_le(self.length);
        out.put_u64_le(self.stamp.as_micros() as u64);
    }

    pub fn decode(bytes: &[u8; Self::SIZE]) -> Option<Self> {
        const KINDS: [Kind; 8] =
            [Kind::Message, Kind::Request, Kind::Cancel, Kind::Reply, Kind::Busy, Kind::TooLarge, Kind::Lag, Kind::Ack];
        let mut bytes = bytes.as_slice();
        let kind = *KINDS.get(usize::from(bytes.get_u8()))?;
        let class = *Class::ALL.get(usize::from(bytes.get_u8()))?;
        let frame = Header { kind, class, call: bytes.get_u64_le(), length: bytes.get_u32_le() };
        Some(Self { frame, length: bytes.get_u16_le(), stamp: Duration::from_micros(bytes.get_u64_le()) })
    }
}

/// A receiver's word on what has reached it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ack {
    /// How much has come since its last, with headers.
    pub bytes: u64,
    /// The latest chunk's.
    pub stamp: Duration,
    /// How much longer that chunk took than the quickest.
    pub delay: Duration,
}

impl Ack {
    pub fn encode(&self) -> Vec<u8> {
        [self.bytes, self.stamp.as_micros() as u64, self.delay.as_micros() as u64].map(u64::to_le_bytes).concat()
    }

    pub fn decode(mut body: &[u8]) -> Option<Self> {
        let mut next = || body.try_get_u64_le().ok();
        Some(Self { bytes: next()?, stamp: Duration::from_micros(next()?), delay: Duration::from_micros(next()?) })
    }
}
