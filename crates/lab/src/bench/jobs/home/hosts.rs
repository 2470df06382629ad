//! A network namespace for each member, whose only way out is its link. The clients' host is this process's own.

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, ensure};

use super::carrier::{Carrier, SUBNET, address, device_name};
use super::links::Link;
use crate::counters::allowed_cores;

const ISOLATED: &str = "LEDGERLINE_BENCH_ISOLATED";

/// Runs this command again as the first process of new network and PID namespaces, and returns only there.
///
/// That process ends when its input closes, which it does however this one ends. The kernel then kills all that it
/// started, and their namespaces go with them. A shell outside deletes the files.
pub fn isolate() -> anyhow::Result<()> {
    if std::process::id() == 1 && std::env::var_os(ISOLATED).is_some() {
        std::thread::spawn(|| {
            _ = std::io::stdin().read_to_end(&mut Vec::new());
            std::process::exit(1)
        });
        return Ok(());
    }
    ensure!(rustix::process::geteuid().is_root(), "home links need root, to make network namespaces");
    let script = r#"trap '' HUP INT TERM; folder=$(mktemp -dt ledgerline-bench-XXXXXX) || exit
        TMPDIR=$folder unshare --net --pid --mount-proc --kill-child "$0" "$@"; code=$?; rm -rf "$folder"; exit $code"#;
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    let mut shell = shell.env(ISOLATED, "1").stdin(Stdio::piped()).process_group(0).spawn()?;
    let _held_open = shell.stdin.take();
    std::process::exit(shell.wait()?.code().unwrap_or(1))
}

pub struct Hosts {
    pub carrier: Arc<Carrier>,
    /// One for each member, if there are enough to leave some for the carrier and the clients.
    pub cores: Option<Vec<usize>>,
    /// A process that holds each member's namespace.
    holders: Vec<Child>,
}

impl Hosts {
    /// Makes them, with no caps or delays yet. Call [`isolate`] first.
    pub fn new(members: usize) -> anyhow::Result<Self> {
        let mut cores = Some(allowed_cores()?).filter(|cores| cores.len() > members + Carrier::threads(members + 1));
        if let Some(cores) = &mut cores {
            let rest = Vec::from_iter(cores.drain(members..).map(|core| core.to_string())).join(",");
            succeed(Command::new("taskset").args(["-apc", &rest, &std::process::id().to_string()]))?;
        }
        let holders = (0..members).map(|_| hold_namespace()).collect::<anyhow::Result<_>>()?;
        let hosts = Self { carrier: Carrier::start(members + 1)?, cores, holders };
        (0..=members).try_for_each(|host| hosts.connect(host))?;
        Ok(hosts)
    }

    /// How many there are. The clients' host has the next number.
    pub fn members(&self) -> usize {
        self.holders.len()
    }

    /// Gives the first member one link and the others another. The clients get the delay, and no cap.
    pub fn set_links(&self, first: Link, others: Link) {
        let links = &self.carrier.links;
        links.set(0, first);
        (1..self.members()).for_each(|host| links.set(host, others));
        links.set(self.members(), Link { bytes_a_second: None, ..others });
    }

    /// A command that runs on a host, and on its core.
    pub fn command(&self, host: usize, program: &Path) -> Command {
        let Some(holder) = self.holders.get(host) else { return Command::new(program) };
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/proc/{}/ns/net", holder.id()));
        if let Some(cores) = &self.cores {
            command.args(["taskset", "-c", &cores[host].to_string()]);
        }
        command.arg(program);
        command
    }

    fn connect(&self, host: usize) -> anyhow::Result<()> {
        let ip = |host, line: &str| succeed(self.command(host, "ip".as_ref()).args(line.split(' ')));
        let device = device_name(host);
        if let Some(holder) = self.holders.get(host) {
            ip(self.members(), &format!("link set {device} netns {}", holder.id()))?;
        }
        ip(host, "link set lo up")?;
        ip(host, &format!("address add {}/32 dev {device}", address(host)))?;
        ip(host, &format!("link set {device} up txqueuelen 10000"))?;
        ip(host, &format!("route add {SUBNET} dev {device} congctl cubic"))
    }
}

fn hold_namespace() -> anyhow::Result<Child> {
    let mut holder = Command::new("unshare");
    let mut holder = holder.args(["--net", "sh", "-c", "echo; exec sleep infinity"]).stdout(Stdio::piped()).spawn()?;
    holder.stdout.take().expect("it is piped").read_exact(&mut [0]).context("cannot make a network namespace")?;
    Ok(holder)
}

fn succeed(command: &mut Command) -> anyhow::Result<()> {
    let output =
        command.output().with_context(|| format!("cannot run {command:?}; install iproute2 and util-linux"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
