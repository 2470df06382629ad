//! Review: member groups sign for the questions that are not standard, one job at a time.
//!
//! The log cannot plan a question. So a request declares its class, the log holds the job by that, and the home refuses a
//! job whose plan says otherwise.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::{Class, Days, Frame, Plan, Sample};

use crate::{JobId, Statement};

/// What a request says of its question's plan: all that the log needs of its [`Class`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Declaration {
    /// It is standard.
    #[default]
    Rates,
    /// It is standard, and must pass the sums test.
    Sums,
    /// It runs once it is approved.
    Review,
    /// Likewise, and it reads nothing that was saved before this day.
    ReviewSince(u32),
    /// Likewise, and it reads only what was saved on these days, by so many [ranges](Sample::RANGES) of the drivers.
    ReviewOf(Days, u8),
}

impl Declaration {
    /// The true one.
    pub fn of(plan: &Plan) -> Self {
        match plan.class() {
            _ if let Some(frame) = plan.frame() => Self::of_frame(frame),
            Class::Rates => Self::Rates,
            Class::Sums(_) => Self::Sums,
            Class::Review(_) if plan.days().first > 0 => Self::ReviewSince(plan.days().first),
            Class::Review(_) => Self::Review,
        }
    }

    /// That of any study in a frame.
    pub fn of_frame(frame: Frame) -> Self {
        Self::ReviewOf(frame.saved(), frame.sample.map_or(Sample::RANGES, |sample| sample.count))
    }

    /// The days and the number of ranges beyond which it reads nothing, if it says.
    pub(crate) fn bounds(self) -> Option<(Days, u8)> {
        match self {
            Self::ReviewSince(first) => Some((Days { first, ..Days::ALL }, Sample::RANGES)),
            Self::ReviewOf(days, ranges) => Some((days, ranges)),
            Self::Rates | Self::Sums | Self::Review => None,
        }
    }

    /// Whether it runs with no approval.
    pub fn is_standard(self) -> bool {
        matches!(self, Self::Rates | Self::Sums)
    }
}

/// A member group's word, as a reviewer, for one held job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval(pub JobId);

impl Statement for Approval {
    const DOMAIN: &'static str = "approval";
}

/// Who reviews today, and how many of them must sign.
pub(crate) struct Reviewers {
    pub groups: BTreeSet<PublicKey>,
    pub needed: usize,
}
