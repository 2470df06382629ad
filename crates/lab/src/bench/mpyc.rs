//! The yardstick: MPyC, installed from PyPI into a virtualenv and run as one process for each party.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use ledgerline_sharing::Fp;

use super::work::COMMITTEE;
use super::work::{COLUMNS, Cost, Work};

const PACKAGES: [&str; 4] = ["mpyc==0.11", "numpy==2.4.6", "gmpy2==2.3.2", "uvloop==0.24.0"];
const NEEDS: &str = "MPyC needs Python 3.11 or later as `python3`, with its venv module (Debian: apt install \
                     python3-venv), and once a way to PyPI. To do without it, pass --without-mpyc";

/// An installation.
pub(super) struct Mpyc {
    python: PathBuf,
}

/// Running parties, which hold their inputs. They end when dropped.
pub(super) struct Parties(Vec<Party>);

struct Party {
    process: Child,
    orders: ChildStdin,
    replies: BufReader<ChildStdout>,
}

impl Mpyc {
    /// Installs the pinned packages in `folder`, unless they are there.
    pub fn install(folder: Option<&Path>) -> anyhow::Result<Self> {
        let folder = folder.map_or(std::env::current_exe()?.with_file_name("mpyc"), Path::to_owned);
        let (python, receipt) = (folder.join("bin/python"), folder.join("installed.txt"));
        if !python.exists() || std::fs::read_to_string(&receipt).ok() != Some(PACKAGES.join("\n")) {
            eprintln!("installing {} in {}", PACKAGES.join(", "), folder.display());
            succeed(Command::new("python3").args(["-m", "venv"]).arg(&folder)).context(NEEDS)?;
            let install = ["-m", "pip", "install", "--quiet", "--disable-pip-version-check", "--only-binary=:all:"];
            succeed(Command::new(&python).args(install).args(PACKAGES)).context(NEEDS)?;
            std::fs::write(receipt, PACKAGES.join("\n"))?;
        }
        Ok(Self { python })
    }

    /// Starts the parties for `units` products, or rows of cross-products, and tells them each other's ports.
    pub fn start(&self, work: Work, units: usize) -> anyhow::Result<Parties> {
        let order = serde_json::json!({"work": work, "units": units, "columns": COLUMNS, "modulus": Fp::MODULUS});
        let mut parties = Parties((0..COMMITTEE).map(|index| self.spawn(index)).collect::<Result<_, _>>()?);
        let ports = parties.ask(&order.to_string())?;
        parties.ask(&ports.join(" "))?;
        Ok(parties)
    }

    fn spawn(&self, index: usize) -> anyhow::Result<Party> {
        let mut process = Command::new(&self.python)
            .args(["-c", include_str!("mpyc_party.py"), "--no-prss", "--no-log"])
            .args([format!("-M{COMMITTEE}"), format!("-T{}", COMMITTEE / 3), format!("-I{index}")])
            // Idle BLAS threads spin, which would count against MPyC.
            .env("OPENBLAS_NUM_THREADS", "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (orders, replies) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        Ok(Party { process, orders, replies: BufReader::new(replies) })
    }
}

impl Parties {
    /// Has the work done once, and its answer checked.
    pub fn run(&mut self) -> anyhow::Result<Cost> {
        let mut total = Cost::default();
        for reply in self.ask("run")? {
            let (nanoseconds, bytes): (u64, u64) = serde_json::from_str(&reply)?;
            total = Cost { cpu: total.cpu + Duration::from_nanos(nanoseconds), bytes: total.bytes + bytes };
        }
        // Only now, so that no party pays for another's opening while its own clock runs.
        ensure!(self.ask("check")?.iter().all(|reply| reply == "true"), "MPyC gave a wrong answer");
        Ok(total)
    }

    /// Gives every party a line, and takes one from each.
    fn ask(&mut self, order: &str) -> anyhow::Result<Vec<String>> {
        self.0.iter_mut().try_for_each(|party| writeln!(party.orders, "{order}"))?;
        let reply = |party: &mut Party| Ok((&mut party.replies).lines().next().context("an MPyC party has died")??);
        self.0.iter_mut().map(reply).collect()
    }
}

impl Drop for Party {
    fn drop(&mut self) {
        // These fail only if it is gone already.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn succeed(command: &mut Command) -> anyhow::Result<()> {
    let status = command.stdout(std::io::stderr()).status().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} failed");
    Ok(())
}
