//! The archive's fragments on real nodes: they outlast the roster, rot and lost disks, and a whole copy brings them back.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_archive::{Object, Scope, Slot};
use ledgerline_cli::local::folders;
use ledgerline_committee::Class;
use ledgerline_ledger::{Candidate, PartitionId, SLOTS, Snapshot};
use ledgerline_node::{Config, Limits};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::archiving::{await_archived, await_partition};
use crate::harness::{Cooperative, eventually, in_time};
use crate::jobs::logged;
use crate::log::connect;
use crate::retiring::{key_of, with_retired_rows};
use crate::trips::UNGUARDED;

/// Options for `local up` under which nearly all is archived, and an hour of the archive's lasts four seconds.
const ARCHIVING: &str = "--indexed-rows 16 --archive-after 1s --epoch 16s --grace 4s";
/// The same with the usual epoch, under which no test lasts until an absent owner's hour is up.
const USUAL_HOURS: &str = "--indexed-rows 16 --archive-after 1s --grace 4s";

/// With one object.
fn archived() -> Cooperative {
    archived_under(&format!("{ARCHIVING} --nodes 4"))
}

fn archived_under(terms: &str) -> Cooperative {
    let network = Cooperative::up(&format!("{UNGUARDED} {terms} --committee 4"));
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
fn a_vanished_members_fragments_are_made_again_as_soon_as_its_shares_are() {
    let network = archived_under(&format!("{USUAL_HOURS} --nodes 4"));
    network.local("add", "1").ok();
    network.kill(&[0]);
    eventually("the others have every fragment", || (1..5).flat_map(|it| fragments(&network, it)).count() == 1024);
    await_fragments(&network, 1024);
}

#[test]
fn the_fragments_of_an_owner_that_dies_without_a_seat_are_made_again_without_waiting_for_the_hour() {
    let network = archived_under(&format!("{USUAL_HOURS} --nodes 7 --council 4"));
    let members = network.members(0);
    let dead = (4..7).find(|index| !members.contains(index)).or((0..4).find(|it| !members.contains(it))).unwrap();
    network.kill(&[dead]);
    let others = || (0..7).filter(|&index| index != dead).flat_map(|index| fragments(&network, index)).count();
    eventually("the others have every fragment", || others() == 1024);
}

#[test]
fn owners_that_have_no_seat_and_come_back_without_their_fragments_are_sent_them_at_once() {
    let network = archived_under(&format!("{USUAL_HOURS} --nodes 7"));
    let members = network.members(0);
    for owner in (0..7).filter(|index| !members.contains(index)) {
        let before = fragments(&network, owner);
        assert!(before.len() > 64);
        network.kill(&[owner]);
        before.iter().for_each(|file| fs::remove_file(file).unwrap());
        network.restart();
        eventually("it has them again", || before.iter().all(|file| file.exists()));
    }
}

/// They refuse fragments from under 64 MB of room.
fn restart_without_room(network: &Cooperative) {
    let limits = Limits { disk_gb: Some(0.06), ..Limits::default() };
    for folder in folders(network.dir()).unwrap() {
        folder.configure(&Config { limits, ..folder.config().unwrap() }).unwrap();
    }
    network.restart();
}

#[test]
fn an_object_is_read_when_every_node_stands_aside_and_when_no_fragment_is_with_its_owner() {
    let network = archived_under(&format!("{USUAL_HOURS} --nodes 5"));
    let before = copy(&network, "before");
    network.kill(&[0, 1, 2, 3, 4]);
    folders(network.dir()).unwrap().iter().for_each(|folder| folder.leave().unwrap());
    restart_without_room(&network);
    Runtime::new().unwrap().block_on(async {
        let client = connect(&network).await;
        let have_asked = |now: &Arc<Snapshot>| now.state.roster().nodes().all(|it| it.contact.leaving).then_some(());
        in_time("all ask to leave", client.replica().until(have_asked)).await;
    });
    assert_eq!(copy(&network, "aside"), before);

    let members = network.members(0);
    let spare = (0..5).find(|index| !members.contains(index)).unwrap();
    network.kill(&[0, 1, 2, 3, 4]);
    for slot in members.iter().flat_map(|&index| files(&network.data(index).join("fragments"))).filter(|it| it.is_dir())
    {
        _ = fs::rename(&slot, network.data(spare).join("fragments").join(slot.file_name().unwrap()));
    }
    network.restart();
    eventually("the owners have too few", || {
        standing(&network)["fewest_fragments"].as_u64().is_some_and(|it| it < 256)
    });
    assert_eq!((copy(&network, "strayed"), &standing(&network)["unreadable_objects"]), (before, &json!(0)));

    network.kill(&[0, 1, 2, 3, 4]);
    network.local("start", &members.iter().map(|index| format!("{index} ")).collect::<String>()).ok();
    eventually("it is out of reach", || standing(&network)["unreadable_objects"] == 1);
    network.restart();
    eventually("it is within reach again", || standing(&network)["unreadable_objects"] == 0);
}

#[test]
fn a_leaver_that_stops_with_fragments_has_not_left() {
    let network = archived_under(&format!("{USUAL_HOURS} --nodes 5 --council 4"));
    let members = network.members(0);
    let spare = (0..5).find(|index| !members.contains(index)).unwrap();
    network.kill(&members);
    restart_without_room(&network);
    let leave = || network.local("leave", &format!("{spare} --shares-only --timeout 180s"));
    std::thread::scope(|scope| {
        let leaving = scope.spawn(leave);
        let refusal = "waiting for some slots' next owners, which have not taken their fragments";
        eventually("it is refused", || !logged(&network, [spare], refusal).is_empty());
        network.kill(&[spare]);
        leaving.join().unwrap().fails(4, "has stopped with fragments to hand on");
    });
}

#[test]
fn a_node_leaves_though_it_has_a_folder_for_the_fragments_of_an_archive_that_has_yet_to_begin() {
    let network = Cooperative::up("--nodes 5 --committee 4 --council 4 --grace 4s");
    network.kill(&[4]);
    fs::create_dir(network.data(4).join("fragments")).unwrap();
    network.restart();
    network.local("leave", "4 --timeout 180s").ok();
}

/// Else anybody could fill every disk.
#[test]
fn owners_take_no_fragment_of_a_sound_object_that_the_log_does_not_list_and_none_of_anothers_slot() {
    let network = archived_under(&format!("{USUAL_HOURS} --nodes 4"));
    let (name, slots) = (await_archived(&network, 1).last.name, Slot::all().take(16).collect());
    let stored = Runtime::new().unwrap().block_on(async {
        let client = connect(&network).await;
        let archive = client.follower().archive(Class::Job);
        let header = archive.header(&name).await.unwrap();
        let (listings, scope) = (archive.read(&header, 0..=u64::MAX).await.unwrap(), header.scope().clone());
        let listed = Object::new(scope.clone(), listings.clone()).unwrap();
        let unlisted = Object::new(Scope { partition: PartitionId(1), ..scope }, listings).unwrap();
        let (id, mut misled) = (archive.slots.owners()[0], client.follower().archive(Class::Job));
        misled.slots.deal(&[Candidate { id, group: id, room: SLOTS }], SLOTS, &name.0, false);
        let others = Slot::all().filter(|&slot| archive.slots.owner(slot) != Some(id)).take(16).collect();
        [archive.put(&listed, &slots).await, archive.put(&unlisted, &slots).await, misled.put(&listed, &others).await]
            .map(|stored| stored.count())
    });
    assert_eq!((stored, (0..4).flat_map(|index| fragments(&network, index)).count()), ([16, 0, 0], 1024));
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

#[test]
#[ignore = "takes three epochs of real time; run by `make check-slow`"]
fn the_groups_can_give_up_a_retired_object_only_once_its_fragments_are_gone() {
    let (network, _) = with_retired_rows();
    let sign = |group: usize| {
        let [own, petition] = [format!("keys/group-{group}.key"), "petition".into()].map(|it| network.dir().join(it));
        let [own, petition] = [&own, &petition].map(|it| it.to_str().unwrap());
        network.run(&["group", "--timeout", "180s", "--key", own, "exclude", "--unreadable", "0", petition])
    };
    sign(0).fails(3, "have the fragments that they need");
    network.kill(&[0, 1, 2, 3]);
    (0..4).flat_map(|index| fragments(&network, index)).for_each(|file| fs::remove_file(file).unwrap());
    network.restart();
    await_fragments(&network, 0);
    (0..3).for_each(|group| _ = sign(group).ok());
    await_partition(&network, "they are given up", |it| it.has_given_up(&(0..2).into()));
}

mod open_bugs {
    use super::*;

    /// They are under the driver's own key, and not under one that the committee can erase.
    #[test]
    #[should_panic(expected = "its tags are still there")]
    fn an_archived_upload_leaves_no_tags_once_it_is_withdrawn_and_erased() {
        let network = archived();
        let (object, driver) = (await_archived(&network, 1).last, key_of(&network, "a").public());
        network.run(&["withdraw", "--driver-id", "a", "--timeout", "180s"]).ok();
        let listings = Runtime::new().unwrap().block_on(async {
            let client = connect(&network).await;
            let is_erased = |now: &Arc<Snapshot>| {
                let partition = now.state.partitions().next().filter(|it| it.custodies().count() == 1)?;
                let saved = *object.positions.end()..=*object.positions.end();
                now.state.exclusions().are_erased(partition.tenure, &driver, &saved).then_some(())
            };
            in_time("it is erased", client.replica().until(is_erased)).await;
            let archive = client.follower().archive(Class::Job);
            archive.read(&archive.header(&object.name).await.unwrap(), 0..=u64::MAX).await.unwrap()
        });
        assert!(listings.iter().all(|it| it.tags.is_empty()), "its tags are still there");
    }
}
