//! Files in Ledgerline's own columns, as CSV or Parquet.

pub mod columns;
#[cfg(not(target_family = "wasm"))]
mod csv_file;
pub mod error;
mod extra;
#[cfg(not(target_family = "wasm"))]
mod parquet_file;
#[cfg(not(target_family = "wasm"))]
mod parquet_footer;
#[cfg(not(target_family = "wasm"))]
pub mod reader;
pub mod unknown;
#[cfg(not(target_family = "wasm"))]
pub mod writer;
