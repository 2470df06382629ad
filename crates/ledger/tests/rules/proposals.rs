//! Calling for the next rules, and arming the switch.

use ledgerline_committee::SigningKey;
use ledgerline_ledger::*;

use crate::fixture::*;

const NODES: u32 = 20;

fn propose(log: &mut Log, groups: u32, steps: u16, not_before_ms: u64) -> Result<(), Rejection> {
    let upgrade = Resolved::new(Resolution::Upgrade { rules: Rules(Rules::current().0 + steps), not_before_ms });
    let signed = (0..groups).fold(upgrade, |it, group| it.signed_by(&log.network, &key("group", group)));
    log.apply(&Entry::Proposal(signed)).map(drop)
}

fn say(log: &mut Log, node: &SigningKey, serial: u32) -> Result<(), Rejection> {
    let word = Installation { rules: Rules::current().next(), serial };
    log.apply(&Entry::Installation(Signed::new(&log.network, node, word))).map(drop)
}

fn due_ms(log: &mut Log) -> Option<u64> {
    log.end_block_of(0);
    log.state.proposal().unwrap().due_ms
}

#[test]
fn a_majority_calls_once_and_only_for_the_very_next_rules() {
    let mut log = Log::founded(NODES, 0);
    assert_eq!(say(&mut log, &key("node", 0), 1), Err(Rejection::NotDue));
    assert_eq!(propose(&mut log, 2, 1, 0), Err(Rejection::TooFewSignatures { given: 2, needed: 3 }));
    assert_eq!(
        [0, 2].map(|steps| propose(&mut log, 3, steps, 0)),
        [Rejection::Repeated, Rejection::NeedsUpgrade].map(Err)
    );
    assert_eq!([(); 2].map(|()| propose(&mut log, 3, 1, 0)), [Ok(()), Err(Rejection::Repeated)]);
    assert_eq!((due_ms(&mut log), log.state.rules()), (None, Rules::current()));
}

#[test]
fn a_node_can_take_its_word_back_and_nobody_can_replay_it() {
    let (mut log, node) = (Log::founded(NODES, 0), key("node", 0));
    propose(&mut log, 3, 1, 0).unwrap();
    assert_eq!([1, 2, 1].map(|serial| say(&mut log, &node, serial)), [Ok(()), Ok(()), Err(Rejection::Repeated)]);
    assert!(!log.state.proposal().unwrap().is_ready(&node.public()));
    assert_eq!(say(&mut log, &key("stranger", 0), 1), Err(Rejection::NotAMember));
}

#[test]
fn it_takes_four_fifths_of_the_nodes_and_of_the_council_and_a_quorum_of_each_committee_to_arm_the_switch() {
    let founded = Log::founded(NODES, 0);
    let council = founded.state.council().members(&founded.network);
    let ordinary =
        |it: &Partition| Vec::from_iter(it.committee.members.iter().map(|it| it.id).filter(|id| !council.contains(id)));
    let fellows = founded.state.partitions().map(ordinary).find(|it| it.len() >= 2).unwrap();
    let ids = founded.state.roster().nodes().map(|node| node.id);
    let reserves = ids.filter(|&id| !council.contains(&id) && founded.state.seats_of(id).next().is_none());
    let apart = Vec::from_iter(reserves.chain(founded.state.partitions().filter_map(|it| ordinary(it).pop())));
    let is_armed_without = |late: &[_]| {
        let mut log = Log::founded(NODES, 0);
        propose(&mut log, 3, 1, 0).unwrap();
        for node in (0..NODES).map(|index| key("node", index)).filter(|it| !late.contains(&it.public())) {
            say(&mut log, &node, 1).unwrap();
        }
        due_ms(&mut log).is_some_and(|due_ms| due_ms > log.now.unix_ms())
    };
    assert_eq!(
        [&apart[..4], &apart[..5], &council[..1], &fellows[..2]].map(is_armed_without),
        [true, false, false, false]
    );
}

#[test]
fn a_time_arms_it_whoever_is_ready_and_can_be_put_off_only_while_there_is_notice() {
    let mut log = Log::founded(NODES, 0);
    let [soon, later, latest] = [1, 2, 3].map(|hours| log.now.unix_ms() + hours * 3_600_000);
    [0, soon, later].into_iter().for_each(|at_ms| propose(&mut log, 3, 1, at_ms).unwrap());
    assert_eq!((propose(&mut log, 3, 1, soon), due_ms(&mut log)), (Err(Rejection::Repeated), Some(later)));
    log.wait(2 * 3_600_000 - 1000);
    assert_eq!(propose(&mut log, 3, 1, latest), Err(Rejection::NotDue));
}

#[test]
fn a_switch_that_has_failed_can_be_put_off() {
    let mut log = Log::founded(NODES, 0);
    let [missed, later] = [1, 3].map(|hours| log.now.unix_ms() + hours * 3_600_000);
    propose(&mut log, 3, 1, missed).unwrap();
    log.wait(2 * 3_600_000);
    assert_eq!((propose(&mut log, 3, 1, later), due_ms(&mut log)), (Ok(()), Some(later)));
}
