//! Which batches of a window have each driver's uploads.

use std::collections::HashMap;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::Upload;

/// The drivers who have any.
#[derive(Debug, Default)]
pub(super) struct Drivers {
    uploads: HashMap<PublicKey, Uploads>,
    /// The last batch whose record is a blank.
    last_blank: Option<u64>,
}

#[derive(Debug)]
struct Uploads {
    /// The sequence number of the first.
    first: u64,
    batches: Vec<u64>,
}

impl Drivers {
    /// The sequence number of a driver's first upload, and the batch of each.
    pub fn get(&self, driver: &PublicKey) -> Option<(u64, &[u64])> {
        self.uploads.get(driver).map(|it| (it.first, &it.batches[..]))
    }

    pub fn all(&self) -> impl ExactSizeIterator<Item = &PublicKey> {
        self.uploads.keys()
    }

    pub fn note_blank(&mut self, batch: u64) {
        self.last_blank = Some(batch);
    }

    /// Any uploads that its sequence number skips were in batches that are blank now, unless they may be retired.
    pub fn note(&mut self, upload: &Upload, batch: u64, has_retired: bool) {
        let first = if has_retired { upload.sequence } else { 0 };
        let Uploads { first, batches } =
            self.uploads.entry(upload.driver).or_insert(Uploads { first, batches: Vec::new() });
        if let Some(blank) = self.last_blank {
            batches.resize(batches.len().max(upload.sequence.saturating_sub(*first) as usize), blank);
        }
        batches.push(batch);
    }

    /// Forgets the uploads in the batches before one, and the drivers who have no others.
    pub fn begin_at(&mut self, start: u64) {
        self.last_blank.take_if(|blank| *blank < start);
        self.uploads.retain(|_, Uploads { first, batches }| {
            *first += batches.drain(..batches.partition_point(|&batch| batch < start)).len() as u64;
            !batches.is_empty()
        });
    }
}
