//! Messages that no honest worker would make.

use bytes::Bytes;
use ledgerline_committee::message::Envelope;
use ledgerline_committee::note::Note;
use ledgerline_committee::{Keys, Place};
use ledgerline_sharing::dealing::{self, Dealing};
use ledgerline_sharing::polynomial::{Point, Polynomial};
use ledgerline_sharing::{Ext, Field, Fp, Prg, Seed};

/// Where a parcel's kind is, after its label and salt.
const KIND: usize = 64;

/// A dealing of random values for the same step as `note`, signed by `keys`.
pub fn redeal(note: &Note, keys: &Keys, coins: &mut Prg) -> Option<(Note, Vec<Bytes>)> {
    let old = note.commitment()?;
    let values = coins.elements(old.len as usize);
    let Dealing { commitment, parcels } = Dealing::new(&note.header().context(), old.hashes.len(), 0, &values, coins);
    Some((Note::new(*note.header(), borsh::to_vec(&commitment).ok()?.into(), keys), parcels))
}

/// Alters one member's parcel, and commits to the result so that every other member's check still passes.
pub fn spoil_parcel(note: &Note, parcels: &mut [Bytes], victim: Place, keys: &Keys) -> Option<Note> {
    let mut commitment = note.commitment()?;
    let mut spoilt = parcels[victim].to_vec();
    spoilt[KIND + 1] ^= 1;
    commitment.hashes[victim] = dealing::hash(&spoilt);
    parcels[victim] = spoilt.into();

    let (fingerprint, len) = (commitment.fingerprint(), commitment.len as usize);
    let check = |seat: usize| {
        let shares = match parcels[seat][KIND..].split_first()? {
            (0, seed) => Prg::new(&Seed(seed.try_into().ok()?)).elements(len + 2),
            (_, shares) => Fp::from_bytes(shares)?,
        };
        Some((Point::seat(seat), fingerprint.of(&shares[..len]) + Ext::from_pairs(&shares[len..])[0]))
    };
    let others = (0..parcels.len()).filter(|&seat| seat != victim).take(commitment.check.len());
    let coefficients = commitment.check.len();
    commitment.check = Polynomial::through(&others.map(check).collect::<Option<Vec<_>>>()?).coefficients().to_vec();
    commitment.check.resize(coefficients, Ext::ZERO);
    Some(Note::new(*note.header(), borsh::to_vec(&commitment).ok()?.into(), keys))
}

/// Commits to another parcel for one seat of a scattering, with these bytes after its label.
pub fn repledge(note: &Note, seat: Place, bytes: &[u8], keys: &Keys) -> Option<(Note, Bytes)> {
    let (mut commitment, parcel) =
        (note.commitment()?, [&dealing::label(&note.header().context(), seat).0, bytes].concat());
    commitment.hashes[seat] = dealing::hash(&parcel);
    Some((Note::new(*note.header(), borsh::to_vec(&commitment).ok()?.into(), keys), parcel.into()))
}

/// A copy of a message with a few bytes changed, if it still decodes.
pub fn babble(envelope: &Envelope, coins: &mut Prg) -> Option<Envelope> {
    let mut bytes = envelope.encode().to_vec();
    for _ in 0..coins.below(3) {
        // Most of the structure is near the start.
        let reach = if coins.below(2) == 0 { bytes.len().min(200) } else { bytes.len() };
        bytes[coins.below(reach as u64) as usize] = [0, 1, 2, 255, coins.below(256) as u8][coins.below(5) as usize];
    }
    Envelope::decode(&bytes)
}
