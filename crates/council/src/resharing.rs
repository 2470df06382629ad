//! Giving the next term its two keys, without I/O. The lasting key stays, with new shares, and the term's own is made afresh.
//!
//! 1. Each sitting member, as a [`Predecessor`], deals its share and a random secret to the next term's members, in private letters.
//! 2. Each of those, as a [`Successor`], checks its parts, the first against the dealer's public share, and acknowledges them.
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
use crate::inquiry::encode;
use crate::keys::{self, Keyring, Keys, Outcome};
use crate::{Config, Error, GroupKey};

const NAMESPACE: &[u8] = b"ledgerline council resharing";

/// For the lasting key and for the term's. Each binds every signature to the sharing that it follows, the new term and its members.
fn infos(previous: Outcome, term: u32, next: Set<Peer>) -> Option<[Info<MinSig, Peer>; 2]> {
    let (dealers, fresh) = (previous.players().clone(), Digest::of("council term key", &previous.encode()[..]));
    let info = |namespace: &[u8], from| {
        Info::new::<N3f1>(namespace, term.into(), from, Mode::NonZeroCounter, Reveal::V1, dealers.clone(), next.clone())
    };
    Some([info(NAMESPACE, Some(previous)).ok()?, info(&fresh.0, None).ok()?])
}

/// Something for each of the two keys.
fn pair(bytes: &[u8]) -> Option<[Vec<u8>; 2]> {
    borsh::from_slice(bytes).ok()
}

/// From a predecessor to one successor. It holds a secret, and needs an encrypted link on which both are known.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    /// The public side of the sitting term's sharing of the lasting key.
    previous: Vec<u8>,
    /// For each key, the dealer's commitment and the recipient's part.
    dealings: [Vec<u8>; 2],
}

impl Drop for Letter {
    fn drop(&mut self) {
        drop(Zeroizing::new(std::mem::take(&mut self.dealings)));
    }
}

impl std::fmt::Debug for Letter {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Letter")
    }
}

/// A sitting member's side.
pub struct Predecessor(Vec<Dealer<MinSig, PrivateKey>>);

impl Predecessor {
    /// Deals the share in the folder of `sitting` to the members of `term`. Gives a letter for each of them.
    pub fn deal(sitting: &Config, term: u32, next: &[PublicKey]) -> Result<(Self, Vec<(PublicKey, Letter)>), Error> {
        let seats = Seats::new(sitting)?;
        let Keys { outcome, share } = Keyring::load(&sitting.folder, &seats)?.ok_or(Error::NoShare)?.lasting;
        let blank = Letter { previous: outcome.encode().into(), dealings: Default::default() };
        let infos = infos(outcome, term, peers(next)?).ok_or(Error::BadMembers)?;
        let (mut dealers, mut letters) = (Vec::new(), BTreeMap::new());
        for (key, (info, secret)) in infos.into_iter().zip([Some(share), None]).enumerate() {
            let (dealer, commitment, parts) =
                Dealer::start::<N3f1>(sys_rng(), info, seats.signer.clone(), secret).map_err(|_| Error::NotAMember)?;
            let commitment = commitment.encode();
            for (to, part) in parts {
                let letter = letters.entry(PublicKey(to.encode_fixed())).or_insert_with(|| blank.clone());
                letter.dealings[key] = [&commitment[..], &part.encode()].concat();
            }
            dealers.push(dealer);
        }
        Ok((Self(dealers), letters.into_iter().collect()))
    }

    /// Takes a successor's acknowledgement. A false one counts as none.
    pub fn acknowledged(&mut self, by: &PublicKey, acknowledgement: &[u8]) {
        for (dealer, bytes) in self.0.iter_mut().zip(pair(acknowledgement).unwrap_or_default()) {
            if let (Some(by), Ok(acknowledgement)) = (peer(by), PlayerAck::decode(bytes)) {
                _ = dealer.receive_player_ack(by, acknowledgement);
            }
        }
    }

    /// The record for the log. If more than f parts would have to be revealed, it reveals none and is of no use.
    pub fn record(self) -> Vec<u8> {
        self.0.into_iter().flat_map(|dealer| encode(&Vec::from(dealer.finalize::<N3f1>().encode()))).collect()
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
    work: Option<[Work; 2]>,
    /// The dealers whose first records have been read.
    recorded: Vec<Peer>,
    acknowledgements: BTreeMap<Peer, Vec<u8>>,
}

struct Work {
    info: Info<MinSig, Peer>,
    player: Player<MinSig, PrivateKey>,
    records: Logs<MinSig, Peer, N3f1>,
}

/// New shares, with which nobody has voted yet.
pub struct Inheritance(pub(crate) Keyring);

impl Successor {
    /// For the member and the term of `next`, which follows the `sitting` members.
    pub fn new(next: &Config, group: GroupKey, sitting: &[PublicKey]) -> Result<Self, Error> {
        let (seats, sitting) = (Seats::new(next)?, peers(sitting)?);
        let (claims, recorded, acknowledgements) = Default::default();
        Ok(Self { seats, group, term: next.term, sitting, claims, work: None, recorded, acknowledgements })
    }

    /// Acknowledges a predecessor's first good letter. One that gets no acknowledgement should be sent again: the first
    /// few come too early to be checked.
    pub fn read(&mut self, from: &PublicKey, letter: &Letter) -> Option<Vec<u8>> {
        let dealer = peer(from).filter(|dealer| self.sitting.position(dealer).is_some())?;
        if self.work.is_none() {
            self.work = self.begin(&dealer, &letter.previous);
        }
        if !self.acknowledgements.contains_key(&dealer) {
            let mut both = Vec::new();
            for (work, dealing) in self.work.as_mut()?.iter_mut().zip(&letter.dealings) {
                let (commitment, part) = Decode::decode_cfg(Copying(&dealing[..]), &(self.seats.count(), ())).ok()?;
                let acknowledgement = work.player.dealer_message::<N3f1>(dealer.clone(), commitment, part).ok()??;
                both.extend(encode(&Vec::from(acknowledgement.encode())));
            }
            self.acknowledgements.insert(dealer.clone(), both);
        }
        self.acknowledgements.get(&dealer).cloned()
    }

    fn begin(&mut self, dealer: &Peer, previous: &[u8]) -> Option<[Work; 2]> {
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
        let [lasting, term] = infos(previous, self.term, self.seats.all().clone())?.map(|info| {
            let player = Player::new(info.clone(), self.seats.signer.clone()).ok()?;
            Some(Work { player, records: Logs::new(info.clone()), info })
        });
        Some([lasting?, term?])
    }

    /// Reads all the records that the log has so far, in its order. Gives the new shares, once, when they are enough for both keys.
    pub fn inherit<'a>(&mut self, records: impl IntoIterator<Item = (PublicKey, &'a [u8])>) -> Option<Inheritance> {
        let both = self.work.as_mut()?;
        let enough = records.into_iter().any(|(dealer, record)| {
            let Some(dealer) = peer(&dealer).filter(|dealer| !self.recorded.contains(dealer)) else { return false };
            for (work, record) in both.iter_mut().zip(pair(record).unwrap_or_default()) {
                work.record(&dealer, &record, self.seats.count());
            }
            self.recorded.push(dealer);
            self.recorded.len() >= self.sitting.quorum::<N3f1>() as usize && both.iter_mut().all(Work::is_enough)
        });
        let [lasting, term] = self.work.take_if(|_| enough)?;
        // No later letter may begin the work anew.
        self.sitting = Set::default();
        Some(Inheritance(Keyring { lasting: lasting.finish()?, term: term.finish()? }))
    }
}

impl Work {
    /// Takes a dealer's record, if the dealer signed it for this resharing.
    fn record(&mut self, dealer: &Peer, record: &[u8], members: NonZeroU32) -> Option<()> {
        let (signer, record) = SignedDealerLog::decode_cfg(Copying(record), &members).ok()?.check(&self.info)?;
        (signer == *dealer).then(|| _ = self.records.record(signer, record))
    }

    fn is_enough(&mut self) -> bool {
        self.records.pre_verify(&mut sys_rng(), &Sequential);
        observe(&mut sys_rng(), self.records.clone(), &Sequential).is_ok()
    }

    fn finish(self) -> Option<Keys> {
        let (outcome, share) = self.player.finalize::<N3f1>(&mut sys_rng(), self.records, &Sequential).ok()?;
        Some(Keys { outcome, share }).filter(|keys| keys.scheme().is_some())
    }
}

impl Inheritance {
    /// Names the new sharings. Members can sit together only if theirs are equal.
    pub fn sharing(&self) -> Digest {
        Digest::of("council outcome", &self.0.both().map(|keys| keys.outcome.encode()))
    }

    /// The key under which the new term's blocks will be certified.
    pub fn key(&self) -> GroupKey {
        keys::group_key(&self.0.term.outcome)
    }

    /// The members whose shares may be known to others. Each left an honest dealer without an acknowledgement.
    pub fn exposed(&self) -> Vec<PublicKey> {
        let exposed = Set::from_iter_dedup(self.0.both().into_iter().flat_map(|keys| keys.outcome.revealed().iter()));
        exposed.iter().map(|member| PublicKey(member.encode_fixed())).collect()
    }
}
