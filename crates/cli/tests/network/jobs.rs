//! Jobs that go on through handoffs and losses.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::Client;
use ledgerline_ledger::{Job, Snapshot, Stage};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::books::await_full_strength;
use crate::decrees::pass;
use crate::handoffs::{apart_from_the_council, await_no_handoff};
use crate::harness::{Cooperative, eventually, in_time};
use crate::holding::{Hold, held};
use crate::log::connect;
use crate::trips::{Row, UNGUARDED};

/// So many quantiles of the duration, by hour and day. Its chunks have a few hundred rows, so it is long on little data.
pub struct Quantiles(pub usize);

impl Quantiles {
    /// Which a double holds exactly.
    const PARTS: usize = 32;

    fn parts(&self) -> impl Iterator<Item = usize> {
        (1..=self.0).map(|index| index + 7)
    }

    pub fn sql(&self) -> String {
        let quantile = |part| format!(", quantile_disc(duration_s, {})", part as f64 / Self::PARTS as f64);
        let quantiles = String::from_iter(self.parts().map(quantile));
        format!("SELECT hour(started_at), isodow(started_at){quantiles} FROM trips GROUP BY 1, 2 ORDER BY 1, 2")
    }

    /// Asks, and returns the job.
    pub fn begin(&self, network: &Cooperative) -> String {
        network.run(&["query", &self.sql(), "--detach"]).ok()[0]["job"].as_str().unwrap().into()
    }

    /// Waits for the job's answer, checks it against the trips in the clear, and returns all that was printed.
    #[track_caller]
    pub fn check(&self, network: &Cooperative, job: &str, rows: &[Row]) -> Vec<Value> {
        let mut cells = BTreeMap::<Vec<u32>, Vec<u32>>::new();
        for (_, trip) in rows {
            let key = trip.started_at.local().format("%H %u").to_string();
            cells.entry(key.split(' ').map(|it| it.parse().unwrap()).collect()).or_default().push(trip.duration_s);
        }
        let row = |(mut row, mut durations): (Vec<u32>, Vec<u32>)| {
            durations.sort();
            row.extend(self.parts().map(|part| durations[(part * durations.len()).div_ceil(Self::PARTS) - 1]));
            row
        };
        let lines = network.run(&["result", job, "--timeout", "600s"]).ok();
        assert_eq!(lines.last().unwrap()["rows"], json!(Vec::from_iter(cells.into_iter().map(row))));
        lines
    }
}

pub fn loaded(options: &str, rows: u64) -> (Cooperative, Vec<Row>) {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 {options}"));
    let rows = network.synthesize(rows, 1);
    network.load(&rows).ok();
    (network, rows)
}

/// Follows the log beside a test.
struct Onlooker(Client, Runtime);

impl Onlooker {
    fn new(network: &Cooperative) -> Self {
        let runtime = Runtime::new().unwrap();
        Self(runtime.block_on(connect(network)), runtime)
    }

    /// Waits until the log has so many milestones of the one open job, and returns its home.
    fn await_milestones(&self, count: usize) -> usize {
        let home = |job: &Job| match job.stage {
            Stage::Running { home, .. } if job.milestones as usize >= count => Some(home.0 as usize),
            _ => None,
        };
        let reached = |current: &Arc<Snapshot>| current.state.jobs().open().iter().find_map(home);
        self.1.block_on(in_time("the job reaches a milestone", self.0.replica().until(reached)))
    }
}

/// What some nodes have logged with this message.
pub fn logged(network: &Cooperative, nodes: impl IntoIterator<Item = usize>, message: &str) -> Vec<Value> {
    let logs = String::from_iter(nodes.into_iter().map(|index| fs::read_to_string(network.log(index)).unwrap()));
    logs.lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok())
        .filter(|it| it["message"] == message)
        .collect()
}

const QUICK_EPOCHS: &str = "--nodes 6 --council 4 --epoch 2s --grace 10s";

/// Asks, checks the answer, and says whether three committees have taken over meanwhile. With a hold, each round waits for one.
fn outlasts_three_committees(network: &Cooperative, rows: &[Row], question: Quantiles, hold: Option<&Hold>) -> bool {
    let tenure = || network.status()["partitions"][0]["tenure"].as_u64().unwrap();
    hold.inspect(|hold| hold.move_to(0));
    let (job, first) = (question.begin(network), tenure());
    if let Some(hold) = hold {
        for round in 0..3 {
            hold.move_to(round);
            eventually("another committee sits", || tenure() > first + u64::from(round));
            assert_eq!(network.status()["open_jobs"], 1, "the job has not waited at round {round}");
        }
        hold.release();
    }
    question.check(network, &job, rows);
    tenure() >= first + 3
}

#[test]
fn a_job_goes_on_through_handoff_after_handoff_from_where_it_was() {
    let (network, rows, hold) = held(u32::MAX, QUICK_EPOCHS, 2_500);
    // Handoffs should cut into rounds, so it is held only if no length is enough.
    let mut tries = [(8, None), (16, None), (24, None), (24, Some(&hold))].into_iter();
    assert!(tries.any(|(length, hold)| outlasts_three_committees(&network, &rows, Quantiles(length), hold)));
    let resumed = logged(&network, 0..6, "summing a round");
    assert!(resumed.iter().any(|it| it["carried"].as_u64() > Some(0)), "no committee went on from a partial sum");
    assert!(!logged(&network, 0..6, "the home is handed its ranks").is_empty(), "no home went on from another's ranks");
    assert!(network.run(&["verdicts"]).ok().is_empty());
}

#[test]
fn a_short_job_whose_rounds_each_wait_for_a_handoff_is_answered() {
    let (network, rows, hold) = held(0, QUICK_EPOCHS, 50);
    assert!(outlasts_three_committees(&network, &rows, Quantiles(1), Some(&hold)));
}

/// Two drivers with the same trips, and a question so costly that each is cut into several pieces.
fn with_long_drivers(options: &str) -> (Cooperative, &'static str, Value) {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 {options}"));
    let trips = Vec::from_iter(network.synthesize(8_000, 1).into_iter().map(|(_, trip)| trip));
    let rows = ["ana", "bo"].map(|driver| Vec::from_iter(trips.iter().map(|trip| (driver.to_owned(), trip.clone()))));
    network.load(&rows.concat()).ok();
    let sql = "SELECT count(*), sum(speeds), median(speeds) FROM
        (SELECT sum(distance_m // duration_s) AS speeds FROM trips GROUP BY driver_id)";
    let speeds: u32 = trips.iter().map(|trip| trip.distance_m / trip.duration_s).sum();
    (network, sql, json!([[2, 2 * speeds, speeds]]))
}

#[test]
fn a_long_drivers_pieces_are_summed_again_by_a_committee_that_takes_over_among_them() {
    let (network, sql, expected) = with_long_drivers("--nodes 6 --council 4 --epoch 10s --grace 10s");
    let hold = Hold::at(0, &network);
    hold.stop_at_chunk(1);
    let job = network.run(&["query", sql, "--detach"]).ok()[0]["job"].as_str().unwrap().to_owned();
    eventually("a committee has taken over after the first of a driver's pieces", || {
        logged(&network, 0..6, "summing a round")
            .iter()
            .any(|it| it["carried"] == 1 && it["chunks"].as_u64() >= Some(6))
    });
    hold.release();
    assert_eq!(network.run(&["result", &job, "--timeout", "600s"]).ok().last().unwrap()["rows"], expected);
}

#[test]
fn a_long_driver_is_closed_though_a_restarted_member_must_make_up_the_quorum() {
    let (network, sql, expected) = with_long_drivers("--nodes 7 --council 7 --grace 10m");
    let hold = Hold::at(1, &network);
    let (onlooker, members) = (Onlooker::new(&network), network.members(0));
    let job = network.run(&["query", sql, "--detach"]).ok()[0]["job"].as_str().unwrap().to_owned();
    onlooker.await_milestones(1);
    network.kill(&members[..2]);
    hold.release();
    network.local("start", &members[0].to_string()).ok();
    assert_eq!(network.run(&["result", &job, "--timeout", "600s"]).ok().last().unwrap()["rows"], expected);
}

#[test]
fn a_job_outlives_its_whole_home_and_the_other_partition_goes_on() {
    let ((network, rows, hold), question) = (held(2, "--nodes 10 --council 4 --grace 10m", 4_000), Quantiles(8));
    let (onlooker, members) = (Onlooker::new(&network), [0, 1].map(|partition| network.members(partition)));
    let job = question.begin(&network);
    let home = onlooker.await_milestones(2);
    network.kill(&members[home]);
    hold.release();
    let times = |message, round: u32| {
        let lines = logged(&network, members[home].clone(), message).into_iter().filter(|it| it["round"] == round);
        BTreeSet::from_iter(lines.map(|it| it["timestamp"].as_str().unwrap().to_owned()))
    };
    let steps = || [times("a round is over", 0), times("summing a round", 1)];
    let before = steps();
    network.restart();
    question.check(&network, &job, &rows);

    let others = members[1 - home].iter().copied();
    assert_eq!(logged(&network, others, "summing a round").iter().filter(|it| it["round"] == 0).count(), 4);
    assert!(logged(&network, members[home].clone(), "a round is over").iter().any(|it| it["is_new"] == false));
    let [concluded, next] = [0, 1].map(|step| steps()[step].difference(&before[step]).next().unwrap().clone());
    assert!(concluded < next, "the earlier rounds were all summed again at once");
}

#[test]
fn a_restarted_member_is_handed_what_it_missed_and_then_makes_up_the_quorum() {
    let ((network, rows), question) = (loaded("--nodes 10 --council 4 --grace 10m", 3_000), Quantiles(2));
    await_full_strength(&network);
    let mut committees = [0, 1].map(|partition| Vec::from_iter(BTreeSet::from_iter(network.members(partition))));
    // The job is held in its first round by two members of one partition, who are not on the council.
    committees.sort_by_key(|members| members[2]);
    let [members, held] = committees;
    network.signal(Signal::STOP, &held[2..]);
    network.kill(&members[3..]);
    let job = question.begin(&network);
    eventually("the other three have summed the round", || {
        members[..3].iter().all(|&index| logged(&network, [index], "summed a round").iter().any(|it| it["gaps"] == 0))
    });
    // It must have the job in its log as it starts, or it takes that for a new one.
    let said = |message| logged(&network, [members[3]], message);
    let [taken_up, handed] = ["summing a round", "a partial sum stands for all chunks"];
    network.local("start", &members[3].to_string()).ok();
    eventually("it knows of the job", || !said(taken_up).is_empty());
    network.kill(&members[3..]);
    let (rounds, partial_sums) = (said(taken_up).len(), said(handed).len());
    network.local("start", &members[3].to_string()).ok();
    eventually("it is handed every chunk", || said(handed).len() > partial_sums && said(taken_up).len() > rounds);
    // On a slow machine its patience may end first.
    let round = said(taken_up).remove(rounds);
    assert!(
        round["carried"] == round["chunks"] || round["waited_ms"].as_u64() >= Some(3_000),
        "it has not waited: {round}"
    );
    network.kill(&members[..1]);
    network.signal(Signal::CONT, &held[2..]);
    question.check(&network, &job, &rows);
}

#[test]
fn a_restarted_member_sums_again_what_too_few_others_are_left_to_hand_it() {
    let ((network, rows, hold), question) = (held(1, "--nodes 7 --council 7 --grace 10m", 3_000), Quantiles(8));
    let (onlooker, members, job) = (Onlooker::new(&network), network.members(0), question.begin(&network));
    onlooker.await_milestones(1);
    network.kill(&members[..2]);
    hold.release();
    network.local("start", &members[0].to_string()).ok();
    question.check(&network, &job, &rows);
}

#[test]
fn totals_go_up_a_tree_of_nine_partitions_though_a_member_of_each_falls_silent() {
    let ((network, rows, hold), question) = (held(0, "--nodes 40 --council 4 --grace 10m", 3_000), Quantiles(1));
    await_full_strength(&network);
    assert_eq!(network.status()["partitions"].as_array().unwrap().len(), 9);
    let outside_the_council = |partition| network.members(partition).into_iter().max().filter(|&index| index >= 4);
    let silent = Vec::from_iter(BTreeSet::from_iter((0..9).filter_map(outside_the_council)));
    let job = question.begin(&network);
    network.signal(Signal::STOP, &silent);
    hold.release();
    question.check(&network, &job, &rows);
}

#[test]
fn a_job_waits_out_a_short_outage_is_refused_in_a_long_one_and_runs_again_when_a_holder_is_back() {
    let (network, books) = apart_from_the_council(4..11, 300);
    let old = network.members(0);
    network.signal(Signal::STOP, &old[..3]);
    std::thread::scope(|scope| {
        scope.spawn(|| books.check(&network));
        eventually("the job is open", || network.status()["open_jobs"] == 1);
        network.signal(Signal::CONT, &old[..3]);
    });

    await_no_handoff(&network);
    // If that has seated another committee, its fourth member may hold nothing yet.
    await_full_strength(&network);
    let old = network.members(0);
    network.kill(&old[..3]);
    let refused = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "600s"]);
    refused.fails(3, "only 1 members of partition 0 that hold its trips are left");
    assert_eq!(refused.lines.last().unwrap()["event"], "refused");
    eventually("the job is closed", || network.status()["open_jobs"] == 0);
    network.local("start", &old[0].to_string()).ok();
    books.check(&network);
}

/// The three that die take the council's quorum with them, and the request waits in the fourth's queue.
#[test]
fn a_question_that_is_refused_for_want_of_holders_is_not_answered_when_they_are_back() {
    let (network, _) = loaded("--nodes 4", 20);
    network.totals();
    network.kill(&[1, 2, 3]);
    let asked = network.run(&["query", "SELECT count(*) AS stranded FROM trips", "--timeout", "8s"]);
    assert!(matches!(asked.code, Some(3 | 4)), "{asked:#?}");
    network.local("start", "").ok();
    network.totals();
    let listed = network.run(&["jobs"]).ok();
    let mut its = listed.iter().filter(|job| job["question"].to_string().contains("stranded"));
    assert!(asked.code == Some(4) || its.all(|job| job["state"] == "cancelled"), "{asked:#?} {listed:#?}");
}

#[test]
fn a_question_that_is_sent_while_holders_and_council_are_away_is_answered_when_they_are_back() {
    let (network, _) = apart_from_the_council(4..8, 30);
    let ask = || network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "240s"]);
    network.kill(&[4, 5, 6]);
    ask().fails(3, "are left");
    // The analyst will hear only node 7, and takes nothing from a node that is behind its own checkpoint.
    let Onlooker(client, runtime) = Onlooker::new(&network);
    runtime.block_on(pass(&network, &client, &[7], network.status()["height"].as_u64().unwrap()));
    drop((client, runtime));
    network.kill(&[0, 1, 2, 3, 7]);
    network.local("start", "7").ok();
    std::thread::scope(|scope| {
        let asking = scope.spawn(ask);
        // Long enough for it to find that the holders are too few. Whatever node had the request then forgets it.
        std::thread::sleep(std::time::Duration::from_secs(25));
        network.kill(&[7]);
        network.local("start", "4 5 6 7").ok();
        network.local("start", "").ok();
        asking.join().unwrap().ok();
    });
}

/// To be sure that they are gone takes longer than the analyst has allowed.
#[test]
fn silent_holders_are_not_waited_for_beyond_the_timeout() {
    let (network, _) = apart_from_the_council(4..8, 30);
    network.signal(Signal::STOP, &[4, 5, 6]);
    let asked = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "2s"]);
    network.signal(Signal::CONT, &[4, 5, 6]);
    assert!(asked.code == Some(4) && !asked.stderr.contains("are left"), "{asked:#?}");
}

/// The processor's time that the commands which have ended took. A busy machine adds nothing to it.
fn time_of_commands() -> Duration {
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.rsplit_once(") ").unwrap().1.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap());
    Duration::from_millis(10 * ticks.sum::<u64>())
}

/// A list spends two seconds on all fits together, so it takes more of them the quicker they are solved.
#[test]
fn wide_fits_do_not_hold_up_the_list_of_jobs() {
    let (network, _) = loaded("--nodes 4", 6000);
    let factors = ["hour", "dayofweek", "month", "day"].map(|part| format!("factor({part}(started_at))")).join(" + ");
    let terms =
        format!("distance_m + duration_s + wait_s + {factors} + factor(city) + distance_m:factor(hour(started_at))");
    let list_after = |shifts: Range<u32>| {
        for shift in shifts {
            let formula = format!("I(base_pay_cents + {shift}) ~ {terms}");
            network.run(&["regress", &formula, "--detach", "--timeout", "180s"]).ok();
        }
        eventually("they are answered", || network.status()["open_jobs"] == 0);
        let (before, listed) = (time_of_commands(), network.run(&["jobs", "--limit", "100"]).ok());
        let spent = time_of_commands() - before;
        assert!(spent < Duration::from_secs(6), "a list of {} took {spent:?}", listed.len());
        listed
    };
    let is_cut_short =
        |listed: &Vec<Value>| listed.iter().any(|job| job["reason"].to_string().contains("too long to work out"));
    let mut lists = [0..3, 3..10, 10..30, 30..100].into_iter().map(list_after);
    let listed = lists.find(is_cut_short).expect("the list waits for every fit");
    for job in &listed {
        assert_eq!(job["state"] == "published", job["reason"].to_string().contains("too long to work out"), "{job}");
    }
}

/// For all that the analyst knows, the groups have decreed a new council, and that log has found other holders.
#[test]
fn an_analyst_who_cannot_hear_the_log_is_not_told_that_trips_could_be_given_up() {
    let (network, _) = apart_from_the_council(4..8, 30);
    let ask = || network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "4s"]);
    network.kill(&[4, 5, 6]);
    eventually("one who hears it is told so", || ask().stderr.contains("excluded them as lost"));

    network.kill(&[0, 1, 2, 3]);
    eventually("the reason says that the log is not heard", || {
        let ran = ask();
        assert!(!ran.stderr.contains("as lost"), "{ran:#?}");
        ran.code == Some(4) && ran.stderr.contains("others may have them by now")
    });
}

/// The question has so many cells for each slot that a chunk has room for only a few.
#[test]
fn a_driver_with_many_logbooks_is_closed_in_parts_and_counted_once() {
    let network = Cooperative::up(&format!("{UNGUARDED} --committee 4 --nodes 4"));
    let rows = Vec::from_iter(network.synthesize(6, 1).into_iter().map(|(_, trip)| ("weekly".to_owned(), trip)));
    rows.chunks(1).for_each(|upload| _ = network.load(upload).ok());
    let sql = "SELECT sum(n), sum(cents) FROM (SELECT driver_id, city, platform, service, hour(started_at), \
        count(*) AS n, sum(base_pay_cents) AS cents, sum(tip_cents) // sum(duration_s) AS rate FROM trips GROUP BY ALL) \
        WHERE rate BETWEEN 0 AND 999 OR rate = 5000";
    let cents: u32 = rows.iter().map(|(_, trip)| trip.base_pay_cents).sum();
    assert_eq!(network.run(&["query", sql, "--timeout", "600s"]).ok().pop().unwrap()["rows"], json!([[6, cents]]));
    let cut = logged(&network, 0..4, "summing a round");
    assert!(cut.iter().any(|it| it["chunks"].as_u64() > Some(2)), "the driver was closed at once: {cut:?}");
}

#[test]
fn a_job_whose_sums_a_node_could_not_keep_is_refused_with_the_reason_and_the_next_runs() {
    let (network, rows) = loaded("--nodes 4", 100_000);
    let sql = "SELECT city, date_trunc('week', started_at), platform, quantile_disc(hourly_pay, [0.2, 0.4, 0.6, 0.8]) \
        FROM trips WHERE started_at >= '2025-01-01' AND started_at < '2026-01-01' GROUP BY ALL";
    network.run(&["query", sql, "--timeout", "600s"]).fails(3, "megabytes for a node to keep");
    network.run(&["query", sql, "--explain"]).fails(3, "megabytes for a node to keep");
    assert_eq!(network.totals(), crate::trips::totals(&rows));
}

#[test]
fn the_threads_that_sum_chunks_give_way_to_those_of_the_log() {
    let (network, _) = loaded("--nodes 4", 500);
    let pid = network.nodes()[0]["pid"].to_string();
    // The fields after a thread's name begin with the third, and its niceness is the nineteenth.
    let niceness = |thread: &str| {
        let stat = fs::read_to_string(format!("/proc/{pid}/task/{thread}/stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(16)?.parse::<i32>().ok()
    };
    eventually("a thread gives way", || {
        network.run(&["query", "SELECT median(tip_cents) FROM trips"]).ok();
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let usual = niceness(&pid).unwrap();
        threads.any(|thread| niceness(thread.file_name().to_str().unwrap()) >= Some(19.min(usual + 5)))
    });
}

#[test]
fn a_job_whose_outputs_make_no_answer_is_listed_as_refused_and_is_not_exported() {
    let network = Cooperative::up("--nodes 4 --committee 4 --reviewers 0 --version-gap 0");
    let mut rows = network.synthesize(200, 1);
    for (index, (driver, trip)) in rows.iter_mut().enumerate() {
        *driver = (index / 5).to_string();
        trip.platform = if index < 15 { "uber" } else { "lyft" }.into();
    }
    network.load(&rows).ok();
    let exhibit = network.dir().join("exhibit");
    for (terms, code, state) in [("distance_m + factor(platform)", 3, "refused"), ("distance_m", 0, "done")] {
        let asked = network.run(&["regress", &format!("base_pay_cents ~ {terms}"), "--timeout", "180s"]);
        assert_eq!(asked.code, Some(code), "{asked:#?}");
        let (job, last) = (asked.lines[0]["job"].as_str().unwrap(), asked.lines.last().unwrap());
        let listed = network.run(&["jobs"]).ok().into_iter().find(|it| it["job"] == job).unwrap();
        assert_eq!((listed["state"].as_str(), &listed["reason"]), (Some(state), &last["reason"]));
        let exported = network.run(&["export", job, "--out", exhibit.to_str().unwrap(), "--timeout", "180s"]);
        assert_eq!((exported.code, exhibit.exists()), (Some(code), code == 0), "{exported:#?}");
    }
}
