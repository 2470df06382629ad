//! A local network, driven through the `ledgerline` command and watched through the kernel's counters.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use ledgerline_cli::{Home, Loader};
use ledgerline_committee::PublicKey;
use ledgerline_node::Folder;
use ledgerline_query::{Layout, Schema};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::corrupt::Kind;
use crate::counters::{cpu_ticks, forget_peak, loopback_bytes, peak_memory};

/// What the nodes used during some stretch of time.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Usage {
    /// Its length.
    pub seconds: f64,
    /// User and system time, summed over the nodes.
    pub cpu_seconds: f64,
    /// All that crossed the loopback interface, TLS, TCP and IP included.
    pub bytes: u64,
}

/// A way to lose a node.
#[derive(Clone, Copy, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Loss {
    /// Its links break.
    Killed,
    /// It falls silent, as if its power had failed.
    Paused,
}

impl Loss {
    fn signal(self) -> Signal {
        if let Self::Killed = self { Signal::KILL } else { Signal::STOP }
    }
}

pub(super) struct Network {
    program: PathBuf,
    folder: PathBuf,
    pids: Mutex<Vec<u64>>,
    /// Stops the nodes and deletes the folder when its input closes, which it does however this process ends.
    janitor: Option<Child>,
}

impl Network {
    pub fn up(program: Option<PathBuf>, nodes: usize, committee: usize, schema: &Schema) -> anyhow::Result<Self> {
        Self::up_with(program, "", [nodes, committee], schema)
    }

    /// The same, with further options of `local up`.
    pub fn up_with(
        program: Option<PathBuf>,
        terms: &str,
        [nodes, committee]: [usize; 2],
        schema: &Schema,
    ) -> anyhow::Result<Self> {
        let network = Self::empty(program)?;
        network.found(format!("local up {terms}").trim(), nodes, committee, schema)?;
        network.find_nodes()?;
        Ok(network)
    }

    /// A folder for a network that is still to be founded.
    pub fn empty(program: Option<PathBuf>) -> anyhow::Result<Self> {
        let program = program.map_or_else(beside_this_program, Ok)?;
        let folder = std::env::temp_dir().join(format!("ledgerline-bench-{}", std::process::id()));
        fs::create_dir(&folder)?;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", r#"trap '' INT TERM; cat; "$0" local down "$1/network"; rm -rf "$1""#]);
        janitor.args([&program, &folder]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { program, folder, pids: Mutex::default(), janitor: Some(janitor.spawn()?) })
    }

    /// A network in a folder that stays. The caller sees to it that the nodes end.
    pub fn kept(program: Option<PathBuf>, folder: &Path) -> anyhow::Result<Self> {
        let program = program.map_or_else(beside_this_program, Ok)?;
        Ok(Self { program, folder: std::path::absolute(folder)?, pids: Mutex::default(), janitor: None })
    }

    /// Founds it with `local up` or `trial write`, and any options that follow those words.
    pub fn found(&self, command: &str, nodes: usize, committee: usize, schema: &Schema) -> anyhow::Result<()> {
        let (home, cities) = (self.file("network"), self.file("cities"));
        fs::write(&cities, schema.cities().join("\n"))?;
        let compact = if *schema.layout() == Layout::compact(schema.platforms().len()) { " --compact" } else { "" };
        let sizes = format!("--nodes {nodes} --committee {committee} --version-gap 0 --reviewers 0{compact}");
        let words = command.split(' ').chain(sizes.split(' ')).map(OsStr::new);
        self.run(words.chain([home.as_ref(), "--cities".as_ref(), cities.as_ref()])).map(drop)
    }

    pub fn program(&self) -> &Path {
        &self.program
    }

    /// Makes liars of the first t members of each committee.
    pub fn corrupt(&self, kind: Kind) -> anyhow::Result<()> {
        let (nodes, status) = (self.find_nodes()?, self.run(["status"])?.pop().unwrap_or_default());
        let kind = kind.to_possible_value().context("every kind has a name")?;
        for members in status["partitions"].as_array().into_iter().flatten().filter_map(|it| it["members"].as_array()) {
            for node in nodes.iter().filter(|node| members[..members.len() / 3].contains(&node["id"])) {
                let mut lab = Command::new(std::env::current_exe()?);
                lab.arg("corrupt").arg(self.file("network")).arg(node["index"].to_string()).arg(kind.get_name());
                ensure!(lab.status()?.success(), "node {} was not corrupted", node["index"]);
            }
        }
        self.find_nodes().map(drop)
    }

    /// Does something, losing the member that `victim` picks `after` a while, and then brings that member back.
    pub fn losing<T: Send>(
        &self,
        loss: Loss,
        victim: usize,
        after: Duration,
        work: impl FnOnce() -> T + Send,
    ) -> anyhow::Result<T> {
        let status = self.run(["status"])?.pop().context("there is no status")?;
        let partitions = status["partitions"].as_array().into_iter().flatten();
        let members: Vec<_> = partitions.filter_map(|partition| partition["members"].as_array()).flatten().collect();
        let node = self.find_nodes()?.into_iter().find(|node| node["id"] == *members[victim % members.len()]);
        let pid =
            node.and_then(|node| Pid::from_raw(node["pid"].as_i64()? as i32)).context("a member is not running")?;
        let done = std::thread::scope(|scope| {
            let working = scope.spawn(work);
            std::thread::sleep(after);
            kill_process(pid, loss.signal())?;
            anyhow::Ok(working.join().expect("a job's command does not panic"))
        });
        _ = kill_process(pid, Signal::CONT);
        self.run([OsStr::new("local"), "start".as_ref(), self.file("network").as_ref()])?;
        self.find_nodes().and(done)
    }

    /// Loses some nodes at once and for good, with their shares. Returns who they were.
    pub fn destroy(&self, indices: &[usize], loss: Loss) -> anyhow::Result<BTreeSet<PublicKey>> {
        let all = self.folders()?;
        let doomed = Vec::from_iter(indices.iter().map(|&index| &all[index]));
        for folder in &doomed {
            let pid = folder.last_pid().context("a node has never run")?;
            kill_process(Pid::from_raw(pid as i32).context("a node has no process")?, loss.signal())?;
            self.pids().retain(|&other| other != u64::from(pid));
        }
        // A node in the reserve has none.
        doomed.iter().for_each(|folder| _ = fs::remove_dir_all(folder.data().join("seats")));
        Ok(doomed.iter().map(|folder| folder.id()).collect::<Result<_, _>>()?)
    }

    /// Each node's id, by its index.
    pub fn ids(&self) -> anyhow::Result<Vec<PublicKey>> {
        Ok(self.folders()?.iter().map(Folder::id).collect::<Result<_, _>>()?)
    }

    /// The indices of the nodes that run.
    pub fn living(&self) -> anyhow::Result<Vec<usize>> {
        Ok(self.find_nodes()?.iter().enumerate().filter(|(_, node)| node["running"] == true).map(|it| it.0).collect())
    }

    /// Watches the nodes that have been started on hosts of their own.
    pub fn find_hosted_nodes(&self) -> anyhow::Result<()> {
        *self.pids() = self.folders()?.iter().filter_map(Folder::last_pid).map(u64::from).collect();
        Ok(())
    }

    pub fn folders(&self) -> anyhow::Result<Vec<Folder>> {
        let hosts = (0..).map(|host| self.file(format!("network/hosts/{host}"))).take_while(|host| host.exists());
        let (hosts, mut all) = (Vec::from_iter(hosts), Vec::new());
        for host in if hosts.is_empty() { vec![self.file("network")] } else { hosts } {
            all.extend(ledgerline_cli::local::folders(&host)?);
        }
        Ok(all)
    }

    /// Runs `ledgerline local VERB DIR REST...`, which may start nodes.
    pub fn local(&self, verb: &str, rest: impl IntoIterator<Item = impl ToString>) -> anyhow::Result<()> {
        let start = ["local".into(), verb.into(), self.file("network").into_os_string()];
        self.run(start.into_iter().chain(rest.into_iter().map(|it| it.to_string().into())))?;
        self.find_nodes().map(drop)
    }

    /// Plays its drivers in this process.
    pub fn loader(&self, runtime: &Runtime) -> anyhow::Result<Loader> {
        let _inside = runtime.enter();
        Ok(Loader::for_many(&Home::open(&self.file("network"))?)?)
    }

    fn find_nodes(&self) -> anyhow::Result<Vec<Value>> {
        let nodes = self.run([OsStr::new("local"), "nodes".as_ref(), self.file("network").as_ref()])?;
        let running = nodes.iter().filter(|node| node["running"] == true);
        *self.pids() = running.filter_map(|node| node["pid"].as_u64()).collect();
        Ok(nodes)
    }

    fn pids(&self) -> MutexGuard<'_, Vec<u64>> {
        self.pids.lock().expect("nothing panics while it holds the list")
    }

    /// A path that is deleted with the network.
    pub fn file(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.join(name)
    }

    /// Runs a command, and returns its lines.
    pub fn run(&self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> anyhow::Result<Vec<Value>> {
        run(&self.program, &self.file("network"), arguments)
    }

    /// Does something, and says what the nodes that lived through it used.
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> anyhow::Result<(T, Usage)> {
        let pids = self.pids().clone();
        let (before, bytes, began) = (Vec::from_iter(pids.iter().map(cpu_ticks)), loopback_bytes()?, Instant::now());
        let (done, seconds) = (work(), began.elapsed().as_secs_f64());
        let ticks: u64 = pids.iter().zip(before).filter_map(|(pid, before)| cpu_ticks(pid)?.checked_sub(before?)).sum();
        let cpu_seconds = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        Ok((done, Usage { seconds, cpu_seconds, bytes: loopback_bytes()? - bytes }))
    }

    /// Has [`Self::most_memory`] count from now, and returns that.
    pub fn forget_peaks(&self) -> anyhow::Result<u64> {
        self.pids().iter().try_for_each(forget_peak)?;
        self.most_memory()
    }

    /// The most memory that any node has held at once, in bytes.
    pub fn most_memory(&self) -> anyhow::Result<u64> {
        self.pids().iter().try_fold(0, |most, pid| Ok(peak_memory(pid)?.max(most)))
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        _ = self.janitor.as_mut().map(Child::wait);
    }
}

/// The `ledgerline` that was built with this program.
pub(super) fn beside_this_program() -> anyhow::Result<PathBuf> {
    let program = std::env::current_exe()?.with_file_name("ledgerline");
    ensure!(program.exists(), "there is no {}; run `cargo build --release`", program.display());
    Ok(program)
}

/// Runs a command against the network of a folder, and returns its lines.
pub(super) fn run(
    program: &Path,
    home: &Path,
    arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
) -> anyhow::Result<Vec<Value>> {
    lines(Command::new(program).arg("--network").arg(home).arg("--json").args(arguments))
}

/// Runs a command that prints JSON, and returns its lines.
pub(super) fn lines(command: &mut Command) -> anyhow::Result<Vec<Value>> {
    let output = command.output().with_context(|| format!("cannot run {}", command.get_program().display()))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?)
}
