//! Who takes part in a task.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;
use ledgerline_sharing::polynomial::MOST_SEATS;

use crate::{EpochKey, PublicKey};

/// One seat's holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// Its name.
    pub id: PublicKey,
    /// Its key for this epoch.
    pub epoch_key: EpochKey,
}

/// The n = 3t+1 members that hold one sharing, in the order of their seats.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Committee {
    /// Seat i holds the value of each polynomial at i+1.
    pub members: Vec<Member>,
}

impl Committee {
    /// The number of seats.
    pub fn n(&self) -> usize {
        self.members.len()
    }

    /// How many members may lie.
    pub fn t(&self) -> usize {
        self.n().saturating_sub(1) / 3
    }

    /// 2t+1.
    pub fn quorum(&self) -> usize {
        2 * self.t() + 1
    }

    /// Whether it has 3t+1 seats for some t of at least one, and no more than the field code allows.
    pub fn is_sound(&self) -> bool {
        self.n() % 3 == 1 && (4..=MOST_SEATS).contains(&self.n())
    }

    /// Where a node sits, if it does.
    pub fn seat_of(&self, id: &PublicKey) -> Option<usize> {
        self.members.iter().position(|member| member.id == *id)
    }

    /// The seat that comes first on an occasion when one member is enough. The others follow it round the committee.
    pub fn first(&self, occasion: &Digest) -> usize {
        usize::from(u16::from_le_bytes([occasion.0[0], occasion.0[1]])) % self.n()
    }

    /// How many seats come before one on an occasion.
    pub fn rank(&self, seat: usize, occasion: &Digest) -> usize {
        (seat + self.n() - self.first(occasion)) % self.n()
    }
}
