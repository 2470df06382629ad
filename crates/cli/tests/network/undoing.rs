//! Nobody is told that something is done while a decree can undo it, and nobody carries what a decree has undone into the next era.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use ledgerline_client::{Client, Refused, Scope};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{JobId, Rejection, Snapshot};
use ledgerline_query::Question;
use ledgerline_sharing::Seed;

use crate::decrees::{FOUNDERS, OTHERS, apart_with, lose_council, pass, recover, start};
use crate::handoffs::names_in;
use crate::harness::{Cooperative, Ran, eventually, in_time};
use crate::log::connect;

const FOR_REVIEW: &str = "SELECT sum(tip_cents) FROM trips WHERE distance_m > 4321";

fn somebody() -> PublicKey {
    SigningKey::new(&Seed::fresh()).public()
}

async fn ask(network: &Cooperative, client: &Client) -> JobId {
    let analyst = network.home().key("analyst").unwrap();
    in_time("the log has the job", client.ask(&analyst, Question::Sql(FOR_REVIEW.into()), Scope::default()))
        .await
        .unwrap()
}

fn as_group(network: &Cooperative, group: usize, act: &str) -> String {
    format!("group --key {}/keys/group-{group}.key {act}", network.dir().display())
}

/// Has two groups sign, and returns the command of the third, which makes the majority.
fn petition(network: &Cooperative, act: &str) -> String {
    let act = format!("{act} {}/{}", network.dir().display(), act.replace(' ', "-"));
    (0..2).for_each(|group| drop(run(network, &as_group(network, group, &act), "180s").ok()));
    as_group(network, 2, &act)
}

fn run(network: &Cooperative, words: &str, timeout: &str) -> Ran {
    network.run(&Vec::from_iter(words.split(' ').chain(["--timeout", timeout])))
}

fn begin(network: &Cooperative, words: &str) -> Child {
    let mut command = network.command();
    command.args(words.split(' ')).args(["--timeout", "900s"]).stdout(Stdio::null()).stderr(Stdio::piped());
    command.spawn().unwrap()
}

fn end(mut command: Child) -> (Option<i32>, String) {
    eventually("a command ends", || command.try_wait().unwrap().is_some());
    let output = command.wait_with_output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

/// Gives a command until it has had the time to get its entry into the log.
fn is_left_unsecured(network: &Cooperative, words: &str) {
    let mut seconds = 1..;
    eventually("it says what a decree could do", || {
        let ran = run(network, words, &seconds.next().unwrap().to_string());
        ran.fails(4, "");
        ran.stderr.contains("it is in the log") && ran.stderr.contains("a decree could still undo it")
    });
}

/// The committee has all the log so far, and dies.
async fn lose_committee(network: &Cooperative, client: &Client) {
    let height = in_time("the client catches up", client.catch_up()).await.tip.height;
    pass(network, client, &OTHERS, height).await;
    network.kill(&OTHERS);
}

fn decree(network: &Cooperative) {
    lose_council(network);
    start(network, &[FOUNDERS, OTHERS].concat());
    recover(network, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_command_has_confirmed_holds_after_a_decree() {
    let network = apart_with("--reviewers 2");
    let client = connect(&network).await;
    let (job, [analyst, group, driver]) = (ask(&network, &client).await, [(); 3].map(|()| somebody()));
    run(&network, &as_group(&network, 1, &format!("vouch-analyst {analyst}")), "180s").ok();
    run(&network, &petition(&network, &format!("admit {group}")), "180s").ok();
    let (cancel, revoke) = (format!("cancel {job}"), as_group(&network, 1, &format!("revoke {analyst}")));
    let [expel, exclude] =
        [format!("expel {group}"), format!("exclude --driver {driver}")].map(|it| petition(&network, &it));
    let are_done = |now: &Snapshot| {
        let (state, roster) = (&now.state, now.state.roster());
        let is_expelled = !roster.groups().members(client.network()).contains(&group);
        [
            state.jobs().get(&job).is_none(),
            !roster.is_analyst(&analyst),
            is_expelled,
            state.exclusions().is_revoked(&driver),
        ]
    };

    lose_committee(&network, &client).await;
    let [cancelling, revoking, expelling, excluding] =
        [&cancel, &revoke, &expel, &exclude].map(|it| begin(&network, it));
    in_time("the log has them", client.replica().until(|now| (are_done(now) == [true; 4]).then_some(()))).await;
    [&cancel, &revoke, &expel, &exclude].into_iter().for_each(|words| is_left_unsecured(&network, words));
    run(&network, &format!("result {job}"), "3s").fails(4, "");
    let listed = run(&network, "jobs", "180s").ok().remove(0);
    assert!(listed["state"] == "cancelled" && listed["secured"] == false, "{listed}");
    let dropped = ask(&network, &client).await;

    decree(&network);
    // This client has seen the expulsion that the decree lacks.
    assert!(matches!(in_time("it hears of the decree", client.await_lasting(dropped)).await, Err(Refused::Dropped)));
    for (code, said) in [revoking, expelling].map(end) {
        assert_eq!(code, Some(0), "{said}");
    }
    assert_eq!(end(cancelling).0, Some(0));
    let (code, said) = end(excluding);
    assert!(code == Some(3) && said.contains("must sign again"), "{said}");
    assert_eq!(are_done(&*in_time("it catches up", client.catch_up()).await), [true, true, true, false]);
    run(&network, &format!("result {job}"), "180s").fails(3, "cancelled");
    eventually("the list is confirmed", || run(&network, "jobs", "180s").ok()[0]["secured"] == true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancellation_that_is_given_again_goes_by_how_the_job_ended() {
    let network = apart_with("--reviewers 2");
    let client = connect(&network).await;
    let answered = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "180s"]).ok().pop().unwrap();
    let job = ask(&network, &client).await;
    lose_committee(&network, &client).await;
    run(&network, &format!("cancel {}", answered["job"].as_str().unwrap()), "60s").fails(3, "already ended");
    is_left_unsecured(&network, &format!("cancel {job}"));
    let listed = Command::new(env!("CARGO_BIN_EXE_ledgerline"))
        .arg("--network")
        .arg(network.dir())
        .args(["jobs", "--open", "--timeout", "180s"])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&[listed.stdout, listed.stderr].concat()).contains("a decree could still undo"));

    start(&network, &OTHERS);
    run(&network, &format!("cancel {job}"), "180s").ok();
    let stranger = SigningKey::new(&Seed::fresh());
    assert_eq!(in_time("it is refused", client.cancel(&stranger, job)).await, Err(Rejection::Repeated));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_petition_that_was_carried_out_is_confirmed_though_the_majority_has_risen_since() {
    let network = apart_with("--spare-cities 1");
    let client = connect(&network).await;
    run(&network, &petition(&network, &format!("admit {}", somebody())), "180s").ok();
    let acts = [
        format!("exclude --driver {}", somebody()),
        "add-cities tulsa".into(),
        format!("raise-bound {}", client.network().parameters().partition_rows + 1),
        // The sixth group, with which it takes four.
        format!("admit {}", somebody()),
    ];
    let commands = acts.map(|act| petition(&network, &act));
    lose_committee(&network, &client).await;
    commands.iter().chain(&commands).for_each(|words| is_left_unsecured(&network, words));

    start(&network, &OTHERS);
    commands.iter().for_each(|words| drop(run(&network, words, "180s").ok()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_forgets_the_cities_that_a_decree_dropped_though_as_many_are_added() {
    let network = apart_with("--spare-cities 2");
    let client = connect(&network).await;
    let added = async |wanted: [&str; 2]| {
        let has_them = |now: &Arc<Snapshot>| now.state.cities().added(now.state.position()).eq(wanted).then_some(());
        in_time("the log has the cities", client.replica().until(has_them)).await;
        assert_eq!(client.replica().format(None).schema().cities().last_chunk().unwrap(), &wanted);
    };
    let adding = petition(&network, "add-cities tulsa,akron");
    lose_committee(&network, &client).await;
    let mut command = begin(&network, &adding);
    added(["tulsa", "akron"]).await;
    _ = (command.kill(), command.wait());

    decree(&network);
    let adding = petition(&network, "add-cities akron,tulsa");
    run(&network, &adding, "180s").ok();
    added(["akron", "tulsa"]).await;
    // The last signer may ask again whether it lasts.
    run(&network, &adding, "180s").ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_folders_of_terms_that_a_decree_dropped_are_erased_and_stop_no_later_term() {
    let network = Cooperative::up("--nodes 4 --committee 4 --epoch 20s");
    let (terms, term) = (|index| network.data(index).join("council"), || network.status()["term"].as_u64().unwrap());
    eventually("a term has ended", || term() > 0);
    network.kill(&FOUNDERS);
    // Each member has lost the terms that the log knows of, and has what look like later ones.
    let numbers = |index| Vec::from_iter(names_in(&terms(index)).iter().map(|name| name.parse::<u64>().unwrap()));
    let last = FOUNDERS.into_iter().flat_map(numbers).max().unwrap();
    let dropped = Vec::from_iter((last + 2..last + 9).chain([last + 1000]).map(|number| number.to_string()));
    for index in FOUNDERS {
        let known = Vec::from_iter(numbers(index).into_iter().map(|number| terms(index).join(number.to_string())));
        let with_blocks = known.iter().find(|folder| folder.join("log").exists()).unwrap_or(&known[0]);
        for name in &dropped {
            assert!(
                Command::new("cp").arg("-a").arg(with_blocks).arg(terms(index).join(name)).status().unwrap().success()
            );
        }
        known.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    }
    start(&network, &FOUNDERS);
    recover(&network, "");
    let is_clean = |index| names_in(&terms(index)).iter().all(|name| !dropped.contains(name));
    eventually("the old shares are erased", || FOUNDERS.into_iter().all(is_clean));
    let first = term();
    eventually("the log outlasts terms with those numbers", || term() > first + 1);
}
