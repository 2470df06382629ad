//! A directory says what has been archived of each driver, and proves it.

use std::fs;

use ledgerline_archive::Name;
use ledgerline_archive::directory::{Account, Catalogued, Directory, DirectoryFile, DirectoryRoot, KeyRange};
use ledgerline_disk::Dir;
use tempfile::TempDir;

use crate::*;

fn catalogued(number: u64) -> Catalogued {
    let scope = Scope { partition: PartitionId(2), batches: number..number + 1 };
    Catalogued { name: Name(Digest::of("object", &number)), scope, key: 1000 + number }
}

/// Each driver has one upload in each of two objects.
fn directory(drivers: usize) -> Directory {
    let (listings, mut directory) = (listings(vec![3; 2 * drivers]), Directory::default());
    for number in 0..2 {
        directory.add(catalogued(number as u64), &Vec::from_iter(listings.iter().skip(number).step_by(2).cloned()));
    }
    directory
}

fn open(bytes: &[u8], root: &DirectoryRoot) -> Option<DirectoryFile> {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("directory"), bytes).unwrap();
    DirectoryFile::open(Dir::open(folder.path()).unwrap().file("directory").unwrap().unwrap(), root).unwrap()
}

fn account<'a>(listings: impl IntoIterator<Item = &'a Listing>) -> Account {
    let mut account = Account::default();
    listings.into_iter().for_each(|listing| account.add(listing));
    account
}

#[test]
fn an_account_counts_every_upload_and_ranges_only_the_encrypted_ones_by_key() {
    let mut listings = listings([1, 2, 3, 4, 5, 6, 7]);
    listings.iter_mut().zip(40..).for_each(|(listing, sequence)| listing.upload.sequence = sequence);
    let range = |key, first, last| KeyRange { key, positions: Position(first)..=Position(last) };
    let Account { next_sequence, rows, last_link, keys, .. } = account(&listings);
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
        assert_ne!(account(recalled).running_hash, account(&listings).running_hash);
    }
}

#[test]
fn a_page_proves_a_drivers_account_or_that_it_has_none() {
    for drivers in [0, 1, 16, 17, 300] {
        let directory = directory(drivers);
        let (root, bytes) = directory.encode();
        let (file, listings) = (open(&bytes, &root).unwrap(), listings(vec![3; 2 * drivers]));
        assert_eq!(file.catalogue().unwrap().unwrap(), [catalogued(0), catalogued(1)]);
        assert_eq!(file.read().unwrap().unwrap(), directory);
        for driver in (0..drivers + 20).map(|number| key("driver", number)) {
            let proved = file.proof(&driver).unwrap().unwrap().account(&root, &driver).unwrap();
            assert_eq!(proved, account(listings.iter().filter(|it| it.upload.driver == driver)));
        }
    }
}

#[test]
fn neither_another_page_nor_another_directorys_can_deny_an_account() {
    let ((root, bytes), (older_root, older)) = (directory(300).encode(), directory(299).encode());
    let (file, driver) = (open(&bytes, &root).unwrap(), key("driver", 299));
    let own = file.proof(&driver).unwrap().unwrap();
    let others = (0..299).map(|number| file.proof(&key("driver", number)).unwrap().unwrap()).filter(|it| *it != own);
    let stale = open(&older, &older_root).unwrap().proof(&driver).unwrap().unwrap();
    let denials = Vec::from_iter(others.chain([stale]).map(|proof| proof.account(&root, &driver)));
    assert!(denials.len() > 250 && denials.iter().all(Option::is_none));
    assert!(open(&older, &root).is_none());
}

#[test]
fn no_damaged_file_is_believed() {
    let (root, bytes) = directory(17).encode();
    for at in (0..130).chain((130..bytes.len()).step_by(37)) {
        let mut changed = bytes.clone();
        changed[at] ^= 0x80;
        for damaged in [&changed, &bytes[..at]] {
            assert!(open(damaged, &root).is_none_or(|file| file.read().unwrap().is_none()), "{at}");
        }
    }
}
