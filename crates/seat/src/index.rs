//! What a partition's history adds up to, from its boundary on. All of it is public, and none of it is kept on disk.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{
    Derived, Event, Extent, Kind, Load, Partition, Position, Ranges, Record, Resharing, Retired, RowGroups, Seats, Span,
};
use ledgerline_sharing::Digest;
use ledgerline_store::BatchId;

use super::drivers::Drivers;
use super::formers::{Former, Formers};
use super::saved::{Saved, Taken};

/// A partition's part of a version.
#[derive(Clone, Default)]
pub struct Selection {
    /// Its batches, in order. Those that are lost are missing.
    pub batches: Vec<Saved>,
    /// The uploads in them that it leaves out, each as its batch's number and its driver. Their rows must not be read.
    pub excluded: HashSet<(u64, PublicKey)>,
    /// The drivers of the batches that are missing, as far as their records are left. Any later trip of theirs may be one of those.
    pub bereft: HashSet<PublicKey>,
    /// Whether the partition has batches in the archive too. None of those is listed here.
    pub archived: bool,
}

/// The records of a partition's window, and of one committee's re-sharings, added up as far as they have been read.
#[derive(Debug, Default)]
pub struct Index {
    /// The seat's drivers, or all. Records from before a split list the other half's too.
    range: Option<Span>,
    /// The number of the first batch whose record is kept.
    start: u64,
    /// The position of the last that is retired.
    retired_until: Position,
    /// The saved batches from there on.
    batches: VecDeque<Saved>,
    /// When each of them was saved, in Unix time.
    saved_ms: VecDeque<u64>,
    pub(super) derived: DerivedIndex,
    /// How many rows they have in this partition's range.
    pub rows: u64,
    /// And how many runs.
    pub runs: u64,
    /// Whether it has read a stand-in for some record, and so may not know every sharing that the log has named.
    pub(super) is_amended: bool,
    /// It has every record from before this time.
    pub(super) complete_ms: u64,
    drivers: Drivers,
    /// How many uploads without runs a batch has, if any.
    empty: BTreeMap<u64, usize>,
    /// Each of this committee's batches and loads, by the name that it is staged under.
    files: HashMap<Digest, Taken>,
    /// The names of this committee's former sharings.
    replaced: HashSet<Digest>,
    formers: Formers,
    /// The sharings that the store has yet to be told to forget, each with the position of the record that spent it.
    pub(super) spent: VecDeque<(Position, BatchId)>,
}

impl Index {
    pub(super) fn new(range: Span) -> Self {
        Self { range: Some(range), ..Self::default() }
    }

    pub(super) fn range(&self) -> Span {
        self.range.unwrap_or(Span { first: 0, last: u64::MAX })
    }

    /// The number of its first batch. Earlier ones are retired, or went with a total loss.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// The number of the first batch that it has yet to read of.
    pub fn end(&self) -> u64 {
        self.start + self.batches.len() as u64
    }

    /// The [position](ledgerline_ledger::Boundary::position) of the boundary.
    pub fn retired_until(&self) -> Position {
        self.retired_until
    }

    /// Whether any batch has ever been retired into the archive.
    pub fn has_retired(&self) -> bool {
        self.retired_until > Position(0)
    }

    /// The saved batches, in order.
    pub fn saved(&self) -> impl DoubleEndedIterator<Item = &Saved> + Clone {
        self.batches.iter()
    }

    /// The number of the batch that has each of a driver's uploads in the window.
    pub fn uploads_of(&self, driver: &PublicKey) -> &[u64] {
        self.drivers.get(driver).map_or(&[], |(_, batches)| batches)
    }

    /// Each driver, with the position of its first upload in the window.
    pub(super) fn first_uploads(&self) -> impl Iterator<Item = (Position, PublicKey)> {
        let positions = |driver| self.uploads_of(driver).iter().filter_map(|&it| self.get(it)).map(|it| it.position);
        self.drivers.all().filter_map(move |driver| Some((positions(driver).find(|&it| it > Position(0))?, *driver)))
    }

    /// How many drivers have an upload here.
    pub(super) fn driver_count(&self) -> usize {
        self.drivers.all().len()
    }

    /// Their sequence numbers, unless it has none.
    pub fn sequences_of(&self, driver: &PublicKey) -> Option<Range<u64>> {
        self.drivers.get(driver).map(|(first, batches)| first..first + batches.len() as u64)
    }

    /// The batch that has one of them.
    pub fn upload(&self, driver: &PublicKey, sequence: u64) -> Option<&Saved> {
        let (first, batches) = self.drivers.get(driver)?;
        self.get(*batches.get(usize::try_from(sequence.checked_sub(first)?).ok()?)?)
    }

    /// How many uploads a saved batch has. Each driver's runs lie together, and no batch has two of its uploads.
    pub(super) fn uploads_in(&self, batch: u64) -> usize {
        self.get(batch).map_or(0, |saved| saved.drivers().count()) + self.empty_in(batch)
    }

    /// How many of those have no runs.
    pub fn empty_in(&self, batch: u64) -> usize {
        self.empty.get(&batch).copied().unwrap_or(0)
    }

    /// How many rows a driver has in the window, padding included.
    pub fn rows_of(&self, driver: &PublicKey) -> usize {
        self.rows_from(driver, 0)
    }

    /// The same for its uploads from some sequence number on.
    pub fn rows_from(&self, driver: &PublicKey, sequence: u64) -> usize {
        let sequences = self.sequences_of(driver).unwrap_or_default();
        let batches = (sequence.max(sequences.start)..sequences.end).filter_map(|it| self.upload(driver, it));
        batches.flat_map(|saved| saved.runs.iter()).filter(|run| run.0 == *driver).map(|run| run.1).sum()
    }

    /// How many batches come before the last ones that have so many rows between them.
    pub fn before_last(&self, rows: u64) -> u64 {
        let mut later = 0;
        let last = self.batches.iter().rev().take_while(|saved| {
            let is_needed = later < rows;
            later += saved.rows() as u64;
            is_needed
        });
        self.end() - last.count() as u64
    }

    /// How much some batches of the window have of the drivers in a range.
    pub fn extent_in(&self, range: Span, batches: Range<u64>) -> Extent {
        let mut extent = Extent { batches: batches.end.saturating_sub(batches.start), ..Extent::default() };
        for saved in (batches.start.max(self.start)..batches.end).map_while(|number| self.get_saved(number)) {
            let part = (range != self.range()).then(|| saved.within(range));
            let saved = part.as_ref().unwrap_or(saved);
            extent.uploads += saved.drivers().count() as u64;
            extent.logbooks += saved.runs.len() as u64;
            extent.rows += saved.rows() as u64;
        }
        extent
    }

    /// A batch, saved or derived. It has none that is retired into the archive.
    pub fn get(&self, number: u64) -> Option<&Saved> {
        self.get_saved(number).or_else(|| self.derived.get(number))
    }

    fn get_saved(&self, number: u64) -> Option<&Saved> {
        self.batches.get(usize::try_from(number.checked_sub(self.start)?).ok()?)
    }

    /// Whether a batch was saved by some Unix time. A later batch's date says so too, in case the clocks were ahead for this one's.
    pub fn was_saved_by(&self, batch: u64, unix_ms: u64) -> bool {
        self.saved_ms.iter().skip(batch.saturating_sub(self.start) as usize).any(|&saved_ms| saved_ms <= unix_ms)
    }

    /// Whether a sharing is its batch's current one.
    pub fn has(&self, id: &BatchId) -> bool {
        self.get(id.sequence).is_some_and(|saved| saved.sharing == id.name)
    }

    /// Whether this committee has had a sharing of each of some batches. It has none of those that came to it in a pack.
    pub fn has_shared(&self, batches: &Ranges) -> bool {
        batches.iter().all(|number| self.get(number).is_some_and(|saved| saved.sharing != Digest::default()))
    }

    /// Whether the log has ever taken the load that is staged under this name.
    pub fn has_load(&self, name: &Digest) -> bool {
        self.files.contains_key(name)
    }

    /// Whether the log has ever named a sharing. A decree may have dropped one that is still in the store, and perhaps
    /// given its number to other trips.
    pub(crate) fn knows(&self, id: &BatchId) -> bool {
        self.has(id) || self.replaced.contains(&id.name)
    }

    /// Some saved batches that a peer has named, if they are known and one repair session may carry that many.
    pub fn load(&self, batches: &Ranges) -> Option<Vec<Saved>> {
        let saved = |number| self.get_saved(number).cloned();
        Load::may_cover(batches).then(|| batches.iter().map(saved).collect())?
    }

    /// Whether any of some batches has a former sharing, as it does once a holder has been passed over.
    pub fn has_formers(&self, batches: &Ranges) -> bool {
        batches.iter().any(|batch| self.formers.has_any(batch))
    }

    /// Whether a [sponsor](Resharing::sponsor) has room for the current sharings of some batches, should they have to be kept.
    pub fn has_room(&self, sponsor: Option<u8>, batches: &Ranges) -> bool {
        let batches = self.derived.retired.stored_for(batches);
        let keeps_formers =
            |&number: &u64| number < Derived::SERIES || Derived::is_pack(number) || Derived::is_table(number);
        let known = batches.iter().filter(keeps_formers).filter_map(|number| self.get(number));
        let shared = Vec::from_iter(known.filter(|saved| saved.sharing != Digest::default()));
        let all = || self.stored().map(Saved::room).sum();
        shared.is_empty() || self.formers.has_room(sponsor, shared.iter().map(|it| (it.number, it.room())), all())
    }

    /// The files among `staged` that the log has taken: its loads, and the first sharings of batches.
    pub(super) fn taken(&self, staged: &[Digest]) -> Vec<Taken> {
        staged.iter().filter_map(|name| self.files.get(name).copied()).collect()
    }

    /// Catches up with a partition's boundary and row groups, which may be ahead of the records that it has read.
    pub(super) fn begin_with(&mut self, partition: &Partition) {
        self.derived.tables = partition.archive().kept().map(|table| (table.number(), table.keys)).collect();
        self.derived.groups.clone_from(partition.row_groups());
        self.derived.retired = partition.retired.clone();
        self.retired_until = self.retired_until.max(partition.boundary().position);
        self.begin_at(partition.unkept().count());
    }

    /// Lets go of all that it knows of the batches before one. Their shares stay in the store until Release.
    fn begin_at(&mut self, start: u64) {
        if start <= self.start {
            return;
        }
        for saved in self.batches.drain(..self.batches.len().min((start - self.start) as usize)) {
            self.rows -= saved.rows() as u64;
            self.runs -= saved.runs.len() as u64;
        }
        self.saved_ms.drain(..self.saved_ms.len() - self.batches.len());
        self.start = start;
        self.drivers.begin_at(start);
        self.empty = self.empty.split_off(&start);
        let is_kept = |group: u32| self.derived.groups.get(group).is_none_or(|sources| !sources.is_empty());
        self.derived.batches.retain(|&it, _| Derived::numbered(it).and_then(Derived::row_group).is_none_or(is_kept));
    }

    /// `is_own` knows the tenures under which this committee has held the batches.
    pub(super) fn apply(&mut self, is_own: impl Fn(u64) -> bool, record: &Record) {
        self.is_amended |= record.is_stand_in();
        match &record.event {
            Event::Saved { batch, signers } if batch.number >= self.start => {
                if record.position == Position(0) {
                    self.drivers.note_blank(batch.number);
                }
                let (range, mut runs) = (self.range(), Vec::new());
                for upload in batch.uploads.iter().filter(|upload| range.covers(&upload.driver)) {
                    self.drivers.note(upload, batch.number, self.has_retired());
                    if upload.runs.is_empty() {
                        *self.empty.entry(batch.number).or_default() += 1;
                    }
                    runs.extend(upload.runs.iter().map(|&rows| (upload.driver, rows as usize)));
                }
                self.runs += runs.len() as u64;
                self.rows += runs.iter().map(|run| run.1 as u64).sum::<u64>();
                let sharing = if is_own(batch.tenure) { batch.sharing } else { Digest::default() };
                let (number, position) = (batch.number, record.position);
                let saved = Saved { number, position, sharing, signers: *signers, runs: runs.into() };
                self.files.extend(is_own(batch.tenure).then(|| (sharing, saved.leading())));
                self.batches.push_back(saved);
                self.saved_ms.push_back(record.time_ms);
            }
            Event::Reshared { resharing, signers, taken } => self.reshare(record.position, resharing, *signers, taken),
            _ => {}
        }
    }

    pub(super) fn reshare(&mut self, at: Position, resharing: &Resharing, signers: Seats, taken: &Ranges) {
        for load in &resharing.loads {
            for (batch, name) in resharing.sharings(load) {
                if !taken.contains(batch) {
                    self.spent.push_back((at, BatchId { sequence: batch, name }));
                    continue;
                }
                // All but a pack or a key table can always be made again, so no former sharing of them is kept.
                let derived = Derived::numbered(batch);
                if let Some(derived) = derived.filter(|it| !matches!(it.kind, Kind::Pack | Kind::Table)) {
                    let replaced = self.reshare_derived(derived, name, signers);
                    self.replaced.extend(replaced.map(|id| id.name));
                    self.spent.extend(replaced.map(|id| (at, id)));
                    continue;
                }
                let saved = match derived {
                    Some(pack) => self.pack_mut(pack),
                    None if batch < self.start => continue,
                    None => &mut self.batches[(batch - self.start) as usize],
                };
                // A member may hold what it was too late to sign for. If so it signs now, or is passed over.
                let holders = saved.signers.iter().chain(resharing.passed_over.iter()).chain(signers.iter()).collect();
                let former = Former { id: saved.id(), holders, rows: saved.room(), sponsor: resharing.sponsor };
                (saved.sharing, saved.signers) = (name, signers);
                // A pack that is made again has a new seal key, which would not fit the halves of an earlier one.
                let relieved =
                    if load.from.is_empty() && derived.is_some() { (0..Seats::MAX).collect() } else { signers };
                self.spent.extend(self.formers.replace(former, relieved).into_iter().map(|id| (at, id)));
                self.replaced.insert(former.id.name);
            }
            let file = |(sequence, name)| {
                // A load may begin with batches that have since been retired.
                let saved_at = self.get(sequence).map(|it| it.position);
                let saved_at = saved_at.or((sequence < self.start).then_some(Position(0)))?;
                Some((name, Taken { first: BatchId { sequence, name }, saved_at }))
            };
            self.files.extend(resharing.sharings(load).next().and_then(file));
        }
    }
}

/// The derived batches that a committee has had.
#[derive(Debug, Default)]
pub(super) struct DerivedIndex {
    /// The log's row groups, as of the last record that was read or later.
    pub(crate) groups: RowGroups,
    /// Likewise.
    pub(crate) retired: Arc<Retired>,
    /// Likewise, how many keys each key table has.
    pub(crate) tables: BTreeMap<u64, u64>,
    pub(crate) batches: BTreeMap<u64, Saved>,
}

impl DerivedIndex {
    pub fn get(&self, number: u64) -> Option<&Saved> {
        self.batches.get(&number)
    }
}

#[cfg(test)]
pub(crate) mod tests;
