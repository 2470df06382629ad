//! A job that a node has no room for is given up, and never ends the node.

use std::sync::Arc;

use ledgerline_cli::local::folders;
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Entry, Event, Hindrance, Inability, PartitionId, Signed, Snapshot, Volumes};
use ledgerline_node::{Config, Limits};

use crate::harness::{Cooperative, eventually, in_time};
use crate::holding::held;
use crate::jobs::{Quantiles, loaded, logged};
use crate::log::connect;
use crate::trips::totals;

const GIVES_UP: &str = "the node cannot do this job, and takes no more part in it";
/// Room for a count, and not for one chunk of many quantiles.
const LITTLE: Option<f64> = Some(0.07);

/// A liar whose first lie never comes.
const HONEST: &str = "needle --every 18446744073709551615";

fn megabytes(network: &Cooperative, index: usize) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", network.nodes()[index]["pid"])).unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() / 1000
}

fn restart_with(network: &Cooperative, index: usize, memory_gb: Option<f64>) {
    stop_and_limit(network, index, Limits { memory_gb, ..Limits::default() });
    network.local("start", &index.to_string()).ok();
}

fn stop_and_limit(network: &Cooperative, index: usize, limits: Limits) {
    let folder = folders(network.dir()).unwrap().swap_remove(index);
    network.kill(&[index]);
    folder.configure(&Config { limits, ..folder.config().unwrap() }).unwrap();
}

#[test]
fn a_job_that_too_many_members_lack_the_memory_for_is_refused_with_the_reason_and_the_next_runs() {
    let (network, rows) = loaded("--nodes 4", 3_000);
    (0..2).for_each(|index| restart_with(&network, index, LITTLE));
    network.run(&["query", &Quantiles(24).sql(), "--timeout", "600s"]).fails(3, "it takes more memory than they have");
    assert_eq!(network.running().len(), 4);
    // On a busy machine its last attempts may take long to end.
    eventually("they have their memory back", || (0..2).all(|index| megabytes(&network, index) < 40));
    assert_eq!(network.totals(), totals(&rows));
}

#[test]
fn sums_that_are_all_on_disk_give_the_same_answer_though_a_member_must_have_them_again() {
    let ((network, rows, hold), question) = (held(1, "--nodes 7 --council 7 --grace 10m", 2_000), Quantiles(4));
    let members = network.members(0);
    let start = |index| network.corrupt(index, &format!("{HONEST} --room 0"));
    members.iter().copied().for_each(start);
    let job = question.begin(&network);
    eventually("a round is over", || !logged(&network, members.clone(), "a round is over").is_empty());
    start(members[0]);
    network.kill(&members[1..2]);
    assert_eq!(network.status()["open_jobs"], 1);
    hold.release();
    question.check(&network, &job, &rows);
    assert!(members[2..].iter().all(|&index| !logged(&network, [index], "sums go to disk").is_empty()));
    assert!(network.run(&["verdicts"]).ok().is_empty());
}

#[test]
fn a_member_with_room_for_its_sums_neither_in_memory_nor_on_disk_leaves_the_job_to_the_others() {
    let ((network, rows), question) = (loaded("--nodes 4 --grace 10m", 500), Quantiles(2));
    stop_and_limit(&network, 0, Limits { disk_gb: Some(1e-9), ..Limits::default() });
    network.corrupt(0, &format!("{HONEST} --room 0"));
    // A member that has just started may be left out of a job.
    eventually("it gives a job up", || {
        question.check(&network, &question.begin(&network), &rows);
        !logged(&network, [0], GIVES_UP).is_empty()
    });
    assert!(logged(&network, 1..4, GIVES_UP).is_empty());
}

#[test]
fn no_job_ends_a_node_twice() {
    let ((network, rows), question) = (loaded("--nodes 7 --council 7 --grace 10m", 2_000), Quantiles(8));
    let members = network.members(0);
    restart_with(&network, members[0], LITTLE);
    // The job needs it, and so is still open when it is back.
    network.kill(&members[1..2]);
    let job = question.begin(&network);
    let said = |message| logged(&network, [members[0]], message).len();
    eventually("it is short of memory", || said(GIVES_UP) == 1);
    restart_with(&network, members[0], None);
    let rounds = said("summing a round");
    eventually("it stays out of the job", || said(GIVES_UP) == 2);
    network.restart();
    question.check(&network, &job, &rows);
    assert_eq!(said("summing a round"), rounds);
}

#[test]
fn a_job_whose_messages_no_link_carries_is_refused_with_the_reason_and_the_next_runs() {
    let (network, rows) = loaded("--nodes 4", 500);
    (0..4).for_each(|index| network.corrupt(index, &format!("{HONEST} --longest 100000")));
    // The first fails in a chunk, and the second as its home opens a round.
    for sql in ["SELECT sum(distance_m // duration_s) FROM trips", &Quantiles(8).sql()] {
        network.run(&["query", sql, "--timeout", "600s"]).fails(3, "longer than their links carry");
    }
    assert_eq!(network.totals(), totals(&rows));
}

#[test]
fn and_so_is_one_that_just_t_plus_one_honest_members_find_too_long_as_it_is_opened() {
    let (network, rows) = loaded("--nodes 4", 500);
    (0..2).for_each(|index| network.corrupt(index, &format!("{HONEST} --longest 100000")));
    network.run(&["query", &Quantiles(8).sql(), "--timeout", "600s"]).fails(3, "longer than their links carry");
    assert_eq!(network.totals(), totals(&rows));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_that_a_liar_and_an_honest_member_gave_up_as_it_was_opened_reaches_the_log_once_that_member_can_do_it()
{
    let (network, rows) = loaded("--nodes 4 --grace 10m", 500);
    network.corrupt(0, &format!("{HONEST} --longest 100000"));
    network.kill(&[1]);
    let (client, job) = (connect(&network).await, Quantiles(8).begin(&network));
    eventually("it gives the job up", || !logged(&network, [0], GIVES_UP).is_empty());
    let opened = |now: &Arc<Snapshot>| now.state.jobs().open().iter().find(|it| it.is_being_opened()).map(|it| it.id);
    let id = in_time("it is being opened", client.replica().until(opened)).await;

    let liar = SigningKey::new(&folders(network.dir()).unwrap()[1].identity().unwrap());
    let word = Inability { job: id, partition: PartitionId(0), tenure: 0, hindrance: Hindrance::Memory };
    let entry = Entry::Inability(Signed::new(client.network(), &liar, word));
    in_time("the liar gives it up too", client.submit(&entry)).await.unwrap();
    in_time("it is postponed", client.replica().until(|now| now.state.jobs().get(&id)?.postponed_until_ms())).await;
    restart_with(&network, 0, None);
    assert_eq!(network.totals(), totals(&rows));
    let refused = network.run(&["result", &job, "--timeout", "600s"]);
    refused.fails(3, "it takes more memory than they have");
    refused.fails(3, "longer than their links carry");
    let record = client.replica().until(|now| now.state.jobs().finished(&id).map(|it| it.record));
    let (history, index) = Volumes::locate(in_time("the client sees its end", record).await);
    let end = in_time("a node has its end", client.follower().records(history, index, 1)).await.remove(0);
    assert!(matches!(end.event, Event::Aborted { opened, .. } if !opened.is_empty()), "its round is not in the log");
}

#[test]
fn a_studys_second_question_is_worked_out_in_slices_like_its_first() {
    let (network, _) = loaded("--nodes 4", 5_000);
    let net = "3600 * (1000 * (base_pay_cents + tip_cents + bonus_cents) - 42 * distance_m) // (1000 * (duration_s + wait_s))";
    let question =
        |key| format!("[[question]]\nname = '{key}'\nsql = 'SELECT {key}, avg({net}) FROM trips GROUP BY 1'\n");
    let study = network.dir().join("study.toml");
    std::fs::write(&study, ["service", "platform"].map(question).concat()).unwrap();
    network.run(&["study", study.to_str().unwrap(), "--timeout", "600s"]).ok();
    let rounds = logged(&network, 0..4, "summed a round");
    let is_sliced = |round: u64| rounds.iter().any(|it| it["round"] == round && it["slices"].as_u64() > Some(0));
    assert_eq!([0, 1].map(is_sliced), [true; 2], "{rounds:?}");
}
