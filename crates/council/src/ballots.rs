//! Catching members that vote twice.
//!
//! The engine's votes prove nothing to outsiders, since any quorum can forge them. So each travels with its member's own signature
//! on a [`Ballot`], and counts only with it. A leader that shows two proposals to two sides is caught too: whoever sees a vote
//! for another proposal than the leader gave it shows everybody the leader's ballot.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use bytes::Buf;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_consensus::types::Round;
use commonware_consensus::{Epochable, Viewable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver as _, Recipients, Sender as _};
use commonware_runtime::{IoBuf, IoBufs};
use ledgerline_committee::{Ballot, Choice, PublicKey, Signature, SignedBallot, SigningKey, TwoBallots};
use ledgerline_sharing::Digest;
use tokio::sync::watch;

use crate::config::Peer;
use crate::inquiry::encode;
use crate::mesh::{Receiver, Sender};
use crate::past::Vote;
use crate::{Config, GroupKey, term};

/// How many of each member's latest ballots are kept. It casts two in most rounds.
const KEPT: usize = 128;

/// What goes before a vote.
type Seal = (Digest, Signature);
const SEAL_BYTES: usize = 96;

/// The members that have been caught, each with the strongest evidence.
pub type Caught = BTreeMap<PublicKey, TwoBallots>;

pub struct Ballots {
    key: SigningKey,
    incarnation: Digest,
    group: GroupKey,
    term: u32,
    /// In the order of their seats.
    members: Vec<PublicKey>,
    /// By seat, each with whether it has been shown to the others.
    kept: Mutex<Vec<VecDeque<(SignedBallot, bool)>>>,
    caught: watch::Sender<Caught>,
    show: Sender,
}

impl Ballots {
    pub fn new(config: &Config, group: GroupKey, caught: watch::Sender<Caught>, show: Sender) -> Arc<Self> {
        let mut members = Vec::from_iter(config.members.iter().map(|member| member.key));
        members.sort();
        let (key, incarnation) = (SigningKey::new(&config.identity), config.conduct.incarnation());
        let kept = Mutex::new(vec![VecDeque::new(); members.len()]);
        Arc::new(Self { key, incarnation, group, term: config.term, members, kept, caught, show })
    }

    /// Takes the ballots that others show.
    pub async fn listen(self: Arc<Self>, mut shown: Receiver) {
        while let Ok((_, bytes)) = shown.recv().await {
            if let Ok(signed) = borsh::from_slice::<SignedBallot>(bytes.as_ref())
                && signed.ballot.council == self.group.0
                && signed.is_genuine()
            {
                self.compare(signed);
            }
        }
    }

    fn ballot(&self, vote: &[u8], incarnation: Digest) -> Option<Ballot> {
        let vote = Vote::decode(Copying(vote)).ok().filter(|vote| vote.epoch().get() == u64::from(self.term))?;
        let choice = match &vote {
            Vote::Notarize(vote) => Choice::Notarize(Digest::of("council proposal", &vote.proposal.encode()[..])),
            Vote::Nullify(_) => Choice::Nullify,
            Vote::Finalize(vote) => Choice::Finalize(Digest::of("council proposal", &vote.proposal.encode()[..])),
        };
        let round = Round::new(vote.epoch(), vote.view());
        // A view that is too large for a round's number would pass for another.
        let round = Some(term::number_of(round)).filter(|&number| term::round_of(number) == round)?;
        Some(Ballot { council: self.group.0, round, incarnation, choice })
    }

    fn seal(&self, vote: &[u8]) -> Option<Vec<u8>> {
        let signed = self.ballot(vote, self.incarnation)?.sign(&self.key);
        Some([&encode(&(self.incarnation, signed.signature)), vote].concat())
    }

    /// Returns the vote, if its seal is genuine.
    fn unseal(&self, from: &Peer, sealed: &[u8]) -> Option<Vec<u8>> {
        let (seal, vote) = sealed.split_at_checked(SEAL_BYTES)?;
        let (incarnation, signature): Seal = borsh::from_slice(seal).ok()?;
        let voter = PublicKey(from.as_ref().try_into().ok()?);
        let signed = SignedBallot { ballot: self.ballot(vote, incarnation)?, voter, signature };
        signed.is_genuine().then(|| {
            self.compare(signed);
            self.keep(signed);
            vote.into()
        })
    }

    /// Holds a genuine ballot against those that its voter has sent this member.
    fn compare(&self, signed: SignedBallot) {
        let Ok(seat) = self.members.binary_search(&signed.voter) else { return };
        let kept = self.kept.lock().expect("nothing panics while it holds the ballots");
        let rivals = kept[seat].iter().filter(|(known, _)| known.ballot.conflicts_with(&signed.ballot));
        let Some(both) = rivals.map(|(known, _)| TwoBallots([*known, signed])).max_by_key(TwoBallots::is_wilful) else {
            return;
        };
        self.caught.send_if_modified(|caught| {
            let is_news = caught.get(&signed.voter).is_none_or(|known| both.is_wilful() && !known.is_wilful());
            if is_news {
                tracing::warn!(node = %signed.voter, round = signed.ballot.round, "a member of the council has voted twice");
                caught.insert(signed.voter, both);
                // So that the evidence outlives this member.
                both.0.iter().for_each(|signed| self.show(signed));
            }
            is_news
        });
    }

    /// Keeps a ballot that came from its voter, and shows the leader's if the two disagree. Ballots that others show are not kept,
    /// or old ones could push these out.
    fn keep(&self, signed: SignedBallot) {
        let Ok(seat) = self.members.binary_search(&signed.voter) else { return };
        let mut kept = self.kept.lock().expect("nothing panics while it holds the ballots");
        if kept[seat].iter().all(|(known, _)| known.ballot != signed.ballot) {
            kept[seat].truncate(KEPT - 1);
            kept[seat].push_front((signed, false));
        }
        let (round, leader) = (signed.ballot.round, term::seat_of_leader(signed.ballot.round, self.members.len()));
        let is_proposal = |it: &Ballot| it.round == round && matches!(it.choice, Choice::Notarize(_));
        let Some(place) = kept[leader].iter().position(|(known, _)| is_proposal(&known.ballot)) else { return };
        let (proposal, is_shown) = kept[leader][place];
        if !is_shown && kept.iter().flatten().any(|(other, _)| other.ballot.conflicts_with(&proposal.ballot)) {
            kept[leader][place].1 = true;
            self.show(&proposal);
        }
    }

    fn show(&self, signed: &SignedBallot) {
        self.show.clone().send(Recipients::All, encode(signed), false);
    }
}

/// One end of the engine's channel for votes, which seals or unseals them.
#[derive(Clone)]
pub struct Sealed<T>(pub T, pub Arc<Ballots>);

impl<T> fmt::Debug for Sealed<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Sealed").finish_non_exhaustive()
    }
}

impl LimitedSender for Sealed<Sender> {
    type PublicKey = Peer;
    type Checked<'a> = Sealed<<Sender as LimitedSender>::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Sealed(self.0.check(recipients)?, self.1.clone()))
    }
}

impl<T: CheckedSender> CheckedSender for Sealed<T> {
    type PublicKey = T::PublicKey;

    fn recipients(&self) -> Vec<T::PublicKey> {
        self.0.recipients()
    }

    fn send(self, vote: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let mut vote = vote.into();
        self.0.send(self.1.seal(&vote.copy_to_bytes(vote.remaining())).unwrap_or_default(), priority)
    }
}

impl commonware_p2p::Receiver for Sealed<Receiver> {
    type Error = <Receiver as commonware_p2p::Receiver>::Error;
    type PublicKey = Peer;

    async fn recv(&mut self) -> Result<Message<Peer>, Self::Error> {
        loop {
            let (from, sealed) = self.0.recv().await?;
            if let Some(vote) = self.1.unseal(&from, sealed.as_ref()) {
                return Ok((from, IoBuf::from(vote)));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.0.capacity()
    }
}
