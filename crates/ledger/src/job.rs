//! Jobs: their admission, their versions and their outcomes.

mod deferral;
mod finished;
mod open;
mod reading;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::SmallCities;

pub use self::deferral::Deferral;
pub use self::finished::Finished;
use self::finished::{Forgotten, REQUEST_LIFE_MS};
use self::open::LEAST_RUN_MS;
pub use self::open::{Job, Stage};
use crate::archive::Restoring;
use crate::contributors::{Contributor, Contributors};
use crate::present::Present;
use crate::review::Reviewers;
use crate::room::Tenant;
use crate::sample::Reserve;
use crate::small_cities::{SmallCityList, Weeks};
use crate::study::UsedUp;
use crate::sums::{SumsTests, Testing};
use crate::version::{Issue, Queue, Versions};
use crate::{
    Abort, Accounts, Approval, Declaration, Extent, Feature, Inability, JobId, JobRequest, Milestone, Moment, Opening,
    Parameters, PartitionId, Position, Rejection, Seats, Signed, Version,
};

/// Finished jobs that are remembered however old they are. Earlier ones are only in the public history.
const RECENT_JOBS: usize = 256;

const MAX_OPEN_JOBS_OF_AN_ANALYST: usize = 256;
const MAX_QUESTION_BYTES: usize = 16 << 10;
/// About what an open job takes up besides its question, and a finished one.
const OPEN_BYTES: usize = 320;
const FINISHED_BYTES: usize = 128;
/// No entry has room for more.
const MAX_MILESTONE_BYTES: usize = 1 << 20;

/// How long a home has to post what it opens, however near the job's deadline is.
const OPENING_MS: u64 = 3_600_000;
/// The same for one that is too few to open any more, and can only post what it already has.
const POSTING_MS: u64 = 30_000;

/// How long a job waits for review and for a version, together, before the log refuses it.
const LONGEST_HOLD_MS: u64 = 30 * 86_400_000;

/// Without any frame, since a run's is longer than its standing study's.
fn question_bytes(request: &JobRequest) -> usize {
    let frame = request.question.frame().and_then(|frame| borsh::object_length(&frame).ok());
    borsh::object_length(&request.question).unwrap_or(usize::MAX) - frame.unwrap_or(0)
}

/// The same without what a revision carries of its study, which the log has bounded already.
fn own_bytes(request: &JobRequest) -> usize {
    let carried = request.question.revision().and_then(|revision| borsh::object_length(revision).ok());
    question_bytes(request) - carried.unwrap_or(0)
}

/// What a job that is [waiting](Stage::Waiting) waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    /// How many more drivers must contribute.
    pub lacking: usize,
    /// When anybody last did, in Unix time.
    pub contributed_ms: u64,
    /// About when its edition is due, if they have by then.
    pub due_ms: u64,
}

/// The open jobs, the recent ones, and the versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Jobs {
    open: Vec<Job>,
    finished: Vec<Finished>,
    /// By analyst, so that none can make another's request expire.
    forgotten: BTreeMap<PublicKey, Forgotten>,
    versions: Versions,
    sums: SumsTests,
    accounts: Accounts,
    /// Its bytes come after the state's, and only under later rules.
    #[borsh(skip)]
    pub(crate) extension: JobsExtension,
    /// Likewise, from rules 4 on.
    #[borsh(skip)]
    pub(crate) reserve: Reserve,
    /// Likewise. The study that was answered last is last.
    #[borsh(skip)]
    pub(crate) revisable: Arc<Vec<crate::Revisable>>,
}

/// What rules 1 did not keep about jobs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct JobsExtension {
    #[borsh(serialize_with = "crate::sparse::write", deserialize_with = "crate::sparse::read")]
    pub used_up: UsedUp,
    #[borsh(serialize_with = "crate::sparse::write", deserialize_with = "crate::sparse::read")]
    weeks: Weeks,
    pub intake: crate::DailyIntake,
}

impl Jobs {
    /// The jobs that have no outcome yet, oldest first.
    pub fn open(&self) -> &[Job] {
        &self.open
    }

    /// Those that are running, and any sums test, each with its version and its home.
    pub fn under_way(&self) -> impl Iterator<Item = (&Job, Version, PartitionId)> {
        self.open.iter().chain(self.sums.running()).filter(|job| job.stopped().is_none()).filter_map(|job| {
            match job.stage {
                Stage::Running { version, home } => Some((job, version, home)),
                Stage::Held | Stage::Waiting | Stage::Queued(_) | Stage::Standing => None,
            }
        })
    }

    /// The next job that the log should refuse. Those that hold a place in a lane come first.
    pub(crate) fn to_abort(&self, now: Moment, is_spared: impl Fn(&Job) -> bool) -> Option<JobId> {
        let due = self.open.iter().filter(|job| job.abort(now).is_some() && !is_spared(job));
        due.min_by_key(|job| !matches!(job.stage, Stage::Running { .. })).map(|job| job.id)
    }

    /// One open job.
    pub fn get(&self, id: &JobId) -> Option<&Job> {
        self.open.iter().find(|job| job.id == *id)
    }

    /// All the jobs that finished recently.
    pub fn all_finished(&self) -> impl Iterator<Item = &Finished> {
        self.finished.iter()
    }

    /// A job that finished recently.
    pub fn finished(&self, id: &JobId) -> Option<&Finished> {
        self.finished.iter().rev().find(|job| job.id == *id)
    }

    /// All of those, in the order in which they finished.
    pub fn recent(&self) -> &[Finished] {
        &self.finished
    }

    /// The version at a position, if one was made there, or on both sides of it with no batch between. An approved job's edition is
    /// never among them, nor for long an older version of which nothing was opened.
    pub fn version(&self, position: Position) -> Option<Version> {
        self.versions.get(position)
    }

    /// The last version that can be named.
    pub fn last_version(&self) -> Option<Version> {
        self.versions.last()
    }

    /// The position up to which no upload is new to a standard question that is open, or is asked next. Without editions all are.
    pub fn old_to_all(&self, parameters: &Parameters) -> Option<Position> {
        let open = self.open.iter().filter(|job| job.is_standard()).filter_map(|job| self.new_drivers(job).0);
        open.chain([self.versions.last_made().0]).min().filter(|_| parameters.has_editions())
    }

    /// When the last common edition was made, by the log's clock.
    pub fn last_edition_ms(&self) -> Option<u64> {
        self.versions.common_ms
    }

    /// The version of the last study or lone approved job. A study counts only the drivers of later uploads.
    pub fn used_up(&self) -> Version {
        self.extension.used_up.last
    }

    /// What a position was the version of, as far as that is remembered. Its extent may be too small.
    pub(crate) fn recall_version(&self, position: Position) -> Version {
        let open = self.open.iter().find_map(|job| job.stage.version().filter(|it| it.position == position));
        open.unwrap_or_else(|| self.versions.at_least(position))
    }

    /// How many drivers a study of the whole pool could count, if they are known to be under the version gap.
    pub fn few_unused_drivers(&self, parameters: &Parameters) -> Option<u32> {
        let UsedUp { last, contributors, .. } = &self.extension.used_up;
        let since_edition = Some(&self.versions.contributors).filter(|_| self.versions.last_made().0 <= last.position);
        let known = contributors.as_ref().or(since_edition)?;
        let lacking = known.lacking(parameters).max(self.lacking_unreserved(Some(known), parameters));
        (lacking > 0).then(|| parameters.version_gap - lacking as u32)
    }

    /// The groups' latest list. It is in force once a weekly edition has been made, or at once if no city was small.
    pub fn small_cities(&self) -> &SmallCityList {
        &self.extension.weeks.latest
    }

    /// The last edition that could show them.
    pub fn last_weekly(&self) -> Option<Position> {
        self.extension.weeks.last
    }

    /// Takes the next list, given how many cities there are.
    pub(crate) fn list_small_cities(&mut self, list: &SmallCityList, cities: usize) -> Result<(), Rejection> {
        if list.serial <= self.small_cities().serial {
            return Err(Rejection::Outdated);
        } else if list.serial - 1 > self.small_cities().serial {
            return Err(Rejection::Premature);
        } else if list.week_ms == 0 || list.cities.last().is_some_and(|&last| last as usize >= cities) {
            return Err(Rejection::Malformed);
        }
        self.extension.weeks.list(list.clone(), self.versions.last_made());
        Ok(())
    }

    /// Whose drivers count in an admitted job: the position up to which all uploads are old, and what its small cities add to that.
    pub fn new_drivers(&self, job: &Job) -> (Option<Position>, SmallCities) {
        let since = job.stage.version().and_then(|version| version.since);
        let has_small_cities = job.request.declaration != Declaration::Sums && !job.is_a_study();
        let found =
            since.filter(|_| has_small_cities).and_then(|since| self.extension.weeks.of(since, job.is_standard()));
        let (small_cities, weekly) = found.unwrap_or_default();
        (weekly.or(since), small_cities)
    }

    /// The small cities of an edition, which is an approved job's unless it can be named.
    pub fn small_cities_in(&self, version: Position) -> SmallCities {
        // A list changes only at an edition, so any position since the one before will do for an approved job's.
        let common = self.version(version);
        let since = common.map_or(version.0.checked_sub(1).map(Position), |it| it.since);
        since.and_then(|since| self.extension.weeks.of(since, common.is_some())).unwrap_or_default().0
    }

    /// Whether any job has been admitted.
    pub fn has_versions(&self) -> bool {
        !self.versions.is_empty()
    }

    /// The [`Version::since`] of a job that is open, or finished recently.
    pub fn since(&self, id: &JobId) -> Option<Position> {
        self.get(id).map_or_else(|| self.finished(id)?.since, |job| job.stage.version()?.since)
    }

    /// What a job waits for, if it waits for a version.
    pub fn wait(&self, job: &Job, parameters: &Parameters, now_ms: u64) -> Option<Wait> {
        let older = self.open.iter().take_while(|other| other.id != job.id);
        let ahead = (!job.is_standard()).then(|| older.filter(|other| other.waits() && !other.is_standard()).count());
        let follows_a_lone_job = self.versions.is_own_next(self.queue(parameters, now_ms), parameters, now_ms);
        let of_its_own =
            if job.is_standard() && !follows_a_lone_job { 0 } else { self.lacking_for_lone_job(parameters) };
        job.waits().then(|| Wait {
            lacking: self.versions.lacking(parameters).max(of_its_own),
            contributed_ms: self.versions.contributed_ms,
            due_ms: self.versions.due_ms(self.queue(parameters, now_ms), ahead, parameters, now_ms),
        })
    }

    /// What was saved on each day.
    pub fn intake(&self) -> &crate::DailyIntake {
        &self.extension.intake
    }

    /// The analysts' budgets.
    pub fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    pub(crate) fn ask(
        &mut self,
        id: JobId,
        request: &Signed<JobRequest>,
        vouchers: &BTreeSet<PublicKey>,
        reviewers: &Reviewers,
        present: Present,
    ) -> Result<(), Rejection> {
        let (analyst, request) = (request.signer, &request.statement);
        let is_timely =
            request.made_ms.abs_diff(present.unix_ms) <= REQUEST_LIFE_MS && request.seen < present.version.position;
        let revised = request.question.revision().map(|it| it.digest());
        let revised = self.revisable.iter().find(|it| Some(it.digest) == revised).map(|it| it.version);
        let may_name_a_version = request.declaration.is_standard() || revised.is_some();
        if self.get(&id).is_some() || self.finished(&id).is_some() {
            return Err(Rejection::Repeated);
        } else if !is_timely || self.forgotten.get(&analyst).is_some_and(|it| it.may_have(request)) {
            return Err(Rejection::Expired);
        } else if own_bytes(request) > MAX_QUESTION_BYTES {
            return Err(Rejection::TooLarge);
        } else if present.parameters.has_editions() && request.version.is_some() && !may_name_a_version {
            return Err(Rejection::NotStandard);
        }
        // Counted apart, so that an analyst whose jobs all wait can still ask about rates, or about an earlier version.
        let kind = |request: &JobRequest| (request.version.is_some(), request.declaration == Declaration::Rates);
        let alike = |job: &&Job| job.analyst == analyst && kind(&job.request) == kind(request);
        if self.open.iter().filter(alike).count() >= MAX_OPEN_JOBS_OF_AN_ANALYST {
            return Err(Rejection::TooManyJobs);
        }
        let tenant =
            Tenant::seek(analyst, vouchers, OPEN_BYTES + question_bytes(request), self.tenants(present.unix_ms))?;
        let named =
            request.version.map(|named| revised.or(self.version(named)).ok_or(Rejection::UnknownVersion(named)));
        let rows = self.intake().read(request.declaration, named.transpose()?.unwrap_or(present.version).extent).rows;
        let charge_ms =
            Accounts::charge_ms(request.weight, rows.min(present.indexed_rows.unwrap_or(rows)), present.partitions);
        if analyst != crate::Routine::analyst() {
            self.accounts.charge(analyst, charge_ms, present.time_ms)?;
        }
        self.open.push(Job {
            id,
            analyst,
            request: request.clone(),
            asked: present.version.position,
            request_record: present.records,
            stage: Stage::Held,
            milestones: 0,
            progress: Arc::default(),
            openings: 0,
            deadline_ms: Some(present.time_ms + LONGEST_HOLD_MS),
            is_test: false,
            widest: Extent::default(),
            approvals: BTreeSet::new(),
            testing: Testing::Needless,
            aborted: None,
            unable: BTreeMap::new(),
            began_ms: 0,
            charge_ms,
            tenant,
            restoring: Restoring::default(),
            awaiting: Default::default(),
        });
        self.release(self.open.len() - 1, reviewers, present);
        self.admit_waiting(present);
        Ok(())
    }

    /// The bytes that each job takes up. Those that have finished count for as long as they must be remembered.
    fn tenants(&self, unix_ms: u64) -> impl Iterator<Item = (Tenant, usize)> + Clone {
        let remembered = self.finished.iter().filter(move |job| job.is_live(unix_ms));
        let open = self.open.iter().map(|job| (job.tenant, OPEN_BYTES + question_bytes(&job.request)));
        open.chain(remembered.map(|job| (job.tenant, FINISHED_BYTES)))
    }

    /// Takes a member group's signature.
    pub(crate) fn approve(
        &mut self,
        group: PublicKey,
        Approval(id): Approval,
        reviewers: &Reviewers,
        present: Present,
    ) -> Result<(), Rejection> {
        self.named(&id)?;
        let held = self.open.iter().position(|job| job.id == id && job.stage == Stage::Held);
        let index = held.filter(|&index| self.open[index].approvals.insert(group)).ok_or(Rejection::Repeated)?;
        self.release(index, reviewers, present);
        self.admit_waiting(present);
        Ok(())
    }

    /// Ends a job's hold, if it has its approvals or needs none.
    fn release(&mut self, index: usize, reviewers: &Reviewers, present: Present) {
        let job = &mut self.open[index];
        let frame = job.request.question.frame();
        let needs_none = job.is_standard() || frame.is_some_and(|frame| frame.series().is_some());
        if job.aborted.is_none() && (needs_none || job.approvers(&reviewers.groups).len() >= reviewers.needed) {
            match job.request.version.and_then(|named| self.versions.get(named)) {
                _ if let Some(revision) = job.request.question.revision() => {
                    let (digest, all) = (revision.digest(), Arc::make_mut(&mut self.revisable));
                    let at = all.iter().position(|it| it.digest == digest).expect("the state has just checked it");
                    job.admit(all.remove(at).version)
                }
                Some(named) => job.admit(named),
                None if frame.is_some_and(|it| it.schedule().is_some()) => {
                    (job.stage, job.deadline_ms) = (Stage::Standing, None)
                }
                None if present.parameters.has_editions() && frame.is_some_and(|it| it.sample.is_some()) => {
                    job.admit(Version { since: Some(self.reserve.spent.position), ..present.version })
                }
                None if present.parameters.has_editions() && job.is_a_study() => {
                    job.admit(self.extension.used_up.by_study(&present))
                }
                None => job.stage = Stage::Waiting,
            }
        }
    }

    pub(crate) fn note_batch(&mut self, saved: Extent, drivers: &[Contributor], present: Present) {
        if present.rules.has(Feature::DailyIntake) {
            self.extension.intake.note(present.unix_ms, present.version.position, saved);
        }
        self.versions.note_contributors(drivers, &present);
        self.extension.used_up.contributors.iter_mut().for_each(|it| it.note(drivers, &present));
        self.admit_waiting(present);
    }

    /// Those since the last version, and those since the last study.
    pub(crate) fn contributors(&self) -> impl Iterator<Item = &Contributors> {
        [&self.versions.contributors].into_iter().chain(&self.extension.used_up.contributors)
    }

    pub(crate) fn contributors_mut(&mut self) -> impl Iterator<Item = &mut Contributors> {
        [&mut self.versions.contributors].into_iter().chain(&mut self.extension.used_up.contributors)
    }

    /// How many more drivers must contribute, lest a lone job have every cell withheld: for the last study, or since they are reserved.
    fn lacking_for_lone_job(&self, parameters: &Parameters) -> usize {
        let since_edition = Some(&self.versions.contributors).filter(|_| !self.versions.is_empty());
        self.lacking_unreserved(since_edition, parameters).max(self.lacking_since_study(parameters))
    }

    fn lacking_since_study(&self, parameters: &Parameters) -> usize {
        let used_up = &self.extension.used_up;
        self.lacking_unreserved(used_up.contributors.as_ref(), parameters).max(used_up.lacking(parameters))
    }

    fn lacking_unreserved(&self, contributors: Option<&Contributors>, parameters: &Parameters) -> usize {
        let is_reserved = self.reserve.holds(parameters) && parameters.has_editions();
        contributors.filter(|_| is_reserved).map_or(0, |it| it.lacking_unreserved(parameters))
    }

    fn queue(&self, parameters: &Parameters, now_ms: u64) -> Queue {
        let gives_way = self.versions.is_overdue(parameters, now_ms) && self.lacking_for_lone_job(parameters) > 0;
        let has_new_drivers = self.lacking_since_study(parameters) == 0 && !gives_way;
        let waiting = || self.open.iter().filter(|job| job.waits());
        Queue {
            has_standard: waiting().any(Job::is_standard),
            approved: waiting().filter(|job| !job.is_standard() && has_new_drivers).count(),
        }
    }

    /// What the waiting jobs can be given now, if anything. For a while, a lone job keeps its turn as it waits for drivers who are not reserved, since
    /// each common edition would have it count them afresh.
    fn issue(&self, present: Present) -> Option<Issue> {
        let Present { parameters, excluded, time_ms, .. } = present;
        let issue = self.versions.issue(self.queue(&parameters, time_ms), excluded, &parameters, time_ms);
        issue.filter(|&issue| issue != Issue::Own || self.lacking_for_lone_job(&parameters) == 0)
    }

    /// Whether time alone has made a version due, or freed a place.
    pub(crate) fn is_due(&self, present: Present) -> bool {
        self.issue(present).is_some() || self.accounts.next(&self.open, present.time_ms).is_some()
    }

    /// Makes a version, if one may be made, and admits its jobs in the same breath. So it has all that came before them.
    pub(crate) fn admit_waiting(&mut self, present: Present) {
        if let Some(issue) = self.issue(present) {
            let mut version = self.versions.make(issue, present.version, present.time_ms);
            if issue == Issue::Own && present.rules.has(Feature::LoneVersions) {
                version = self.extension.used_up.by_lone_job(version, present.rules);
            } else if issue == Issue::Common {
                self.extension.weeks.note_common(version, present.time_ms);
            }
            let mut waiting = self.open.iter_mut().filter(|job| job.waits());
            match issue {
                Issue::Version => waiting.for_each(|job| job.admit(version)),
                Issue::Reprint | Issue::Common => {
                    waiting.filter(|job| job.is_standard()).for_each(|job| job.admit(version))
                }
                Issue::Own => waiting.find(|job| !job.is_standard()).into_iter().for_each(|job| job.admit(version)),
            }
            let open = self.open.iter().map(|job| job.stage.version().map(|it| it.position).or(job.request.version));
            self.versions.tidy(version.position, open.chain(self.finished.iter().map(|job| job.version)).flatten());
        }
        self.fill_places(present);
    }

    /// Allows for answers of any kind that a decree has dropped: no upload that it has `kept` is new to a later job, and no
    /// job that needs review gets a second version.
    pub(crate) fn assume_answered(&mut self, kept: Version, spends_samples: bool) {
        self.stop(|job| (!job.is_standard() && job.stage.version().is_none()).then_some(Abort::MayHaveRun));
        self.versions.assume_edition(kept);
        self.extension.used_up = UsedUp::until(kept);
        if spends_samples {
            self.reserve.spent = kept;
        }
        self.extension.weeks.count_from(self.versions.last_made().0);
    }

    /// The job whose sums test has this name, if that is running.
    pub(crate) fn tested_by(&self, test: &JobId) -> Option<JobId> {
        self.sums.subject(test)
    }

    /// Takes note that a job has passed its test.
    pub(crate) fn pass(&mut self, id: &JobId, present: Present) {
        self.sums.end(id);
        for job in self.open.iter_mut().filter(|job| job.id == *id) {
            (job.testing, job.deadline_ms) = (Testing::Passed, None);
        }
        self.fill_places(present);
    }

    /// Begins the next sums test, and queued jobs while their lanes have room. Partitions take turns to be home.
    fn fill_places(&mut self, present: Present) {
        self.sums.begin(&mut self.open, present);
        while let Some(index) = self.accounts.next(&self.open, present.time_ms) {
            let turn = self.accounts.take_turn(&self.open[index]);
            let (job, home) = (&mut self.open[index], present.home(turn));
            let version = job.stage.version().expect("a queued job is admitted");
            let widest = self.extension.intake.widest(job.request.declaration, present.widest, present.partitions);
            (job.stage, job.widest) = (Stage::Running { version, home }, widest.each(version.extent, u64::min));
            job.begin(present.time_ms);
            self.accounts.allowance.book(&mut job.restoring, present.time_ms);
        }
    }

    /// Works out what rules 1 did not keep.
    pub(crate) fn extend(&mut self, now: Moment, saved: Extent) {
        self.extension.intake.note(now.unix_ms(), Position(0), saved);
        self.extension.used_up = UsedUp::until(self.versions.last_uncommon());
    }

    /// Has the jobs under way begin afresh on their versions, since their progress is another engine's. Returns what they had opened.
    pub(crate) fn restart(&mut self, now: Moment) -> Vec<(JobId, Vec<u8>)> {
        self.sums.restart(&mut self.open, now);
        let runs = |job: &Job| matches!(job.stage, Stage::Running { .. }) && job.stopped().is_none();
        let is_under_way = |job: &&mut Job| runs(job) || (matches!(job.stage, Stage::Queued(_)) && job.openings > 0);
        let restart = |job: &mut Job| {
            // A round that somebody may have seen, and that the log has not, must still reach it.
            job.openings = if job.is_being_opened() { job.openings } else { 0 };
            job.milestones = 0;
            job.unable.clear();
            if runs(job) {
                job.begin(now.time_ms);
            }
            (job.id, std::mem::take(&mut job.progress).to_vec())
        };
        self.open.iter_mut().filter(is_under_way).map(restart).collect()
    }

    /// Whether a request may be that of a job which has ended, and which only the history still has.
    pub fn may_have_forgotten(&self, request: &Signed<JobRequest>) -> bool {
        self.forgotten.get(&request.signer).is_some_and(|it| it.may_have(&request.statement))
    }

    /// A job that an entry speaks of.
    fn named(&self, id: &JobId) -> Result<&Job, Rejection> {
        self.get(id).ok_or_else(|| self.finished(id).map_or(Rejection::NotRunning, |_| Rejection::Repeated))
    }

    /// The version and the home of a running job.
    pub(crate) fn running(&self, id: &JobId) -> Result<(Position, PartitionId), Rejection> {
        match self.sums.running().filter(|test| test.id == *id).map_or_else(|| self.named(id), Ok)? {
            job @ Job { stage: Stage::Running { version, home }, .. } if job.stopped().is_none() => {
                Ok((version.position, *home))
            }
            _ => Err(Rejection::NotRunning),
        }
    }

    /// Lets a running job's home open a round.
    pub(crate) fn begin_opening(&mut self, opening: Opening, now: Moment) -> Result<(), Rejection> {
        let job = self.open.iter_mut().find(|job| job.id == opening.job).ok_or(Rejection::NotRunning)?;
        if opening.round < job.openings {
            return Err(Rejection::Repeated);
        } else if job.aborted.is_some() {
            return Err(Rejection::NotRunning);
        }
        job.openings = opening.round.saturating_add(1);
        job.deadline_ms = job.deadline_ms.max(Some(now.time_ms + OPENING_MS));
        Ok(())
    }

    /// Notes that a member of a sitting committee has given a job up, and stops the job once more than `t` of them have.
    pub(crate) fn give_up(&mut self, word: Inability, seat: usize, t: usize, now: Moment) -> Result<(), Rejection> {
        let (_, home) = self.running(&word.job)?;
        let subject = self.tested_by(&word.job).unwrap_or(word.job);
        let mut all = self.open.iter_mut().chain(self.sums.running_mut());
        let job = all.find(|job| job.id == word.job).ok_or(Rejection::NotRunning)?;
        let known = job.unable.get(&word.partition).filter(|known| known.0 == word.tenure);
        let seats = known.map_or(Seats::default(), |known| known.1);
        if seats.contains(seat) {
            return Err(Rejection::Repeated);
        }
        job.unable.insert(word.partition, (word.tenure, seats.with(seat)));
        if seats.count() == t {
            // A round that is being opened may never get to the log now.
            let wait_ms = if word.partition == home { POSTING_MS } else { OPENING_MS };
            job.deadline_ms = job.deadline_ms.min(Some(now.time_ms + wait_ms));
            self.stop(|job| [word.job, subject].contains(&job.id).then_some(Abort::GivenUp(word.hindrance)));
        }
        Ok(())
    }

    /// Puts a running job back in the queue until some time, and gives its place to the next.
    pub(crate) fn postpone(&mut self, id: &JobId, until_ms: u64, present: Present) {
        for job in self.open.iter_mut().filter(|job| job.id == *id) {
            job.stage = Stage::Queued(job.stage.version().expect("a running job is admitted"));
            (job.began_ms, job.deadline_ms) = (until_ms, None);
            job.unable.clear();
        }
        self.fill_places(present);
    }

    /// Gives each job that is yet to be admitted another start for its wait.
    pub(crate) fn move_holds(&mut self, moved: impl Fn(u64) -> u64) {
        let unadmitted = self.open.iter_mut().filter(|job| job.stage.version().is_none());
        for deadline_ms in unadmitted.filter_map(|job| job.deadline_ms.as_mut()) {
            *deadline_ms = moved(deadline_ms.saturating_sub(LONGEST_HOLD_MS)).saturating_add(LONGEST_HOLD_MS);
        }
    }

    /// Puts off the deadlines of admitted jobs. None gets more time than if it began now, as some may have.
    pub(crate) fn prolong_runs(&mut self, ms: u64, now: Moment) {
        for job in self.open.iter_mut().filter(|job| job.stage.version().is_some()) {
            let latest_ms = now.time_ms.saturating_add(job.longest_run_ms());
            job.deadline_ms = job.deadline_ms.map(|deadline_ms| deadline_ms.saturating_add(ms).min(latest_ms));
        }
    }

    /// Ends the pauses of the postponed jobs that an erasure waits for. One that gets no place in the time of a run is refused.
    pub(crate) fn hasten(&mut self, now: Moment, is_barred: impl Fn(Version) -> bool) {
        let is_awaited =
            |job: &&mut Job| job.postponed_until_ms().is_some() && job.stage.version().is_some_and(&is_barred);
        for job in self.open.iter_mut().filter(is_awaited) {
            job.began_ms = job.began_ms.min(now.time_ms);
            job.deadline_ms.get_or_insert(now.time_ms + LEAST_RUN_MS);
        }
    }

    /// Takes note that something of a version has been opened, so that it can be asked about again.
    pub(crate) fn keep(&mut self, version: Position) {
        self.versions.keep(version);
    }

    /// Waits for no round of the jobs whose versions may hold batches that are lost, since none could be summed again.
    pub(crate) fn forgo_openings(&mut self, first_lost: Position) {
        let needs_lost = |job: &&mut Job| job.stage.version().is_some_and(|version| version.position >= first_lost);
        self.open.iter_mut().filter(needs_lost).for_each(|job| job.openings = 0);
    }

    /// All that an open job has opened so far, as the log has it.
    pub(crate) fn opened(&self, id: &JobId) -> Vec<u8> {
        self.get(id).map(|job| job.progress.to_vec()).unwrap_or_default()
    }

    /// Takes a running job's next milestone.
    pub(crate) fn reach(&mut self, milestone: &Milestone) -> Result<(), Rejection> {
        let job = self.open.iter_mut().find(|job| job.id == milestone.job).ok_or(Rejection::NotRunning)?;
        if milestone.round < job.milestones {
            return Err(Rejection::Repeated);
        } else if milestone.round > job.milestones {
            return Err(Rejection::Premature);
        } else if milestone.progress.len() > MAX_MILESTONE_BYTES {
            return Err(Rejection::TooLarge);
        }
        (job.milestones, job.progress) = (job.milestones + 1, Arc::new(milestone.progress.clone()));
        Ok(())
    }

    /// Checks that `analyst` may cancel a job, and gives back its charge if no work has been done for it. Returns its version.
    pub(crate) fn withdraw(
        &mut self,
        id: &JobId,
        analyst: PublicKey,
        present: Present,
    ) -> Result<Option<Position>, Rejection> {
        let job = Some(self.named(id)?).filter(|job| job.analyst == analyst).ok_or(Rejection::NotTheAnalyst)?;
        let version = job.stage.version().map(|version| version.position);
        let has_run = matches!(job.stage, Stage::Running { .. }) || job.began_ms > 0;
        let is_repaid =
            present.rules.has(Feature::NoDoubleRefunds) && Accounts::has_refilled(job.request.made_ms, present.unix_ms);
        if !has_run && !is_repaid && matches!(job.testing, Testing::Needless | Testing::Due) {
            self.accounts.refund(analyst, job.charge_ms);
        }
        Ok(version)
    }

    /// Stops the open jobs for which there is a reason to.
    pub(crate) fn stop(&mut self, why: impl Fn(&Job) -> Option<Abort>) {
        self.open
            .iter_mut()
            .chain(self.sums.running_mut())
            .for_each(|job| job.aborted = job.aborted.or_else(|| why(job)));
    }

    /// Checks that a job is to be refused, and treats it as if it were cancelled. Returns its version, and the reason.
    pub(crate) fn abort(
        &mut self,
        id: &JobId,
        now: Moment,
        present: Present,
    ) -> Result<(Option<Position>, Abort), Rejection> {
        let job = self.named(id)?;
        let why = job.abort(now).ok_or(Rejection::NotDue)?;
        Ok((self.withdraw(id, job.analyst, present)?, why))
    }

    /// Closes a job, and gives its place to the next.
    pub(crate) fn finish(&mut self, id: JobId, record: u64, now: Moment, present: Present) {
        if let Some(job) = self.open.iter().position(|job| job.id == id).map(|index| self.open.remove(index)) {
            self.sums.end(&id);
            let version = job.stage.version();
            let (version, since) = (version.map(|it| it.position), version.and_then(|it| it.since));
            self.finished.push(Finished {
                id,
                version,
                since,
                request_record: job.request_record,
                record,
                made_ms: job.request.made_ms,
                seen: job.request.seen,
                tenant: job.tenant,
            });
        }
        // Not from the front alone, where a job with a date far ahead would keep all the later ones.
        let older = ..self.finished.len().saturating_sub(RECENT_JOBS);
        for job in self.finished.extract_if(older, |job| !job.is_live(now.unix_ms())) {
            self.forgotten.entry(job.tenant.analyst).or_default().add(&job);
        }
        self.fill_places(present);
    }
}
