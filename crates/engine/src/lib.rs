//! Runs a plan on shares, with no I/O.
//!
//! A [`Job`] is a sequence of [`Round`]s, each worked out from the plan and the public [`Progress`] alone. In a round,
//! every partition [sums](Round::sum_chunk) each [`Chunk`] of its rows. The sums are added up, still
//! shared, and the home [concludes](Round::conclude) from the total: it opens what the round publishes, and either
//! finishes or gives the progress for the next round.
//!
//! A round is first written down in the clear, as a circuit that is the same for every row and a list of tallies over
//! its wires. Only then are shares touched, so no secret can change what is sent.

mod binary;
mod borrow;
mod calendar;
mod chunk;
mod circuit;
mod clamp;
mod compare;
mod conjunction;
mod cost;
mod crew_only;
mod derived;
mod descent;
mod digits;
mod divide;
mod enough;
mod estimate;
mod evaluate;
mod exact;
mod figures;
mod floors;
mod gain;
mod gather;
mod groups;
mod guess;
mod holdout;
mod indexes;
mod job;
mod ladder;
mod limits;
mod linking;
mod logarithm;
mod measures;
mod normal;
mod number;
mod pack;
mod pairs;
mod pass;
mod prepare;
mod probing;
mod products;
mod reader;
mod reading;
mod regression;
mod robust;
mod rollup;
mod round;
mod screening;
mod select;
mod small_cities;
mod sparse;
mod squares;
mod steps;
mod stored_products;
mod study;
mod summary;
mod table;
mod tally;
#[cfg(test)]
mod tests;
mod unpack;
mod values;
mod window;
mod wire;
mod within;

pub use chunk::{Chunk, Run, Summed};
pub use cost::Cost;
pub use derived::DerivedCircuit;
pub use estimate::{Estimate, Link, Pool};
pub use evaluate::points;
pub use figures::{
    ChangeCircuit, Changed, Changes, FigureCircuit, Figured, Figures, Logbooks, Recent, Running, Totals,
};
pub use gather::{CHUNKS_OF_A_JOB, ChunkLimit, Gathered, Portion};
pub use job::{Conclusion, ForeignProgress, Job, MAX_ROWS, MAX_SCANNED, Progress, Terms, masks_a_round};
pub use pack::{PackLimit, are_zeros, memory_to_decrypt, pack};
pub use probing::ROWS_A_MASK;
pub use reader::{Fetched, Reader, Wanted};
pub use round::Round;
pub use summary::{Lookup, STANDING_SEED, SummaryCircuit, SummaryRows};
pub use unpack::{Unpacked, elements_of, memory_to_split, spell, split, unpack};
