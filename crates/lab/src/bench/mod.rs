//! Benchmarks: of the protocol core in one process, and of whole jobs on a real network.

pub mod cipher;
pub mod core;
pub mod fragments;
pub mod jobs;
mod mpyc;
mod table;
mod work;
