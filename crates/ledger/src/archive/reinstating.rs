//! Moving the boundary back, if the key table is lost while the committee that retired some batches still has their shares.
//!
//! The log has not followed who holds those. So every member is taken to lack them until it says otherwise, and the table is not
//! forgotten before then.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Catalogued;
use crate::upheaval::Upheaval;
use crate::{Boundary, Moment, Partition, Position, Ranges, Roster, Rules};

/// What the retirements of one committee have taken out of the state. It goes with that committee's shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Remains {
    /// Where the window began before the first of them.
    boundary: Boundary,
    objects: Vec<Catalogued>,
    /// With their numbers.
    row_groups: Vec<(u32, Ranges)>,
    /// The packs that stood for their sources then, and the rows of those.
    packs: (Ranges, u64),
}

impl Partition {
    /// How often its boundary has moved back.
    pub fn reinstatements(&self) -> u32 {
        self.retiring.reinstatements
    }

    /// Comes before the sitting committee retires the batches below some number.
    pub(super) fn note_remains(&mut self, end: u64) {
        let earlier = self.retiring.remains.take().filter(|_| self.retiring.tenure == self.tenure);
        let mut remains = earlier.unwrap_or_else(|| Remains {
            boundary: self.boundary().clone(),
            objects: Vec::new(),
            row_groups: Vec::new(),
            packs: (self.retired.packs(), self.packing.rows),
        });
        let groups = self.row_groups.iter().filter(|(_, sources)| sources.meets(&(0..end).into()));
        remains.row_groups.extend(groups.map(|(group, sources)| (group, sources.clone())));
        remains.objects.extend(self.archive.unretired.iter().filter(|it| it.scope.batches.end <= end).cloned());
        self.retiring.remains = Some(remains);
    }

    /// After a decree that committee may have erased them in dropped blocks, and its heirs have the table.
    pub(crate) fn must_reinstate(&self, roster: &Roster) -> bool {
        let custody = self.retiring.remains.as_ref().and(self.custody(self.retiring.tenure));
        custody.is_some_and(|it| roster.serving(&it.committee).count() > it.committee.t())
            && self.standing_table().is_some_and(|table| self.is_out_of_reach(table, roster))
            && self.decreed_after().is_none()
    }

    /// Running jobs have cut their rows at the boundary, and cut them again only for a new tenure. So one begins.
    pub(crate) fn reinstate(&mut self, rules: Rules, at: Position, now: Moment) {
        let (Some(remains), Some(table)) = (self.retiring.remains.take(), self.retiring.table) else { return };
        let batches = Ranges::from(remains.boundary.batches()..self.boundary().batches()).without(&self.lost);
        (self.retiring.boundary, self.retiring.announced) = (remains.boundary, None);
        let (retirer, is_standing) = (self.retiring.tenure, !self.archived_batches().is_empty());
        self.retiring.table = is_standing.then_some(table);
        self.retiring.reinstatements += 1;
        for custody in self.custodies_mut() {
            if !is_standing {
                custody.derived.set_holders(table, custody.holders_of(table.number()));
            }
            custody.doubt(at, &batches, custody.tenure == retirer);
        }
        self.archive.unretired.splice(..0, remains.objects);
        self.archive.flaw = None;
        self.drop_draft();
        remains.row_groups.into_iter().for_each(|(group, sources)| self.row_groups.restore(group, sources));
        let (mut packs, rows) = remains.packs;
        packs.add(&self.retired.packs());
        self.packing.rows = rows;
        self.row_groups.dissolve(&self.lost);
        self.set_retired(&packs);
        self.undergo(Upheaval::Reinstatement(rules));
        if self.incoming().is_none() {
            self.appoint(self.committee.clone(), now);
        }
    }
}
