//! An outsider, a driver, an analyst and a node flood a whole network at once.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::books::Books;
use crate::harness::Cooperative;
use crate::trips::UNGUARDED;

/// Well under what the quotas add up to, and far under what the flood sends.
const MOST_MEMORY: u64 = 1 << 30;

#[test]
fn honest_work_goes_on_in_a_flood_and_nothing_gets_in() {
    let (network, mut books) = (Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}")), Books::default());
    books.load(&network, 200);
    let mut flood = network.lab("flood");
    let mut flood =
        flood.arg("--json").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(flood.stderr.take().unwrap()).lines();
    assert_eq!(said.next().unwrap().unwrap(), "the flood has begun");
    for _ in 0..3 {
        std::thread::sleep(std::time::Duration::from_secs(2));
        books.load(&network, 200);
        books.check(&network);
    }

    let output = flood.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success() && report["most_memory"].as_u64().unwrap() < MOST_MEMORY, "{report:#}");
    let polls = report["assaults"]["long polls"].as_object().unwrap();
    assert!(polls.keys().any(|outcome| outcome != "answered"), "the flood met no quota: {report:#}");
    assert_eq!(network.running(), [0, 1, 2, 3]);
    assert_eq!(network.run(&["verdicts"]).ok().len(), 0);
}
