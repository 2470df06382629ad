//! The store on real folders, and on a disk that fails.

mod absorbing;
mod crashes;
mod failures;
mod faulty_disk;
mod folders;
mod rot;

use ledgerline_sharing::{Digest, Fp, Prg, Seed};

use crate::{BatchId, Error, Store, Table};

const TRIPS: u32 = 7;
const LOGBOOKS: u32 = 2;
const WIDTH: usize = 3;

/// A batch whose contents follow from its name.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Sample {
    id: BatchId,
    rows: usize,
}

impl Sample {
    fn new(sequence: u64, sharing: u64, rows: usize) -> Self {
        Self { id: BatchId { sequence, name: Digest::of("sample", &(sequence, sharing)) }, rows }
    }

    fn position(&self) -> u64 {
        100 + 3 * self.id.sequence
    }

    fn metadata(&self) -> Vec<u8> {
        self.id.name.0[..self.rows % 32].to_vec()
    }

    /// Only odd batches have logbooks.
    fn column(&self, table: u32, column: usize) -> Vec<Fp> {
        let rows = if table == TRIPS { self.rows } else { self.id.sequence as usize % 2 };
        Prg::new(&Seed::from(self.id.name).derive(&(table, column))).elements(rows)
    }

    fn stage(&self, store: &Store) -> Result<(), Error> {
        let columns = [TRIPS, LOGBOOKS].map(|id| (id, (0..WIDTH).map(|c| self.column(id, c)).collect::<Vec<_>>()));
        let tables = columns.iter().filter(|(id, columns)| *id == TRIPS || !columns[0].is_empty());
        let tables =
            tables.map(|(id, columns)| Table { id: *id, columns: columns.iter().map(Vec::as_slice).collect() });
        store.stage(&self.id.name, &self.metadata(), &tables.collect::<Vec<_>>())
    }

    fn save(&self, store: &Store) -> Result<(), Error> {
        self.stage(store)?;
        store.commit(self.id, self.position())
    }
}

fn ids(samples: &[Sample]) -> Vec<BatchId> {
    samples.iter().map(|sample| sample.id).collect()
}

fn column_of(samples: &[Sample], table: u32, column: usize) -> Vec<Fp> {
    samples.iter().flat_map(|sample| sample.column(table, column)).collect()
}

/// Reads all of `samples`. It may fail, but panics if it is given anything wrong.
fn read_back(store: &Store, samples: &[Sample]) -> Result<(), Error> {
    let snapshot = store.snapshot(&ids(samples))?;
    for (index, (sample, held)) in samples.iter().zip(snapshot.batches()).enumerate() {
        assert_eq!((snapshot.metadata(index)?, held.position), (sample.metadata(), sample.position()));
    }
    for table in [TRIPS, LOGBOOKS] {
        let selection = snapshot.select(table, 0..snapshot.rows(table))?;
        for column in 0..WIDTH {
            assert!(selection.column(column)? == column_of(samples, table, column));
        }
    }
    Ok(())
}

fn held(store: &Store) -> Vec<BatchId> {
    store.batches(..).unwrap().iter().map(|held| held.id).collect()
}

/// Saves a batch of each length, numbered from 0.
fn fill(store: &Store, lengths: impl IntoIterator<Item = usize>) -> Vec<Sample> {
    let samples: Vec<_> = (0..).zip(lengths).map(|(sequence, rows)| Sample::new(sequence, 0, rows)).collect();
    samples.iter().for_each(|sample| sample.save(store).unwrap());
    samples
}
