//! A whole copy is verified, and brings back an archive that the network has lost.

use std::fs;

use futures::executor::block_on;
use ledgerline_archive::fake::InMemory;
use ledgerline_archive::{Archive, WholeCopy};
use ledgerline_disk::{Dir, Found};
use tempfile::TempDir;

use crate::*;

#[test]
fn a_copy_reseeds_a_network_that_has_lost_every_fragment() {
    let (listings, owners, slots) = (listings([900; 7]), InMemory::default(), dealt(&roster(7, 7), 2));
    let (object, folder) = (object(&listings), TempDir::new().unwrap());
    let archive = Archive { transport: &owners, slots, seed: SEED };
    block_on(archive.put(&object, &Slot::all().collect()));
    let before = block_on(archive.read(object.header(), EVERYBODY)).unwrap();
    let fetched = block_on(archive.fetch(object.header())).unwrap();
    WholeCopy::new(Dir::open(folder.path()).unwrap()).add(&fetched).unwrap();
    owners.network().stores.clear();

    let copy = WholeCopy::new(Dir::open(folder.path()).unwrap());
    let census = block_on(archive.held(&copy.names().unwrap()));
    let [name] = Vec::from_iter(census.out_of_reach())[..] else { panic!("the one object is lost") };
    let Found::Sound(kept) = copy.read(&name).unwrap() else { panic!("the copy has it") };
    assert_eq!(block_on(archive.put(&kept, &census.answered)).count(), SLOTS);
    assert!(before.len() == 7 && block_on(archive.read(object.header(), EVERYBODY)) == Ok(before));
}

#[test]
fn a_copy_tells_which_objects_are_absent_damaged_or_misnamed_and_can_be_mended() {
    let (objects, folder) = ([1, 2, 3, 4].map(|rows| object(&listings([rows]))), TempDir::new().unwrap());
    let (copy, names) =
        (WholeCopy::new(Dir::open(folder.path()).unwrap()), objects.each_ref().map(|it| it.header().name()));
    let file = |index: usize| folder.path().join(names[index].to_string());
    objects[..2].iter().for_each(|object| copy.add(object).unwrap());
    let mut bytes = fs::read(file(1)).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(file(1), bytes).unwrap();
    fs::copy(file(0), file(2)).unwrap();
    assert_eq!(copy.lacking(&names).unwrap(), names[1..]);

    objects[1..].iter().for_each(|object| copy.add(object).unwrap());
    assert_eq!(copy.lacking(&names).unwrap(), []);
}
