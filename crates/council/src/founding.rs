//! Founding: the distributed key generation that makes the group key. Nobody ever holds its secret.
//!
//! Each member deals a Feldman sharing of a random value. Once *every* member has acknowledged its part, the dealer
//! publishes a signed record of that, and members sum the recorded dealings. They finish when all report the same
//! outcome. Unanimity needs no consensus, which does not exist yet, and never reveals a slow member's part. Its price
//! is that one absent founder stalls the founding, which is then begun again, by all, without it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Decode, DecodeExt, Encode, EncodeFixed};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    Dealer, Info, Logs, Player, PlayerAck, Reveal, SignedDealerLog,
};
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use commonware_parallel::Sequential;
use commonware_utils::{N3f1, sys_rng};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::config::{Peer, Seats};
use crate::keys::{self, Keyring, Keys};
use crate::mesh::{Channel, Mesh};
use crate::runtime::{Context, Running};
use crate::{Config, Error, GroupKey};

const NAMESPACE: &[u8] = b"ledgerline council founding";
/// News goes out at this pace, and a letter that has not changed goes again after `RESEND`, in case it was lost.
const TICK: Duration = Duration::from_millis(100);
const RESEND: Duration = Duration::from_secs(1);
/// How long a member that has finished stays for those that have not said so.
const LINGER: Duration = Duration::from_secs(10);

type Records = Logs<MinSig, Peer, N3f1>;

/// Makes the group key together with all the other members, who must call this at about the same time, and saves this
/// member's share in its folder. If the folder holds a share already, returns its group key at once.
///
/// It waits for as long as any member is missing; drop the future to give up.
pub async fn found(config: &Config) -> Result<GroupKey, Error> {
    let seats = Seats::new(config)?;
    if let Some(key) = founded(config)? {
        return Ok(key);
    }
    let settings = config.clone();
    Running::start(config, move |context| attend(context, settings, seats))?.finish().await?
}

/// The group key of the share in a member's folder, if there is one.
pub fn founded(config: &Config) -> Result<Option<GroupKey>, Error> {
    Ok(Keyring::load(&config.folder, &Seats::new(config)?)?.map(|keys| keys::group_key(&keys.lasting.outcome)))
}

async fn attend(context: Context, config: Config, seats: Seats) -> Result<GroupKey, Error> {
    let mut mesh = Mesh::new(&context, &seats, config.listen, NAMESPACE);
    let (mut sender, mut receiver) = mesh.open(Channel::Founding);
    mesh.start();

    let mut founder = Founder::new(&seats)?;
    let mut sent = BTreeMap::<&Peer, (Letter, Instant)>::new();
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut finished = None;
    loop {
        tokio::select! {
            Ok((peer, bytes)) = receiver.recv() => {
                let letter = borsh::from_slice(bytes.as_ref()).map_err(|_| dissent(&peer))?;
                founder.read(peer, letter)?;
            }
            _ = ticks.tick() => {
                if let (None, Some(keys)) = (finished, founder.agreed()) {
                    Keyring::of_founder(keys.clone()).save(&config.folder)?;
                    finished = Some((keys::group_key(&keys.outcome), Instant::now()));
                }
                for peer in seats.all().iter().filter(|peer| **peer != seats.me()) {
                    let letter = founder.letter_to(peer);
                    if sent.get(peer).is_none_or(|(last, at)| *last != letter || at.elapsed() > RESEND) {
                        sender.send(Recipients::One(peer.clone()), borsh::to_vec(&letter)?, false);
                        sent.insert(peer, (letter, Instant::now()));
                    }
                }
                if let Some((group, since)) = finished
                    && (founder.finished.len() + 1 == seats.all().len() || since.elapsed() > LINGER)
                {
                    // Leaving resets the links, so give the last letters time to be read.
                    tokio::time::sleep(2 * TICK).await;
                    return Ok(group);
                }
            }
        }
    }
}

/// All that one founder has to tell another so far. Each letter makes the earlier ones needless, so any may be lost.
///
/// Dealings and records stay encoded until they are known to be new: checking their points is most of the work.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Letter {
    /// The sender's public commitment, and the recipient's secret part.
    dealing: Option<Vec<u8>>,
    acknowledgement: Option<Vec<u8>>,
    /// The sender's commitment with every member's acknowledgement, signed.
    record: Option<Vec<u8>>,
    outcome: Option<Digest>,
    finished: bool,
}

/// One member's side of the founding, without I/O.
struct Founder {
    me: Peer,
    info: Info<MinSig, Peer>,
    members: NonZeroU32,
    /// This member as a dealer, until all have acknowledged.
    dealer: Option<Dealer<MinSig, PrivateKey>>,
    unacknowledged: BTreeMap<Peer, Vec<u8>>,
    record: Option<Vec<u8>>,
    /// This member as a recipient, until all dealers' records are in.
    player: Option<(Player<MinSig, PrivateKey>, Records)>,
    acknowledgements: BTreeMap<Peer, Vec<u8>>,
    recorded: BTreeSet<Peer>,
    keys: Option<Keys>,
    outcomes: BTreeMap<Peer, Digest>,
    finished: BTreeSet<Peer>,
}

impl Founder {
    fn new(seats: &Seats) -> Result<Self, Error> {
        const SEATED: &str = "the seats are distinct, and one is this member's";
        let (all, signer) = (seats.all(), &seats.signer);
        let info = Info::new::<N3f1>(NAMESPACE, 0, None, Mode::NonZeroCounter, Reveal::V1, all.clone(), all.clone())
            .expect(SEATED);
        let (dealer, commitment, parts) =
            Dealer::start::<N3f1>(sys_rng(), info.clone(), signer.clone(), None).expect(SEATED);
        let commitment = commitment.encode();
        let dealings = parts.into_iter().map(|(peer, part)| (peer, [&commitment[..], &part.encode()].concat()));
        let mut founder = Self {
            me: seats.me(),
            members: seats.count(),
            dealer: Some(dealer),
            unacknowledged: dealings.collect(),
            record: None,
            player: Some((Player::new(info.clone(), signer.clone()).expect(SEATED), Logs::new(info.clone()))),
            acknowledgements: BTreeMap::new(),
            recorded: BTreeSet::new(),
            keys: None,
            outcomes: BTreeMap::new(),
            finished: BTreeSet::new(),
            info,
        };
        let me = seats.me();
        founder.take_dealing(&me, founder.unacknowledged[&me].clone())?;
        founder.take_acknowledgement(&me, founder.acknowledgements[&me].clone())?;
        Ok(founder)
    }

    fn letter_to(&self, peer: &Peer) -> Letter {
        Letter {
            dealing: self.unacknowledged.get(peer).cloned(),
            acknowledgement: self.acknowledgements.get(peer).cloned(),
            record: self.record.clone(),
            outcome: self.outcomes.get(&self.me).copied(),
            finished: self.agreed().is_some(),
        }
    }

    fn read(&mut self, peer: Peer, letter: Letter) -> Result<(), Error> {
        letter.dealing.map_or(Ok(()), |dealing| self.take_dealing(&peer, dealing))?;
        letter.acknowledgement.map_or(Ok(()), |acknowledgement| self.take_acknowledgement(&peer, acknowledgement))?;
        letter.record.map_or(Ok(()), |record| self.take_record(&peer, record))?;
        self.outcomes.extend(letter.outcome.map(|outcome| (peer.clone(), outcome)));
        self.finished.extend(letter.finished.then_some(peer));
        let mine = self.outcomes.get(&self.me);
        match self.outcomes.iter().find(|(_, theirs)| mine.is_some_and(|mine| mine != *theirs)) {
            Some((peer, _)) => Err(dissent(peer)),
            None => Ok(()),
        }
    }

    fn take_dealing(&mut self, dealer: &Peer, dealing: Vec<u8>) -> Result<(), Error> {
        if let Some((player, _)) = &mut self.player
            && !self.acknowledgements.contains_key(dealer)
        {
            let (commitment, part) = Decode::decode_cfg(dealing, &(self.members, ())).map_err(|_| dissent(dealer))?;
            let fresh = player.dealer_message::<N3f1>(dealer.clone(), commitment, part).map_err(|_| dissent(dealer))?;
            self.acknowledgements
                .extend(fresh.map(|acknowledgement| (dealer.clone(), acknowledgement.encode().into())));
        }
        Ok(())
    }

    fn take_acknowledgement(&mut self, player: &Peer, acknowledgement: Vec<u8>) -> Result<(), Error> {
        if let (Some(dealer), Some(_)) = (&mut self.dealer, self.unacknowledged.remove(player)) {
            let acknowledgement = PlayerAck::decode(acknowledgement).map_err(|_| dissent(player))?;
            dealer.receive_player_ack(player.clone(), acknowledgement).map_err(|_| dissent(player))?;
        }
        let Some(dealer) = self.dealer.take_if(|_| self.unacknowledged.is_empty()) else { return Ok(()) };
        let record = self.record.insert(dealer.finalize::<N3f1>().encode().into()).clone();
        self.take_record(&self.me.clone(), record)
    }

    fn take_record(&mut self, dealer: &Peer, record: Vec<u8>) -> Result<(), Error> {
        if let Some((_, logs)) = &mut self.player
            && self.recorded.insert(dealer.clone())
        {
            let record = SignedDealerLog::decode_cfg(record, &self.members).map_err(|_| dissent(dealer))?;
            let (_, log) = record.check(&self.info).filter(|(by, _)| by == dealer).ok_or_else(|| dissent(dealer))?;
            logs.record(dealer.clone(), log);
        }
        if let Some((player, logs)) = self.player.take_if(|_| self.recorded.len() == self.members.get() as usize) {
            let (outcome, share) =
                player.finalize::<N3f1>(&mut sys_rng(), logs, &Sequential).map_err(|_| Error::TooFewDealings)?;
            self.outcomes.insert(self.me.clone(), Digest::of("council outcome", &outcome.encode()));
            self.keys = Some(Keys { outcome, share });
        }
        Ok(())
    }

    /// The keys, once every member has arrived at the same ones.
    fn agreed(&self) -> Option<&Keys> {
        self.keys.as_ref().filter(|_| self.outcomes.len() == self.members.get() as usize)
    }
}

fn dissent(peer: &Peer) -> Error {
    Error::Dissent(PublicKey(peer.encode_fixed()))
}
