//! Putting further questions to a study's own trips.

use ledgerline_ledger::{Answer, BadRevision, JobId, Position, Rejection, State, Version};
use ledgerline_query::{Question, Refusal, Revision, StudyFile};
use ledgerline_sharing::Digest;

use super::{Listed, Refused, Standing};
use crate::Client;

impl Client {
    /// What a file asks for, and the version that it must name. `again` is the job of any study that it revises, or of one of that
    /// study's revisions.
    pub async fn placed(
        &self,
        file: StudyFile,
        version: Option<Position>,
        again: Option<JobId>,
    ) -> Result<(Question, Option<Position>), Refused> {
        match (again, version) {
            (None, _) => Ok((self.framed(file).await?, version)),
            (Some(job), None) => self.revised(job, file).await.map(|(question, version)| (question, Some(version))),
            (Some(_), Some(_)) => Err(Refusal::Study("a revision runs on its study's version; name no other").into()),
        }
    }

    async fn revised(&self, job: JobId, file: StudyFile) -> Result<(Question, Position), Refused> {
        self.ready().await;
        let not_a_study = Refusal::Study("the log has no study with that job");
        let asked = self.job(job).await.filter(|it| it.question.is_study()).ok_or(not_a_study)?.question;
        if asked.frame().is_some_and(|frame| frame.schedule().is_some()) {
            return Err(Refusal::Study("a standing study cannot be revised, but each of its runs can").into());
        }
        file.heading.check_agrees(asked.trips_frame())?;
        let study = asked.revision().map_or(job, |revision| JobId(Digest(revision.study)));
        let revisable = *self.catch_up().await.state.revisable(&study).map_err(Rejection::from)?;
        let revision = match self.job(revisable.latest).await {
            Some(Listed {
                id,
                question,
                standing: Standing::Answered { answer: Answer::Published(outputs), .. },
                ..
            }) => Revision::after(id.0.0, &question, &outputs),
            _ => None,
        };
        let revision = revision.ok_or(Rejection::from(BadRevision::Closed))?;
        Ok((Question::Revised(file.study.named_questions().into(), revision.into()), revisable.version.position))
    }
}

/// The version that a question would run on, if it names one.
pub fn named_version(
    state: &State,
    question: &Question,
    named: Option<Position>,
) -> Result<Option<Version>, Rejection> {
    match question.revision() {
        Some(revision) => Ok(Some(state.check_revision(revision)?)),
        None => named.map(|named| state.jobs().version(named).ok_or(Rejection::UnknownVersion(named))).transpose(),
    }
}
