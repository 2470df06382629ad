//! Many jobs at once, and the commands that list and cancel them.

use std::time::Duration;

use ledgerline_client::{Refused, Scope, now_ms};
use ledgerline_ledger::{Declaration, Entry, JobRequest, Rejection, Signed};
use ledgerline_query::{Plan, Question};
use serde_json::{Value, json};

use crate::harness::{Cooperative, eventually, in_time};
use crate::holding::held;
use crate::jobs::{Quantiles, loaded, logged};
use crate::log::connect;
use crate::trips::totals;

fn states(network: &Cooperative, options: &[&str]) -> Vec<Value> {
    network.run(&[&["jobs"], options].concat()).ok().iter().map(|job| job["state"].clone()).collect()
}

#[test]
fn a_short_job_passes_long_ones_which_can_be_listed_cancelled_and_rejoined() {
    let ((network, rows, hold), long, last) = (held(1, "--nodes 4", 4_000), Quantiles(24), Quantiles(4));
    let [first, second, third] = [&long, &long, &last].map(|question| question.begin(&network));
    assert_eq!(network.totals(), totals(&rows));
    eventually("the short job's outcome is in the log", || states(&network, &[])[0] == "done");
    assert_eq!(states(&network, &["--open", "--mine"])[0], "queued");

    let waiting = network.run(&["result", &third, "--timeout", "2s"]);
    waiting.fails(4, "");
    assert!(waiting.lines.iter().all(|line| line["event"] != "progress" || line["ahead"].as_u64() > Some(0)));
    for job in [&second, &first] {
        network.run(&["cancel", job]).ok();
    }
    assert_eq!(network.run(&["cancel", &second]).ok()[0]["event"], "cancelled");
    network.run(&["result", &second]).fails(3, "cancelled");
    hold.release();
    let lines = last.check(&network, &third, &rows);
    network.run(&["cancel", &third]).fails(3, "already ended");
    let done = Vec::from_iter(lines.iter().filter_map(|line| line["done"].as_f64()));
    assert!(done.iter().all(|done| (0.0..1.0).contains(done)) && lines[0]["event"] == "admitted", "{lines:?}");

    // A driver has no analyst's key.
    std::fs::remove_file(network.dir().join("keys/analyst.key")).unwrap();
    eventually("all have ended", || states(&network, &[]) == ["done", "done", "cancelled", "cancelled"]);
    let listed = network.run(&["jobs", "--limit", "2"]).ok();
    assert_eq!(
        (listed.len(), &listed[1]["job"], &listed[1]["question"]),
        (2, &json!(third), &json!({"sql": last.sql()}))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_understates_its_weight_is_refused() {
    let (network, _) = loaded("--nodes 4", 100);
    let (client, question) = (connect(&network).await, Question::Sql(Quantiles(1).sql()));
    let request = JobRequest {
        question: question.clone(),
        version: None,
        made_ms: now_ms(),
        seen: client.replica().current().state.position(),
        nonce: 0,
        weight: 1,
        declaration: Declaration::of(&Plan::new(&client.network().charter().schema, &question).unwrap()),
        without_lost: false,
    };
    let request = Signed::new(client.network(), &network.home().key("analyst").unwrap(), request);
    let job = request.id(client.network());
    in_time("the log has the request", client.submit(&Entry::Job(request))).await.unwrap();
    let answer = in_time("the job ends", client.answer(job, &question, drop)).await;
    assert!(matches!(answer, Err(Refused::AtHome(reason)) if reason.contains("weight")));
}

#[test]
fn a_revoked_analysts_jobs_end_whether_running_or_queued() {
    let (network, ..) = held(1, "--nodes 4", 4_000);
    let jobs = [(); 3].map(|()| Quantiles(24).begin(&network));
    let (group, analyst) = (network.dir().join("keys/group-0.key"), network.home().key("analyst").unwrap().public());
    network.run(&["group", "--key", group.to_str().unwrap(), "revoke", &analyst.to_string()]).ok();
    network.run(&["result", &jobs[2]]).fails(3, "no member group vouches");
    eventually("all have ended", || states(&network, &["--open"]).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_member_has_seen_the_answer_of_a_job_that_is_cancelled() {
    let (network, _) = loaded("--nodes 4", 2_000);
    let (client, key) = (connect(&network).await, network.home().key("analyst").unwrap());
    let question = Question::Sql("SELECT city, sum(tip_cents) FROM trips GROUP BY city".into());
    let (mut delay, mut fates) = (Duration::from_millis(20), Vec::new());
    for _ in 0..40 {
        let job = in_time("it is asked", client.ask(&key, question.clone(), Scope::default())).await.unwrap();
        let cancel = async {
            tokio::time::sleep(delay).await;
            client.cancel(&key, job).await
        };
        let ended = in_time("it ends", async { tokio::join!(client.answer(job, &question, drop), cancel) }).await;
        // The delay homes in on the job's end.
        delay = match ended {
            (Ok(_), Err(Rejection::Repeated)) => delay.mul_f64(0.7),
            (Err(Refused::Cancelled), Ok(())) => delay.mul_f64(1.3),
            _ => panic!("a job has two fates: {ended:?}"),
        };
        fates.push((format!("{:?}", job.0), ended.0.is_ok()));
    }
    for (job, is_answered) in fates {
        let is_seen = || logged(&network, 0..4, "a round is over").iter().any(|line| line["job"] == job);
        match is_answered {
            true => eventually("some member has seen it", is_seen),
            false => assert!(!is_seen(), "a member knows the answer of {job}, and the log does not"),
        }
    }
}
