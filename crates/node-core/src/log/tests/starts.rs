use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::FutureExt;
use ledgerline_client::Replica;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_council::{Block, CertifiedBlock, Header, Notary, Stage};
use ledgerline_disk::faults::{self, Call};
use ledgerline_disk::{Dir, Result};
use ledgerline_ledger::{
    CertifiedSnapshot, Decree, Endorsed, Entry, Era, Item, Network, Position, Restart, Role, Signed, Snapshot,
    Statement, Vouch,
};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Update;
use ledgerline_sharing::{Digest, Seed};
use tempfile::TempDir;

use super::{DISPLACEMENTS, NAME, TITLE, edit, fail_call, record};
use crate::Folder;
use crate::log::decrees::{bind, read_pledges};
use crate::log::frames::Frames;
use crate::log::{Log, copies};

pub const SNAPSHOT: u64 = 2;
pub const TIP: u64 = 6;
const VOUCHED: [&str; 2] = ["vouched", "vouched.copy"];
const BLOCKS: [&str; 2] = ["blocks", "blocks.copy"];

fn key(number: u8) -> PublicKey {
    SigningKey::new(&Seed([number; 32])).public()
}

pub fn network(notary: &Notary) -> Arc<Network> {
    crate::fixture::network([0, 1, 2, 3].map(key), notary.group_key().0, vec![key(9)], key(9))
}

/// The folder of a stopped node that has a snapshot, and some blocks after it.
pub struct Stopped {
    scratch: TempDir,
    pub notary: Notary,
    blocks: Vec<CertifiedBlock>,
}

impl Stopped {
    pub fn new() -> Self {
        let (notary, mut parent) = (Notary::fresh(), Digest::default());
        let network = network(&notary);
        let group = SigningKey::new(&Seed([9; 32]));
        let next = |height| {
            let vouch = Vouch { key: key(20 + height as u8), role: Role::Analyst };
            let entries = vec![wire::encode(&Item::Entry(Entry::Analyst(Signed::new(&network, &group, vouch))))];
            let (stage, commitment) = (Stage::Within, Header::commit(&entries));
            let header = Header { height, round: height, parent, time_ms: height, stage, entries: commitment };
            parent = header.digest();
            notary.certify(Block { header, entries })
        };
        let node = Self { scratch: tempfile::tempdir().unwrap(), blocks: (1..=TIP).map(next).collect(), notary };
        node.folder().create().unwrap();
        let (log, replica) = node.start().unwrap();
        log.take(&replica, Update { snapshot: Some(node.snapshot(SNAPSHOT)), ..node.update(1..=TIP) }).unwrap();
        node
    }

    pub fn folder(&self) -> Folder {
        Folder::new(self.scratch.path().into())
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.scratch.path().join("data/log").join(name)
    }

    pub fn start(&self) -> Result<(Log, Replica)> {
        let replica = Replica::new(network(&self.notary));
        Ok((Log::open(&self.folder(), key(0), &replica)?, replica))
    }

    pub fn height(&self) -> u64 {
        self.start().unwrap().1.current().tip.height
    }

    pub fn update(&self, heights: RangeInclusive<u64>) -> Update {
        Update { blocks: heights.map(|height| self.blocks[height as usize - 1].clone()).collect(), ..Update::default() }
    }

    pub fn snapshot(&self, height: u64) -> CertifiedSnapshot {
        let replica = Replica::new(network(&self.notary));
        replica.take(self.update(1..=height)).unwrap();
        self.endorse(replica.current().encode())
    }

    fn endorse(&self, snapshot: CertifiedSnapshot) -> CertifiedSnapshot {
        let digest = snapshot.checkpoint().digest(&network(&self.notary));
        CertifiedSnapshot { endorsement: Some(self.notary.endorse(&digest)), ..snapshot }
    }

    fn decree(&self) -> Decree {
        let restart = Restart { era: Era(7), ended: Era(0), position: Position(TIP), unpledged: [].into() };
        let (from, pedigree) = (self.snapshot(TIP).checkpoint(), Digest::default());
        Decree { from, restart, term: 1, members: Vec::new(), key: [3; 96], acceptors: Vec::new(), pedigree }
    }
}

#[test]
fn a_start_at_which_any_call_fails_is_whole_or_refused_and_loses_nothing() {
    let node = Stopped::new();
    copies::write(node.folder().dir().unwrap(), "pledge", &vec![node.decree()]).unwrap();
    for number in 0.. {
        let (failing, has_struck) = fail_call(node.scratch.path(), number);
        if let Ok((log, replica)) = node.start() {
            assert_eq!((replica.current().tip.height, log.pledged.borrow().len()), (TIP, 1), "call {number}");
        }
        drop(failing);
        assert_eq!(node.height(), TIP, "call {number}");
        if !has_struck() {
            return assert!(number > 20);
        }
    }
}

#[test]
fn a_snapshot_outlasts_a_flipped_bit_in_either_copy_and_in_both() {
    let node = Stopped::new();
    let whole = fs::read(node.file("snapshot")).unwrap();
    for names in [&["snapshot"][..], &["snapshot.copy"], &["snapshot", "snapshot.copy"]] {
        for at in [0, 9, 40, whole.len() / 2, whole.len() - 1] {
            names.iter().for_each(|name| edit(&node.file(name), |bytes| bytes[at] ^= 4));
            assert!(node.height() == TIP && fs::read(node.file("snapshot")).unwrap() == whole, "{names:?} at {at}");
        }
    }
}

#[test]
fn a_node_starts_whole_though_any_one_file_never_reads() {
    let node = Stopped::new();
    copies::write(node.folder().dir().unwrap(), "pledge", &vec![node.decree()]).unwrap();
    let of_log = ["snapshot", "snapshot.copy", "blocks", "blocks.copy"].map(|name| node.file(name));
    for path in of_log.into_iter().chain(["pledge", "pledge.copy"].map(|name| node.scratch.path().join(name))) {
        let _failing = faults::fail(&path, Call::Read);
        let (log, replica) = node.start().unwrap();
        assert_eq!((replica.current().tip.height, log.pledged.borrow().len()), (TIP, 1), "{path:?}");
    }
}

#[tokio::test]
async fn a_file_that_cannot_be_read_is_left_alone_unless_another_stands_in_for_it() {
    let cases: [(&[&str], Option<&str>); 6] = [
        (&["blocks"], Some("blocks.copy")),
        (&["vouched"], Some("vouched.copy")),
        (&VOUCHED, None),
        (&["snapshot"], Some("snapshot.copy")),
        (&BLOCKS, None),
        (&["snapshot", "snapshot.copy"], None),
    ];
    for (unreadable, short) in cases {
        let node = Stopped::new();
        let (log, replica) = node.start().unwrap();
        assert!(log.can_vouch_for(&replica.current().state).await);
        short.into_iter().for_each(|name| edit(&node.file(name), |bytes| bytes.truncate(bytes.len() / 2)));
        let failing = Vec::from_iter(unreadable.iter().map(|name| faults::fail(&node.file(name), Call::Read)));
        assert!(node.start().is_err(), "{unreadable:?}");
        drop(failing);
        assert_eq!(node.height(), TIP, "{unreadable:?}");
    }
}

#[test]
fn blocks_that_cannot_be_read_are_left_alone_if_nothing_says_how_far_the_node_has_vouched() {
    let never_marked = |node: &Stopped| VOUCHED.into_iter().for_each(|name| fs::remove_file(node.file(name)).unwrap());
    let run_by_the_first_release = |node: &Stopped| node.folder().set_format(ledgerline_ledger::Rules::FIRST).unwrap();
    for prepare in [never_marked, run_by_the_first_release] {
        let node = Stopped::new();
        prepare(&node);
        fs::remove_file(node.file("blocks.copy")).unwrap();
        for name in ["snapshot", "blocks", "blocks"] {
            let _failing = [name, "snapshot.copy"].map(|name| faults::fail(&node.file(name), Call::Read));
            assert!(node.start().is_err(), "{name}");
        }
        assert_eq!(node.height(), TIP);
    }
}

#[test]
fn a_snapshot_needs_no_second_copy_and_is_not_held_back_by_an_old_one() {
    let node = Stopped::new();
    fs::remove_file(node.file("snapshot.copy")).unwrap();
    assert_eq!(node.height(), TIP);
    fs::write(node.file("snapshot"), wire::encode(&node.snapshot(TIP))).unwrap();
    BLOCKS.into_iter().for_each(|name| fs::write(node.file(name), []).unwrap());
    assert_eq!(node.height(), TIP);
}

#[test]
fn blocks_wait_on_disk_for_a_snapshot_that_is_lost() {
    let node = Stopped::new();
    ["snapshot", "snapshot.copy"].into_iter().for_each(|name| edit(&node.file(name), |bytes| bytes.truncate(50)));
    assert_eq!(node.height(), 0);
    let (log, replica) = node.start().unwrap();
    log.take(&replica, Update { snapshot: Some(node.snapshot(SNAPSHOT)), ..Update::default() }).unwrap();
    assert_eq!((replica.current().tip.height, node.height()), (TIP, TIP));
}

#[test]
fn blocks_behind_a_damaged_one_wait_on_disk_until_it_is_fetched() {
    let harms: [fn(&mut [u8]); 2] = [|frame| frame[60] ^= 1, |frame| frame[..80].fill(0)];
    for harm in harms {
        let node = Stopped::new();
        let second = fs::read(node.file("blocks")).unwrap().len() / 4;
        BLOCKS.into_iter().for_each(|name| edit(&node.file(name), |bytes| harm(&mut bytes[second..])));
        assert_eq!(node.height(), 3);
        let (log, replica) = node.start().unwrap();
        log.take(&replica, node.update(4..=4)).unwrap();
        assert_eq!((replica.current().tip.height, node.height()), (TIP, TIP));
    }
}

const HARMS_TO_THE_END: [fn(&mut Vec<u8>); 4] = [
    |bytes| *bytes.last_mut().unwrap() ^= 1,
    |bytes| bytes.last_chunk_mut::<80>().unwrap().fill(0),
    |bytes| bytes.truncate(bytes.len() - 1),
    Vec::clear,
];

#[test]
fn the_last_block_outlasts_any_damage_to_one_file() {
    let node = Stopped::new();
    for (number, harm) in HARMS_TO_THE_END.into_iter().enumerate() {
        for name in BLOCKS {
            edit(&node.file(name), harm);
            assert_eq!(node.height(), TIP, "harm {number} to {name}");
        }
    }
}

/// Whether a node pledges itself to a decree from some height, once a block is damaged in both files and it has started twice.
fn pledges_itself(from: u64, damaged: u64) -> bool {
    let node = Stopped::new();
    let length = fs::read(node.file("blocks")).unwrap().len() / (TIP - SNAPSHOT) as usize;
    let at = length * (damaged - SNAPSHOT - 1) as usize + 60;
    BLOCKS.into_iter().for_each(|name| edit(&node.file(name), |bytes| bytes[at] ^= 1));
    assert_eq!(node.height(), damaged - 1);
    let (log, replica) = node.start().unwrap();
    bind(&log, &replica, Decree { from: node.snapshot(from).checkpoint(), ..node.decree() }).is_some()
}

#[test]
fn a_node_pledges_itself_to_no_decree_that_drops_the_blocks_behind_a_damaged_one() {
    assert_eq!([3, TIP - 1, TIP].map(|from| pledges_itself(from, 4)), [false, false, true]);
}

#[test]
fn blocks_are_kept_until_their_records_are_on_disk() {
    for call in [Call::Write, Call::Sync] {
        let node = Stopped::new();
        let ((log, _), failing) = (node.start().unwrap(), faults::fail(&node.file(NAME), call));
        let blocks = || fs::read(node.file("blocks")).unwrap();
        let before = blocks();
        log.histories.append(TITLE, 0, &record(0));
        log.rest_on(node.snapshot(TIP));
        assert!(log.save_snapshot().is_err() && *log.secured.borrow() == SNAPSHOT && blocks() == before);
        drop(failing);
        log.save_snapshot().unwrap();
        assert!(blocks().is_empty());
        assert_eq!(node.start().unwrap().0.histories.record(TITLE, 0), Some(record(0)));
    }
}

#[test]
fn no_flipped_bit_changes_a_pledge_but_its_volunteer_can_delete_it() {
    let node = Stopped::new();
    let (home, pledges) = (Dir::open(node.scratch.path()).unwrap(), vec![node.decree()]);
    copies::write(&home, "pledge", &pledges).unwrap();
    for name in ["pledge", "pledge.copy"] {
        let file = home.file_to_write(name).unwrap();
        for (at, byte) in (0..).zip(file.read().unwrap()) {
            file.write_at(at, &[byte ^ 1]).unwrap();
            assert_eq!(read_pledges(&home).unwrap(), pledges, "{name} at {at}");
            file.write_at(at, &[byte]).unwrap();
        }
    }
    home.remove("pledge").unwrap();
    assert!(read_pledges(&home).unwrap().is_empty() && !home.has("pledge.copy").unwrap());
}

#[test]
fn a_pledge_without_a_second_copy_binds_and_stops_the_node_if_it_is_damaged() {
    let node = Stopped::new();
    let (path, bytes) = (node.scratch.path().join("pledge"), wire::encode(&vec![node.decree()]));
    for length in [0, 4, bytes.len() - 1] {
        fs::write(&path, &bytes[..length]).unwrap();
        assert!(node.start().err().unwrap().to_string().contains("cannot tell which decree"));
    }
    fs::write(&path, &bytes).unwrap();
    assert_eq!(*node.start().unwrap().0.pledged.borrow(), [node.decree()]);
}

#[test]
fn no_flipped_bit_in_a_pledge_without_a_second_copy_lets_the_node_vouch_beyond_it() {
    let node = Stopped::new();
    let (home, mut decree) = (Dir::open(node.scratch.path()).unwrap(), node.decree());
    (decree.restart.ended, decree.restart.era) = (Era(1_790_000_000_000), Era(1_800_000_000_000));
    let (era, next) = (decree.restart.ended, Position(decree.restart.position.0 + 1));
    let takes_more = |it: &Decree| it.restart.ended == era && it.from.height > decree.from.height;
    let binds = |it: &Decree| it.restart.era > era && !(takes_more(it) && it.reaches(era, next));
    home.replace("pledge", &wire::encode(&vec![&decree])).unwrap();
    let file = home.file_to_write("pledge").unwrap();
    for (at, byte) in (0..).zip(file.read().unwrap()) {
        for bit in 0..8 {
            file.write_at(at, &[byte ^ (1 << bit)]).unwrap();
            assert!(read_pledges(&home).ok().is_none_or(|all| all.iter().any(binds)), "bit {bit} at {at}");
        }
        file.write_at(at, &[byte]).unwrap();
    }
}

#[test]
fn a_pledge_gets_its_second_copy_at_the_first_start() {
    let node = Stopped::new();
    let path = node.scratch.path().join("pledge");
    fs::write(&path, wire::encode(&vec![node.decree()])).unwrap();
    node.start().unwrap();
    edit(&path, |bytes| bytes[5] ^= 1);
    assert_eq!(*node.start().unwrap().0.pledged.borrow(), [node.decree()]);
}

#[test]
fn what_a_later_release_wrote_stops_the_node_and_stays_as_it_is() {
    let later_state = |node: &Stopped| node.endorse(CertifiedSnapshot { bytes: vec![9], ..node.snapshot(TIP) });
    for case in 0..4 {
        let node = Stopped::new();
        let (home, log) = (Dir::open(node.scratch.path()).unwrap(), Dir::open(&node.file("")).unwrap());
        match case {
            0 => Frames::replace(&log, "blocks", &[9u8]).map(drop),
            1 => copies::write(&log, "snapshot", &9u8),
            2 => log.replace("snapshot", &wire::encode(&later_state(&node))),
            _ => copies::write(&home, "pledge", &9u8),
        }
        .unwrap();
        let files = || ["blocks", "snapshot", "snapshot.copy"].map(|name| log.read(name).unwrap());
        let before = files();
        assert!(node.start().err().unwrap().to_string().contains("this program cannot read it"), "case {case}");
        assert!(files() == before, "case {case}");
    }
}

/// Whether a node pledges itself to a decree that drops its last block, once some files are harmed and it has started twice.
async fn drops_its_last_block(has_vouched: bool, names: &[&str], harm: fn(&mut Vec<u8>)) -> bool {
    let node = Stopped::new();
    let vouch = async || {
        let (log, replica) = node.start().unwrap();
        assert!(!has_vouched || log.can_vouch_for(&replica.current().state).await);
    };
    vouch().await;
    names.iter().for_each(|name| edit(&node.file(name), harm));
    vouch().await;
    let ((log, replica), mut decree) = (node.start().unwrap(), node.decree());
    (decree.from, decree.restart.position) = (node.snapshot(TIP - 1).checkpoint(), Position(TIP - 1));
    let drops = bind(&log, &replica, decree).is_some();
    assert!(drops || bind(&log, &replica, node.decree()).is_some(), "it refuses a decree that keeps everything");
    drops
}

#[tokio::test]
async fn a_decree_may_drop_a_last_block_that_is_damaged_in_both_files_only_if_the_node_has_not_vouched_for_it() {
    for (number, harm) in HARMS_TO_THE_END.into_iter().enumerate() {
        for has_vouched in [true, false] {
            assert_eq!(drops_its_last_block(has_vouched, &BLOCKS, harm).await, !has_vouched, "harm {number}");
        }
    }
}

#[tokio::test]
async fn a_node_starts_and_knows_what_it_has_vouched_for_though_each_file_of_that_in_turn_never_reads() {
    let node = Stopped::new();
    let (log, replica) = node.start().unwrap();
    assert!(log.can_vouch_for(&replica.current().state).await);
    BLOCKS.into_iter().for_each(|name| fs::write(node.file(name), []).unwrap());
    for name in VOUCHED {
        let _failing = faults::fail(&node.file(name), Call::Read);
        assert_eq!(node.start().unwrap().0.vouched.inherited.1, Position(TIP), "{name}");
    }
}

#[test]
fn a_node_that_finds_no_word_of_what_it_has_vouched_for_takes_that_to_be_all_it_has() {
    let node = Stopped::new();
    VOUCHED.into_iter().for_each(|name| fs::remove_file(node.file(name)).unwrap());
    node.start().unwrap();
    BLOCKS.into_iter().for_each(|name| edit(&node.file(name), Vec::clear));
    // It doubts that too, until it has a new block.
    fs::remove_file(node.file("doubt")).unwrap();
    let ((log, replica), mut decree) = (node.start().unwrap(), node.decree());
    (decree.from, decree.restart.position) = (node.snapshot(TIP - 1).checkpoint(), Position(TIP - 1));
    assert!(bind(&log, &replica, decree).is_none() && bind(&log, &replica, node.decree()).is_some());
}

#[tokio::test]
async fn a_node_that_has_lost_its_last_block_and_its_mark_pledges_itself_to_nothing_until_it_has_a_new_block() {
    let cut_the_last_of_four: fn(&mut Vec<u8>) = |bytes| bytes.truncate(bytes.len() / 4 * 3);
    let with_snapshot = HARMS_TO_THE_END.into_iter().chain([cut_the_last_of_four]).map(|harm| (harm, true));
    for (number, (harm, has_snapshot)) in with_snapshot.chain([(Vec::clear as _, false)]).enumerate() {
        let node = Stopped::new();
        let (log, replica) = node.start().unwrap();
        assert!(log.can_vouch_for(&replica.current().state).await);
        BLOCKS.into_iter().for_each(|name| edit(&node.file(name), harm));
        if !has_snapshot {
            copies::remove(&log.dir, "snapshot").unwrap();
        }
        VOUCHED.into_iter().for_each(|name| edit(&node.file(name), Vec::clear));
        let mut dropping = node.decree();
        (dropping.from, dropping.restart.position) = (node.snapshot(TIP - 1).checkpoint(), Position(TIP - 1));
        for _ in 0..2 {
            let (log, replica) = node.start().unwrap();
            assert!(bind(&log, &replica, dropping.clone()).is_none(), "harm {number}");
        }

        let (log, replica) = node.start().unwrap();
        log.take(&replica, node.update(replica.current().tip.height + 1..=TIP)).unwrap();
        assert!(bind(&log, &replica, node.decree()).is_none(), "it may have had a later block");
        let last = node.blocks.last().unwrap().block.header;
        let (height, time_ms, entries) = (TIP + 1, ledgerline_client::now_ms() + 1, Header::commit(&[]));
        let header = Header { height, round: height, parent: last.digest(), time_ms, entries, ..last };
        let blocks = vec![node.notary.certify(Block { header, entries: Vec::new() })];
        log.take(&replica, Update { blocks, ..Update::default() }).unwrap();
        let (log, replica) = node.start().unwrap();
        assert!(bind(&log, &replica, dropping).is_none() && bind(&log, &replica, node.decree()).is_some());
    }
}

#[tokio::test]
async fn a_node_vouches_for_nothing_that_it_cannot_write_down() {
    for call in [Call::Write, Call::Sync] {
        let node = Stopped::new();
        let (log, replica) = node.start().unwrap();
        let failing = ["vouched", "vouched.draft"].map(|name| faults::fail(&node.file(name), call));
        assert!(!log.can_vouch_for(&replica.current().state).await);
        drop(failing);
        assert!(log.can_vouch_for(&replica.current().state).await);
    }
}

#[tokio::test]
async fn a_copy_of_vouched_that_takes_no_writes_gives_way_to_one_that_can_stand_in_for_the_other() {
    for (call, bad) in [(Call::Write, 0), (Call::Write, 1), (Call::Sync, 0), (Call::Sync, 1)] {
        let node = Stopped::new();
        let ((log, replica), failing) = (node.start().unwrap(), faults::fail(&node.file(VOUCHED[bad]), call));
        assert!(log.can_vouch_for(&replica.current().state).await);
        drop(failing);
        fs::remove_file(node.file(VOUCHED[1 - bad])).unwrap();
        assert_eq!(node.start().unwrap().0.vouched.inherited.1, Position(TIP));
    }
}

#[tokio::test]
async fn a_running_node_writes_all_files_of_its_log_again_that_are_deleted_or_replaced() {
    let emptying: fn(&Path) = |path| fs::write(path, []).unwrap();
    for harm in DISPLACEMENTS.into_iter().chain([emptying]) {
        for names in [["snapshot", "snapshot.copy"], BLOCKS, VOUCHED] {
            let node = Stopped::new();
            let (log, replica) = node.start().unwrap();
            assert!(log.can_vouch_for(&replica.current().state).await);
            let is_due = || log.keep_files().map(|()| log.unsaved.notified().now_or_never().is_some()).unwrap();
            assert!(!is_due());
            names.into_iter().for_each(|name| harm(&node.file(name)));
            if is_due() {
                log.save_snapshot().unwrap();
            }
            assert_eq!((node.height(), node.start().unwrap().0.vouched.inherited.1), (TIP, Position(TIP)), "{names:?}");
        }
    }
}

#[tokio::test]
async fn a_node_vouches_for_nothing_that_it_has_written_only_to_files_without_a_name() {
    for harm in DISPLACEMENTS {
        let node = Stopped::new();
        BLOCKS.into_iter().for_each(|name| fs::write(node.file(name), []).unwrap());
        let (log, replica) = node.start().unwrap();
        BLOCKS.into_iter().chain(VOUCHED).for_each(|name| harm(&node.file(name)));
        log.take(&replica, node.update(SNAPSHOT + 1..=TIP)).unwrap();
        assert!(!log.can_vouch_for(&replica.current().state).await);
        log.save_snapshot().unwrap();
        assert!(log.can_vouch_for(&replica.current().state).await);
        assert_eq!((node.height(), node.start().unwrap().0.vouched.inherited.1), (TIP, Position(TIP)));
    }
}

#[test]
fn a_node_helps_no_decree_to_drop_blocks_that_it_has_acted_on_though_its_full_disk_refused_them() {
    let node = Stopped::new();
    BLOCKS.into_iter().for_each(|name| fs::write(node.file(name), []).unwrap());
    let (failing, (log, replica)) = (faults::fail(&node.file("blocks.draft"), Call::Write), node.start().unwrap());
    log.take(&replica, node.update(SNAPSHOT + 1..=TIP)).unwrap();
    assert_eq!(replica.current().tip.height, TIP);
    drop(failing);
    let ((log, replica), mut decree) = (node.start().unwrap(), node.decree());
    assert_eq!(replica.current().tip.height, SNAPSHOT);
    (decree.from, decree.restart.position) = (node.snapshot(SNAPSHOT).checkpoint(), Position(SNAPSHOT));
    assert!(bind(&log, &replica, decree).is_none() && bind(&log, &replica, node.decree()).is_some());
}

#[test]
fn empty_blocks_count_as_synced_only_once_they_are_or_right_after_a_jump() {
    let node = Stopped::new();
    let empty_after = |last: Header| {
        let (height, entries) = (last.height + 1, Header::commit(&[]));
        let header = Header { height, round: height, parent: last.digest(), time_ms: height, entries, ..last };
        Update { blocks: vec![node.notary.certify(Block { header, entries: Vec::new() })], ..Update::default() }
    };
    let synced = |log: &Log| log.last_synced_block().map(|it| it.block.header.height);
    let (empty, (log, replica)) = (empty_after(node.blocks.last().unwrap().block.header), node.start().unwrap());
    log.take(&replica, empty.clone()).unwrap();
    assert_eq!((replica.current().tip.height, synced(&log)), (TIP + 1, Some(TIP)));
    log.save_snapshot().unwrap();
    assert_eq!(synced(&log), Some(TIP + 1));

    fs::remove_dir_all(node.file("")).unwrap();
    let (log, replica) = node.start().unwrap();
    log.take(&replica, Update { snapshot: Some(node.snapshot(TIP)), ..empty }).unwrap();
    assert_eq!(synced(&log), Some(TIP + 1));
}

/// The node has a book with one record, which it cannot get at. It gets a second from a block.
fn lets_go_of_its_blocks_after_a_reprint(node: &Stopped) {
    let (log, _) = node.start().unwrap();
    let has_blocks = || !fs::read(node.file("blocks")).unwrap().is_empty();
    log.histories.append(TITLE, 1, &record(1));
    log.rest_on(node.snapshot(TIP));
    assert!(log.save_snapshot().is_err() && has_blocks() && log.histories.unreadable() == [TITLE]);

    let mut reprint = log.histories.begin_reprint(TITLE, &Default::default()).unwrap();
    reprint.append(vec![record(0)]).unwrap();
    log.histories.install(TITLE, reprint).unwrap();
    log.save_snapshot().unwrap();
    assert!(!has_blocks());
    assert_eq!(node.start().unwrap().0.histories.read(TITLE.history(), 0..2), [0, 1].map(record));
}

#[test]
fn a_node_lets_go_of_its_blocks_once_a_book_that_never_opens_has_been_fetched_anew() {
    let node = Stopped::new();
    std::os::unix::fs::symlink(NAME, node.file(NAME)).unwrap();
    lets_go_of_its_blocks_after_a_reprint(&node);
    assert!(node.file(&Dir::name_aside(NAME, 0)).is_symlink());
}

#[test]
fn a_node_lets_go_of_its_blocks_once_a_book_that_never_reads_has_been_fetched_anew() {
    let node = Stopped::new();
    node.start().unwrap().0.histories.append(TITLE, 0, &record(0));
    let (whole, bad) = (fs::read(node.file(NAME)).unwrap(), node.file(NAME).metadata().unwrap().ino());
    // A bad sector stays with its file, whatever that is called.
    let _failing = faults::inject(node.scratch.path(), move |call, path| match path.metadata() {
        Ok(file) if call == Call::Read && file.ino() == bad => Err(std::io::Error::other("a bad sector")),
        _ => Ok(()),
    });
    lets_go_of_its_blocks_after_a_reprint(&node);
    assert!(fs::read(node.file(&Dir::name_aside(NAME, 0))).unwrap() == whole);
}

#[test]
fn a_node_whose_state_differs_from_the_certified_one_takes_that_and_no_other() {
    let node = Stopped::new();
    let (log, replica) = node.start().unwrap();
    let others = Replica::new(network(&node.notary));
    let mut theirs = Snapshot::clone(&replica.current());
    theirs.state.mark(theirs.tip.moment, &mut vec![Digest::default()]);
    others.publish(theirs.into());
    let add_block = |item: Item| {
        let (tip, entries) = (others.current().tip, vec![wire::encode(&item)]);
        let (height, commitment) = (tip.height + 1, Header::commit(&entries));
        let header = Header { height, round: height, time_ms: height * 60_000, ..node.blocks[0].block.header };
        let block = Block { header: Header { parent: tip.digest, entries: commitment, ..header }, entries };
        let update = Update { blocks: vec![node.notary.certify(block)], ..Update::default() };
        others.take(update.clone()).and_then(|()| log.take(&replica, update)).unwrap();
    };
    add_block(Item::Mark(Digest::default()));
    let certified = node.endorse(others.current().encode());
    let checkpoint = certified.checkpoint();
    add_block(Item::Endorsement(Endorsed { checkpoint, endorsement: [[1; 48]; 2] }));
    log.come_back(&replica, certified.clone());
    assert!(replica.current() != others.current());

    add_block(Item::Endorsement(Endorsed { checkpoint, endorsement: certified.endorsement.unwrap() }));
    add_block(Item::Mark(Digest::default()));
    log.come_back(&replica, others.current().encode());
    assert!(replica.current() != others.current());
    log.come_back(&replica, certified);
    assert!(replica.current() == others.current());
    log.save_snapshot().unwrap();
    assert!(node.start().unwrap().1.current() == others.current());
}
