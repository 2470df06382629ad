//! Members whose disks are new, old, rotten or out of order, and who go on answering registrations.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ledgerline_cli::local::folders;
use ledgerline_client::files;
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{CertifiedSnapshot, PartitionId, Snapshot};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{AskFailing, Secured};
use ledgerline_sharing::Seed;
use serde_json::Value;

use crate::books::{Books, await_full_strength, holders};
use crate::exclusions::exclude;
use crate::handoffs::{apart_from_the_council, await_no_handoff, leave, names_in};
use crate::harness::{Cooperative, DEADLINE, eventually, in_time};

fn partition(network: &Cooperative) -> Value {
    network.status()["partitions"][0].take()
}

/// Waits until a committee that is later than the sitting one has taken over, despite a fault.
fn repaired_after(network: &Cooperative, fault: impl FnOnce()) {
    let tenure = partition(network)["tenure"].as_u64();
    fault();
    eventually("another committee sits", || partition(network)["tenure"].as_u64() > tenure);
    await_no_handoff(network);
}

/// Restarts some nodes without their epoch keys, and without their data too unless it is `spared`.
fn lose_keys(network: &Cooperative, indices: &[usize], spared: bool) {
    network.kill(indices);
    for &index in indices {
        fs::remove_dir_all(folders(network.dir()).unwrap()[index].path().join("epoch-keys")).unwrap();
        if !spared {
            network.wipe(index);
        }
    }
    network.restart();
}

/// The folder of a member's only seat.
fn seat_folder(network: &Cooperative, index: usize) -> PathBuf {
    let seats = network.data(index).join("seats");
    eventually("its old seats are erased", || names_in(&seats).len() == 1);
    seats.join(names_in(&seats).remove(0))
}

fn await_waiting(network: &Cooperative, index: usize) {
    eventually("it waits", || fs::read_to_string(network.log(index)).unwrap().contains("waiting for a disk"));
}

fn accept_loss(network: &Cooperative, index: usize) {
    let said = network.run(&["node", "accept-data", network.data(index).parent().unwrap().to_str().unwrap()]).ok();
    assert!(said[0]["lacked"].as_str().unwrap().ends_with("is missing"), "{said:?}");
}

#[test]
fn the_data_outlives_a_new_disk_at_each_member_in_turn_with_no_node_to_spare() {
    let (network, books) = apart_from_the_council(4..8, 300);
    for index in 4..8 {
        repaired_after(&network, || lose_keys(&network, &[index], false));
    }
    books.check(&network);
}

#[test]
fn the_data_outlives_the_emptying_of_each_running_member_in_turn() {
    let (network, books) = apart_from_the_council(4..8, 30);
    for (index, lost) in [(4, ""), (5, "seats"), (6, "log")] {
        let data = network.data(index);
        for name in names_in(&data).into_iter().filter(|name| name.starts_with(lost) && name != "node.log") {
            _ = fs::rename(data.join(&name), network.dir().join(format!("lost-{index}-{name}")));
        }
        await_waiting(&network, index);
        match lost {
            "" => fs::rename(&data, network.dir().join("emptied")).unwrap(),
            _ => accept_loss(&network, index),
        }
        let has_shares = |seat: &String| names_in(&data.join("seats").join(seat).join("shares")).len() > 2;
        eventually("it has the log", || data.join("log/blocks").exists());
        eventually("it has shares", || names_in(&data.join("seats")).iter().any(has_shares));
        await_no_handoff(&network);
    }
    books.check(&network);
}

#[test]
fn running_members_get_their_shares_back_whichever_folder_of_a_seat_is_deleted() {
    let (network, books) = apart_from_the_council(4..8, 30);
    for (index, inner) in [(4, None), (5, Some("shares")), (6, None)] {
        let mut lost = seat_folder(&network, index);
        lost.extend(inner);
        fs::rename(lost, network.dir().join(format!("lost-{index}"))).unwrap();
        await_waiting(&network, index);
        accept_loss(&network, index);
        let seats = network.data(index).join("seats");
        let has_shares = |seat: &String| names_in(&seats.join(seat).join("shares")).len() > 2;
        eventually("it has shares", || names_in(&seats).iter().any(has_shares));
        await_no_handoff(&network);
    }
    books.check(&network);
}

#[test]
fn members_that_have_all_lost_their_epoch_keys_still_hand_their_shares_over() {
    let (network, books) = apart_from_the_council(4..9, 300);
    repaired_after(&network, || lose_keys(&network, &network.members(0), true));
    books.check(&network);
    assert!(network.run(&["verdicts"]).ok().is_empty());
}

#[test]
fn one_new_disk_among_seven_is_repaired_without_waiting_for_the_epoch() {
    let network = Cooperative::up("--nodes 7 --committee 7 --min-drivers 1 --version-gap 0 --grace 4s");
    let mut books = Books::default();
    books.load(&network, 100);
    repaired_after(&network, || lose_keys(&network, &[0], false));
    network.kill(&[1]);
    books.check(&network);
}

#[test]
fn a_member_that_cannot_open_its_seat_is_no_holder_and_is_replaced_once_there_is_another() {
    let (network, books) = apart_from_the_council(4..8, 300);
    let shares = seat_folder(&network, 4).join("shares");
    network.kill(&[4]);
    fs::remove_dir_all(&shares).and_then(|()| fs::write(&shares, "")).unwrap();
    network.restart();
    eventually("it says so", || holders(&network, &partition(&network)) == [5, 6, 7]);

    repaired_after(&network, || _ = network.local("add", "1 --no-council").ok());
    assert!(!network.members(0).contains(&4));
    books.check(&network);
}

#[test]
fn nor_is_it_called_one_while_the_log_stands_still() {
    let (network, _) = apart_from_the_council(4..8, 100);
    let shares = seat_folder(&network, 4).join("shares");
    network.kill(&[0, 1, 2, 3, 4]);
    fs::remove_dir_all(&shares).and_then(|()| fs::write(&shares, "")).unwrap();
    network.local("start", "4");
    assert!(network.running().contains(&4));
    eventually("it is left out", || holders(&network, &partition(&network)) == [5, 6, 7]);
}

/// Makes all of a member's segments unavailable, and returns what mends that.
fn stop_and_fail_reads(network: &Cooperative, index: usize) -> impl FnOnce() + use<> {
    let (shares, aside) = (seat_folder(network, index).join("shares"), network.dir().join(format!("aside-{index}")));
    network.kill(&[index]);
    fs::create_dir(&aside).unwrap();
    let segments = names_in(&shares).into_iter().filter(|name| !name.starts_with("key"));
    let moves = Vec::from_iter(segments.map(|name| (shares.join(&name), aside.join(name))));
    for (segment, aside) in &moves {
        // A link to itself cannot be opened, and not for a reason that counts as rot.
        fs::rename(segment, aside).and_then(|()| std::os::unix::fs::symlink(segment, segment)).unwrap();
    }
    move || moves.into_iter().for_each(|(segment, aside)| fs::rename(aside, segment).unwrap())
}

#[test]
fn a_member_that_cannot_read_its_shares_is_no_holder_until_it_can() {
    let (network, books) = apart_from_the_council(4..8, 300);
    let mend = stop_and_fail_reads(&network, 4);
    network.restart();
    eventually("it says so", || holders(&network, &partition(&network)) == [5, 6, 7]);

    network.kill(&[4]);
    mend();
    network.restart();
    await_no_handoff(&network);
    books.check(&network);
}

#[test]
fn shares_that_no_member_can_read_just_now_are_not_called_lost_and_cannot_be_given_up() {
    let (network, books) = apart_from_the_council(4..8, 300);
    let mends = [4, 5, 6, 7].map(|index| stop_and_fail_reads(&network, index));
    network.restart();
    eventually("they say so", || holders(&network, &partition(&network)).is_empty());
    let question = "SELECT count(*) FROM trips WHERE distance_m > 0";
    network.run(&["query", question, "--timeout", "180s"]).fails(3, "on disks that give errors just now");
    exclude(&network, ["--lost", "0"]).fails(3, "on disks that give errors just now");

    network.kill(&[4, 5, 6, 7]);
    mends.into_iter().for_each(|mend| mend());
    network.restart();
    await_no_handoff(&network);
    books.check(&network);
}

#[test]
fn nor_can_they_once_a_member_is_stopped_to_have_its_disk_mended() {
    let network = Cooperative::up(&format!("{} --nodes 4 --committee 4 --grace 10m", crate::trips::UNGUARDED));
    network.load(&network.synthesize(100, 1)).ok();
    await_full_strength(&network);
    // The log cannot tell segments that are gone from those that have long given errors.
    let seats = [1, 2, 3].map(|index| seat_folder(&network, index).join("shares"));
    network.kill(&[1, 2, 3]);
    for shares in seats {
        let segments = names_in(&shares).into_iter().filter(|name| !name.starts_with("key"));
        segments.for_each(|name| fs::remove_file(shares.join(name)).unwrap());
    }
    network.restart();
    eventually("they say so", || holders(&network, &partition(&network)) == [0]);
    network.kill(&[3]);
    exclude(&network, ["--lost", "0"]).fails(3, "have only just gone silent");
}

/// The log is stopped, so that the moment lasts.
#[tokio::test(flavor = "multi_thread")]
async fn nor_between_a_disks_recovery_and_the_logs_hearing_of_it() {
    let (network, _) = apart_from_the_council(4..8, 100);
    let [mend, ..] = [4, 5, 6, 7].map(|index| stop_and_fail_reads(&network, index));
    network.restart();
    eventually("they say so", || holders(&network, &partition(&network)).is_empty());
    let client = network.home().client(&SigningKey::new(&Seed::fresh()));
    let state = in_time("the client is ready", client.catch_up()).await.state.clone();
    let (endpoint, member) = (client.follower().endpoint(), folders(network.dir()).unwrap()[4].peer().unwrap());
    let claim = Secured { era: state.era(), position: state.position() };
    in_time("it has its claim on disk", async {
        while !wire::call(endpoint, member, claim, DEADLINE).await.is_ok_and(|has| has) {}
    })
    .await;

    network.kill(&network.running());
    mend();
    network.local("start", "4");
    let mut answers = Vec::new();
    in_time("it has answered for a while", async {
        while answers.len() < 20 {
            answers.extend(wire::call(endpoint, member, AskFailing(PartitionId(0)), DEADLINE).await);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    assert_eq!(answers, [true; 20]);
}

#[test]
fn a_member_that_cannot_write_is_replaced() {
    let (network, mut books) = apart_from_the_council(4..9, 300);
    let member = network.members(0)[0];
    let bids = seat_folder(&network, member).join("bids");
    repaired_after(&network, || {
        fs::remove_dir_all(&bids).and_then(|()| fs::write(&bids, "")).unwrap();
        books.load(&network, 10);
    });
    assert!(!network.members(0).contains(&member));
    books.check(&network);
}

#[test]
fn a_committee_that_vanishes_whole_is_missed_by_the_council() {
    let (network, books) = apart_from_the_council(4..8, 300);
    network.kill(&network.members(0));
    eventually("they are absent", || network.status()["absent"].as_array().unwrap().len() == 4);
    network.restart();
    books.check(&network);
}

/// Flips a bit so many eighths of the way through a file. Returns a test of whether the file is as it was.
fn rot(path: &Path, eighths: usize) -> impl Fn() -> bool + use<> {
    let (path, whole) = (path.to_owned(), fs::read(path).unwrap());
    let at = whole.len() * eighths / 8;
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[whole[at] ^ 1], at as u64).unwrap();
    move || fs::read(&path).unwrap() == whole
}

#[test]
fn rot_in_every_members_keys_is_mended_before_a_restart_finds_it() {
    let (network, books) = apart_from_the_council(4..8, 300);
    await_no_handoff(&network);
    let mut keys = Vec::new();
    for (index, folder) in folders(network.dir()).unwrap().into_iter().enumerate().skip(4) {
        let (epoch_keys, store_key) =
            (folder.path().join("epoch-keys"), seat_folder(&network, index).join("shares/key"));
        let last = names_in(&epoch_keys).into_iter().max_by_key(|name| name.parse::<u64>().unwrap()).unwrap();
        keys.extend([store_key, epoch_keys.join(last), folder.identity_path()]);
    }
    // The harness reads the nodes' identities, so it is not asked anything until they are mended.
    let mended = Vec::from_iter(keys.iter().map(|path| rot(path, 4)));
    eventually("the keys are as they were", || mended.iter().all(|is_mended| is_mended()));
    network.kill(&[4, 5, 6, 7]);
    network.restart();
    books.check(&network);
}

/// The committee alone has the records, and no block has them any more.
fn with_archived_records(batches: usize) -> (Cooperative, Books) {
    let (network, mut books) = apart_from_the_council(4..9, 3);
    (1..batches).for_each(|_| books.load(&network, 3));
    leave(&network, [network.members(0)[0]]);
    await_no_handoff(&network);
    (network, books)
}

#[test]
fn rot_in_another_record_at_each_member_is_mended_from_the_good_copies() {
    let (network, books) = with_archived_records(4);
    let members = network.members(0);
    let books_of = Vec::from_iter(members.iter().map(|&index| network.data(index).join("log/history-partition-0")));
    let mended = Vec::from_iter(books_of.iter().zip([1, 3, 5, 7]).map(|(path, eighths)| rot(path, eighths)));
    eventually("the records are as they were", || mended.iter().all(|is_mended| is_mended()));
    network.kill(&members);
    network.restart();
    books.check(&network);
}

#[test]
fn a_record_that_has_rotted_everywhere_keeps_no_later_one_from_being_mended() {
    let (network, _) = with_archived_records(4);
    let members = network.members(0);
    let books_of = Vec::from_iter(members.iter().map(|&index| network.data(index).join("log/history-partition-0")));
    let whole = fs::read(&books_of[0]).unwrap();
    books_of.iter().for_each(|path| drop(rot(path, 1)));
    drop(rot(&books_of[0], 7));
    let half = whole.len() / 2;
    eventually("the later record is as it was", || fs::read(&books_of[0]).unwrap()[half..] == whole[half..]);
}

/// The position of the snapshot on a node's disk.
pub fn snapshot_position(network: &Cooperative, index: usize) -> Option<u64> {
    let certified: CertifiedSnapshot = files::read(&network.data(index).join("log/snapshot")).ok()?;
    Some(borsh::from_slice::<Snapshot>(&certified.bytes).unwrap().state.position().0)
}

#[test]
fn members_whose_records_are_lost_repair_their_other_books_and_salvage_their_shares() {
    // If a late member got its sharing just before the Release, the state still has that record, and it cannot be lost.
    let is_only_in_books = |(network, _): &(Cooperative, Books)| {
        let (tenure, home) = (partition(network)["tenure"].as_u64().unwrap(), network.home());
        let seen = ledgerline_client::recall(home.network(), &home.path().join("checkpoint")).unwrap();
        let history = ledgerline_ledger::History::Custody(ledgerline_ledger::PartitionId(0), tenure);
        seen.state.unconfirmed(history).count() == 0
    };
    let (network, books) = (0..4).map(|_| with_archived_records(1)).find(is_only_in_books).unwrap();
    let (members, tenure) = (network.members(0), partition(&network)["tenure"].clone());
    let book = |index, name: &str| network.data(index).join("log").join(name);
    let (keepers, position) = (network.running(), network.status()["position"].as_u64());
    eventually("no block has the records", || {
        keepers.iter().all(|&index| snapshot_position(&network, index) >= position)
    });
    let batches = book(members[0], "history-partition-0");
    let whole = fs::read(&batches).unwrap();
    network.kill(&keepers);
    for &index in &keepers {
        fs::remove_file(book(index, &format!("history-partition-0-tenure-{tenure}"))).unwrap();
    }
    fs::remove_file(&batches).unwrap();
    network.restart();
    eventually("the other book is back", || fs::read(&batches).is_ok_and(|now| now == whole));
    let has_disclaimed = |&index: &usize| fs::read_to_string(network.log(index)).unwrap().contains("has lost batches");
    eventually("they miss the sharing that no record names", || members.iter().any(has_disclaimed));
    await_full_strength(&network);
    books.check(&network);
}

#[test]
fn councillors_make_the_records_again_from_their_own_blocks_though_a_relay_offers_a_snapshot() {
    let network = Cooperative::up("--nodes 4 --committee 4 --min-drivers 1 --version-gap 0");
    let mut books = Books::default();
    books.load(&network, 30);
    network.local("add", "1 --no-council").ok();
    let position = network.status()["position"].as_u64();
    eventually("the relay has a snapshot that is past the batch", || snapshot_position(&network, 4) >= position);
    // After a restart the relay has no block from before that.
    network.kill(&[0, 1, 2, 3, 4]);
    crate::bystanders::burn_books(&network, 4);
    network.local("start", "4").ok();
    (0..4).for_each(|index| fs::remove_dir_all(network.data(index).join("log")).unwrap());
    restart_after_an_offer(&network);
    books.check(&network);
}

/// Each councillor is first offered a snapshot while it is alone, and its seat cannot start.
fn restart_after_an_offer(network: &Cooperative) {
    for (index, folder) in folders(network.dir()).unwrap().into_iter().enumerate().take(4) {
        let (founders, aside) = (folder.path().join("founders"), network.dir().join("aside"));
        fs::rename(&founders, &aside).unwrap();
        network.local("start", &index.to_string()).ok();
        let has_declined = || {
            let log = fs::read_to_string(network.log(index)).unwrap();
            log.contains("takes no snapshot yet") || log.contains("nobody has handed over")
        };
        eventually("it has been offered one", || has_declined() || snapshot_position(network, index).is_some());
        network.kill(&[index]);
        fs::rename(aside, founders).unwrap();
    }
    network.restart();
}
