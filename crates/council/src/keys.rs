//! A member's shares of the council's two keys, and the file that keeps them.
//!
//! The *lasting* key is handed on from term to term, so that a newcomer need know nothing of who sat. Every past quorum could sign with
//! it, so blocks are certified under a key that is made afresh for each *term*. For founders the two are the same.

use std::io;
use std::num::NonZeroU32;
use std::path::Path;

use commonware_codec::{Copying, Decode, Encode, EncodeFixed};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::Output;
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::sharing::ModeVersion;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use ledgerline_committee::PublicKey;
use ledgerline_disk::{Dir, Found};
use ledgerline_sharing::Digest;
use zeroize::Zeroizing;

use crate::config::{Peer, Seats, key_of};
use crate::scheme::{Bare, Scheme};
use crate::{Error, GroupKey, copies};

/// Each network has a group key of its own, so votes need no more than this to tell networks apart.
pub const VOTE_NAMESPACE: &[u8] = b"ledgerline council vote";

const FILE: &str = "share";

/// The public result of founding: who holds shares, and the polynomial that checks them. A resharing starts from it.
pub type Outcome = Output<MinSig, Peer>;

pub fn group_key(outcome: &Outcome) -> GroupKey {
    GroupKey(outcome.public().public().encode_fixed())
}

/// Those of the lasting key and of the term's.
pub fn decode_outcomes(bytes: &[u8], seats: &Seats) -> Option<[Outcome; 2]> {
    let limits = (seats.count(), ModeVersion::v0());
    <(Outcome, Outcome)>::decode_cfg(Copying(bytes), &(limits, limits)).ok().map(Into::into)
}

/// A share of one key.
#[derive(Clone)]
pub struct Keys {
    pub outcome: Outcome,
    pub share: Share,
}

impl Keys {
    /// What signs this member's votes, unless the share is off the polynomial.
    pub fn scheme(&self) -> Option<Scheme> {
        let Self { outcome, share } = self.clone();
        Bare::signer(VOTE_NAMESPACE, outcome.players().clone(), outcome.public().clone(), share).map(Scheme::new)
    }
}

/// All that a member holds for one term.
#[derive(Clone)]
pub struct Keyring {
    pub lasting: Keys,
    pub term: Keys,
}

impl Keyring {
    pub fn of_founder(keys: Keys) -> Self {
        Self { lasting: keys.clone(), term: keys }
    }

    /// Whatever is done for both keys is done in this order.
    pub fn both(&self) -> [&Keys; 2] {
        [&self.lasting, &self.term]
    }

    /// Reads the keys in `folder`. Two damaged copies count as none, since the other members can make up for it.
    pub fn load(folder: &Path, seats: &Seats) -> Result<Option<Self>, Error> {
        if !folder.try_exists()? {
            return Ok(None);
        }
        let Found::Sound(file) = copies::read(&Dir::open(folder)?, FILE, is_sound)? else { return Ok(None) };
        let body = &file[size_of::<Digest>()..];
        let limits = ((seats.count(), ModeVersion::v0()), ());
        let (lasting, term) = Decode::decode_cfg(Copying(body), &(limits, limits)).map_err(|_| Error::OtherCouncil)?;
        let mine = |(outcome, share): (Outcome, Share)| {
            let is_mine = outcome.players() == seats.all() && share.index == seats.mine;
            is_mine.then_some(Keys { outcome, share }).ok_or(Error::OtherCouncil)
        };
        Ok(Some(Self { lasting: mine(lasting)?, term: mine(term)? }))
    }

    /// Writes the keys durably, whole or not at all, for their owner's eyes only.
    pub fn save(&self, folder: &Path) -> io::Result<()> {
        Ok(copies::write(&Dir::open(folder)?, FILE, &self.file())?)
    }

    /// The same, unless both copies have them.
    pub fn mend(&self, folder: &Dir) -> io::Result<()> {
        Ok(copies::mend(folder, FILE, &self.file())?)
    }

    fn file(&self) -> Zeroizing<Vec<u8>> {
        let [lasting, term] = self.both().map(|keys| (keys.outcome.clone(), keys.share.clone()));
        let body = Zeroizing::new(Vec::from((lasting, term).encode()));
        Zeroizing::new([&checksum(&body)[..], &body].concat())
    }
}

fn is_sound(file: &[u8]) -> bool {
    file.split_first_chunk().is_some_and(|(sum, body)| *sum == checksum(body))
}

/// Whose share a term's folder has, if any. This changes nothing there.
pub fn holder(term: &Dir) -> ledgerline_disk::Result<Option<PublicKey>> {
    let decode = |file: &[u8]| {
        let limits = ((NonZeroU32::MAX, ModeVersion::v0()), ());
        let body = Copying(file.get(size_of::<Digest>()..).filter(|_| is_sound(file))?);
        let ((outcome, share), _): ((Outcome, Share), (Outcome, Share)) =
            Decode::decode_cfg(body, &(limits, limits)).ok()?;
        Some(key_of(outcome.players().get(share.index.into())?))
    };
    for name in [FILE, &copies::second(FILE)] {
        if let Some(holder) = term.read(name)?.map(Zeroizing::new).and_then(|file| decode(&file)) {
            return Ok(Some(holder));
        }
    }
    Ok(None)
}

/// Whether a file in a term's folder may have a share.
pub fn is_share(file: &str) -> bool {
    file.starts_with(FILE)
}

/// Erases what a member kept of a term that is over, its share first. The member must have stopped.
pub fn erase(terms: &Dir, term: &str) -> io::Result<()> {
    if let Some(folder) = terms.folder(term)? {
        let mut shares = folder.list()?.into_iter().filter(|entry| is_share(&entry.name));
        shares.try_for_each(|entry| folder.shred(entry.name))?;
    }
    Ok(terms.remove_folder(term)?)
}

/// The keys of a whole council, from a trusted dealer.
pub fn dealt(size: u64) -> Vec<Keys> {
    use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal;
    use commonware_cryptography::bls12381::primitives::sharing::Mode;
    use commonware_cryptography::{Signer, ed25519};
    use commonware_utils::ordered::Set;
    use commonware_utils::{N3f1, sys_rng};

    let members = Set::from_iter_dedup((0..size).map(|seed| ed25519::PrivateKey::from_seed(seed).public_key()));
    let (outcome, shares) = deal::<_, _, N3f1>(sys_rng(), Mode::NonZeroCounter, members).unwrap();
    shares.values().iter().map(|share| Keys { outcome: outcome.clone(), share: share.clone() }).collect()
}

fn checksum(body: &[u8]) -> [u8; 32] {
    Digest::of("council share file", body).0
}
