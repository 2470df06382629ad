//! Trips in the clear: reading and writing them as CSV and Parquet, and making up believable ones.
//!
//! Memory holds one driver's trips, and never a file of many drivers'.

mod columns;
mod csv_file;
mod error;
mod extra;
mod header;
pub mod import;
mod parquet_file;
mod quoting;
mod reader;
mod synth;
mod writer;

pub use error::{Place, Problem, ReadError};
pub use quoting::StrayQuote;
pub use reader::{Reader, Run, Totals};
pub use synth::{Driver, cities, default_cities, default_platforms, synthesize};
pub use writer::Writer;
