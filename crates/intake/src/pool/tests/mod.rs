mod committee;

use ledgerline_committee::Signature;
use ledgerline_messages::saving::PIECE;
use ledgerline_sharing::dealing::Commitment;
use ledgerline_sharing::{Field, Fp};

use super::*;

const DRIVER: PublicKey = PublicKey([1; 32]);

/// Rivals for one sequence number, with the greatest digest first.
fn rivals(count: u8) -> Vec<Manifest> {
    let tags = Digest::default();
    let manifest = |byte| Manifest {
        driver: DRIVER,
        sequence: 0,
        previous: tags,
        nonce: [byte; 16],
        cities: 1,
        names: tags,
        runs: vec![4],
        tags,
        has_short_pieces: false,
    };
    let mut manifests = Vec::from_iter((0..count).map(manifest));
    manifests.sort_by_key(|manifest| std::cmp::Reverse(manifest.digest()));
    manifests
}

/// Offers the first piece of an upload of so many.
fn offer(pool: &mut Pool, manifest: &Manifest, elements: usize, now: Instant) -> bool {
    offer_piece(pool, manifest, 0, elements, now)
}

fn offer_piece(pool: &mut Pool, manifest: &Manifest, index: usize, elements: usize, now: Instant) -> bool {
    let commitment = Commitment { len: 1, hashes: Vec::new(), check: Vec::new() };
    let dealing = Upload { driver: DRIVER, manifest: Digest::default(), commitment, signature: Signature([0; 64]) };
    let papers = Papers { manifest: manifest.clone(), tags: Default::default(), dealings: Vec::new() };
    pool.claim(manifest, index, elements, now) == Admission::Come
        && pool.add(
            Piece {
                index,
                papers,
                dealing,
                shares: ledgerline_tasks::spill::SpillStore::of(8).stow(vec![Fp::ZERO].into()),
            },
            now,
        )
}

fn upload_of(driver: u8, nonce: usize) -> Manifest {
    Manifest { driver: PublicKey([driver; 32]), nonce: (nonce as u128).to_le_bytes(), ..rivals(1).remove(0) }
}

/// Offers an upload's next pieces, so many at most. Says whether it is then whole.
fn send(pool: &mut Pool, manifest: &Manifest, elements: usize, most: usize, now: Instant) -> bool {
    let mut pieces = (pool.pieces(manifest)..elements.div_ceil(PIECE)).take(most);
    pieces.all(|piece| offer_piece(pool, manifest, piece, elements, now));
    pool.fate(manifest, now) == Fate::Held
}

/// For how many seconds an honest upload waits. Its driver tries every tenth, and the others act in each, before it.
fn wait(elements: usize, mut others: impl FnMut(&mut Pool, usize, Instant)) -> usize {
    let (mut pool, start) = (Pool::default(), Instant::now());
    let is_held = |&second: &usize| {
        let now = start + Duration::from_secs(second as u64);
        pool.prune(now, |_, _| false);
        others(&mut pool, second, now);
        second % 10 == 5 && send(&mut pool, &upload_of(200, 0), elements, usize::MAX, now)
    };
    (0..36_000).find(is_held).expect("the upload waits for ever") - 5
}

#[test]
fn the_first_of_any_number_of_rivals_gets_in_but_none_leaves_while_a_plan_may_name_it() {
    let (mut pool, now, rivals) = (Pool::default(), Instant::now(), rivals(100));
    assert_eq!(rivals.iter().filter(|rival| offer(&mut pool, rival, 1, now)).count(), DRIVERS_UPLOADS_AT_MOST);
    assert_eq!((pool.on_offer(now).count(), pool.whole().count()), (0, DRIVERS_UPLOADS_AT_MOST));
    let now = now + AFTERLIFE;
    assert!(offer(&mut pool, &rivals[99], 1, now));
    assert_eq!(rivals[..99].iter().filter(|rival| offer(&mut pool, rival, 1, now)).count(), DRIVERS_UPLOADS - 1);
}

#[test]
fn a_long_upload_that_is_still_arriving_makes_way_at_once() {
    let (mut pool, now, rivals) = (Pool::default(), Instant::now(), rivals(2));
    assert_eq!([0, 1, 0].map(|at| offer(&mut pool, &rivals[at], DRIVERS_ELEMENTS, now)), [true, true, false]);
    assert_eq!([0, 1].map(|at| pool.pieces(&rivals[at])), [0, 1]);
}

#[test]
fn a_driver_cannot_keep_reserving_room_for_uploads_that_it_never_ends() {
    let begin = |pool: &mut Pool, _, now| {
        (0..20).for_each(|driver| _ = offer(pool, &upload_of(driver, 0), LARGE_ROOM, now));
    };
    assert_eq!(wait(LARGE_ROOM / 2, begin), 0);
}

#[test]
fn nor_can_it_keep_the_room_by_sending_a_piece_a_minute() {
    let drip = |pool: &mut Pool, second: usize, now| {
        _ = send(pool, &upload_of(0, 0), LARGE_ROOM, second.is_multiple_of(59).into(), now);
    };
    assert_eq!(wait(LARGE_ROOM / 2, drip), 0);
    // The longest needs all the room, and so waits until the other has ended.
    assert!(wait(LARGE_ROOM, drip) <= 130 * 60);
    // One that comes when too little is left waits a minute for each piece of its own, at most.
    let late = |pool: &mut Pool, second: usize, now| {
        let pieces = if second == 0 { 125 } else { second.is_multiple_of(59).into() };
        _ = send(pool, &upload_of(0, 0), LARGE_ROOM, pieces, now);
    };
    assert!(wait(4 * PIECE, late) <= 5 * 60);
}

#[test]
fn drivers_who_fill_the_long_room_by_turns_keep_an_upload_waiting_for_one_turn() {
    let fill = |pool: &mut Pool, second: usize, now| {
        let turn = second / 50;
        _ = send(pool, &upload_of(turn as u8 % 20, turn), LARGE_ROOM, usize::MAX, now);
    };
    assert!(wait(LARGE_ROOM / 2, fill) <= 80);
}

#[test]
fn drivers_who_keep_the_short_room_full_keep_an_upload_waiting_only_while_they_are_ahead_of_it() {
    let squat = |pool: &mut Pool, _, now| {
        for upload in (0..64).map(|at| upload_of(at as u8 % 16, at)) {
            pool.revive(&upload, now);
            offer(pool, &upload, PIECE, now);
        }
    };
    assert!(wait(1000, squat) <= 150);
}

#[test]
fn of_two_uploads_that_each_need_all_the_room_the_first_ends() {
    let (mut pool, now, uploads) = (Pool::default(), Instant::now(), [0, 1].map(|driver| upload_of(driver, 0)));
    (0..128).for_each(|_| uploads.iter().for_each(|upload| _ = send(&mut pool, upload, LARGE_ROOM, 1, now)));
    assert_eq!(uploads.map(|upload| pool.pieces(&upload)), [128, 0]);
}

#[test]
fn a_slow_upload_that_keeps_nobody_waiting_may_take_hours() {
    let (mut pool, mut now, manifest) = (Pool::default(), Instant::now(), &rivals(1)[0]);
    for piece in 0..128 {
        assert!(offer_piece(&mut pool, manifest, piece, 1 << 26, now));
        now += 10 * LIFE;
        pool.prune(now, |_, _| false);
    }
    // The other members have only now got their last pieces.
    assert_eq!((pool.is_busy(now), pool.revive(manifest, now)), (false, true));
    assert_eq!((pool.fate(manifest, now), pool.on_offer(now).count()), (Fate::Held, 0));
    pool.whole().for_each(|pooled| pooled.pass(now));
    assert_eq!((pool.fate(manifest, now), pool.on_offer(now).count()), (Fate::Held, 1));
    pool.prune(now + KEPT, |_, _| false);
    assert!(pool.is_empty());
}

#[test]
fn invalid_uploads_take_their_drivers_others_with_them_until_the_quota_recovers() {
    let (mut pool, now, rivals) = (Pool::default(), Instant::now(), rivals(5));
    assert!(rivals[..4].iter().all(|rival| offer(&mut pool, rival, 1, now)));
    for invalid in Vec::from_iter(pool.whole().take(3).cloned()) {
        assert!(pool.on_offer(now).count() > 0);
        (0..2).for_each(|_| pool.refuse(&invalid, Refusal::Invalid, now));
    }
    assert_eq!((pool.on_offer(now).count(), pool.fate(&rivals[4], now)), (0, Fate::Refused(Refusal::TooManyInvalid)));
    let now = now + Duration::from_hours(1);
    assert!(offer(&mut pool, &rivals[4], 1, now));
}

#[test]
fn a_driver_who_keeps_asking_after_an_upload_that_no_batch_takes_holds_the_room_for_one_more_turn() {
    let squatter = (0..).map(|nonce| upload_of(0, nonce)).find(|it| it.digest() < upload_of(200, 0).digest()).unwrap();
    let squat = |pool: &mut Pool, _, now| {
        pool.revive(&squatter, now);
        send(pool, &squatter, LARGE_ROOM, usize::MAX, now);
    };
    assert!((100..=180).contains(&wait(LARGE_ROOM / 2, squat)));
}
