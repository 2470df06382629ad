//! Trips in the clear: reading and writing them as CSV and Parquet, and making up believable ones.
//!
//! Memory holds one driver's trips, and never a file of many drivers'. For WebAssembly, only [`import`] is built.
//! `import` builds on `own`, and both on `text`.

#![cfg_attr(target_family = "wasm", allow(dead_code, unused_imports))]

pub mod import;
mod own;
#[cfg(not(target_family = "wasm"))]
mod synth;
mod text;

pub use own::error::{Place, Problem, ReadError};
pub use text::quoting::StrayQuote;
#[cfg(not(target_family = "wasm"))]
pub use {
    own::reader::{Reader, Run, Totals},
    own::writer::Writer,
    synth::{Driver, cities, default_cities, default_platforms, synthesize},
};
