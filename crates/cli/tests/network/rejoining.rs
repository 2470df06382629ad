//! A job whose name was printed can be found.

use crate::harness::{Cooperative, eventually};
use crate::jobs::loaded;

/// The name of a question that timed out while the council was stopped.
fn untaken(network: &Cooperative) -> String {
    let mut job = None;
    // It is sent only while the last block is fresh.
    eventually("a question has been sent", || {
        network.restart();
        network.status();
        network.kill(&[1, 2, 3]);
        let asked = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "5s"]);
        network.kill(&[0]);
        job = asked.lines.last().and_then(|line| line["job"].as_str().map(String::from));
        job.is_some()
    });
    network.restart();
    job.unwrap()
}

#[test]
fn a_question_that_a_stopped_council_never_took_is_answered_under_its_name() {
    let (network, rows) = loaded("--nodes 4 --grace 10m", 200);
    let rejoined = network.run(&["result", &untaken(&network), "--timeout", "180s"]).ok();
    assert_eq!(rejoined.last().unwrap()["rows"][0][0], rows.len());
}

#[test]
fn such_a_question_is_no_bad_input_to_cancel_and_keeps_the_fate_that_it_then_gets() {
    let (network, _) = loaded("--nodes 4 --grace 10m", 200);
    let job = untaken(&network);
    let (cancelled, result) = (network.run(&["cancel", &job, "--timeout", "180s"]), network.run(&["result", &job]));
    // It may be answered before the cancellation is in.
    assert!(matches!((cancelled.code, result.code), (Some(0), Some(3)) | (Some(3), Some(0))), "{}", cancelled.stderr);
    network.run(&["cancel", &"0".repeat(64)]).fails(2, "the log has no job");
}

mod open_bugs {
    use super::*;

    /// P51. No node has the request, and only the folder that asked keeps it.
    #[test]
    #[should_panic(expected = "a name that was printed is bad input")]
    fn such_a_question_is_known_without_the_file_that_its_folder_keeps() {
        let (network, _) = loaded("--nodes 4 --grace 10m", 200);
        let job = untaken(&network);
        std::fs::remove_file(network.home().path().join(format!("{job}.request"))).unwrap();
        let rejoined = network.run(&["result", &job, "--timeout", "180s"]);
        assert!(!rejoined.stderr.contains("the folder that asked it"), "a name that was printed is bad input");
    }
}
