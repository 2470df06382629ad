//! The public history: every question, answer and verdict, for ever.
//!
//! It grows with time and not with the data, so no one node keeps it all. It is cut into *volumes*, each a [`History`] of its
//! own. Every node keeps the last few. Each older one falls to a few partitions, and goes from committee to committee with their
//! trips. Trips that are lost can be sent again, and a volume cannot, so it has more keepers than they do.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Accumulator, History};

/// How many volumes every node keeps, the unfinished one among them.
const RECENT: u64 = 3;

/// The commitment to each volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Volumes(Vec<Accumulator>);

impl Volumes {
    /// The records in a finished volume.
    pub const RECORDS: u64 = 512;
    /// How many partitions keep an old volume, if there are so many.
    pub const KEEPERS: usize = 3;

    /// The volume that has a record of the public history, and the record's index in it.
    pub fn locate(record: u64) -> (History, u64) {
        (History::Public(record / Self::RECORDS), record % Self::RECORDS)
    }

    /// How many records there are in all.
    pub fn count(&self) -> u64 {
        self.0.last().map_or(0, |last| (self.0.len() as u64 - 1) * Self::RECORDS + last.count())
    }

    /// The volumes that every node keeps. Those before them are *old*.
    pub fn recent(&self) -> Range<u64> {
        (self.0.len() as u64).saturating_sub(RECENT)..self.0.len() as u64
    }

    pub(crate) fn get(&self, volume: u64) -> Option<&Accumulator> {
        self.0.get(usize::try_from(volume).ok()?)
    }

    pub(crate) fn get_mut(&mut self, volume: u64) -> Option<&mut Accumulator> {
        self.0.get_mut(usize::try_from(volume).ok()?)
    }

    /// The volume that takes the next record.
    pub(crate) fn open(&mut self) -> &mut Accumulator {
        if self.count().is_multiple_of(Self::RECORDS) {
            self.0.push(Accumulator::default());
        }
        self.0.last_mut().expect("there is one")
    }

    /// Where a volume falls among the partitions' ranges. Steps of the golden ratio spread any number of them evenly.
    pub(crate) fn place(volume: u64) -> u64 {
        volume.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}
