//! A local network, driven through the `ledgerline` command and watched through the kernel's counters.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use ledgerline_query::Schema;
use serde::Serialize;
use serde_json::Value;

use super::Options;
use crate::corrupt::Kind;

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

pub(super) struct Network {
    program: PathBuf,
    folder: PathBuf,
    pids: Vec<u64>,
    /// Stops the nodes and deletes the folder when its input closes, which it does however this process ends.
    janitor: Child,
}

impl Network {
    pub fn up(options: &Options, schema: &Schema) -> anyhow::Result<Self> {
        let program = options.program.clone().unwrap_or(std::env::current_exe()?.with_file_name("ledgerline"));
        ensure!(program.exists(), "there is no {}; run `cargo build --release`", program.display());
        let folder = std::env::temp_dir().join(format!("ledgerline-bench-{}", std::process::id()));
        fs::create_dir(&folder)?;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", r#"trap '' INT TERM; cat; "$0" local down "$1/network"; rm -rf "$1""#]);
        janitor.args([&program, &folder]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut network = Self { program, folder, pids: Vec::new(), janitor: janitor.spawn()? };

        let (home, cities) = (network.file("network"), network.file("cities"));
        fs::write(&cities, schema.cities().join("\n"))?;
        let sizes = format!("--nodes {} --committee {} --version-gap 0", options.nodes, options.committee);
        let up = [OsStr::new("local"), "up".as_ref(), home.as_ref(), "--cities".as_ref(), cities.as_ref()];
        network.run(up.into_iter().chain(sizes.split(' ').map(OsStr::new)))?;
        network.find_nodes()?;
        Ok(network)
    }

    /// Makes liars of the first t members of each committee.
    pub fn corrupt(&mut self, kind: Kind) -> anyhow::Result<()> {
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

    fn find_nodes(&mut self) -> anyhow::Result<Vec<Value>> {
        let nodes = self.run([OsStr::new("local"), "nodes".as_ref(), self.file("network").as_ref()])?;
        self.pids = nodes.iter().filter_map(|node| node["pid"].as_u64()).collect();
        Ok(nodes)
    }

    /// A path that is deleted with the network.
    pub fn file(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.join(name)
    }

    /// Runs a command, and returns its lines.
    pub fn run(&self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> anyhow::Result<Vec<Value>> {
        let output = Command::new(&self.program)
            .arg("--network")
            .arg(self.file("network"))
            .arg("--json")
            .args(arguments)
            .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?)
    }

    /// Does something, and says what the nodes used meanwhile.
    pub fn watch<T>(&self, work: impl FnOnce() -> T) -> anyhow::Result<(T, Usage)> {
        let (cpu, bytes, began) = (self.cpu_seconds()?, loopback_bytes()?, Instant::now());
        let (done, seconds) = (work(), began.elapsed().as_secs_f64());
        Ok((done, Usage { seconds, cpu_seconds: self.cpu_seconds()? - cpu, bytes: loopback_bytes()? - bytes }))
    }

    /// The most memory that any node has held at once, in bytes.
    pub fn most_memory(&self) -> anyhow::Result<u64> {
        let peak = |pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
            field(status.split_once("VmHWM:").map(|parts| parts.1), 0).map(|kilobytes| kilobytes << 10)
        };
        self.pids.iter().try_fold(0, |most, pid| Ok(peak(pid)?.max(most)))
    }

    fn cpu_seconds(&self) -> anyhow::Result<f64> {
        let ticks = |pid| {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).context("a node has died")?;
            let after_name = stat.rsplit_once(')').map(|parts| parts.1);
            Ok(field(after_name, 11)? + field(after_name, 12)?)
        };
        let ticks = self.pids.iter().map(ticks).sum::<anyhow::Result<u64>>()?;
        Ok(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        _ = self.janitor.wait();
    }
}

fn loopback_bytes() -> anyhow::Result<u64> {
    field(fs::read_to_string("/proc/net/dev")?.split_once(" lo:").map(|parts| parts.1), 0)
}

fn field(text: Option<&str>, index: usize) -> anyhow::Result<u64> {
    text.and_then(|text| text.split_whitespace().nth(index)?.parse().ok()).context("the benchmark needs Linux's /proc")
}
