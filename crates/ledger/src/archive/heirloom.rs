//! Objects that were made and retired in blocks that a decree has dropped.
//!
//! They are all that is left of some batches that the log has kept. Once it lists them in a confirmed table, heirs cut that out of
//! their own, it is salvaged like any that dropped blocks have superseded, and the objects are retired by force.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Catalogued, DirectoryRoot, Table};
use crate::{Custody, Partition, PartitionId, Rejection, Roster, Statement};

/// An heir's word on the table that the log would have, had it kept the blocks which archived its batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heirloom {
    /// The partition.
    pub partition: PartitionId,
    /// Under which the log has taken the signer's committee back.
    pub tenure: u64,
    /// The objects that follow the log's last. If one had dropped batches too, it has been made again without those.
    pub objects: Vec<Catalogued>,
    /// It lists the log's objects and those.
    pub table: Table,
}

impl Statement for Heirloom {
    const DOMAIN: &'static str = "heirloom";
    const IS_OF_AN_ERA: bool = true;
}

impl Partition {
    /// Whether it takes an heir's word on objects: that has all its drivers, and some batch that is in none is beyond rescue.
    pub fn seeks_objects(&self, heir: &Custody, roster: &Roster) -> bool {
        heir.origin.is_some_and(|origin| origin.range == self.range)
            && self
                .beyond_rescue(roster)
                .meets(&(self.archive.end()..heir.decreed_after.max(self.archive.end())).into())
    }

    /// Gives the heir whose it is.
    pub(crate) fn check_heirloom(&self, roster: &Roster, heirloom: &Heirloom) -> Result<&Custody, Rejection> {
        let (Heirloom { tenure, objects, table, .. }, archive) = (heirloom, &self.archive);
        let heir = self.custody(*tenure).filter(|heir| self.seeks_objects(heir, roster)).ok_or(Rejection::NotLost)?;
        let mut catalogue = archive.table().map(|it| it.directory.catalogue.clone()).unwrap_or_default();
        let mut end = archive.end();
        for object in objects {
            (object.scope.batches.start == end && !object.scope.batches.is_empty())
                .then_some(())
                .ok_or(Rejection::Outdated)?;
            catalogue.push(object.leaf());
            end = object.scope.batches.end;
        }
        let is_sound = (table.directory.format, &table.directory.catalogue) == (DirectoryRoot::FORMAT, &catalogue)
            && (objects.last(), table.end) == (Some(&table.last), end)
            && end <= heir.decreed_after
            && (archive.generations..u32::MAX).contains(&table.generation)
            && archive.table().is_none_or(|last| last.keys < table.keys);
        is_sound.then_some(heir).ok_or(Rejection::Malformed)
    }

    pub(crate) fn inherit(&mut self, Heirloom { objects, table, .. }: &Heirloom) {
        (self.archive.has_begun, self.archive.generations) = (true, table.generation + 1);
        self.archive.unretired.extend_from_slice(objects);
        self.archive.table = Some(table.clone().into());
        self.drop_draft();
    }
}
