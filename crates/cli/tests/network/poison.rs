//! No job ends a node for good, or keeps its analyst's client from doing anything else.

use std::fs;
use std::process::Stdio;

use ledgerline_client::Scope;
use ledgerline_ledger::JobId;
use ledgerline_query::{Answer, Question, StandardErrors, budget};
use ledgerline_sharing::Digest;
use tokio::runtime::Runtime;

use crate::exclusions::{load, trips};
use crate::handoffs::apart_from_the_council;
use crate::harness::{eventually, in_time};
use crate::jobs::loaded;
use crate::log::connect;

const COUNT: &str = "SELECT count(*) FROM trips";

#[test]
fn a_panic_in_a_job_ends_the_nodes_part_in_it_and_not_the_node() {
    let (network, rows) = loaded("--nodes 4", 300);
    network.corrupt(3, "shirker --panicking");
    let count = || assert_eq!(network.run(&["query", COUNT]).ok().pop().unwrap()["rows"][0][0], rows.len());
    // The others may be done before it comes to vote.
    eventually("it has gone on after two panics", || {
        count();
        assert_eq!(network.running().len(), 4);
        fs::read_to_string(network.log(3)).unwrap().matches("takes no more part in it").count() >= 2
    });
}

#[test]
fn a_panic_in_the_making_of_a_derived_batch_costs_the_node_that_batch_once_and_no_other() {
    let (network, _) = loaded("--nodes 4 --partition-rows 511", 8);
    network.run(&["query", "SELECT count(*) FILTER (WHERE tip_cents > 0) FROM trips"]).ok();
    network.corrupt(3, "dawdler --delay 0s --panicking");
    let has_columns = || {
        assert_eq!(network.running().len(), 4);
        let partition = &network.status()["partitions"][0];
        partition["derived"]["tipped"] == partition["batches"]
    };
    let given_up = || {
        let log = fs::read_to_string(network.log(3)).unwrap();
        let lines = log.lines().filter(|line| line.contains("cannot make this derived batch"));
        Vec::from_iter(lines.map(|line| line.split_once("batch").unwrap().1.to_owned()))
    };
    // Each upload is a row group. The node panics only at those whose sealing it has coordinated, which is one in four.
    for seed in (2..200).take_while(|_| given_up().len() < 2) {
        load(&network, &trips(&network, seed, &format!("driver-{seed}")));
        eventually("the others have made its columns", has_columns);
    }
    assert!(matches!(&given_up()[..], [first, second] if first != second), "{:?}", given_up());
}

#[test]
fn a_node_that_keeps_dying_in_one_job_stays_out_of_it_for_a_while() {
    let (network, books) = apart_from_the_council(4..8, 300);
    // With two members the job can neither end nor be given up.
    network.kill(&[4, 5]);
    // Nor is the command told of its admission, which a decree could still drop.
    let job = Runtime::new().unwrap().block_on(async {
        let (client, analyst) = (connect(&network).await, network.home().key("analyst").unwrap());
        let asking = client.ask(&analyst, Question::Sql(COUNT.into()), Scope::default());
        in_time("the log has the job", asking).await.unwrap().to_string()
    });
    let has_noted = || fs::read(network.data(6).join("jobs")).ok().filter(|noted| noted.len() > 4);
    let mut noted = None;
    for _ in 0..2 {
        eventually("it has noted the job anew", || has_noted() != noted);
        noted = has_noted();
        assert!(!fs::read_to_string(network.log(6)).unwrap().contains("stays out"));
        network.kill(&[6]);
        network.local("start", "6").ok();
    }
    eventually("it stays out", || fs::read_to_string(network.log(6)).unwrap().contains("stays out"));
    // The log takes the cancellation at once, but the command says that it is done only when a committee has it.
    let mut cancelling =
        network.command().args(["cancel", &job, "--timeout", "600s"]).stdout(Stdio::null()).spawn().unwrap();
    eventually("the job is cancelled", || network.run(&["jobs"]).ok()[0]["state"] == "cancelled");
    network.restart();
    assert!(cancelling.wait().unwrap().success());
    books.check(&network);
}

/// A fit can take a minute to solve. Meanwhile its caller's timers must run, and Python's check for Ctrl-C.
#[tokio::test]
async fn a_fit_is_not_solved_on_the_task_that_waits_for_it() {
    let (network, _) = loaded("--nodes 4", 300);
    let formula = "tip_cents ~ distance_m";
    let job = network.run(&["regress", formula]).ok()[0]["job"].as_str().unwrap().to_owned();
    let (client, job) = (connect(&network).await, JobId(Digest(hex::FromHex::from_hex(job).unwrap())));
    let question = Question::Regression { formula: formula.into(), filter: None, errors: StandardErrors::Classical };
    client.format(None).await;
    let steps = budget::taken();
    assert!(matches!(in_time("it is answered", client.answer(job, &question, drop)).await, Ok(Answer::Fit(_))));
    assert_eq!(budget::taken(), steps);
}
