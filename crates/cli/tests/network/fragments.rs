//! The archive's fragments on real nodes: they outlast the roster, rot and lost disks, and a whole copy brings them back.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::harness::{Cooperative, eventually};
use crate::trips::UNGUARDED;

/// Options for `local up` under which nearly all is archived, and an hour of the archive's lasts four seconds.
const ARCHIVING: &str = "--indexed-rows 16 --archive-after 1s --epoch 16s --grace 4s";

/// With one object.
fn archived() -> Cooperative {
    let network = Cooperative::up(&format!("{UNGUARDED} {ARCHIVING} --nodes 4 --committee 4"));
    let rows = Vec::from_iter(network.synthesize(70, 1).into_iter().map(|row| ("a".to_owned(), row.1)));
    network.load(&rows).ok();
    await_fragments(&network, 1024);
    network
}

fn standing(network: &Cooperative) -> Value {
    network.status()["partitions"][0]["archive"].clone()
}

#[track_caller]
fn await_fragments(network: &Cooperative, fewest: u64) {
    eventually(&format!("the scarcest object has {fewest} fragments"), || {
        standing(network)["fewest_fragments"] == fewest
    });
}

fn files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

fn fragments(network: &Cooperative, index: usize) -> Vec<PathBuf> {
    files(&network.data(index).join("fragments")).iter().flat_map(|slot| files(slot)).collect()
}

/// Makes or completes a whole copy, and returns its files.
fn copy(network: &Cooperative, folder: &str) -> BTreeMap<String, Vec<u8>> {
    let folder = network.dir().join(folder);
    network.run(&["archive", "copy", folder.to_str().unwrap(), "--timeout", "180s"]).ok();
    files(&folder)
        .iter()
        .map(|file| (file.file_name().unwrap().to_str().unwrap().into(), fs::read(file).unwrap()))
        .collect()
}

#[test]
fn an_object_outlasts_a_roster_that_grows_and_is_wholly_replaced_and_leavers_keep_no_fragment() {
    let network = archived();
    let before = copy(&network, "before");
    network.local("add", "6").ok();
    network.local("leave", "0 1 2 3 --timeout 180s").ok();
    assert!((0..4).all(|index| fragments(&network, index).is_empty()));
    network.kill(&[0, 1, 2, 3]);
    assert_eq!((before.len(), copy(&network, "after")), (1, before));
    await_fragments(&network, 1024);
}

#[test]
fn fragments_that_rot_or_go_with_a_disk_are_made_again_but_a_missing_folder_is_waited_for() {
    let network = archived();
    // Slots may move meanwhile, so it does not matter who has which.
    let all = || {
        let files = (0..4).flat_map(|index| fragments(&network, index));
        let mut all = Vec::from_iter(files.map(|file| fs::read(file).unwrap_or_default()));
        all.sort();
        all
    };
    let sound = all();
    assert_eq!(sound.len(), 1024);
    network.kill(&[0]);
    let (folder, node) = (network.data(0).join("fragments"), network.data(0).with_file_name("."));
    fs::remove_dir_all(&folder).unwrap();
    let accepted = network.run(&["node", "accept-data", node.to_str().unwrap()]).ok();
    assert!(accepted[0].to_string().contains("fragments is missing"), "{accepted:?}");
    network.restart();
    fragments(&network, 1).iter().for_each(|file| fs::write(file, "rot").unwrap());
    eventually("every fragment is on one disk, and is sound", || all() == sound);
}

#[test]
fn a_whole_copy_reseeds_a_network_that_has_lost_every_fragment() {
    let network = archived();
    let before = copy(&network, "copy");
    let (folder, key) = (network.dir().join("copy"), network.dir().join("keys/group-0.key"));
    fs::write(&files(&folder)[0], "rot").unwrap();
    assert_eq!(copy(&network, "copy"), before);

    network.kill(&[0, 1, 2, 3]);
    (0..4).flat_map(|index| fragments(&network, index)).for_each(|file| fs::remove_file(file).unwrap());
    network.restart();
    await_fragments(&network, 0);
    assert_eq!(
        standing(&network),
        json!({"objects": 1, "fewest_fragments": 0, "scarce_objects": 1, "unreadable_objects": 1})
    );
    let vain = network.dir().join("vain");
    network.run(&["archive", "copy", vain.to_str().unwrap()]).fails(4, "1 objects could not be fetched");

    let put = network.run(&["archive", "put", folder.to_str().unwrap(), "--key", key.to_str().unwrap()]).ok();
    assert_eq!(put, [json!({"event": "put", "objects": 1, "fragments": 1024, "scarce": 0})]);
    await_fragments(&network, 1024);
    assert_eq!(copy(&network, "after"), before);
}
