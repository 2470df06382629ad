//! A member's share of the group's secret, and the file that keeps it.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use commonware_codec::{Copying, Decode, Encode, EncodeFixed};
use commonware_consensus::simplex::scheme::bls12381_threshold::vrf;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::Output;
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::sharing::ModeVersion;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use ledgerline_sharing::Digest;
use zeroize::Zeroizing;

use crate::config::{Peer, Seats};
use crate::{Error, GroupKey};

/// Each network has a group key of its own, so votes need no more than this to tell networks apart.
pub const VOTE_NAMESPACE: &[u8] = b"ledgerline council vote";

const FILE: &str = "share";

pub type Scheme = vrf::Scheme<Peer, MinSig>;

/// The public result of founding: who holds shares, and the polynomial that checks them. A resharing starts from it.
pub type Outcome = Output<MinSig, Peer>;

pub fn group_key(outcome: &Outcome) -> GroupKey {
    GroupKey(outcome.public().public().encode_fixed())
}

pub fn decode_outcome(bytes: &[u8], seats: &Seats) -> Option<Outcome> {
    Outcome::decode_cfg(Copying(bytes), &(seats.count(), ModeVersion::v0())).ok()
}

#[derive(Clone)]
pub struct Keys {
    pub outcome: Outcome,
    pub share: Share,
}

impl Keys {
    /// What signs this member's votes, unless the share is off the polynomial.
    pub fn scheme(&self) -> Option<Scheme> {
        let Self { outcome, share } = self.clone();
        Scheme::signer(VOTE_NAMESPACE, outcome.players().clone(), outcome.public().clone(), share)
    }

    /// Reads the keys in `folder`. A damaged file counts as none, since the other members can make up for it.
    pub fn load(folder: &Path, seats: &Seats) -> Result<Option<Self>, Error> {
        let file = match fs::read(folder.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => Zeroizing::new(other?),
        };
        let Some((_, body)) = file.split_first_chunk().filter(|(sum, body)| **sum == checksum(body)) else {
            return Ok(None);
        };
        match <(Outcome, Share)>::decode_cfg(Copying(body), &((seats.count(), ModeVersion::v0()), ())) {
            Ok((outcome, share)) if outcome.players() == seats.all() && share.index == seats.mine => {
                Ok(Some(Self { outcome, share }))
            }
            _ => Err(Error::OtherCouncil),
        }
    }

    /// Writes the keys durably, whole or not at all, for their owner's eyes only.
    pub fn save(&self, folder: &Path) -> io::Result<()> {
        let body = Zeroizing::new(Vec::from((self.outcome.clone(), self.share.clone()).encode()));
        let draft = folder.join(FILE).with_extension("new");
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&checksum(&body))?;
        file.write_all(&body)?;
        file.sync_all()?;
        fs::rename(draft, folder.join(FILE))?;
        File::open(folder)?.sync_all()
    }
}

fn checksum(body: &[u8]) -> [u8; 32] {
    Digest::of("council share file", body).0
}
