//! The steps from one term to the next. Nodes move it on with [`Motion`]s, and so does the blocks' clock.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use super::nominate::Nomination;
use super::{Council, Councillor, LastBlock, Succession, Term};
use crate::clock::Timer;
use crate::{Beacon, Feature, Moment, Network, Rejection, Signed, State, Statement};

/// A term lasts half an epoch, and at most this long unless it is [prolonged](super::prolong).
const LONGEST_TERM_MS: u64 = 300_000;
/// This often, the member that has sat longest gives up its claim to a seat. Honest volunteers leave and colluders need
/// not, so without this the colluders would collect seats until they had a third.
pub(super) const RETIREMENT_MS: u64 = 1_800_000;
/// How long a roll call waits for a sitting member before it gives the seat to another.
const ROLL_CALL_MS: u64 = 3_000;
/// The same while under half of the roster has answered, or a short outage would leave the empty seats to whoever caused it.
/// It cannot wait for ever, as a draw does: a council that keeps its dead members soon has no quorum.
const THIN_ROLL_CALL_MS: u64 = 60_000;
/// How long a resharing may take. It doubles with each that runs out of time, this many times at most.
const RESHARING_MS: u64 = 9_000;
const MAX_DOUBLINGS: u32 = 4;
/// For each of two keys, a record has a point of 96 bytes and a key and a signature of as many for each member, at most.
const RECORD_BYTES_A_MEMBER: usize = 512;

/// Where the council's replacement stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Rotation {
    /// The term is young.
    #[default]
    Resting,
    /// Nodes say that they are present, and where they would take part in consensus.
    RollCall(BTreeMap<PublicKey, SocketAddr>),
    /// The sitting members deal the key to the nominees.
    Resharing {
        /// The next term's members.
        nominees: Vec<Councillor>,
        /// Whether the senior member had to stand for its seat.
        retiring: bool,
        /// What the dealers published, in the log's order. Only nominees read these.
        records: Vec<(PublicKey, Vec<u8>)>,
        /// What the nominees made of them.
        ready: BTreeMap<PublicKey, Readiness>,
    },
    /// Every nominee has its share. There is no way back from here, since the council acts on it.
    Closing {
        /// The next term's members.
        nominees: Vec<Councillor>,
        /// Whether the senior member had to stand for its seat.
        retiring: bool,
        /// The next term's key.
        succession: Succession,
        /// The sitting term's signature on that. Its members make the last block only once this is here.
        signature: Option<[u8; 48]>,
    },
}

/// A nominee's word that its share is on its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    /// Names the sharing.
    pub sharing: Digest,
    /// The new term's key.
    pub key: [u8; 96],
    /// The nominees that were so slow that the records may give their shares away.
    pub exposed: Vec<PublicKey>,
}

/// What a node says in a rotation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Speech {
    /// Any node answers the roll call.
    Present(SocketAddr),
    /// A sitting member has dealt.
    Dealt(Vec<u8>),
    /// A nominee has its share, and its links are up.
    Ready(Readiness),
    /// A sitting member has its term's signature on the [`Succession`].
    Succeeded([u8; 48]),
    /// A node answers the roll call, but others cannot dial it there. It is seated only for want of others.
    ShutIn(SocketAddr),
}

/// A node's part in one attempt at a rotation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Motion {
    /// The term that is to sit.
    pub term: u32,
    /// What it says.
    pub speech: Speech,
}

impl Statement for Motion {
    const DOMAIN: &'static str = "council motion";
    const IS_OF_AN_ERA: bool = true;
}

impl Rotation {
    /// The next term's members, once they are known.
    pub fn nominees(&self) -> &[Councillor] {
        match self {
            Self::Resharing { nominees, .. } | Self::Closing { nominees, .. } => nominees,
            Self::Resting | Self::RollCall(_) => &[],
        }
    }
}

impl Council {
    /// How long a dealer waits for the nominees' acknowledgements.
    pub fn dealers_patience(&self) -> Duration {
        Duration::from_millis(self.resharing_ms() / 3)
    }

    fn resharing_ms(&self) -> u64 {
        RESHARING_MS << self.overruns.min(MAX_DOUBLINGS)
    }

    /// Takes the motion of a node on the roster.
    pub(crate) fn hear(
        &mut self,
        network: &Network,
        beacon: &impl Beacon,
        motion: &Signed<Motion>,
    ) -> Result<(), Rejection> {
        let (speaker, size) = (motion.signer, network.council_size());
        if motion.statement.term != self.issued {
            return Err(Rejection::OutOfTurn);
        }
        motion.verify(network)?;
        let (sits, key) = (self.has(network, &speaker), self.term_key(network));
        let nominated = self.rotation.nominees().iter().any(|nominee| nominee.id == speaker);
        let check = |entitled: bool, spoke: bool, fits: bool| match (entitled, spoke, fits) {
            (false, ..) => Err(Rejection::NotAMember),
            (_, true, _) => Err(Rejection::Repeated),
            (.., false) => Err(Rejection::TooLarge),
            _ => Ok(()),
        };
        match (&mut self.rotation, &motion.statement.speech) {
            (Rotation::RollCall(present), speech @ (Speech::Present(address) | Speech::ShutIn(address))) => {
                check(true, present.contains_key(&speaker), true)?;
                present.insert(speaker, *address);
                if let Speech::ShutIn(_) = speech {
                    self.benched.entry(speaker).or_default();
                }
            }
            (Rotation::Resharing { records, .. }, Speech::Dealt(record)) => {
                let spoke = records.iter().any(|(dealer, _)| *dealer == speaker);
                check(sits, spoke, record.len() <= RECORD_BYTES_A_MEMBER * (size + 1))?;
                records.push((speaker, record.clone()));
            }
            (Rotation::Resharing { ready, .. }, Speech::Ready(readiness)) => {
                check(nominated, ready.contains_key(&speaker), readiness.exposed.len() <= size)?;
                ready.insert(speaker, readiness.clone());
            }
            (Rotation::Closing { succession, signature, .. }, Speech::Succeeded(offered)) => {
                check(sits, signature.is_some(), true)?;
                if !beacon.endorsed(key, &succession.digest(network), offered) {
                    return Err(Rejection::BadSignature);
                }
                *signature = Some(*offered);
            }
            _ => return Err(Rejection::OutOfTurn),
        }
        Ok(())
    }

    /// What the council becomes at the end of a block, unless it stays as it is.
    pub(crate) fn advanced(&self, network: &Network, state: &State, now: Moment) -> Option<Self> {
        let (lot, step) = (self.lot.after(state), self.step.after(state.clock(), now.time_ms));
        let is_timed = matches!(self.rotation, Rotation::RollCall(_) | Rotation::Resharing { .. });
        let moved = (lot != self.lot || (is_timed && step != self.step)).then(|| Self { lot, step, ..self.clone() });
        moved.as_ref().unwrap_or(self).stepped(network, state, now).or(moved)
    }

    fn stepped(&self, network: &Network, state: &State, moment: Moment) -> Option<Self> {
        let now = moment.time_ms;
        let (waited, term_ms) = (now.saturating_sub(self.step.opened_ms), term_ms(network));
        let has_run = |ms| self.step.has_run(state.clock(), ms);
        let next = match &self.rotation {
            Rotation::Resting if self.step.opened_ms == 0 => {
                (state.epoch() > 0).then(|| Self { retired_ms: now, ..self.clone() })
            }
            Rotation::Resting => {
                let is_over = waited >= term_ms && !self.is_prolonged(network, state, moment);
                (is_over || self.could_be_fitter(network, state)).then(|| self.calling_the_roll())
            }
            Rotation::RollCall(present) => {
                let retiring = self.step.opened_ms >= self.retired_ms.saturating_add(RETIREMENT_MS);
                let nomination = Nomination { council: self, network, state, present, retiring };
                let is_thin = || !state.is_half_of_the_roster(network, present.keys());
                let may_gain = || is_thin() || nomination.awaits_a_successor();
                let is_over = has_run(ROLL_CALL_MS) && (has_run(THIN_ROLL_CALL_MS.min(term_ms)) || !may_gain());
                match (is_over || nomination.changes_nothing()).then(|| nomination.choose())? {
                    Some(nominees) => {
                        let rotation =
                            Rotation::Resharing { nominees, retiring, records: Vec::new(), ready: BTreeMap::new() };
                        Some(Self { rotation, ..self.clone() })
                    }
                    // Too few have answered, and their answers are getting old.
                    None => (waited >= term_ms.max(2 * ROLL_CALL_MS)).then(|| self.calling_the_roll()),
                }
            }
            // The term must not end while a draw is due, or its last leaders could drop a value that they have seen.
            Rotation::Resharing { .. } if state.draw().awaited_round().is_some() => None,
            Rotation::Resharing { .. } => self.judge(has_run(self.resharing_ms())),
            Rotation::Closing { .. } => None,
        };
        next.map(|next| Self { step: Timer::new(now), ..next })
    }

    /// Whether to end the term early: a member has become absent, been named or asked to leave, or one that already had
    /// might now be replaced by a node that has joined since.
    fn could_be_fitter(&self, network: &Network, state: &State) -> bool {
        let now = self.unfit(state, self.members(network));
        let (before, since) = self.sitting.as_ref().map_or((0, state.position()), |term| (term.unfit, term.position));
        let has_joined = || match state.has(Feature::FitterCouncils) {
            true => state.unheard_candidates().next().is_some(),
            false => state.roster().candidates().any(|node| node.joined > since),
        };
        now > before || (now > 0 && has_joined())
    }

    fn calling_the_roll(&self) -> Self {
        Self { issued: self.issued + 1, rotation: Rotation::RollCall(BTreeMap::new()), ..self.clone() }
    }

    /// A quorum of nominees would not do: f of them could be lying, and the rest could never make a block.
    fn judge(&self, late: bool) -> Option<Self> {
        let Rotation::Resharing { ref nominees, retiring, ref ready, .. } = self.rotation else { return None };
        let quorum = nominees.len() - (nominees.len() - 1) / 3;
        let backers = |readiness| ready.values().filter(|other| *other == readiness).count();
        let agreed = ready.values().find(|readiness| backers(*readiness) >= quorum);
        let benched = match agreed {
            Some(agreed) if !agreed.exposed.is_empty() => agreed.exposed.clone(),
            Some(agreed) if backers(agreed) == nominees.len() => {
                let succession = Succession { term: self.issued, key: agreed.key };
                let rotation = Rotation::Closing { nominees: nominees.to_vec(), retiring, succession, signature: None };
                return Some(Self { rotation, ..self.clone() });
            }
            _ if !late => return None,
            Some(agreed) => nominees.iter().map(|it| it.id).filter(|id| ready.get(id) != Some(agreed)).collect(),
            None => Vec::new(),
        };
        let mut next = self.calling_the_roll();
        next.overruns += u32::from(late || benched.iter().any(|id| self.benched.contains_key(id)));
        benched.into_iter().for_each(|id| *next.benched.entry(id).or_default() += 1);
        Some(next)
    }

    /// The council that sits after the `last` block. No quorum makes one before the rotation is closing.
    pub(crate) fn succeeded(&self, network: &Network, state: &State, last: LastBlock, now: u64) -> Option<Self> {
        let Rotation::Closing { nominees, retiring, succession, signature } = &self.rotation else { return None };
        let ids = || nominees.iter().map(|member| member.id);
        let changed = ids().filter(|id| !self.has(network, id)).count();
        let unfit = if changed < network.council_faults() { self.unfit(state, ids()) } else { 0 };
        let term =
            Term { number: self.issued, members: nominees.clone(), after: last, position: state.position(), unfit };
        let mut successions = self.successions.clone();
        successions.push(network, *succession, *signature, now);
        Some(Self { retired_ms: if *retiring { now } else { self.retired_ms }, successions, ..self.seating(term, now) })
    }

    pub(super) fn seating(&self, term: Term, now: u64) -> Self {
        let Self { decree, restarts, lot, retired_ms, suspects, .. } = self.clone();
        let (issued, step) = (term.number, Timer::new(now));
        Self { sitting: Some(term), decree, restarts, lot, retired_ms, issued, step, suspects, ..Self::default() }
    }

    fn unfit(&self, state: &State, members: impl IntoIterator<Item = PublicKey>) -> u32 {
        members.into_iter().filter(|id| !self.is_fit(state.roster(), id)).count() as u32
    }
}

pub(super) fn term_ms(network: &Network) -> u64 {
    LONGEST_TERM_MS.min(network.parameters().epoch_ms / 2)
}
