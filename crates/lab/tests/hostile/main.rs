//! Nothing that a peer sends can cause a panic, an unbounded allocation or an unbounded queue.
//!
//! Memory is measured by an allocator that counts each thread's bytes. `journal/fuzzing.md` has the longer runs.

mod decoders;
mod floods;
mod live;
mod questions;
mod wire;

use ledgerline_sharing::{Digest, Prg};

fn coins(purpose: &str, seed: usize) -> Prg {
    Prg::new(&Digest::of(purpose, &seed).into())
}

/// What some work allocated.
struct Memory {
    /// The most at one time.
    peak: usize,
    /// What is still allocated at the end, less what was freed of earlier allocations.
    kept: i64,
    /// All of it, freed or not.
    total: usize,
}

fn measured<T>(work: impl FnOnce() -> T) -> (T, Memory) {
    let mut result = None;
    let counted = allocation_counter::measure(|| result = Some(work()));
    let (peak, total) = (counted.bytes_max as usize, counted.bytes_total as usize);
    (result.expect("the work has run"), Memory { peak, kept: counted.bytes_current, total })
}
