//! The audit of a reviewed question, which keeps any combination of its figures from resting on a few drivers.
//! `docs/design/privacy.md` has the guarantee, and `journal/overlapping-cells.md` the options.
//!
//! It follows Chin and Özsoyoğlu, "Auditing and inference control in statistical databases" (1982), where each sum is a row of
//! 0 and 1 over *atoms*, and none is given that would put one atom's sum in the span of those that were. It departs from that in
//! what must stay out of the span: all that has no *fat* atom, one with drivers enough. And it reads only which atoms are fat,
//! which is published, so that a withheld figure tells no more.
//!
//! [`figure`] finds all that tells a plan's trips apart, [`keys`] makes keys of that, [`grid`] makes atoms of the keys, and
//! [`span`] is the elimination. None of those knows how many questions the figures came from. [`amounts`] has sums audited again,
//! with only the drivers who add something to them, and [`plain`] refuses the arithmetic that none of this can see through.
//!
//! All of that is about sums over trips. A figure over drivers may multiply one of a driver's trips by another, and then rests on the
//! drivers who have both. [`links`] tests that for regressions, and [`totals`] for subqueries.

mod aiming;
mod amounts;
mod clusters;
mod figure;
mod forms;
mod grid;
mod keys;
mod links;
mod omission;
pub(crate) mod plain;
mod regression;
mod span;
mod study;
mod table;
mod totals;
mod words;

pub use self::amounts::Verdict;
pub use self::grid::Grid;
pub use self::links::{Joiner, Links};
pub(crate) use self::omission::{Kept, Omission, Probes};
pub use self::regression::RegressionAudit;
pub use self::study::{Auditor, NewLogbooks, StudyAudit};
pub(crate) use self::study::{Decision, Glossary, Past};
pub use self::table::TableAudit;
