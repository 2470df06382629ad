//! Staging, committing and finding batches.

use std::ops::{Bound, Deref, Range, RangeBounds, RangeInclusive};
use std::path::Path;
use std::sync::{Arc, Mutex};

use ledgerline_disk::Dir;
use ledgerline_sharing::{Digest, Fp};

use crate::catalogue::{Catalogue, Survey};
use crate::disk::Disk;
use crate::error::Fault;
use crate::file_name::{Contents, FileName, SegmentName};
use crate::layout::{self, Entry};
use crate::merges::ahead_of_merges;
use crate::segment::{Reader, Segment, Stored};
use crate::vault::{self, Vault};
use crate::writer::Writer;
use crate::{BatchId, Error, Held, Shape, Snapshot, Table, lock, snapshot};

/// One member's shares of one partition. Clones are handles on the same store.
#[derive(Clone)]
pub struct Store {
    pub(crate) vault: Arc<Vault>,
    /// Never held while the disk is at work, so readers do not wait for writers.
    pub(crate) catalogue: Arc<Mutex<Catalogue>>,
    /// Held from changing a name until that is durable and in the catalogue.
    pub(crate) naming: Arc<Mutex<()>>,
    pub(crate) tidying: Arc<Mutex<()>>,
}

/// The committed sharings among some sequence numbers.
pub struct Listing {
    /// Those that can be found now, in order.
    pub held: Vec<Held>,
    /// Whether every segment said what it holds. If not, there may be more.
    pub is_complete: bool,
}

impl Store {
    /// Opens the store in `folder`, or makes an empty one with a fresh key.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self, Error> {
        Self::open_in(Dir::make(folder.as_ref())?)
    }

    /// The same in a folder that is open, and whose name is durable.
    pub fn open_in(folder: Dir) -> Result<Self, Error> {
        if folder.try_lock()? { Self::on(Arc::new(folder)) } else { Err(Error::InUse) }
    }

    pub(crate) fn on(disk: Arc<dyn Disk>) -> Result<Self, Error> {
        let files = disk.list()?.into_iter().filter_map(|(name, length)| Some((FileName::parse(&name)?, length)));
        let (segments, others): (Vec<_>, Vec<_>) =
            files.partition(|(name, _)| matches!(name, FileName::Committed(_) | FileName::Staged(_)));
        let vault = Arc::new(Vault::open(disk, segments.is_empty())?);
        segments.iter().try_for_each(|&(name, length)| check_format(&vault, name, length))?;
        for (name, _) in others.iter().filter(|(name, _)| matches!(name, FileName::Partial(_))) {
            vault.disk.remove(&name.to_string())?;
        }
        // After a kill, a name may be visible and not yet durable. Nobody may rely on it until it is.
        vault.disk.sync()?;
        let mut catalogue = Catalogue::default();
        for (name, length) in segments {
            if let FileName::Committed(name) = name {
                catalogue.insert(Segment::new(vault.clone(), name, length));
            }
        }
        Ok(Self { vault, catalogue: Arc::new(catalogue.into()), naming: Arc::default(), tidying: Arc::default() })
    }

    /// Writes a batch under the name of its sharing. Once this returns, the batch survives a power cut.
    pub fn stage(&self, name: &Digest, metadata: &[u8], tables: &[Table<'_>]) -> Result<(), Error> {
        let mut tables: Vec<_> = tables.iter().collect();
        tables.sort_by_key(|table| table.id);
        if let Some(pair) = tables.windows(2).find(|pair| pair[0].id == pair[1].id) {
            return Err(Error::BadTable(pair[0].id));
        }
        let shapes = tables.iter().map(|table| table.shape().ok_or(Error::BadTable(table.id)));
        let entry =
            Entry { name: *name, place: None, shapes: shapes.collect::<Result<_, _>>()?, metadata: metadata.len() };
        ahead_of_merges(|| {
            let mut writer = Writer::begin(&self.vault, std::slice::from_ref(&entry))?;
            writer.piece(metadata)?;
            for table in &tables {
                table.columns.iter().try_for_each(|column| writer.rows(table.columns.len(), column))?;
            }
            self.name_staged(name, writer)
        })
    }

    /// Stages new sharings of batches whose places are known, as one file. They come in order, with their metadata, and are
    /// committed or discarded together under the name of the first. `elements` are laid out as by [`Snapshot::elements`].
    ///
    /// # Panics
    /// If there are no batches, or the elements do not fit their shapes.
    pub fn stage_together(&self, batches: &[(Held, impl AsRef<[u8]>)], elements: &[Fp]) -> Result<(), Error> {
        self.stage_from(batches, elements.len(), |range| Ok(&elements[range]))
    }

    /// The same for `len` elements that need not be in memory together. It has a few columns `read` at a time.
    pub fn stage_from<E: Deref<Target = [Fp]>>(
        &self,
        batches: &[(Held, impl AsRef<[u8]>)],
        len: usize,
        read: impl Fn(Range<usize>) -> Result<E, Error>,
    ) -> Result<(), Error> {
        const AT_ONCE: usize = 1 << 20;
        let entries = Vec::from_iter(batches.iter().map(|(held, metadata)| Entry {
            name: held.id.name,
            place: Some((held.id.sequence, held.position)),
            shapes: held.shapes.clone(),
            metadata: metadata.as_ref().len(),
        }));
        let sections = layout::sections(&entries);
        assert_eq!(len, sections.iter().map(|it| it.columns * it.rows).sum(), "the elements do not fit the shapes");
        ahead_of_merges(|| {
            let (mut writer, mut next) = (Writer::begin(&self.vault, &entries)?, 0);
            entries
                .iter()
                .zip(batches)
                .try_for_each(|(entry, (_, metadata))| writer.metadata(entry, metadata.as_ref()))?;
            for &Shape { columns, rows, .. } in &sections {
                let end = next + columns * rows;
                while next < end {
                    let range = next..end.min(next + AT_ONCE.next_multiple_of(rows));
                    read(range.clone())?.chunks(rows).try_for_each(|column| writer.rows(columns, column))?;
                    next = range.end;
                }
            }
            self.name_staged(&entries[0].name, writer)
        })
    }

    pub(crate) fn name_staged(&self, name: &Digest, writer: Writer) -> Result<(), Error> {
        let (partial, _) = writer.finish()?;
        let (_naming, disk, staged) = (self.naming()?, &self.vault.disk, FileName::Staged(*name));
        let repeated = disk.open(&staged.to_string())?.is_some();
        partial.rename(staged)?;
        let synced = disk.sync();
        if synced.is_err() && !repeated {
            let _ = disk.remove(&staged.to_string());
        }
        Ok(synced?)
    }

    /// The names of the batches that are staged, and neither committed nor discarded.
    pub fn staged(&self) -> Result<Vec<Digest>, Error> {
        let _naming = self.naming()?;
        let names = self.vault.disk.list()?.into_iter().filter_map(|(name, _)| match FileName::parse(&name)? {
            FileName::Staged(name) => Some(name),
            _ => None,
        });
        Ok(names.collect())
    }

    /// Deletes a staged batch that the log will never take, if it is there. A power cut may bring it back.
    pub fn discard(&self, name: &Digest) -> Result<(), Error> {
        let _naming = self.naming()?;
        Ok(self.vault.disk.remove(&FileName::Staged(*name).to_string())?)
    }

    /// Puts a staged batch at its sequence number, beside any sharing that is there. Doing so again is harmless.
    /// `position` is the log position that saved its rows. Batches that were staged behind it go in too.
    pub fn commit(&self, batch: BatchId, position: u64) -> Result<(), Error> {
        let (_naming, disk, staged) = (self.naming()?, &self.vault.disk, FileName::Staged(batch.name).to_string());
        if let Some(file) = disk.open(&staged)? {
            let length = file.length()?;
            let contents = match Reader::new(&self.vault, file, length).and_then(|reader| reader.sequences()) {
                Ok(Some((first, last))) => Contents::Merged { first, last },
                Ok(None) | Err(Fault::Rot) => Contents::Batch { sequence: batch.sequence, position },
                Err(fault) => return Err(fault.in_batch(batch)),
            };
            let name = SegmentName { generation: lock(&self.catalogue).next_generation(), contents };
            disk.rename(&staged, &FileName::Committed(name).to_string())?;
            lock(&self.catalogue).insert(Segment::new(self.vault.clone(), name, length));
        } else if !self.batches(batch.sequence..=batch.sequence)?.iter().any(|held| held.id == batch) {
            return Err(Error::NotStaged(batch.name));
        }
        Ok(disk.sync()?)
    }

    /// Hides some sharings, now and if they are committed later, and lets [`Store::tidy`] win back their space. Those that it
    /// has not are there again when the store is next opened. This does not block.
    pub fn forget(&self, sharings: impl IntoIterator<Item = BatchId>) {
        let mut catalogue = lock(&self.catalogue);
        sharings.into_iter().for_each(|id| catalogue.forget(id));
    }

    /// Whether it has been told to forget a sharing since it was opened.
    pub fn has_forgotten(&self, sharing: &BatchId) -> bool {
        lock(&self.catalogue).has_forgotten(sharing)
    }

    /// The committed sharings among `sequences` that can be found now, in order. That one is left out does not show that it is
    /// gone: ask [`Store::list`] before doing anything for that reason that cannot be undone.
    pub fn batches(&self, sequences: impl RangeBounds<u64>) -> Result<Vec<Held>, Error> {
        Ok(self.list(sequences)?.held)
    }

    /// The same, and whether those are all.
    pub fn list(&self, sequences: impl RangeBounds<u64>) -> Result<Listing, Error> {
        let survey = self.current(&sequences)?;
        Ok(Listing {
            held: survey.batches.values().map(Stored::held).collect(),
            is_complete: survey.unreadable.is_empty(),
        })
    }

    /// The sequence numbers of all the `wanted` sharings that can be found now, in order. It reads each segment's directory once.
    pub fn sequences_of(&self, wanted: impl Fn(&BatchId) -> bool) -> Result<Vec<u64>, Error> {
        let (all, mut sequences) = (0..=u64::MAX, Vec::new());
        let segments = lock(&self.catalogue).overlapping(&all);
        for segment in segments.chunks(1) {
            let survey = Survey::of(segment, &all)?;
            let survey = lock(&self.catalogue).sift(survey);
            sequences.extend(survey.batches.into_keys().filter(&wanted).map(|id| id.sequence));
        }
        sequences.sort_unstable();
        self.vault.check_alive().map(|()| sequences)
    }

    /// Takes hold of exactly these sharings of these batches, each named once, for reading.
    pub fn snapshot(&self, batches: &[BatchId]) -> Result<Snapshot, Error> {
        let sequences = batches.iter().map(|batch| batch.sequence);
        let mut survey = self.survey(&(sequences.clone().min().unwrap_or(0)..=sequences.max().unwrap_or(0)))?;
        let find = |&id: &BatchId| {
            let absence = match survey.in_doubt(id.sequence, 0) {
                true if survey.has_unavailable => Error::Unavailable(id),
                true => Error::Damaged(id),
                false => Error::Missing(id),
            };
            survey.batches.remove(&id).ok_or(absence)
        };
        Ok(Snapshot { batches: batches.iter().map(find).collect::<Result<_, _>>()? })
    }

    /// Reads every byte of the batches that [`Store::batches`] lists, and returns those that have rotted or are unavailable.
    ///
    /// A segment leaves the kernel's cache when its first batch is scrubbed. So a scrub of all, window by window, reads each byte
    /// from the disk once, and leaves it cached.
    pub fn scrub(&self, sequences: impl RangeBounds<u64>) -> Result<Vec<BatchId>, Error> {
        scrub(&Vec::from_iter(self.current(&sequences)?.batches.into_values()))
    }

    /// Whether some of those batches may be here and sound, though the disk gives an error for them just now.
    pub fn has_unavailable(&self, sequences: impl RangeBounds<u64>) -> Result<bool, Error> {
        let survey = self.current(&sequences)?;
        let is_unavailable = |batch| matches!(snapshot::check(std::slice::from_ref(batch)), Err(Error::Unavailable(_)));
        Ok(survey.has_unavailable || survey.batches.values().any(is_unavailable))
    }

    /// The `wanted` sharings among `sequences` that are durable and pass a scrub. Another copy may be deleted on the strength of it.
    pub fn read_back(
        &self,
        sequences: impl RangeBounds<u64>,
        wanted: impl Fn(&BatchId) -> bool,
    ) -> Result<Vec<BatchId>, Error> {
        let batches = Vec::from_iter(self.current(&sequences)?.batches.into_values().filter(|it| wanted(&it.id)));
        let unusable = scrub(&batches)?;
        if !batches.is_empty() {
            // A commit whose sync failed is in the catalogue all the same.
            self.vault.disk.sync()?;
        }
        Ok(batches.iter().map(|batch| batch.id).filter(|id| !unusable.contains(id)).collect())
    }

    /// Writes the key again in each of its files that has rotted. Nothing else reads them until the store is next opened.
    pub fn mend_key(&self) -> Result<(), Error> {
        let _naming = lock(&self.naming);
        self.vault.mend()
    }

    /// Destroys the key and deletes every file. Other handles and snapshots fail from then on.
    pub fn erase(&self) -> Result<(), Error> {
        self.vault.forget_key();
        let _naming = lock(&self.naming);
        vault::erase(&*self.vault.disk)
    }

    /// Erases a store that is not open, or cannot be.
    pub fn erase_folder(folder: &Dir) -> Result<(), Error> {
        vault::erase(folder)
    }

    /// The right to change names, which ends with erasure.
    pub(crate) fn naming(&self) -> Result<std::sync::MutexGuard<'_, ()>, Error> {
        let naming = lock(&self.naming);
        self.vault.check_alive().map(|()| naming)
    }

    pub(crate) fn survey(&self, sequences: &RangeInclusive<u64>) -> Result<Survey, Error> {
        let segments = lock(&self.catalogue).overlapping(sequences);
        let survey = Survey::of(&segments, sequences)?;
        self.vault.check_alive().map(|()| lock(&self.catalogue).sift(survey))
    }

    fn current(&self, sequences: &impl RangeBounds<u64>) -> Result<Survey, Error> {
        let bound = |bound: Bound<&u64>, open| match bound {
            Bound::Included(&sequence) | Bound::Excluded(&sequence) => sequence,
            Bound::Unbounded => open,
        };
        let mut survey = self.survey(&(bound(sequences.start_bound(), 0)..=bound(sequences.end_bound(), u64::MAX)))?;
        survey.batches.retain(|id, _| sequences.contains(&id.sequence));
        Ok(survey)
    }
}

/// Fails only for a segment of an unknown format. Any other fault is met again by whoever reads the segment.
fn check_format(vault: &Vault, name: FileName, length: u64) -> Result<(), Error> {
    let Ok(Some(file)) = vault.disk.open(&name.to_string()) else { return Ok(()) };
    match Reader::new(vault, file, length) {
        Err(Fault::Other(error @ Error::UnknownFormat(_))) => Err(error),
        _ => Ok(()),
    }
}

fn scrub(batches: &[Stored]) -> Result<Vec<BatchId>, Error> {
    let firsts = batches.iter().filter(|batch| batch.id.sequence == *batch.segment.name.sequences().start());
    firsts.flat_map(|batch| batch.segment.file()).for_each(|file| file.drop_cache());
    unusable(batches)
}

/// Halves `batches` until the faults are found. Reading each alone would decrypt a block once for every batch in it.
fn unusable(batches: &[Stored]) -> Result<Vec<BatchId>, Error> {
    match snapshot::check(batches) {
        Err(Error::Damaged(batch) | Error::Unavailable(batch)) if batches.len() == 1 => Ok(vec![batch]),
        Err(Error::Damaged(_) | Error::Unavailable(_)) => {
            let (left, right) = batches.split_at(batches.len() / 2);
            Ok([unusable(left)?, unusable(right)?].concat())
        }
        other => other.map(|()| Vec::new()),
    }
}
