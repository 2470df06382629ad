//! The council's promises, seen from outside.

#[path = "council/damage.rs"]
mod damage;
#[path = "council/lines.rs"]
mod lines;
#[path = "support/plan.rs"]
mod plan;
#[path = "council/rests.rs"]
mod rests;
#[path = "support/threads.rs"]
mod threads;
#[path = "support/wires.rs"]
mod wires;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_council::{
    Block, Certificate, Conduct, Config, Convened, Council, Error, Forged, GroupKey, Header, MAX_ENTRY_BYTES, Opening,
    Rejected, found, leader,
};
use threads::{DEADLINE, Threads};
use tokio::time::{sleep, timeout};

#[tokio::test]
async fn all_members_deliver_every_entry_in_one_order() {
    let mut council = Threads::found(7).await;
    let mut entries: Vec<Bytes> = (0..700).map(|index| format!("entry {index}").into()).collect();
    entries.extend((0..5).map(|byte| vec![byte; MAX_ENTRY_BYTES].into()));
    for (index, entry) in entries.iter().enumerate() {
        council.member(index % 7).submit(entry.clone()).unwrap();
    }
    for index in 0..7 {
        council.wait_for(index, &entries).await;
    }
    assert_eq!(council.member(0).submit(vec![0; MAX_ENTRY_BYTES + 1].into()), Err(Rejected::TooLarge));
}

/// The ledger's deadlines rest on knowing who made each block.
#[tokio::test]
async fn every_member_but_a_stopped_one_is_said_to_have_led_blocks() {
    let mut council = Threads::found(4).await;
    let members = Vec::from_iter(council.config(0).members.iter().map(|member| member.key));
    council.stop(0).await;
    let marker = Bytes::from("the first member has stopped");
    council.member(3).submit(marker.clone()).unwrap();
    council.wait_for(3, &[marker]).await;
    let mut leaders = BTreeSet::new();
    while leaders.len() < 3 {
        leaders.insert(leader(council.next(3).await.block.header.round, members.clone()));
    }
    assert!(!leaders.contains(&members[0]));
}

#[tokio::test]
async fn an_idle_council_of_one_makes_empty_blocks_a_heartbeat_apart() {
    let mut council = Threads::found(1).await;
    let (first, second) = (council.next(0).await.block, council.next(0).await.block);
    assert!(first.entries.is_empty() && second.entries.is_empty());
    assert!(second.header.time_ms - first.header.time_ms >= 990);
}

#[tokio::test]
async fn founding_waits_for_every_member() {
    let folder = tempfile::TempDir::new().unwrap();
    let configs = [0, 1, 2, 3].map(|index| plan::config(folder.path(), 4, index));
    let early = futures::future::try_join_all(configs[..3].iter().map(found));
    tokio::pin!(early);
    assert!(timeout(Duration::from_secs(3), &mut early).await.is_err());
    let (early, late) = timeout(DEADLINE, futures::future::try_join(early, found(&configs[3]))).await.unwrap().unwrap();
    assert_eq!(early, [late; 3]);
    assert_eq!(found(&configs[0]).await.unwrap(), late, "a founded folder keeps its key");
}

#[tokio::test]
async fn a_member_refuses_settings_that_are_not_its_councils() {
    let mut council = Threads::found(1).await;
    let start = |config, group| Convened::resume(config, group).err().unwrap();
    council.next(0).await;
    assert!(matches!(start(council.config(0), council.group), Error::Listen(..)));
    let stopped = council.member(0).clone();
    council.stop(0).await;
    assert_eq!(stopped.submit("late".into()), Err(Rejected::Stopped));
    assert!(matches!(start(council.config(0), GroupKey([0; 96])), Error::OtherCouncil));
    assert!(matches!(start(council.config(1), council.group), Error::NotAMember));
}

/// Tells whether any thread has since panicked in some file of the engine's.
fn watch_for_panics(file: &'static str) -> impl Fn() -> bool {
    static HOOK: Mutex<()> = Mutex::new(());
    let (panicked, _alone) = (Arc::new(AtomicBool::new(false)), HOOK.lock());
    let (usual, noted) = (std::panic::take_hook(), panicked.clone());
    std::panic::set_hook(Box::new(move |panic| {
        noted.fetch_or(panic.location().is_some_and(|it| it.file().ends_with(file)), Ordering::SeqCst);
        usual(panic);
    }));
    move || panicked.load(Ordering::SeqCst)
}

#[tokio::test]
async fn a_block_that_rots_under_a_running_member_stops_it_without_a_panic() {
    let has_panicked = watch_for_panics("marshal/core/actor.rs");
    let mut council = Threads::found(1).await;
    for index in 0..12 {
        council.commit(0, format!("entry {index}")).await;
    }
    council.commit(0, "to rot").await;
    council.stop(0).await;
    // It reads no more than eight blocks ahead of its node.
    let (convened, opening) =
        (Convened::resume(council.config(0), council.group).unwrap(), Opening::genesis(&council.group));
    let (member, mut blocks) = convened.open(opening, 1);
    while !member.is_voting() {
        sleep(Duration::from_millis(50)).await;
    }
    let file = council.config(0).folder.join("log/blocks-values/0000000000000000");
    let at = fs::read(&file).unwrap().windows(6).position(|window| window == b"to rot").unwrap();
    fs::OpenOptions::new().write(true).open(file).unwrap().write_at(b"?", at as u64).unwrap();
    timeout(DEADLINE, async { while blocks.next().await.is_some() {} }).await.unwrap();
    assert!(!has_panicked());
}

#[tokio::test]
async fn the_log_takes_no_more_entries_while_its_members_nodes_are_far_behind() {
    let mut council = Threads::found_with(4, |config| Config { backlog: 4, ..config }).await;
    let mut entries = Vec::new();
    let is_final = async |member: &Council| {
        while !member.waiting().is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    // Nobody reads. Eight blocks are read ahead.
    while entries.len() < 20 && timeout(Duration::from_secs(8), is_final(council.member(0))).await.is_ok() {
        entries.push(Bytes::from(format!("entry {}", entries.len())));
        council.member(0).submit(entries[entries.len() - 1].clone()).unwrap();
    }
    assert!(entries.len() < 20, "the log runs away from its nodes");
    for index in 1..4 {
        council.start_reading(index);
    }
    council.commit(0, "they have caught up").await;
}

#[tokio::test]
async fn a_forged_block_is_refused() {
    let (mut council, other) = tokio::join!(Threads::found(4), Threads::found(1));
    council.commit(0, "true").await;
    let (real, group) = (council.log.last().unwrap().clone(), council.group);
    let next = council.next(0).await;
    assert_eq!(borsh::from_slice(&borsh::to_vec(&real).unwrap()).ok(), Some(real.clone()));

    let mut forged = real.clone();
    forged.block.entries = vec!["false".into()];
    assert_eq!(forged.verify(&group), Err(Forged::Entries));
    forged.block.header.entries = Header::commit(&forged.block.entries);
    assert!(forged.verify(&group).is_err());
    assert!(next.certificate.verify(&group, &real.block.header).is_err());

    let mut identity = GroupKey([0; 96]);
    identity.0[0] = 0xc0;
    for group in [other.group, identity, GroupKey([0xff; 96])] {
        assert_eq!(real.verify(&group), Err(Forged::Signature));
    }
    let bytes = borsh::to_vec(&real.certificate).unwrap();
    for place in 0..bytes.len() {
        let mut bytes = bytes.clone();
        bytes[place] ^= 1;
        let forged = borsh::from_slice::<Certificate>(&bytes);
        assert!(!forged.is_ok_and(|forged| forged.verify(&group, &real.block.header).is_ok()), "byte {place}");
    }
}

#[tokio::test]
async fn a_childs_signature_certifies_its_parent_and_no_other_block() {
    let mut council = Threads::found(1).await;
    let (parent, child) = (council.next(0).await.block.header, council.next(0).await);
    let (mut descendants, signed): (Vec<Header>, [u8; 120]) =
        borsh::from_slice(&borsh::to_vec(&child.certificate).unwrap()).unwrap();
    descendants.insert(0, child.block.header);
    let through = |descendants: &[Header]| -> Certificate {
        borsh::from_slice(&borsh::to_vec(&(descendants, signed)).unwrap()).unwrap()
    };
    assert_eq!(through(&descendants).verify(&council.group, &parent), Ok(()));

    let stepparent = Header { time_ms: 0, ..parent };
    assert_eq!(through(&descendants).verify(&council.group, &stepparent), Err(Forged::Ancestry));
    descendants[0].parent = stepparent.digest();
    assert!(through(&descendants).verify(&council.group, &stepparent).is_err());
}

#[tokio::test]
async fn every_round_has_one_beacon_value_even_if_it_made_no_block() {
    let mut council = Threads::found(4).await;
    for index in 0..4 {
        council.commit(index, format!("member {index} is up")).await;
    }
    council.stop(3).await;
    for index in 0..12 {
        council.commit(index % 3, format!("entry {index}")).await;
    }
    let rounds: Vec<_> = council.log.iter().map(|certified| certified.block.header.round).collect();
    let failed = rounds.windows(2).rfind(|pair| pair[1] > pair[0] + 1).expect("the stopped member had a turn")[1] - 1;
    let values = [failed, failed + 1].map(|round| {
        let proofs: Vec<_> = (0..3).filter_map(|index| council.member(index).beacon(round)).collect();
        assert!(proofs.iter().all(|proof| *proof == proofs[0]));
        assert_eq!(council.group.beacon(round + 1, &proofs[0]), None);
        council.group.beacon(round, &proofs[0]).unwrap()
    });
    assert_ne!(values[0], values[1]);
    assert_eq!(council.member(0).beacon(failed + 1000), None);
}

#[tokio::test]
async fn the_log_grows_with_a_quorum_and_only_then() {
    let mut council = Threads::found(4).await;
    council.commit(0, "all are up").await;
    council.stop(3).await;
    for index in 0..10 {
        council.commit(index % 3, format!("one is down {index}")).await;
    }
    council.stop(2).await;
    let entry = [Bytes::from("two are down")];
    council.member(0).submit(entry[0].clone()).unwrap();
    assert!(timeout(Duration::from_secs(4), council.wait_for(0, &entry)).await.is_err());
    council.start(3, 1).await;
    council.wait_for(3, &entry).await;
}

#[tokio::test]
async fn a_council_that_stops_whole_resumes_and_streams_from_any_height() {
    let mut council = Threads::found(4).await;
    for index in 0..5 {
        council.commit(0, format!("before {index}")).await;
    }
    for index in 0..4 {
        council.stop(index).await;
    }
    council.start(0, 3).await;
    council.wait_for(0, &["before 4".into()]).await;
    for index in 1..4 {
        council.start(index, index as u64).await;
    }
    for index in 0..4 {
        council.commit(index, format!("after {index}")).await;
    }
}

#[tokio::test]
async fn a_member_with_an_empty_disk_gets_its_share_and_every_block_back_and_votes() {
    let mut council = Threads::found(4).await;
    for index in 0..100 {
        council.commit(0, format!("entry {index}")).await;
    }
    council.stop(3).await;
    let share_file = council.config(3).folder.join("share");
    let share = fs::read(&share_file).unwrap();
    fs::remove_dir_all(council.config(3).folder).unwrap();
    council.start(3, 1).await;
    council.commit(3, "caught up").await;

    let rejoined = async {
        while !share_file.exists() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(DEADLINE, rejoined).await.unwrap();
    assert!(fs::read(&share_file).unwrap() == share);
    council.stop(0).await;
    council.commit(3, "the quorum needs its vote").await;
}

#[tokio::test]
async fn a_member_with_an_old_disk_catches_up_and_votes() {
    let mut council = Threads::found(4).await;
    council.commit(3, "early").await;
    council.stop(3).await;
    let folder = council.config(3).folder;
    let backup = folder.with_extension("old");
    assert!(Command::new("cp").arg("-r").args([&folder, &backup]).status().unwrap().success());
    council.start(3, 1).await;
    for index in 0..40 {
        council.commit(3, format!("entry {index}")).await;
    }
    council.stop(3).await;
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(backup, folder).unwrap();
    council.start(3, 1).await;
    council.commit(3, "caught up").await;
    council.stop(0).await;
    council.commit(3, "the quorum needs its vote").await;
}

/// A council that has stopped whole. The `old` members have since been put back to where they were a dozen blocks before.
async fn stopped_with_old_disks(old: &[usize]) -> Threads {
    let mut council = Threads::found(4).await;
    for &index in old {
        council.commit(index, format!("{index} is up")).await;
        council.stop(index).await;
        council.back_up(index);
        council.start(index, 1).await;
        council.commit(index, format!("{index} is back")).await;
    }
    let members = Vec::from_iter(council.config(0).members.iter().map(|member| member.key));
    for &index in old {
        // Whatever it has yet to deliver may be from before the copy.
        council.commit(index, format!("after the copy of {index}")).await;
        while leader(council.next(index).await.block.header.round, members.clone()) != members[index] {}
    }
    for index in 0..4 {
        council.commit(index, format!("{index} has it all")).await;
    }
    for index in 0..4 {
        council.stop(index).await;
    }
    old.iter().for_each(|&index| council.restore(index));
    council
}

/// Whether a member goes without voting for twice as long as it would wait for anybody.
async fn holds_back(council: &Threads, index: usize) -> bool {
    let votes = async {
        while !council.member(index).is_voting() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(2 * council.config(index).patience, votes).await.is_err()
}

/// Had one of the two been a liar, it could have finalized a block with the absent member and the votes that are forgotten.
#[tokio::test]
async fn a_member_with_an_old_disk_does_not_make_up_a_quorum_while_another_is_unheard() {
    let mut council = stopped_with_old_disks(&[3]).await;
    for index in 1..4 {
        council.start(index, 1).await;
    }
    assert!(holds_back(&council, 3).await, "it trusts a journal that is old");
    council.start(0, 1).await;
    council.commit(3, "all are back").await;
    council.stop(0).await;
    council.commit(3, "the quorum needs its vote").await;
}

#[tokio::test]
async fn two_members_with_old_disks_vote_only_once_both_others_have_given_up_the_view() {
    let mut council = stopped_with_old_disks(&[2, 3]).await;
    for index in 1..4 {
        council.start(index, 1).await;
    }
    assert!(holds_back(&council, 3).await && !council.member(2).is_voting(), "they trust journals that are old");
    council.start(0, 1).await;
    for index in 0..4 {
        council.commit(index, format!("{index} goes on")).await;
    }
}

#[tokio::test]
async fn a_disk_is_found_to_be_old_by_a_vote_that_others_saw_though_its_member_led_no_block_since() {
    struct Shy;
    impl Conduct for Shy {
        fn proposing(&self, _: &mut Block) -> bool {
            false
        }
    }
    let mut council = Threads::found(4).await;
    council.commit(3, "early").await;
    council.stop(3).await;
    council.back_up(3);
    council.start_as(Config { conduct: Arc::new(Shy), ..council.config(3) }, 3, 1);
    council.commit(3, "back").await;
    council.stop(0).await;
    for entry in ["the quorum needs its vote", "and again"] {
        council.commit(3, entry).await;
    }
    council.stop(3).await;
    council.restore(3);
    council.start(3, 1).await;
    assert!(holds_back(&council, 3).await, "it trusts a journal that is old");
}

#[tokio::test]
async fn a_long_term_lets_go_of_its_oldest_blocks_and_a_member_that_missed_them_still_comes_back() {
    let mut council = Threads::found_with(4, |config| Config { kept: 8.try_into().unwrap(), ..config }).await;
    council.commit(3, "early").await;
    council.stop(3).await;
    for index in 0..40 {
        council.commit(0, format!("entry {index}")).await;
    }
    let last = council.log.last().unwrap().block.header.height;
    for index in 0..3 {
        let oldest = council.config(index).folder.join("log/blocks-values/0000000000000000");
        council.commit(index, format!("{index} has them all")).await;
        council.member(index).rest_on(last, None);
        let is_gone = async {
            while oldest.exists() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(DEADLINE, is_gone).await.expect("the blocks pile up");
    }
    // It votes for no entry unless its blocks, too, have come past the gap.
    council.start_as(Config { backlog: 8, ..council.config(3) }, 3, 1);
    council.start_reading(3);
    while !council.member(3).is_voting() {
        let applied = council.next(0).await;
        council.member(3).rest_on(0, Some(applied));
    }
    council.stop(0).await;
    council.commit(1, "the quorum needs its vote").await;
}

mod open_bugs {
    use super::*;

    /// K2.
    #[tokio::test]
    #[should_panic(expected = "the log has stopped")]
    async fn the_log_goes_on_when_two_members_of_four_are_lost() {
        let mut council = Threads::found(4).await;
        council.stop(0).await;
        council.stop(1).await;
        let entries = [Bytes::from("after the loss")];
        council.member(3).submit(entries[0].clone()).unwrap();
        assert!(timeout(Duration::from_secs(3), council.wait_for(3, &entries)).await.is_ok(), "the log has stopped");
    }
}
