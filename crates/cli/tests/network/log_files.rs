//! Damage that strikes every node's log files at once costs nothing of which a copy is left.

use std::fs;
use std::ops::Range;
use std::path::Path;

use crate::bystanders::await_snapshots;
use crate::decrees::{FOUNDERS, answer, recover, start};
use crate::handoffs::{apart_from_the_council, await_no_handoff, names_in};
use crate::harness::{Cooperative, eventually};
use crate::trips::{Row, UNGUARDED, totals};

/// Where each of a book's frames lies: a length, a checksum of 32 bytes, and the value.
pub fn frames(bytes: &[u8]) -> Vec<Range<usize>> {
    let at = |start: usize| Some(start..start + 36 + u32::from_le_bytes(*bytes[start..].first_chunk()?) as usize);
    std::iter::successors(at(0), |last| at(last.end)).collect()
}

pub fn harm_frame(book: &Path, index: usize, harm: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(book).unwrap();
    let frame = frames(&bytes).swap_remove(index);
    harm(&mut bytes[frame]);
    fs::write(book, bytes).unwrap();
}

fn load(network: &Cooperative, seed: u64) -> Vec<Row> {
    let rows = network.synthesize(2, seed);
    network.load(&rows).ok();
    rows
}

#[test]
fn members_that_start_with_another_hole_in_each_book_mend_them_all() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    let rows = [1, 2, 3, 4].map(|seed| load(&network, seed)).concat();
    // In the first, each record has one copy left. In the second, no checksum is left of the lost one.
    let harms: [fn(&Path, usize); 2] = [
        |book, node| (0..4).filter(|&index| index != node).for_each(|index| harm_frame(book, index, |it| it[60] ^= 1)),
        |book, node| harm_frame(book, node, |frame| frame.fill(0)),
    ];
    for harm in harms {
        await_snapshots(&network, &FOUNDERS);
        network.kill(&FOUNDERS);
        for node in FOUNDERS {
            let log = network.data(node).join("log");
            let is_book = |name: &String| name.trim_end_matches("-latest") == "history-partition-0";
            names_in(&log).into_iter().filter(is_book).for_each(|name| harm(&log.join(name), node));
        }
        network.restart();
        assert_eq!(answer(&network)["rows"], totals(&rows));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_lost_its_snapshot_does_not_cut_its_books_for_an_old_decree() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    let mut rows = load(&network, 1);
    network.kill(&FOUNDERS);
    FOUNDERS.into_iter().for_each(|node| fs::remove_dir_all(network.data(node).join("council")).unwrap());
    start(&network, &FOUNDERS);
    recover(&network, "");
    rows.extend(load(&network, 2));
    await_snapshots(&network, &FOUNDERS);
    network.kill(&FOUNDERS);

    let file = |name| network.data(0).join("log").join(name);
    let starts = || fs::read_to_string(network.log(0)).unwrap().matches(r#""message":"started""#).count();
    let (book, earlier) = (fs::read(file("history-partition-0")).unwrap(), starts());
    ["snapshot", "snapshot.copy", "blocks", "blocks.copy"]
        .into_iter()
        .for_each(|name| fs::write(file(name), "rot").unwrap());
    // Its seat on the council would make the records again.
    fs::remove_dir_all(network.data(0).join("council")).unwrap();
    start(&network, &[0]);
    eventually("it has obeyed the decree again", || starts() > earlier);
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(fs::read(file("history-partition-0")).unwrap() == book, "it has cut its book");
    network.restart();
    assert_eq!(answer(&network)["rows"], totals(&rows));
}

#[test]
fn members_that_can_write_down_nothing_of_the_log_neither_answer_nor_erase_until_they_can() {
    let (network, books) = apart_from_the_council(4..8, 20);
    await_no_handoff(&network);
    let members = network.members(0);
    let file = |node: usize, name: &str| network.data(node).join("log").join(name);
    network.kill(&members);
    for &node in &members {
        _ = fs::remove_file(file(node, "blocks.draft"));
        fs::create_dir(file(node, "blocks.draft")).unwrap();
        fs::create_dir(file(node, "vouched.draft")).unwrap();
        fs::remove_file(file(node, "vouched")).unwrap();
        std::os::unix::fs::symlink("/dev/full", file(node, "vouched")).unwrap();
    }
    network.restart();
    network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "8s"]).fails(4, "");
    assert_eq!(network.status()["open_jobs"], 1, "it was answered");

    network.local("add", "4 --no-council").ok();
    network.local("leave", "4 5 6 7 --shares-only --timeout 1s");
    eventually("others sit", || network.members(0).iter().all(|node| *node >= 8));
    await_no_handoff(&network);
    books.check(&network);
    let has_shares = |node: &usize| !names_in(&network.data(*node).join("seats")).is_empty();
    assert!(members.iter().all(has_shares));

    members.iter().for_each(|&node| fs::remove_dir(file(node, "blocks.draft")).unwrap());
    eventually("they erase", || !members.iter().any(has_shares));
}

#[test]
fn a_book_and_a_copy_of_vouched_that_never_open_are_replaced() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    let mut rows = load(&network, 1);
    await_snapshots(&network, &FOUNDERS);
    network.kill(&[0]);
    let [book, fellows] = [0, 1].map(|node| network.data(node).join("log/history-partition-0"));
    for path in [&book, &book.with_file_name("vouched.copy")] {
        fs::remove_file(path).and_then(|()| std::os::unix::fs::symlink(path, path)).unwrap();
    }
    network.restart();
    eventually("it has the book", || fs::read(&book).is_ok_and(|own| own == fs::read(&fellows).unwrap()));
    assert!(book.with_extension("aside-0").is_symlink());
    rows.extend(load(&network, 2));
    await_snapshots(&network, &[0]);
    await_no_handoff(&network);
    network.kill(&[1]);
    assert_eq!(answer(&network)["rows"], totals(&rows));
}

#[test]
fn files_that_are_deleted_under_all_running_nodes_at_once_are_back_before_a_restart() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    let rows = load(&network, 1);
    let job = answer(&network)["job"].take();
    await_no_handoff(&network);
    await_snapshots(&network, &FOUNDERS);
    let files_of = |node| {
        let data = network.data(node);
        let last_in = |folder| data.join(folder).join(names_in(&data.join(folder)).into_iter().max().unwrap());
        let of_log = ["volume-0", "history-partition-0", "vouched", "vouched.copy", "blocks", "blocks.copy"];
        let (term, seat) = (last_in("council"), last_in("seats"));
        let others = [term.join("share"), term.join("share.copy"), seat.join("deed"), data.with_file_name("lock")];
        Vec::from_iter(of_log.map(|name| data.join("log").join(name)).into_iter().chain(others))
    };
    let files = FOUNDERS.map(files_of).concat();
    let has_all = || files.iter().all(|file| file.exists());
    eventually("they have their files", has_all);
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    eventually("they have them again", has_all);
    network.kill(&FOUNDERS);
    network.restart();
    assert_eq!(network.run(&["result", job.as_str().unwrap()]).ok().pop().unwrap()["rows"], totals(&rows));
    load(&network, 2);
}
