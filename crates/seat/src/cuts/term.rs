//! How a chunk counts, in a round that is cut around a summary.

use std::sync::Arc;

use ledgerline_engine::{Lookup, Round};
use ledgerline_sharing::{Field, Fp, Shares};

/// How a chunk counts towards its round's total.
#[derive(Clone, Default)]
pub enum Term {
    /// The version counts its rows, and no summary does.
    #[default]
    Added,
    /// The summary counts its rows, and the version does not.
    Subtracted,
    /// The summary counts its rows, which are new. So only the tests for enough drivers read them.
    Tested(Arc<Lookup>),
    /// It has no rows, and its batches are pages.
    LookedUp(Arc<Lookup>),
}

impl Term {
    pub(crate) fn name(&self) -> &'static str {
        match self {
            Self::Added => "added",
            Self::Subtracted => "subtracted",
            Self::Tested(_) => "tested",
            Self::LookedUp(_) => "looked up",
        }
    }

    /// The pass that such a chunk of a round takes.
    pub fn round<'a>(&'a self, whole: &'a Arc<Round>) -> &'a Arc<Round> {
        match self {
            Self::Tested(lookup) => lookup.tests().unwrap_or(whole),
            _ => whole,
        }
    }

    /// Turns that pass's sums into a term of the total.
    pub fn of(&self, sums: Shares) -> Shares {
        match self {
            Self::Added | Self::LookedUp(_) => sums,
            Self::Subtracted => sums * -Fp::ONE,
            Self::Tested(lookup) => lookup.place_tests(&sums),
        }
    }
}
