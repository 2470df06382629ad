//! What a partition's history adds up to. All of it is public, and none of it is kept on disk.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{
    Derived, Event, Extent, Kind, Load, Position, Ranges, Record, Resharing, Retired, Seats, Span,
};
use ledgerline_sharing::Digest;
use ledgerline_store::BatchId;

use super::formers::{Former, Formers};
use super::saved::{Saved, Taken};

/// A partition's part of a version.
#[derive(Default)]
pub struct Selection {
    /// Its batches, in order. Those that are lost are missing.
    pub batches: Vec<Saved>,
    /// The uploads in them that it leaves out, each as its batch's number and its driver. Their rows must not be read.
    pub excluded: HashSet<(u64, PublicKey)>,
    /// The drivers of the batches that are missing, as far as their records are left. Any later trip of theirs may be one of those.
    pub bereft: HashSet<PublicKey>,
}

/// The first records of a partition's batches, and of one committee's re-sharings, added up.
#[derive(Debug, Default)]
pub struct Index {
    /// The saved batches, by number.
    pub batches: Vec<Saved>,
    pub(super) derived: DerivedIndex,
    /// How many rows they have in this partition's range.
    pub rows: u64,
    /// And how many runs.
    pub runs: u64,
    /// Whether it has read a stand-in for some record, and so may not know every sharing that the log has named.
    pub(super) is_amended: bool,
    /// The last batch whose record is a blank.
    last_blank: Option<u64>,
    /// It has every record from before this time.
    pub(super) complete_ms: u64,
    drivers: HashMap<PublicKey, Vec<u64>>,
    /// How many uploads each batch has in this partition's range. Its runs do not tell, since an upload may have none.
    uploads: Vec<u32>,
    /// The uploads that have no runs, by their drivers and batches.
    empty: HashSet<(PublicKey, u64)>,
    /// Each of this committee's batches and loads, by the name that it is staged under.
    files: HashMap<Digest, Taken>,
    /// The names of this committee's former sharings.
    replaced: HashSet<Digest>,
    formers: Formers,
    /// The sharings that the store has yet to be told to forget, each with the position of the record that spent it.
    pub(super) spent: VecDeque<(Position, BatchId)>,
}

impl Index {
    /// One that begins after so many batches whose records are forgotten.
    pub(super) fn after(forgotten: u64) -> Self {
        let (sharing, signers) = Default::default();
        let blank = |number| Saved { number, position: Position(0), sharing, signers, runs: [].into() };
        Self { batches: (0..forgotten).map(blank).collect(), uploads: vec![0; forgotten as usize], ..Self::default() }
    }

    /// The number of the batch that has each of a driver's uploads. Its length is the driver's next sequence number.
    pub fn uploads_of(&self, driver: &PublicKey) -> &[u64] {
        self.drivers.get(driver).map_or(&[], Vec::as_slice)
    }

    /// How many uploads a saved batch has.
    pub(super) fn uploads_in(&self, batch: u64) -> usize {
        self.uploads[batch as usize] as usize
    }

    /// How many rows a driver has saved, padding included.
    pub fn rows_of(&self, driver: &PublicKey) -> usize {
        let runs = self.uploads_of(driver).iter().flat_map(|&number| self.batches[number as usize].runs.iter());
        runs.filter(|run| run.0 == *driver).map(|run| run.1).sum()
    }

    /// How many batches come before the last ones that have so many rows between them.
    pub fn before_last(&self, rows: u64) -> u64 {
        let mut later = 0;
        let last = self.batches.iter().rev().take_while(|saved| {
            let is_needed = later < rows;
            later += saved.rows() as u64;
            is_needed
        });
        (self.batches.len() - last.count()) as u64
    }

    /// How much of the first so many batches is of the drivers in a range.
    pub fn extent_in(&self, range: Span, batches: u64) -> Extent {
        if batches == 0 {
            return Extent::default();
        }
        let runs = self.batches.iter().take(batches as usize).flat_map(|saved| saved.runs.iter());
        let rows = Vec::from_iter(runs.filter(|run| range.covers(&run.0)).map(|run| run.1 as u64));
        let uploads = self.drivers.iter().flat_map(|(driver, numbers)| numbers.iter().map(move |it| (driver, *it)));
        let uploads = uploads.filter(|&(driver, number)| !self.empty.contains(&(*driver, number)));
        let uploads = uploads.filter(|(driver, number)| *number < batches && range.covers(driver)).count() as u64;
        Extent { batches, uploads, logbooks: rows.len() as u64, rows: rows.iter().sum() }
    }

    /// A batch, saved or derived.
    pub fn get(&self, number: u64) -> Option<&Saved> {
        self.batches.get(usize::try_from(number).unwrap_or(usize::MAX)).or_else(|| self.derived.get(number))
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
        let saved = |number| self.batches.get(usize::try_from(number).ok()?).cloned();
        Load::may_cover(batches).then(|| batches.iter().map(saved).collect())?
    }

    /// Whether a [sponsor](Resharing::sponsor) has room for the current sharings of some batches, should they have to be kept.
    pub fn has_room(&self, sponsor: Option<u8>, batches: &Ranges) -> bool {
        let batches = self.derived.retired.stored_for(batches);
        let keeps_formers = |&number: &u64| number < Derived::SERIES || Derived::is_pack(number);
        let known = batches.iter().filter(keeps_formers).filter_map(|number| self.get(number));
        let shared = Vec::from_iter(known.filter(|saved| saved.sharing != Digest::default()));
        let all = || self.stored().map(Saved::room).sum();
        shared.is_empty() || self.formers.has_room(sponsor, shared.iter().map(|it| (it.number, it.room())), all())
    }

    /// The files among `staged` that the log has taken: its loads, and the first sharings of batches.
    pub(super) fn taken(&self, staged: &[Digest]) -> Vec<Taken> {
        staged.iter().filter_map(|name| self.files.get(name).copied()).collect()
    }

    /// Records from before a split list the other half's drivers too, who are outside `range`. `is_own` knows the tenures
    /// under which this committee has held the batches.
    pub(super) fn apply(&mut self, range: Span, is_own: impl Fn(u64) -> bool, record: &Record) {
        self.is_amended |= record.is_stand_in();
        match &record.event {
            Event::Saved { batch, signers } => {
                if record.position == Position(0) {
                    self.last_blank = Some(batch.number);
                }
                let mut runs = Vec::new();
                let uploads = batch.uploads.iter().filter(|upload| range.covers(&upload.driver));
                self.uploads.push(uploads.clone().count() as u32);
                for upload in uploads {
                    let numbers = self.drivers.entry(upload.driver).or_default();
                    // Any uploads that its sequence number skips were in batches that are blank now.
                    if let Some(blank) = self.last_blank {
                        numbers.resize(numbers.len().max(upload.sequence as usize), blank);
                    }
                    numbers.push(batch.number);
                    self.empty.extend(upload.runs.is_empty().then_some((upload.driver, batch.number)));
                    runs.extend(upload.runs.iter().map(|&rows| (upload.driver, rows as usize)));
                }
                self.runs += runs.len() as u64;
                self.rows += runs.iter().map(|run| run.1 as u64).sum::<u64>();
                let sharing = if is_own(batch.tenure) { batch.sharing } else { Digest::default() };
                let (number, position) = (batch.number, record.position);
                let saved = Saved { number, position, sharing, signers: *signers, runs: runs.into() };
                self.files.extend(is_own(batch.tenure).then(|| (sharing, saved.leading())));
                self.batches.push(saved);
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
                // All but a pack can always be made again, so no former sharing of them is kept.
                let derived = Derived::numbered(batch);
                if let Some(derived) = derived.filter(|it| it.kind != Kind::Pack) {
                    let replaced = self.reshare_derived(derived, name, signers);
                    self.replaced.extend(replaced.map(|id| id.name));
                    self.spent.extend(replaced.map(|id| (at, id)));
                    continue;
                }
                let saved = match derived {
                    Some(pack) => self.pack_mut(pack),
                    None => &mut self.batches[batch as usize],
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
                Some((name, Taken { first: BatchId { sequence, name }, saved_at: self.get(sequence)?.position }))
            };
            self.files.extend(resharing.sharings(load).next().and_then(file));
        }
    }
}

/// The derived batches that a committee has had.
#[derive(Debug, Default)]
pub(super) struct DerivedIndex {
    /// The log's row groups, as of the last record that was read or later.
    pub(crate) groups: Vec<Ranges>,
    /// Likewise.
    pub(crate) retired: Arc<Retired>,
    pub(crate) batches: BTreeMap<u64, Saved>,
}

impl DerivedIndex {
    pub fn get(&self, number: u64) -> Option<&Saved> {
        self.batches.get(&number)
    }
}
