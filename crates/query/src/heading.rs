//! What an analyst writes at the top of a study's file. It leaves the ranges, and perhaps the dates, to the client.

use borsh::{BorshDeserialize, BorshSerialize};
use chrono::NaiveDate;
use serde::{Deserialize, Serialize};

use crate::days::day_of;
use crate::{Days, Every, Frame, Refusal, Sample, Schedule, When};

const A_SAMPLE: &str =
    "sample is a share of all drivers, in 128ths and at most a quarter, such as \"1/16\" or \"3/128\"";
const A_DATE: &str = "write each date as \"2027-05-20\", from 1970 on";

/// The keys at the top of a study's file.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Heading {
    /// The first and the last day on which its trips were saved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved: Option<[String; 2]>,
    /// A fraction of all drivers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sample: Option<String>,
    /// If it is to stand, its period.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub every: Option<Every>,
    /// A day of its first period, if that is not the present one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// How many periods, if less than a year's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub runs: Option<u32>,
}

impl Heading {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The frame that it asks for on some day, if any. A sample has the first ranges, for the caller to move.
    pub fn frame(&self, today: u32) -> Result<Option<Frame>, Refusal> {
        let sample = self.sample.as_deref().map(|it| sample(it).ok_or(Refusal::Study(A_SAMPLE))).transpose()?;
        let when = match (self.every, &self.saved) {
            (Some(_), Some(_)) => Err("a standing study has no saved; give it from, or leave every out"),
            (None, _) if self.from.is_some() || self.runs.is_some() => Err("from and runs go only with every"),
            (Some(every), None) => self.schedule(every, today).map(When::Every),
            (None, Some(dates)) => days(dates).map(When::Saved),
            (None, None) if sample.is_some() => Ok(When::Saved(Days { first: 0, end: today })),
            (None, None) => return Ok(None),
        };
        let frame = Frame { sample, when: when.map_err(Refusal::Study)? };
        frame.check().map(|()| Some(frame))
    }

    /// Refuses the heading of a revision's file, unless it only repeats that of the study.
    pub fn check_agrees(&self, frame: Option<Frame>) -> Result<(), Refusal> {
        let when = frame.map(|frame| frame.when);
        let count = |sample: Option<Sample>| sample.map(|it| it.count);
        let agrees = self
            .sample
            .as_deref()
            .is_none_or(|it| sample(it).is_some() && count(sample(it)) == count(frame.and_then(|it| it.sample)))
            && self.saved.as_ref().is_none_or(|dates| days(dates).is_ok_and(|it| when == Some(When::Saved(it))))
            && ((self.every, &self.from, self.runs) == (None, &None, None)
                || frame.is_some_and(|it| it.series().is_some()));
        agrees
            .then_some(())
            .ok_or(Refusal::Study("a revision reads its study's own trips; leave saved, sample and every out"))
    }

    fn schedule(&self, every: Every, today: u32) -> Result<Schedule, &'static str> {
        let runs = self.runs.map_or(Some(every.most_runs()), |runs| runs.try_into().ok());
        let runs = runs.filter(|runs| (1..=every.most_runs()).contains(runs));
        let first = every.start(self.from.as_deref().map_or(Ok(today), day)?);
        Ok(Schedule { every, first, runs: runs.ok_or("runs is from 1 to 52 for weeks, and to 12 for months")? })
    }
}

fn sample(text: &str) -> Option<Sample> {
    let (above, below) = text.split_once('/')?;
    let [above, below] = [above, below].map(|it| it.trim().parse::<u16>().ok().map(u32::from));
    let (parts, below) = (above? * u32::from(Sample::RANGES), below?);
    let count = parts.checked_div(below).filter(|count| count * below == parts)?.try_into().ok()?;
    (1..=Sample::RESERVED).contains(&count).then_some(Sample { first: 0, count })
}

fn days([first, last]: &[String; 2]) -> Result<Days, &'static str> {
    let days = Days { first: day(first)?, end: day(last)? + 1 };
    (days.first < days.end).then_some(days).ok_or("saved has its first day first, and then its last")
}

fn day(text: &str) -> Result<u32, &'static str> {
    let date = text.parse::<NaiveDate>().ok().filter(|date| text.len() == 10 && *date >= NaiveDate::default());
    date.map(day_of).ok_or(A_DATE)
}
