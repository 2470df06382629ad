//! What the state has of a partition's archive. It does not grow with the objects: those are listed in a [directory](DirectoryRoot).
//!
//! Each object comes with a new *key table*, a derived batch that has all the keys of the last one and a few more. A table is first
//! *keyed*, then a *draft* that names the object, then *confirmed*, and *settled* once a Release has found it with the next committee. Until then all that it adds can be
//! made again from the indexed rows, so the log simply forgets one that is lost.

mod catalogue;
mod directory;
mod drafting;
mod heirloom;
mod recounting;
mod reinstating;
mod restoring;
mod retiring;
mod terms;
mod withdrawing;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::catalogue::{Catalogued, Name, Scope, sample_hash};
pub use self::directory::{Account, DirectoryRoot, KeyRange, Page, Proof, Tagged, link};
pub use self::drafting::Draft;
pub use self::heirloom::Heirloom;
pub use self::recounting::Recount;
pub(crate) use self::reinstating::Remains;
pub use self::restoring::Reading;
pub(crate) use self::restoring::{Allowance, Restoring};
pub use self::retiring::{Retirable, Retirement, Spoilage};
pub use self::terms::Archiving;
pub use self::withdrawing::ArchivedWithdrawal;
use crate::{Derived, Kind, Partition, Position, Roster, Seats};

/// After so many, an object is one row group.
const MOST_SETBACKS: u8 = 3;

/// One generation of a partition's key table.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Table {
    /// Its number among the partition's, which is never used again.
    pub generation: u32,
    /// How many keys it has, erased ones included. Each is a sealed row, and keeps its number for good.
    pub keys: u64,
    /// Its objects and drivers.
    pub directory: DirectoryRoot,
    /// The length of that, as members store it.
    pub directory_bytes: u64,
    /// The object that it came with. That is the last of its catalogue, unless it has replaced a spoilt one.
    pub last: Catalogued,
    /// Its objects have all the batches below this.
    pub end: u64,
}

impl Table {
    /// The derived batch that it is.
    pub fn batch(&self) -> Derived {
        Derived { kind: Kind::Table, index: self.generation }
    }

    /// Its number among the partition's batches.
    pub fn number(&self) -> u64 {
        self.batch().number()
    }

    /// Its objects have all the batches below this.
    pub fn end(&self) -> u64 {
        self.end
    }
}

/// Why an object is to be made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Flaw {
    /// Its owners may only be away, so it can still stand for shares that are lost.
    Unreadable,
    /// It differs from its packs, or its key is gone.
    False,
}

/// One partition's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Archive {
    pub(crate) has_begun: bool,
    generations: u32,
    /// The first batch of its first object. Any earlier ones went with a table that was given up.
    start: u64,
    /// How many more drafts have lately been dropped by draws than confirmed. Each halves the next object.
    pub(crate) setbacks: u8,
    draft: Option<Arc<Table>>,
    table: Option<Arc<Table>>,
    settled: Option<Arc<Table>>,
    /// The confirmed objects that are not retired, the oldest first.
    pub(crate) unretired: Vec<Catalogued>,
    /// That of the first of those.
    pub(crate) flaw: Option<Flaw>,
}

impl Archive {
    /// Whether the partition has ever outgrown its window. Until then it encrypts nothing.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// The table with the keys under which an object is being encrypted. Its catalogue has no name for that yet.
    pub fn keyed(&self) -> Option<&Table> {
        self.draft.as_deref().filter(|draft| draft.last.name == Name::NONE)
    }

    /// The table that awaits its confirmation.
    pub fn draft(&self) -> Option<&Table> {
        self.draft.as_deref().filter(|draft| draft.last.name != Name::NONE)
    }

    /// The last that was confirmed.
    pub fn table(&self) -> Option<&Table> {
        self.table.as_deref()
    }

    /// The last that has been through a Release. It is kept, and handed on, until another has.
    pub fn settled(&self) -> Option<&Table> {
        self.settled.as_deref()
    }

    /// Those three, the newest first. One may come twice.
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        [self.draft(), self.table(), self.settled()].into_iter().flatten()
    }

    /// All that members keep, which the keyed one is among.
    pub fn kept(&self) -> impl Iterator<Item = &Table> {
        self.keyed().into_iter().chain(self.tables())
    }

    /// The one of them with some number among the partition's batches.
    pub fn numbered(&self, number: u64) -> Option<&Table> {
        self.kept().find(|table| table.number() == number)
    }

    /// The generation of the next draft.
    pub fn next_generation(&self) -> u32 {
        self.generations
    }

    /// The batches below this are in confirmed objects. It goes down if a table is lost before it is settled.
    pub fn end(&self) -> u64 {
        self.table().map_or(self.start, Table::end)
    }

    /// The object that the committee has found unreadable, or unlike its rows. The next draft takes its place, under a new key.
    pub fn spoilt(&self) -> Option<&Catalogued> {
        self.unretired.first().filter(|_| self.flaw.is_some())
    }

    /// The confirmed objects whose batches are still indexed, the oldest first.
    pub fn unretired(&self) -> &[Catalogued] {
        &self.unretired
    }

    /// Follows a withdrawal. Keys that are being given out take no account of it, so their table's number is spent.
    pub(crate) fn void_keying(&mut self) {
        self.generations += u32::from(self.has_begun && self.draft.is_none());
    }
}

impl Partition {
    /// Its archive.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The uploads up to this position have been given keys, if any have. No withdrawal may end before it, or begin inside a key.
    pub fn keyed_until(&self) -> Option<Position> {
        let newest = self.archive.kept().next()?;
        self.archive.unretired.last().into_iter().chain([&newest.last]).map(|object| self.position_after(object)).max()
    }

    /// Follows a Release. A member signs for one only if the table that the log takes it to hold has read back.
    pub(crate) fn settle_table(&mut self, signers: Seats) {
        let Some(table) = self.archive.table.clone().filter(|it| self.archive.settled() != Some(it)) else { return };
        if self.incoming().is_none()
            && self.holders_of(table.number()).among(signers).count() >= self.committee.quorum()
        {
            self.archive.settled = Some(table);
            self.drop_spent_tables();
        }
    }

    /// Follows a draw. An object that takes longer than the time between two handoffs would never be finished.
    pub(crate) fn interrupt_draft(&mut self) {
        self.archive.setbacks = MOST_SETBACKS.min(self.archive.setbacks + u8::from(self.archive.draft.is_some()));
        self.drop_draft();
    }

    /// The keys that it added go when the stores that have them are erased, and its ciphertext is then of no use to anybody.
    pub(crate) fn drop_draft(&mut self) {
        self.archive.draft = None;
        self.drop_spent_tables();
    }

    fn is_out_of_reach(&self, table: &Table, roster: &Roster) -> bool {
        self.custodies().all(|custody| {
            let holders = custody.holders_of(table.number()).among(roster.serving(&custody.committee));
            holders.count() <= custody.committee.t()
        })
    }

    /// Whether it has a table that no committee could rescue, and that it can do without.
    pub(crate) fn must_fall_back(&self, roster: &Roster) -> bool {
        let newest = self.archive.kept().next();
        newest.is_some_and(|table| self.is_out_of_reach(table, roster) && !self.is_needed(table, roster))
    }

    /// Whether retired batches stand on a table, or it alone has some whose shares are beyond rescue. Its holders may come back.
    fn is_needed(&self, table: &Table, roster: &Roster) -> bool {
        let earlier = self.archive.settled().filter(|&settled| settled != table).map_or(0, Table::end);
        let only_its = earlier.max(self.boundary().batches())..table.end();
        self.retiring.table == Some(table.batch())
            || (self.archive.table() == Some(table) && self.beyond_rescue(roster).meets(&only_its.into()))
    }

    /// The table that heirs are to cut out of a later one. Dropped blocks may have retired the batches that only it has.
    pub fn bequeathed_table(&self, roster: &Roster) -> Option<&Table> {
        let table = self.archive.table().filter(|table| self.retiring.table != Some(table.batch()))?;
        let has_heirs = self.custodies().any(|custody| custody.origin.is_some());
        (has_heirs && self.is_out_of_reach(table, roster) && self.is_needed(table, roster)).then_some(table)
    }

    /// Forgets the newest table. The objects that only it had are made again, under new keys.
    pub(crate) fn fall_back(&mut self) {
        let archive = &mut self.archive;
        if archive.draft.take().is_none() {
            archive.settled.take_if(|settled| archive.table.as_ref() == Some(settled));
            archive.table = archive.settled.clone();
            let end = archive.end();
            archive.unretired.retain(|object| object.scope.batches.end <= end);
            // It may have replaced one that the settled table still has.
            let keys = archive.table().map_or(0, |table| table.keys);
            let first = archive.unretired.first();
            archive.flaw = first.and_then(|it| (it.key >= keys).then_some(Flaw::False).or(archive.flaw));
        }
        self.drop_spent_tables();
    }

    fn drop_spent_tables(&mut self) {
        let kept = Vec::from_iter(self.archive.kept().map(Table::batch));
        self.retain_derived(|batch| batch.kind != Kind::Table || kept.contains(&batch));
    }
}
