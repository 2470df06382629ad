//! Review and editions, on a network with the default rules.

use std::io::{BufRead, BufReader, Lines};
use std::ops::Range;
use std::process::{Child, ChildStdout, Stdio};

use ledgerline_client::{Client, Refused, now_ms};
use ledgerline_ledger::{Approval, Declaration, Entry, JobId, JobRequest, Signed};
use ledgerline_query::{Question, Trip};
use serde_json::{Value, json};

use crate::harness::{Cooperative, Ran, eventually, in_time};
use crate::log::connect;
use crate::trips::Row;

const MAIN_JOB: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";
const ALL: &str = "SELECT count(*), sum(wait_s) FROM trips";
const ALL_BUT_LYFT: &str = "SELECT count(*), sum(wait_s) FROM trips WHERE platform <> 'lyft'";

fn trimmed(seconds: u32) -> String {
    format!("SELECT count(*) FROM trips WHERE duration_s > {seconds}")
}

/// A command whose lines are read as they come.
pub struct Asking(Child, Lines<BufReader<ChildStdout>>);

impl Asking {
    pub fn new(network: &Cooperative, arguments: &[&str]) -> Self {
        let mut command = network.command();
        let mut child = command.args(arguments).args(["--timeout", "180s"]).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    /// The next event, which must be of this kind. Progress, earlier figures and further reasons for a hold, are passed over.
    #[track_caller]
    fn next(&mut self, event: &str) -> Value {
        let mut lines = self.1.by_ref().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let line = lines.find(|line| {
            line["event"] == event
                || !["progress", "held", "interim", "earlier"].contains(&line["event"].as_str().unwrap())
        });
        assert_eq!(line.as_ref().map(|line| &line["event"]), Some(&json!(event)), "{line:?}");
        line.unwrap()
    }

    #[track_caller]
    pub fn held(&mut self) -> String {
        self.next("held")["job"].as_str().unwrap().into()
    }

    #[track_caller]
    pub fn reason(&mut self, event: &str) -> String {
        self.next(event)["reason"].as_str().unwrap().into()
    }

    #[track_caller]
    fn done(mut self) -> Value {
        self.next("admitted");
        self.next("done")
    }

    #[track_caller]
    fn refused(mut self) -> String {
        self.next("admitted");
        self.reason("refused")
    }
}

impl Drop for Asking {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Cooperative {
    pub fn reviewed() -> Self {
        let network = Self::up("--nodes 4 --committee 4 --reviewers 2");
        network.load(&network.waited(0..40, 12, "uber")).ok();
        network
    }

    /// Each of some drivers' trips, all after a wait of 100 s.
    pub fn waited(&self, drivers: Range<u32>, trips: u32, platform: &str) -> Vec<Row> {
        let like =
            Trip { platform: platform.into(), wait_s: 100, duration_s: 600, ..self.synthesize(1, 1).remove(0).1 };
        let trip = |driver: u32, distance_m| (driver.to_string(), Trip { distance_m, ..like.clone() });
        drivers.flat_map(|driver| (0..trips).map(move |at| trip(driver, at))).collect()
    }

    pub fn as_group(&self, group: usize, act: &[&str]) -> Ran {
        let key = self.dir().join(format!("keys/group-{group}.key"));
        self.run(&[&["group", "--key", key.to_str().unwrap()], act].concat())
    }
}

#[test]
fn a_question_that_is_not_standard_waits_for_two_groups_and_counts_what_came_meanwhile() {
    let network = Cooperative::reviewed();
    let mut first = Asking::new(&network, &["query", &trimmed(100)]);
    let job = first.held();
    Asking::new(&network, &["query", MAIN_JOB]).done();
    for _ in 0..2 {
        assert_eq!(network.as_group(0, &["approve", &job]).ok()[0]["signatures"], 1);
    }
    eventually("it is said to wait for both", || {
        let waited = network.run(&["result", &job, "--timeout", "1s"]);
        let has_heard = !waited.stderr.contains("or none can be reached");
        waited.fails(4, if has_heard { "2 member groups" } else { "" });
        has_heard
    });
    network.load(&network.waited(40..50, 1, "uber")).ok();
    network.as_group(1, &["approve", &job]).ok();
    assert_eq!(first.done()["rows"], json!([[490]]));

    let mut second = Asking::new(&network, &["query", &trimmed(101).to_lowercase()]);
    let next = second.held();
    let brief = network.run(&["review"]).ok().remove(0);
    assert_eq!((&brief["job"], &brief["similar"][0]["job"]), (&json!(next), &json!(job)));
    assert_eq!(brief["similar"][0]["difference"], "It differs only in its constants.");
    (2..4).for_each(|group| drop(network.as_group(group, &["approve", &next]).ok()));
    let reason = second.reason("held");
    assert!(reason.contains("an edition of its own") && !reason.contains("--version"), "{reason}");
    network.load(&network.waited(0..10, 1, "lyft")).ok();
    assert_eq!(second.done()["rows"], json!([[500]]));
}

#[test]
fn a_signature_for_a_job_that_never_ran_is_refused() {
    let network = Cooperative::reviewed();
    let job = Asking::new(&network, &["query", &trimmed(100)]).held();
    network.run(&["cancel", &job]).ok();
    network.as_group(0, &["approve", &job]).fails(3, "has ended without running");
}

#[test]
fn a_question_is_explained_on_the_version_that_it_names() {
    let network = Cooperative::reviewed();
    let rows =
        |more: &[&str]| network.run(&[&["query", MAIN_JOB, "--explain"], more].concat()).ok()[0]["padded_rows"].clone();
    let (version, then) = (Asking::new(&network, &["query", MAIN_JOB]).done()["version"].to_string(), rows(&[]));
    network.load(&network.waited(40..50, 1, "uber")).ok();
    eventually("the pool has grown", || rows(&[]) != then);
    assert_eq!(rows(&["--version", &version]), then);
    network.run(&["query", MAIN_JOB, "--explain", "--version", "1"]).fails(2, "version");
}

#[test]
fn a_job_that_waits_says_for_what_and_how_long_and_is_offered_the_last_common_edition() {
    let network = Cooperative::up("--nodes 4 --committee 4 --reviewers 2 --edition 100h");
    network.run(&["query", MAIN_JOB, "--version", "last"]).fails(3, "leave --version out");
    network.load(&network.waited(0..40, 12, "uber")).ok();
    let first = Asking::new(&network, &["query", MAIN_JOB]).done();
    network.load(&network.waited(40..43, 1, "uber")).ok();
    let mut next = Asking::new(&network, &["query", MAIN_JOB]);
    let (reason, offer) = (next.reason("held"), format!("--version {}", first["version"]));
    assert!(
        ["due in about 4 days", "only 3 of the 10 drivers", &offer].iter().all(|it| reason.contains(it)),
        "{reason}"
    );
    network.load(&network.waited(43..50, 1, "uber")).ok();
    while next.reason("held").contains("drivers needed") {}

    let again = Asking::new(&network, &["query", ALL, "--version", "last"]).done();
    assert_eq!((&again["version"], &again["rows"]), (&first["version"], &json!([[480, 48_000]])));
    network.run(&["query", &trimmed(100), "--version", "last"]).fails(3, "For a standard question");
}

#[test]
fn a_question_that_waits_is_first_answered_on_the_last_edition_and_a_routine_one_from_the_log() {
    let network = Cooperative::up("--nodes 4 --committee 4 --reviewers 2 --edition 100h");
    let trips = network.waited(0..40, 12, "uber");
    network.load(&trips).ok();
    let first = Asking::new(&network, &["query", "SELECT count(*) FROM trips"]).done();
    let jobs = || network.run(&["jobs"]).ok();
    eventually("the routine jobs are done", || jobs().iter().filter(|job| job["state"] == "done").count() == 3);
    let (routine, trip) = (jobs(), &trips[0].1);
    network.load(&network.waited(40..43, 1, "uber")).ok();

    let reworded = "select median(hourly_pay) as pay, city from trips group by 2 order by pay desc limit 3";
    let mut waiting = Asking::new(&network, &["query", reworded]);
    let (own, interim) = (waiting.held(), waiting.next("interim"));
    let pay = 6 * (trip.base_pay_cents + trip.tip_cents + trip.bonus_cents);
    assert_eq!((&interim["columns"], &interim["rows"]), (&json!(["pay", "city"]), &json!([[pay, trip.city]])));
    assert_eq!((&interim["job"], &interim["version"]), (&routine[1]["job"], &first["version"]));
    assert_eq!(Asking::new(&network, &["result", &own]).next("interim")["rows"], interim["rows"]);
    let formula = "base_pay_cents~distance_m+duration_s+surge_pct+factor(platform)";
    let fit = Asking::new(&network, &["regress", formula]).next("interim");
    assert_eq!((&fit["job"], &fit["n"]), (&routine[0]["job"], &json!(480)));
    assert_eq!(jobs().len(), 5);

    let other = Asking::new(&network, &["query", ALL]).next("interim");
    assert_eq!((&other["version"], &other["rows"]), (&first["version"], &json!([[480, 48_000]])));
    assert_eq!(jobs().len(), 7);
}

#[test]
fn an_answer_with_every_city_withheld_has_the_last_figures_beside_its_rows() {
    let network = Cooperative::reviewed();
    let first = Asking::new(&network, &["query", MAIN_JOB]).done();
    let (mut scattered, home) = (network.waited(40..50, 1, "uber"), network.home());
    scattered
        .iter_mut()
        .zip(home.network().charter().schema.cities())
        .for_each(|(row, city)| row.1.city = city.clone());
    network.load(&scattered).ok();
    let mut asking = Asking::new(&network, &["query", MAIN_JOB]);
    let [_, earlier, done] = ["admitted", "earlier", "done"].map(|event| asking.next(event));
    assert_eq!((&done["rows"], &earlier["last_version_with_figures"]), (&json!([]), &first["version"]));
    assert_eq!(earlier["last_published"], json!([{"version": first["version"], "row": first["rows"][0]}]));
    // Nothing shows that this one would have a figure on that version.
    let quartile = "SELECT city, quantile_disc(hourly_pay, 0.25) FROM trips GROUP BY city";
    let lines = network.run(&["query", quartile]).ok();
    assert!(lines.last().unwrap()["rows"] == json!([]) && lines.iter().all(|line| line["event"] != "earlier"));
}

#[test]
fn a_question_whose_class_an_added_city_changes_is_told_that() {
    let network = Cooperative::up("--nodes 4 --committee 4 --spare-cities 1");
    network.load(&network.waited(0..10, 1, "uber")).ok();
    Asking::new(&network, &["query", MAIN_JOB]).done();
    network.load(&network.waited(10..11, 1, "uber")).ok();
    let others = network.home().network().charter().schema.cities()[1..].join("', '");
    let of_one_city = format!("SELECT median(hourly_pay) FROM trips WHERE city NOT IN ('{others}')");
    let mut waiting = Asking::new(&network, &["query", &of_one_city]);
    waiting.held();
    (0..3).for_each(|group| _ = crate::cities::sign(&network, group, "tulsa").ok());
    network.load(&network.waited(11..21, 1, "uber")).ok();
    assert!(waiting.refused().contains("a city was added"));
}

#[test]
fn bounds_on_saved_at_choose_the_trips() {
    let network = Cooperative::up("--nodes 4 --committee 4 --reviewers 0");
    let day = |later: bool| {
        let (now, gap) = (std::time::SystemTime::now(), std::time::Duration::from_hours(48));
        humantime::format_rfc3339(if later { now + gap } else { now - gap }).to_string()[..10].to_owned()
    };
    network.load(&network.waited(0..40, 12, "uber")).ok();
    for (relation, later, has_all) in [(">=", false, true), (">=", true, false), ("<", false, false), ("<", true, true)]
    {
        let sql = format!("{ALL} WHERE distance_m < 6 AND saved_at {relation} '{}'", day(later));
        let expected = if has_all { json!([[240, 24_000]]) } else { json!([]) };
        assert_eq!(Asking::new(&network, &["query", &sql]).done()["rows"], expected, "{sql}");
    }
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
fn a_lone_trip_on_a_platform_stops_every_sum_that_reads_it_and_the_refusal_says_how_to_go_on() {
    let network = Cooperative::reviewed();
    network.load(&network.waited(99..100, 1, "lyft")).ok();
    let reason = Asking::new(&network, &["query", ALL]).refused();
    let (_, offered) = reason.split_once(" WHERE ").unwrap();
    let rest = Asking::new(&network, &["query", &format!("{ALL} WHERE {offered}")]).done();
    assert_eq!(rest["rows"], json!([[480, 48_000]]));

    // New trips enough, but outside its cell.
    network.load(&network.waited(100..140, 12, "lyft")).ok();
    assert!(Asking::new(&network, &["query", ALL_BUT_LYFT]).refused().contains("platform = 'uber'"));
    Asking::new(&network, &["query", ALL_BUT_LYFT, "--version", &rest["version"].to_string()]).done();
}

#[test]
fn old_trips_stay_old_across_a_handoff_and_the_sums_test_outlives_a_member() {
    let network = Cooperative::up("--nodes 10 --committee 4 --epoch 10s --reviewers 2");
    let handoffs = || Vec::from_iter((0..2).map(|at| network.status()["partitions"][at]["handoffs"].as_u64().unwrap()));
    network.load(&network.waited(0..40, 12, "uber")).ok();
    Asking::new(&network, &["query", ALL]).done();
    let before = handoffs();
    eventually("both partitions have handed over", || handoffs().iter().zip(&before).all(|(now, then)| now > then));

    network.load(&network.waited(40..80, 12, "lyft")).ok();
    let rest = Asking::new(&network, &["query", ALL_BUT_LYFT]);
    network.kill(&network.members(0)[..1]);
    assert!(rest.refused().contains("platform = 'uber'"));
    network.load(&network.waited(80..120, 12, "uber")).ok();
    assert_eq!(Asking::new(&network, &["query", ALL_BUT_LYFT]).done()["rows"], json!([[960, 96_000]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_meets_an_outage_cancels_no_job_that_could_not_be_asked_again() {
    let network = Cooperative::reviewed();
    Asking::new(&network, &["query", MAIN_JOB]).done();
    network.load(&network.waited(40..41, 1, "uber")).ok();
    let (client, analyst) = (connect(&network).await, network.home().key("analyst").unwrap());
    for (sql, declaration, is_cancelled) in [(ALL, Declaration::Review, false), (MAIN_JOB, Declaration::Rates, true)] {
        let (job, _) = declare(&network, &client, sql, declaration, 0).await;
        assert_eq!(in_time("it is given up", client.give_up(&analyst, job)).await, is_cancelled);
        assert_eq!(client.catch_up().await.state.jobs().get(&job).is_none(), is_cancelled);
    }
}

/// Asks without the command, which would plan the question first.
async fn declare(
    network: &Cooperative,
    client: &Client,
    sql: &str,
    declaration: Declaration,
    nonce: u64,
) -> (JobId, Question) {
    let request = JobRequest {
        question: Question::Sql(sql.into()),
        version: None,
        made_ms: now_ms(),
        seen: client.replica().current().state.position(),
        nonce,
        weight: 10_000,
        declaration,
        without_lost: false,
    };
    let request = Signed::new(client.network(), &network.home().key("analyst").unwrap(), request);
    let asked = (request.id(client.network()), request.statement.question.clone());
    in_time("the log has the request", client.submit(&Entry::Job(request))).await.unwrap();
    asked
}

#[tokio::test(flavor = "multi_thread")]
async fn reviewers_are_told_why_a_question_that_an_earlier_release_took_would_be_refused() {
    let network = Cooperative::reviewed();
    let client = connect(&network).await;
    let (job, _) = declare(&network, &client, "SELECT sum(duration_s // 600) FROM trips", Declaration::Review, 0).await;
    let brief = network.run(&["review", &job.to_string()]).ok().remove(0);
    assert_eq!(brief["is_truthful"], false);
    assert!(brief["refusal"].as_str().is_some_and(|it| it.contains("a quotient")), "{brief}");
    assert_eq!(network.as_group(0, &["approve", &job.to_string()]).code, Some(3));
    assert_eq!(network.run(&["review", &job.to_string()]).ok()[0]["approvers"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_signed_for_a_false_class_or_for_a_meaning_that_an_added_city_has_changed() {
    let network = Cooperative::up("--nodes 4 --committee 4 --spare-cities 1 --reviewers 2");
    let client = connect(&network).await;
    let tips = "SELECT city, sum(tip_cents) FROM trips WHERE distance_m > 7";
    let (of_all, of_some) = (format!("{tips} GROUP BY city"), format!("{tips} OR city = 'tulsa' GROUP BY city"));
    let mut jobs = Vec::new();
    for (nonce, sql) in (0..).zip([MAIN_JOB, &of_some, &of_all]) {
        jobs.push(declare(&network, &client, sql, Declaration::Review, nonce).await);
    }
    (0..3).for_each(|group| _ = crate::cities::sign(&network, group, "tulsa").ok());
    let sign = |(job, _): &(JobId, Question)| {
        let job = &job.to_string();
        let code = network.as_group(0, &["approve", job]).code;
        (code, network.run(&["review", job]).ok()[0]["approvers"].as_array().unwrap().len())
    };
    assert_eq!(Vec::from_iter(jobs.iter().map(sign)), [(Some(3), 0), (Some(3), 0), (Some(0), 1)]);

    // An earlier program would sign all the same.
    network.load(&network.waited(0..10, 1, "uber")).ok();
    let (lapsed, question) = &jobs[1];
    for group in 0..2 {
        let key = network.home().key(&format!("group-{group}")).unwrap();
        let approval = Entry::Approval(Signed::new(client.network(), &key, Approval(*lapsed)));
        in_time("the log has the signature", client.submit(&approval)).await.unwrap();
    }
    let answer = in_time("the job ends", client.answer(*lapsed, question, drop)).await;
    assert!(matches!(&answer, Err(Refused::AtHome(reason)) if reason.contains("a city was added")), "{answer:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_class_is_refused() {
    let network = Cooperative::reviewed();
    let client = connect(&network).await;
    let prying = "SELECT sum(wait_s) FROM trips WHERE distance_m <> 7";
    let lies = [
        (prying, Declaration::Rates),
        (prying, Declaration::Sums),
        (ALL, Declaration::Rates),
        (MAIN_JOB, Declaration::Sums),
    ];
    for (nonce, (sql, declaration)) in (0..).zip(lies) {
        let (job, question) = declare(&network, &client, sql, declaration, nonce).await;
        let answer = in_time("the job ends", client.answer(job, &question, drop)).await;
        assert!(matches!(&answer, Err(Refused::AtHome(reason)) if reason.contains("declares")), "{answer:?}");
    }
}
