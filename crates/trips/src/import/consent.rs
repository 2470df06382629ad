//! A value that its own row does not state needs the driver's word.
//!
//! Whatever supplies such a value must ask [`Consent::allows`] first. Where the driver has yet to speak it may go ahead, so that
//! they can be shown the outcome, but the row is noted. No trips are given out while any of their rows is.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::Serialize;

use super::Read;

/// A way to get such a value. An answer about one changes no row that an earlier one is asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Inference {
    Year,
    DateAbove,
    YearAbove,
    AppAbove,
    CityAbove,
    OtherState,
    HeadingZone,
    CityClock,
    OtherSeason,
    Parcels,
    CashOnTop,
    NoSurge,
    Copies,
    SharedTime,
}

impl Inference {
    pub const ALL: [Self; 14] = {
        use Inference::*;
        [
            Year,
            DateAbove,
            YearAbove,
            AppAbove,
            CityAbove,
            OtherState,
            HeadingZone,
            CityClock,
            OtherSeason,
            Parcels,
            CashOnTop,
            NoSurge,
            Copies,
            SharedTime,
        ]
    };

    /// The name of the driver's answer.
    pub fn key(self) -> &'static str {
        match self {
            Self::Year => "year_of_trips",
            Self::DateAbove => "date_above",
            Self::YearAbove => "year_above",
            Self::AppAbove => "app_above",
            Self::CityAbove => "city_above",
            Self::OtherState => "other_state",
            Self::HeadingZone => "heading_zone",
            Self::CityClock => "city_clock",
            Self::OtherSeason => "other_season",
            Self::Parcels => "parcels",
            Self::CashOnTop => "cash_on_top",
            Self::NoSurge => "no_surge",
            Self::Copies => "copies",
            Self::SharedTime => "shared_time",
        }
    }

    /// It says what a no does, too.
    pub fn question(self) -> &'static str {
        match self {
            Self::Year => {
                "These dates have no year. Is the column of years that of the trips, and not of your car? If not, you are \
                 asked for their dates."
            }
            Self::DateAbove => {
                "These rows have no date, and a new day may have begun. Were they on the last date above them? If not, you \
                 are asked for their dates."
            }
            Self::YearAbove => {
                "These dates have no year. Do they go on from the last one above them? If not, you are asked for them."
            }
            Self::AppAbove => {
                "These rows name no app. Was it the last one above them? If not, you are asked for their apps."
            }
            Self::CityAbove => {
                "These rows name no city. Was it the last one above them? If not, you are asked for their cities."
            }
            Self::HeadingZone => {
                "A heading seems to name another time zone than yours. Were the trips at the hours shown? If not, they are \
                 saved as they are written."
            }
            Self::CityClock => {
                "These times are not in the time zone of their city. Were the trips in that city, at the hours shown? If not, \
                 they are left out."
            }
            Self::OtherState => {
                "These trips began and ended in another state. Do they count in the city shown? If not, they are left out."
            }
            Self::OtherSeason => {
                "These times have the offset that their city has in another season. Were the trips at the hours shown? If \
                 not, they are saved as they are written."
            }
            Self::Parcels => {
                "This app has parcels and groceries, and the file does not say which. Were these parcels? If not, they are \
                 saved as groceries."
            }
            Self::CashOnTop => {
                "These tips came in cash. Are they on top of the pay? If not, they are taken out of it, as other tips are."
            }
            Self::NoSurge => {
                "These trips had a surge, and the file does not say how large. May they be saved with all their pay, as having \
                 none? If not, they are left out."
            }
            Self::Copies => {
                "These rows have the time and the figures of an earlier row. Are they copies, which count once? If not, each \
                 is a second order, and is saved as a trip of its own."
            }
            Self::SharedTime => {
                "These trips overlap. Did you drive them at once, so that they share that time? If not, each keeps its whole \
                 length."
            }
        }
    }
}

/// A question about some rows, to be answered with yes, no, or the rows for which it is yes.
#[derive(Clone, Debug, Serialize)]
pub struct Proposal {
    /// The name of the answer.
    pub key: &'static str,
    /// For the driver to read.
    pub question: &'static str,
    /// In the order of the file.
    pub rows: Vec<Change>,
}

/// One row, before and after a yes.
#[derive(Clone, Debug, Serialize)]
pub struct Change {
    /// Counts from 1, as a spreadsheet does.
    pub row: usize,
    /// Its cells, as the file has them.
    pub before: Vec<String>,
    /// What it would be saved as.
    pub after: Read,
}

/// The rows of which a driver says yes, in an answer such as 4,7-9, all or none.
#[derive(Clone, Debug)]
pub struct Rows(Vec<RangeInclusive<usize>>);

impl Rows {
    pub fn of(answer: &str) -> Option<Self> {
        let mut ranges = Vec::new();
        for part in answer.to_lowercase().split(',').map(str::trim).filter(|it| !matches!(*it, "no" | "none")) {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let is_all = matches!(part, "yes" | "all");
            ranges.push(if is_all { 0..=usize::MAX } else { first.parse().ok()?..=last.parse().ok()? });
        }
        ranges.sort_by_key(|it| *it.start());
        // Each is made to reach as far as any before it.
        for at in 1..ranges.len() {
            ranges[at] = *ranges[at].start()..=*ranges[at].end().max(ranges[at - 1].end());
        }
        Some(Self(ranges))
    }

    pub fn has(&self, row: usize) -> bool {
        self.0[..self.0.partition_point(|it| *it.start() <= row)].last().is_some_and(|it| it.contains(&row))
    }
}

/// What the driver has allowed, and what has been done without their word.
#[derive(Clone, Debug, Default)]
pub struct Consent {
    answers: BTreeMap<Inference, Rows>,
    unanswered: RefCell<BTreeSet<(Inference, usize)>>,
}

impl Consent {
    /// `said` gives the answer of a name. One that makes no sense is no answer.
    pub fn new<'a>(said: impl Fn(&str) -> Option<&'a str>) -> Self {
        let answers = Inference::ALL.into_iter().filter_map(|it| Some((it, Rows::of(said(it.key())?)?)));
        Self { answers: answers.collect(), ..Self::default() }
    }

    pub fn allows(&self, inference: Inference, row: usize) -> bool {
        let answer = self.answers.get(&inference).map(|rows| rows.has(row));
        self.unanswered.borrow_mut().extend(answer.is_none().then_some((inference, row)));
        answer.unwrap_or(true)
    }

    /// Whether the driver has said no for every row. That holds even where they would not have been asked.
    pub fn is_refused(&self, inference: Inference) -> bool {
        self.answers.get(&inference).is_some_and(|rows| rows.0.is_empty())
    }

    /// The questions that are open. `change` gives nothing for a row that makes no trip anyway.
    pub fn proposals(&self, change: impl Fn(usize) -> Option<Change>) -> Vec<Proposal> {
        let unanswered = self.unanswered.borrow();
        let proposal = |inference: Inference| {
            let rows = unanswered.range((inference, 0)..=(inference, usize::MAX)).filter_map(|it| change(it.1));
            Proposal { key: inference.key(), question: inference.question(), rows: rows.collect() }
        };
        Inference::ALL.into_iter().map(proposal).filter(|it| !it.rows.is_empty()).collect()
    }
}
