//! A study is one job, whose rounds are those of several: its [audit], if it has one, and then each question's in turn.
//!
//! No question needs anything secret from those before it. So once the log has a question's outputs, its rounds are
//! [never run again](Progress::first_needed), whoever is lost or handed over.

mod audit;

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::budget::{FOR_A_STUDY, metered};
use ledgerline_query::{Analysis, Course, Format, Outputs, Plan, QuestionOutputs, Refusal, Study, StudyOutputs};
use ledgerline_sharing::Shares;

pub(crate) use self::audit::AuditRound;
use crate::limits::ROOM_BYTES;
use crate::{Conclusion, ForeignProgress, Job, Progress, Round, Terms};

const NO_ROOM: &str = "the study's answers would be too long for the log with this one; ask for fewer cells or figures";

/// How far a study has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StudyProgress {
    /// Those of the audit, and of the questions that are over.
    finished: StudyOutputs,
    /// That of the question that follows them.
    own: Progress,
    /// The round with which that began.
    pub began: u32,
}

pub(crate) struct StudyJob {
    format: Arc<Format>,
    terms: Terms,
    study: Arc<Study>,
    /// The job whose rounds are the audit.
    audit: Option<Job>,
    /// The questions as they would run if everything had enough drivers, and as they do if there is no audit.
    plausible: Steps,
    /// As they do run, with the tests that decided it.
    decided: Mutex<Option<(Vec<bool>, Steps)>>,
}

/// A question's course, and its job once that has been needed.
type Step = (Course, OnceLock<Result<Job, Refusal>>);
type Steps = Arc<[Step]>;

impl Job {
    pub(crate) fn of_study(
        format: Arc<Format>,
        plan: &Plan,
        study: &Arc<Study>,
        terms: Terms,
    ) -> Result<Self, Refusal> {
        metered(FOR_A_STUDY, || {
            let audit =
                study.audit.as_ref().map(|_| Self::checked(format.clone(), plan.clone().into(), terms, None, false));
            let (plausible, decided) = (steps(study, |_| true), Mutex::default());
            let own = StudyJob { format, terms, study: study.clone(), audit: audit.transpose()?, plausible, decided };
            // A question that a revision repeats may have been refused, and is then refused alone again.
            for (_, (step, name)) in
                own.plausible.iter().zip(study.names()).enumerate().filter(|it| !study.repeats(it.0))
            {
                own.job(step).map_err(|why| why.of(name))?;
            }
            let first = own.parts().next().expect("without an audit, every question is run").clone();
            Ok(first.standing_for(plan.clone(), own))
        })
    }
}

fn steps(study: &Study, is_fat: impl FnMut(&[usize]) -> bool) -> Steps {
    study.courses(is_fat).into_iter().map(|course| (course, OnceLock::new())).collect()
}

impl StudyJob {
    /// The jobs that it would be made of, if everything had enough drivers.
    pub fn parts(&self) -> impl Iterator<Item = &Job> {
        self.audit.iter().chain(self.plausible.iter().filter_map(|step| self.job(step).ok()?))
    }

    /// `None` if there is nothing to compute.
    fn job<'a>(&self, (course, job): &'a Step) -> Result<Option<&'a Job>, Refusal> {
        match course {
            Course::Run { plan, .. } => {
                let job = job.get_or_init(|| Job::new(self.format.clone(), Plan::clone(plan), self.terms));
                job.as_ref().map(Some).map_err(Refusal::clone)
            }
            Course::Withheld(_) => Ok(None),
            Course::Refused(why) => Err(why.clone()),
        }
    }

    fn steps_after(&self, finished: &StudyOutputs) -> Steps {
        let Some(fat) = &finished.fat else { return self.plausible.clone() };
        let mut known = self.decided.lock().unwrap_or_else(PoisonError::into_inner);
        known.take_if(|(tests, _)| tests != fat);
        let mut tests = fat.iter();
        known.get_or_insert_with(|| (fat.clone(), steps(&self.study, |_| tests.next() == Some(&true)))).1.clone()
    }

    /// The job that follows some outputs.
    fn job_after(&self, finished: &StudyOutputs) -> Option<Job> {
        match &self.audit {
            Some(audit) if finished.fat.is_none() => Some(audit.clone()),
            _ => self.job(self.steps_after(finished).get(finished.questions.len())?).ok()?.cloned(),
        }
    }

    /// Where one of its jobs begins. The study's audit stands in for a regression's screening.
    fn start(&self, job: &Job) -> Progress {
        match (&self.audit, job.plan().analysis()) {
            (Some(_), Analysis::Regression(_)) => Progress { round: 1, fat: vec![true], ..Progress::default() },
            _ => Progress::default(),
        }
    }

    /// See [`Job::round`].
    pub fn round(self: &Arc<Self>, progress: &Progress) -> Result<Round, ForeignProgress> {
        let StudyProgress { finished, own, .. } = *progress.study.clone().unwrap_or_default();
        let mut round = self.job_after(&finished).ok_or(ForeignProgress)?.round(&own)?;
        round.of_study = Some((self.clone(), progress.clone()));
        Ok(round)
    }

    /// See [`Job::earlier`]. It knows only the rounds that are still needed.
    pub fn earlier(&self, mut later: Progress, rounds: u32) -> Option<Progress> {
        let StudyProgress { finished, own, began } = *later.study.take()?;
        let job = self.job_after(&finished)?;
        let own = job.earlier(own, rounds.checked_sub(began)? + self.start(&job).round)?;
        Some(Progress { round: rounds, study: Some(StudyProgress { finished, own, began }.into()), ..later })
    }

    /// What the study is left with, when one of its jobs concludes the round that follows some progress.
    pub fn after(&self, progress: &Progress, conclusion: Conclusion) -> Conclusion {
        let (mut study, round) = (progress.study.clone().unwrap_or_default(), progress.round + 1);
        let kept = match conclusion {
            Conclusion::Next { progress, kept } => {
                study.own = progress;
                kept
            }
            Conclusion::Done(outputs) => {
                self.record(&mut study.finished, outputs);
                let Some(next) = self.pass_over_idle(&mut study.finished) else {
                    return Conclusion::Done(Outputs::Study(study.finished));
                };
                (study.own, study.began) = (self.start(&next), round);
                Shares::default()
            }
        };
        Conclusion::Next { progress: Progress { round, study: Some(study), ..Progress::default() }, kept }
    }

    fn record(&self, finished: &mut StudyOutputs, outputs: Outputs) {
        let outputs = match outputs {
            Outputs::Study(of_audit) => return *finished = of_audit,
            Outputs::AuditedSums { fat, sums: Some(sums) } if self.audit.is_some() && fat.len() == 1 => {
                Outputs::CrossProducts(sums)
            }
            other => other,
        };
        let cells = match &self.steps_after(finished)[finished.questions.len()].0 {
            Course::Run { cells, .. } => cells.clone(),
            _ => Vec::new(),
        };
        self.end(finished, Ok(QuestionOutputs { outputs, cells }));
    }

    /// Ends the next question. Whether one with links has published its sums bears on the later ones, and on a revision.
    fn end(&self, finished: &mut StudyOutputs, outcome: Result<QuestionOutputs, String>) {
        let question = finished.questions.len();
        if self.steps_after(finished)[question].0.has_links() && !self.study.repeats(question) {
            let has_sums = |it: &QuestionOutputs| matches!(it.outputs, Outputs::AuditedSums { sums: Some(_), .. });
            finished.fat.iter_mut().for_each(|fat| fat.push(!outcome.as_ref().is_ok_and(has_sums)));
        }
        finished.questions.push(outcome);
    }

    /// Ends the questions that come next and are not to be computed, and gives the job of the first that is.
    fn pass_over_idle(&self, finished: &mut StudyOutputs) -> Option<Job> {
        while let Some(step) = self.steps_after(finished).get(finished.questions.len()) {
            // What is opened must reach the log, so room is made sure of first.
            let has_room = borsh::object_length(finished).is_ok_and(|used| used + step.0.most_bytes() <= ROOM_BYTES);
            let outcome = match (self.job(step), &step.0) {
                _ if !has_room => Err(NO_ROOM.into()),
                (_, Course::Withheld(outputs)) => Ok(QuestionOutputs { outputs: outputs.clone(), cells: Vec::new() }),
                (Ok(job), _) => return job.cloned(),
                (Err(why), _) => Err(why.to_string()),
            };
            self.end(finished, outcome);
        }
        None
    }
}
