//! Disclosure: whether a question is one of the standard ones, which run unattended, or needs review.
//! `docs/reference/queries.md` lists them, and `journal/planner-passes.md` says why each line is drawn where it is.
//!
//! This pass reads the lowered plan, and not the tree. So it judges what will be computed and opened, however the
//! question spelt that: `NOT duration_s < 60` is a least duration, and no disguise hides a date.

mod rates;
mod sums;
mod topic;

use std::fmt;

pub use self::sums::Sums;
pub(crate) use self::topic::LONGEST_TRIM_S;
use crate::{Analysis, Days, Measure, Schema};

/// How a question may come to run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Class {
    /// Quantiles of trips' hourly pay, by city.
    Rates,
    /// Totals or a regression of plain columns, by platform and service. It runs if it passes the sums test.
    Sums(Sums),
    /// Anything else. It runs once enough member groups have approved it.
    Review(Review),
}

/// Why a question is not a standard one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Review {
    /// The first thing that was found, as a clause: "it opens sums or counts by city".
    pub reason: String,
    /// How to ask something like it that is standard, as an imperative.
    pub rewording: String,
}

impl Review {
    fn new(reason: impl Into<String>, rewording: impl Into<String>) -> Self {
        Self { reason: reason.into(), rewording: rewording.into() }
    }
}

pub(crate) fn classify(schema: &Schema, analysis: &Analysis) -> Class {
    let class = match analysis {
        Analysis::Study(_) => Err(Review::new("it is a study", "ask that question by itself")),
        Analysis::Regression(regression) => sums::of_regression(regression).map(Class::Sums),
        Analysis::Table(table) => rates::check(schema, table).map(|()| Class::Rates).or_else(|why| {
            let has_quantile = table.measures.iter().any(|measure| matches!(measure, Measure::Quantile(_)));
            if has_quantile || table.subquery.is_some() { Err(why) } else { sums::of_table(table).map(Class::Sums) }
        }),
    };
    class.unwrap_or_else(Class::Review)
}

impl fmt::Display for Class {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Rates => f.write_str("It is a standard question about rates of pay, and needs no review."),
            Self::Sums(_) => f.write_str(
                "It is a standard question about sums, and needs no review. It is refused if a platform and service that it \
                 reads has too few new trips.",
            ),
            Self::Review(Review { reason, rewording }) => {
                write!(f, "It needs review, because {reason}. For a standard question, {rewording}.")
            }
        }
    }
}

impl Class {
    /// That of the same question about the trips that were saved on some days.
    pub(crate) fn on(self, days: Days) -> Self {
        if days == Days::ALL || matches!(self, Self::Review(_)) {
            return self;
        }
        Self::Review(Review::new("it tells trips apart by when they were saved", "leave saved_at out"))
    }

    /// `rates`, `sums` or `review`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Rates => "rates",
            Self::Sums(_) => "sums",
            Self::Review(_) => "review",
        }
    }
}
