//! Assaults on a whole running network by somebody who is in no committee's way: an outsider, a driver, an analyst, or
//! one node. Honest work should go on beside them, which is for the caller to try.

mod conduit;
mod forgery;
mod insiders;
mod outsider;

use std::collections::BTreeMap;
use std::fmt;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_cli::{Home, local};
use ledgerline_client::{Client, lock};
use ledgerline_committee::SigningKey;
use ledgerline_net::{Endpoint, Peer};
use ledgerline_node::Folder;
use ledgerline_sharing::Seed;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use tokio::io::AsyncReadExt;

use self::conduit::Flow;
pub(crate) use self::forgery::forgeries;

/// Where the assaults come from. Honest traffic on a local network comes from 127.0.0.1.
const SOURCE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 66);
/// The outcome of an assault that got in where it does not belong.
const BREACH: &str = "LET IN";
/// Keeps one assault that is refused at once from taking all of this program's time.
const BREATH: Duration = Duration::from_millis(5);

/// Who attacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Assailant {
    /// With any number of keys: idle connections, long polls, downloads, slow and huge frames, forgeries and replays.
    Outsider,
    /// One that is enrolled: invalid uploads, uploads that too few members get, and long rubbish.
    Driver,
    /// One that a group has vouched for: jobs without end.
    Analyst,
    /// The last node's key: valid entries without end, and the longest messages.
    Node,
}

/// What to do to which network.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The network's folder
    dir: PathBuf,
    /// Who attacks, all at once
    #[arg(long, value_delimiter = ',', default_value = "outsider,driver,analyst,node")]
    by: Vec<Assailant>,
    /// For how long [default: until standard input closes]
    #[arg(long = "for", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// The outsider's keys and connections, for each node. A node has room for 512 strangers
    #[arg(long, default_value_t = 600)]
    crowd: usize,
}

/// What the assaults met with.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// For each assault, how often it had each outcome.
    pub assaults: BTreeMap<&'static str, BTreeMap<String, u64>>,
    /// How many entries counted meanwhile, honest ones included.
    pub entries: u64,
    /// The most that any node has held at once since it started, in bytes.
    pub most_memory: u64,
}

impl Report {
    /// Tells of each new outcome at once, so that the caller can see how far the flood has come.
    fn count(&mut self, assault: &'static str, outcome: String) {
        let outcomes = self.assaults.entry(assault).or_default();
        if !outcomes.contains_key(&outcome) {
            eprintln!("{assault}: {outcome}");
        }
        *outcomes.entry(outcome).or_default() += 1;
    }

    /// Whether any assault got in.
    pub fn is_breach(&self) -> bool {
        self.assaults.values().any(|outcomes| outcomes.contains_key(BREACH))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (assault, outcomes) in &self.assaults {
            writeln!(f, "{assault}")?;
            outcomes.iter().try_for_each(|(outcome, count)| writeln!(f, "  {count:>9}  {outcome}"))?;
        }
        write!(
            f,
            "{} entries counted, and no node has held over {} MB",
            self.entries,
            self.most_memory.div_ceil(1 << 20)
        )
    }
}

/// A flood in progress. Its tasks end with the program.
struct Flood {
    home: Home,
    folders: Vec<Folder>,
    /// An honest view of the log.
    client: Client,
    /// Every node, by way of [`SOURCE`].
    targets: Vec<Peer>,
    report: Mutex<Report>,
}

impl Options {
    /// Floods the network until it is time to stop.
    pub async fn run(self) -> anyhow::Result<Report> {
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        let home = Home::open(&self.dir)?;
        let client = home.client(&fresh_key());
        let start = client.ready().await.state.position();
        let targets = conduit::open_all(&client.follower().everybody(), Flow::Free)?;
        let flood =
            Arc::new(Flood { home, folders: local::folders(&self.dir)?, client, targets, report: Mutex::default() });
        // Insiders first, since they have papers to get.
        for assailant in [Assailant::Analyst, Assailant::Driver, Assailant::Node, Assailant::Outsider] {
            match assailant {
                _ if !self.by.contains(&assailant) => {}
                Assailant::Analyst => flood.as_analyst().await?,
                Assailant::Driver => flood.as_driver()?,
                Assailant::Node => flood.as_node()?,
                Assailant::Outsider => flood.as_outsider(self.crowd)?,
            }
        }
        eprintln!("the flood has begun");
        match self.duration {
            Some(duration) => tokio::time::sleep(duration).await,
            None => _ = tokio::io::stdin().read_to_end(&mut Vec::new()).await,
        }
        let mut report = std::mem::take(&mut *lock(&flood.report));
        report.entries = flood.client.replica().current().state.position().0 - start.0;
        for pid in flood.folders.iter().filter(|folder| folder.is_locked()).filter_map(Folder::last_pid) {
            report.most_memory = report.most_memory.max(crate::counters::peak_memory(&pid.into())?);
        }
        Ok(report)
    }
}

impl Flood {
    /// Makes an assault again and again, and counts its outcomes.
    fn keep<F>(self: &Arc<Self>, name: &'static str, assault: impl Fn(Arc<Self>) -> F + Send + 'static)
    where
        F: Future<Output = String> + Send,
    {
        let flood = self.clone();
        tokio::spawn(async move {
            loop {
                let outcome = assault(flood.clone()).await;
                lock(&flood.report).count(name, outcome);
                tokio::time::sleep(BREATH).await;
            }
        });
    }

    /// Keeps making one call of each of `targets`, so many `at_once`.
    fn keep_calling(
        self: &Arc<Self>,
        name: &'static str,
        from: &Endpoint,
        targets: &[Peer],
        call: &Bytes,
        at_once: usize,
    ) {
        for &target in targets.iter().cycle().take(at_once * targets.len()) {
            let (from, call) = (from.clone(), call.clone());
            self.keep(name, move |_| {
                let (from, call) = (from.clone(), call.clone());
                async move {
                    let Err(error) = from.call(target, call).await else { return "answered".into() };
                    tokio::time::sleep(BREATH * 100).await;
                    error.to_string()
                }
            });
        }
    }
}

fn fresh_key() -> SigningKey {
    SigningKey::new(&Seed::fresh())
}

/// A request of this length that decodes to nothing.
fn rubbish(length: usize) -> Bytes {
    vec![u8::MAX; length].into()
}
