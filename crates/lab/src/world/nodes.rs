//! Founding a simulated network, and starting and stopping its nodes. A node's machine has the node's number.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::lock;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_council::Notary;
use ledgerline_ledger::{Charter, CouncilSeat, Network, Parameters, Role, Signed, Vouch};
use ledgerline_node::{Config, Folder, NodeError, Tap, Untapped};
use ledgerline_query::Schema;
use ledgerline_sharing::Seed;

use super::council::Council;
use super::disk::{Disk, Image};
use super::drawn::CITIES;
use super::links::{self, Line};
use super::system::now;
use super::tap::{Sightings, Watcher};
use super::{Scenario, kernel};
use crate::corrupt::{Kind, Orders, Rogue};
use crate::misleading::Slighter;

/// How often Linux writes out what nobody has synced.
const WRITE_BACK: Duration = Duration::from_secs(30);

/// The keys of the cooperative.
pub struct Founders {
    pub groups: Vec<SigningKey>,
    pub enrolment: SigningKey,
}

pub struct Nodes {
    pub network: Arc<Network>,
    pub founders: Founders,
    pub council: Arc<Council>,
    pub sightings: Arc<Mutex<Sightings>>,
    pub all: Vec<Volunteer>,
    /// Noting every sync is slow, and of no use unless the power may fail.
    loses_power: bool,
    slighters: Vec<PublicKey>,
}

pub struct Volunteer {
    pub id: PublicKey,
    pub key: SigningKey,
    pub lies: Option<Kind>,
    /// Whether it has lied for the last time.
    is_mended: bool,
    /// The tap on its present process, if it lies.
    pub rogue: Option<Arc<Rogue>>,
    pub path: PathBuf,
    /// Its folder, while it is not running.
    at_rest: Option<Image>,
    backup: Image,
}

impl Nodes {
    /// Makes the charter, and a folder under `root` for each node. The first nodes are the council.
    pub fn found(scenario: &Scenario, root: &Path) -> anyhow::Result<Self> {
        let key = || SigningKey::new(&Seed::fresh());
        let founders = Founders { groups: (0..scenario.committee).map(|_| key()).collect(), enrolment: key() };
        let folders = Vec::from_iter((0..scenario.lines.len()).map(|index| Folder::new(root.join(index.to_string()))));
        let ids: Vec<_> = folders.iter().map(Folder::create).collect::<Result<_, _>>()?;
        let notary = Notary::fresh();
        let network = Arc::new(Network::new(charter(scenario, &founders, &ids, &notary)?)?);

        let slighters = scenario.slighters.iter().map(|&index| ids[index]).collect();
        let mut all = Vec::new();
        for (index, (folder, id)) in folders.into_iter().zip(ids).enumerate() {
            let (round_trip, mbit_s) = scenario.lines[index];
            let machine = kernel::with(|kernel| kernel.add(Line::new(round_trip, mbit_s)));
            folder.configure(&Config { council_ports: None, ..Config::at(links::address(machine)) })?;
            let is_sybil = index + scenario.sybils >= scenario.lines.len();
            let group = &founders.groups[if is_sybil { 0 } else { index % founders.groups.len() }];
            folder.enlist(&network, &Signed::new(&network, group, Vouch { key: id, role: Role::Node }))?;
            let (path, lies) = (folder.path().to_owned(), scenario.liars.get(&index).copied());
            all.push(Volunteer {
                id,
                key: folder.keys()?.signing.clone(),
                lies,
                is_mended: false,
                rogue: None,
                at_rest: Some(Image::of(&path)),
                backup: Image::default(),
                path,
            });
        }
        let (council, loses_power) = (Council::convene(notary, network.clone()), scenario.loses_power());
        write_back();
        Ok(Self { network, founders, council, sightings: Arc::default(), all, slighters, loses_power })
    }

    /// Starts a node, unless it is running.
    pub fn start(&mut self, index: usize) {
        let accomplices = self.all.iter().filter(|node| node.lies.is_some()).map(|node| node.id).collect();
        let node = &mut self.all[index];
        let Some(image) = node.at_rest.take() else { return };
        std::fs::remove_dir_all(&node.path).expect("the folder is there");
        image.write(&node.path);
        // Data that is wiped is deleted, for a node would wait to see whether a disk is mounted on an empty folder.
        _ = std::fs::remove_dir(node.path.join("data"));
        if self.network.is_founder(&node.id) {
            // A real engine leaves this, and by it the node knows that its snapshots must be durable.
            // It does so only after its node has made a deleted `data` again, and `log`.
            if !node.path.join("data").exists() {
                Folder::new(node.path.clone()).accept_data().expect("there is room in memory");
            }
            for folder in ["data/log", "data/council/0"] {
                std::fs::create_dir_all(node.path.join(folder)).expect("there is room in memory");
            }
        }
        let disk = self.loses_power.then(|| Disk::new(node.path.clone()));
        kernel::with(|kernel| kernel.machines[index].disk = disk);

        node.rogue = node.lies.filter(|_| !node.is_mended).map(|kind| Rogue::new(accomplices, Orders::usual(kind)));
        let inner: Arc<dyn Tap> = match node.rogue.clone() {
            Some(rogue) => rogue,
            None if self.slighters.contains(&node.id) => Slighter::new(self.slighters.clone(), true),
            None => Arc::new(Untapped),
        };
        let is_honest = node.lies.is_none() && !self.slighters.contains(&node.id);
        let (folder, sightings) = (Folder::new(node.path.clone()), self.sightings.clone());
        let tap =
            Watcher { machine: index, is_honest, inner, council: self.council.clone(), sightings: sightings.clone() };
        kernel::start(index, async move {
            let Err(error) = ledgerline_node::run_tapped(folder, Arc::new(tap)).await;
            if matches!(error, NodeError::File(_)) && kernel::with(|it| !it.machines[index].failures.is_empty()) {
                return kernel::with(|kernel| kernel.machines[index].has_exited = true);
            }
            lock(&sightings).failures.push(format!("node {index} stopped: {:#}", anyhow::Error::from(error)));
        });
    }

    /// Kills a node's process. All that it wrote stays, unless the power has failed.
    pub fn kill(&mut self, index: usize) {
        let node = &mut self.all[index];
        // Before the process is dropped, since a killed one tidies nothing.
        node.at_rest.get_or_insert_with(|| {
            kernel::with(|kernel| match (kernel.machines[index].has_power, &mut kernel.machines[index].disk) {
                (false, Some(disk)) => disk.cut_power(&mut kernel.coins).clone(),
                _ => Image::of(&node.path),
            })
        });
        kernel::kill(index);
        lock(&self.sightings).caught.remove(&index);
    }

    /// Restarts a liar, honest from now on.
    pub fn mend(&mut self, index: usize) {
        self.kill(index);
        self.all[index].is_mended = true;
        self.start(index);
    }

    /// Has every call on a node's files work again, and starts the node if it has stopped.
    pub fn end_failures(&mut self, index: usize) {
        kernel::with(|kernel| kernel.machines[index].failures.clear());
        if kernel::with(|kernel| kernel.machines[index].has_exited) {
            self.kill(index);
            self.start(index);
        }
    }

    pub fn cut_power(&mut self, index: usize) {
        kernel::with(|kernel| kernel.machines[index].has_power = false);
        self.kill(index);
    }

    /// Copies all that a node has learnt.
    pub fn back_up(&mut self, index: usize) {
        let node = &mut self.all[index];
        node.backup = node.at_rest.clone().unwrap_or_else(|| Image::of(&node.path)).entry("data").clone();
    }

    /// Kills a node, and changes a byte in about one of so many of its files of data and of epoch keys.
    pub fn rot(&mut self, index: usize, one_in: u64) {
        self.kill(index);
        let image = self.all[index].at_rest.as_mut().expect("it was just killed");
        kernel::with(|kernel| ["data", "epoch-keys"].map(|name| image.entry(name).rot(one_in, &mut kernel.coins)));
    }

    /// Kills a node, and deletes its files of some batches.
    pub fn lose_batches(&mut self, index: usize, batches: Range<u64>) {
        self.kill(index);
        let first_batch = |name: &str| name.split_once("-to-").or(name.split_once("-at-"))?.0.parse::<u64>().ok();
        let image = self.all[index].at_rest.as_mut().expect("it was just killed");
        image.delete(&|name| first_batch(name).is_some_and(|number| batches.contains(&number)));
    }

    /// Kills a node, and lets its data be changed as ordinary files.
    pub fn edit(&mut self, index: usize, edit: impl FnOnce(&Path)) {
        self.kill(index);
        let (scratch, image) =
            (tempfile::tempdir().expect("there is room for a copy"), self.all[index].at_rest.as_mut());
        let (data, copy) = (image.expect("it was just killed").entry("data"), scratch.path().join("data"));
        data.write(&copy);
        edit(&copy);
        *data = Image::of(&copy);
    }

    /// Kills a node, and leaves it only its name.
    pub fn renew(&mut self, index: usize) {
        self.kill(index);
        let image = self.all[index].at_rest.as_mut().expect("it was just killed");
        ["data", "epoch-keys"].into_iter().for_each(|name| *image.entry(name) = Image::default());
    }

    /// Kills a node, and gives it the data of its last backup, or none if it has had none.
    pub fn restore(&mut self, index: usize) {
        self.kill(index);
        let node = &mut self.all[index];
        *node.at_rest.as_mut().expect("it was just killed").entry("data") = node.backup.clone();
    }
}

fn charter(scenario: &Scenario, founders: &Founders, ids: &[PublicKey], notary: &Notary) -> anyhow::Result<Charter> {
    let names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
    let seat = |machine: usize| CouncilSeat { id: ids[machine], address: links::address(machine) };
    Ok(Charter {
        schema: Schema::new(names(&CITIES), names(&["bolt", "uber"]))?.with_costs(vec![scenario.cost])?,
        parameters: Parameters {
            committee_size: scenario.committee as u32,
            epoch_ms: scenario.epoch.as_millis() as u64,
            grace_ms: (scenario.epoch / 3).min(Duration::from_secs(20)).as_millis() as u64,
            min_drivers: scenario.min_drivers,
            version_gap: 0,
            edition_ms: 0,
            // Nobody here approves questions, and the filtered median is not a standard one.
            reviewers: 0,
            founding_nodes: scenario.founding_nodes as u32,
            partition_rows: scenario.partition_rows,
            options: Default::default(),
        },
        groups: founders.groups.iter().map(SigningKey::public).collect(),
        enrolment: founders.enrolment.public(),
        council: (0..scenario.council).map(seat).collect(),
        council_key: notary.group_key().0,
    })
}

fn write_back() {
    kernel::with(|kernel| {
        let powered = kernel.machines.iter_mut().filter(|machine| machine.has_power);
        powered.filter_map(|machine| machine.disk.as_mut()).for_each(Disk::write_back);
        kernel.at(now() + WRITE_BACK, write_back);
    });
}
