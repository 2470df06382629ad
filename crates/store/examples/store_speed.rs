//! Measures a store of 128 columns in the temporary folder: `cargo run --release --example store_speed`.

use std::time::{Duration, Instant};

use ledgerline_sharing::{Digest, Prg, Seed};
use ledgerline_store::{BatchId, Error, Store, Table};

const COLUMNS: usize = 128;

fn main() -> Result<(), Error> {
    measure(10_000, 100)?;
    measure(33, 30_000)
}

fn measure(count: u32, rows: usize) -> Result<(), Error> {
    let folder = tempfile::tempdir()?;
    let store = Store::open(&folder)?;
    let column = Prg::new(&Seed::fresh()).elements(rows);
    let batches: Vec<_> =
        (0..count.into()).map(|sequence| BatchId { sequence, name: Digest::of("", &sequence) }).collect();
    let [mut staging, mut committing, mut tidying] = [Duration::ZERO; 3];
    for batch in &batches {
        timed(&mut staging, || {
            store.stage(&batch.name, &[0; 2000], &[Table { id: 0, columns: vec![&column; COLUMNS] }])
        })?;
        timed(&mut committing, || store.commit(*batch, batch.sequence))?;
        timed(&mut tidying, || store.tidy())?;
    }
    println!("{count} batches of {rows} rows, in {} files", std::fs::read_dir(&folder)?.count() - 1);
    println!(
        "  a batch: stage {:.2?}, commit {:.2?}, merge {:.2?}",
        staging / count,
        committing / count,
        tidying / count
    );

    let [mut finding, mut reading] = [Duration::ZERO; 2];
    let total = count as usize * rows;
    let selection = timed(&mut finding, || store.snapshot(&batches)?.select(0, 0..total))?;
    timed(&mut reading, || (0..COLUMNS).try_for_each(|column| selection.column(column).map(drop)))?;
    let speed = (total * COLUMNS * 8) as f64 / reading.as_secs_f64() / 1e9;
    println!("  finding all rows {finding:.2?}, reading a column {:.2?} ({speed:.2} GB/s)", reading / COLUMNS as u32);
    Ok(())
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let output = work();
    *total += start.elapsed();
    output
}
