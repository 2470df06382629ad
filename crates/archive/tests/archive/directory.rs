//! A directory says what has been archived of each driver, and proves it.

use ledgerline_archive::Name;
use ledgerline_archive::directory::{Account, Catalogued, Directory, DirectoryIndex, KeyRange, OutOfOrder, Proof};

use crate::*;

fn catalogued(batches: std::ops::Range<u64>) -> Catalogued {
    let (name, key) = (Name(Digest::of("object", &batches)), 1000 + batches.start);
    let positions = Position(batches.start)..=Position(batches.end);
    Catalogued { name, scope: Scope { partition: PartitionId(2), batches }, positions, rows: 3, key }
}

/// Two objects, between which some driver's uploads may be divided.
fn directory_of(listings: &[Listing]) -> Directory {
    let (mut directory, (first, second)) = (Directory::default(), listings.split_at(listings.len() / 2));
    directory.add(catalogued(0..10 + first.len() as u64), first).unwrap();
    directory.add(catalogued(10 + first.len() as u64..10_000), second).unwrap();
    directory
}

fn directory(drivers: usize) -> Directory {
    directory_of(&listings(vec![3; 2 * drivers]))
}

fn proof(directory: &Directory, driver: &PublicKey) -> Proof {
    let (root, bytes) = directory.encode();
    let index = DirectoryIndex::decode(&root, &bytes[..DirectoryIndex::len(&root)]).unwrap();
    let page = index.page_of(driver);
    index.proof(page, bytes[index.place(page)].into()).unwrap()
}

fn running_hash<'a>(listings: impl IntoIterator<Item = &'a Listing>) -> Digest {
    let mut account = Account::default();
    listings.into_iter().for_each(|listing| account.add(&listing.tagged()));
    account.running_hash
}

#[test]
fn an_account_counts_every_upload_and_ranges_only_the_encrypted_ones_by_key() {
    let (mut listings, driver) = (listings([1, 2, 3, 4, 5, 6, 7]), key("driver", 0));
    listings
        .iter_mut()
        .zip(40..)
        .for_each(|(it, sequence)| (it.upload.driver, it.upload.sequence) = (driver, sequence));
    let range = |key, first, last| KeyRange { key, positions: Position(first)..=Position(last) };
    let Account { next_sequence, rows, last_link, keys, .. } = directory_of(&listings).drivers[&driver].clone();
    assert_eq!((next_sequence, rows, last_link), (47, 28, listings[6].link()));
    assert_eq!(keys, [range(0, 30, 31), range(1, 32, 33), range(2, 34, 35)]);
}

#[test]
fn a_recall_that_is_cut_short_reordered_or_changed_has_another_running_hash() {
    let listings = listings([2, 2, 2]);
    let (mut changed, [first, second, third]) = (listings[0].clone(), [0, 1, 2].map(|at| &listings[at]));
    changed.tags[0] ^= 1;
    for recalled in
        [vec![first, second], vec![second, third], vec![second, first, third], vec![&changed, second, third]]
    {
        assert_ne!(running_hash(recalled), running_hash(&listings));
    }
}

#[test]
fn an_object_that_is_encrypted_again_leaves_every_account_as_it_was() {
    let (first, mut again) = (listings([2; 6]), listings([2; 6]));
    again.iter_mut().flat_map(|it| &mut it.rows).for_each(|rows| rows.ciphertext.elements.reverse());
    assert_eq!(directory_of(&first).drivers, directory_of(&again).drivers);
}

#[test]
fn an_object_is_refused_twice_after_a_gap_or_with_a_drivers_uploads_out_of_order() {
    let (mut listings, mut directory) = (listings([2, 2]), Directory::default());
    assert_eq!(directory.add(catalogued(0..11), &listings), Err(OutOfOrder));
    listings.reverse();
    assert_eq!(directory.add(catalogued(0..20), &listings), Err(OutOfOrder));
    assert_eq!(directory, Directory::default());
    listings.reverse();
    directory.add(catalogued(0..20), &listings).unwrap();
    assert_eq!(directory.add(catalogued(0..20), &listings), Err(OutOfOrder));
    assert_eq!(directory.add(catalogued(21..30), []), Err(OutOfOrder));
}

#[test]
fn a_page_proves_a_drivers_account_or_that_it_has_none() {
    for drivers in [0, 1, 16, 17, 100] {
        let directory = directory(drivers);
        let (root, bytes) = directory.encode();
        assert!(root.has_catalogue(&directory.catalogue) && !root.has_catalogue(&directory.catalogue[..1]));
        assert_eq!(Directory::decode(&root, &bytes).unwrap(), directory);
        let edges = [0, u8::MAX].map(|byte| PublicKey([byte; 32]));
        for driver in (0..drivers + 20).map(|number| key("driver", number)).chain(edges) {
            let account = directory.drivers.get(&driver).cloned().unwrap_or_default();
            assert_eq!(proof(&directory, &driver).account(&root, &driver), Some(account));
        }
    }
}

#[test]
fn drivers_who_choose_their_pseudonyms_cannot_lengthen_a_proof() {
    let mut listings = listings(vec![3; 500]);
    listings.iter_mut().for_each(|it| it.upload.driver.0[..24].fill(7));
    let (directory, usual) = (directory_of(&listings), directory(16));
    let longest = directory.drivers.keys().map(|driver| proof(&directory, driver).page.len()).max().unwrap();
    assert!(directory.drivers.len() > 200 && longest < 2 * proof(&usual, &key("driver", 0)).page.len());
}

#[test]
fn neither_another_page_nor_another_directorys_can_deny_an_account() {
    let (directory, older, driver) = (directory(100), directory(99), key("driver", 99));
    let (own, root) = (proof(&directory, &driver), directory.encode().0);
    let others = directory.drivers.keys().map(|other| proof(&directory, other)).filter(|it| *it != own);
    let denials = Vec::from_iter(others.chain([proof(&older, &driver)]).map(|proof| proof.account(&root, &driver)));
    assert!(denials.len() > 80 && denials.iter().all(Option::is_none));
    assert!(Directory::decode(&root, &older.encode().1).is_none());
}

/// Driver d is in every d-th object. The first few were made under rules 4.
fn scattered(unindexed: usize, objects: usize) -> Directory {
    let (mut directory, template) = (Directory::with_unindexed(unindexed), listings([2]).remove(0));
    for object in 0..objects {
        let listing = |driver| {
            let upload = Upload { driver: key("driver", driver), ..template.upload.clone() };
            Listing { upload, batch: object as u64, ..template.clone() }
        };
        let listings = Vec::from_iter((1..40).filter(|driver| (object + 1) % driver == 0).map(listing));
        directory.add(catalogued(object as u64..object as u64 + 1), &listings).unwrap();
    }
    directory
}

#[test]
fn a_directory_says_just_which_objects_have_a_driver_but_for_those_of_rules_4() {
    for unindexed in [0, 11] {
        let directory = scattered(unindexed, 40);
        let (root, bytes) = directory.encode();
        let index = DirectoryIndex::decode(&root, &bytes[..DirectoryIndex::len(&root)]).unwrap();
        for number in 1..50 {
            let driver = key("driver", number);
            let (page, annex) = (index.place(index.page_of(&driver)), index.annex_place(index.page_of(&driver)));
            let located = index.locate(&driver, &bytes[page], &bytes[annex.unwrap()]).unwrap();
            let may_have = |object: usize| object < unindexed || (number < 40 && (object + 1).is_multiple_of(number));
            assert!((0..40).all(|object| located.may_be_in(object) == may_have(object)), "{number}");
        }
        assert_eq!(Directory::catalogue_in(&bytes), Some((directory.catalogue.clone(), unindexed)));
        assert_eq!([0..1, 11..12].map(|it| directory.is_unindexed(&it)), [unindexed > 0, false]);
        assert_eq!(Directory::decode(&root, &bytes), Some(directory));
    }
}

/// A table that was keyed before the switch is named after it, and the log demands the same pages.
#[test]
fn a_directory_of_rules_4_is_written_back_as_it_was_and_goes_on_with_annexes() {
    let (root, bytes) = scattered(11, 11).encode();
    let index = DirectoryIndex::decode(&root, &bytes[..DirectoryIndex::len(&root)]).unwrap();
    assert_eq!((root.pages.count(), index.annex_place(0)), (1, None));
    let mut read = Directory::decode(&root, &bytes).unwrap();
    assert_eq!((read.encode(), scattered(40, 11).encode().0), ((root.clone(), bytes), root));
    read.add(catalogued(11..12), []).unwrap();
    assert_eq!(Directory::catalogue_in(&read.encode().1).unwrap().1, 11);
}

#[test]
fn no_damaged_directory_is_believed() {
    let (root, bytes) = directory(17).encode();
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 0x80;
        assert!([&changed, &bytes[..at]].iter().all(|damaged| Directory::decode(&root, damaged).is_none()), "{at}");
    }
}
