//! What is left in the nodes' raw folders after handoffs.

use std::fs;
use std::path::{Path, PathBuf};

use ledgerline_cli::local::folders;
use ledgerline_sharing::Fp;
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_store::Store;

use crate::handoffs::{apart_from_the_council, await_no_handoff, leave, names_in};
use crate::harness::{Cooperative, eventually};

/// Every file under a folder.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// The store of a node that has one seat.
pub fn store_of(network: &Cooperative, index: usize) -> PathBuf {
    let seats = network.data(index).join("seats");
    eventually("the node has one seat", || names_in(&seats).len() == 1);
    seats.join(&names_in(&seats)[0]).join("shares")
}

/// What a thief with a copy of a node's store reads of the first batch.
pub fn steal(network: &Cooperative, index: usize) -> Vec<Fp> {
    steal_batch(network, index, 0)
}

/// The same of any batch.
pub fn steal_batch(network: &Cooperative, index: usize, batch: u64) -> Vec<Fp> {
    let (store, mut shares) = (store_of(network, index), None);
    eventually("the batch is in the store", || {
        let loot = tempfile::tempdir().unwrap();
        names_in(&store).iter().for_each(|name| _ = fs::copy(store.join(name), loot.path().join(name)));
        let copy = Store::open(loot.path()).unwrap();
        shares = copy
            .batches(batch..=batch)
            .unwrap()
            .first()
            .map(|held| copy.snapshot(&[held.id]).unwrap().elements().unwrap());
        shares.is_some()
    });
    shares.unwrap().into_vec()
}

#[test]
fn shares_from_before_and_after_a_handoff_do_not_fit_and_release_leaves_no_trace_of_the_old() {
    let (network, books) = apart_from_the_council(4..10, 300);
    let (members, nodes) = (network.members(0), folders(network.dir()).unwrap());
    let old = Vec::from_iter(members.iter().map(|&index| steal(&network, index)));
    // A second name for a key's file shows what becomes of its blocks on the disk.
    let (mut traces, mut blocks) = (Vec::new(), Vec::new());
    for &index in &members {
        let secrets =
            [files_in(&store_of(&network, index)), files_in(&nodes[index].path().join("epoch-keys"))].concat();
        for (path, bytes) in secrets.into_iter().filter_map(|path| fs::read(&path).ok().map(|bytes| (path, bytes))) {
            let is_key = bytes.len() < 100;
            traces.push(bytes[if is_key { 0 } else { bytes.len() / 2 }..][..32].to_vec());
            let link = network.dir().join(format!("blocks-{}", blocks.len()));
            blocks.extend((is_key && fs::hard_link(path, &link).is_ok()).then_some(link));
        }
    }
    traces.extend(old.iter().map(|shares| Fp::as_bytes(&shares[..1]).to_vec()));
    let holds_a_trace = |path: &PathBuf| {
        let bytes = fs::read(path).unwrap_or_default();
        traces.iter().any(|trace| bytes.windows(trace.len()).any(|window| window[0] == trace[0] && window == trace))
    };
    let raw_files = || members.iter().flat_map(|&index| files_in(nodes[index].path()));
    assert!(blocks.len() >= 8 && raw_files().filter(holds_a_trace).count() >= 12);

    leave(&network, [members[3]]);
    await_no_handoff(&network);
    eventually("no old key or share is in any file", || !raw_files().any(|path| holds_a_trace(&path)));
    assert!(blocks.iter().all(|link| fs::read(link).unwrap().iter().all(|&byte| byte == 0)));

    let new = Vec::from_iter(network.members(0).iter().map(|&index| steal(&network, index)));
    let secret = interpolate(&[(0, &old[0]), (1, &old[1])], Point::SECRET);
    assert!(interpolate(&[(2, &new[2]), (3, &new[3])], Point::SECRET) == secret);
    for (before, after) in (0..4).flat_map(|before| (0..4).map(move |after| (before, after))) {
        let guess = match before == after {
            true => {
                new[after].iter().zip(&old[before]).zip(&secret).map(|((new, old), it)| *new - *old + *it).collect()
            }
            false => interpolate(&[(before, &old[before]), (after, &new[after])], Point::SECRET),
        };
        assert!(guess.iter().zip(&secret).all(|(guess, secret)| guess != secret), "seats {before} and {after}");
    }
    books.check(&network);
}

#[test]
fn small_batches_share_files_and_only_a_partitions_own_members_keep_its_whole_history() {
    const BATCHES: usize = 30;
    let (network, mut books) = apart_from_the_council(4..11, 20);
    (1..BATCHES).for_each(|_| books.load(&network, 20));
    // The key counts once.
    let files = |index| names_in(&store_of(&network, index)).iter().filter(|name| *name != "key2").count();
    let is_merged = |index| files(index) < BATCHES / 3;
    eventually("small segments are merged", || network.members(0).into_iter().all(is_merged));
    for _ in 0..2 {
        leave(&network, [network.members(0)[0]]);
        await_no_handoff(&network);
    }

    let (newcomer, tenure) = (network.members(0)[0], &network.status()["partitions"][0]["tenure"]);
    assert!(is_merged(newcomer));
    let length = |index: usize, name: &str| fs::metadata(network.data(index).join("log").join(name)).unwrap().len();
    let histories = |index: usize| {
        let mut names = names_in(&network.data(index).join("log"));
        names.retain(|name| name.starts_with("history-partition-0"));
        names.sort();
        names
    };
    let (whole, latest) = ("history-partition-0", "history-partition-0-latest");
    let resharings = &format!("history-partition-0-tenure-{tenure}")[..];
    eventually("a member keeps no earlier committee's re-sharings", || {
        histories(newcomer) == [whole, latest, resharings]
    });
    eventually("the council keeps only what is recent", || {
        histories(0) == [latest, resharings] && length(0, latest) * 10 < length(newcomer, whole)
    });
    books.check(&network);
}
