//! What a trip is, how it lies in shares, and what may be asked about it.
//!
//! A [`Schema`] gives a [`Format`], by which drivers encode a [`Trip`]. With a [`Question`] it gives a [`Plan`], which
//! the engine runs. The plan turns the [`Outputs`] that were opened into an [`Answer`]. All of this is public, does no
//! I/O, and comes out the same at every node.
//!
//! A question goes through separate passes, all within one [budget] of steps: `sql` parses it, `bind` resolves its names into
//! a `tree` of operators, `check` says whether that is supported, `lower` spells it in what the engine computes, and
//! `disclosure` gives the result its [`Class`]. If it is to be reviewed, `audit` then gives it a [`Grid`].

mod answer;
mod audit;
mod bind;
mod bounds;
pub mod budget;
pub mod cell_bytes;
mod check;
mod days;
mod derived;
mod disclosure;
mod encoding;
mod explain;
mod expr;
mod figures;
mod filter;
mod format;
mod formula;
mod frame;
mod guard;
mod heading;
mod holdout;
mod key;
mod layout;
mod least_squares;
mod linear;
mod lower;
mod nearest;
mod plan;
mod question;
mod ratio;
mod refusal;
mod regression;
mod revision;
mod schema;
mod shown;
mod sql;
mod study;
mod summary;
mod table;
mod time;
mod tree;
mod trip;
mod unit;

pub use answer::{Answer, Covariance, Fit, Float, Fraction, Outputs, Rounded, Rows, Type, Value};
pub use audit::{Auditor, Grid, Joiner, Links, NewLogbooks, RegressionAudit, StudyAudit, TableAudit, Verdict};
pub use bounds::{Bounds, MAX_DRIVER_ROWS};
pub use days::{Days, date_of};
pub use derived::{ColumnSet, DerivedColumn, DerivedColumns};
pub use disclosure::{Class, Review, Sums};
pub use encoding::{Encoding, Form, PRESENT, padded_rows};
pub use expr::{Expr, LOG_FRACTION_BITS, LOG_REST_BITS, Op};
pub use figures::Rate;
pub use filter::{Filter, Ranges, Scale};
pub use format::{Column, Digit, Format, Gates, Index, LIMB_BITS, Limb, PackFormat, Staged};
pub use frame::{Every, Frame, Sample, Schedule, When};
pub use guard::SmallCities;
pub use heading::Heading;
pub use holdout::{HELD_OUT, HELD_OUT_BITS};
pub use key::{Grouping, Key, Level};
pub use layout::{Attribute, Layout, Storage, Tier};
pub use plan::{Analysis, Course, Guess, Plan, Study};
pub use question::{NamedQuestion, Question, StandardErrors};
pub use refusal::{Refusal, Unsupported};
pub use regression::{Between, CityScores, Narrow, Regression, Scores, SecondPass, Squares, Thin, in_triangle};
pub use revision::{Instalment, Revision};
pub use schema::{MAX_CITIES, MAX_PLATFORMS, Schema, SchemaError};
pub use study::{NamedAnswer, QuestionOutputs, StudyAnswer, StudyFile, StudyOutputs};
pub use summary::{PageKind, SummaryPage};
pub use table::{Clauses, Measure, Quantile, Subquery, Table};
pub use time::Timestamp;
pub use trip::{Origin, Service, Traits, Trip, TripError};
pub use unit::Unit;
