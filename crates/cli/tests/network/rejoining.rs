//! A job whose name was printed can be found.

use std::time::Duration;

use ledgerline_client::{now_ms, weigh};
use ledgerline_ledger::{JobRequest, Signed};
use ledgerline_query::Question;

use crate::books::Books;
use crate::harness::{Cooperative, eventually, in_time};
use crate::jobs::loaded;
use crate::log::connect;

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

/// A client that was away does just this: it settles the same entries again, against a much later state.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_and_its_cancellation_still_count_once_the_state_has_forgotten_their_job() {
    let (network, mut books) = (Cooperative::up("--nodes 4 --committee 4 --min-drivers 1"), Books::default());
    books.load(&network, 300);
    books.check(&network);
    // One more driver is too few for a version, so that the next jobs wait and cost nothing.
    books.load(&network, 1);
    let (client, key) = (connect(&network).await, network.home().key("analyst").unwrap());
    let question = Question::Sql("SELECT count(*) FROM trips".into());
    let seen = in_time("it catches up", client.catch_up()).await.state.position();
    let weighed = weigh(client.network(), client.replica().format(None), &question).unwrap();
    let aged = |nonce, age_ms| {
        let (question, weight, declaration) = (question.clone(), weighed.weight, weighed.declaration);
        let made_ms = now_ms() - age_ms;
        let request =
            JobRequest { question, version: None, made_ms, seen, nonce, weight, declaration, without_lost: false };
        Signed::new(client.network(), &key, request)
    };
    let never_taken = aged(1, 3_700_000);
    // Its hour is nearly up, and may be before a slow log takes it.
    let asking = async {
        loop {
            let request = aged(0, 3_590_000);
            if let Ok(job) = client.send_request(request.clone()).await {
                return (request, job);
            }
        }
    };
    let (taken, job) = in_time("it is taken", asking).await;
    in_time("it is cancelled", client.cancel(&key, job)).await.unwrap();
    let ask_and_cancel = async || {
        let other = client.ask(&key, question.clone(), Default::default()).await.unwrap();
        client.cancel(&key, other).await.unwrap();
    };
    let forgetting = async {
        while client.replica().current().state.jobs().finished(&job).is_some() {
            futures::future::join_all((0..32).map(|_| ask_and_cancel())).await;
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    in_time("the state forgets it", forgetting).await;

    assert_eq!(in_time("it is found", client.send_request(taken)).await.unwrap(), job);
    assert_eq!(in_time("it is found", client.cancel(&key, job)).await, Ok(()));
    assert!(in_time("it is refused", client.send_request(never_taken)).await.is_err());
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
