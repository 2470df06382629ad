//! Jobs: their admission, their versions and their outcomes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::Question;
use ledgerline_sharing::Digest;

use crate::{Batch, Extent, Moment, Network, PartitionId, Position, Rejection, Signed, Statement};

/// How far a request's time may be from the log's. A job is remembered for as long, and so cannot be replayed.
const REQUEST_LIFE_MS: u64 = 3_600_000;

/// Finished jobs that are remembered however old they are. Earlier ones are only in the public history.
const RECENT_JOBS: usize = 256;

const MAX_OPEN_JOBS_OF_AN_ANALYST: usize = 256;
const MAX_QUESTION_BYTES: usize = 16 << 10;

/// What an analyst signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobRequest {
    /// In the analyst's own words. Each member plans it for itself.
    pub question: Question,
    /// An earlier job's version, or `None` for all that has been acknowledged.
    pub version: Option<Position>,
    /// When it was made, in Unix time.
    pub made_ms: u64,
    /// Tells apart requests that are otherwise equal.
    pub nonce: u64,
}

impl Statement for JobRequest {
    const DOMAIN: &'static str = "job request";
}

/// Names a job. Its analyst knows it before the log does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct JobId(pub Digest);

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Signed<JobRequest> {
    /// The name of the job that this asks for.
    pub fn id(&self, network: &Network) -> JobId {
        JobId(Digest::of("job", &(self.signer, self.statement.digest(network))))
    }
}

/// A state of the data: exactly the batches whose position is at most this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version {
    /// The position at which it was made.
    pub position: Position,
    /// Its size, over all partitions.
    pub extent: Extent,
}

/// How far an open job has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// Too few drivers have contributed since the last version.
    Waiting,
    /// Admitted.
    Running {
        /// What it runs on.
        version: Version,
        /// Whose committee adds up the partitions' sums, and posts the outcome.
        home: PartitionId,
    },
}

/// A job that has no outcome yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Job {
    /// Its name.
    pub id: JobId,
    /// Who asked.
    pub analyst: PublicKey,
    /// What was asked.
    pub request: JobRequest,
    /// The position of the request.
    pub asked: Position,
    /// How far it has come.
    pub stage: Stage,
}

/// What became of a job.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// The outputs that its plan publishes, encoded.
    Published(Vec<u8>),
    /// Why there are none, for the analyst to read.
    Refused(String),
}

/// What a home committee signs. t+1 signatures are enough, since one of them is honest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    /// The job.
    pub job: JobId,
    /// The version that it ran on.
    pub version: Position,
    /// What came out.
    pub answer: Answer,
}

impl Statement for Outcome {
    const DOMAIN: &'static str = "outcome";
}

/// A job that has its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finished {
    /// Its name.
    pub id: JobId,
    /// The version that it ran on.
    pub version: Position,
    /// The index of its outcome in the public history.
    pub record: u64,
    made_ms: u64,
}

/// The open jobs, the recent ones, and the versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Jobs {
    open: Vec<Job>,
    finished: VecDeque<Finished>,
    versions: BTreeMap<Position, Extent>,
    /// Who has contributed since the last version. It stops growing at the gap.
    contributors: BTreeSet<PublicKey>,
    /// How many jobs were admitted. Partitions take turns to be home.
    admitted: u64,
}

/// What admission needs to know of the rest of the state.
#[derive(Clone, Copy)]
pub(crate) struct Present {
    /// The version that would be made now.
    pub version: Version,
    pub partitions: usize,
    pub gap: usize,
}

impl Jobs {
    /// The jobs that have no outcome yet, oldest first.
    pub fn open(&self) -> &[Job] {
        &self.open
    }

    /// One of them.
    pub fn get(&self, id: &JobId) -> Option<&Job> {
        self.open.iter().find(|job| job.id == *id)
    }

    /// A job that finished recently.
    pub fn finished(&self, id: &JobId) -> Option<&Finished> {
        self.finished.iter().rev().find(|job| job.id == *id)
    }

    /// The version made at a position, if one was.
    pub fn version(&self, position: Position) -> Option<Version> {
        self.versions.get(&position).map(|&extent| Version { position, extent })
    }

    /// The last version made.
    pub fn last_version(&self) -> Option<Version> {
        self.versions.last_key_value().map(|(&position, &extent)| Version { position, extent })
    }

    /// How many distinct drivers have contributed since the last version, counted only up to the charter's gap.
    pub fn contributors(&self) -> usize {
        self.contributors.len()
    }

    pub(crate) fn ask(
        &mut self,
        id: JobId,
        request: &Signed<JobRequest>,
        now: Moment,
        present: Present,
    ) -> Result<(), Rejection> {
        let (analyst, request) = (request.signer, &request.statement);
        if self.get(&id).is_some() || self.finished(&id).is_some() {
            return Err(Rejection::Repeated);
        } else if request.made_ms.abs_diff(now.time_ms) > REQUEST_LIFE_MS {
            return Err(Rejection::Expired);
        } else if !borsh::object_length(&request.question).is_ok_and(|length| length <= MAX_QUESTION_BYTES) {
            return Err(Rejection::TooLarge);
        }
        // Counted apart, so that an analyst whose jobs all wait for drivers can still ask about an earlier version.
        let alike = |job: &&Job| job.analyst == analyst && job.request.version.is_some() == request.version.is_some();
        if self.open.iter().filter(alike).count() >= MAX_OPEN_JOBS_OF_AN_ANALYST {
            return Err(Rejection::TooManyJobs);
        }
        let stage = match request.version {
            Some(named) => self.admit(self.version(named).ok_or(Rejection::UnknownVersion(named))?, present),
            None => Stage::Waiting,
        };
        self.open.push(Job { id, analyst, request: request.clone(), asked: present.version.position, stage });
        self.admit_waiting(present);
        Ok(())
    }

    pub(crate) fn note_batch(&mut self, batch: &Batch, present: Present) {
        for upload in &batch.uploads {
            if self.contributors.len() < present.gap {
                self.contributors.insert(upload.driver);
            }
        }
        self.admit_waiting(present);
    }

    /// Makes a version for the waiting jobs, unless its difference from the last would be the work of a few drivers.
    fn admit_waiting(&mut self, present: Present) {
        if !self.versions.is_empty() && (1..present.gap).contains(&self.contributors.len()) {
            return;
        }
        for index in 0..self.open.len() {
            if self.open[index].stage == Stage::Waiting {
                self.open[index].stage = self.admit(present.version, present);
                self.versions.insert(present.version.position, present.version.extent);
                self.contributors.clear();
            }
        }
    }

    fn admit(&mut self, version: Version, present: Present) -> Stage {
        let home = PartitionId((self.admitted % present.partitions as u64) as u32);
        self.admitted += 1;
        Stage::Running { version, home }
    }

    /// The home of the running job that `outcome` is for.
    pub(crate) fn home_of(&self, outcome: &Outcome) -> Result<PartitionId, Rejection> {
        match self.get(&outcome.job).map(|job| job.stage) {
            Some(Stage::Running { version, home }) if version.position == outcome.version => Ok(home),
            None if self.finished(&outcome.job).is_some() => Err(Rejection::Repeated),
            _ => Err(Rejection::NotRunning),
        }
    }

    pub(crate) fn finish(&mut self, outcome: &Outcome, record: u64, now: Moment) {
        for job in self.open.extract_if(.., |job| job.id == outcome.job) {
            let made_ms = job.request.made_ms;
            self.finished.push_back(Finished { id: job.id, version: outcome.version, record, made_ms });
        }
        while self.finished.len() > RECENT_JOBS && self.finished[0].made_ms + REQUEST_LIFE_MS < now.time_ms {
            self.finished.pop_front();
        }
    }
}
