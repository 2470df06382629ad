//! Requests that have left for the log, which has not yet said whether it takes them.
//!
//! Their analyst knows their names, so each is kept in the analyst's folder until the log has. Whoever then looks for one there
//! sends it again, and it runs once or is refused.

use std::path::PathBuf;

use ledgerline_committee::SigningKey;
use ledgerline_ledger::JobId;
use ledgerline_messages::wire;
use ledgerline_query::Question;

use super::{Listed, Refused, Scope};
use crate::home::Home;
use crate::{Client, files};

impl Client {
    /// [Asks](Self::ask) from a folder. `sending` is told the job's name before its request leaves, since from then on it may run.
    pub async fn ask_from(
        &self,
        home: &Home,
        analyst: &SigningKey,
        question: Question,
        scope: Scope,
        sending: impl FnOnce(JobId),
    ) -> Result<JobId, Refused> {
        let request = self.request(analyst, question, scope, &[]).await?;
        let job = request.id(self.network());
        // A folder that cannot be written is still good for asking.
        _ = files::replace(&path(home, job), &wire::encode(&request));
        sending(job);
        let taken = self.send_request(request).await;
        _ = std::fs::remove_file(path(home, job));
        taken
    }

    /// A job that the log has, or that was asked from this folder.
    pub async fn rejoin(&self, home: &Home, job: JobId) -> Result<Option<Listed>, Refused> {
        let mut listed = self.job(job).await;
        if listed.is_none()
            && let Ok(request) = files::read(&path(home, job))
        {
            self.send_request(request).await?;
            listed = self.job(job).await;
        }
        _ = std::fs::remove_file(path(home, job));
        Ok(listed)
    }
}

fn path(home: &Home, job: JobId) -> PathBuf {
    home.path().join(format!("{job}.request"))
}
