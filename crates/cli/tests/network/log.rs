//! Following the log, and believing nothing that the council did not sign.

use std::time::Duration;

use ledgerline_cli::local::folders;
use ledgerline_client::{BadUpdate, Client, Replica, files, now_ms};
use ledgerline_committee::SigningKey;
use ledgerline_council::{Forged, GroupKey, Header};
use ledgerline_ledger::*;
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Call, Follow, Records, Update};
use ledgerline_query::Question;
use ledgerline_sharing::Seed;
use rustix::process::Signal;

use crate::harness::{Cooperative, eventually, in_time};

pub async fn connect(network: &Cooperative) -> Client {
    let (home, key) = (network.home(), SigningKey::new(&Seed::fresh()));
    let client = Client::start(home.network().clone(), &key, None, files::read_hints(&home.hints()));
    in_time("a client is ready", client.ready()).await;
    client
}

pub fn request(client: &Client, analyst: &SigningKey, nonce: u64) -> Signed<JobRequest> {
    let question = Question::Sql("SELECT count(*) FROM trips".into());
    Signed::new(
        client.network(),
        analyst,
        JobRequest {
            question,
            version: None,
            made_ms: now_ms(),
            seen: Position(0),
            nonce,
            weight: 1,
            declaration: Default::default(),
            without_lost: false,
        },
    )
}

/// Adds a record to the public history.
pub async fn ask(network: &Cooperative, client: &Client, nonce: u64) -> Filed {
    let entry = Entry::Job(request(client, &network.home().key("analyst").unwrap(), nonce));
    in_time("the log has the request", client.submit(&entry)).await.unwrap().filed.unwrap()
}

/// Asks one node the same thing until `find` finds something in its answer.
async fn poll<C: Call + Copy, T>(
    (network, client): (&Cooperative, &Client),
    index: usize,
    call: C,
    find: impl Fn(C::Reply) -> Option<T>,
) -> T {
    let folder = &folders(network.dir()).unwrap()[index];
    let peer = folder.peer().unwrap();
    let found = async {
        loop {
            let reply = wire::call(client.follower().endpoint(), peer, call, Duration::from_secs(10)).await;
            match reply.ok().and_then(&find) {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    in_time(&format!("node {index} has what is wanted"), found).await
}

/// A node's snapshot of `position` or later, and at least two blocks after it.
async fn snapshot_and_blocks(network: &Cooperative, client: &Client, index: usize, position: Position) -> Update {
    poll((network, client), index, Follow::AFRESH, |update| {
        let (_, snapshot) = Replica::new(client.network().clone()).verify(update.clone()).unwrap().snapshot?;
        (snapshot.state.position() >= position && update.blocks.len() >= 2).then_some(update)
    })
    .await
}

async fn holds(network: &Cooperative, client: &Client, index: usize, filed: &[Filed]) {
    let accumulator = client.replica().current().state.history(History::Public(0)).unwrap().clone();
    for Filed { history, index: from, record } in filed.iter().cloned() {
        let call = Records { history, from, limit: 1, of: accumulator.count() };
        let proved = poll((network, client), index, call, |mut proofs| proofs.pop()).await;
        assert_eq!(proved.verify(&accumulator, from), Some(record));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_state_that_one_group_has_swollen_travels_in_pieces_and_the_group_is_expelled() {
    let network = Cooperative::up("--nodes 4 --committee 4 --reviewers 2");
    let client = connect(&network).await;
    let groups =
        (0..client.network().charter().groups.len()).map(|index| network.home().key(&format!("group-{index}")));
    let groups = Vec::from_iter(groups.map(Result::unwrap));
    let question = Question::Sql(format!("SELECT count(*) FROM trips{}", " ".repeat(16_200)));
    for analyst in [(); 4].map(|()| SigningKey::new(&Seed::fresh())) {
        let vouch = Signed::new(client.network(), &groups[0], Vouch { key: analyst.public(), role: Role::Analyst });
        in_time("the log has the vouch", client.submit(&Entry::Analyst(vouch))).await.unwrap();
        for nonce in 0..36 {
            let usual = request(&client, &analyst, nonce).statement;
            let held = JobRequest { question: question.clone(), declaration: Declaration::Review, ..usual };
            let entry = Entry::Job(Signed::new(client.network(), &analyst, held));
            in_time("the log has the request", client.submit(&entry)).await.unwrap();
        }
    }
    for index in 0..4 {
        let update = poll((&network, &client), index, Follow::AFRESH, |it| (it.pieces.len() == 3).then_some(it)).await;
        let (mut pieces, snapshot) = (update.pieces, update.snapshot.unwrap());
        let verify = |pieces: &[_]| {
            let endorsed = |key, digest: &_, endorsement: &_| GroupKey(key).endorsed(digest, endorsement);
            snapshot.verify_pieces(client.network(), &Snapshot::default(), pieces, endorsed)
        };
        assert!(snapshot.bytes.is_empty() && verify(&pieces).is_ok());
        pieces.push(pieces[0]);
        assert!(verify(&pieces).is_err(), "a liar could send pieces without end");
    }

    let newcomer = connect(&network).await;
    assert!(newcomer.replica().current().state.jobs().open().len() > 120);
    let sign = |resolved: Resolved, group| resolved.signed_by(client.network(), group);
    let expulsion = groups[1..].iter().fold(Resolved::new(Resolution::Expel(groups[0].public())), sign);
    in_time("the group is expelled", newcomer.submit(&expulsion.into())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_counts_once_and_only_from_somebody_vouched_for() {
    let network = Cooperative::up("--nodes 5 --committee 4");
    let client = connect(&network).await;
    let stranger = Entry::Job(request(&client, &SigningKey::new(&Seed::fresh()), 0));
    assert_eq!(in_time("it is refused", client.submit(&stranger)).await, Err(Rejection::UnknownAnalyst));

    let filed = ask(&network, &client, 0).await;
    let Event::Asked(request) = filed.record.event.clone() else { panic!("{filed:?}") };
    assert_eq!(client.submit(&Entry::Job(request)).await, Err(Rejection::Repeated));
    let later = connect(&network).await;
    assert_eq!(in_time("it is proved", later.record(filed.history, filed.index)).await, filed.record);

    let state = &later.replica().current().state;
    let Draw::Made { seed, .. } = state.draw() else { panic!("{:?}", state.draw()) };
    let committees: Vec<_> = state.partitions().map(|partition| partition.committee.clone()).collect();
    assert_eq!(draw(&state.roster().nodes().copied().collect::<Vec<_>>(), 4, 1, 1, seed), committees);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_cannot_alter_add_or_leave_out_anything() {
    let network = Cooperative::up("--nodes 5 --committee 4");
    let client = connect(&network).await;
    let genuine = snapshot_and_blocks(&network, &client, 4, Position(1)).await;
    let verify = |alter: fn(&mut Update)| {
        let mut update = genuine.clone();
        alter(&mut update);
        Replica::new(client.network().clone()).verify(update).map(drop)
    };
    fn add_entry(update: &mut Update, at: usize) {
        let block = &mut update.blocks[at].block;
        block.entries.push(vec![1].into());
        block.header.entries = Header::commit(&block.entries);
    }
    assert_eq!(verify(|_| ()), Ok(()));
    assert_eq!(verify(|update| update.blocks[0].block.entries.push(vec![1].into())), Err(Forged::Entries.into()));
    assert_eq!(verify(|update| add_entry(update, 0)), Err(BadUpdate::Gap));
    assert!(matches!(verify(|update| add_entry(update, update.blocks.len() - 1)), Err(BadUpdate::Block(_))));
    assert_eq!(verify(|update| _ = update.blocks.remove(0)), Err(BadUpdate::Gap));
    assert_eq!(verify(|update| update.snapshot = None), Err(BadUpdate::Gap));
    let not_endorsed = Err(SnapshotError::NotEndorsed.into());
    assert_eq!(verify(|update| update.snapshot.as_mut().unwrap().bytes[30] ^= 1), not_endorsed);
    assert_eq!(verify(|update| update.snapshot.as_mut().unwrap().endorsement = None), not_endorsed);
    fn spoil(update: &mut Update, key: usize) {
        update.snapshot.as_mut().unwrap().endorsement.as_mut().unwrap()[key][0] ^= 0x20;
    }
    assert_eq!([verify(|update| spoil(update, 0)), verify(|update| spoil(update, 1))], [not_endorsed; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_with_empty_old_or_damaged_disks_catch_up() {
    let network = Cooperative::up("--nodes 7 --committee 4 --council 4");
    let client = connect(&network).await;
    let mut filed = vec![ask(&network, &client, 0).await];
    network.kill(&[0, 4, 5, 6]);
    let roll_back = network.back_up(5);
    network.local("start", "5 6").ok();
    filed.push(ask(&network, &client, 1).await);
    snapshot_and_blocks(&network, &client, 6, filed[1].record.position).await;
    holds(&network, &client, 6, &filed).await;

    network.kill(&[5, 6]);
    network.wipe(0);
    network.wipe(4);
    roll_back();
    let history = network.data(6).join("log/volume-0");
    let mut rotten = std::fs::read(&history).unwrap();
    rotten[50] ^= 1;
    std::fs::write(history, rotten).unwrap();
    network.restart();

    filed.push(ask(&network, &client, 2).await);
    for index in [0, 4, 5, 6] {
        holds(&network, &client, index, &filed).await;
    }
    // The council now has a quorum only if its wiped member votes again.
    network.kill(&[1]);
    ask(&network, &client, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_and_clients_get_round_nodes_that_hang() {
    let network = Cooperative::up("--nodes 7 --committee 4 --council 4");
    let client = connect(&network).await;
    for council_member in 0..4 {
        network.signal(Signal::STOP, &[council_member, 5, 6]);
        let filed = ask(&network, &client, council_member as u64).await;
        holds(&network, &client, 4, &[filed]).await;
        network.signal(Signal::CONT, &[council_member, 5, 6]);
    }
}

#[test]
fn status_raises_an_alarm_when_too_many_of_the_council_have_stopped() {
    let network = Cooperative::up("--nodes 4 --committee 4 --council 4");
    network.kill(&[1]);
    network.signal(Signal::STOP, &[2]);
    eventually("the alarm is raised", || {
        let printed = std::process::Command::new(&network.program)
            .arg("--network")
            .arg(network.dir())
            .arg("status")
            .output()
            .unwrap()
            .stdout;
        String::from_utf8_lossy(&printed).contains("Alarm: the council lacks 2 of its 4 members")
    });
}
