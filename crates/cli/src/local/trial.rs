//! `ledgerline trial`: a test network on several machines. One person holds all its keys, so it is for made-up trips only.
//!
//! Each machine gets the folder of a local network that has only that machine's nodes. So `ledgerline local` starts, adds
//! and stops nodes there, and `--network` works from any of them.

use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use clap::Subcommand;
use ledgerline_node::Folder;

use super::{PATIENCE, Site, folder, found};
use crate::{Blueprint, Failure, Home, Options};

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Write DIR/hosts/0, 1, ... Copy each to its machine, and run `ledgerline local start` on it there
    Write {
        dir: PathBuf,
        /// The machines, as HOST:PORT. Their nodes take the ports from there upwards
        #[arg(long, required = true, value_delimiter = ',', value_parser = resolve)]
        hosts: Vec<SocketAddr>,
        #[command(flatten)]
        plan: Box<Blueprint>,
    },
    /// Wait until all the nodes have started and committees are drawn, and let the folder's analyst in
    Open { dir: PathBuf },
}

fn resolve(host: &str) -> std::io::Result<SocketAddr> {
    host.to_socket_addrs()?.next().ok_or_else(|| std::io::ErrorKind::NotFound.into())
}

impl Command {
    pub(crate) async fn run(self, options: &Options) -> anyhow::Result<()> {
        match self {
            Self::Write { dir, hosts, plan } => {
                let written = write(std::path::absolute(&dir)?, &hosts, &plan);
                options.within(PATIENCE, "the council made no key", written).await??;
                options.output().say(format!("Wrote a folder for each machine in {}.", dir.join("hosts").display()));
            }
            Self::Open { dir } => {
                let (home, awaited) = (Home::open(&dir)?, "no committees are drawn; have all the nodes started?");
                let (_, drawn) = options.within(PATIENCE, awaited, found::open(&home)).await??;
                found::report(&home, &drawn, options.output());
                options.output().say(format!("Ready. Try: ledgerline --network {} status", dir.display()));
            }
        }
        Ok(())
    }
}

/// The machines take the nodes in turn, which spreads the council too.
async fn write(dir: PathBuf, hosts: &[SocketAddr], plan: &Blueprint) -> anyhow::Result<()> {
    plan.check(&dir)?;
    let sites: Vec<_> = hosts.iter().map(|&host| Site::public(host)).collect();
    if !sites.iter().all(|site| site.has_room((plan.nodes as usize).div_ceil(hosts.len()))) {
        return Err(Failure::BadInput("a machine's ports would run past 65535; start them lower".into()).into());
    }
    let machine = |host: usize| dir.join("hosts").join(host.to_string());
    let place = |index: usize| (index % hosts.len(), index / hosts.len());
    let places = (0..plan.nodes as usize).map(place);
    let nodes: Vec<(Folder, _)> =
        places.map(|(host, at)| (folder(&machine(host), at), plan.config(sites[host], at))).collect();
    let home = found::write(&std::env::current_exe()?, &dir, plan, &nodes).await?;
    (0..hosts.len()).try_for_each(|host| copy_home(&home, &machine(host)))
}

fn copy_home(home: &Home, to: &Path) -> anyhow::Result<()> {
    crate::home::create_keys_folder(to)?;
    for key in fs::read_dir(home.path().join("keys"))? {
        let key = key?;
        fs::copy(key.path(), to.join("keys").join(key.file_name()))?;
    }
    Ok(fs::copy(home.path().join("charter"), to.join("charter")).map(drop)?)
}
