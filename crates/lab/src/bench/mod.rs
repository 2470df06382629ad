//! Benchmarks: of the protocol core in one process, and of whole jobs on a real network.

pub mod cipher;
pub mod core;
pub mod fragments;
pub mod jobs;
mod mpyc;
pub mod reading;
mod table;
mod work;
