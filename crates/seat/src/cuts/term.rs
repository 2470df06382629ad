//! How a chunk counts, in a round that is cut around a summary.

use std::sync::Arc;

use ledgerline_engine::{Figures, Lookup, Round};
use ledgerline_query::Rate;
use ledgerline_sharing::{Field, Fp, Shares};

use super::{Chains, Change};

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
    /// The same, but they are taken out of the tests that the summary has.
    Untested(Arc<Lookup>),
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
    /// Its rows are figures by which the version differs from a summary.
    Changed {
        /// How they are read.
        of: Arc<Figures>,
        /// How they are worked out.
        change: Arc<Change>,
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
            Self::Untested(_) => "untested",
            Self::LookedUp(_) => "looked up",
            Self::Changed { change, is_before, .. } => change.name(*is_before),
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
        match self {
            Self::Recent { chains, .. } => chains.held * size_of::<Fp>(),
            Self::Changed { change, .. } => change.circuit.memory_of_figures(change.figures, change.drivers),
            _ => 0,
        }
    }

    /// The masks that it spends in a first round, likewise.
    pub fn masks(&self) -> usize {
        if let Self::Changed { change, .. } = self { change.circuit.masks(change.figures) } else { 0 }
    }

    /// The pass that such a chunk of a round takes.
    pub fn round<'a>(&'a self, whole: &'a Arc<Round>) -> &'a Arc<Round> {
        match self {
            Self::Tested(lookup) | Self::Untested(lookup) => lookup.tests_of_any_rows().unwrap_or(whole),
            Self::Figures { of, .. } | Self::Changed { of, .. } => &of.round,
            Self::Recent { of, .. } => &of.recent().round,
            _ => whole,
        }
    }

    /// Turns that pass's sums into a term of the total.
    pub fn of(&self, sums: Shares) -> Shares {
        match self {
            Self::Added | Self::LookedUp(_) => sums,
            Self::Subtracted => sums * -Fp::ONE,
            Self::Figures { is_before, .. } | Self::Recent { is_before, .. } | Self::Changed { is_before, .. } => {
                if *is_before {
                    sums * -Fp::ONE
                } else {
                    sums
                }
            }
            Self::Tested(lookup) => lookup.place_tests(&sums),
            Self::Untested(lookup) => lookup.place_tests(&sums) * -Fp::ONE,
        }
    }
}
