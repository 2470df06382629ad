//! Messages in which names stand for the bytes that the receiver has already, or can [fetch](crate::pieces) at its own pace.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::Digest;

/// The longest piece. A vote waits behind about one for each of its sender's links.
pub const PIECE_BYTES: usize = 8 << 10;
/// What it takes to name a piece in an outline, with the length that comes before an entry.
pub const NAME_BYTES: usize = 42;

/// Names an entry or a piece. A short entry is its own only piece.
pub fn name(bytes: &[u8]) -> Digest {
    Digest::of("council entry", bytes)
}

/// Stands for some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub name: Digest,
    length: u16,
}

impl Piece {
    /// Of at most [`PIECE_BYTES`].
    pub fn of(bytes: &[u8]) -> Self {
        Self { name: name(bytes), length: bytes.len() as u16 }
    }

    pub fn length(&self) -> usize {
        self.length.into()
    }
}

/// The pieces of some bytes, in order.
pub fn cut(bytes: &Bytes) -> impl Iterator<Item = (Piece, Bytes)> {
    bytes.chunks(PIECE_BYTES).map(|chunk| (Piece::of(chunk), bytes.slice_ref(chunk)))
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Part {
    Carried(Vec<u8>),
    Named(Piece),
}

/// A message, as the parts that make it up.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Outline(Vec<Part>);

impl Outline {
    pub fn carry(&mut self, bytes: &[u8]) {
        match self.0.last_mut() {
            Some(Part::Carried(last)) => last.extend(bytes),
            _ => self.0.push(Part::Carried(bytes.into())),
        }
    }

    pub fn name(&mut self, piece: Piece) {
        self.0.push(Part::Named(piece));
    }

    /// As much of the message as comes before its first piece.
    pub fn beginning(&self) -> &[u8] {
        if let Some(Part::Carried(bytes)) = self.0.first() { bytes } else { &[] }
    }

    /// Of the whole message.
    pub fn length(&self) -> usize {
        let length = |part: &Part| match part {
            Part::Carried(bytes) => bytes.len(),
            Part::Named(piece) => piece.length(),
        };
        self.0.iter().map(length).sum()
    }

    pub fn pieces(&self) -> Vec<Piece> {
        self.0.iter().filter_map(|part| if let Part::Named(piece) = part { Some(*piece) } else { None }).collect()
    }

    /// The whole message, given the bytes of its [pieces](Self::pieces).
    pub fn fill_in(self, pieces: Vec<Bytes>) -> Vec<u8> {
        let (mut message, mut pieces) = (Vec::with_capacity(self.length()), pieces.into_iter());
        for part in self.0 {
            match part {
                Part::Carried(bytes) => message.extend(bytes),
                Part::Named(_) => message.extend_from_slice(&pieces.next().unwrap_or_default()),
            }
        }
        message
    }
}
