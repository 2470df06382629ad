//! Review: member groups sign for the questions that are not standard, one job at a time.
//!
//! The log cannot plan a question. So a request declares its class, the log holds the job by that, and the home refuses a
//! job whose plan says otherwise.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::{Class, Plan};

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
}

impl Declaration {
    /// The true one.
    pub fn of(plan: &Plan) -> Self {
        match plan.class() {
            Class::Rates => Self::Rates,
            Class::Sums(_) => Self::Sums,
            Class::Review(_) if plan.days().first > 0 => Self::ReviewSince(plan.days().first),
            Class::Review(_) => Self::Review,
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
