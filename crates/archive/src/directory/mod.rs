//! The public part of a partition's key table: its objects, and for each driver its keys and what has been archived.
//!
//! A member has all of it in memory only while it makes the next. Otherwise it [reads one page](DirectoryIndex) to answer for a driver.

mod file;
mod whereabouts;

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_committee::PublicKey;
pub use ledgerline_ledger::archive::{Account, Catalogued, DirectoryRoot, KeyRange, Proof};

pub use self::file::DirectoryIndex;
pub use self::whereabouts::Located;
use self::whereabouts::Whereabouts;
use crate::Listing;

/// A whole directory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Directory {
    /// The objects, the oldest first.
    pub catalogue: Vec<Catalogued>,
    /// Each driver that has an upload in them.
    pub drivers: BTreeMap<PublicKey, Account>,
    /// How many of the first objects were made under rules 4. It is not known whose uploads those have, and they keep no notice's date.
    unindexed: usize,
    whereabouts: BTreeMap<PublicKey, Whereabouts>,
}

/// An object's batches do not follow the last one's, or its listings are not of those, or not in each driver's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the object does not follow the last of its directory")]
pub struct OutOfOrder;

impl Directory {
    /// An empty one, to which the first so many objects are to be added as they were under rules 4.
    pub fn with_unindexed(unindexed: usize) -> Self {
        Self { unindexed, ..Self::default() }
    }

    /// Whether the object of some batches is one of those.
    pub fn is_unindexed(&self, batches: &Range<u64>) -> bool {
        self.catalogue.iter().take(self.unindexed).any(|object| object.scope.batches == *batches)
    }

    /// Adds the next object, given its listings. After an error it is as it was.
    pub fn add<'a>(
        &mut self,
        object: Catalogued,
        listings: impl IntoIterator<Item = &'a Listing, IntoIter: Clone>,
    ) -> Result<(), OutOfOrder> {
        let listings = listings.into_iter();
        let (batches, mut last) = (&object.scope.batches, BTreeMap::new());
        let follows = |it: &Listing| {
            batches.contains(&it.batch) && last.insert(it.upload.driver, it.batch).is_none_or(|last| last < it.batch)
        };
        if self.catalogue.last().is_some_and(|it| it.scope.batches.end != batches.start)
            || !listings.clone().all(follows)
        {
            return Err(OutOfOrder);
        }
        let place = self.catalogue.len();
        self.catalogue.push(object);
        for listing in listings {
            if place >= self.unindexed {
                self.whereabouts.entry(listing.upload.driver).or_default().add(place);
            }
            let account = self.drivers.entry(listing.upload.driver).or_default();
            account.add(&listing.tagged());
            listing.rows.iter().for_each(|rows| account.add_key(rows.key, listing.position));
        }
        Ok(())
    }
}
