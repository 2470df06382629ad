//! What analysts and reviewers are told of studies, and of jobs that wait for review.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use borsh::BorshSerialize;
use ledgerline_client::{now_ms, weigh};
use ledgerline_ledger::{Cancellation, JobRequest, Signed};
use ledgerline_query::Question;
use serde_json::Value;

use crate::harness::{Cooperative, eventually, in_time};
use crate::log::connect;
use crate::review::Asking;

impl Cooperative {
    /// The path of a file with a heading and one query.
    fn study(&self, heading: &str, sql: &str) -> String {
        let (_, path) = tempfile::NamedTempFile::new_in(self.dir()).unwrap().keep().unwrap();
        std::fs::write(&path, format!("{heading}\n[[question]]\nname = \"Only\"\nsql = \"{sql}\"\n")).unwrap();
        path.to_str().unwrap().into()
    }

    /// The first gateway's whole reply to some bytes.
    fn post(&self, path: &str, body: &impl BorshSerialize) -> String {
        let charter = self.run(&["web", "charter", "--desk", "http://127.0.0.1"]).ok().remove(0);
        let address = charter["gateways"][0].as_str().unwrap().trim_start_matches("http://");
        let (body, mut reply) = (borsh::to_vec(body).unwrap(), String::new());
        let head = format!("POST /v1/{path} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
        _ = TcpStream::connect(address).and_then(|mut stream| {
            stream.write_all(&[head.as_bytes(), &body].concat())?;
            stream.read_to_string(&mut reply)
        });
        reply
    }

    fn sign(&self, job: &str) {
        (0..2).for_each(|group| _ = self.as_group(group, &["approve", job]).ok());
    }
}

#[test]
fn the_analyst_of_a_held_study_is_told_when_no_group_can_approve_it() {
    let network = Cooperative::reviewed();
    let ask = |heading, sql| Asking::new(&network, &["study", &network.study(heading, sql)]);
    let [mut first, mut second] = ["SELECT count(*) FROM trips", "SELECT sum(wait_s) FROM trips"].map(|it| ask("", it));
    let (job, _) = (first.held(), second.held());
    network.sign(&job);
    let reason = second.reason("held");
    assert!(reason.starts_with("no group can approve it now") && reason.contains("used them all up"), "{reason}");

    let weekly = "every = \"week\"";
    let [mut first, mut second] =
        ["SELECT count(*) FROM trips", "SELECT sum(wait_s) FROM trips"].map(|it| ask(weekly, it));
    let (job, _) = (first.held(), second.held());
    network.sign(&job);
    assert!(second.reason("refused").contains("was approved first"));
    network.run(&["study", &network.study(weekly, "SELECT avg(wait_s) FROM trips")]).fails(3, &job);
}

#[test]
fn a_bound_on_saving_is_advised_only_as_it_can_be_written() {
    let network = Cooperative::reviewed();
    let advice = |heading| {
        let file = network.study(heading, "SELECT count(*) FROM trips WHERE started_at >= '2026-03-02'");
        let mut command = std::process::Command::new(network.command().get_program());
        let explained =
            command.arg("--network").arg(network.dir()).args(["study", &file, "--explain"]).output().unwrap();
        assert!(explained.status.success(), "{explained:?}");
        let printed = String::from_utf8(explained.stdout).unwrap();
        printed.split(". ").find_map(|it| Some(it.split_once(", to read and pay")?.0.to_owned()))
    };
    assert_eq!(advice("").unwrap(), "Add saved_at >= '2026-03-01' to each question's WHERE");
    assert_eq!(advice("saved = [2020-01-01, 2040-01-01]").unwrap(), "Give 2026-03-01 as the first day of saved");
    assert_eq!(advice("every = \"week\""), None);
}

/// A client that was away does just this: it settles the same entries again, against a much later state.
#[tokio::test(flavor = "multi_thread")]
async fn nobody_is_told_refused_of_a_job_that_the_state_has_forgotten() {
    let network = Cooperative::up("--nodes 4 --committee 4 --reviewers 2 --gateways 1");
    network.load(&network.waited(0..40, 12, "uber")).ok();
    let (client, key) = (connect(&network).await, network.home().key("analyst").unwrap());
    let question = Question::Sql("SELECT count(*) FROM trips WHERE duration_s > 100".into());
    let seen = in_time("it catches up", client.catch_up()).await.state.position();
    let weighed = weigh(client.network(), client.replica().format(None), &question).unwrap();
    // Its hour is nearly up, and may be before a slow log takes it.
    let asking = async {
        loop {
            let (question, weight, declaration) = (question.clone(), weighed.weight, weighed.declaration);
            let made_ms = now_ms() - 3_590_000;
            let request = JobRequest {
                question,
                version: None,
                made_ms,
                seen,
                nonce: 0,
                weight,
                declaration,
                without_lost: false,
            };
            let request = Signed::new(client.network(), &key, request);
            if let Ok(job) = client.send_request(request.clone()).await {
                return (job, request);
            }
        }
    };
    let (job, request) = in_time("it is taken", asking).await;
    network.sign(&job.to_string());
    in_time("it is answered", client.answer(job, &question, drop)).await.unwrap();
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

    assert_eq!(network.as_group(1, &["approve", &job.to_string()]).ok()[0]["held"], Value::Bool(false));
    network.as_group(2, &["approve", &job.to_string()]).fails(2, "not a held job");

    let says = |reply: String, words| {
        assert!(reply.contains(words) || !reply.contains(" 422 "), "{reply}");
        reply.contains(words)
    };
    let forgotten = r#""is_forgotten":true"#;
    eventually("a page is told so", || says(network.post("jobs", &request), forgotten));
    let cancellation = Signed::new(client.network(), &key, Cancellation(job));
    eventually("and of its cancellation", || says(network.post("cancellations", &cancellation), forgotten));
    let seen = client.replica().current().state.position();
    let misdated = Signed::new(client.network(), &key, JobRequest { made_ms: 0, seen, ..request.statement });
    eventually("one that was never taken is refused", || says(network.post("jobs", &misdated), " 422 "));
}
