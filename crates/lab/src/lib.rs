//! Where Ledgerline is attacked and measured. All code that lies lives here.

pub mod bench;
pub mod corrupt;
mod counters;
pub mod flood;
pub mod fuzz;
pub mod holding;
pub mod hostile;
pub mod liar;
pub mod misleading;
pub mod rehearsal;
pub mod relay;
pub mod sim;
pub mod sweep;
pub mod trial;
pub mod world;

/// How many seeds a sweep runs at once unless it is told: one for each core, or `LEDGERLINE_LAB_THREADS`, which a test
/// runner sets when it fills the cores itself.
pub fn default_threads() -> std::num::NonZero<usize> {
    match std::env::var("LEDGERLINE_LAB_THREADS") {
        Ok(count) => count.parse().expect("LEDGERLINE_LAB_THREADS is a number above 0"),
        Err(_) => std::thread::available_parallelism().unwrap_or(std::num::NonZero::<usize>::MIN),
    }
}

/// Reads a committee's size from the command line.
pub fn committee_size(text: &str) -> anyhow::Result<usize> {
    let n: usize = text.parse()?;
    anyhow::ensure!(n % 3 == 1 && (4..=127).contains(&n), "a committee has 3t+1 members, from 4 to 127");
    Ok(n)
}
