//! A dealing from outside the committee: a driver's rows. It passes through gateways, which are not trusted.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_sharing::dealing::{self, Commitment, Dealing, ParcelError};
use ledgerline_sharing::{Digest, Fp, Prg, Shares};

use crate::{Committee, EpochSecret, PublicKey, Signature, SigningKey};

/// The public part of a driver's dealing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    /// The driver's pseudonym.
    pub driver: PublicKey,
    /// The hash of whatever else is public about the upload: its sequence number, logbooks and padded lengths.
    pub manifest: Digest,
    /// The dealing's commitment.
    pub commitment: Commitment,
    /// The driver's signature on all of that, and on the network and the committee.
    pub signature: Signature,
}

/// Why a member does not take an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UploadError {
    /// It was not signed by its driver, or was meant for another network or committee.
    #[error("the upload is not signed by its driver for this committee")]
    Forged,
    /// It shares another number of elements than its manifest says, shares them among another number of seats, or gives a
    /// seed to a seat that is due its shares.
    #[error("the upload's commitment does not fit its manifest")]
    Misshapen,
    /// The parcel cannot be used.
    #[error(transparent)]
    Parcel(#[from] ParcelError),
}

impl Upload {
    /// Deals `values` to a committee. Returns each seat's parcel, encrypted to it; one with a degenerate key gets none.
    pub fn deal(
        network: &Digest,
        committee: &Committee,
        key: &SigningKey,
        manifest: Digest,
        values: &[Fp],
        coins: &mut Prg,
    ) -> (Self, Vec<Bytes>) {
        let context = Self::context(network, committee, &key.public(), &manifest);
        let Dealing { commitment, parcels } =
            Dealing::new(&context, committee.n(), Self::seeded_after(committee, &manifest), values, coins);
        let encrypt = |seat: usize| {
            let label = dealing::label(&context, seat);
            committee.members[seat].epoch_key.encrypt(&label, &parcels[seat], &coins.seed()).unwrap_or_default().into()
        };
        (Self::sign(network, committee, key, manifest, commitment), (0..committee.n()).map(encrypt).collect())
    }

    /// The t seats after this one get seeds. Were that the driver's choice, it could give every member a seed, and have
    /// the committee hold and test what it never had to send.
    pub fn seeded_after(committee: &Committee, manifest: &Digest) -> usize {
        usize::from(manifest.0[0]) % committee.n()
    }

    /// Signs a commitment.
    pub fn sign(
        network: &Digest,
        committee: &Committee,
        key: &SigningKey,
        manifest: Digest,
        commitment: Commitment,
    ) -> Self {
        let unsigned = Self { driver: key.public(), manifest, commitment, signature: Signature([0; 64]) };
        Self { signature: key.sign(&unsigned.name(network, committee)), ..unsigned }
    }

    /// The context of an upload's parcels.
    pub fn context(network: &Digest, committee: &Committee, driver: &PublicKey, manifest: &Digest) -> Digest {
        Digest::of("dealing of an upload", &(network, committee, driver, manifest))
    }

    /// The name of the sharing, which is also what the driver signs.
    pub fn name(&self, network: &Digest, committee: &Committee) -> Digest {
        Digest::of("upload", &(Self::context(network, committee, &self.driver, &self.manifest), &self.commitment))
    }

    /// Checks the upload, which must have `len` elements, and opens the parcel of `seat`.
    pub fn unpack(
        &self,
        network: &Digest,
        committee: &Committee,
        len: usize,
        seat: usize,
        secret: &EpochSecret,
        ciphertext: &[u8],
    ) -> Result<Shares, UploadError> {
        if !self.driver.signed(&self.name(network, committee), &self.signature) {
            return Err(UploadError::Forged);
        }
        if !self.commitment.fits(committee.n(), len) {
            return Err(UploadError::Misshapen);
        }
        let context = Self::context(network, committee, &self.driver, &self.manifest);
        let parcel = secret.decrypt(&dealing::label(&context, seat), ciphertext).ok_or(ParcelError::Foreign)?;
        let after = Self::seeded_after(committee, &self.manifest);
        let is_seeded = (1..=committee.t()).any(|step| (after + step) % committee.n() == seat);
        if !is_seeded && parcel.len() < len * size_of::<Fp>() {
            return Err(UploadError::Misshapen);
        }
        Ok(self.commitment.unpack(&context, seat, &parcel)?)
    }
}
