//! How a chunk counts, in a round that is cut around a summary.

use std::sync::Arc;

use ledgerline_engine::{Figures, Lookup, Round};
use ledgerline_query::Rate;
use ledgerline_sharing::{Field, Fp, Shares};

use super::Chains;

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
    /// Its rows are running figures.
    Figures {
        /// How they are read.
        of: Arc<Figures>,
        /// Whether they are those before their logbooks, which are subtracted.
        is_before: bool,
    },
    /// Its runs stand for figures that are not stored.
    Recent {
        /// How they are worked out.
        of: Arc<Figures>,
        /// From what. It spans the same batches.
        chains: Arc<Chains>,
        /// As above.
        is_before: bool,
    },
}

impl Term {
    pub(crate) fn name(&self) -> &'static str {
        match self {
            Self::Added => "added",
            Self::Subtracted => "subtracted",
            Self::Tested(_) => "tested",
            Self::LookedUp(_) => "looked up",
            Self::Figures { is_before: false, .. } => "figures after",
            Self::Figures { is_before: true, .. } => "figures before",
            Self::Recent { is_before: false, .. } => "recent figures after",
            Self::Recent { is_before: true, .. } => "recent figures before",
        }
    }

    /// Where its rows' columns begin among those that are stored.
    pub(crate) fn first_column(&self) -> usize {
        if let Self::Figures { is_before: true, .. } = self { Rate::COLUMNS } else { 0 }
    }

    /// The bytes that an attempt holds for it, besides its pass.
    pub fn memory(&self) -> usize {
        if let Self::Recent { chains, .. } = self { chains.held * size_of::<Fp>() } else { 0 }
    }

    /// The pass that such a chunk of a round takes.
    pub fn round<'a>(&'a self, whole: &'a Arc<Round>) -> &'a Arc<Round> {
        match self {
            Self::Tested(lookup) => lookup.tests().unwrap_or(whole),
            Self::Figures { of, .. } => &of.round,
            Self::Recent { of, .. } => &of.recent().round,
            _ => whole,
        }
    }

    /// Turns that pass's sums into a term of the total.
    pub fn of(&self, sums: Shares) -> Shares {
        match self {
            Self::Added
            | Self::LookedUp(_)
            | Self::Figures { is_before: false, .. }
            | Self::Recent { is_before: false, .. } => sums,
            Self::Subtracted | Self::Figures { is_before: true, .. } | Self::Recent { is_before: true, .. } => {
                sums * -Fp::ONE
            }
            Self::Tested(lookup) => lookup.place_tests(&sums),
        }
    }
}
