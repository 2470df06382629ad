//! Held jobs on a network with the default rules.

use std::io::{BufRead, BufReader, Lines};
use std::ops::Range;
use std::process::{Child, ChildStdout, Stdio};

use ledgerline_client::{Refused, now_ms};
use ledgerline_ledger::{Approval, Class, Declaration, Entry, JobRequest, Signed};
use ledgerline_query::{Plan, Question, Trip};
use serde_json::{Value, json};

use crate::harness::{Cooperative, Ran, eventually, in_time};
use crate::log::connect;
use crate::trips::Row;

const ALL: &str = "SELECT count(*), sum(tip_cents) FROM trips";
const ALL_BUT_LYFT: &str = "SELECT count(*), sum(tip_cents) FROM trips WHERE platform <> 'lyft'";

fn trimmed(seconds: u32) -> String {
    format!("SELECT count(*) FROM trips WHERE duration_s > {seconds}")
}

/// A command whose lines are read as they come.
struct Asking(Child, Lines<BufReader<ChildStdout>>);

impl Asking {
    fn new(network: &Cooperative, arguments: &[&str]) -> Self {
        let mut command = network.command();
        let mut child = command.args(arguments).args(["--timeout", "180s"]).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    /// The next event but progress, which must be of this kind.
    #[track_caller]
    fn next(&mut self, event: &str) -> Value {
        let mut lines = self.1.by_ref().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let line = lines.find(|line| line["event"] != "progress").unwrap();
        assert_eq!(line["event"], event, "{line}");
        line
    }

    #[track_caller]
    fn held(&mut self) -> String {
        self.next("held")["job"].as_str().unwrap().into()
    }

    #[track_caller]
    fn done(mut self) -> Value {
        self.next("admitted");
        self.next("done")
    }
}

impl Drop for Asking {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Cooperative {
    fn reviewed() -> Self {
        let network = Self::up("--nodes 4 --committee 4 --reviewers 2");
        network.load(&network.tipped(0..40, 12, "uber")).ok();
        network
    }

    /// Each of some drivers' trips, all with a tip of a dollar.
    fn tipped(&self, drivers: Range<u32>, trips: u32, platform: &str) -> Vec<Row> {
        let like =
            Trip { platform: platform.into(), tip_cents: 100, duration_s: 600, ..self.synthesize(1, 1).remove(0).1 };
        let trip = |driver: u32, distance_m| (driver.to_string(), Trip { distance_m, ..like.clone() });
        drivers.flat_map(|driver| (0..trips).map(move |at| trip(driver, at))).collect()
    }

    fn as_group(&self, group: usize, act: &[&str]) -> Ran {
        let key = self.dir().join(format!("keys/group-{group}.key"));
        self.run(&[&["group", "--key", key.to_str().unwrap()], act].concat())
    }
}

#[test]
fn a_question_that_is_not_standard_waits_for_two_groups_and_counts_what_came_meanwhile() {
    let network = Cooperative::reviewed();
    let mut first = Asking::new(&network, &["query", &trimmed(100)]);
    let job = first.held();
    Asking::new(&network, &["query", "SELECT city, median(hourly_pay) FROM trips GROUP BY city"]).done();
    for _ in 0..2 {
        assert_eq!(network.as_group(0, &["approve", &job]).ok()[0]["signatures"], 1);
    }
    network.run(&["result", &job, "--timeout", "1s"]).fails(4, "2 member groups");
    network.load(&network.tipped(40..50, 1, "uber")).ok();
    network.as_group(1, &["approve", &job]).ok();
    assert_eq!(first.done()["rows"], json!([[490]]));

    let mut second = Asking::new(&network, &["query", &trimmed(101).to_lowercase()]);
    let next = second.held();
    let brief = network.run(&["review"]).ok().remove(0);
    assert_eq!((&brief["job"], &brief["similar"][0]["job"]), (&json!(next), &json!(job)));
    assert_eq!(brief["similar"][0]["difference"], "It differs only in its constants.");
    (2..4).for_each(|group| drop(network.as_group(group, &["approve", &next, "--template"]).ok()));
    second.done();
    Asking::new(&network, &["query", &trimmed(102)]).done();
    network.as_group(2, &["retract", &job]).ok();
    Asking::new(&network, &["query", &trimmed(103)]).held();
}

#[test]
fn questions_that_were_never_answered_do_not_hide_one_that_was_from_reviewers() {
    let network = Cooperative::reviewed();
    let mut twin = Asking::new(&network, &["query", &trimmed(100)]);
    let answered = twin.held();
    (0..2).for_each(|group| drop(network.as_group(group, &["approve", &answered]).ok()));
    twin.done();
    for spaces in 0..9 {
        let decoy = Asking::new(&network, &["query", &(trimmed(100) + &" ".repeat(spaces))]).held();
        network.run(&["cancel", &decoy]).ok();
    }
    let job = Asking::new(&network, &["query", &trimmed(101)]).held();
    assert_eq!(network.run(&["review", &job]).ok()[0]["similar"][0]["job"], answered);
}

#[test]
fn all_platforms_and_all_but_a_small_one_differ_by_a_crowd_of_new_trips() {
    let network = Cooperative::reviewed();
    network.load(&network.tipped(99..100, 1, "lyft")).ok();
    let all = Asking::new(&network, &["query", ALL]).done();
    assert_eq!(all["rows"], json!([[481, 48_100]]));
    let version = all["version"].to_string();
    Asking::new(&network, &["query", "SELECT avg(distance_m) FROM trips", "--version", &version]).done();
    Asking::new(&network, &["query", ALL_BUT_LYFT, "--version", &version]).held();

    // New trips enough, but outside its cell.
    network.load(&network.tipped(100..140, 12, "lyft")).ok();
    let mut rest = Asking::new(&network, &["query", ALL_BUT_LYFT]);
    rest.held();
    network.load(&network.tipped(140..180, 12, "uber")).ok();
    let count = rest.done()["rows"][0][0].as_u64().unwrap();
    assert!(count >= 480 + 200, "{count}");
}

#[test]
fn old_trips_stay_old_across_a_handoff_and_the_sums_test_outlives_a_member() {
    let network = Cooperative::up("--nodes 10 --committee 4 --epoch 10s --reviewers 2");
    let handoffs = || Vec::from_iter((0..2).map(|at| network.status()["partitions"][at]["handoffs"].as_u64().unwrap()));
    network.load(&network.tipped(0..40, 12, "uber")).ok();
    Asking::new(&network, &["query", ALL]).done();
    let before = handoffs();
    eventually("both partitions have handed over", || handoffs().iter().zip(&before).all(|(now, then)| now > then));

    network.load(&network.tipped(40..80, 12, "lyft")).ok();
    let mut rest = Asking::new(&network, &["query", ALL_BUT_LYFT]);
    network.kill(&network.members(0)[..1]);
    rest.held();
    network.load(&network.tipped(80..120, 12, "uber")).ok();
    let count = rest.done()["rows"][0][0].as_u64().unwrap();
    assert!(count >= 480 + 200, "{count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_class_or_template_is_refused() {
    let network = Cooperative::reviewed();
    let (client, home) = (connect(&network).await, network.home());
    let declare = |sql: &str| {
        Declaration::of(&Plan::new(&client.network().charter().schema, &Question::Sql(sql.into())).unwrap())
    };
    let (prying, approved) = ("SELECT sum(tip_cents) FROM trips WHERE distance_m <> 7", declare(&trimmed(1)));
    for group in ["group-0", "group-1"] {
        let approval = Signed::new(client.network(), &home.key(group).unwrap(), Approval::Template(approved.template));
        in_time("the log has the approval", client.submit(&Entry::Approval(approval))).await.unwrap();
    }
    let lies = [
        (prying, Declaration { class: Class::Rates, ..declare(prying) }),
        (prying, Declaration { class: declare(ALL).class, ..declare(prying) }),
        (prying, approved),
        (ALL_BUT_LYFT, Declaration { class: declare(ALL).class, ..declare(ALL_BUT_LYFT) }),
        (ALL, Declaration { class: Class::Rates, ..declare(ALL) }),
    ];
    for (nonce, (sql, declaration)) in (0..).zip(lies) {
        let (question, made_ms) = (Question::Sql(sql.into()), now_ms());
        let request =
            JobRequest { question, version: None, made_ms, nonce, weight: 10_000, declaration, without_lost: false };
        let request = Signed::new(client.network(), &home.key("analyst").unwrap(), request);
        let (job, question) = (request.id(client.network()), request.statement.question.clone());
        in_time("the log has the request", client.submit(&Entry::Job(request))).await.unwrap();
        let answer = in_time("the job ends", client.answer(job, &question, drop)).await;
        assert!(matches!(&answer, Err(Refused::AtHome(reason)) if reason.contains("declares")), "{answer:?}");
    }
}
