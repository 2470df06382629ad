//! Moving the [boundary](Boundary) past objects, whose batches then stand on the settled key table alone.
//!
//! A retirement destroys nothing. The retired shares are handed on no more, and go at a Release, which demands the table in their place.
//! Jobs that are running have cut those rows already. So while any run, the first word only *announces* the boundary to later
//! jobs, and a second moves it once the earlier ones have ended.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use super::{Archive, Catalogued, Flaw, Name, Table};
use crate::upheaval::Upheaval;
use crate::{
    Attested, Boundary, Handover, Moment, Network, Partition, PartitionId, Position, Ranges, Rejection, Roster, Rules,
    Statement,
};

/// The signers' word on the objects up to a boundary. Each has fetched them from the slots and restored them, and found them equal
/// to the packs. It has just heard from the owners of enough slots, and read the key table back.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retirement {
    /// The partition.
    pub partition: PartitionId,
    /// The signers' committee, which sits.
    pub tenure: u64,
    /// When they said so, by the council's clock. It counts for as long as a [`Handover`] does.
    pub made_ms: u64,
    /// See [`Partition::basis`].
    pub basis: Digest,
    /// Where the window is to begin. The state has no batch's size, and no earlier hash of the history.
    pub boundary: Boundary,
    /// The [places](crate::Span::locate) of the drivers whose trips before that were given up, which only the records tell.
    pub bereft: BTreeSet<u64>,
}

impl Retirement {
    /// They take half of the longest entry.
    pub const MOST_BEREFT: usize = 1 << 16;

    /// The same under any rules.
    fn most_bereft(rules: Rules) -> usize {
        if rules.has(crate::Feature::LargePools) { Self::MOST_BEREFT } else { crate::uploaders::MOST }
    }
}

impl Statement for Retirement {
    const DOMAIN: &'static str = "retirement";
    const IS_OF_AN_ERA: bool = true;
}

/// The signers' word that the first object that is due cannot be retired. It is then made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spoilage {
    /// The partition.
    pub partition: PartitionId,
    /// The signers' committee, which sits.
    pub tenure: u64,
    /// When they said so, as in a [`Retirement`].
    pub made_ms: u64,
    /// The object.
    pub name: Name,
    /// Whether they have read it, and found it unlike the packs. Either may be wrong, so those are made again too.
    pub differs: bool,
}

impl Statement for Spoilage {
    const DOMAIN: &'static str = "spoilage";
    const IS_OF_AN_ERA: bool = true;
}

/// What a partition may retire, as far as its own part of the state tells.
#[derive(Clone, Copy, Debug)]
pub struct Retirable<'a> {
    /// The table that they would stand on.
    pub table: &'a Table,
    /// The first few of its objects that are not retired.
    pub objects: &'a [Catalogued],
    /// Whether some of their shares are beyond rescue. The archive is then all that is left of those, so nothing else is waited for.
    pub is_forced: bool,
}

impl Retirable<'_> {
    /// Leaves out the objects that have any batch from some number on.
    #[must_use]
    pub fn below(self, end: u64) -> Self {
        Self { objects: &self.objects[..self.objects.partition_point(|it| it.scope.batches.end <= end)], ..self }
    }
}

impl Archive {
    /// Forgets every table. The next object begins at some batch, and its table has no earlier key or account.
    fn begin_again(&mut self, start: u64) {
        *self = Self { has_begun: self.has_begun, generations: self.generations, start, ..Self::default() };
    }
}

impl Partition {
    /// The key table that stands for its retired batches, if it has any.
    pub fn standing_table(&self) -> Option<&Table> {
        self.archive.numbered(self.retiring.table?.number())
    }

    /// The batches in confirmed objects that are neither retired nor false, for as long as their table can be had.
    pub(crate) fn restorable(&self, roster: &Roster) -> Ranges {
        let mut tables = self.archive.table().into_iter().chain(self.archive.settled());
        let end = tables.find(|table| !self.is_out_of_reach(table, roster)).map_or(0, Table::end);
        let first = self.archive.spoilt().filter(|_| self.archive.flaw == Some(Flaw::False));
        (first.map_or(self.boundary().batches(), |object| object.scope.batches.end)..end).into()
    }

    /// The spoilt object, if lost shares wait for it, since no later one is retired before it. No handoff could end meanwhile.
    pub(crate) fn blocking_object(&self, roster: &Roster) -> Option<&Catalogued> {
        let spoilt = self.archive.spoilt().filter(|_| self.incoming().is_none())?;
        self.beyond_rescue(roster).meets(&self.restorable(roster)).then_some(spoilt)
    }

    /// The batches of which only an object is left: the retired ones, and any whose shares are beyond rescue.
    pub fn only_archived(&self, roster: &Roster) -> Ranges {
        let (mut batches, restorable) = (self.archived_batches(), self.restorable(roster));
        batches.add(&restorable.without(&restorable.without(&self.beyond_rescue(roster))));
        batches
    }

    pub(super) fn beyond_rescue(&self, roster: &Roster) -> Ranges {
        self.scarce(self.committee.t() + 1, |committee| roster.serving(committee))
    }

    /// `None` unless a quorum of the sitting committee holds the table.
    pub fn retirable(&self, roster: &Roster) -> Option<Retirable<'_>> {
        let objects = Some(self.archive.unretired()).filter(|it| !it.is_empty())?;
        let lost = self.beyond_rescue(roster);
        let has_lost = |object: &Catalogued| lost.meets(&object.scope.batches.clone().into());
        // One that cannot be made again is given another chance to be read.
        self.archive.flaw.is_none_or(|flaw| flaw == Flaw::Unreadable && has_lost(&objects[0])).then_some(())?;
        let due = match objects.iter().rposition(has_lost) {
            Some(last) => Retirable { table: self.archive.table()?, objects: &objects[..=last], is_forced: true },
            None => {
                (self.custodies().count() == 1 && self.decreed_after().is_none()).then_some(())?;
                let table = self.archive.settled()?;
                // One that has been made again has a later key.
                let is_ready = |it: &&Catalogued| it.key < table.keys && self.is_counted(it.scope.batches.end);
                Retirable { table, objects: &objects[..objects.iter().take_while(is_ready).count()], is_forced: false }
            }
        };
        let holders = self.holders_of(due.table.number()).among(roster.serving(&self.committee));
        (holders.count() >= self.committee.quorum() && !due.objects.is_empty()).then_some(due)
    }

    /// The first object that is due, unless it is all that is left of some batch. Its owners may only be away.
    pub fn spoilable(&self, roster: &Roster) -> Option<&Catalogued> {
        let first = self.retirable(roster)?.objects.first()?;
        (!self.beyond_rescue(roster).meets(&first.scope.batches.clone().into())).then_some(first)
    }

    /// Commits to a table, to its holders and to the history's last amendment. Any change of those voids a retirement's signatures.
    pub fn basis(&self, table: &Table) -> Digest {
        let reshared = self.reshared_like(&Ranges::from_iter([table.number()]));
        Digest::of("basis of a retirement", &(table.generation, reshared, &self.drawn_after))
    }

    /// Checks all of a retirement that the partition alone can tell.
    pub(crate) fn check_retirement(
        &self,
        (network, roster): (&Network, &Roster),
        now: Moment,
        due: Retirable,
        attested: &Attested<Retirement>,
    ) -> Result<(), Rejection> {
        let Retirement { tenure, made_ms, basis, ref boundary, ref bereft, .. } = attested.statement;
        let last = due.objects.iter().find(|it| it.scope.batches.end == boundary.batches());
        let is_fresh = now.time_ms <= made_ms.saturating_add(Handover::LIFE_MS);
        let last = last.filter(|_| is_fresh && (tenure, basis) == (self.tenure, self.basis(due.table)));
        let position = self.position_after(last.ok_or(Rejection::Outdated)?);
        let signers = attested.verify(network, &self.committee, self.committee.quorum())?;
        let holders = self.holders_of(due.table.number()).among(roster.serving(&self.committee));
        let is_within = boundary.extent.each(self.extent, u64::min) == boundary.extent
            && bereft.len() <= Retirement::most_bereft(network.rules);
        if !boundary.records.is_well_formed() || !is_within || boundary.position != position {
            Err(Rejection::Malformed)
        } else if holders.among(signers).count() < self.committee.quorum() {
            Err(Rejection::NotReady)
        } else {
            Ok(())
        }
    }

    /// Has an object made again.
    pub(crate) fn spoil(
        &mut self,
        (network, roster): (&Network, &Roster),
        now: Moment,
        attested: &Attested<Spoilage>,
    ) -> Result<(), Rejection> {
        let Spoilage { tenure, made_ms, name, differs, .. } = attested.statement;
        let is_current = tenure == self.tenure && now.time_ms <= made_ms.saturating_add(Handover::LIFE_MS);
        let object = self.spoilable(roster).filter(|object| is_current && object.name == name);
        let batches = Ranges::from(object.ok_or(Rejection::Outdated)?.scope.batches.clone());
        attested.verify(network, &self.committee, self.committee.quorum())?;
        if differs {
            self.undergo(Upheaval::Spoilage(&batches.without(self.retired.batches())));
        }
        self.archive.flaw = Some(if differs { Flaw::False } else { Flaw::Unreadable });
        self.drop_draft();
        Ok(())
    }

    /// Whether an announced boundary would send jobs to an object that is spoilt, or whose table has been forgotten.
    pub(crate) fn has_void_announcement(&self) -> bool {
        let has_object = |end| self.archive.unretired.iter().any(|object| object.scope.batches.end == end);
        let announced = self.retiring.announced.as_ref();
        announced.is_some_and(|(_, boundary)| self.archive.flaw.is_some() || !has_object(boundary.batches()))
    }

    /// The [position](Boundary::position) of the boundary that follows an object.
    pub fn position_after(&self, object: &Catalogued) -> Position {
        self.boundary().position.max(*object.positions.end())
    }

    /// Moves the boundary. The table is the settled one from here on, if it was not.
    pub(crate) fn retire_until(
        &mut self,
        rules: Rules,
        (at, now): (Position, Moment),
        boundary: Boundary,
        table: &Table,
    ) {
        let end = boundary.batches();
        self.note_remains(end);
        if self.archive.flaw.take().is_some() {
            self.drop_draft();
        }
        self.archive.unretired.retain(|object| object.scope.batches.end > end);
        self.archive.settled = Some(table.clone().into());
        self.retiring.announced.take_if(|(_, announced)| announced.batches() <= end);
        let retired_packs = self.retired.batches().without(&self.archived_batches());
        let kept_packs = retired_packs.without(&(0..end).into());
        self.packing.rows = self.packing.rows.saturating_mul(kept_packs.count()) / retired_packs.count().max(1);
        (self.retiring.boundary, self.retiring.tenure) = (boundary, self.tenure);
        self.row_groups.begin_at(end);
        self.undergo(Upheaval::Retirement(rules));
        self.stand_on(at, now, table);
    }

    /// The table that the retired batches should stand on, if they do not. That is the settled one, or else a later one that has
    /// outlived it, since that has all its keys.
    pub(crate) fn next_to_stand_on(&self, roster: &Roster) -> Option<&Table> {
        let (standing, settled) = (self.retiring.table?, self.archive.settled()?);
        let has_outlived = |it: &&Table| self.is_out_of_reach(settled, roster) && !self.is_out_of_reach(it, roster);
        let later = self.archive.table().filter(|&it| it != settled && settled.batch() == standing);
        later.filter(has_outlived).or(Some(settled).filter(|it| it.batch() != standing))
    }

    /// In every committee, a table's holders become those of the retired batches. That is a re-sharing to whoever has just said what it holds.
    pub(crate) fn stand_on(&mut self, at: Position, now: Moment, table: &Table) {
        let archived = self.archived_batches();
        for custody in self.custodies_mut() {
            custody.set_holders(&archived, custody.holders_of(table.number()));
            (custody.reshared, custody.derived.reshared) = (at, at);
        }
        self.archive.settled = Some(table.clone().into());
        self.retiring.table = Some(table.batch()).filter(|_| !archived.is_empty());
        self.packing.retired_ms = now.time_ms;
        let standing = self.retiring.table;
        self.retain_derived(|batch| Some(batch) != standing);
        self.drop_spent_tables();
        self.set_retired(&self.retired.packs());
    }

    /// Whether giving some batches up would take the tables along, and so others of which only an object is left. Those are about to
    /// be retired by force, unless the groups give them up too.
    pub(crate) fn would_strand(&self, batches: &Ranges, roster: &Roster) -> bool {
        self.retiring.table.is_some()
            && self.archived_batches().without(batches).is_empty()
            && !self.only_archived(roster).without(batches).is_empty()
    }

    /// Follows a loss. If that took every retired batch, or every batch, the tables go too. Says whether any retired batch stood on one.
    pub(crate) fn give_up_tables(&mut self) -> bool {
        let stood = self.retiring.table.is_some() && self.archived_batches().is_empty();
        if self.archive.has_begun && (stood || self.lost.count() == self.extent.batches) {
            self.archive.begin_again(self.unkept().count());
            (self.retiring.table, self.retiring.announced, self.retiring.remains) = (None, None, None);
            self.drop_spent_tables();
        }
        stood
    }
}
