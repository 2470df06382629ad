//! Asking a question, following its job, and reading what others have asked.

mod archive;
mod backwards;
mod caveats;
mod earlier;
mod excluded;
mod exhibit;
mod headway;
mod held;
mod holdup;
mod listing;
mod printed;
mod review;
mod revision;
mod sample;
mod series;
mod study;
mod turnout;
mod unsettled;

use std::sync::Arc;

use ledgerline_committee::SigningKey;
use ledgerline_engine::{Cost, Job, Terms};
use ledgerline_ledger::archive::Reading;
use ledgerline_ledger::{
    self as ledger, Abort, Cancellation, Declaration, Entry, JobId, JobRequest, Network, Position, Rejection, Signed,
    Snapshot,
};
use ledgerline_query::{Answer, Format, Plan, Question, Refusal};
use ledgerline_sharing::{Digest, Prg, Seed};

pub use self::archive::{ArchiveRead, TooMuchArchive};
pub use self::caveats::{Caveats, check_whole, is_interim};
pub use self::earlier::{Earlier, Interim, LastPublished};
pub use self::exhibit::{BadExhibit, Exhibit, Shown};
pub use self::headway::{Backlog, Headway};
pub use self::held::{held_because, offered_version};
pub use self::holdup::Holdup;
pub use self::listing::{Listed, Listing, Standing};
pub use self::printed::{on_cells_left_out, printed_basis, printed_row, printed_table};
pub use self::review::{Brief, Precedents, Similar, explanation};
pub use self::revision::named_version;
pub use self::sample::{Sampled, framed};
pub use self::series::{Prospect, Run, SeriesSoFar, bases};
pub use self::study::{Futile, Outlook, UsesUp, spending};
use crate::{Client, blocking, now_ms};

/// What reading a row and tallying it weighs, in products.
const A_ROUND: usize = 3;
/// About how many rows a run has, for weighing what is paid once a run.
const ROWS_A_RUN: usize = 16;

/// Why a job has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    /// The log did not admit it.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Its plan, or what the plan opened, does not allow one.
    #[error(transparent)]
    Planned(#[from] Refusal),
    /// It is a study that would show nothing.
    #[error(transparent)]
    Futile(#[from] Futile),
    /// It would read too much of the archive.
    #[error(transparent)]
    Archive(#[from] TooMuchArchive),
    /// Its home committee gave this reason.
    #[error("{0}")]
    AtHome(String),
    /// Its analyst gave it up.
    #[error("its analyst cancelled it")]
    Cancelled,
    /// A decree dropped the block that admitted it.
    #[error("the member groups have restarted the log from before its admission; ask again")]
    Dropped,
    /// It was to run on the last version, and there is none.
    #[error("no job has made a version that can be named")]
    NoVersion,
    /// Only its runs have answers.
    #[error(
        "it is a standing study, and each of its runs is a job with its own answer; `ledgerline series` lists them"
    )]
    Stands,
    /// The log ended it.
    #[error(transparent)]
    Aborted(Abort),
    /// It is a study, and the questions with these names were refused. Its answer says why, and has the others'.
    #[error("some questions of the study were refused: {0:?}")]
    InPart(Vec<String>),
    /// It is a study, and all its questions were refused: the first for this reason.
    #[error("every question of the study was refused, the first because {0}")]
    InFull(String),
}

/// Which trips a question is about.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scope {
    /// An earlier job's version, or `None` for all that has been acknowledged.
    pub version: Option<Position>,
    /// Whether the job may go on without batches that the member groups have given up as lost.
    pub without_lost: bool,
}

/// What a question costs on any version, and what else its request must say of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Weighed {
    /// For [`JobRequest::weight`].
    pub weight: u32,
    /// How many rounds it usually takes.
    pub rounds: usize,
    /// For [`JobRequest::declaration`].
    pub declaration: Declaration,
}

/// The job that a question's home will make of it, but for its version's size.
fn as_at_home(network: &Network, format: Arc<Format>, question: &Question) -> Result<Job, Refusal> {
    let terms = Terms { min_drivers: network.parameters().min_drivers as usize, rows: 1, seed: Digest::default() };
    let plan = Plan::to_run(format.schema(), question, network.parameters().reviewers)?;
    Job::new(format, plan, terms)
}

/// Weighs a question as its home will. This computes for some milliseconds.
pub fn weigh(network: &Network, format: Arc<Format>, question: &Question) -> Result<Weighed, Refusal> {
    let job = as_at_home(network, format, question)?;
    let declaration = Declaration::of(job.plan());
    let Cost { rounds, products_per_row, products_per_run, .. } = job.cost();
    let weight = A_ROUND * rounds + products_per_row + products_per_run / ROWS_A_RUN;
    Ok(Weighed { weight: weight.try_into().unwrap_or(u32::MAX), rounds, declaration })
}

impl Client {
    /// The latest version that can be named.
    pub async fn last_version(&self) -> Result<Position, Refused> {
        self.ready().await;
        self.catch_up().await.state.jobs().last_version().map(|last| last.position).ok_or(Refused::NoVersion)
    }

    /// Puts a question in the log.
    pub async fn ask(&self, analyst: &SigningKey, question: Question, scope: Scope) -> Result<JobId, Refused> {
        self.send_request(self.request(analyst, question, scope, &[]).await?).await
    }

    /// Its nonce ends in a `mark`.
    async fn request(
        &self,
        analyst: &SigningKey,
        question: Question,
        Scope { version, without_lost }: Scope,
        mark: &[u8],
    ) -> Result<Signed<JobRequest>, Refused> {
        let (network, format, asked) = (self.network().clone(), self.format(version).await, question.clone());
        let latest = self.replica().format(None);
        let weighing = move || Plan::proofread(latest.schema(), &asked).and_then(|()| weigh(&network, format, &asked));
        let Weighed { weight, declaration, .. } = blocking(weighing).await?;
        self.ready().await;
        if question.is_study() {
            let (format, asked) = (self.replica().format(version), question.clone());
            let plan = blocking(move || Plan::new(format.schema(), &asked)).await?;
            self.check_futility(&*self.catch_up().await, &plan).await?;
        }
        if self
            .replica()
            .current()
            .state
            .partitions()
            .any(|it| it.boundary_for(u64::MAX).extent.rows > Reading::MOST_ROWS)
        {
            let (network, format, asked) = (self.network().clone(), self.replica().format(version), question.clone());
            let (job, current) = (blocking(move || as_at_home(&network, format, &asked)).await?, self.catch_up().await);
            let named = named_version(&current.state, &question, version).ok().flatten();
            blocking(move || ArchiveRead::check(&current, &job, named)).await?;
        }
        let mut nonce = Prg::new(&Seed::fresh()).bytes::<8>();
        nonce[8 - mark.len()..].copy_from_slice(mark);
        let nonce = u64::from_le_bytes(nonce);
        let (made_ms, seen) = (now_ms(), self.replica().current().state.position());
        let request = JobRequest { question, version, made_ms, seen, nonce, weight, declaration, without_lost };
        Ok(Signed::new(self.network(), analyst, request))
    }

    /// Puts a signed request in the log, unless that has taken it already, however long ago.
    pub async fn send_request(&self, request: Signed<JobRequest>) -> Result<JobId, Refused> {
        let id = request.id(self.network());
        let rejection = match self.submit(&Entry::Job(request.clone())).await {
            Ok(_) | Err(Rejection::Repeated) => return Ok(id),
            Err(rejection) => rejection,
        };
        // A client that was away may have missed the block that took it, and the log may have a reason against it by now.
        let current = self.replica().current();
        let is_taken = listing::knows(&current, id)
            || (current.state.jobs().may_have_forgotten(&request) && self.job(id).await.is_some());
        if is_taken { Ok(id) } else { Err(rejection.into()) }
    }

    /// Gives up one of the analyst's open jobs. [`Rejection::Repeated`] means that it has ended otherwise than by this analyst's wish.
    /// This waits for any round that is being opened, which may be the job's last, and until no decree can open the job again.
    /// It does not wait for a job that is postponed, and fails with [`Rejection::BeingOpened`].
    pub async fn cancel(&self, analyst: &SigningKey, job: JobId) -> Result<(), Rejection> {
        self.cancel_telling(analyst, job, drop).await
    }

    /// The same, with the `unsecured` of [`Self::submit_for_good`].
    pub async fn cancel_telling(
        &self,
        analyst: &SigningKey,
        job: JobId,
        unsecured: impl Fn(bool),
    ) -> Result<(), Rejection> {
        let entry = Entry::Cancel(Signed::new(self.network(), analyst, Cancellation(job)));
        let is_opening = |now: &Snapshot| now.state.jobs().get(&job).is_some_and(ledger::Job::is_being_opened);
        let is_postponed =
            |now: &Snapshot| now.state.jobs().get(&job).and_then(ledger::Job::postponed_until_ms).is_some();
        loop {
            let era = self.replica().current().state.era();
            let is_cancelled = match self.submit(&entry).await {
                Ok(_) => true,
                Err(Rejection::BeingOpened) if !is_postponed(&self.replica().current()) => {
                    self.replica().until(|now| (!is_opening(now) || is_postponed(now)).then_some(())).await;
                    continue;
                }
                Err(rejection @ (Rejection::Repeated | Rejection::NotRunning)) => {
                    let ending = match rejection {
                        Rejection::Repeated => self.recent_ending(job, era).await,
                        // The state may have forgotten it.
                        _ => Some(self.job(job).await.map(|it| (it.analyst, it.standing)).ok_or(rejection)?),
                    };
                    match ending {
                        Some((_, ended)) if ended.is_published() => return Err(Rejection::Repeated),
                        None | Some((_, Standing::Open(_))) => continue,
                        Some((asker, ended)) => asker == analyst.public() && matches!(ended, Standing::Cancelled(_)),
                    }
                }
                Err(rejection) => return Err(rejection),
            };
            unsecured(is_cancelled);
            if self.secure_since(era).await {
                return is_cancelled.then_some(()).ok_or(Rejection::Repeated);
            }
            unsecured(false);
        }
    }

    /// Cancels a job, and says whether that is how it has ended. It goes by the log, since no committee may be left to confirm it.
    /// One that [uses up](crate::UsesUp) its drivers is left open, since it could not be asked again.
    pub async fn give_up(&self, analyst: &SigningKey, job: JobId) -> bool {
        let needs_review = |job: &ledger::Job| !job.request.declaration.is_standard();
        if self.network().parameters().has_editions()
            && self.replica().current().state.jobs().get(&job).is_some_and(needs_review)
        {
            return false;
        }
        let cancelling = async {
            _ = self.cancel(analyst, job).await;
            std::future::pending().await
        };
        tokio::select! {
            () = cancelling => {}
            () = self.replica().until(|now| now.state.jobs().get(&job).is_none().then_some(())) => {}
        }
        listing::knows(&self.replica().current(), job)
            && matches!(self.ending_so_far(job).await, Standing::Cancelled(_))
    }

    /// Waits until the log has a job that has been sent, and says whether it had it already.
    pub async fn await_taken(&self, job: JobId) -> bool {
        let had_it = listing::knows(&self.replica().current(), job);
        self.replica().until(|now| listing::knows(now, job).then_some(())).await;
        had_it
    }

    /// Waits for a job's admission, and returns its version. No decree can take that back.
    pub async fn admission(&self, job: JobId) -> Result<Position, Refused> {
        self.hear_of(job).await;
        loop {
            let known = self.replica().current();
            let is_decreed = |now: &Arc<Snapshot>| (now.state.era() != known.state.era()).then_some(());
            let admitted = async {
                let version = self.admission_so_far(job).await?;
                Ok(self.is_lasting(job).await.then_some(version))
            };
            let admitted = tokio::select! {
                biased;
                admitted = admitted => admitted.transpose(),
                () = self.replica().until(is_decreed) => None,
            };
            // In no order is the decree sure to be seen first, and a job that it has dropped seems to have ended.
            let now = self.replica().current();
            if let Some(admitted) = admitted.filter(|_| is_decreed(&now).is_none()) {
                return admitted;
            } else if listing::knows(&known, job) && !listing::knows(&now, job) {
                return Err(Refused::Dropped);
            }
        }
    }

    /// Waits until no decree can drop a job that the log has, admitted or not.
    pub async fn await_lasting(&self, job: JobId) -> Result<(), Refused> {
        loop {
            let era = self.replica().current().state.era();
            if !self.hear_of(job).await {
                return Err(Refused::Dropped);
            } else if self.secure_since(era).await {
                return Ok(());
            }
        }
    }

    /// Waits until what is known of a job is safe from decrees, and says so, unless one drops it first. Nothing is answered
    /// before it is safe.
    async fn is_lasting(&self, job: JobId) -> bool {
        let answered = async {
            if !self.ending_so_far(job).await.is_published() {
                std::future::pending().await
            }
        };
        tokio::select! {
            biased;
            () = answered => true,
            lasts = self.secure(self.replica().current().state.position()) => lasts,
        }
    }

    async fn admission_so_far(&self, job: JobId) -> Result<Position, Refused> {
        let version = |current: &Arc<Snapshot>| match current.state.jobs().get(&job) {
            Some(open) => open.stage.version().map(|version| Some(version.position)),
            None => Some(current.state.jobs().finished(&job).and_then(|finished| finished.version)),
        };
        if let Some(version) = self.replica().until(version).await {
            return Ok(version);
        }
        let is_recent = self.replica().current().state.jobs().finished(&job).is_some();
        match self.ending(job).await {
            Standing::Answered { version, .. } if !is_recent => Ok(version),
            Standing::Cancelled(Some(version)) | Standing::Aborted(Some(version), _) => Ok(version),
            ended => Err(match answer_in(ended)?.0 {
                ledger::Answer::Refused(reason) => Refused::AtHome(reason),
                ledger::Answer::Published(_) => Refusal::ForeignOutputs.into(),
            }),
        }
    }

    /// Waits for a job's outcome, and finishes it. `report` is told how far the job has come, about twice a second.
    ///
    /// The outcome is taken only from the log, so that everybody is told the same.
    pub async fn answer(
        &self,
        job: JobId,
        question: &Question,
        report: impl FnMut(Headway),
    ) -> Result<Answer, Refused> {
        self.answer_on(job, self.admission(job).await?, question, report).await.map(|(answer, _)| answer)
    }

    /// The same with its caveats, for a caller that has made the job's version known. An answer on any other is never given for it.
    pub async fn answer_on(
        &self,
        job: JobId,
        version: Position,
        question: &Question,
        report: impl FnMut(Headway),
    ) -> Result<(Answer, Caveats), Refused> {
        let era = self.replica().current().state.era();
        let is_dropped = |now: &Arc<Snapshot>| {
            now.state.council().restarts().iter().any(|it| it.era > era && it.position < version).then_some(())
        };
        let (format, question) = (self.replica().format(Some(version)), question.clone());
        let plan = blocking(move || Plan::new(format.schema(), &question)).await?;
        let (answer, position) = tokio::select! {
            biased;
            () = self.replica().until(is_dropped) => return Err(Refused::Dropped),
            ended = self.ending(job) => match ended {
                Standing::Answered { version: other, .. } if other != version => return Err(Refused::Dropped),
                ended => answer_in(ended)?,
            },
            never = self.watch(job, report) => match never {},
        };
        let caveats = self.caveats(job, version).answered(&self.replica().current().state, &plan, position);
        // A large regression takes long to solve, and its caller may have a deadline.
        blocking(move || Ok((caveats.finish(plan.in_full(), answer)?, caveats))).await
    }

    /// Those of a job that is admitted at a version.
    pub fn caveats(&self, job: JobId, version: Position) -> Caveats {
        Caveats::of(self.network(), &self.replica().current().state, job, version)
    }
}

fn answer_in(ended: Standing) -> Result<(ledger::Answer, Position), Refused> {
    match ended {
        Standing::Answered { answer, position, .. } => Ok((answer, position)),
        Standing::Aborted(_, why) => Err(Refused::Aborted(why)),
        Standing::Cancelled(_) | Standing::Open(_) => Err(Refused::Cancelled),
    }
}
