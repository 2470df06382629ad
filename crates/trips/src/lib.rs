//! Trips in the clear: reading and writing them as CSV and Parquet, and making up believable ones.
//!
//! Memory holds one driver's trips, and never a file of many drivers'. For WebAssembly, only [`import`] is built.

#![cfg_attr(target_family = "wasm", allow(dead_code, unused_imports))]

mod columns;
#[cfg(not(target_family = "wasm"))]
mod csv_file;
mod error;
mod extra;
mod header;
pub mod import;
#[cfg(not(target_family = "wasm"))]
mod parquet_file;
#[cfg(not(target_family = "wasm"))]
mod parquet_footer;
mod quoting;
#[cfg(not(target_family = "wasm"))]
mod reader;
#[cfg(not(target_family = "wasm"))]
mod synth;
#[cfg(not(target_family = "wasm"))]
mod writer;

pub use error::{Place, Problem, ReadError};
pub use quoting::StrayQuote;
#[cfg(not(target_family = "wasm"))]
pub use {
    reader::{Reader, Run, Totals},
    synth::{Driver, cities, default_cities, default_platforms, synthesize},
    writer::Writer,
};

/// How a gzip file begins.
const GZIP: &[u8] = b"\x1f\x8b";
