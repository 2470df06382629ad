//! Reserved drivers, and the samples of them that studies have held. `docs/design/privacy.md` says what these guarantee.
//!
//! A sample is asked for by days, and held by positions. A batch's day can be corrected, and its trips must not count twice for that.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::Sample;

use crate::archive::sample_hash;
use crate::{JobId, Parameters, Position, Ranges, Version};

/// Everybody can tell which pseudonyms are in a sample, so it must not be a few.
pub const FEWEST_IN_A_SAMPLE: usize = 100;

/// For counting the drivers of one range. The state may not grow with them.
const BITS: usize = 512;

/// The range of a driver's. Those below [`Sample::RESERVED`] are the ones that can be reserved.
pub fn sample_range(driver: &PublicKey) -> u8 {
    Sample::range_of(sample_hash(driver))
}

pub(crate) fn may_be_reserved(driver: &PublicKey) -> bool {
    sample_range(driver) < Sample::RESERVED
}

/// Why the log takes no study of some sample, or no standing one without a sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum BadSample {
    #[error(
        "this pool reserves no drivers for samples; leave sample out, or have a majority of the groups sign `ledgerline group reserve`"
    )]
    NoReserve,
    #[error("a sample needs {FEWEST_IN_A_SAMPLE} drivers, and the log knows of {0} in this one; ask for a larger one")]
    TooFew(u8),
    #[error("a sample takes only days that have ended, in UTC; end saved by yesterday")]
    NotEnded,
    #[error("a standing study has some of its ranges on some of its days; ask for a smaller sample, or for other days")]
    Claimed,
    #[error(
        "it could count no upload: none was saved on its days, or earlier samples or approved jobs have used them all up"
    )]
    UsedUp,
    #[error(
        "standing study {0} has the whole pool in some of its periods, and each would use up the other's uploads; give it a \
         sample, begin it later, or put the questions of both in one study and cancel that one"
    )]
    PoolClaimed(JobId),
}

/// Since when drivers have been reserved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reserve {
    /// The position of the resolution, if it took one.
    pub resolved: Option<Position>,
    /// No upload of this counts in a sample. A job that counted every driver has read it, or a decree may have dropped one that did.
    pub spent: Version,
}

impl Reserve {
    /// Whether they were when a version was made.
    pub fn holds_at(self, parameters: &Parameters, version: Position) -> bool {
        parameters.options.reserves || self.resolved.is_some_and(|resolved| resolved < version)
    }

    pub fn holds(self, parameters: &Parameters) -> bool {
        self.holds_at(parameters, Position(u64::MAX))
    }
}

/// The uploads that one study's sample holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Held {
    /// That study's.
    pub version: Position,
    pub sample: Sample,
    /// The positions of its days.
    pub saved: Ranges,
}

impl Held {
    fn has(&self, saved: Position, range: u8) -> bool {
        self.sample.ranges().contains(&range) && self.saved.contains(saved.0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Samples {
    /// In order. Each took an approval, so they grow no faster than people sign.
    pub held: Arc<Vec<Held>>,
    /// Each driver of a range sets one of its bits. Two may share one, so no count is too high.
    drivers: [[u64; BITS / 64]; Sample::RESERVED as usize],
}

impl Samples {
    pub fn note(&mut self, driver: &PublicKey) {
        let hash = sample_hash(driver);
        if let Some(bits) = self.drivers.get_mut(usize::from(Sample::range_of(hash))) {
            bits[hash as usize % BITS / 64] |= 1 << (hash % 64);
        }
    }

    /// A sample has at least so many.
    pub fn drivers_in(&self, sample: Sample) -> usize {
        let ranges = self.drivers.iter().skip(sample.first.into()).take(sample.count.into());
        ranges.flatten().map(|word| word.count_ones() as usize).sum()
    }
}

/// Which of its version's uploads a job reads, and by which of those no driver counts, as far as samples decide either.
#[derive(Clone, Debug, Default)]
pub struct Sampling {
    pub(crate) sample: Option<Sample>,
    /// Only where there are editions.
    pub(crate) saved: Option<Ranges>,
    pub(crate) earlier: Vec<Held>,
    pub(crate) spares_reserved: bool,
}

impl Sampling {
    /// Whether it reads every driver.
    pub fn is_whole(&self) -> bool {
        self.sample.is_none()
    }

    /// Whether it reads an upload, if that is of its days.
    pub fn reads(&self, saved: Position, driver: &PublicKey) -> bool {
        self.sample.is_none_or(|sample| sample.ranges().contains(&sample_range(driver)))
            && self.saved.as_ref().is_none_or(|own| own.contains(saved.0))
    }

    /// Whether an upload that it reads is another job's to count.
    pub fn is_anothers(&self, saved: Position, driver: &PublicKey) -> bool {
        if self.earlier.is_empty() {
            return self.spares_reserved && may_be_reserved(driver);
        }
        let range = sample_range(driver);
        self.earlier.iter().any(|held| held.has(saved, range))
    }
}
