//! A different piece for each seat, under one public commitment.
//!
//! It has the form of a [dealing](crate::dealing), so that it travels and is disputed as one. But the pieces lie on no
//! polynomial: the check is zero, and nobody reads it. A piece must carry its own salt, as [packed](crate::packing) ones do.

use bytes::Bytes;

use crate::dealing::{Commitment, Dealing, ParcelError, hash, label};
use crate::{Digest, Ext, Field, Fp, Shares};

impl Dealing {
    /// Gives each seat its piece. `len` is stated in the commitment, and tells a judge how long each piece should be.
    pub fn scatter(context: &Digest, len: usize, pieces: &[&[Fp]]) -> Self {
        let parcels = Vec::from_iter(pieces.iter().enumerate().map(|(seat, piece)| parcel(context, seat, piece)));
        let hashes = parcels.iter().map(|parcel| hash(parcel)).collect();
        let check = vec![Ext::ZERO; (pieces.len() - 1) / 3 + 1];
        let len = len.try_into().expect("a piece has fewer than 2^32 elements");
        Self { commitment: Commitment { len, hashes, check }, parcels }
    }
}

impl Commitment {
    /// Checks the parcel of `seat`, whose piece is due to have `len` elements.
    pub fn piece(&self, context: &Digest, seat: usize, len: usize, parcel: &[u8]) -> Result<Shares, ParcelError> {
        let piece = Fp::from_bytes(self.promised(context, seat, parcel)?).filter(|piece| piece.len() == len);
        piece.map(Shares::from).ok_or(ParcelError::Faulty)
    }

    /// Whether this is the piece that `seat` was promised.
    pub fn promises(&self, context: &Digest, seat: usize, piece: &[Fp]) -> bool {
        self.promised(context, seat, &parcel(context, seat, piece)).is_ok()
    }
}

fn parcel(context: &Digest, seat: usize, piece: &[Fp]) -> Bytes {
    [&label(context, seat).0, Fp::as_bytes(piece)].concat().into()
}
