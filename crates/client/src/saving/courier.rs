//! Contributing: leaving out what is already saved, and having the rest acknowledged.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Enrolment, Era, Partition, PartitionId, Position, Ranges, Snapshot, State};
use ledgerline_messages::saving::{AwaitSaved, Filing, MAX_ROWS, Refusal};
use ledgerline_messages::wire::Secured;
use ledgerline_query::{Origin, Trip, TripError};
use ledgerline_sharing::Seed;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;

use super::Driver;
use super::delivery::{Delivery, Depot};
use super::draft::Draft;
use super::links::Links;
use super::receipts::Receipts;
use super::securing::Securing;
use super::sifting::{Overlaps, Sent, Standing};
use super::tag::Tag;
use crate::{Backoff, Client, lock};

/// The trips that may be on their way to one committee: enough to fill its next batch while it works on the last.
const WINDOW: usize = 12_288;
/// A contribution counts as at least this many trips, which keeps the calls to a member within its limits.
const LEAST_WEIGHT: usize = 16;
/// How long a member may take to recall a driver's uploads. It doubles each time that no member does.
pub(super) const PATIENCE: Backoff = Backoff::from_millis(2000, 60_000);
pub(super) const PAUSE: Duration = Duration::from_millis(200);
/// How many things are done early at once. A bulk load gains nothing by them.
const AHEAD: usize = 4;

/// The log's acknowledgement of a contribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The first position at which the log has all of its trips.
    pub position: Position,
    /// How many of them the driver had not sent before.
    pub new_trips: usize,
}

/// Why one trip of a contribution is not saved. The driver must be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeftOut {
    /// They have sent that work before in another form.
    Rival,
    /// Nearly all of its time is that of saved trips.
    Within,
}

/// Why a contribution is not saved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ContributeError {
    /// There is nothing in it.
    #[error("there are no trips")]
    Empty,
    /// A trip does not fit the charter.
    #[error("column {column}: {0}", column = .0.column())]
    Trip(TripError),
    /// It has this many new trips, which with their padding are over [`MAX_ROWS`].
    #[error("{0} new trips are too many for one contribution; send 100,000 at most")]
    TooLarge(usize),
    /// The driver must say whether the trips at these indices are other work than some that are saved.
    #[error("{} trips may have been sent before", .0.len())]
    InDoubt(Vec<usize>),
    /// They must say whether the trips at these indices were driven during saved ones, by [`ledgerline_query::Traits::is_at_once`].
    /// Each would then keep so many seconds, or else be left out.
    #[error("{} trips overlap saved ones", .0.len())]
    Overlapping(Vec<(usize, Option<u32>)>),
    /// An upload of it may have been saved, and then withdrawn. Its batch is lost, so nothing shows whether it was.
    #[error(
        "its driver has withdrawn since it was sent, and it may have been among those trips. Send it again if it is to count"
    )]
    Overtaken,
    /// t+1 members refuse it, so at least one honest member does.
    #[error("the committee refuses it: {0}")]
    Refused(Refusal),
}

/// One contribution. It outlives every handoff and decree, so that what has been signed is never forgotten.
struct Sending<'a> {
    /// The different trips of its file, as they will be stored.
    trips: &'a [(Tag, Trip)],
    file: &'a [Sent<'a>],
    overlaps: &'a Overlaps,
    drafts: Vec<Begun<'a>>,
}

/// An upload that may have left.
struct Begun<'a> {
    draft: Arc<Draft>,
    trips: Vec<&'a (Tag, Trip)>,
    /// The log's position when it was made.
    since: Position,
}

impl Sending<'_> {
    /// The positions of those that are saved, and how many different trips they have.
    fn saved(&self, driver: &Driver) -> (Vec<Position>, usize) {
        let saved = self.drafts.iter().filter_map(|it| Some((it.draft.saved_at(driver)?, &it.trips)));
        let (positions, trips): (Vec<_>, Vec<_>) = saved.unzip();
        (positions, HashSet::<_>::from_iter(trips.into_iter().flatten()).len())
    }
}

/// Carries contributions to their committees, for one driver or for many at once, in bounded memory.
pub struct Courier {
    pub(super) client: Client,
    pub(super) depot: Arc<Depot>,
    windows: Mutex<HashMap<PartitionId, Arc<Semaphore>>>,
    securing: Arc<Securing>,
    /// What is done early, to save round trips. Nothing depends on it.
    ahead: Mutex<JoinSet<()>>,
    _watching: JoinSet<()>,
}

impl Courier {
    /// `enrolment` is for the key under which `client` was started.
    pub fn new(client: Client, enrolment: Enrolment) -> Self {
        let (receipts, mut watching) = (Arc::new(Receipts::new(client.clone())), JoinSet::new());
        watching.spawn(receipts.clone().watch(client.replica().subscribe()));
        let depot = Arc::new(Depot::new(Links::new(client.clone(), enrolment), receipts));
        Self {
            client,
            depot,
            windows: Mutex::default(),
            securing: Arc::default(),
            ahead: Mutex::default(),
            _watching: watching,
        }
    }

    /// Begins to open the links to a driver's committee, as far as that is known by now. The client need not be ready.
    pub fn prepare_for(&self, driver: PublicKey) {
        let (client, depot) = (self.client.clone(), self.depot.clone());
        self.do_ahead(async move {
            let seated = |now: &Arc<Snapshot>| now.state.partition_of(&driver).ok().map(|it| it.committee.clone());
            let committee = client.replica().until(seated).await;
            join_all(committee.members.iter().map(|member| depot.links.open(member.id, PATIENCE.after(0)))).await;
        });
    }

    fn do_ahead(&self, work: impl Future<Output = ()> + Send + 'static) {
        let mut ahead = lock(&self.ahead);
        while ahead.try_join_next().is_some() {}
        if ahead.len() < AHEAD {
            ahead.spawn(work);
        }
    }

    /// Saves, all together or not at all, those of `trips` that the driver has not sent before. It waits for as long as the
    /// committee or the log is out of reach. It may be dropped, and tried again from any device, at any moment.
    pub async fn contribute(&self, driver: &mut Driver, trips: Vec<Trip>) -> Result<Receipt, ContributeError> {
        Ok(self.contribute_from(driver, trips, &Origin::Columns, &Overlaps::Unattended).await?.0)
    }

    /// The same for any kind of file. It also gives the indices of the trips that it has left out.
    pub async fn contribute_from(
        &self,
        driver: &mut Driver,
        trips: Vec<Trip>,
        origin: &Origin,
        overlaps: &Overlaps,
    ) -> Result<(Receipt, Vec<(usize, LeftOut)>), ContributeError> {
        self.prepare_for(driver.pseudonym());
        let format = self.client.replica().format(None);
        trips.iter().try_for_each(|trip| format.schema().check(trip)).map_err(ContributeError::Trip)?;
        let (file, trips) = driver.tag_file(format.schema(), &trips, origin);
        let mut sending = Sending { trips: &trips, file: &file, overlaps, drafts: Vec::new() };
        loop {
            let (era, outdated) = self.enter(driver);
            let attempt = async {
                let (receipt, left_out) = self.have_saved(driver, &mut sending).await?;
                self.secure(driver, Secured { era, position: receipt.position }).await;
                Ok((receipt, left_out))
            };
            if let Some(outcome) = unless(outdated, attempt).await {
                return outcome;
            }
        }
    }

    /// Gives the present era, and what ends once a decree or a total loss may have undone the driver's work from now on.
    pub(super) fn enter(&self, driver: &mut Driver) -> (Era, impl Future<Output = ()> + use<'_>) {
        let (replica, pseudonym) = (self.client.replica(), driver.pseudonym());
        let footing = move |state: &State| (state.era(), state.numbered_since(&pseudonym));
        let current = replica.current();
        let entered = footing(&current.state);
        driver.enter(&current.state);
        (current.state.era(), replica.until(move |now| (footing(&now.state) != entered).then_some(())))
    }

    pub(super) async fn secure(&self, driver: &Driver, wanted: Secured) {
        self.securing.wait(self.client.replica(), &self.depot.links, &driver.pseudonym(), wanted).await;
    }

    async fn have_saved(
        &self,
        driver: &mut Driver,
        sending: &mut Sending<'_>,
    ) -> Result<(Receipt, Vec<(usize, LeftOut)>), ContributeError> {
        let Sending { trips, file, overlaps, .. } = *sending;
        let (pseudonym, replica) = (driver.pseudonym(), self.client.replica());
        loop {
            let seated = |current: &Arc<Snapshot>| {
                current.state.partition_of(&pseudonym).ok().map(|it| (it.id, it.committee.clone()))
            };
            let (partition, committee) = replica.until(seated).await;
            let reseated = |current: &Arc<Snapshot>| {
                current
                    .state
                    .partition_of(&pseudonym)
                    .ok()
                    .filter(|it| (it.id, &it.committee) != (partition, &committee))
                    .map(drop)
            };
            let _window = self.window(partition, trips.len()).await;
            tokio::select! {
                biased;
                outcome = self.save(partition, &committee, driver, sending) => {
                    let standings = driver.sift(&replica.current().state, file, overlaps);
                    driver.above.extend(file.iter().map(|it| it.tag).filter(|_| *overlaps != Overlaps::Unattended));
                    return Ok((outcome?, left_out(file, &standings)));
                }
                () = replica.until(reseated) => {}
            }
        }
    }

    /// Whether an upload is on its way for the first time, or archived ones are being recalled. On a slow line that can take hours,
    /// and nothing is wrong.
    pub fn is_sending(&self) -> bool {
        Arc::strong_count(&self.depot.sending) > 1
    }

    /// How many of the log's records it has had to fetch, each for a round trip.
    pub fn records_fetched(&self) -> usize {
        self.depot.receipts.fetches.load(Relaxed)
    }

    /// Has one committee save the trips that it has not.
    async fn save(
        &self,
        partition: PartitionId,
        committee: &Committee,
        driver: &mut Driver,
        sending: &mut Sending<'_>,
    ) -> Result<Receipt, ContributeError> {
        let Sending { trips, file, overlaps, .. } = *sending;
        let replica = self.client.replica();
        // The position of an upload that this committee has just signed for.
        let mut signed = None;
        // Whether the state is known to be later than this call: by an upload of its own, or else by a mark.
        let mut is_current = false;
        self.recall(partition, committee, driver, 0).await;
        loop {
            let current = self.forget(driver);
            if current.state.exclusions().is_revoked(&driver.pseudonym()) {
                self.secure(driver, Secured { era: current.state.era(), position: current.state.position() }).await;
                return Err(ContributeError::Refused(Refusal::Revoked));
            }
            // The file was saved, and then taken back. To send it again would undo that.
            let (own, new_trips) = sending.saved(driver);
            let is_withdrawn = |at: &Position| current.state.exclusions().is_withdrawn(&driver.pseudonym(), *at);
            if let Some(position) = own.into_iter().rfind(is_withdrawn) {
                return Ok(Receipt { position, new_trips });
            }
            let standings = driver.sift(&current.state, file, overlaps);
            if let Some(question) = question(file, &standings) {
                // The trips that they resemble may just have been withdrawn.
                if std::mem::replace(&mut is_current, true) {
                    return Err(question);
                }
                self.client.catch_up().await;
                continue;
            }
            let (new, shortened): (Vec<_>, Vec<_>) = trips.iter().zip(&standings).filter_map(as_sent).unzip();
            if new.is_empty() {
                let positions = BTreeSet::from_iter(standings.into_iter().filter_map(Standing::place));
                let position = *positions.last().ok_or(ContributeError::Empty)?;
                let earlier = positions.into_iter().filter(|&at| Some(at) != signed).map(|at| driver.batch_at(at));
                if !std::mem::replace(&mut is_current, true) {
                    self.client.catch_up().await;
                } else if are_in_doubt(&current.state, driver, earlier.collect()) {
                    // They will be rescued, or else given up and sent again.
                    replica.until(|next| (next.state.position() != current.state.position()).then_some(())).await;
                } else {
                    return Ok(Receipt { position, new_trips });
                }
                continue;
            }
            // Otherwise that would take back the trips that this upload leaves out, and not the rest.
            if self.finish_withdrawal(partition, committee, driver, current.tip.moment).await {
                continue;
            }
            let withdrawn = current.state.exclusions().withdrawn_by(&driver.pseudonym()).map(|it| *it.end()).max();
            if sending.drafts.iter().any(|it| withdrawn > Some(it.since)) {
                return Err(ContributeError::Overtaken);
            }
            let dealt = new.iter().zip(&shortened).map(|(whole, shortened)| shortened.as_deref().unwrap_or(whole));
            let draft = Arc::new(self.draft(committee, driver, &Vec::from_iter(dealt))?);
            sending.drafts.push(Begun { draft: draft.clone(), trips: new, since: current.state.position() });
            self.upload((current.state.era(), partition), driver, &draft).await.map_err(ContributeError::Refused)?;
            if let Some(position) = draft.saved_at(driver) {
                (signed, is_current) = (Some(position), true);
            } else if draft.has_lost_to_rival(driver) {
                sending.drafts.pop();
            }
        }
    }

    /// The driver's next upload.
    fn draft(&self, committee: &Committee, driver: &Driver, trips: &[&(Tag, Trip)]) -> Result<Draft, ContributeError> {
        // Always the latest list of cities, whichever these trips need, since the manifest says how long it is.
        let (network, format) = (self.client.network().id(), self.client.replica().format(None));
        // A decree may have dropped one of them this moment.
        trips.iter().try_for_each(|(_, trip)| format.schema().check(trip)).map_err(ContributeError::Trip)?;
        let draft = Draft::new(network, format, committee.clone(), driver, trips, &Seed::fresh());
        if draft.manifest.rows() > MAX_ROWS { Err(ContributeError::TooLarge(trips.len())) } else { Ok(draft) }
    }

    /// Has a draft's sequence number spent, by it or by a rival. The driver learns whichever upload that is.
    pub(super) async fn upload(
        &self,
        whose @ (_, partition): (Era, PartitionId),
        driver: &mut Driver,
        draft: &Arc<Draft>,
    ) -> Result<(), Refusal> {
        let (replica, committee) = (self.client.replica(), &draft.committee);
        let (depot, securing, asked) = (self.depot.clone(), self.securing.clone(), committee.clone());
        let upload = AwaitSaved { driver: driver.pseudonym(), sequence: draft.manifest.sequence };
        self.do_ahead(async move { securing.ask_ahead(&depot.links, whose, &asked, upload).await });
        let is_absent = |&seat: &usize| replica.current().state.roster().is_absent(&committee.members[seat].id);
        let absent = (0..committee.n()).filter(is_absent).collect();
        let taken = Delivery { depot: &self.depot, partition, draft: draft.clone(), absent }.run().await?;
        let Some(papers) = draft.papers().filter(|papers| papers.digest() == taken.digest) else {
            // Another device, or this one before a crash, got there first. Or else it was archived before the client heard of it.
            self.recall(partition, committee, driver, draft.manifest.sequence + 1).await;
            return Ok(());
        };
        driver.learn(&Filing { record: taken.record, position: taken.position, papers: Some(papers) });
        replica.until(|current| (current.state.position() >= taken.position).then_some(())).await;
        Ok(())
    }

    /// Has a driver forget what the present state no longer keeps, and returns that state.
    pub(super) fn forget(&self, driver: &mut Driver) -> Arc<Snapshot> {
        let current = self.client.replica().current();
        if let Ok(partition) = current.state.partition_of(&driver.pseudonym()) {
            driver.forget(partition, current.state.exclusions());
        }
        current
    }

    async fn window(&self, partition: PartitionId, trips: usize) -> OwnedSemaphorePermit {
        let window = lock(&self.windows).entry(partition).or_insert_with(|| Semaphore::new(WINDOW).into()).clone();
        window.acquire_many_owned(trips.clamp(LEAST_WEIGHT, WINDOW) as u32).await.expect("it is never closed")
    }
}

/// What the driver must answer first, if anything.
fn question(file: &[Sent], standings: &[Standing<Position>]) -> Option<ContributeError> {
    let (mut doubtful, mut overlapping) = (Vec::new(), Vec::new());
    for (sent, standing) in file.iter().zip(standings) {
        match *standing {
            Standing::Doubtful(_) => doubtful.push(sent.index),
            Standing::Beside(_, kept_s) => overlapping.push((sent.index, kept_s)),
            _ => {}
        }
    }
    let in_doubt = (!doubtful.is_empty()).then_some(ContributeError::InDoubt(doubtful));
    in_doubt.or((!overlapping.is_empty()).then_some(ContributeError::Overlapping(overlapping)))
}

type Tagged = (Tag, Trip);

/// A trip, if it is new, and what is sent in its place if it is shortened. Its tag is that of its whole length.
fn as_sent<'a>((whole, standing): (&'a Tagged, &Standing<Position>)) -> Option<(&'a Tagged, Option<Box<Tagged>>)> {
    match *standing {
        Standing::New => Some((whole, None)),
        Standing::Shortened(duration_s) => {
            Some((whole, Some(Box::new((whole.0, Trip { duration_s, ..whole.1.clone() })))))
        }
        _ => None,
    }
}

fn left_out(file: &[Sent], standings: &[Standing<Position>]) -> Vec<(usize, LeftOut)> {
    let reason = |(sent, standing): (&Sent, &Standing<_>)| match standing {
        Standing::Rival(_) => Some((sent.index, LeftOut::Rival)),
        Standing::Within(_) => Some((sent.index, LeftOut::Within)),
        _ => None,
    };
    file.iter().zip(standings).filter_map(reason).collect()
}

pub(super) async fn unless<T>(outdated: impl Future<Output = ()>, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        () = outdated => None,
        done = work => Some(done),
    }
}

fn are_in_doubt(state: &State, driver: &Driver, batches: Ranges) -> bool {
    let meets = |partition: &Partition| partition.in_doubt(state.roster()).meets(&batches);
    !batches.is_empty() && state.partition_of(&driver.pseudonym()).is_ok_and(meets)
}
