//! An outsider, a driver, an analyst and a node flood a whole network at once.

use std::fs::{self, File};
use std::process::Stdio;

use serde_json::Value;

use crate::books::Books;
use crate::harness::{Cooperative, eventually};
use crate::trips::UNGUARDED;

/// Well under what the quotas add up to, and far under what the flood sends.
const MOST_MEMORY: u64 = 1 << 30;

#[test]
fn honest_work_goes_on_in_a_flood_and_nothing_gets_in() {
    let (network, mut books) = (Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}")), Books::default());
    books.load(&network, 200);
    let (mut flood, log) = (network.lab("flood"), network.dir().join("flood.log"));
    flood.arg("--json").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(File::create(&log).unwrap());
    let (mut flood, said) = (flood.spawn().unwrap(), || fs::read_to_string(&log).unwrap());
    // On a busy machine the honest work could else be over before the flood had risen.
    eventually("the flood meets a quota", || {
        assert_eq!(flood.try_wait().unwrap(), None, "{}", said());
        said().lines().filter_map(|line| line.strip_prefix("long polls: ")).any(|outcome| outcome != "answered")
    });
    for _ in 0..3 {
        std::thread::sleep(std::time::Duration::from_secs(2));
        books.load(&network, 200);
        books.check(&network);
    }

    let output = flood.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", said());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["most_memory"].as_u64().unwrap() < MOST_MEMORY, "{report:#}");
    let polls = report["assaults"]["long polls"].as_object().unwrap();
    assert!(polls.keys().any(|outcome| outcome != "answered"), "the flood met no quota: {report:#}");
    assert_eq!(network.running(), [0, 1, 2, 3]);
    assert_eq!(network.run(&["verdicts"]).ok().len(), 0);
}
