//! The wire format.
//!
//! A frame travels as chunks of 64 kB, the last one shorter, each behind the frame's header. Its length puts it in one
//! of three lanes. Frames of one lane go in order and lanes take turns, so a long frame delays a short one by a chunk,
//! and a receiver never has more than three frames unfinished.

use bytes::{Buf, BufMut};

/// The most bytes of a frame that travel together.
pub(crate) const CHUNK: usize = 64 << 10;
pub(crate) const LANES: usize = 3;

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
    /// From the end that accepted a link: frames are arriving, and [late](crate::lag).
    Lag = 6,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: Kind,
    /// The call that the frame belongs to. A message has here when it was queued, and a lag its length, in milliseconds.
    pub call: u64,
    /// The length of the whole frame, as claimed by its sender.
    pub length: u32,
}

impl Header {
    pub const SIZE: usize = 13;

    pub fn lane(&self) -> usize {
        [CHUNK, 16 * CHUNK].iter().filter(|&&bound| self.length as usize > bound).count()
    }

    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u8(self.kind as u8);
        out.put_u64_le(self.call);
        out.put_u32_le(self.length);
    }

    pub fn decode(bytes: &[u8; Self::SIZE]) -> Option<Self> {
        const KINDS: [Kind; 7] =
            [Kind::Message, Kind::Request, Kind::Cancel, Kind::Reply, Kind::Busy, Kind::TooLarge, Kind::Lag];
        let mut bytes = bytes.as_slice();
        let kind = *KINDS.get(usize::from(bytes.get_u8()))?;
        Some(Self { kind, call: bytes.get_u64_le(), length: bytes.get_u32_le() })
    }
}
