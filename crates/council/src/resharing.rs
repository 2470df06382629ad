//! Passing the group's secret from one term to the next, without I/O. The group key stays, and the shares are new.
//!
//! 1. Each sitting member, as a [`Predecessor`], deals its share to the next term's members, in private letters.
//! 2. Each of those, as a [`Successor`], checks its part against the dealer's public share, and acknowledges it.
//! 3. The predecessor puts its record in the log. That reveals the parts, at most f, that nobody acknowledged.
//! 4. Successors combine the first quorum of valid records in the log's order, so they all take the same.
//!
//! A member whose part was revealed by more dealers than can be liars may have no secret left. The [`Inheritance`] names
//! it, and such a term must not sit.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, Decode, DecodeExt, Encode, EncodeFixed};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    Dealer, Info, Logs, Player, PlayerAck, Reveal, SignedDealerLog, observe,
};
use commonware_cryptography::bls12381::primitives::sharing::{Mode, ModeVersion};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_parallel::Sequential;
use commonware_utils::ordered::{Quorum, Set};
use commonware_utils::{N3f1, sys_rng};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;
use zeroize::Zeroizing;

use crate::config::{Peer, Seats, peer, peers};
use crate::keys::{self, Keys, Outcome};
use crate::{Config, Error, GroupKey};

const NAMESPACE: &[u8] = b"ledgerline council resharing";

/// Binds every signature of a resharing to the sharing that it starts from, the new term and its members.
fn info(previous: Outcome, term: u32, next: Set<Peer>) -> Option<Info<MinSig, Peer>> {
    let dealers = previous.players().clone();
    Info::new::<N3f1>(NAMESPACE, term.into(), Some(previous), Mode::NonZeroCounter, Reveal::V1, dealers, next).ok()
}

/// From a predecessor to one successor. It holds a secret, and needs an encrypted link on which both are known.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    /// The public side of the sitting term's sharing.
    previous: Vec<u8>,
    /// The dealer's commitment, and the recipient's part.
    dealing: Vec<u8>,
}

impl Drop for Letter {
    fn drop(&mut self) {
        drop(Zeroizing::new(std::mem::take(&mut self.dealing)));
    }
}

impl std::fmt::Debug for Letter {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Letter")
    }
}

/// A sitting member's side.
pub struct Predecessor(Dealer<MinSig, PrivateKey>);

impl Predecessor {
    /// Deals the share in the folder of `sitting` to the members of `term`. Gives a letter for each of them.
    pub fn deal(sitting: &Config, term: u32, next: &[PublicKey]) -> Result<(Self, Vec<(PublicKey, Letter)>), Error> {
        let seats = Seats::new(sitting)?;
        let Keys { outcome, share } = Keys::load(&sitting.folder, &seats)?.ok_or(Error::NoShare)?;
        let previous = Vec::from(outcome.encode());
        let info = info(outcome, term, peers(next)?).ok_or(Error::BadMembers)?;
        let (dealer, commitment, parts) =
            Dealer::start::<N3f1>(sys_rng(), info, seats.signer, Some(share)).map_err(|_| Error::NotAMember)?;
        let commitment = commitment.encode();
        let letters = parts.into_iter().map(|(to, part)| {
            let dealing = [&commitment[..], &part.encode()].concat();
            (PublicKey(to.encode_fixed()), Letter { previous: previous.clone(), dealing })
        });
        Ok((Self(dealer), letters.collect()))
    }

    /// Takes a successor's acknowledgement. A false one counts as none.
    pub fn acknowledged(&mut self, by: &PublicKey, acknowledgement: &[u8]) {
        if let (Some(by), Ok(acknowledgement)) = (peer(by), PlayerAck::decode(Copying(acknowledgement))) {
            _ = self.0.receive_player_ack(by, acknowledgement);
        }
    }

    /// The record for the log. If more than f parts would have to be revealed, it reveals none and is of no use.
    pub fn record(self) -> Vec<u8> {
        self.0.finalize::<N3f1>().encode().into()
    }
}

/// The side of a member of the next term.
pub struct Successor {
    seats: Seats,
    group: GroupKey,
    term: u32,
    sitting: Set<Peer>,
    /// What each predecessor says the sitting term's sharing is, until more agree than can lie.
    claims: BTreeMap<Peer, Digest>,
    work: Option<Work>,
    acknowledgements: BTreeMap<Peer, Vec<u8>>,
}

struct Work {
    info: Info<MinSig, Peer>,
    player: Player<MinSig, PrivateKey>,
    records: Logs<MinSig, Peer, N3f1>,
    recorded: Vec<Peer>,
}

/// A new share, with which nobody has voted yet.
pub struct Inheritance(pub(crate) Keys);

impl Successor {
    /// For the member and the term of `next`, which follows the `sitting` members.
    pub fn new(next: &Config, group: GroupKey, sitting: &[PublicKey]) -> Result<Self, Error> {
        let (seats, sitting) = (Seats::new(next)?, peers(sitting)?);
        let (claims, acknowledgements) = Default::default();
        Ok(Self { seats, group, term: next.term, sitting, claims, work: None, acknowledgements })
    }

    /// Acknowledges a predecessor's first good letter. One that gets no acknowledgement should be sent again: the first
    /// few come too early to be checked.
    pub fn read(&mut self, from: &PublicKey, letter: &Letter) -> Option<Vec<u8>> {
        let dealer = peer(from).filter(|dealer| self.sitting.position(dealer).is_some())?;
        if self.work.is_none() {
            self.work = self.begin(&dealer, &letter.previous);
        }
        if !self.acknowledgements.contains_key(&dealer) {
            let player = &mut self.work.as_mut()?.player;
            let (commitment, part) =
                Decode::decode_cfg(Copying(&letter.dealing[..]), &(self.seats.count(), ())).ok()?;
            let acknowledgement = player.dealer_message::<N3f1>(dealer.clone(), commitment, part).ok()??;
            self.acknowledgements.insert(dealer.clone(), acknowledgement.encode().into());
        }
        self.acknowledgements.get(&dealer).cloned()
    }

    fn begin(&mut self, dealer: &Peer, previous: &[u8]) -> Option<Work> {
        let claim = Digest::of("council outcome", previous);
        self.claims.insert(dealer.clone(), claim);
        if self.claims.values().filter(|other| **other == claim).count() <= self.sitting.max_faults::<N3f1>() as usize {
            return None;
        }
        let count = NonZeroU32::new(self.sitting.len() as u32)?;
        let previous = Outcome::decode_cfg(Copying(previous), &(count, ModeVersion::v0())).ok()?;
        if keys::group_key(&previous) != self.group || *previous.players() != self.sitting {
            return None;
        }
        let info = info(previous, self.term, self.seats.all().clone())?;
        let player = Player::new(info.clone(), self.seats.signer.clone()).ok()?;
        Some(Work { player, records: Logs::new(info.clone()), info, recorded: Vec::new() })
    }

    /// Reads all the records that the log has so far, in its order. Gives the new share, once, when they are enough.
    pub fn inherit<'a>(&mut self, records: impl IntoIterator<Item = (PublicKey, &'a [u8])>) -> Option<Inheritance> {
        let work = self.work.as_mut()?;
        let enough = records.into_iter().any(|(dealer, record)| {
            work.record(&dealer, record, self.seats.count()).is_some()
                && work.recorded.len() >= self.sitting.quorum::<N3f1>() as usize
                && work.is_enough()
        });
        let Work { player, records, .. } = self.work.take_if(|_| enough)?;
        // No later letter may begin the work anew.
        self.sitting = Set::default();
        let (outcome, share) = player.finalize::<N3f1>(&mut sys_rng(), records, &Sequential).ok()?;
        Some(Keys { outcome, share }).filter(|keys| keys.scheme().is_some()).map(Inheritance)
    }
}

impl Work {
    /// Takes a dealer's first record, if the dealer signed it for this resharing.
    fn record(&mut self, dealer: &PublicKey, record: &[u8], members: NonZeroU32) -> Option<()> {
        let dealer = peer(dealer).filter(|dealer| !self.recorded.contains(dealer))?;
        self.recorded.push(dealer.clone());
        let (signer, record) = SignedDealerLog::decode_cfg(Copying(record), &members).ok()?.check(&self.info)?;
        (signer == dealer).then(|| _ = self.records.record(dealer, record))
    }

    fn is_enough(&mut self) -> bool {
        self.records.pre_verify(&mut sys_rng(), &Sequential);
        observe(&mut sys_rng(), self.records.clone(), &Sequential).is_ok()
    }
}

impl Inheritance {
    /// Names the new sharing. Members can sit together only if theirs are equal.
    pub fn sharing(&self) -> Digest {
        Digest::of("council outcome", &self.0.outcome.encode()[..])
    }

    /// The members whose shares may be known to others. Each left an honest dealer without an acknowledgement.
    pub fn exposed(&self) -> Vec<PublicKey> {
        self.0.outcome.revealed().iter().map(|member| PublicKey(member.encode_fixed())).collect()
    }
}
