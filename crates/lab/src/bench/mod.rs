//! Benchmarks. They count CPU time, which a busy machine disturbs far less than it does the clock.

pub mod core;
mod mpyc;
mod table;
mod work;
