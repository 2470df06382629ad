//! Packs: the derived batches that take the place of their sources.
//!
//! A pack is made like any derived batch, and until its sources are retired it can be lost like one. The committee then *confirms*
//! it: each signer has read it back, and has waited for its fellows to be topped up. Jobs that begin later are ready to read it.
//! A confirmation that finds no earlier job running also *retires* the sources.
//!
//! From then on, to hold a retired batch is to hold its pack. So a pack is lacked, demanded, found scarce and given up under the
//! numbers of its sources, by the very rules that protect saved batches. The sources' own shares are handed on no more, and are
//! destroyed only by a Release, for which the next committee must hold the pack.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::upheaval::Upheaval;
use crate::{
    Attested, Derived, Handover, Kind, Moment, Network, Partition, PartitionId, Position, Ranges, Rejection, Roster,
    Rules, Statement,
};

/// So many packed rows are about as much to hand over as one that is not.
const SHRINKAGE: u64 = 40;

/// The signers' word that they have just read a pack back, and that their fellows have had the time to get it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    /// The partition.
    pub partition: PartitionId,
    /// The signers' committee, which sits.
    pub tenure: u64,
    /// When they said so, by the council's clock. It counts for as long as a [`Handover`] does.
    pub made_ms: u64,
    /// Which batch.
    pub batch: Derived,
    /// The committee's [last re-sharing](crate::DerivedHoldings::reshared) of derived batches. A later one may have left holders out.
    pub reshared: Position,
    /// The rows that are packed once this is, padding included. The state has no batch's size.
    pub packed_rows: u64,
}

impl Statement for Confirmation {
    const DOMAIN: &'static str = "confirmation";
    const IS_OF_AN_ERA: bool = true;
}

/// A partition's retired batches, and what stands for them: the key table for those before the [boundary](crate::Boundary), and
/// packs for any later ones. Here the table is just one more pack.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Retired {
    batches: Ranges,
    /// By the pack's number.
    sources: BTreeMap<u64, Ranges>,
    /// By the end of each range of sources: its start, and the pack's number.
    packs: BTreeMap<u64, (u64, u64)>,
    /// The number of the first batch that is not in the archive.
    boundary: u64,
}

impl Retired {
    /// The saved batches.
    pub fn batches(&self) -> &Ranges {
        &self.batches
    }

    /// Their packs.
    pub fn packs(&self) -> Ranges {
        self.sources.keys().copied().collect()
    }

    /// The batches that a pack stands for, if they are retired.
    pub fn sources(&self, pack: u64) -> Option<&Ranges> {
        self.sources.get(&pack)
    }

    fn pack_of(&self, batch: u64) -> Option<u64> {
        let (_, &(start, pack)) = self.packs.range(batch.checked_add(1)?..).next()?;
        (start <= batch).then_some(pack)
    }

    /// What members store for some saved batches: the packs of the retired ones, and the others themselves.
    pub fn stored_for(&self, batches: &Ranges) -> Ranges {
        let mut stored = batches.without(&self.batches);
        for range in batches.as_slice() {
            let reaching = self.packs.range(range.start.saturating_add(1)..).map(|it| *it.1);
            reaching.take_while(|&(start, _)| start < range.end).for_each(|(_, pack)| stored.insert(pack..pack + 1));
        }
        stored
    }

    /// Some batches, with its sources in the place of each pack that stands for them.
    pub fn stood_for(&self, stored: &Ranges) -> Ranges {
        let mut batches = stored.clone();
        for (&pack, sources) in
            stored.as_slice().iter().filter(|it| !it.is_empty()).flat_map(|it| self.sources.range(it.clone()))
        {
            batches.remove(pack..pack + 1);
            batches.add(sources);
        }
        batches
    }

    /// How much some saved batches are to hand over, if all have as many rows.
    pub(crate) fn weigh(&self, batches: &Ranges) -> u64 {
        let batches = batches.without(&(0..self.boundary).into());
        batches.count() + (SHRINKAGE - 1) * batches.without(&self.batches).count()
    }

    fn add(&mut self, pack: u64, sources: &Ranges) {
        self.batches.add(sources);
        self.packs.extend(sources.as_slice().iter().map(|range| (range.end, (range.start, pack))));
        self.sources.insert(pack, sources.clone());
    }
}

/// The rest of what the state has of a partition's packs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Packing {
    /// When each pack whose sources are not retired was first confirmed, by its row group.
    pub confirmed_ms: BTreeMap<u32, u64>,
    /// When batches were last retired.
    pub retired_ms: u64,
    pub rows: u64,
}

impl Partition {
    /// How many of its rows are only in packs. From a split or a loss until the next retirement, this is an estimate.
    pub fn packed_rows(&self) -> u64 {
        self.packing.rows.min(self.indexed().rows)
    }

    /// How much there is to hand over, in rows that are not packed.
    pub fn size(&self) -> u64 {
        self.indexed().rows - self.packed_rows() + self.packed_rows() / SHRINKAGE
    }

    /// The number of the pack that has a saved batch, or would have it, if that is in a row group.
    pub fn pack_of(&self, batch: u64) -> Option<u64> {
        let group = || self.row_groups.iter().find(|(_, sources)| sources.contains(batch));
        let retired = self.retired.pack_of(batch).filter(|&number| Derived::is_pack(number));
        retired.or_else(|| Some(Derived::pack(group()?.0).number()))
    }

    /// The saved batches that a job which began at some time may have to read from packs. It is the same for as long as that runs.
    pub fn packed_for(&self, began_ms: u64) -> Ranges {
        let mut batches = self.retired.batches.without(&self.archived_batches());
        let confirmed = self.packing.confirmed_ms.iter().filter(|it| *it.1 < began_ms);
        confirmed.for_each(|(&group, _)| batches.add(&self.row_groups[group]));
        batches
    }

    /// Whether every job that has been running since some time is ready for a row group's pack.
    pub(crate) fn may_retire(&self, group: u32, oldest_job_ms: Option<u64>) -> bool {
        oldest_job_ms.is_none_or(|began_ms| self.packing.confirmed_ms.get(&group).is_some_and(|&ms| ms < began_ms))
    }

    /// Whether a confirmation of that pack would be the first, or would retire its sources.
    pub(crate) fn would_confirm(&self, group: u32, oldest_job_ms: Option<u64>) -> bool {
        !self.packing.confirmed_ms.contains_key(&group) || self.may_retire(group, oldest_job_ms)
    }

    /// Checks that a confirmation is fresh, and that a quorum of its signers hold the batch.
    pub(crate) fn check_confirmation(
        &self,
        (network, roster): (&Network, &Roster),
        now: Moment,
        attested: &Attested<Confirmation>,
    ) -> Result<(), Rejection> {
        let Confirmation { tenure, made_ms, batch, reshared, .. } = attested.statement;
        if (tenure, reshared) != (self.tenure, self.derived.reshared) {
            return Err(Rejection::Outdated);
        }
        let signers = attested.verify(network, &self.committee, self.committee.quorum())?;
        let holders = self.holders_of(batch.number()).among(roster.serving(&self.committee));
        if now.time_ms > made_ms.saturating_add(Handover::life_ms(network)) {
            return Err(Rejection::Outdated);
        } else if holders.among(signers).count() < self.committee.quorum() {
            return Err(Rejection::NotReady);
        }
        Ok(())
    }

    /// Takes a confirmation that is due.
    pub(crate) fn confirm(
        &mut self,
        (network, roster): (&Network, &Roster),
        (at, now): (Position, Moment),
        oldest_job_ms: Option<u64>,
        attested: &Attested<Confirmation>,
    ) -> Result<(), Rejection> {
        self.check_confirmation((network, roster), now, attested)?;
        let Confirmation { batch, packed_rows, .. } = attested.statement;
        if self.may_retire(batch.index, oldest_job_ms) {
            self.retire(network.rules, at, batch);
            (self.packing.retired_ms, self.packing.rows) = (now.time_ms, packed_rows);
        } else {
            self.packing.confirmed_ms.insert(batch.index, now.time_ms);
        }
        Ok(())
    }

    /// In every committee, the pack's holders become those of its sources. That is a re-sharing to whoever has just said what it holds.
    fn retire(&mut self, rules: Rules, at: Position, pack: Derived) {
        let sources = self.row_groups[pack.index].clone();
        for custody in self.custodies_mut() {
            custody.set_holders(&sources, custody.derived.holders_of(pack.number()));
            (custody.reshared, custody.derived.reshared) = (at, at);
        }
        self.undergo(Upheaval::Packing(rules, pack.index));
        let mut packs = self.retired.packs();
        packs.insert(pack.number()..pack.number() + 1);
        self.set_retired(&packs);
    }

    /// Has these packs stand for their row groups, but for those that have been dissolved, and the key table for the archive.
    pub(crate) fn set_retired(&mut self, packs: &Ranges) {
        let mut retired = Retired { boundary: self.boundary().batches(), ..Retired::default() };
        let archived = self.archived_batches();
        let table = self.retiring.table.map(|table| (table.number(), &archived));
        let all = self.row_groups.iter().map(|(group, sources)| (Derived::pack(group).number(), sources));
        for (pack, sources) in all.filter(|(pack, _)| packs.contains(*pack)).chain(table) {
            if !sources.is_empty() {
                retired.add(pack, sources);
            }
        }
        let retired = Arc::new(retired);
        self.custodies_mut().for_each(|custody| custody.retired = retired.clone());
    }

    /// Those of some scarce batches that the groups may give up, and all that would go with them. A pack is lost whole, whatever
    /// liars say that they hold of it. And a batch is not lost while `needed` members hold a pack that can still take its place.
    pub(crate) fn lost_with(&self, scarce: &Ranges, needed: usize, roster: &Roster) -> Ranges {
        let held = self.custodies().flat_map(|custody| Vec::from_iter(custody.derived_held(needed, roster).iter()));
        let packs = held.filter_map(Derived::numbered).filter(|batch| batch.kind == Kind::Pack);
        packs.fold(self.whole_packs(scarce), |lost, pack| lost.without(&self.row_groups[pack.index]))
    }

    /// Some saved batches, and all that are retired into the same packs.
    pub(crate) fn whole_packs(&self, batches: &Ranges) -> Ranges {
        self.retired.stood_for(&self.retired.stored_for(batches))
    }
}
