use ledgerline_committee::PublicKey;

use super::queue::{LIFE, RATE};
use super::*;
use crate::MAX_BLOCK_BYTES;

impl Pool {
    /// The next block, once every member holds the front of each queue.
    fn block(&self) -> Vec<Bytes> {
        let names = Vec::from_iter(self.state().queues.iter().flat_map(Queue::front).map(|entry| entry.name));
        let seats = self.state().queues.len();
        names.iter().for_each(|name| (0..seats).for_each(|seat| self.note_holder(seat, *name)));
        self.fill(&Turn::default())
    }

    fn finalize(&self, names: &[Digest]) {
        self.settle(0, names, Instant::now());
    }
}

fn flood(pool: &Pool, seat: usize) {
    let refusal = (0u64..).find_map(|i| pool.add(seat, &i.to_le_bytes().repeat(1000)).err());
    assert_eq!(refusal, Some(Rejected::Full));
}

#[test]
fn a_flooding_member_keeps_nobody_out_of_the_pool_or_of_the_next_block() {
    let pool = Pool::new(4, 0);
    flood(&pool, 1);
    pool.add(2, b"modest").unwrap();
    let block = pool.block();
    assert!(block.contains(&Bytes::from("modest")));
    assert!(block.iter().map(Bytes::len).sum::<usize>() <= MAX_BLOCK_BYTES);
}

#[test]
fn a_liar_cannot_hold_an_entry_back_by_queueing_it_first_behind_a_flood() {
    let pool = Pool::new(4, 0);
    (0..6).for_each(|byte| pool.add(1, &vec![byte; MAX_ENTRY_BYTES]).unwrap());
    pool.add(1, b"victim").unwrap();
    std::thread::sleep(STUCK);
    pool.submit(b"victim").unwrap();
    pool.add(2, b"victim").unwrap();
    assert_eq!(pool.offers(), [News::Offer(name(b"victim"), vec![Piece::of(b"victim")])]);
    assert_eq!(pool.block().iter().filter(|entry| *entry == "victim").count(), 1);
    pool.finalize(&[name(b"victim")]);
    assert!(!pool.block().contains(&Bytes::from("victim")));
}

#[test]
fn entries_that_are_dear_to_check_fill_a_block_sooner_and_keep_nobody_out_of_it() {
    let pool = Pool::new(4, 0).weighing(|entry| if entry.len() == 8 { 64 } else { 1 });
    let dear = Vec::from_iter((0..100u64).map(|index| Bytes::copy_from_slice(&index.to_le_bytes())));
    dear.iter().for_each(|entry| pool.add(1, entry).unwrap());
    pool.add(2, b"modest").unwrap();
    let block = pool.block();
    assert!(block.len() == 64 && block.contains(&Bytes::from("modest")));
    assert!(pool.has_room_for(&block) && !pool.has_room_for(&dear));
}

#[test]
fn rubbish_is_never_proposed_whoever_sends_it_and_even_if_a_final_block_held_it() {
    struct Strict;
    impl Referee for Strict {
        fn is_rubbish(&self, entry: &[u8]) -> bool {
            entry == b"rubbish"
        }
    }
    let pool = Pool::new(4, 0).refereed(Arc::new(Strict));
    assert_eq!([0, 1].map(|seat| pool.add(seat, b"rubbish")), [Err(Rejected::Rubbish); 2]);
    pool.finalize(&[name(b"rubbish")]);
    _ = (pool.submit(b"rubbish"), pool.submit(b"good"));
    assert_eq!(pool.block(), ["good"]);
    assert!(pool.is_rubbish(b"rubbish"));
}

#[test]
fn settling_frees_the_quota() {
    let pool = Pool::new(4, 0);
    flood(&pool, 0);
    assert_eq!(pool.submit(&[7; 9000]), Err(Rejected::Full));
    pool.finalize(&pool.block().iter().map(|entry| name(entry)).collect::<Vec<_>>());
    assert_eq!(pool.submit(&[7; 9000]), Ok(()));
}

#[test]
fn another_members_rubbish_fills_a_few_blocks_and_then_only_trickles() {
    let (pool, began, mut carried) = (Pool::new(4, 0), Instant::now(), 0);
    for block in 0..100u8 {
        _ = pool.add(1, &vec![block; MAX_ENTRY_BYTES]);
        let entries = pool.block();
        carried += entries.iter().map(Bytes::len).sum::<usize>();
        pool.finalize(&Vec::from_iter(entries.iter().map(|entry| name(entry))));
    }
    let trickle = (began.elapsed().as_secs_f64() * f64::from(RATE) / 4.0) as usize;
    assert!((MAX_BLOCK_BYTES..=MAX_BLOCK_BYTES + trickle).contains(&carried));
}

/// They can send each leader other entries, so what one leader takes of theirs spares no other.
#[test]
fn liars_who_have_used_up_their_parts_hold_back_no_entry_however_large_or_many() {
    let pool = Pool::new(31, 0).weighing(|entry| if entry.len() == 9 { 128 } else { 1 });
    let drain = || {
        let blocks = std::iter::repeat_with(|| {
            let block = pool.block();
            pool.finalize(&Vec::from_iter(block.iter().map(|entry| name(entry))));
            block
        });
        blocks.take_while(|block| !block.is_empty()).collect::<Vec<_>>()
    };
    let large = Bytes::from(vec![7; MAX_ENTRY_BYTES]);
    for liar in 1..=10u8 {
        (0..200u64).for_each(|i| pool.add(liar.into(), &[&[liar][..], &i.to_le_bytes()].concat()).unwrap());
    }
    assert!(drain().concat().len() < 1000, "the liars' entries are not rationed");
    pool.add(30, &large).unwrap();
    (0..800u32).for_each(|answer| pool.add(29, &answer.to_le_bytes()).unwrap());
    let block = &drain()[0];
    assert!(block.contains(&large) && block.iter().filter(|entry| entry.len() == 4).count() == 800);
}

#[test]
fn an_entry_is_proposed_once_however_many_members_send_it() {
    let pool = Pool::new(4, 0);
    (0..4).for_each(|seat| pool.add(seat, b"same").unwrap());
    assert_eq!(pool.block(), ["same"]);
    assert!(pool.fill(&Turn { proposed: [name(b"same")].into(), ..Turn::default() }).is_empty());
}

#[test]
fn only_own_entries_are_spread_and_again_only_when_overdue() {
    let (pool, began) = (Pool::new(4, 0), Instant::now());
    pool.submit(b"mine").unwrap();
    pool.add(1, b"theirs").unwrap();
    assert_eq!(pool.offers(), [News::Entry("mine".into())]);
    assert!(pool.offers().is_empty() && pool.reminders(began + Duration::from_millis(999)).is_empty());
    assert_eq!(pool.reminders(Instant::now() + LIFE), [News::Offer(name(b"mine"), vec![Piece::of(b"mine")])]);
}

#[test]
fn a_member_that_missed_the_token_gets_it_before_a_later_entry() {
    let (pool, whole) = (Pool::new(4, 0), |entry: &str| News::Entry(entry.into()));
    pool.submit(b"token").unwrap();
    pool.pin(b"token");
    assert_eq!(pool.offers(), [whole("token")]);
    pool.submit(b"later").unwrap();
    assert_eq!(pool.message(pool.offers()), ["token", "later"].map(whole));
    pool.finalize(&[name(b"token")]);
    pool.submit(b"last").unwrap();
    assert_eq!(pool.message(pool.offers()), [whole("last")]);
}

fn numbered(number: usize, length: usize) -> Vec<u8> {
    number.to_le_bytes().into_iter().cycle().take(length).collect()
}

#[test]
fn a_member_says_little_however_much_waits_and_for_however_long() {
    let (pool, began) = (Pool::new(31, 0), Instant::now());
    (0..3100).for_each(|number| pool.add(number % 31, &numbered(number, 520)).unwrap());
    (0..6).for_each(|number| pool.submit(&numbered(number, MAX_ENTRY_BYTES)).unwrap());
    let said = |ticks: Range<u32>| -> usize {
        let news = ticks.flat_map(|tick| [pool.offers(), pool.reminders(began + Duration::from_millis(250) * tick)]);
        news.flatten().map(|news| borsh::object_length(&news).unwrap()).sum()
    };
    assert!(said(0..40) < 100_000);
    assert!((1_000..70_000).contains(&said(40..280)), "a minute of repeats");
}

#[test]
fn a_long_entry_is_proposed_only_once_a_quorum_holds_it_and_holds_up_no_other() {
    let (pool, long) = (Pool::new(4, 0), numbered(1, MAX_ENTRY_BYTES));
    [&long[..], b"short"].iter().for_each(|entry| pool.submit(entry).unwrap());
    (0..9).for_each(|_| pool.note_holder(1, name(&long)));
    assert_eq!(pool.fill(&Turn::default()), ["short"]);
    pool.note_holder(2, name(&long));
    assert_eq!(pool.fill(&Turn { failures: 99, ..Turn::default() }), [&long[..], b"short"]);
}

/// They have sent them to this leader alone, so its proposal must carry them.
#[test]
fn liars_with_entries_of_any_length_leave_an_honest_member_its_part_of_a_proposal() {
    for length in [50, 600, 1600, 5000, 16_000] {
        let pool = Pool::new(31, 0);
        (0..1000).for_each(|number| pool.add(1 + number % 10, &numbered(number, length)).unwrap());
        (0..100).for_each(|number| pool.add(30, &numbered(number, 100)).unwrap());
        let (block, portion) = (pool.fill(&Turn::default()), pool.state().portion.full);
        assert!(block.iter().map(Bytes::len).sum::<usize>() <= portion);
        let honest = block.iter().filter(|entry| entry.len() == 100).count();
        assert!(honest >= portion / 12 / 103, "{honest} honest entries beside the liars' of {length} bytes");
    }
}

#[test]
fn a_leader_whose_proposal_fails_makes_a_shorter_one_until_one_is_final() {
    let pool = Pool::new(4, 0);
    (0..1000).for_each(|number| pool.submit(&numbered(number, 509)).unwrap());
    let lead = |(round, final_round)| {
        let count = pool.fill(&Turn { round, ..Turn::default() }).len();
        pool.settle(final_round, &[], Instant::now());
        count
    };
    assert_eq!([(4, 5), (8, 9), (12, 12), (16, 16), (20, 20)].map(lead), [96, 48, 24, 48, 96]);
}

#[test]
fn an_entry_that_blocks_pass_over_is_dropped_unless_it_is_offered_again() {
    let pool = Pool::new(4, 0);
    ["stale", "wanted", "token"].iter().for_each(|entry| pool.submit(entry.as_bytes()).unwrap());
    pool.add(1, b"theirs").unwrap();
    pool.pin(b"token");
    let later = Instant::now() + 2 * LIFE;
    pool.settle(1, &[], later);
    assert_eq!(pool.waiting().len(), 3, "a log that stood still has cost an entry its place");
    let wanted = pool.examine(name(b"wanted"), b"wanted").unwrap();
    pool.state().queue(0, wanted, later).unwrap();
    (2..6).for_each(|round| pool.settle(round, &[], later));
    assert_eq!(pool.block(), ["wanted", "token"]);
    assert_eq!(pool.piece(&Piece::of(b"stale")), None);
}

#[test]
fn what_the_log_itself_waits_for_goes_before_a_backlog() {
    struct Chimes;
    impl Referee for Chimes {
        fn is_urgent(&self, entry: &[u8]) -> bool {
            entry == b"chime"
        }
    }
    let pool = Pool::new(4, 0).refereed(Arc::new(Chimes));
    flood(&pool, 0);
    pool.submit(b"chime").unwrap();
    assert_eq!(pool.fill(&Turn::default())[0], "chime");
}

/// An entry that begins with a byte under 100 is a claim of that signer's.
struct Claims;

impl Referee for Claims {
    fn claimant(&self, entry: &[u8]) -> Option<PublicKey> {
        (entry[0] < 100).then_some(PublicKey([entry[0]; 32]))
    }
}

fn claim(signer: u8, number: u16, length: usize) -> Vec<u8> {
    let mut claim = [&[signer][..], &number.to_le_bytes()].concat();
    claim.resize(length, 0);
    claim
}

/// The entries of the next four blocks.
fn four_blocks(pool: &Pool) -> Vec<Bytes> {
    let block = |_| {
        let block = pool.block();
        pool.finalize(&Vec::from_iter(block.iter().map(|entry| name(entry))));
        block
    };
    (0..4).flat_map(block).collect()
}

/// Each signer sends the burst that a relay allows it. The shortest would all fit four blocks, and the others fill the quota.
#[test]
fn sixty_colluders_cannot_hold_an_entry_back_in_an_honest_members_queue() {
    for (colluders, burst, length) in [(60, 256, 8), (60, 256, 511), (60, 1, 140_000), (11, 1, 800_000)] {
        let pool = Pool::new(31, 0).refereed(Arc::new(Claims));
        for (number, signer) in (0..burst).flat_map(|number| (0..colluders).map(move |signer| (number, signer))) {
            _ = pool.submit(&claim(signer, number, length));
        }
        let honest = [b"honest".to_vec(), vec![200; 500_000], claim(99, 0, 100)];
        honest.iter().for_each(|entry| pool.submit(entry).expect("the colluders' claims keep an entry out"));
        let proposed = four_blocks(&pool);
        let is_proposed = |entry: &Vec<u8>| proposed.iter().any(|it| it == entry);
        assert!(honest.iter().all(is_proposed), "an honest entry waits behind the colluders' of {length} bytes");
    }
}

#[test]
fn other_entries_and_short_claims_keep_their_order_and_so_do_one_signers_claims() {
    let pool = Pool::new(4, 0).refereed(Arc::new(Claims));
    let (long, next) = (claim(1, 0, 300_000), claim(1, 1, 8));
    let rest = [vec![200; 50_000], claim(2, 0, 200), vec![201; 9], claim(3, 0, 8)];
    [&long, &next].into_iter().chain(&rest).for_each(|entry| pool.submit(entry).unwrap());
    assert_eq!(pool.block(), [&rest[..], &[long, next]].concat());
}

#[test]
fn only_claims_are_dropped_for_room_and_one_that_was_is_taken_again() {
    let (pool, long) = (Pool::new(4, 0).refereed(Arc::new(Claims)), claim(1, 0, 800_000));
    pool.submit(&long).unwrap();
    let others = (100..=255).map(|byte| vec![byte; 100_000]);
    let taken = Vec::from_iter(others.take_while(|entry| pool.submit(entry).is_ok()));
    assert_eq!(pool.submit(&long), Err(Rejected::Full));
    assert_eq!(pool.waiting(), taken);

    pool.finalize(&Vec::from_iter(taken.iter().map(|entry| name(entry))));
    assert_eq!(pool.state().queues[0].used, 0);
    pool.submit(&long).unwrap();
    assert_eq!(pool.waiting(), [long]);
}
