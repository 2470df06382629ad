//! How many must answer a registration for it to lead to a draw.
//!
//! The odds of a capture rest on the colluders being few among the candidates. Whoever could keep the honest from answering
//! would make them many, so a draw needs more than half as many nodes as the draws before it had.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Rejection;

/// The quorum falls by one part in this many at each epoch, so that it cannot be halved again and again unnoticed.
const DECAY: u32 = 8;

/// The nodes that are present, and how many a draw needs. Of each member group, only as many count as could be seated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Turnout {
    pub present: u32,
    pub needed: u32,
    /// The registration that last had its turnout. A resolution to accept less names it, and so is good for one draw only.
    pub after: u64,
}

impl Turnout {
    /// Whether a draw could be made.
    pub fn is_met(&self) -> bool {
        self.present >= self.needed
    }

    /// About how many the best-attended of the recent draws had.
    pub fn usual(&self) -> u32 {
        2 * self.needed.saturating_sub(1)
    }

    /// Whether over a quarter of the usual are missing, which is twice a storm. Colluders then have a third more of a draw.
    pub fn is_thin(&self) -> bool {
        4 * self.present < 3 * self.usual()
    }

    /// Whether earlier draws ask for more than a majority of those who are present now. Until they no longer do, the absent
    /// must stay on the roster: any member can call registrations, and so could have them forgotten within an epoch.
    pub(crate) fn misses_some(&self) -> bool {
        self.needed > majority(self.present)
    }
}

/// What the draws so far ask of the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Quorum {
    nodes: u32,
    after: u64,
}

impl Quorum {
    /// Nodes that have asked to leave are not missed, so a majority of those who are `staying` always suffices.
    pub fn turnout(&self, present: usize, staying: usize) -> Turnout {
        Turnout { present: present as u32, needed: self.nodes.min(majority(staying as u32)), after: self.after }
    }

    /// The quorum after a `registration` that has had its turnout. Only the `dependable` raise it, so that no one group can
    /// put it beyond the others' reach.
    pub fn met(Turnout { needed, .. }: Turnout, dependable: usize, registration: u64, renews: bool) -> Self {
        let decay = if renews { needed.div_ceil(DECAY) } else { 0 };
        Self { nodes: majority(dependable as u32).max(needed - decay), after: registration }
    }

    /// Whether it asks for just so many nodes, after that registration.
    pub fn is(&self, after: u64, nodes: u32) -> bool {
        *self == Self { nodes, after }
    }

    /// The member groups accept a smaller turnout.
    pub fn lower(&mut self, after: u64, nodes: u32) -> Result<(), Rejection> {
        if after != self.after {
            return Err(Rejection::Outdated);
        } else if nodes >= self.nodes {
            return Err(Rejection::Repeated);
        }
        self.nodes = nodes;
        Ok(())
    }
}

fn majority(nodes: u32) -> u32 {
    nodes / 2 + 1
}
