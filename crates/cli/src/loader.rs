//! Playing many drivers at once through the real client.

use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;

use ledgerline_client::saving::{
    ContributeError, Courier, Driver, LeftOut, Overlaps, Receipt, WithdrawError, Withdrawn,
};
use ledgerline_client::{Client, files};
use ledgerline_committee::{PublicKey, Signature, SigningKey};
use ledgerline_ledger::Enrolment;
use ledgerline_query::Origin;
use ledgerline_sharing::Seed;
use ledgerline_trips::{ReadError, Run};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::{Failure, Home};

/// The trips that are read and not yet acknowledged: enough to keep a few dozen committees busy.
const READ_AHEAD: u64 = 400_000;
/// A run counts as at least this many, for what it costs besides its trips.
const LEAST_WEIGHT: u64 = 16;

/// What became of one run.
#[derive(Debug)]
pub struct Loaded {
    /// Whose it is.
    pub driver_id: String,
    /// What the log knows that driver by.
    pub pseudonym: PublicKey,
    /// The index of its first row.
    pub first_row: u64,
    /// How many rows it has.
    pub rows: u64,
    /// Its acknowledgement, or why there is none.
    pub outcome: Result<Receipt, LoadError>,
    /// The indices of the rows that were left out.
    pub left_out: Vec<(u64, LeftOut)>,
    /// See [`Driver::missing_from`]. Only an export is held to that.
    pub missing: Vec<String>,
}

/// Why a run is not saved.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// It has a bad value.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The client or the committee will not have it.
    #[error(transparent)]
    Contribute(#[from] ContributeError),
}

/// Where drivers' keys come from.
enum Keys {
    /// Each `driver_id` has its own, derived from this secret.
    Derived(Seed),
    /// Every run is the one driver's.
    Own(Seed),
}

/// Contributes runs of trips. A driver's runs go one after another, and different drivers' all at once.
pub struct Loader {
    shared: Arc<Shared>,
    overlaps: Overlaps,
}

/// Gives the cooperative's word for a pseudonym.
type Enrol = Box<dyn Fn(PublicKey) -> Enrolment + Send + Sync>;

struct Shared {
    client: Client,
    courier: Courier,
    enrol: Enrol,
    keys: Keys,
    /// Where the one driver's uploads are kept between commands.
    remembered: Option<PathBuf>,
}

impl Loader {
    /// Plays every driver of a local network, each under a key that its `driver_id` and the folder's secret give.
    pub fn for_many(home: &Home) -> Result<Self, Failure> {
        // Nodes give each key its quota of links, which loaders that run side by side should not have to share.
        Ok(Self::new(home, &crate::home::anonymous(), Keys::Derived(home.secret("drivers")?), enrol_here(home)?))
    }

    /// Contributes everything as the driver whose key is `secret`. Without its `enrolment`, the folder must have the
    /// cooperative's key.
    pub fn for_one(home: &Home, secret: Seed, enrolment: Option<Signature>) -> Result<Self, Failure> {
        let enrol: Enrol = match enrolment {
            Some(signature) => Box::new(move |driver| Enrolment { driver, signature }),
            None => enrol_here(home)?,
        };
        let key = SigningKey::new(&secret);
        if enrolment.is_some() && enrol(key.public()).verify(home.network()).is_err() {
            return Err(Failure::BadInput("the driver's key file is damaged, or is another cooperative's".into()));
        }
        Ok(Self::new(home, &key, Keys::Own(secret), enrol))
    }

    fn new(home: &Home, link_key: &SigningKey, keys: Keys, enrol: Enrol) -> Self {
        let client = home.client(link_key);
        let courier = Courier::new(client.clone(), enrol(link_key.public()));
        let remembered = matches!(keys, Keys::Own(_)).then(|| home.path().join(format!("tags-{}", link_key.public())));
        Self { shared: Arc::new(Shared { client, courier, enrol, keys, remembered }), overlaps: Overlaps::Unattended }
    }

    /// For a driver who is there to be asked. Any indices are those of the whole file.
    pub fn with_overlaps(self, overlaps: Overlaps) -> Self {
        Self { overlaps, ..self }
    }

    fn contribute(&self, driver: Option<Driver>, run: Run) -> impl Future<Output = (Driver, Loaded)> + use<> {
        let overlaps = match &self.overlaps {
            Overlaps::Others(all) => Overlaps::Others(
                (0..run.rows as usize).filter(|at| all.contains(&(run.first_row as usize + at))).collect(),
            ),
            other => other.clone(),
        };
        self.shared.clone().contribute(driver, run, overlaps)
    }

    /// See [`Courier::prepare_for`].
    pub fn prepare_for(&self, driver_id: &str) {
        self.shared.courier.prepare_for(self.pseudonyms()(driver_id));
    }

    /// Its view of the log.
    pub fn client(&self) -> &Client {
        &self.shared.client
    }

    /// See [`Courier::is_sending`].
    pub fn is_sending(&self) -> bool {
        self.shared.courier.is_sending()
    }

    /// Gives the pseudonym under which a `driver_id` would contribute.
    pub fn pseudonyms(&self) -> impl Fn(&str) -> PublicKey + Send + use<> {
        let shared = self.shared.clone();
        move |driver_id| SigningKey::new(&shared.keys.of(driver_id)).public()
    }

    /// Withdraws all that a driver has sent.
    pub async fn withdraw(&self, driver_id: &str) -> Result<Withdrawn, WithdrawError> {
        self.client().ready().await;
        let mut driver = self.shared.driver(driver_id);
        let withdrawn = self.shared.courier.withdraw(&mut driver).await;
        self.shared.remember(&driver);
        withdrawn
    }

    /// Contributes each run, and reports each as it is acknowledged or refused. `runs` is read on a thread of its own. This
    /// waits for as long as the network is out of reach, and may be dropped at any moment.
    pub async fn load(&self, runs: impl Iterator<Item = Run> + Send + 'static, mut report: impl FnMut(Loaded)) {
        let (sender, mut read) = mpsc::channel(64);
        std::thread::spawn(move || runs.into_iter().try_for_each(|run| sender.blocking_send(run).map_err(drop)));
        let mut first = read.recv().await;
        first.iter().for_each(|run| self.prepare_for(&run.driver_id));
        self.client().ready().await;

        // The drivers that have a run on its way, each with its later runs.
        let mut queues = HashMap::<String, VecDeque<Run>>::new();
        let (mut tasks, mut weight) = (JoinSet::new(), 0);
        loop {
            tokio::select! {
                biased;
                Some(ended) = tasks.join_next() => {
                    let (driver, loaded): (Driver, Loaded) = ended.expect("contributing does not panic");
                    let name = self.shared.keys.name(&loaded.driver_id);
                    match queues.get_mut(name).and_then(VecDeque::pop_front) {
                        Some(run) => _ = tasks.spawn(self.contribute(Some(driver), run)),
                        None => {
                            self.shared.remember(&driver);
                            queues.remove(name);
                        }
                    }
                    weight -= loaded.rows.max(LEAST_WEIGHT);
                    report(loaded);
                }
                Some(run) = async { if first.is_some() { first.take() } else { read.recv().await } }, if weight < READ_AHEAD => {
                    weight += run.rows.max(LEAST_WEIGHT);
                    let name = self.shared.keys.name(&run.driver_id);
                    if let Some(queue) = queues.get_mut(name) {
                        queue.push_back(run);
                    } else {
                        queues.insert(name.to_owned(), VecDeque::new());
                        tasks.spawn(self.contribute(None, run));
                    }
                }
                else => return,
            }
        }
    }
}

fn enrol_here(home: &Home) -> Result<Enrol, Failure> {
    let (network, key) = (home.network().clone(), home.key("enrolment")?);
    Ok(Box::new(move |driver| Enrolment::new(&network, &key, driver)))
}

impl Keys {
    /// Tells apart the ids that have different keys.
    fn name<'a>(&self, driver_id: &'a str) -> &'a str {
        match self {
            Self::Derived(_) => driver_id,
            Self::Own(_) => "",
        }
    }

    fn of(&self, driver_id: &str) -> Seed {
        match self {
            Self::Derived(secret) => secret.derive(&("driver", driver_id)),
            Self::Own(secret) => secret.clone(),
        }
    }
}

impl Shared {
    fn driver(&self, driver_id: &str) -> Driver {
        let mut driver = Driver::new(&self.keys.of(driver_id), &self.enrol);
        if let Some(Ok(bytes)) = self.remembered.as_ref().map(std::fs::read) {
            driver.resume(self.client.network(), &bytes);
        }
        driver
    }

    /// Without the file the next command only takes longer.
    fn remember(&self, driver: &Driver) {
        if let Some(path) = &self.remembered {
            _ = files::replace(path, &driver.remembered(self.client.network()));
        }
    }

    async fn contribute(self: Arc<Self>, driver: Option<Driver>, run: Run, overlaps: Overlaps) -> (Driver, Loaded) {
        let Run { driver_id, first_row, rows, trips, origin } = run;
        let mut driver = driver.unwrap_or_else(|| self.driver(&driver_id));
        let exported = trips.as_ref().ok().filter(|_| matches!(origin, Origin::Export { .. })).cloned();
        let outcome = async { Ok(self.courier.contribute_from(&mut driver, trips?, &origin, &overlaps).await?) }.await;
        let missing_from =
            |trips: &Vec<_>| driver.missing_from(self.client.replica().format(None).schema(), trips, &origin);
        let missing =
            exported.iter().filter(|_| outcome.is_ok()).flat_map(missing_from).map(|it| it.to_string()).collect();
        let left_out =
            outcome.iter().flat_map(|it| &it.1).map(|&(index, why)| (first_row + index as u64, why)).collect();
        let outcome = outcome.map(|(receipt, _)| receipt);
        let loaded = Loaded { driver_id, pseudonym: driver.pseudonym(), first_row, rows, outcome, left_out, missing };
        (driver, loaded)
    }
}
