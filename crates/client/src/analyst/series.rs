//! Reading a standing study's runs.

use std::sync::Arc;

use futures::{StreamExt, stream};
use ledgerline_ledger::{Event, JobId, SeriesRun, Snapshot};
use ledgerline_query::{Answer, Days, Fit, Plan, Question, Schedule, date_of};
use serde::Serialize;

use super::listing::end_in;
use super::sample::today;
use super::{Caveats, Refused, Standing, answer_in};
use crate::{Client, blocking};

/// How many runs are fetched and finished at a time.
const AT_ONCE: usize = 4;

/// A standing study, as far as it has come.
pub struct SeriesSoFar {
    /// What was approved.
    pub question: Question,
    /// Those that have ended, in order.
    pub runs: Vec<Run>,
    /// What is still to come.
    pub prospect: Prospect,
}

/// A run that has ended.
pub struct Run {
    /// Its own job, which can be exported like any other.
    pub job: JobId,
    /// The study, with this run's frame.
    pub question: Question,
    /// Or why it has none.
    pub answer: Result<(Answer, Caveats), Refused>,
}

impl Run {
    /// Its fit for one of the study's questions, if it has one.
    pub fn fit(&self, question: usize) -> Option<&Fit> {
        let (Answer::Study(study), _) = self.answer.as_ref().ok()? else { return None };
        if let Ok(Answer::Fit(fit)) = &study.questions[question].answer { Some(fit) } else { None }
    }
}

/// Numbers the *basis* of each run's fit for one question, from 1: its cells, its terms and its reference levels. A coefficient
/// means the same in two runs only if they have the same.
pub fn bases(runs: &[Run], question: usize) -> Vec<Option<usize>> {
    let mut known = Vec::new();
    let mut number = |fit: &Fit| {
        let terms = Vec::from_iter(fit.coef.iter().map(|(term, _)| term.clone()));
        let basis = (fit.cells.clone(), terms, fit.references.clone());
        if !known.contains(&basis) {
            known.push(basis.clone());
        }
        known.iter().take_while(|&it| *it != basis).count() + 1
    };
    runs.iter().map(|run| run.fit(question).map(&mut number)).collect()
}

/// What is still to come of a standing study.
#[derive(Clone, Debug, Serialize)]
pub struct Prospect {
    /// How many of its runs have begun, and not ended.
    pub under_way: usize,
    /// The first day of the period that it is to run next, unless it has had its last run or been stopped.
    pub next_period: Option<String>,
    /// The day on which that is due, in UTC.
    pub next_run: Option<String>,
    /// Whether that waits for up to a day, because the log's date has leapt.
    pub is_put_off: bool,
}

impl Prospect {
    /// That of a standing study that has been approved.
    pub fn of(current: &Snapshot, standing: JobId) -> Option<Self> {
        let (state, next) = (&current.state, current.state.next_period(&standing));
        let due = next.map(|period| Schedule::with_grace(period).end);
        Some(Self {
            under_way: state.series(&standing)?.runs.iter().filter(|run| run.record.is_none()).count(),
            next_period: next.map(|Days { first, .. }| date_of(first).to_string()),
            next_run: due.map(|day| date_of(day).to_string()),
            is_put_off: due.is_some_and(|day| day <= today(current))
                && state.runs_due(current.tip.moment).next().is_none(),
        })
    }
}

impl std::fmt::Display for Prospect {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        if self.under_way > 0 {
            write!(f, "Runs that are under way: {}. ", self.under_way)?;
        }
        let Some((period, due)) = self.next_period.as_ref().zip(self.next_run.as_ref()) else {
            return f.write_str("No further run will begin.");
        };
        write!(f, "The next run is due on {due}, for the period from {period}.")?;
        if self.is_put_off {
            f.write_str(
                " The log's date has leapt, so it waits for up to a day, in case the council's clocks are wrong.",
            )?;
        }
        Ok(())
    }
}

impl Client {
    /// Waits until a standing study has been approved, and no decree can undo that.
    pub async fn until_standing(&self, job: JobId) -> Result<(), Refused> {
        self.hear_of(job).await;
        loop {
            let is_decided =
                |now: &Arc<Snapshot>| now.state.series(&job).is_some() || now.state.jobs().get(&job).is_none();
            let decided = self.replica().until(|now| is_decided(now).then(|| now.clone())).await;
            if decided.state.series(&job).is_none() {
                return Err(answer_in(self.ending(job).await).err().unwrap_or(Refused::Dropped));
            } else if self.secure(decided.state.position()).await {
                return Ok(());
            }
        }
    }

    /// `None` unless the job is a standing study that has been approved.
    pub async fn series(&self, job: JobId) -> Option<SeriesSoFar> {
        self.ready().await;
        let current = self.catch_up().await;
        let series = current.state.series(&job)?;
        let runs = stream::iter(series.runs.clone()).map(|run| self.run(run)).buffered(AT_ONCE);
        let runs = runs.collect::<Vec<_>>().await.into_iter().flatten().collect();
        let question = self.question_at(series.request_record).await?;
        Some(SeriesSoFar { question, runs, prospect: Prospect::of(&current, job)? })
    }

    async fn question_at(&self, record: u64) -> Option<Question> {
        let Event::Asked(request) = self.public_record(record).await.event else { return None };
        Some(request.statement.question)
    }

    async fn run(&self, SeriesRun { job, request_record, record }: SeriesRun) -> Option<Run> {
        let (_, ended) = end_in(self.public_record(record?).await)?;
        let question = self.question_at(request_record).await?;
        let Standing::Answered { version, answer, position, .. } = ended else {
            return Some(Run { job, question, answer: Err(answer_in(ended).err()?) });
        };
        let (format, caveats) = (self.replica().format(Some(version)), self.caveats(job, version));
        let (current, asked) = (self.replica().current(), question.clone());
        let finish = move || {
            let plan = Plan::new(format.schema(), &asked)?;
            let caveats = caveats.answered(&current.state, &plan, position);
            Ok((caveats.finish(plan.in_full(), answer)?, caveats))
        };
        Some(Run { job, question, answer: blocking(finish).await })
    }
}
