//! Standing studies. One stays open from its approval until its last run. Each run is an ordinary study that nobody need sign for.
//!
//! Like a [routine question](crate::Routine), a run is asked with the key that everybody knows, and the log takes only the one that is due.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::{Days, Frame, Schedule, When};

use crate::{Declaration, Job, JobId, JobRequest, Lane, Position};

/// What the state keeps of a standing study, even after its end, so that its runs can be found without a search of the history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Series {
    /// The position of its request. Its reviewers read it with the cities of that time.
    pub asked: Position,
    /// That request's index in the public history.
    pub request_record: u64,
    /// Those so far, one for each of its first periods.
    pub runs: Vec<SeriesRun>,
}

/// One run of a standing study.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeriesRun {
    /// Its name.
    pub job: JobId,
    /// The index of its request in the public history.
    pub request_record: u64,
    /// That of its end, once it has one.
    pub record: Option<u64>,
}

impl Series {
    /// The periods that are yet to be run.
    pub fn to_come(&self, schedule: Schedule) -> impl Iterator<Item = Days> {
        schedule.periods().skip(self.runs.len())
    }
}

/// The request for a standing study's run on one period, without its time. Earlier rules gave no day.
pub(crate) fn run_of(standing: &Job, Frame { sample, .. }: Frame, period: Days, today: Option<u32>) -> JobRequest {
    let series = standing.id.0.0;
    let when = sample.and(today).map_or(When::Run { series, period }, |day| When::SampledRun { series, period, day });
    let frame = Frame { sample, when };
    JobRequest {
        question: standing.request.question.framed(frame),
        declaration: Declaration::of_frame(frame),
        made_ms: 0,
        seen: Position(0),
        nonce: 0,
        // It changes with the period, so no home can hold the analyst to its word.
        weight: standing.request.weight.max(Lane::HEAVY_WEIGHT),
        ..standing.request
    }
}
