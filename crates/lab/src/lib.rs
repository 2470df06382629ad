//! Where Ledgerline is attacked and measured. All code that lies lives here.

pub mod bench;
pub mod corrupt;
mod counters;
pub mod flood;
pub mod fuzz;
pub mod hostile;
pub mod liar;
pub mod misleading;
pub mod rehearsal;
pub mod relay;
pub mod sim;
pub mod sweep;
pub mod trial;
pub mod world;
