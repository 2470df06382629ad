//! Damage is reported, never returned as data, and can be repaired.

use super::faulty_disk::FaultyDisk;
use super::*;

fn merged(lengths: impl IntoIterator<Item = usize>) -> (FaultyDisk, Store, Vec<Sample>, String) {
    let disk = FaultyDisk::default();
    let store = disk.store().unwrap();
    let samples = fill(&store, lengths);
    store.tidy().unwrap();
    let [file] = disk.names(".merged").try_into().unwrap();
    (disk, store, samples, file)
}

#[test]
fn every_flipped_byte_and_every_truncation_is_reported_as_damage() {
    let (disk, store, samples, file) = merged([2; 8]);
    let whole = disk.edit(&file, |bytes| bytes.clone());
    for index in 0..whole.len() {
        disk.edit(&file, |bytes| bytes[index] ^= 0x10);
        assert!(matches!(read_back(&store, &samples), Err(Error::Damaged(_))), "byte {index}");
        disk.edit(&file, |bytes| bytes.truncate(index));
        assert!(matches!(read_back(&store, &samples), Err(Error::Damaged(_))), "cut at {index}");
        disk.edit(&file, |bytes| bytes.clone_from(&whole));
    }
    read_back(&store, &samples).unwrap();
}

#[test]
fn columns_that_change_places_are_damage() {
    let (disk, store, samples, file) = merged([2; 8]);
    let column = 16 * 8 + 16;
    disk.edit(&file, |bytes| bytes.rchunks_mut(2 * column).next().unwrap().rotate_left(column));
    assert!(matches!(read_back(&store, &samples), Err(Error::Damaged(_))));
}

#[test]
fn a_scrub_names_the_batches_in_a_bad_block_and_saving_them_again_repairs_it() {
    let (disk, store, samples, file) = merged([3000; 8]);
    assert_eq!(store.scrub(..).unwrap(), []);
    disk.edit(&file, |bytes| *bytes.last_mut().unwrap() ^= 1);
    // The last block holds rows 16,384 and up.
    assert_eq!(store.scrub(..).unwrap(), ids(&samples[5..]));
    assert!(matches!(read_back(&store, &samples), Err(Error::Damaged(id)) if id == samples[5].id));
    read_back(&store, &samples[..5]).unwrap();
    samples[5..].iter().for_each(|sample| sample.save(&store).unwrap());
    assert_eq!(store.scrub(..).unwrap(), []);
    read_back(&store, &samples).unwrap();
}

#[test]
fn merging_goes_round_rotten_segments_and_deletes_them_once_repaired() {
    let disk = FaultyDisk::default();
    let store = disk.store().unwrap();
    let samples = fill(&store, [5; 12]);
    disk.edit("2-at-106.3.batch", |bytes| bytes[60] ^= 1);
    disk.edit("5-at-115.6.batch", |bytes| *bytes.last_mut().unwrap() ^= 1);
    store.tidy().unwrap();
    assert_eq!(disk.names(".batch"), ["2-at-106.3.batch", "5-at-115.6.batch"]);
    assert_eq!((held(&store).len(), store.scrub(..).unwrap()), (11, vec![samples[5].id]));
    [2, 5].into_iter().for_each(|index| samples[index].save(&store).unwrap());
    store.tidy().unwrap();
    assert_eq!(disk.names(".batch").len(), 2);
    read_back(&store, &samples).unwrap();
}

#[test]
fn a_replacement_that_is_unreadable_for_a_while_is_not_undone_by_a_merge() {
    let (disk, store, mut samples, _) = merged([5; 8]);
    samples[3] = Sample::new(3, 1, 5);
    samples[3].save(&store).unwrap();
    let [replacement] = disk.names(".batch").try_into().unwrap();
    disk.edit(&replacement, |bytes| bytes[60] ^= 1);
    samples.extend((8..20).map(|sequence| Sample::new(sequence, 0, 5)));
    samples[8..].iter().for_each(|sample| sample.save(&store).unwrap());
    store.tidy().unwrap();
    disk.edit(&replacement, |bytes| bytes[60] ^= 1);
    read_back(&store, &samples).unwrap();
}

#[test]
fn a_damaged_key_is_reported_and_not_replaced() {
    let (disk, ..) = merged([5; 8]);
    ["key", "key2"].iter().for_each(|name| disk.edit(name, |bytes| bytes[0] ^= 1));
    assert!(matches!(disk.store(), Err(Error::KeyLost)));
}

#[test]
fn an_open_store_mends_its_key_until_it_is_erased() {
    let (disk, store, samples, _) = merged([5; 8]);
    disk.edit("key", |bytes| bytes[0] ^= 1);
    store.mend_key().unwrap();
    let after_a_cut = disk.after_power_cut(&mut Prg::new(&Seed([0; 32])));
    read_back(&after_a_cut.store().unwrap(), &samples).unwrap();
    store.erase().and_then(|()| store.mend_key()).unwrap();
    assert!(disk.names("").is_empty());
}
