//! Members whose files have rotted while the whole council was stopped.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::threads::Threads;

const BLOCKS: &str = "log/blocks-values/0000000000000000";

/// A council that has stopped, in which every member has every entry.
async fn stopped(size: usize) -> Threads {
    let mut council = Threads::found(size).await;
    let entries = Vec::from_iter((0..size).map(|index| format!("entry {index}").into()));
    for entry in &entries {
        council.commit(0, bytes::Bytes::clone(entry)).await;
    }
    // An archive checks each value at the first start after it was written, and never again.
    for index in 0..size {
        council.stop(index).await;
        council.start(index, 1).await;
        council.commit(index, format!("{index} is back")).await;
    }
    for index in 0..size {
        council.stop(index).await;
    }
    council
}

fn flip(file: &Path, place: impl FnOnce(&[u8]) -> usize) {
    let mut bytes = fs::read(file).unwrap();
    let at = place(&bytes);
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn rot_entry(council: &Threads, member: usize, entry: &str) {
    let place = |bytes: &[u8]| bytes.windows(entry.len()).position(|window| window == entry.as_bytes()).unwrap();
    flip(&council.config(member).folder.join(BLOCKS), place);
}

fn files_in(folder: PathBuf) -> Vec<PathBuf> {
    let mut files = Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    files.sort();
    files
}

/// Starts all four from the first block, and has each deliver a new entry.
async fn goes_on(mut council: Threads) {
    for index in 0..4 {
        council.start(index, 1).await;
    }
    for index in 0..4 {
        council.commit(index, format!("{index} goes on")).await;
    }
}

#[tokio::test]
async fn a_member_goes_on_without_a_rotten_block_that_its_node_has_applied_and_never_hands_it_out() {
    let mut council = stopped(1).await;
    rot_entry(&council, 0, "entry 0");
    council.start(0, council.log.len() as u64 + 1).await;
    council.commit(0, "it goes on").await;
    let kept = fs::read(council.config(0).folder.join(BLOCKS)).unwrap();
    assert!(!kept.windows(6).any(|window| window == b"ntry 0"));
}

#[tokio::test]
async fn members_that_each_have_another_rotten_block_get_them_from_each_other() {
    let council = stopped(4).await;
    (0..4).for_each(|index| rot_entry(&council, index, &format!("entry {index}")));
    goes_on(council).await;
}

#[tokio::test]
async fn two_of_four_go_on_though_every_file_but_their_last_votes_has_rotted_or_been_cut_short() {
    let council = stopped(4).await;
    for index in [2, 3] {
        let log = council.config(index).folder.join("log");
        let last_votes = files_in(log.join("votes")).pop().unwrap();
        let files = files_in(log).into_iter().filter(|path| path.is_dir()).flat_map(files_in);
        for file in files.filter(|file| *file != last_votes) {
            let bytes = fs::read(&file).unwrap();
            match index {
                2 => flip(&file, |_| 0),
                _ => fs::write(&file, &bytes[..bytes.len() - 1]).unwrap(),
            }
        }
    }
    goes_on(council).await;
}

#[tokio::test]
async fn the_log_goes_on_though_every_members_share_and_bar_have_rotted_and_they_stay_private() {
    let council = stopped(4).await;
    let files = (0..4).flat_map(|index| ["share", "bar"].map(|name| council.config(index).folder.join(name)));
    for file in files {
        for copy in [&file, &file.with_extension("copy")] {
            assert_eq!(fs::metadata(copy).unwrap().mode() & 0o077, 0, "others can read {}", copy.display());
        }
        flip(&file, |bytes| bytes.len() / 2);
    }
    goes_on(council).await;
}

#[tokio::test]
async fn no_block_is_lost_with_the_metadata_of_every_members_archives() {
    let council = stopped(4).await;
    let partitions = (0..4).flat_map(|index| files_in(council.config(index).folder.join("log")));
    for file in partitions.filter(|path| path.to_string_lossy().ends_with("metadata")).flat_map(files_in) {
        fs::write(&file, [fs::read(&file).unwrap(), vec![0; 100]].concat()).unwrap();
    }
    goes_on(council).await;
}

mod open_bugs {
    use std::time::Duration;

    use super::*;

    /// UL14. None of them can tell what it has signed since the last final block.
    #[tokio::test]
    #[should_panic(expected = "the log has stopped")]
    async fn the_log_goes_on_though_every_members_last_votes_have_rotted() {
        let council = stopped(4).await;
        for index in 0..4 {
            flip(&files_in(council.config(index).folder.join("log/votes")).pop().unwrap(), |_| 0);
        }
        assert!(tokio::time::timeout(Duration::from_secs(10), goes_on(council)).await.is_ok(), "the log has stopped");
    }
}
