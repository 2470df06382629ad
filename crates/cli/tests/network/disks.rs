//! Members whose disks are new, old, rotten or out of order, and who go on answering musters.

use std::fs;
use std::path::PathBuf;

use ledgerline_cli::local::folders;
use serde_json::Value;

use crate::books::{Books, holders};
use crate::handoffs::{apart_from_the_council, await_no_handoff, names_in};
use crate::harness::{Cooperative, eventually};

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

#[test]
fn the_data_outlives_a_new_disk_at_each_member_in_turn_with_no_node_to_spare() {
    let (network, books) = apart_from_the_council(4..8, 300);
    for index in 4..8 {
        repaired_after(&network, || lose_keys(&network, &[index], false));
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
fn a_member_that_cannot_read_its_shares_is_no_holder_until_it_can() {
    let (network, books) = apart_from_the_council(4..8, 300);
    let (shares, aside) = (seat_folder(&network, 4).join("shares"), network.dir().join("aside"));
    let segment = shares.join(names_in(&shares).into_iter().find(|name| name != "key").unwrap());
    network.kill(&[4]);
    // A link to itself cannot be opened, and not for a reason that counts as rot.
    fs::rename(&segment, &aside).and_then(|()| std::os::unix::fs::symlink(&segment, &segment)).unwrap();
    network.restart();
    eventually("it says so", || holders(&network, &partition(&network)) == [5, 6, 7]);

    network.kill(&[4]);
    fs::rename(aside, segment).unwrap();
    network.restart();
    await_no_handoff(&network);
    books.check(&network);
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
