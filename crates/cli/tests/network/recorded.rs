//! The networks that earlier releases wrote, and what their clients were told. See `fixtures/README.md`.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use ledgerline_cli::local::folders;
use ledgerline_client::{Replica, files};
use ledgerline_ledger::{Rules, Snapshot};
use ledgerline_messages::wire::Update;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::harness::{Cooperative, eventually};
use crate::trips::Row;

#[derive(Deserialize)]
pub struct Told {
    pub loads: Vec<Load>,
    pub answers: Vec<Answer>,
    /// The jobs that were cut short, each with the version and rows that it must come to.
    pub running: Vec<Value>,
    pub verdicts: Vec<Value>,
    /// A study that had just been admitted.
    pub begun: Option<String>,
    /// A standing study's `job`, and its `runs` so far.
    pub series: Option<Value>,
}

#[derive(Deserialize)]
pub struct Load {
    pub file: String,
    pub receipts: Vec<Value>,
}

#[derive(Deserialize)]
pub struct Answer {
    pub question: Vec<String>,
    /// Whether the question must get this very answer when it is asked again.
    pub again: bool,
    pub exhibit: String,
    /// The last lines of `result` and `verify`.
    pub result: Value,
    pub verified: Value,
}

pub struct Recorded {
    pub network: Cooperative,
    pub told: Told,
    /// It is dropped after the network.
    _reservation: Option<TcpListener>,
}

impl Recorded {
    /// A copy of one of the first release's, with no node running.
    pub fn unpack(name: &str) -> Self {
        Self::unpack_under(Rules::FIRST, name)
    }

    pub fn unpack_under(rules: Rules, name: &str) -> Self {
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../fixtures/rules-{rules}/{name}.tar.xz"));
        let network = Cooperative::empty();
        assert!(Command::new("tar").arg("-xmf").arg(archive).current_dir(network.dir()).status().unwrap().success());
        let told = serde_json::from_slice(&std::fs::read(network.dir().join("recorded/record.json")).unwrap()).unwrap();
        Self { network, told, _reservation: None }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.network.dir().join("recorded").join(name)
    }

    /// The trips of a file, read without the reader that `load` uses.
    pub fn trips(&self, load: &Load) -> Vec<Row> {
        let text = std::fs::read_to_string(self.path(&load.file)).unwrap();
        let (header, lines) = text.split_once('\n').unwrap();
        let value = |cell: &str| cell.parse::<u64>().map_or(json!(Some(cell).filter(|it| !it.is_empty())), Value::from);
        let row = |line: &str| {
            let (driver, cells) = line.split_once(',').unwrap();
            let fields = header.split(',').skip(1).zip(cells.split(',').map(value));
            (driver.to_owned(), serde_json::from_value(Value::from_iter(fields)).unwrap())
        };
        lines.lines().map(row).collect()
    }

    /// Waits for the network's addresses. They are signed, so all copies on a machine have the same, and take turns by the port below.
    pub fn reserved(self) -> Self {
        let configs = Vec::from_iter(folders(self.network.dir()).unwrap().iter().map(|it| it.config().unwrap()));
        let below = SocketAddr::new(
            configs[0].address.resolve().unwrap().ip(),
            configs[0].address.resolve().unwrap().port() - 1,
        );
        let reservation = loop {
            match TcpListener::bind(below) {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                    std::thread::sleep(std::time::Duration::from_millis(100))
                }
                bound => break bound.unwrap(),
            }
        };
        // A node has four ports, and those that a test adds have the ones that follow.
        let is_free = |index| TcpListener::bind((below.ip(), below.port() + 1 + 4 * index as u16)).is_ok();
        eventually("the last test's nodes are gone", || (0..2 * configs.len()).all(is_free));
        Self { _reservation: Some(reservation), ..self }
    }

    /// Replays the log from its first block, checks each checkpoint that the council endorsed, and returns the last state.
    pub fn replay(&self) -> Arc<Snapshot> {
        let replica = Replica::new(self.network.home().network().clone());
        let update = Update { blocks: files::read(&self.path("blocks")).unwrap(), ..Update::default() };
        let (mut reached, mut endorsed) = (Vec::new(), Vec::new());
        for certified in replica.verify_own(update).unwrap().blocks {
            let step = replica.step(&certified.block);
            reached.push(step.reached.encode().checkpoint());
            endorsed.extend(step.endorsements.iter().map(|it| it.checkpoint));
            replica.publish(step);
        }
        assert!(!endorsed.is_empty());
        endorsed.iter().for_each(|checkpoint| assert_eq!(*checkpoint, reached[checkpoint.height as usize - 1]));
        replica.current()
    }

    /// The last snapshot that a node has saved, which it does only if the council has certified its own state.
    pub fn certified_at(&self, index: usize) -> Arc<Snapshot> {
        let replica = Replica::new(self.network.home().network().clone());
        let snapshot = files::read(&self.network.data(index).join("log/snapshot")).ok();
        replica.take(Update { snapshot, ..Update::default() }).unwrap();
        replica.current()
    }

    /// What each node's folder says its format is.
    pub fn formats(&self) -> Vec<u32> {
        let read = |path: &Path| std::fs::read_to_string(path.join("format")).unwrap().trim().parse().unwrap();
        folders(self.network.dir()).unwrap().iter().map(|folder| read(folder.path())).collect()
    }
}
