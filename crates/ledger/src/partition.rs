//! A range of drivers, the committee that holds their rows, and who holds what.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::Digest;

use crate::{Accumulator, Batch, Extent, Holding, Network, Position, Ranges, Rejection, Resharing, Statement};

/// The most ranges of missing batches that are kept for one seat. Beyond that the member is taken to lack the batches in
/// the narrowest gaps too, until it says otherwise: a member that signs every other batch must not bloat the state.
const MAX_MISSING_RANGES: usize = 64;

/// Names a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PartitionId(pub u32);

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of a committee's seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seats(u64);

impl Seats {
    /// The most seats that a committee may have.
    pub const MAX: usize = 64;

    /// This set and one more seat, which must be below [`Seats::MAX`].
    pub fn with(self, seat: usize) -> Self {
        Self(self.0 | 1 << seat)
    }

    /// Whether a seat is in the set.
    pub fn contains(self, seat: usize) -> bool {
        seat < Self::MAX && self.0 >> seat & 1 == 1
    }

    /// How many seats.
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// The seats, ascending.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..Self::MAX).filter(move |&seat| self.contains(seat))
    }
}

/// What the log knows of one seat's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Shelf {
    missing: Ranges,
    /// The position of the member's last [`Holding`].
    claimed: Position,
}

/// What everybody knows of a partition. Its batches are in its [`crate::History`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Partition {
    /// Its name.
    pub id: PartitionId,
    /// The first and the last [`Partition::locate`] of its drivers.
    pub range: (u64, u64),
    /// Who holds its shares.
    pub committee: Committee,
    /// How many handoffs it has finished.
    pub handoffs: u64,
    /// How much it holds.
    pub extent: Extent,
    /// The digest of its last batch, or zeros.
    pub head: Digest,
    /// The position of its first batch. It is empty in every version before that.
    pub first_saved: Option<Position>,
    /// The position of its last re-sharing, or 0.
    pub reshared: Position,
    /// Its batches and re-sharings.
    pub history: Accumulator,
    shelves: Vec<Shelf>,
}

impl Partition {
    /// Number `index` of `count` partitions with equal ranges.
    pub(crate) fn new(index: usize, count: usize, committee: Committee) -> Self {
        let boundary = |index: usize| ((index as u128) << 64) / count as u128;
        Self {
            id: PartitionId(index as u32),
            range: (boundary(index) as u64, (boundary(index + 1) - 1) as u64),
            shelves: vec![Shelf::default(); committee.n()],
            committee,
            handoffs: 0,
            extent: Extent::default(),
            head: Digest::default(),
            first_saved: None,
            reshared: Position(0),
            history: Accumulator::default(),
        }
    }

    /// Where a pseudonym falls among the partitions' ranges.
    pub fn locate(driver: &PublicKey) -> u64 {
        let [a, b, c, d, e, f, g, h, ..] = Digest::of("partition of a driver", driver).0;
        u64::from_be_bytes([a, b, c, d, e, f, g, h])
    }

    /// Whether a driver's rows lie here.
    pub fn covers(&self, driver: &PublicKey) -> bool {
        (self.range.0..=self.range.1).contains(&Self::locate(driver))
    }

    /// The batches whose current sharing a seat is not known to hold.
    pub fn missing(&self, seat: usize) -> Option<&Ranges> {
        self.shelves.get(seat).map(|shelf| &shelf.missing)
    }

    /// The seats that hold every batch.
    pub fn holders(&self) -> Seats {
        self.seats_where(Ranges::is_empty)
    }

    /// The seats that hold the current sharing of one saved batch.
    pub fn holders_of(&self, batch: u64) -> Seats {
        self.seats_where(|missing| !missing.contains(batch))
    }

    fn seats_where(&self, test: impl Fn(&Ranges) -> bool) -> Seats {
        let seats = self.shelves.iter().enumerate().filter(|(_, shelf)| test(&shelf.missing));
        seats.fold(Seats::default(), |seats, (seat, _)| seats.with(seat))
    }

    pub(crate) fn save(&mut self, network: &Network, at: Position, batch: &Batch, by: Seats) -> Result<(), Rejection> {
        let digest = batch.digest(network);
        if digest == self.head {
            return Err(Rejection::Repeated);
        } else if batch.number > self.extent.batches {
            return Err(Rejection::Premature);
        } else if (batch.number, batch.previous) != (self.extent.batches, self.head) {
            return Err(Rejection::NotTheSuccessor);
        } else if !batch.uploads.iter().all(|upload| self.covers(&upload.driver)) {
            return Err(Rejection::WrongPartition);
        }
        self.head = digest;
        self.extent = self.extent + batch.extent();
        self.first_saved.get_or_insert(at);
        self.set_holders(batch.number, by);
        Ok(())
    }

    pub(crate) fn claim(&mut self, at: Position, member: &PublicKey, claim: &Holding) -> Result<(), Rejection> {
        let seat = self.committee.seat_of(member).ok_or(Rejection::NotAMember)?;
        let shelf = &mut self.shelves[seat];
        if claim.as_of >= at || claim.batches > self.extent.batches {
            return Err(Rejection::Premature);
        } else if !claim.missing.is_tidy_below(claim.batches) {
            return Err(Rejection::Malformed);
        } else if claim.as_of < shelf.claimed {
            return Err(Rejection::Repeated);
        } else if claim.as_of < self.reshared {
            return Err(Rejection::Outdated);
        }
        shelf.claimed = at;
        shelf.missing.remove(0..claim.batches);
        for range in claim.missing.as_slice() {
            shelf.missing.insert(range.clone());
            shelf.missing.coarsen(MAX_MISSING_RANGES);
        }
        Ok(())
    }

    pub(crate) fn reshare(&mut self, at: Position, resharing: &Resharing, by: Seats) -> Result<(), Rejection> {
        let numbers = || resharing.sharings.iter().map(|(number, _)| *number);
        if resharing.previous > self.reshared {
            return Err(Rejection::Premature);
        } else if resharing.previous < self.reshared {
            return Err(Rejection::Outdated);
        } else if resharing.sharings.is_empty() || !numbers().is_sorted_by(|a, b| a < b) {
            return Err(Rejection::Malformed);
        } else if numbers().any(|number| number >= self.extent.batches) {
            return Err(Rejection::Premature);
        } else if numbers().any(|number| by.count() <= self.holders_of(number).count()) {
            return Err(Rejection::NoMoreHolders);
        }
        self.reshared = at;
        numbers().for_each(|number| self.set_holders(number, by));
        Ok(())
    }

    fn set_holders(&mut self, batch: u64, holders: Seats) {
        for (seat, shelf) in self.shelves.iter_mut().enumerate() {
            if holders.contains(seat) {
                shelf.missing.remove(batch..batch + 1);
            } else {
                shelf.missing.insert(batch..batch + 1);
            }
            shelf.missing.coarsen(MAX_MISSING_RANGES);
        }
    }
}
