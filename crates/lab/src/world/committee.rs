//! One committee on the simulator's machines and links, with real workers and endpoints, and no log, disk or clients.
//! It times a protocol that nodes do not run yet.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use bytes::Bytes;
use futures::future::join_all;
use ledgerline_client::lock;
use ledgerline_committee::message::Envelope;
use ledgerline_committee::{Event, Honest, Host, Place, Program, PublicKey, Task, Worker};
use ledgerline_net::{BoxFuture, Config, Endpoint, Listener, Peer, Standing, simulator};
use ledgerline_sharing::{Digest, Seed};
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::links::{Line, Meter, address};
use super::system::now;
use super::{command, kernel};
use crate::sim::Cast;

/// Nobody fails here, so it is as long as a node's would have been stretched to on full links.
const TIMEOUT: Duration = Duration::from_secs(20);
const DEADLINE: Duration = Duration::from_secs(3600);

/// Each member's link.
#[derive(clap::Args, Clone, Copy, Serialize)]
pub struct Links {
    /// The rate of a link, each way, in Mbit/s
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    mbit: u64,
    /// The round trip between any two members
    #[arg(long, value_name = "MS", default_value_t = 60)]
    round_trip: u64,
}

/// What came of a simulation.
pub struct Outcome<T> {
    /// By seat, and then by lane.
    pub results: Vec<Vec<T>>,
    /// Until the last member had its last result.
    pub time: Duration,
    /// All that arrived anywhere.
    pub bytes: u64,
}

impl Links {
    /// What one can send.
    pub fn bytes_a_second(self) -> f64 {
        self.mbit as f64 * 1e6 / 8.0
    }

    /// Has every member do some `work` in each of some lanes, side by side. A process can do this once.
    pub fn simulate<T: Send + 'static, F: Future<Output = T> + Send>(
        self,
        cast: &Cast,
        lanes: usize,
        work: impl Fn(Arc<Seat>, usize) -> F + Clone + Send + Sync + 'static,
    ) -> anyhow::Result<Outcome<T>> {
        let cast = cast.clone();
        command::on_simulators_thread(Seed::fresh(), Meter::default(), move || {
            let results = Arc::new(Mutex::new(BTreeMap::new()));
            for place in cast.members() {
                let (cast, work, results) = (cast.clone(), work.clone(), results.clone());
                let machine = kernel::with(|it| it.add(Line::new(Duration::from_millis(self.round_trip), self.mbit)));
                kernel::start(machine, async move {
                    let seat = Seat::take(cast, place).await;
                    let done = join_all((0..lanes).map(|lane| work(seat.clone(), lane))).await;
                    lock(&results).insert(place, done);
                });
            }
            ensure!(kernel::run_until(DEADLINE, || lock(&results).len() == cast.keys.len()), "some never finished");
            let results = std::mem::take(&mut *lock(&results)).into_values().collect();
            Ok(Outcome { results, time: now(), bytes: kernel::with(|kernel| kernel.meter.bytes) })
        })
        .context("the simulation failed")
    }
}

type Delivery = (PublicKey, Envelope);
type Inbox = (mpsc::UnboundedSender<Delivery>, Option<mpsc::UnboundedReceiver<Delivery>>);

/// Messages by task. Those that come before it has begun wait.
#[derive(Default)]
struct Inboxes(Mutex<BTreeMap<Digest, Inbox>>);

impl Inboxes {
    fn with<T>(&self, task: Digest, act: impl FnOnce(&mut Inbox) -> T) -> T {
        let new = || {
            let (sender, receiver) = mpsc::unbounded_channel();
            (sender, Some(receiver))
        };
        act(lock(&self.0).entry(task).or_insert_with(new))
    }
}

impl ledgerline_net::Host for Inboxes {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, from: PublicKey, message: Bytes) -> BoxFuture<'_, ()> {
        if let Some(envelope) = Envelope::decode(&message) {
            self.with(envelope.task, |inbox| _ = inbox.0.send((from, envelope)));
        }
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(std::future::pending())
    }
}

/// One member.
pub struct Seat {
    cast: Cast,
    place: Place,
    host: Host,
    endpoint: Endpoint,
    inboxes: Arc<Inboxes>,
}

impl Seat {
    async fn take(cast: Cast, place: Place) -> Arc<Self> {
        let (keys, inboxes) = (cast.keys[place].clone(), Arc::<Inboxes>::default());
        let config = Config { liars: Some(cast.task.committee.t()), ..Config::default() };
        let endpoint = Endpoint::new(&keys.signing, config, inboxes.clone());
        endpoint.listen(Listener::bind(address(place)).await.expect("a simulated port is free"));
        let (suspect_list, room, scheduler) = Default::default();
        let conduct = Arc::new(Honest);
        let host = Host { keys, suspect_list, room, scheduler, conduct, timeout: TIMEOUT, longest: usize::MAX };
        Arc::new(Self { cast, place, host, endpoint, inboxes })
    }

    /// Takes part in a task. Returns the name of its result, and this member's part of that.
    pub async fn run<P: Program>(self: &Arc<Self>, work: Digest, program: P) -> (Digest, P::Output) {
        let task = Arc::new(Task { work, ..Task::clone(&self.cast.task) });
        let (done, result) = oneshot::channel();
        tokio::spawn(self.clone().work(task, program, done));
        result.await.expect("a worker goes on until it has a result")
    }

    /// Goes on for a timeout after its result, for those who lag.
    async fn work<P: Program>(
        self: Arc<Self>,
        task: Arc<Task>,
        program: P,
        done: oneshot::Sender<(Digest, P::Output)>,
    ) {
        let mut inbox = self.inboxes.with(task.id(), |inbox| inbox.1.take()).expect("a task is run once");
        let (class, mut done) = (program.class(), Some(done));
        let mut worker = Worker::new(task, self.place, program, self.host.clone(), &Seed::fresh());
        let mut end = Duration::MAX;
        while now() < end {
            let due = worker.tick(now()).min(end);
            while let Some(event) = worker.next_event() {
                match event {
                    Event::Send(key, envelope) => {
                        let peer = Peer { key, address: address(envelope.to) };
                        self.endpoint.send_as(peer, class, envelope.encode(), None);
                    }
                    Event::Done { name, output, .. } => {
                        done.take().into_iter().zip([output]).for_each(|(done, output)| _ = done.send((name, output)));
                        worker.rest();
                        end = now() + TIMEOUT;
                    }
                    _ => {}
                }
            }
            let mut first = match due > now() {
                true => timeout(due - now(), inbox.recv()).await.ok().flatten(),
                false => None,
            };
            simulator::installed().expect("this is a simulation").before_work().await;
            while let Some((from, envelope)) = first.take().or_else(|| inbox.try_recv().ok()) {
                worker.receive(now(), &from, envelope);
            }
        }
    }
}
