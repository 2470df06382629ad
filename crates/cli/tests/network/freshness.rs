//! A final word that puts nothing in the log is as true as one that does.

use std::fs;
use std::time::Duration;

use futures::StreamExt;
use ledgerline_cli::local::{folders, spawn};
use ledgerline_client::{Refused, Scope, now_ms, weigh};
use ledgerline_ledger::{Entry, JobRequest, Position, Signed};
use ledgerline_messages::saving::Recall;
use ledgerline_messages::wire;
use ledgerline_messages::wire::Probe;
use ledgerline_query::Question;
use serde_json::json;

use crate::books::await_full_strength;
use crate::harness::{Cooperative, DEADLINE, in_time};
use crate::jobs::loaded;
use crate::log::connect;
use crate::trips::{Row, UNGUARDED, totals};

const COUNT: &str = "SELECT count(*) FROM trips";

fn of(driver: &str, rows: &[Row]) -> Vec<Row> {
    rows.iter().map(|row| (driver.into(), row.1.clone())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_is_behind_bears_out_no_receipt_no_empty_withdrawal_and_no_missing_job() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    let rows = network.synthesize(12, 1);
    let (withdrawn, late) = (of("withdrawn", &rows[..6]), of("late", &rows[6..]));
    network.load(&withdrawn).ok();
    await_full_strength(&network);
    let client = connect(&network).await;
    network.kill(&[0]);

    network.run(&["withdraw", "--driver-id", "withdrawn"]).ok();
    let saved = network.load(&late).ok().remove(0);
    let job = network.run(&["query", COUNT]).ok()[0]["job"].as_str().unwrap().to_owned();
    let seen = Some(in_time("it has caught up", client.catch_up()).await.state.position());
    let driver = saved["pseudonym"].as_str().unwrap().parse().unwrap();

    // The only node that a new device can reach has missed those three.
    network.kill(&[1, 2, 3]);
    let folder = &folders(network.dir()).unwrap()[0];
    let _laggard = spawn(env!("CARGO_BIN_EXE_ledgerline").as_ref(), folder).unwrap();
    let (endpoint, peer) = (client.follower().endpoint(), client.follower().peer(&folder.id().unwrap()));
    in_time("a member is up", async {
        while wire::call(endpoint, peer.unwrap(), Probe, DEADLINE).await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    fs::remove_file(network.dir().join("checkpoint")).unwrap();
    let file = network.file(&withdrawn);
    let commands = [
        &["load", file.to_str().unwrap()][..],
        &["withdraw", "--driver-id", "late"],
        &["result", &job],
        &["cancel", &job],
    ];
    let codes = std::thread::scope(|scope| {
        let run = |command: &[&str]| network.run(&[command, &["--timeout", "10s"]].concat()).code;
        commands.map(|command| scope.spawn(move || run(command))).map(|running| running.join().unwrap())
    });
    let count = wire::call(endpoint, peer.unwrap(), Recall { driver, from: u64::MAX, seen }, Duration::from_secs(2));
    assert_eq!((codes, count.await.ok().flatten().map(|it| it.uploads)), ([Some(4); 4], None));

    network.restart();
    network.load(&withdrawn).ok();
    assert_eq!(network.run(&["withdraw", "--driver-id", "late"]).ok()[0]["event"], "withdrawn");
    assert_eq!(network.totals(), totals(&withdrawn));
    network.run(&["result", &job]).ok();
    network.run(&["result", &"0".repeat(64)]).fails(2, "no job");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_is_not_given_for_another_version_than_its_own() {
    let (network, _) = loaded("--nodes 4", 20);
    let (client, key) = (connect(&network).await, network.home().key("analyst").unwrap());
    let question = Question::Sql(COUNT.into());
    let job = client.ask(&key, question.clone(), Scope::default()).await.unwrap();
    let version = in_time("it is admitted", client.admission(job)).await.unwrap();
    in_time("it is answered", client.answer_on(job, version, &question, drop)).await.unwrap();
    let earlier = in_time("it is refused", client.answer_on(job, Position(version.0 - 1), &question, drop)).await;
    assert!(matches!(earlier, Err(Refused::Dropped)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_is_no_longer_among_the_recent_ones_is_rejoined() {
    let (network, rows) = loaded("--nodes 4", 20);
    let (client, key) = (connect(&network).await, network.home().key("analyst").unwrap());
    let question = Question::Sql(COUNT.into());
    let weighed = weigh(client.network(), client.format(None).await, &question).unwrap();
    // A job is remembered for an hour after its request was made.
    let old = in_time("a request of nearly that age is taken", async {
        loop {
            let (weight, declaration, made_ms) = (weighed.weight, weighed.declaration, now_ms() - 3_590_000);
            let (question, version, nonce, without_lost) = (question.clone(), None, 0, false);
            let seen = client.replica().current().state.position();
            let request = JobRequest { question, version, made_ms, seen, nonce, weight, declaration, without_lost };
            let request = Signed::new(client.network(), &key, request);
            if client.submit(&Entry::Job(request.clone())).await.is_ok() {
                return request.id(client.network());
            }
        }
    })
    .await;
    in_time("it is answered", client.answer(old, &question, drop)).await.unwrap();

    let another = async |_| {
        let job = client.ask(&key, question.clone(), Scope::default()).await.unwrap();
        _ = client.cancel(&key, job).await;
    };
    in_time("the state forgets it", async {
        while client.replica().current().state.jobs().finished(&old).is_some() {
            futures::stream::iter(0..32).for_each_concurrent(None, another).await;
        }
    })
    .await;
    network.home().remember(&client);
    assert_eq!(network.run(&["result", &old.to_string()]).ok().pop().unwrap()["rows"], json!([[rows.len()]]));
}

#[test]
fn a_member_that_drips_a_drivers_uploads_is_left() {
    const UPLOADS: usize = 80;
    let network = Cooperative::up("--nodes 4 --committee 4");
    let rows = network.synthesize(2 * UPLOADS as u64, 1).into_iter().enumerate();
    let rows = Vec::from_iter(rows.map(|(at, row)| ((at % 2).to_string(), row.1)));
    network.load(&rows).ok();
    network.corrupt(0, "dawdler");
    // Each begins with a member that it picks by lot. The liar would take 72 s.
    let file = network.file(&rows[..2]);
    for _ in 0..8 {
        network.run(&["load", file.to_str().unwrap(), "--timeout", "60s"]).ok();
    }
}
