//! Drivers and an analyst, who use the real client, and the record of what they sent and got back.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use ledgerline_client::saving::{ContributeError, Courier, Driver};
use ledgerline_client::{Client, Holdup, Scope, Unreadable, lock};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{Enrolment, Entry, Position, Resolved, Role, Signed, Span, Target, Vouch};
use ledgerline_messages::saving::Refusal;
use ledgerline_net::Peer;
use ledgerline_query::{Answer, Trip};
use ledgerline_sharing::Seed;

use super::links::{self, Line};
use super::nodes::Nodes;
use super::query::Query;
use super::system::now;
use super::{failures, kernel};

/// How many machines the drivers use.
const PHONES: usize = 2;
/// A device that is sending so many trips sends nobody else's, so they go from the analyst's.
const MANY_TRIPS: usize = 12_288;
/// How soon a driver sends trips again that failing disks have refused.
const RESEND: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Record {
    pub contributions: Vec<Contribution>,
    pub jobs: Vec<Job>,
    pub withdrawals: Vec<Withdrawal>,
    /// The position of each batch that has been given up, and of that entry.
    pub lost: Vec<(Position, Position)>,
    /// What a driver has been told of partitions that have no holder.
    pub blames: Vec<String>,
}

/// When something ended and how, once it has.
type Outcome<T> = Option<(Duration, Result<T, String>)>;

pub struct Contribution {
    pub driver: usize,
    pub trips: Vec<Trip>,
    pub sent: Duration,
    /// Its receipt's position.
    pub outcome: Outcome<Position>,
}

pub struct Withdrawal {
    pub driver: usize,
    /// The position at which it took effect.
    pub outcome: Outcome<Position>,
}

pub struct Job {
    pub query: Query,
    pub asked: Duration,
    /// The version that was asked for, if any.
    pub named: Option<Position>,
    /// Its version and answer.
    pub outcome: Outcome<(Position, Answer)>,
    /// The longest chain of messages that led to its answer. It counts from the last time that a job was asked with none open.
    pub hops: u32,
}

impl Record {
    /// How many contributions and jobs have not ended. Withdrawals count among the first.
    pub fn open(&self) -> (usize, usize) {
        let contributions = self.contributions.iter().filter(|it| it.outcome.is_none()).count();
        let withdrawals = self.withdrawals.iter().filter(|it| it.outcome.is_none()).count();
        (contributions + withdrawals, self.jobs.iter().filter(|it| it.outcome.is_none()).count())
    }

    /// The drivers who have withdrawn, each with when it was told so, and the position.
    pub fn withdrawn(&self) -> impl Iterator<Item = (usize, Duration, Position)> {
        let outcomes = self.withdrawals.iter().filter_map(|it| Some((it.driver, it.outcome.as_ref()?)));
        outcomes.filter_map(|(driver, (told, outcome))| Some((driver, *told, *outcome.as_ref().ok()?)))
    }

    pub fn receipts(&self) -> impl Iterator<Item = (&Contribution, Duration, Position)> {
        self.contributions
            .iter()
            .filter_map(|it| Some((it, it.outcome.as_ref()?.0, *it.outcome.as_ref()?.1.as_ref().ok()?)))
    }
}

/// A machine with a client on it.
#[derive(Clone)]
struct Device {
    machine: usize,
    key: SigningKey,
    client: Arc<OnceLock<(Client, Courier)>>,
}

impl Device {
    fn start(nodes: &Nodes, line: Line) -> Self {
        let (machine, key) = (kernel::with(|kernel| kernel.add(line)), SigningKey::new(&Seed::fresh()));
        let device = Self { machine, key, client: Arc::default() };
        let (own, network) = (device.clone(), nodes.network.clone());
        let enrolment = Enrolment::new(&network, &nodes.founders.enrolment, own.key.public());
        let hints = vec![Peer { key: nodes.all[0].id, address: links::address(0) }];
        kernel::start(machine, async move {
            let client = Client::start(network, &own.key, None, hints);
            own.client.get_or_init(|| (client.clone(), Courier::new(client, enrolment)));
        });
        kernel::run_until(now(), || false);
        device
    }

    fn parts(&self) -> &(Client, Courier) {
        self.client.get().expect("it has started")
    }
}

pub struct Clients {
    pub record: Arc<Mutex<Record>>,
    analyst: Device,
    phones: [Device; PHONES],
    enrolment: SigningKey,
    secrets: Seed,
}

impl Clients {
    /// Starts the machines, and has a member group vouch for the analyst.
    pub fn start(nodes: &Nodes, line: Line) -> Self {
        let analyst = Device::start(nodes, line);
        let vouch = Vouch { key: analyst.key.public(), role: Role::Analyst };
        let (entry, client) =
            (Entry::Analyst(Signed::new(&nodes.network, &nodes.founders.groups[0], vouch)), analyst.parts().0.clone());
        kernel::spawn(analyst.machine, async move {
            client.ready().await;
            _ = client.submit(&entry).await;
        });
        let (phones, enrolment) =
            (std::array::from_fn(|_| Device::start(nodes, line)), nodes.founders.enrolment.clone());
        Self { record: Arc::default(), analyst, phones, enrolment, secrets: Seed::fresh() }
    }

    /// Has a driver contribute, from a phone that remembers nothing of it. Its last contribution may still be under way.
    pub fn contribute(&self, driver: usize, trips: Vec<Trip>) {
        let (record, index) = (self.record.clone(), lock(&self.record).contributions.len());
        lock(&record).contributions.push(Contribution { driver, trips: trips.clone(), sent: now(), outcome: None });
        let phone = if trips.len() < MANY_TRIPS { &self.phones[index % PHONES] } else { &self.analyst };
        let (phone, mut driver) = (phone.clone(), self.driver(driver));
        kernel::spawn(phone.machine, async move {
            let (client, courier) = phone.parts();
            client.ready().await;
            let outcome = loop {
                match courier.contribute(&mut driver, trips.clone()).await {
                    // That is a fair answer once calls have been made to fail, but the trips must be saved in the end.
                    Err(ContributeError::Refused(Refusal::DiskFull)) if failures::count() > 0 => {
                        tokio::time::sleep(RESEND).await;
                    }
                    outcome => break outcome.map(|receipt| receipt.position),
                }
            };
            lock(&record).contributions[index].outcome = Some((now(), outcome.map_err(|error| error.to_string())));
        });
    }

    /// Has a driver who has receipts, and sends nothing meanwhile, take back all its trips.
    pub fn withdraw(&self, driver: usize) {
        let (record, index) = (self.record.clone(), lock(&self.record).withdrawals.len());
        lock(&record).withdrawals.push(Withdrawal { driver, outcome: None });
        let (phone, mut driver) = (self.phones[index % PHONES].clone(), self.driver(driver));
        kernel::spawn(phone.machine, async move {
            let (client, courier) = phone.parts();
            client.ready().await;
            let outcome = courier.withdraw(&mut driver).await.map_err(|error| error.to_string()).and_then(|_| {
                let state = &client.replica().current().state;
                let mut positions = (0..=state.position().0).map(Position);
                positions
                    .find(|&at| state.exclusions().has_withdrawn(at, &driver.pseudonym()))
                    .ok_or("it had no effect".into())
            });
            lock(&record).withdrawals[index].outcome = Some((now(), outcome));
        });
    }

    /// Has a driver without receipts withdraw. It is recorded as a contribution of nothing.
    pub fn withdraw_nothing(&self, driver: usize) {
        let (record, index) = (self.record.clone(), lock(&self.record).contributions.len());
        lock(&record).contributions.push(Contribution { driver, trips: Vec::new(), sent: now(), outcome: None });
        let (phone, mut driver) = (self.phones[index % PHONES].clone(), self.driver(driver));
        kernel::spawn(phone.machine, async move {
            let outcome = phone.parts().1.withdraw(&mut driver).await.map(|_| Position(0));
            lock(&record).contributions[index].outcome = Some((now(), outcome.map_err(|error| error.to_string())));
        });
    }

    /// Has a driver ask what a contribution would be waiting for. Only saturated members may all be behind the log.
    pub fn ask_why(&self) {
        let is_saturated = kernel::with(|kernel| kernel.machines[0].crowding > 0);
        let (record, phone) = (self.record.clone(), self.phones[0].clone());
        kernel::spawn(phone.machine, async move {
            let holdup = phone.parts().0.holdup(None).await;
            let are_all_behind = matches!(holdup, Holdup::Behind { abreast: 0, .. });
            if matches!(holdup, Holdup::Holders { holding: 0, .. }) || are_all_behind && !is_saturated {
                lock(&record).blames.push(holdup.to_string());
            }
        });
    }

    pub fn demand_no_blame(&self) {
        let (record, analyst) = (self.record.clone(), self.analyst.clone());
        kernel::spawn(analyst.machine, async move {
            let holdup = analyst.parts().0.holdup(None).await;
            if !matches!(holdup, Holdup::Working) {
                lock(&record).blames.push(holdup.to_string());
            }
        });
    }

    pub fn demand_reason(&self) {
        let (record, analyst) = (self.record.clone(), self.analyst.clone());
        kernel::spawn(analyst.machine, async move {
            let holdup = analyst.parts().0.holdup(None).await;
            if matches!(holdup, Holdup::Working) && lock(&record).open().1 > 0 {
                lock(&record).blames.push(holdup.to_string());
            }
        });
    }

    pub fn pseudonym(&self, driver: usize) -> PublicKey {
        self.driver(driver).pseudonym()
    }

    fn driver(&self, number: usize) -> Driver {
        let network = self.analyst.parts().0.network();
        Driver::new(&self.secrets.derive(&number), |pseudonym| Enrolment::new(network, &self.enrolment, pseudonym))
    }

    /// Takes an entry to the log.
    pub fn post(&self, entry: Entry) {
        let client = self.analyst.parts().0.clone();
        kernel::spawn(self.analyst.machine, async move { _ = client.submit(&entry).await });
    }

    /// Has the committee count the objects that the groups would give up, until it finds them lost and the log takes that.
    pub fn give_up_objects(&self, petition: Resolved<Target>) {
        let client = self.analyst.parts().0.clone();
        kernel::spawn(self.analyst.machine, async move {
            loop {
                if let Some(entry) = Unreadable::recounted(client.follower(), petition.clone()).await
                    && client.submit(&entry).await.is_ok()
                {
                    return;
                }
                tokio::time::sleep(Duration::from_secs(5)).await;
            }
        });
    }

    pub fn analyst_key(&self) -> SigningKey {
        self.analyst.key.clone()
    }

    /// How many of the contributions with receipts are of the drivers in a range.
    pub fn saved_in(&self, range: Span) -> usize {
        lock(&self.record).receipts().filter(|it| range.covers(&self.driver(it.0.driver).pseudonym())).count()
    }

    pub fn on_outage(&self, act: impl FnOnce(Holdup) + Send + 'static) {
        let client = self.analyst.parts().0.clone();
        kernel::spawn(self.analyst.machine, async move { act(client.outage().await) });
    }

    pub fn ask(&self, query: Query, named: Option<Position>) {
        let (record, index, analyst) = (self.record.clone(), lock(&self.record).jobs.len(), self.analyst.clone());
        if lock(&record).open().1 == 0 {
            kernel::with(links::forget_hops);
        }
        lock(&record).jobs.push(Job { query, asked: now(), named, outcome: None, hops: 0 });
        let without_lost = !lock(&record).lost.is_empty();
        kernel::spawn(analyst.machine, async move {
            let (client, question) = (&analyst.parts().0, query.question());
            let outcome = async {
                let job = client.ask(&analyst.key, question.clone(), Scope { version: named, without_lost }).await?;
                anyhow::Ok((client.admission(job).await?, client.answer(job, &question, drop).await?))
            };
            let outcome = outcome.await.map_err(|error| error.to_string());
            let job = &mut lock(&record).jobs[index];
            job.outcome = Some((now(), outcome));
            job.hops = kernel::with(|kernel| kernel.machines[analyst.machine].line.hops - kernel.meter.hops_before);
        });
    }
}
