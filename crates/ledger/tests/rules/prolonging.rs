use ledgerline_ledger::*;
use ledgerline_sharing::Digest;

use crate::fixture::*;

/// A log with epochs of so many minutes, whose second term has just begun.
fn seated(epoch: u64) -> Log {
    let mut charter = charter(4, 0);
    charter.parameters.epoch_ms = epoch * 60_000;
    let mut log = Log::founded_on(charter);
    log.tick(0);
    log.tick(300_000);
    for node in 0..4 {
        log.say(node, Speech::Present(log.contact(node, 0).statement.address)).unwrap();
    }
    log.tick(1);
    let ready = Speech::Ready(Readiness { sharing: Digest::default(), key: [1; 96], exposed: Vec::new() });
    (0..4).for_each(|node| _ = log.say(node, ready.clone()).unwrap());
    log.tick(1);
    let last = LastBlock { height: 100, time_ms: log.now.time_ms, digest: Digest::default() };
    log.state.end_block(&log.network, log.now, Some(last));
    log.now.round = 1 << 32;
    log
}

/// The whole minutes until the roll is called, with a block every so many seconds. `event` comes before the fiftieth.
fn minutes(mut log: Log, seconds: u64, event: fn(&mut Log)) -> u64 {
    let calls_the_roll = |&block: &u64| {
        log.now = log.now.next(log.now.round + 1, log.now.time_ms + seconds * 1000);
        if block == 50 {
            event(&mut log);
        }
        log.state.pass(100 + block, Digest::default());
        log.end_block_of(block as usize % 4);
        log.rotation() != &Rotation::Resting
    };
    (1..1000).find(calls_the_roll).unwrap() * seconds / 60
}

fn announce(log: &mut Log, change: fn(Contact) -> Contact) {
    let (key, contact) = (key("node", 0), change(log.contact(0, 1).statement));
    let contact = Signed::new(&log.network, &key, contact);
    log.apply(&log.announce(log.vouch(0, key.public(), Role::Node), contact)).unwrap();
}

#[test]
fn a_quiet_term_lasts_until_a_member_retires_or_for_half_an_epoch_and_a_busy_one_five_minutes() {
    assert_eq!(minutes(seated(240), 9, |_| ()), 25);
    assert_eq!(minutes(seated(20), 9, |_| ()), 10);
    assert_eq!(minutes(seated(240), 1, |_| ()), 5);
}

#[test]
fn it_ends_as_soon_as_a_member_misses_its_turn_moves_or_asks_to_leave() {
    let events: [fn(&mut Log); 3] = [
        |log| log.now.round += 1,
        |log| announce(log, |contact| Contact { address: ([127, 0, 0, 9], 9).into(), ..contact }),
        |log| announce(log, |contact| Contact { leaving: true, ..contact }),
    ];
    assert_eq!(events.map(|event| minutes(seated(240), 9, event)), [7; 3]);
}
