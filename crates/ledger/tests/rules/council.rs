use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline_committee::{Ballot, Choice, PublicKey, TwoBallots};
use ledgerline_ledger::*;
use ledgerline_sharing::Digest;

use crate::fixture::*;

const TERM_MS: u64 = EPOCH_MS / 2;
const LAST: LastBlock = LastBlock { height: 7, time_ms: 20_000_000, digest: Digest([7; 32]) };

fn id(index: u32) -> PublicKey {
    key("node", index).public()
}

fn ready(sharing: u8, exposed: &[u32]) -> Speech {
    Speech::Ready(Readiness {
        sharing: Digest([sharing; 32]),
        key: [sharing; 96],
        exposed: exposed.iter().copied().map(id).collect(),
    })
}

impl Log {
    /// Nodes 0 to 3 sit, and node i is of group i % 4.
    fn calling_the_roll(nodes: u32) -> Self {
        let mut log = Self::founded(nodes, 0);
        log.tick(0);
        log.tick(TERM_MS - 1);
        assert_eq!(log.rotation(), &Rotation::Resting);
        log.tick(1);
        log
    }

    fn resharing(nodes: u32) -> Self {
        let mut log = Self::calling_the_roll(nodes);
        log.attend(0..4);
        log
    }

    pub fn rotation(&self) -> &Rotation {
        self.state.council().rotation()
    }

    pub fn tick(&mut self, ms: u64) {
        self.go_round();
        self.now.time_ms += ms;
        self.go_round();
    }

    pub fn say(&mut self, node: u32, speech: Speech) -> Result<Position, Rejection> {
        let motion = Motion { term: self.state.council().issued(), speech };
        self.apply(&Entry::Council(Signed::new(&self.network, &key("node", node), motion)))
    }

    fn all_say(&mut self, nodes: Range<u32>, speech: Speech) {
        nodes.for_each(|node| _ = self.say(node, speech.clone()).unwrap());
        self.tick(1);
    }

    fn attend(&mut self, nodes: Range<u32>) {
        self.all_say(nodes, Speech::Present(([127, 0, 0, 1], 9).into()));
    }

    /// Lets a term pass, and seats those who are nominated when these answer.
    fn next_council(&mut self, present: Range<u32>) -> Vec<u32> {
        self.tick(TERM_MS);
        self.attend(present);
        self.tick(3_000);
        self.end_the_term()
    }

    fn end_the_term(&mut self) -> Vec<u32> {
        let nominees = self.nominees();
        nominees.iter().for_each(|&node| self.all_say(node..node + 1, ready(1, &[])));
        self.state.end_block(&self.network, self.now, Some(LastBlock { time_ms: self.now.time_ms, ..LAST }));
        nominees
    }

    pub fn nominees(&self) -> Vec<u32> {
        let nominees: BTreeSet<_> = self.rotation().nominees().iter().map(|nominee| nominee.id).collect();
        (0..400).filter(|&index| nominees.contains(&id(index))).collect()
    }
}

#[test]
fn survivors_keep_their_seats_and_an_empty_one_goes_to_the_group_that_lacks_one() {
    assert_eq!(Log::resharing(8).nominees(), [0, 1, 2, 3], "there is nobody to wait for");
    let mut log = Log::calling_the_roll(8);
    log.attend(1..8);
    assert_eq!(log.nominees(), [], "the absent member has a few seconds");
    log.tick(3_000);
    assert_eq!(log.nominees(), [1, 2, 3, 4]);
}

#[test]
fn a_council_never_shrinks_and_calls_the_roll_again_instead() {
    let mut log = Log::calling_the_roll(8);
    log.attend(0..3);
    log.tick(TERM_MS);
    assert_eq!((log.rotation(), log.state.council().issued()), (&Rotation::RollCall(Default::default()), 2));
    assert!(log.state.council().has_given_up(1) && !log.state.council().has_given_up(2));
    log.attend(0..3);
    log.attend(5..6);
    log.tick(3_000);
    assert_eq!(log.nominees(), [0, 1, 2, 5], "a group passes its cap for want of others");
}

#[test]
fn a_term_ends_only_when_every_nominee_holds_the_same_sharing() {
    let mut log = Log::resharing(8);
    log.all_say(0..3, ready(1, &[]));
    log.state.end_block(&log.network, log.now, Some(LAST));
    assert_eq!(log.state.council().term(), 0);

    log.all_say(3..4, ready(1, &[]));
    log.tick(100 * TERM_MS);
    assert!(matches!(log.rotation(), Rotation::Closing { .. }), "the council may have acted on it");
    log.state.end_block(&log.network, log.now, Some(LAST));
    assert_eq!(log.state.council().sitting().map(|term| (term.number, term.after)), Some((1, LAST)));
    assert!(!log.state.council().has_given_up(1));
}

#[test]
fn a_liar_cannot_spoil_the_signature_on_the_next_terms_key() {
    let mut log = Log::resharing(8);
    log.all_say(0..4, ready(7, &[]));
    let (before, network) = (log.state.council().clone(), log.network.clone());
    let signed = |by, key| Speech::Succeeded(sign([by; 96], &Succession { term: 1, key: [key; 96] }.digest(&network)));
    assert_eq!([signed(0, 8), signed(7, 7)].map(|it| log.say(0, it)), [Err(Rejection::BadSignature); 2]);
    assert_eq!(log.say(5, signed(0, 7)), Err(Rejection::NotAMember));
    log.say(0, signed(0, 7)).unwrap();
    assert_eq!(log.say(1, signed(0, 8)), Err(Rejection::Repeated));
    log.state.end_block(&network, log.now, Some(LAST));
    assert_eq!(log.state.council().term_key(&network), [7; 96]);
    assert!(log.state.council().follows(&network, &before, |key, digest, it| Plain.endorsed(key, digest, it)));
}

#[test]
fn a_nominee_that_holds_up_the_resharing_or_is_exposed_makes_way() {
    let silent: fn(&mut Log) = |log| log.all_say(0..3, ready(1, &[]));
    let dissenting: fn(&mut Log) = |log| {
        log.all_say(3..4, ready(2, &[0]));
        log.all_say(0..3, ready(1, &[]));
    };
    let exposed: fn(&mut Log) = |log| log.all_say(0..4, ready(1, &[3]));
    for fault in [silent, dissenting, exposed] {
        let mut log = Log::resharing(8);
        fault(&mut log);
        log.tick(9_000);
        log.attend(0..8);
        log.tick(3_000);
        assert_eq!((log.nominees(), log.state.council().issued()), (vec![0, 1, 2, 7], 2));
    }
}

#[test]
fn a_motion_counts_once_at_its_step_and_from_those_whom_it_concerns() {
    let mut log = Log::resharing(8);
    let late = Signed::new(&log.network, &key("node", 0), Motion { term: 0, speech: ready(1, &[]) });
    assert_eq!(log.apply(&Entry::Council(late)), Err(Rejection::OutOfTurn));
    let forged = Signed::new(&log.network, &key("node", 5), Motion { term: 1, speech: ready(1, &[]) });
    assert_eq!(log.apply(&Entry::Council(Signed { signer: id(0), ..forged })), Err(Rejection::BadSignature));
    assert_eq!(log.say(5, Speech::Present(([127, 0, 0, 1], 9).into())), Err(Rejection::OutOfTurn));
    assert_eq!(log.say(5, Speech::Dealt(vec![])), Err(Rejection::NotAMember));
    assert_eq!(log.say(5, ready(1, &[])), Err(Rejection::NotAMember));
    assert_eq!(log.say(0, Speech::Dealt(vec![0; 10_000])), Err(Rejection::TooLarge));
    assert!(log.say(0, Speech::Dealt(vec![1])).is_ok());
    assert_eq!(log.say(0, Speech::Dealt(vec![2])), Err(Rejection::Repeated));
}

#[test]
fn a_member_that_asks_to_leave_ends_the_term_early_and_again_only_when_somebody_joins() {
    let mut log = Log::founded(4, 0);
    log.tick(0);
    log.ask_to_leave(0);
    log.tick(1);
    log.attend(0..4);
    log.tick(3_000);
    log.all_say(0..4, ready(1, &[]));
    log.state.end_block(&log.network, log.now, Some(LastBlock { time_ms: log.now.time_ms, ..LAST }));
    log.tick(1);
    assert_eq!((log.state.council().term(), log.rotation()), (1, &Rotation::Resting));

    log.apply(&log.join(5, 0)).unwrap();
    log.tick(1);
    log.attend(0..4);
    log.attend(5..6);
    log.tick(3_000);
    assert_eq!(log.nominees(), [1, 2, 3, 5]);
}

#[test]
fn members_that_never_leave_retire_in_turn_one_every_half_hour() {
    let (mut log, mut councils) = (Log::founded(12, 0), Vec::new());
    log.tick(0);
    for _ in 0..25 {
        councils.push(log.next_council(0..12).into_iter().filter(|&node| node < 4).collect::<Vec<_>>());
    }
    assert_eq!(councils[4], [0, 1, 2, 3]);
    councils.dedup();
    assert_eq!(councils, [&[0, 1, 2, 3][..], &[1, 2, 3], &[2, 3], &[3], &[]]);
}

#[test]
fn a_node_that_has_left_takes_neither_a_later_leavers_seat_nor_a_retirees_nor_an_empty_one() {
    let mut log = Log::founded(6, 0);
    log.tick(0);
    for leaver in [2, 3] {
        log.ask_to_leave(leaver);
        assert!(!log.next_council(0..6).contains(&leaver));
    }
    (0..2).for_each(|leaver| log.ask_to_leave(leaver));
    for _ in 0..8 {
        assert_eq!(log.next_council(0..6), [0, 1, 4, 5]);
    }
    assert_eq!(log.next_council(1..6), []);
}

#[test]
fn a_leaver_is_soon_relieved_by_a_node_that_joins_during_a_change_of_term_and_is_slow_to_answer() {
    let mut log = Log::founded(4, 0);
    log.tick(0);
    log.ask_to_leave(0);
    log.tick(1);
    log.attend(0..4);
    log.tick(3_000);
    log.apply(&log.join(4, 0)).unwrap();
    assert_eq!(log.end_the_term(), [0, 1, 2, 3]);
    log.tick(1);
    assert!(matches!(log.rotation(), Rotation::RollCall(_)), "the successor is overlooked");
    log.attend(0..4);
    log.tick(10_000);
    assert_eq!(log.nominees(), [], "the successor is not waited for");
    log.attend(4..5);
    assert_eq!(log.nominees(), [1, 2, 3, 4]);
}

#[test]
fn a_node_that_joins_and_never_stands_costs_a_council_with_a_leaver_one_roll_call() {
    let mut log = Log::founded(4, 0);
    log.tick(0);
    log.ask_to_leave(0);
    log.next_council(0..4);
    log.apply(&log.join(4, 0)).unwrap();
    log.tick(1);
    log.attend(0..4);
    log.tick(60_000);
    assert_eq!(log.end_the_term(), [0, 1, 2, 3]);
    log.tick(TERM_MS / 2);
    assert_eq!(log.rotation(), &Rotation::Resting);
}

#[test]
fn a_node_that_was_unseated_for_voting_twice_comes_back_only_to_a_seat_that_would_be_empty() {
    let mut log = Log::founded(5, 0);
    log.tick(0);
    let both = cast_by(1, [ballot(1, Choice::Nullify), ballot(1, Choice::Finalize(Digest([1; 32])))]);
    log.apply(&both.into()).unwrap();
    assert_eq!(log.next_council(0..5), [0, 2, 3, 4]);
    log.ask_to_leave(0);
    for _ in 0..8 {
        assert_eq!(log.next_council(0..5), [0, 2, 3, 4]);
    }
    assert_eq!(log.next_council(1..5), [1, 2, 3, 4]);
}

#[test]
fn a_node_that_nobody_can_dial_sits_only_for_want_of_others() {
    let nominees = |shut_in: &[u32], present: &[u32]| {
        let mut log = Log::calling_the_roll(12);
        shut_in.iter().for_each(|&node| _ = log.say(node, Speech::ShutIn(([127, 0, 0, 1], 9).into())).unwrap());
        present.iter().for_each(|&node| log.attend(node..node + 1));
        log.tick(60_000);
        log.nominees()
    };
    assert_eq!(nominees(&[3, 7], &[0, 1, 2, 11]), [0, 1, 2, 11], "its group is not to blame");
    assert_eq!(nominees(&[2, 3, 7], &[0, 1]), [0, 1, 2, 3]);
    assert_eq!(nominees(&[7], &[0, 1, 2]), [0, 1, 2, 7]);
}

fn ballot(incarnation: u8, choice: Choice) -> Ballot {
    Ballot { council: [0; 96], round: 9, incarnation: Digest([incarnation; 32]), choice }
}

fn cast_by(voter: u32, ballots: [Ballot; 2]) -> TwoBallots {
    TwoBallots(ballots.map(|ballot| ballot.sign(&key("node", voter))))
}

#[test]
fn a_member_that_votes_twice_makes_way_and_is_named_unless_it_may_have_restarted_between() {
    for (incarnation, named) in [(1, 1), (2, 0)] {
        let mut log = Log::founded(8, 0);
        log.tick(0);
        let both = cast_by(1, [ballot(1, Choice::Nullify), ballot(incarnation, Choice::Finalize(Digest([1; 32])))]);
        log.apply(&both.into()).unwrap();
        assert_eq!((log.apply(&both.into()), log.state.verdicts().len()), (Err(Rejection::Repeated), named));
        log.tick(1);
        log.attend(0..8);
        log.tick(3_000);
        assert_eq!(log.nominees(), [0, 2, 3, 5]);
    }
}

#[test]
fn nothing_that_an_honest_member_signs_gets_it_named() {
    let mut log = Log::founded(8, 0);
    let [one, other] = [1, 2].map(|byte| Digest([byte; 32]));
    let (first, rival) = (ballot(1, Choice::Notarize(one)), ballot(1, Choice::Notarize(other)));
    let mut forged = cast_by(1, [first, first]);
    forged.0[1].ballot = rival;
    let elsewhere = |ballot| Ballot { council: [1; 96], ..ballot };
    let innocent = [
        cast_by(1, [first, first]),
        cast_by(1, [first, ballot(1, Choice::Nullify)]),
        cast_by(1, [first, ballot(1, Choice::Finalize(other))]),
        cast_by(1, [first, Ballot { round: 10, ..rival }]),
        cast_by(1, [first, elsewhere(rival)]),
        cast_by(1, [first, rival].map(elsewhere)),
        TwoBallots([first.sign(&key("node", 1)), rival.sign(&key("node", 2))]),
        forged,
    ];
    let accuse = |both: TwoBallots| Entry::Verdict(Accusation::TwoBallots(both.into()));
    for both in innocent {
        assert!(log.apply(&accuse(both)).is_err() && log.apply(&Entry::Unseat(both.into())).is_err(), "{both:?}");
    }
    let restarted = cast_by(1, [first, ballot(2, rival.choice)]);
    assert_eq!(log.apply(&accuse(restarted)), Err(Rejection::NotProved));
    log.apply(&accuse(cast_by(1, [first, rival]))).unwrap();
}

fn breach(log: &Log, signer: u32, warrant: Warrant, entry: &[u8]) -> Entry {
    let warrant = Signed::new(&log.network, &key("node", signer), warrant);
    Entry::Verdict(Accusation::Breach(Breach::new(warrant, entry).into()))
}

/// A record in a rotation, of some length.
fn dealt(network: &Network, length: usize) -> Vec<u8> {
    let motion = Motion { term: 1, speech: Speech::Dealt(vec![7; length]) };
    borsh::to_vec(&Item::Entry(Entry::Council(Signed::new(network, &key("node", 2), motion)))).unwrap()
}

#[test]
fn a_leader_that_signs_for_rubbish_of_any_length_is_named_on_short_evidence() {
    let good = dealt(&Log::founded(8, 0).network, 10);
    let mut forged = good.clone();
    *forged.last_mut().unwrap() ^= 1;
    let padded = [&good[..], &[0; 1 << 19]].concat();
    for rubbish in [vec![u8::MAX; 1 << 20], vec![u8::MAX; 34], Vec::new(), forged, padded, good[..40].into()] {
        let mut log = Log::founded(8, 0);
        let block = [vec![good.clone(); 4095], vec![rubbish.clone()]].concat();
        let accusation = breach(&log, 1, Warrant::of_block(&log.network, &block), &rubbish);
        let bytes = borsh::to_vec(&Item::Entry(accusation.clone())).unwrap();
        assert!(bytes.len() < 200 << 10 && !is_rubbish(&log.network, &bytes));
        log.apply(&accusation).unwrap();
        let named = log.state.verdicts()[0];
        assert_eq!((named.node, named.offence.to_string()), (key("node", 1).public(), "rubbish".into()));
        assert_eq!(log.apply(&accusation), Err(Rejection::Repeated));
    }
}

#[test]
fn no_warrant_of_an_honest_members_gets_it_named_in_any_era() {
    let mut log = Log::founded(8, 0);
    for era in [Era(0), Era(5)] {
        let network = log.network.in_era(era);
        let around_the_head = (65_400..65_560).chain([10, 1_000_000]).map(|length| dealt(&network, length));
        let block = Vec::from_iter(around_the_head.chain([vec![u8::MAX; 33]]));
        let warrant = Warrant::of_block(&network, &block);
        for entry in &block {
            assert!(!is_rubbish(&network, entry));
            for shown in [&entry[..], &entry[..entry.len() - 1], &entry[..20], &[&entry[..], &[0]].concat(), b"rubbish"]
            {
                assert_eq!(log.apply(&breach(&log, 1, warrant.clone(), shown)), Err(Rejection::NotProved));
            }
        }
        // In any other era, the short entry is a forgery.
        let Warrant::Block { heads, .. } = warrant.clone() else { unreachable!() };
        let (short, statement) = (dealt(&network, 10), Warrant::Block { era: Era(6), heads });
        let moved = Signed { statement: statement.clone(), ..Signed::new(&network, &key("node", 1), warrant) };
        let framed = Entry::Verdict(Accusation::Breach(Breach::new(moved, &short).into()));
        assert_eq!(log.apply(&framed), Err(Rejection::NotProved));
        log.apply(&breach(&log, 4 + era.0.min(1) as u32, statement, &short)).unwrap();
    }
    assert_eq!(log.apply(&breach(&log, 1, Warrant::Piece(b"fits".into()), b"rubbish")), Err(Rejection::NotProved));
    log.apply(&breach(&log, 1, Warrant::Piece(b"does not".into()), &[])).unwrap();
}
