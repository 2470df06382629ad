//! `ledgerline-lab bench links`: bare endpoints on home links, with no protocol above them.
//!
//! All send a frame to all, and the next once they have everybody's, as members do in an attempt. Meanwhile each sends short
//! urgent messages. It shows how full the sender keeps a link, and what that costs those messages. See journal/one-sender.md.

use std::fmt;
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_client::lock;
use ledgerline_committee::{Class, PublicKey, SigningKey};
use ledgerline_net::{BoxFuture, Config, Endpoint, Host, Listener, Peer, Standing};
use ledgerline_sharing::Seed;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::carrier::address;
use super::hosts::{self, Hosts};
use super::links::Link;

/// For all hosts to listen, and again for all links to open.
const SETTLING: Duration = Duration::from_millis(1500);
const BETWEEN_URGENT: Duration = Duration::from_millis(50);

/// How to run the benchmark.
#[derive(clap::Args)]
pub struct Options {
    /// How many hosts
    #[arg(long, default_value_t = 22)]
    committee: usize,
    /// The rate of a link, each way, in Mbit/s
    #[arg(long, default_value_t = 50.0)]
    mbit: f64,
    /// The round trip between any two hosts
    #[arg(long, value_name = "MS", default_value_t = 60)]
    round_trip: u64,
    /// How long a packet may wait for a link before it is dropped
    #[arg(long, value_name = "MS", default_value_t = 100)]
    queue: u64,
    /// The length of a long frame
    #[arg(long, value_name = "KB", default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..))]
    frame: u16,
    /// How many exchanges go on side by side
    #[arg(long, default_value_t = 4)]
    depth: u8,
    /// For how long
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Leave the rate to TCP
    // Off by default, as in a node. Use it to see what pacing gains. See journal/one-sender.md.
    #[arg(long)]
    unpaced: bool,
    #[arg(long, hide = true)]
    host: Option<usize>,
}

/// What one host has received.
#[derive(Default, Serialize, Deserialize)]
struct Tally {
    bytes: usize,
    delays: Vec<Duration>,
}

/// The outcome.
#[derive(Serialize)]
pub struct Findings {
    /// In whole frames that arrived. Headers leave about 95.
    percent_of_link: f64,
    percent_dropped: f64,
    /// How long urgent messages took beyond half the round trip: the median, and the 90th and 99th percentiles.
    urgent_wait_ms: [f64; 3],
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { percent_of_link, percent_dropped, urgent_wait_ms: [median, p90, p99] } = self;
        write!(f, "{percent_of_link:.0}% of the link, {percent_dropped:.2}% dropped; ")?;
        write!(f, "urgent messages waited {median:.0} ms (p90 {p90:.0}, p99 {p99:.0})")
    }
}

impl Options {
    /// Measures, in another process with the same arguments. Those that it starts for the hosts return nothing.
    pub fn measure(&self) -> anyhow::Result<Option<Findings>> {
        if let Some(host) = self.host {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            println!("{}", serde_json::to_string(&runtime.block_on(self.exchange(host))?)?);
            return Ok(None);
        }
        hosts::isolate()?;
        let (hosts, program, rate) = (Hosts::new(self.committee)?, std::env::current_exe()?, self.mbit * 1e6 / 8.0);
        let [round_trip, queue] = [self.round_trip, self.queue].map(Duration::from_millis);
        let link = Link { bytes_a_second: Some(rate), round_trip, queue };
        hosts.set_links(link, link);
        let start = |host| {
            let mut command = hosts.command(host, &program);
            command.args(std::env::args_os().skip(1)).arg(format!("--host={host}")).stdout(Stdio::piped()).spawn()
        };
        let mut all = Tally::default();
        for process in (0..self.committee).map(start).collect::<Result<Vec<_>, _>>()? {
            let tally: Tally = serde_json::from_slice(&process.wait_with_output()?.stdout)?;
            all.bytes += tally.bytes;
            all.delays.extend(tally.delays);
        }
        anyhow::ensure!(!all.delays.is_empty(), "no urgent message arrived");
        all.delays.sort();
        let wait = |percent: usize| all.delays[all.delays.len() * percent / 100].saturating_sub(round_trip / 2);
        let directions = (0..self.committee).flat_map(|host| hosts.carrier.links.traffic(host));
        Ok(Some(Findings {
            percent_of_link: 100.0 * all.bytes as f64 / (rate * self.seconds as f64 * self.committee as f64),
            percent_dropped: 100.0 * directions.map(|it| it.dropped_bytes).sum::<u64>() as f64 / all.bytes as f64,
            urgent_wait_ms: [50, 90, 99].map(|percent| 1e3 * wait(percent).as_secs_f64()),
        }))
    }

    async fn exchange(&self, me: usize) -> anyhow::Result<Tally> {
        ledgerline_cli::log_to_stderr()?;
        let key = |host: usize| SigningKey::new(&Seed([0; 32]).derive(&host));
        let peer = |host| Peer { key: key(host).public(), address: (address(host), 7000).into() };
        let others = Vec::from_iter((1..self.committee).map(|ahead| peer((me + ahead) % self.committee)));
        let arrived = (0..self.depth).map(|_| Semaphore::new(0)).collect();
        let sink = Arc::new(Sink { tally: Mutex::default(), arrived });
        let liars = (!self.unpaced).then_some(self.committee / 3);
        let endpoint = Endpoint::new(&key(me), Config { liars, ..Config::default() }, sink.clone());
        endpoint.listen(Listener::bind(peer(me).address).await?);
        sleep(SETTLING).await;
        others.iter().for_each(|&other| endpoint.send(other, Bytes::new()));
        sleep(SETTLING).await;

        let bulk = join_all((0..self.depth).map(async |number| {
            let frame = Bytes::from(vec![number; 1000 * usize::from(self.frame)]);
            loop {
                others.iter().for_each(|&other| endpoint.send_as(other, Class::Job, frame.clone(), None));
                let arrived = sink.arrived[usize::from(number)].acquire_many(others.len() as u32).await;
                arrived.expect("nobody closes it").forget();
            }
        }));
        let urgent = async {
            for &other in others.iter().cycle() {
                sleep(BETWEEN_URGENT).await;
                endpoint.send_as(other, Class::Intake, now_us().to_le_bytes().to_vec().into(), None);
            }
        };
        _ = timeout(Duration::from_secs(self.seconds), async { tokio::join!(bulk, urgent) }).await;
        Ok(std::mem::take(&mut lock(&sink.tally)))
    }
}

/// All hosts have one clock.
fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

struct Sink {
    tally: Mutex<Tally>,
    /// The long frames of each exchange.
    arrived: Vec<Semaphore>,
}

impl Host for Sink {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, _: PublicKey, message: Bytes) -> BoxFuture<'_, ()> {
        if let Ok(sent_us) = message[..].try_into().map(u64::from_le_bytes) {
            lock(&self.tally).delays.push(Duration::from_micros(now_us().saturating_sub(sent_us)));
        } else if let Some(&number) = message.first() {
            lock(&self.tally).bytes += message.len();
            self.arrived[usize::from(number)].add_permits(1);
        }
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::new() })
    }
}
