//! Jobs that wait for the test. No test may count on a job being slow.

use std::fs;
use std::path::PathBuf;

use ledgerline_cli::local;
use tokio::runtime::Runtime;

use crate::harness::{Cooperative, in_time, lab_program};
use crate::trips::{Row, UNGUARDED};

/// Until it is released, every job sums one round and does not open it. A count has only round 0.
pub struct Hold(Vec<PathBuf>);

impl Hold {
    /// Restarts every node with the lab's program, in which it is as honest as before. One that `local start` brings back holds nothing.
    pub fn at(round: u32, network: &Cooperative) -> Self {
        let nodes = local::folders(network.dir()).unwrap();
        let hold = Self(nodes.iter().map(|node| node.path().join("lab-held-round")).collect());
        hold.move_to(round);
        Runtime::new().unwrap().block_on(async {
            local::stop(&nodes).await;
            in_time("the nodes are back", local::restart(&lab_program(), &network.home(), &[])).await.unwrap();
        });
        hold
    }

    pub fn move_to(&self, round: u32) {
        self.0.iter().for_each(|file| fs::write(file, round.to_string()).unwrap());
    }

    /// No round then sums a chunk from this one on.
    pub fn stop_at_chunk(&self, chunk: u32) {
        self.0.iter().for_each(|file| fs::write(file.with_file_name("lab-held-chunk"), chunk.to_string()).unwrap());
    }

    pub fn release(&self) {
        self.stop_at_chunk(u32::MAX);
        self.move_to(u32::MAX);
    }
}

/// A network with some trips, whose jobs are held at a round.
pub fn held(round: u32, options: &str, rows: u64) -> (Cooperative, Vec<Row>, Hold) {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 {options}"));
    let (hold, rows) = (Hold::at(round, &network), network.synthesize(rows, 1));
    network.load(&rows).ok();
    (network, rows, hold)
}
