//! A registration is cut short for a committee that has lost its quorum, and for nobody else.

use ledgerline_committee::PublicKey;
use ledgerline_ledger::*;

use crate::fixture::*;

const NODES: u32 = 20;
const HASTE_MS: u64 = 2_000;

/// Opens a registration, in which so many members of each partition's committee are silent. Returns those.
fn registration(lost: &[usize], after_ms: u64) -> (Log, Vec<PublicKey>) {
    let mut log = Log::founded(NODES, 0);
    log.wait(after_ms);
    raise_alarms(&mut log);
    let members = log.state.partitions().zip(lost).flat_map(|(it, &count)| &it.committee.members[..count]);
    let silent = Vec::from_iter(members.map(|member| member.id));
    answer(&mut log, &silent);
    (log, silent)
}

/// By t+1 of the first committee.
fn raise_alarms(log: &mut Log) {
    for alarm in [log.alarm(2), log.alarm(3)] {
        log.apply(&alarm).unwrap();
        assert_eq!(log.apply(&alarm), Err(Rejection::Repeated));
    }
}

fn answer(log: &mut Log, silent: &[PublicKey]) {
    for index in (0..NODES).filter(|&index| !silent.contains(&key("node", index).public())) {
        log.apply(&log.join(index, log.state.position().0)).unwrap();
    }
}

/// Makes the draw that is due, and says which partitions then have an incoming committee.
fn draw(log: &mut Log) -> Vec<bool> {
    log.apply(&reveal(log.state.draw().awaited_round().unwrap())).unwrap();
    log.state.partitions().map(|it| it.incoming().is_some()).collect()
}

/// Has the first committee drawn in haste, and opens the next registration.
fn after_a_short_registration() -> (Log, Vec<PublicKey>) {
    let (mut log, silent) = registration(&[2, 1], GRACE_MS);
    log.wait(HASTE_MS - 1);
    assert_eq!(log.chime(), None);
    log.wait(1);
    log.chime().unwrap();
    assert_eq!(draw(&mut log), [true, false, false, false]);

    log.wait(GRACE_MS / 4);
    log.chime().unwrap();
    (log, silent)
}

fn assert_closes_after(log: &mut Log, ms: u64) {
    log.wait(ms - 1);
    assert!(log.chime().is_none() && matches!(log.state.draw(), Draw::Registering { .. }));
    log.wait(1);
    log.chime().unwrap();
    assert_eq!(draw(log), [true, true, false, false]);
}

#[test]
fn a_committee_without_its_quorum_is_drawn_at_once_and_other_members_keep_their_grace() {
    let (mut log, silent) = after_a_short_registration();
    answer(&mut log, &silent);
    assert_closes_after(&mut log, GRACE_MS - HASTE_MS - GRACE_MS / 4);
}

#[test]
fn a_member_that_is_heard_from_after_a_short_registration_opened_has_the_next_ones_whole_grace() {
    let (mut log, mut silent) = after_a_short_registration();
    silent.push(log.state.partition(PartitionId(1)).unwrap().committee.members[3].id);
    answer(&mut log, &silent);
    assert_closes_after(&mut log, GRACE_MS);
}

#[test]
fn no_registration_is_cut_short_while_all_have_quorums_or_many_are_silent_or_an_epoch_is_to_begin() {
    for (lost, after_ms) in [(&[1, 1][..], GRACE_MS), (&[2], EPOCH_MS), (&[2, 2, 2], GRACE_MS)] {
        let (mut log, _) = registration(lost, after_ms);
        log.wait(GRACE_MS - 1);
        assert_eq!(log.chime(), None, "{lost:?}");
    }
}

#[test]
fn nor_is_one_while_the_reserve_is_silent() {
    let mut log = Log::founded(NODES, 0);
    log.wait(GRACE_MS);
    raise_alarms(&mut log);
    let ids = log.state.roster().nodes().map(|node| node.id);
    let mut silent = Vec::from_iter(ids.filter(|&id| log.state.custodies_of(id).next().is_none()));
    silent.extend(log.first().committee.members[..2].iter().map(|member| member.id));
    answer(&mut log, &silent);
    log.wait(GRACE_MS - 1);
    assert_eq!(log.chime(), None);
}

#[test]
fn members_who_have_spent_their_alarms_open_a_registration_together_and_never_alone() {
    let mut log = Log::founded(NODES, 0);
    for seat in [2, 3] {
        log.wait(GRACE_MS);
        log.apply(&log.alarm(seat)).unwrap();
        log.registration_of(0..NODES, &[]);
    }
    log.wait(GRACE_MS);
    let registration = log.state.registration() + 1;
    for seat in [2, 3] {
        assert_eq!(log.apply(&log.alarm(seat)), Err(Rejection::NotDue));
        assert!(log.state.registration() < registration);
        let joint = Entry::JointAlarm(Signed::new(&log.network, &log.member(FIRST, seat), Alarm { registration }));
        log.apply(&joint).unwrap();
        assert_eq!(log.apply(&joint), Err(Rejection::Repeated));
    }
    assert_eq!(log.state.registration(), registration);
    let silent = [0, 1].map(|seat| log.member(FIRST, seat).public());
    answer(&mut log, &silent);
    log.wait(HASTE_MS);
    log.chime().unwrap();
    assert_eq!(draw(&mut log), [true, false, false, false]);
}
