//! What an analyst asks, as it stands in the log.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::formula::{DROPS_THIN, without_option};
use crate::{Frame, Revision};

/// The public text of a job. With the schema, it determines the plan.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", into = "Printed")]
pub enum Question {
    /// One `SELECT` over the table `trips`.
    Sql(String),
    /// Least squares.
    Regression {
        /// A formula as R writes it, such as `tip_cents ~ distance_m + factor(platform)`.
        formula: String,
        /// An SQL condition that chooses the trips.
        filter: Option<String>,
        /// How to estimate the standard errors.
        errors: StandardErrors,
    },
    /// Some of the other kinds, which are reviewed together and run in order on one version.
    Study(Vec<NamedQuestion>),
    /// A study that says which uploads it takes, or when it runs. Only the log's state can make one of a [heading](crate::Heading).
    #[serde(skip_deserializing)]
    Framed(Vec<NamedQuestion>, Frame),
    /// Further questions for a study that has been answered.
    #[serde(skip_deserializing)]
    Revised(Vec<NamedQuestion>, Box<Revision>),
}

/// A question as JSON. Any study has its questions under `study`, its frame's fields beside that, and under `again` any study that it revises.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Printed {
    Sql(String),
    Regression {
        formula: String,
        filter: Option<String>,
        errors: StandardErrors,
    },
    #[serde(untagged)]
    Study {
        study: Vec<NamedQuestion>,
        #[serde(flatten)]
        frame: Option<Frame>,
        #[serde(skip_serializing_if = "Option::is_none")]
        again: Option<String>,
    },
}

impl From<Question> for Printed {
    fn from(question: Question) -> Self {
        let frame = question.trips_frame();
        let again = question.revision().map(|it| ledgerline_sharing::Digest(it.study).to_string());
        match question {
            Question::Sql(text) => Self::Sql(text),
            Question::Regression { formula, filter, errors } => Self::Regression { formula, filter, errors },
            Question::Study(study) | Question::Framed(study, _) | Question::Revised(study, _) => {
                Self::Study { study, frame, again }
            }
        }
    }
}

/// One question of a study.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NamedQuestion {
    /// What its analyst calls it.
    pub name: String,
    /// It is no study.
    #[serde(flatten)]
    #[borsh(deserialize_with = "unless_a_study")]
    pub question: Question,
}

/// Anybody may send a request, and studies within studies would overflow the stack of whoever decodes it.
fn unless_a_study(reader: &mut impl Read) -> io::Result<Question> {
    const STUDY: u8 = 2;
    match u8::deserialize_reader(reader)? {
        STUDY.. => Err(io::Error::new(io::ErrorKind::InvalidData, "a study within a study")),
        kind => Question::deserialize_reader(&mut (&mut [kind].chain(reader) as &mut dyn Read)),
    }
}

impl Question {
    /// A study's. Any other question has none.
    pub fn named_questions(&self) -> &[NamedQuestion] {
        if let Self::Study(questions) | Self::Framed(questions, _) | Self::Revised(questions, _) = self {
            questions
        } else {
            &[]
        }
    }

    /// Whether it is a study, with a frame or without, or a revision of one.
    pub fn is_study(&self) -> bool {
        matches!(self, Self::Study(_) | Self::Framed(..) | Self::Revised(..))
    }

    /// Whether it, or any of its questions, asks for errors that are clustered by city.
    pub fn clusters_by_city(&self) -> bool {
        matches!(self, Self::Regression { errors: StandardErrors::City, .. })
            || self.named_questions().iter().any(|it| it.question.clusters_by_city())
    }

    /// A study's, if it has one. A revision has none of its own.
    pub fn frame(&self) -> Option<Frame> {
        if let Self::Framed(_, frame) = self { Some(*frame) } else { None }
    }

    /// The frame of the trips that it reads: its own, or that of the study which it revises.
    pub fn trips_frame(&self) -> Option<Frame> {
        self.revision().map_or(self.frame(), |revision| revision.frame)
    }

    /// What it continues, if it is a revision.
    pub fn revision(&self) -> Option<&Revision> {
        if let Self::Revised(_, revision) = self { Some(revision) } else { None }
    }

    /// The same study in a frame.
    #[must_use]
    pub fn framed(&self, frame: Frame) -> Self {
        Self::Framed(self.named_questions().into(), frame)
    }

    /// The same regression, without the trips that its audit finds too few drivers for.
    #[must_use]
    pub fn dropping_thin(mut self) -> Self {
        if let Self::Regression { formula, .. } = &mut self
            && without_option(formula).is_none()
        {
            *formula = format!("{formula}, {DROPS_THIN}");
        }
        self
    }
}

/// The kinds of standard error that a regression can ask for.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum StandardErrors {
    /// Assumes independent errors of one variance.
    #[default]
    Classical,
    /// Robust to unequal variances.
    Hc1,
    /// Clustered by driver.
    Cluster,
    /// Clustered by city.
    City,
}
