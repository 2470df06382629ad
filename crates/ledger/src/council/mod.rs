//! Who orders the log, and how they are replaced.
//!
//! The council sits for a *term* of minutes. Then the log holds a roll call, nominates the next members from those who
//! answer, and carries the records by which the sitting members reshare the council's key to them. When *every* nominee
//! has said that it holds its share, the sitting council signs for their key and makes its last block. Until that block it goes on as if
//! nothing were happening, so a rotation that fails at any step costs nothing, and is begun again.

mod decree;
mod nominate;
mod pedigree;
mod prolong;
mod rotation;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{PublicKey, TwoBallots};
use ledgerline_sharing::Digest;

pub use self::decree::{Acceptors, Decree, Decreed, Era, Pledge, Restart};
use self::nominate::Lot;
pub use self::pedigree::Pedigree;
pub use self::rotation::{Motion, Readiness, Rotation, Speech};
pub use self::succession::Succession;
use self::succession::Successions;
use crate::clock::Timer;
use crate::{Network, Position, Rejection, Roster};

/// A member of the council, or a nominee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Councillor {
    /// The node.
    pub id: PublicKey,
    /// Where it takes part in consensus during this term.
    pub address: SocketAddr,
}

/// The block that ended a term, and that the next term's first block follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LastBlock {
    /// Its height.
    pub height: u64,
    /// Its date, in Unix time.
    pub time_ms: u64,
    /// Its header's digest.
    pub digest: Digest,
}

/// A term after the founders'.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Term {
    /// Each attempt at a rotation takes the next number, so those of the terms that sat have gaps.
    pub number: u32,
    /// As many as the charter's founders, those who have sat longest first.
    pub members: Vec<Councillor>,
    /// Where it starts.
    pub after: LastBlock,
    /// The log's position by then.
    position: Position,
    /// How many of the members were unfit from the start, for want of others. It is 0 if it was for want of seats
    /// that could change, so that the next term follows at once.
    unfit: u32,
}

/// The sitting council, and how far its replacement has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Council {
    sitting: Option<Term>,
    decree: Option<Decree>,
    restarts: Vec<Restart>,
    successions: Successions,
    lot: Lot,
    /// When a member last had to stand for its seat like any other node, or 0 before the clock has started.
    retired_ms: u64,
    /// The last number given to a term, whether or not it came to sit.
    issued: u32,
    /// Opened when the rotation came to its present step, or at 0 before the first term's clock has started.
    step: Timer,
    rotation: Rotation,
    /// How many resharings in a row have run out of time.
    overruns: u32,
    /// Nominees that have held up a resharing during this term, and how often, or with 0 those that are [shut in](Speech::ShutIn).
    /// They are nominated again only for want of others.
    benched: BTreeMap<PublicKey, u32>,
    /// Nodes that have voted twice, and may not have meant to. On the council they fare as if they were named.
    suspects: BTreeSet<PublicKey>,
}

impl Council {
    /// The sitting term, unless that is the founders'.
    pub fn sitting(&self) -> Option<&Term> {
        self.sitting.as_ref()
    }

    /// The sitting term's number. The founders' is 0.
    pub fn term(&self) -> u32 {
        self.sitting.as_ref().map_or(0, |term| term.number)
    }

    /// The height of the block that the sitting term follows.
    pub fn opened_after(&self) -> u64 {
        self.sitting.as_ref().map_or(0, |term| term.after.height)
    }

    /// The sitting members.
    pub fn members(&self, network: &Network) -> Vec<PublicKey> {
        match &self.sitting {
            Some(term) => term.members.iter().map(|member| member.id).collect(),
            None => network.charter().council.iter().map(|seat| seat.id).collect(),
        }
    }

    /// Whether a node sits, or is about to.
    pub fn needs(&self, network: &Network, id: &PublicKey) -> bool {
        self.has(network, id) || self.rotation.nominees().iter().any(|nominee| nominee.id == *id)
    }

    /// Whether a node sits.
    pub fn has(&self, network: &Network, id: &PublicKey) -> bool {
        match &self.sitting {
            Some(term) => term.members.iter().any(|member| member.id == *id),
            None => network.is_founder(id),
        }
    }

    /// The lasting key, by which a newcomer believes its first snapshot. Only a [`Decree`] changes it.
    pub fn key(&self, network: &Network) -> [u8; 96] {
        self.decree.as_ref().map_or(network.charter().council_key, |decree| decree.key)
    }

    /// The last time that the member groups replaced a lost council.
    pub fn decree(&self) -> Option<&Decree> {
        self.decree.as_ref()
    }

    /// Where each decree so far cut the log, earliest first.
    pub fn restarts(&self) -> &[Restart] {
        &self.restarts
    }

    /// The number of the term that the rotation is about, or was last about.
    pub fn issued(&self) -> u32 {
        self.issued
    }

    /// Where the rotation stands.
    pub fn rotation(&self) -> &Rotation {
        &self.rotation
    }

    /// Whether some ballots were cast under today's key.
    pub(crate) fn is_about(&self, network: &Network, both: &TwoBallots) -> bool {
        both.0[0].ballot.council == self.key(network)
    }

    pub(crate) fn suspect(&mut self, network: &Network, roster: &Roster, both: &TwoBallots) -> Result<(), Rejection> {
        if self.suspects.contains(&both.voter()) {
            return Err(Rejection::Repeated);
        } else if roster.node(&both.voter()).is_none() || !self.is_about(network, both) || !both.holds() {
            return Err(Rejection::NotProved);
        }
        self.suspects.retain(|id| roster.node(id).is_some());
        self.suspects.insert(both.voter());
        Ok(())
    }

    /// Whether a node may sit while there are others.
    fn is_fit(&self, roster: &Roster, id: &PublicKey) -> bool {
        roster.is_candidate(id) && !self.suspects.contains(id)
    }

    /// Whether a term was planned and will never sit. Shares that were made for it must be erased.
    pub fn has_given_up(&self, term: u32) -> bool {
        (self.term() + 1..self.issued).contains(&term)
    }
}
