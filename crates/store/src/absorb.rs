//! Taking in what another store of the same seat has. Each has its own key, so the batches are written anew.

use std::io;
use std::sync::Arc;

use ledgerline_sharing::Digest;

use crate::error::Fault;
use crate::file_name::{Contents, FileName, SegmentName};
use crate::segment::{Reader, Segment, Stored};
use crate::{Error, Store, lock, snapshot};

impl Store {
    /// Copies every sound sharing of `other`, committed or staged, that does not read back here. Doing so again is harmless.
    /// It fails if any of them is unavailable.
    pub fn absorb(&self, other: &Self) -> Result<(), Error> {
        let segments = lock(&other.catalogue).overlapping(&(0..=u64::MAX));
        for segment in segments {
            let held = self.read_back(segment.name.sequences(), |_| true)?;
            let mut missing = unless_rotten(segment.batches())?.unwrap_or_default();
            missing.retain(|batch| held.binary_search(&batch.id).is_err());
            let generation = lock(&self.catalogue).next_generation();
            self.rewrite(&sound(missing)?, generation)?;
        }
        for name in other.staged()? {
            let batches = unless_rotten(other.staged_batches(name))?.unwrap_or_default();
            let (count, batches) = (batches.len(), sound(batches)?);
            // They are committed together, or not at all.
            if count > 0 && batches.len() == count {
                self.name_staged(&name, self.copy(&batches, |batch| batch.entry.clone())?)?;
            }
        }
        Ok(self.vault.disk.sync()?)
    }

    /// The batches that are staged under a name. One that has no place yet is given any.
    fn staged_batches(&self, name: Digest) -> Result<Vec<Stored>, Fault> {
        let staged = FileName::Staged(name);
        let file = self.vault.disk.open(&staged.to_string())?.ok_or(Fault::Rot)?;
        let length = file.length()?;
        let contents = match Reader::new(&self.vault, file, length)?.sequences()? {
            Some((first, last)) => Contents::Merged { first, last },
            None => Contents::Batch { sequence: 0, position: 0 },
        };
        Arc::new(Segment::in_file(staged, self.vault.clone(), SegmentName { generation: 0, contents }, length))
            .batches()
    }
}

fn unless_rotten<T>(read: Result<T, Fault>) -> Result<Option<T>, Error> {
    match read {
        Ok(found) => Ok(Some(found)),
        Err(Fault::Rot) => Ok(None),
        Err(Fault::Unavailable) => Err(io::Error::other("a segment cannot be read").into()),
        Err(Fault::Other(error)) => Err(error),
    }
}

/// Those of which every byte reads back.
fn sound(batches: Vec<Stored>) -> Result<Vec<Stored>, Error> {
    let check = |batch| match snapshot::check(std::slice::from_ref(&batch)) {
        Err(Error::Damaged(_)) => None,
        checked => Some(checked.map(|()| batch)),
    };
    batches.into_iter().filter_map(check).collect()
}
