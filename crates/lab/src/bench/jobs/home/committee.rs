//! One committee with a host for each seat. It is driven only through commands, so the program may be of any release.

use std::ffi::OsString;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ledgerline_ledger::Partition;
use ledgerline_query::Schema;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::carrier::address;
use super::hosts::Hosts;
use super::meter::{Cost, Meter};
use crate::bench::jobs::network::{Network, lines};

/// How long a repair or a handoff may take.
const PATIENCE: Duration = Duration::from_hours(6);
const POLL: Duration = Duration::from_millis(500);

pub struct Committee<'a> {
    pub network: Network,
    hosts: &'a Hosts,
    /// Whether new nodes stay out of the council.
    pub is_council_apart: bool,
}

/// A repair or a handoff.
#[derive(serde::Serialize)]
pub struct Move {
    pub until_draw: Cost,
    /// From then until every seat holds everything, and the old committee is released.
    pub transfer: Cost,
}

impl<'a> Committee<'a> {
    /// Founds a network with a node on each host, in committees of so many `seats`. `charter` has further options of `trial write`.
    pub fn up(
        hosts: &'a Hosts,
        seats: usize,
        network: Network,
        schema: &Schema,
        (epoch, charter): (Duration, &[String]),
    ) -> anyhow::Result<Self> {
        let members = hosts.members();
        let addresses = Vec::from_iter((0..members).map(|host| format!("{}:7400", address(host)))).join(",");
        let write = format!("trial write --hosts {addresses} --edition 1s --epoch {}s", epoch.as_secs());
        network.found(&[&[write], charter].concat().join(" "), members, seats, schema)?;
        let committee = Self::start(hosts, network)?;
        committee.network.run([OsString::from("trial"), "open".into(), committee.network.file("network").into()])?;
        committee.until_whole()?;
        Ok(committee)
    }

    /// Starts the nodes of a network that has been founded.
    pub fn start(hosts: &'a Hosts, network: Network) -> anyhow::Result<Self> {
        let committee = Self { network, hosts, is_council_apart: false };
        committee.on_each(|host| committee.local(host, "start", &[]))?;
        Ok(committee)
    }

    /// Watches the nodes that are running now.
    pub fn meter(&self) -> anyhow::Result<Meter<'a>> {
        let pids = |nodes: Vec<Value>| {
            nodes.iter().filter(|node| node["running"] == true).filter_map(|node| node["pid"].as_u64()).collect()
        };
        let pids = self.on_each(|host| self.local(host, "nodes", &[]).map(pids))?;
        Ok(Meter { links: &self.hosts.carrier.links, pids })
    }

    /// How many members must go for a repair. A large committee does without the first.
    pub fn vacancies_for_a_repair(&self) -> usize {
        1 + Partition::spare_seats(self.hosts.members())
    }

    /// Starts a new node on each of so many last hosts, and waits for quiet. Returns those hosts' members.
    pub fn add_spares(&self, count: usize, pause: Duration) -> anyhow::Result<Vec<Value>> {
        let add = |host| self.member(host).and_then(|member| self.add(host).map(|()| member));
        let members = (0..self.hosts.members()).rev().take(count).map(add).collect();
        self.meter()?.until_quiet(pause);
        members
    }

    /// Kills members for good, with a `gap` between them. The spare nodes take their seats.
    pub fn repair(&self, victims: &[Value], gap: Duration) -> anyhow::Result<Move> {
        let in_turn = |(number, victim): (usize, _)| {
            std::thread::sleep(if number == 0 { Duration::ZERO } else { gap });
            kill(victim)
        };
        self.watch_move(Duration::ZERO, victims, || victims.iter().enumerate().try_for_each(in_turn))
    }

    /// Does something, kills a host's member `after` a while, and in the end brings that member back.
    pub fn losing<T: Send>(
        &self,
        host: usize,
        after: Duration,
        work: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        let victim = self.member(host)?;
        let done = std::thread::scope(|scope| {
            let working = scope.spawn(work);
            std::thread::sleep(after);
            kill(&victim).and(working.join().expect("a job's command does not panic"))
        })?;
        self.local(host, "start", &[&victim["index"].to_string()])?;
        self.until_whole().and(Ok(done))
    }

    /// Has the members of the first t hosts stall. They are then nodes of this program's release.
    pub fn stall(&self) -> anyhow::Result<()> {
        for host in 0..self.hosts.members() / 3 {
            let mut lab = self.hosts.command(host, &std::env::current_exe()?);
            lab.arg("corrupt").arg(self.folder(host)).args([&self.member(host)?["index"].to_string(), "staller"]);
            let output = lab.output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        }
        Ok(())
    }

    /// Waits until every seat holds everything, and returns the partition.
    pub fn until_whole(&self) -> anyhow::Result<Value> {
        self.until(|partition| Ok(is_whole(partition)))
    }

    /// Has every member leave, for a new node on its host. So each link serves an old seat and a new one, as at an epoch.
    pub fn replace_all(&self, pause: Duration) -> anyhow::Result<Move> {
        self.replace(0..self.hosts.members(), pause)
    }

    /// The same for the members of some hosts.
    pub fn replace(&self, hosts: Range<usize>, pause: Duration) -> anyhow::Result<Move> {
        let leavers = on(hosts.clone(), |host| self.member(host))?;
        on(hosts.clone(), |host| self.add(host))?;
        let timeout = format!("--timeout={}s", PATIENCE.as_secs());
        let index = |host: usize| leavers[host - hosts.start]["index"].to_string();
        let leave = |host| self.local(host, "leave", &[&index(host), "--shares-only", &timeout]);
        self.watch_move(pause, &leavers, || on(hosts.clone(), leave).map(drop))
    }

    /// Waits for the epoch to end.
    pub fn next_epoch(&self) -> anyhow::Result<Move> {
        self.watch_move(Duration::ZERO, &[], || Ok(()))
    }

    pub fn status(&self) -> anyhow::Result<Value> {
        self.network.run(["status"])?.pop().context("there is no status")
    }

    /// What `status` says of the partition.
    pub fn partition(&self) -> anyhow::Result<Value> {
        Ok(self.status()?["partitions"][0].clone())
    }

    /// Watches until a later committee is whole, and has none of the nodes that are `going`.
    fn watch_move(
        &self,
        pause: Duration,
        going: &[Value],
        cause: impl FnOnce() -> anyhow::Result<()> + Send,
    ) -> anyhow::Result<Move> {
        let meter = self.meter()?;
        meter.until_quiet(pause);
        let before = self.until_whole()?;
        let is_later = |partition: &Value| partition["tenure"] != before["tenure"];
        std::thread::scope(|scope| {
            let began = meter.read();
            let (outcome, outcomes) = std::sync::mpsc::channel();
            scope.spawn(move || outcome.send(cause()));
            // From the last look that showed no draw, so that none of the transfer is missed.
            let mut undrawn = meter.read();
            self.until(|partition| {
                outcomes.try_recv().unwrap_or(Ok(()))?;
                if !is_later(partition) && partition["incoming"].is_null() {
                    undrawn = meter.read();
                }
                let mut members = partition["members"].as_array().into_iter().flatten();
                let have_gone = members.all(|id| going.iter().all(|node| node["id"] != *id));
                Ok(is_later(partition) && is_whole(partition) && have_gone)
            })?;
            Ok(Move { until_draw: undrawn.since(&began), transfer: meter.read().since(&undrawn) })
        })
    }

    /// Waits until what `status` says of the partition will do, and returns that.
    pub fn until(&self, mut is_done: impl FnMut(&Value) -> anyhow::Result<bool>) -> anyhow::Result<Value> {
        let began = Instant::now();
        loop {
            let partition = self.partition()?;
            if is_done(&partition)? {
                return Ok(partition);
            }
            ensure!(began.elapsed() < PATIENCE, "gave up waiting for the partition: {partition}");
            std::thread::sleep(POLL);
        }
    }

    /// The process of a host's member.
    pub fn process(&self, host: usize) -> anyhow::Result<Pid> {
        process(&self.member(host)?)
    }

    /// The size of a member's shares, with all that is derived from them. It is the least of any, since some keep old sharings too.
    pub fn seat_bytes(&self) -> anyhow::Result<u64> {
        let size = |host| {
            let data = PathBuf::from(self.member(host)?["data"].as_str().context("a node has no folder")?);
            let seats = fs::read_dir(data.join("seats"))?.flatten();
            // Files come and go as they are merged.
            let files = seats.flat_map(|seat| fs::read_dir(seat.path().join("shares"))).flatten().flatten();
            Ok(files.flat_map(|file| file.metadata()).map(|it| it.len()).sum())
        };
        self.on_each(size)?.into_iter().min().context("there is no member")
    }

    fn add(&self, host: usize) -> anyhow::Result<()> {
        self.local(host, "add", if self.is_council_apart { &["1", "--no-council"] } else { &["1"] }).map(drop)
    }

    /// A host's newest node, which has its seat.
    fn member(&self, host: usize) -> anyhow::Result<Value> {
        self.local(host, "nodes", &[])?.pop().context("a host has no node")
    }

    /// Runs `ledgerline local VERB DIR REST...` on a host.
    fn local(&self, host: usize, verb: &str, rest: &[&str]) -> anyhow::Result<Vec<Value>> {
        let mut command = self.hosts.command(host, self.network.program());
        command.args(["--json", "local", verb]).arg(self.folder(host)).args(rest);
        lines(&mut command).with_context(|| format!("`local {verb}` failed on host {host}"))
    }

    fn folder(&self, host: usize) -> PathBuf {
        self.network.file(format!("network/hosts/{host}"))
    }

    fn on_each<T: Send>(&self, work: impl Fn(usize) -> anyhow::Result<T> + Sync) -> anyhow::Result<Vec<T>> {
        on(0..self.hosts.members(), work)
    }
}

/// What the mean member sends in a transfer among so many seats, for each byte that it stores.
pub fn sent_in_a_transfer(seats: usize) -> f64 {
    let t = (seats / 3) as f64;
    (t + 1.0 + (2.0 * t + 1.0) * 2.0 * t / (t + 1.0)) / seats as f64
}

fn on<T: Send>(hosts: Range<usize>, work: impl Fn(usize) -> anyhow::Result<T> + Sync) -> anyhow::Result<Vec<T>> {
    let work = &work;
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(hosts.map(|host| scope.spawn(move || work(host))));
        threads.into_iter().map(|thread| thread.join().expect("running a command does not panic")).collect()
    })
}

fn process(node: &Value) -> anyhow::Result<Pid> {
    node["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32)).context("a member is not running")
}

fn kill(node: &Value) -> anyhow::Result<()> {
    Ok(kill_process(process(node)?, Signal::KILL)?)
}

fn is_whole(partition: &Value) -> bool {
    let count = |list: &str| partition[list].as_array().map(Vec::len);
    count("holders") == count("members") && count("outgoing") == Some(0) && partition["incoming"].is_null()
}
