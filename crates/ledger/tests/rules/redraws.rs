//! When a handoff that loses members is begun anew.

use ledgerline_ledger::*;

use crate::fixture::*;

const NODES: u32 = 40;

fn all() -> Vec<u8> {
    (0..13).collect()
}

/// A committee of 13 has saved batches of so many uploads each, and its successor is drawn.
fn handing_over(rules: Rules, batches: &[u32]) -> Log {
    let mut charter = charter(NODES, 0);
    charter.parameters.committee_size = 13;
    charter.council =
        (0..13).map(|index| CouncilSeat { id: key("node", index).public(), ..charter.council[0] }).collect();
    let network = Network::founded_under(charter, rules).unwrap().under(rules);
    let mut log = Log { state: State::founding(&network), network, ..Log::empty(NODES, 0) };
    log.registration_of(0..NODES, &[]);
    let mut drivers = (0..).filter(|&it| log.first().covers(&key("driver", it).public())).take(400).collect::<Vec<_>>();
    for &uploads in batches {
        let uploads = drivers.drain(..uploads as usize).flat_map(|it| log.batch(it..it + 1).uploads).collect();
        log.apply(&Entry::Batch(log.date(FIRST, &all(), Batch { uploads, ..log.batch(0..0) }))).unwrap();
    }
    log.wait(EPOCH_MS);
    log.chime().unwrap();
    log.registration_of(0..NODES, &[]);
    log
}

/// The incoming committee gets some batches, and then loses a member.
fn is_drawn_again(log: &mut Log, carried: impl Iterator<Item = u64>) -> bool {
    let Custody { tenure, committee, .. } = log.first().incoming().unwrap().clone();
    carried.for_each(|batch| log.carry_in(FIRST, tenure, batch, &all()));
    log.wait(GRACE_MS);
    log.apply(&log.alarm(tenure as u8)).unwrap();
    log.registration_of(0..NODES, &[committee.members[tenure as usize].id]);
    log.first().incoming().unwrap().tenure > tenure
}

/// FS6. Earlier rules counted batches, and their blocks must replay.
#[test]
fn a_handoff_has_got_as_far_as_its_bytes_and_not_as_its_batches() {
    let bulk_and_then_single_uploads = [&[80; 4][..], &[1; 70]].concat();
    let redraws =
        |rules| [0..4, 4..74].map(|it| is_drawn_again(&mut handing_over(rules, &bulk_and_then_single_uploads), it));
    assert_eq!([Rules::current(), Rules(4)].map(redraws), [[false, true], [true, false]]);
}

/// The state keeps only so many sizes, whatever their order.
#[test]
fn halfway_is_found_to_within_a_sixteenth_among_many_uneven_batches() {
    let sizes = Vec::from_iter((0..100).map(|batch| if batch % 40 < 6 { 1 + batch % 17 } else { 1 + batch % 2 }));
    let (mut log, whole) = (handing_over(Rules::current(), &sizes), sizes.iter().sum::<u32>());
    let (tenure, mut carried) = (log.first().incoming().unwrap().tenure, 0);
    for (batch, size) in sizes.iter().enumerate().rev() {
        log.carry_in(FIRST, tenure, batch as u64, &all());
        carried += size;
        let is_past = log.first().is_past_halfway(log.first().incoming().unwrap());
        assert!(if is_past { 16 * carried > 7 * whole } else { 16 * carried < 9 * whole }, "{carried} of {whole}");
    }
}
