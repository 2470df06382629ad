//! Keeping what a node's seats hold alive: their shares ([`Keeping`]), and their partitions' records ([`Amending`]).

mod amending;
mod keeping;

use ledgerline_client::{blocking, lock};

pub use amending::Amending;
pub use keeping::Keeping;
