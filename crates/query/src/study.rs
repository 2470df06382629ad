//! A study: some questions that are reviewed together, and run as one job on one version. This has its file, and what comes of it.
//! `plan/study.rs` plans it, and `audit/study.rs` audits it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize, Serializer};

use crate::{Answer, Every, Heading, NamedQuestion, Outputs, Question, Refusal, StandardErrors};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    saved: Option<Dates>,
    sample: Option<String>,
    every: Option<Every>,
    from: Option<toml::Value>,
    runs: Option<u32>,
    #[serde(default)]
    question: Vec<Written>,
}

/// Given an array's type, the reader of TOML passes over any items beyond its length.
#[derive(Deserialize)]
#[serde(try_from = "Vec<toml::Value>")]
struct Dates([toml::Value; 2]);

impl TryFrom<Vec<toml::Value>> for Dates {
    type Error = &'static str;

    fn try_from(dates: Vec<toml::Value>) -> Result<Self, Self::Error> {
        dates.try_into().map(Self).or(Err("saved has two dates, its first day and its last"))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    name: String,
    sql: Option<String>,
    formula: Option<String>,
    #[serde(rename = "where")]
    filter: Option<String>,
    se: Option<StandardErrors>,
}

impl Written {
    fn named(self) -> Result<NamedQuestion, Refusal> {
        let Self { name, sql, formula, filter, se } = self;
        let question = match (sql, formula) {
            (Some(sql), None) if filter.is_none() && se.is_none() => Question::Sql(sql),
            (None, Some(formula)) => Question::Regression { formula, filter, errors: se.unwrap_or_default() },
            _ => return Err(Refusal::Study("give it either sql, or a formula and perhaps where and se").of(&name)),
        };
        Ok(NamedQuestion { name, question })
    }
}

/// What a study's file says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StudyFile {
    /// The keys at its top.
    pub heading: Heading,
    /// Its questions, as yet without a frame.
    #[serde(flatten)]
    pub study: Question,
}

impl StudyFile {
    /// Reads one, which has a `[[question]]` for each table.
    pub fn from_toml(text: &str) -> Result<Self, Refusal> {
        let file: File = toml::from_str(text).map_err(|error| {
            let line = 1 + text.bytes().take(error.span().map_or(0, |it| it.start)).filter(|&it| it == b'\n').count();
            Refusal::Syntax(format!("line {line} of the study's TOML: {}", error.message()))
        })?;
        let File { saved, sample, every, from, runs, question } = file;
        // TOML has dates of its own, without quotes.
        let text = |date: toml::Value| match date {
            toml::Value::String(text) => text,
            toml::Value::Datetime(date) => date.to_string(),
            other => other.type_str().into(),
        };
        let heading = Heading { saved: saved.map(|it| it.0.map(text)), sample, every, from: from.map(text), runs };
        let study = Question::Study(question.into_iter().map(Written::named).collect::<Result<_, _>>()?);
        Ok(Self { heading, study })
    }
}

/// All that a study has opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StudyOutputs {
    /// If it was audited, whether each thing that was tested has enough drivers; and then whether each regression with [links](crate::Links)
    /// was refused, but for those that a revision repeats.
    pub fat: Option<Vec<bool>>,
    /// Each question's, or why it was not run.
    pub questions: Vec<Result<QuestionOutputs, String>>,
}

/// What one question of a study has opened.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuestionOutputs {
    /// As if it had been asked alone.
    pub outputs: Outputs,
    /// A regression's [cells](crate::Fit::cells). They are kept, so that an exhibit is read with no knowledge of the audit.
    pub cells: Vec<String>,
}

/// The answer to a study.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StudyAnswer {
    /// The trips that every question leaves out, as a condition in SQL, if it leaves any.
    pub held_out: Option<&'static str>,
    /// In the order in which they were asked.
    pub questions: Vec<NamedAnswer>,
}

/// What came of one question of a study.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NamedAnswer {
    /// The question's.
    pub name: String,
    /// Or why it has none. As JSON it is the answer's fields, or `refused`.
    #[serde(flatten, serialize_with = "fields_or_refused")]
    pub answer: Result<Answer, String>,
}

fn fields_or_refused<S: Serializer>(answer: &Result<Answer, String>, serializer: S) -> Result<S::Ok, S::Error> {
    match answer {
        Ok(answer) => answer.serialize(serializer),
        Err(reason) => serializer.collect_map([("refused", reason)]),
    }
}
