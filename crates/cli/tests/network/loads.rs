//! A lying leader has part of a load shared again, or has a load arrive late, to cost a member a sharing that it has signed for.
//!
//! A member that lost one would be topped up with another, and the answers would be right. So these ask it for the very sharing.

use std::fs;
use std::time::Duration;

use ledgerline_cli::local::folders;
use ledgerline_lab::misleading::{Impostor, Misleader};
use ledgerline_ledger::{Attested, Event, History, Load, PartitionId, Ranges, Resharing, Seats};
use ledgerline_messages::repair_sessions::Rummage;
use ledgerline_messages::wire;
use ledgerline_sharing::Digest;
use rustix::process::Signal;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use crate::books::{Books, await_full_strength};
use crate::decrees::{back_up_logs, pass};
use crate::harness::{Cooperative, DEADLINE, in_time};
use crate::log::connect;
use crate::trips::UNGUARDED;

const FIRST: PartitionId = PartitionId(0);
const VICTIM: usize = 0;
const LIAR: usize = 6;
const PAUSE: Duration = Duration::from_millis(100);

/// A committee of seven, which has a quorum without the liar and its victim, and at least two batches. Returns the victim's seat too.
fn stage() -> (Cooperative, Runtime, Books, Misleader, usize) {
    let network = Cooperative::up(&format!("--nodes 7 --committee 7 --grace 1h {UNGUARDED}"));
    let (runtime, mut books) = (Runtime::new().unwrap(), Books::default());
    (0..2).for_each(|_| books.load(&network, 1));
    await_full_strength(&network);
    let seat = network.members(0).iter().position(|&node| node == VICTIM).unwrap();
    network.kill(&[LIAR]);
    let (liar, _) = Impostor::start(folders(network.dir()).unwrap().remove(LIAR), &runtime);
    (network, runtime, books, liar, seat)
}

/// Has all but those `passed_over` sign for a new sharing.
async fn signed(liar: &mut Misleader, batches: Ranges, passed_over: Seats) -> Attested<Resharing> {
    loop {
        let repair_session = liar.repair_session(0, batches.clone(), false).await.unwrap();
        if let Some(load) = liar.carry(&repair_session, passed_over).await
            && let Some(attested) = liar.attest(&repair_session, vec![load], passed_over).await
            && attested.signatures.len() + passed_over.count() == 7
        {
            return attested;
        }
        sleep(PAUSE).await;
    }
}

/// Waits until the log takes every honest member for a holder, so that no top-up is to come, and the victim has some sharings of the first two batches in its store.
async fn holds(liar: &Misleader, seat: usize, wanted: &[(u64, Digest)]) {
    let (node, call) = (liar.node(), Rummage { partition: FIRST, tenure: 0, batches: (0..2).into(), is_packed: false });
    loop {
        let partition = node.replica().current().state.partition(FIRST).unwrap().clone();
        let holders = partition.holders().with(partition.committee.seat_of(&node.id()).unwrap());
        let follower = node.follower();
        let victim = follower.peer(&partition.committee.members[seat].id).unwrap();
        match wire::call(follower.endpoint(), victim, call.clone(), DEADLINE).await {
            Ok(held) if holders.count() == 7 && wanted.iter().all(|it| held.contains(it)) => return,
            _ => sleep(PAUSE).await,
        }
    }
}

fn last_sharing(load: &Load) -> (u64, Digest) {
    let batch = load.batches.iter().last().unwrap();
    (batch, load.sharing(FIRST, 0, batch))
}

/// A load of the log's last re-sharing.
async fn latest(liar: &Misleader) -> Load {
    let (node, history) = (liar.node(), History::Custody(FIRST, 0));
    let count = node.replica().current().state.history(history).unwrap().count();
    match &node.records(history, count - 1..count).await[0].event {
        Event::Reshared { resharing, .. } => resharing.loads[0].clone(),
        other => panic!("{other:?}"),
    }
}

/// The stopped victim follows the log beyond a height, while its seat cannot open. At its next start that reads all the records together.
async fn catch_up_without_its_seat(network: &Cooperative, height: u64) {
    let (seat, aside) = (network.data(VICTIM).join("seats/partition-0-tenure-0"), network.dir().join("aside"));
    fs::rename(&seat, &aside).and_then(|()| fs::write(&seat, [])).unwrap();
    network.local("start", &VICTIM.to_string()).ok();
    pass(network, &connect(network).await, &[VICTIM], height).await;
    network.kill(&[VICTIM]);
    fs::remove_file(&seat).and_then(|()| fs::rename(&aside, &seat)).unwrap();
}

#[test]
fn a_member_that_was_away_keeps_the_rest_of_a_load_whose_first_batch_was_shared_again() {
    let (network, runtime, books, mut liar, seat) = stage();
    let attack = async {
        let load = loop {
            let attested = signed(&mut liar, (0..2).into(), Seats::default()).await;
            network.kill(&[VICTIM]);
            if liar.submit(attested.clone()).await.is_ok() {
                break attested.statement.loads[0].clone();
            }
            network.local("start", &VICTIM.to_string()).ok();
        };
        while {
            let attested = signed(&mut liar, (0..1).into(), Seats::default().with(seat)).await;
            liar.submit(attested).await.is_err()
        } {}
        catch_up_without_its_seat(&network, liar.node().replica().current().tip.height).await;
        network.local("start", &VICTIM.to_string()).ok();
        holds(&liar, seat, &[last_sharing(&load)]).await
    };
    runtime.block_on(in_time("the member holds what it signed for", attack));
    network.kill(&[1]);
    books.check(&network);
}

/// The victim is passed over, and tops itself up. Then it is given the load, and then it restarts from a state before both.
#[test]
fn a_load_that_arrives_late_covers_no_newer_sharing_even_after_a_restart_from_an_older_state() {
    let (network, runtime, books, mut liar, seat) = stage();
    let (put_back, victim) = (back_up_logs(&network, [VICTIM]), Seats::default().with(seat));
    let attack = async {
        loop {
            sleep(PAUSE).await;
            let repair_session = liar.repair_session(0, (0..2).into(), false).await.unwrap();
            let Some((load, late)) = liar.carry_late(&repair_session, victim).await else { continue };
            network.signal(Signal::STOP, &[VICTIM]);
            let is_taken = liar.pass_over(&repair_session, load.clone(), victim).await.is_some();
            network.signal(Signal::CONT, &[VICTIM]);
            holds(&liar, seat, &[]).await;
            if is_taken && liar.deliver(late).await {
                return [load, latest(&liar).await].each_ref().map(last_sharing);
            }
        }
    };
    let both = runtime.block_on(in_time("the member has taken a load late", attack));
    assert_ne!(both[0], both[1]);
    runtime.block_on(in_time("the member holds both", holds(&liar, seat, &both)));

    network.kill(&[VICTIM, 1]);
    put_back();
    network.local("start", &VICTIM.to_string()).ok();
    books.check(&network);
    runtime.block_on(in_time("the member still holds both", holds(&liar, seat, &both)));
}
