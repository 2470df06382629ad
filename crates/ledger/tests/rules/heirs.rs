//! Committees that a decree has dropped, and that may have the only shares.

use ledgerline_ledger::*;

use crate::exclusions::{ask, driver, exclude, is_excluded, lost, version, withdraw};
use crate::fixture::*;
use crate::resolutions::resolve;
use crate::salvaging::{LOST, UNRESCUED, give_up, listed};
use crate::snapshots::{MAJORITY, draft, endorsed, signed, tip, verify};

const ALL: &[u8] = &[0, 1, 2, 3];
const DAY_MS: u64 = 86_400_000;

fn snapshot(state: &State) -> Snapshot {
    Snapshot { tip: tip(1), state: state.clone() }
}

/// Goes on from a state without its first partition's committee, at some second, and under a key of that number.
pub fn restart(log: &mut Log, from: &State, second: u8) -> Decreed {
    let (from, mut decree) = (snapshot(from), draft(&snapshot(from)));
    (decree.restart.era, decree.restart.unpledged) =
        (Era(1_800_000_000_000 + u64::from(second) * 1000), [FIRST].into());
    (decree.acceptors, decree.key) = (from.state.acceptors(&decree.restart.unpledged), [second; 96]);
    decree.term = from.state.council().issued() + 1;
    let decreed = signed(log, decree, &MAJORITY, &[]);
    log.state = verify(log, &CertifiedSnapshot::decreed(from.encode(), decreed.clone()), &from).unwrap().state;
    log.network = log.network.in_era(log.state.era());
    decreed
}

/// The pages of a sitting committee's deed, as some council has endorsed them.
pub fn deed(log: &Log, partition: PartitionId, key: u8, decreed: Option<&Decreed>) -> Vec<Entry> {
    let certified = endorsed(log, &snapshot(&log.state), [key; 96], decreed);
    let pages =
        Bequest::of(&log.network, &certified, partition, log.state.partition(partition).unwrap().tenure).unwrap();
    pages.into_iter().map(|page| Entry::Bequest(page.into())).collect()
}

pub fn own_up_to_empty_disks(log: &mut Log) {
    for seat in 0..4 {
        let (tenure, as_of, batches) = (log.first().tenure, log.state.position(), log.first().extent.batches);
        let claim = Holding { partition: FIRST, tenure, as_of, batches, missing: (0..batches).into() };
        log.apply(&Entry::Holding(Signed::new(&log.network, &log.member(FIRST, seat), claim))).unwrap();
    }
}

fn with_a_batch() -> (Log, State) {
    let mut log = Log::founded(4, 0);
    log.save(0..9, ALL);
    let kept = log.state.clone();
    (log, kept)
}

#[test]
fn a_dropped_committee_is_taken_back_once_by_the_old_councils_word_and_only_if_holders_are_too_few() {
    let (mut log, kept) = with_a_batch();
    let of_kept = deed(&log, FIRST, 0, None);
    log.epochs([0..6, 0..6]);
    let (genuine, forged, heir) = (deed(&log, FIRST, 0, None), deed(&log, FIRST, 9, None), log.first().clone());
    assert_eq!(log.apply(&genuine[0]), Err(Rejection::Outdated));
    restart(&mut log, &kept, 1);
    assert_eq!(log.apply(&genuine[0]), Err(Rejection::NotLost));

    own_up_to_empty_disks(&mut log);
    let Entry::Bequest(mut altered) = genuine[0].clone() else { unreachable!() };
    altered.deed.committee.members.reverse();
    assert_eq!(log.apply(&Entry::Bequest(altered)), Err(Rejection::BadSignature));
    assert_eq!(
        [log.apply(&forged[0]), log.apply(&of_kept[0])],
        [Rejection::BadSignature, Rejection::Outdated].map(Err)
    );
    log.apply(&genuine[0]).unwrap();
    assert_eq!(log.apply(&genuine[0]), Err(Rejection::Repeated));
    let [found] = Vec::from_iter(log.first().outgoing())[..] else { panic!("there is not one outgoing committee") };
    assert_eq!((&found.committee, found.origin.map(|it| it.tenure)), (&heir.committee, Some(heir.tenure)));
    assert_eq!(
        log.first().demands(log.state.rules(), Stride::Release(found.tenure), log.state.roster()).unwrap().1,
        (0..1).into()
    );
}

#[test]
fn the_old_key_counts_for_nothing_after_a_pledged_decree_or_once_the_partition_is_in_new_hands() {
    let (mut log, kept) = with_a_batch();
    log.epochs(Some(0..4));
    let dropped = deed(&log, FIRST, 0, None);
    crate::snapshots::restart_from(&mut log, kept.clone());
    own_up_to_empty_disks(&mut log);
    assert_eq!((log.apply(&dropped[0]), log.state.is_orphan(FIRST, 1)), (Err(Rejection::Outdated), false));

    restart(&mut log, &kept, 1);
    assert!(log.state.is_orphan(FIRST, 1) && log.state.is_orphan(PartitionId(1), 1) && !log.state.is_orphan(FIRST, 0));
    log.epochs(Some(0..4));
    own_up_to_empty_disks(&mut log);
    assert_eq!((log.apply(&dropped[0]), log.state.is_orphan(FIRST, 1)), (Err(Rejection::Outdated), false));
    assert!(log.state.has_ended(FIRST, 1) && log.state.has_ended(PartitionId(1), 1));
}

#[test]
fn heirs_are_taken_back_from_a_rival_decrees_log_and_after_a_second_decree() {
    let (mut log, kept) = with_a_batch();
    log.epochs(Some(0..4));
    let oldest = deed(&log, FIRST, 0, None);
    let mut rival = restart(&mut log, &kept, 1);
    log.epochs(Some(0..4));
    let of_rival = deed(&log, FIRST, 1, Some(&rival));
    rival.decree.key = [9; 96];
    let forged = deed(&log, FIRST, 9, Some(&rival));

    restart(&mut log, &kept, 2);
    log.save(9..10, ALL);
    let second = log.state.clone();
    restart(&mut log, &second, 3);
    own_up_to_empty_disks(&mut log);
    assert_eq!(log.apply(&forged[0]), Err(Rejection::BadSignature));
    log.apply(&oldest[0]).and_then(|_| log.apply(&of_rival[0])).unwrap();
    assert_eq!(Vec::from_iter(log.first().outgoing().map(|heir| heir.decreed_after)), [1, 1]);
}

#[test]
fn the_halves_of_a_dropped_split_are_heirs_of_the_whole() {
    let (mut log, kept) = with_a_batch();
    assert_eq!(log.epochs([0..9, 0..9, 0..9]), [1, 1, 2]);
    let halves = [FIRST, PartitionId(1)].map(|half| deed(&log, half, 0, None));
    restart(&mut log, &kept, 1);
    own_up_to_empty_disks(&mut log);
    halves.iter().for_each(|half| _ = log.apply(&half[0]).unwrap());
    let (lower, upper) = log.first().range.halves();
    assert_eq!(Vec::from_iter(log.first().outgoing().map(|it| log.first().range_of(it))), [lower, upper]);
}

#[test]
fn all_that_an_heir_has_zeros_for_is_withdrawn_before_it_is_taken_back_and_no_earlier_committee_gets_those() {
    let (mut log, drivers) = (Log::founded(4, 0), Deed::MOST_ERASED as u32 + 1);
    let saved = Vec::from_iter((0..=drivers).map(|index| log.save(index..index + 1, ALL)));
    let (earlier, kept) = (version(&mut log), log.state.clone());
    (0..drivers).for_each(|index| _ = withdraw(&mut log, index, saved[index as usize]));
    log.epochs(Some(0..4));
    let pages = deed(&log, FIRST, 0, None);

    restart(&mut log, &kept, 1);
    own_up_to_empty_disks(&mut log);
    assert_eq!((pages.len(), log.apply(&pages[1])), (2, Err(Rejection::Premature)));
    log.apply(&pages[0]).unwrap();
    assert_eq!(log.first().custodies().count(), 1);
    log.apply(&pages[1]).unwrap();
    assert!((0..=drivers).all(|index| is_excluded(&log, index, saved[index as usize]) == (index < drivers)));
    assert_eq!(ask(&mut log, Some(earlier), false), Err(Rejection::Barred(Abort::Erased)));
    let has_zeros = |it: &Custody| log.state.exclusions().is_erased(it.tenure, &driver(0), saved[0]);
    assert!(!has_zeros(log.first()) && has_zeros(log.first().incoming().unwrap()));
    assert!(!is_excluded(&log, 0, log.state.position()), "what the driver sends again does not count");
}

/// It may have been filled in the dropped blocks, and its source have erased its own.
#[test]
fn a_committee_that_was_incoming_at_a_decree_is_not_let_go_for_having_nothing() {
    let (mut log, _) = with_a_batch();
    log.epoch(0..8);
    let (kept, incoming) = (log.state.clone(), log.first().incoming().unwrap().clone());
    restart(&mut log, &kept, 1);
    log.wait(EPOCH_MS);
    log.chime().unwrap();
    log.registration_of(0..8, &[incoming.committee.members[0].id]);
    assert_ne!(log.first().incoming().unwrap().tenure, incoming.tenure);
    let demanded =
        log.first().demands(log.state.rules(), Stride::Release(incoming.tenure), log.state.roster()).map(|it| it.1);
    assert_eq!(demanded, Some((0..1).into()));
}

#[test]
fn a_partition_does_not_split_while_its_committee_is_older_than_a_decree() {
    let (mut log, _) = with_a_batch();
    assert_eq!(log.epochs([0..9, 0..9]), [1, 1]);
    let kept = log.state.clone();
    restart(&mut log, &kept, 1);
    assert_eq!(log.epochs([0..9, 0..9]), [1, 2]);
}

#[test]
fn two_rival_decrees_from_one_block_give_out_different_positions() {
    let (mut log, kept) = with_a_batch();
    restart(&mut log, &kept, 10);
    log.save(9..10, ALL);
    let dropped = version(&mut log);
    restart(&mut log, &kept, 11);
    log.save(10..19, ALL);
    assert!(version(&mut log) > dropped);
    assert_eq!(ask(&mut log, Some(dropped), false), Err(Rejection::UnknownVersion(dropped)));
}

/// Has the same council go on in a second term, under the key of ones.
fn rotate(log: &mut Log) {
    log.tick(0);
    log.tick(EPOCH_MS / 2);
    log.answer_roll(0..4);
    log.tick(1);
    log.all_ready(&[0, 1, 2, 3]);
    log.tick(1);
    let succession = Succession { term: log.state.council().issued(), key: [1; 96] };
    log.say(0, Speech::Succeeded(sign([0; 96], &succession.digest(&log.network)))).unwrap();
    let last = LastBlock { height: 7, time_ms: log.now.time_ms, digest: Default::default() };
    log.state.end_block(&log.network, log.now, Some(last));
    assert_eq!(log.state.council().term_key(&log.network), [1; 96]);
}

/// The founders have kept the lasting key, which was also their term's.
fn is_forgery_taken_after(ms: u64) -> bool {
    let (mut log, founders) = with_a_batch();
    rotate(&mut log);
    let kept = log.state.clone();
    log.epochs([0..6, 0..6]);
    let mut forged = deed(&log, FIRST, 0, None);
    log.state = founders;
    log.epochs([0..6, 0..6]);
    forged.extend(deed(&log, FIRST, 0, None));

    restart(&mut log, &kept, 2);
    own_up_to_empty_disks(&mut log);
    log.now.time_ms += ms;
    forged.iter().any(|page| log.apply(page).is_ok())
}

#[test]
fn a_council_whose_term_had_ended_before_a_decrees_start_cannot_forge_a_deed() {
    assert!(!is_forgery_taken_after(0));
}

#[test]
fn a_council_whose_term_had_ended_before_a_decrees_start_cannot_forge_a_deed_a_day_later() {
    assert!(![DAY_MS, 1000 * DAY_MS].into_iter().any(is_forgery_taken_after), "a past council has named the heir");
}

#[test]
fn a_later_terms_deed_counts_once_its_key_is_shown_to_descend_from_the_one_that_was_cut() {
    let (mut log, kept) = with_a_batch();
    rotate(&mut log);
    log.epochs([0..6, 0..6]);
    let mut certified = endorsed(&log, &snapshot(&log.state), [0; 96], None);
    certified.endorsement.as_mut().unwrap()[1] = sign([1; 96], &certified.checkpoint().digest(&log.network));
    let page = Bequest::of(&log.network, &certified, FIRST, log.first().tenure).unwrap().remove(0);
    let (page, descent) = (Entry::Bequest(page.into()), Descent::of(&log.network, &certified).remove(0));
    let show = |log: &mut Log, descent: &Descent| log.apply(&Entry::Descent(descent.clone().into())).map(drop);
    restart(&mut log, &kept, 2);
    assert_eq!(show(&mut log, &descent), Err(Rejection::NotLost));
    own_up_to_empty_disks(&mut log);

    let (mut stranger, mut altered) = (descent.clone(), descent.clone());
    (stranger.by, altered.succession.key) = ([9; 96], [9; 96]);
    assert_eq!(
        [stranger, altered].map(|it| show(&mut log, &it)),
        [Rejection::Outdated, Rejection::BadSignature].map(Err)
    );
    assert_eq!(log.apply(&page), Err(Rejection::BadSignature));
    assert_eq!([(); 2].map(|()| show(&mut log, &descent)), [Ok(()), Err(Rejection::Repeated)]);
    log.apply(&page).unwrap();
}

#[test]
fn a_deed_that_cannot_show_its_descent_counts_once_most_groups_accept_its_term_in_this_era() {
    let (mut log, kept) = with_a_batch();
    let accept =
        |log: &mut Log, era, groups: &[u32]| resolve(log, Resolution::AcceptTerm { era, key: [1; 96] }, groups);
    assert_eq!(accept(&mut log, Era(0), &[0, 1, 2]), Err(Rejection::Outdated));
    rotate(&mut log);
    log.epochs([0..6, 0..6]);
    let (genuine, forged) = (deed(&log, FIRST, 1, None), deed(&log, FIRST, 9, None));
    let first = restart(&mut log, &kept, 2).decree.restart.era;
    let between = log.state.clone();
    let second = restart(&mut log, &between, 3).decree.restart.era;
    own_up_to_empty_disks(&mut log);

    assert_eq!(accept(&mut log, first, &[0, 1, 2]), Err(Rejection::Outdated));
    assert_eq!(accept(&mut log, second, &[0, 1]), Err(Rejection::TooFewSignatures { given: 2, needed: 3 }));
    assert_eq!(log.apply(&genuine[0]), Err(Rejection::BadSignature));
    assert_eq!([(); 2].map(|()| accept(&mut log, second, &[0, 1, 2])), [Ok(()), Err(Rejection::Repeated)]);
    assert_eq!(log.apply(&forged[0]), Err(Rejection::BadSignature));
    log.apply(&genuine[0]).unwrap();
}

/// Its seats may have been taken since, as those of any released committee.
#[test]
fn the_log_takes_no_load_that_is_put_together_from_heirs_once_the_first_is_released() {
    let (mut log, kept) = with_a_batch();
    log.epochs([0..9, 0..9, 0..9]);
    let halves = [FIRST, PartitionId(1)].map(|half| deed(&log, half, 0, None));
    restart(&mut log, &kept, 1);
    own_up_to_empty_disks(&mut log);
    halves.iter().for_each(|half| _ = log.apply(&half[0]).unwrap());
    let (tenure, heirs) = (log.first().tenure, Vec::from_iter(log.first().outgoing().map(|heir| heir.tenure)));
    log.carry_in(FIRST, tenure, 0, &ALL[..3]);
    log.wait(EPOCH_MS);
    let loads = vec![Load { from: heirs.clone(), batches: (0..1).into(), transcripts: Default::default() }];
    let (made_ms, passed_over) = (log.now.time_ms, Seats::default());
    let resharing = Resharing { partition: FIRST, tenure, made_ms, loads, passed_over, sponsor: None };
    let (entry, before) = (Entry::Resharing(log.signed(FIRST, tenure, ALL, resharing)), log.state.clone());
    log.apply(&entry).unwrap();
    for &released in &heirs {
        log.state = before.clone();
        log.apply(&log.handover_in(FIRST, tenure, Stride::Release(released), &ALL[..3])).unwrap();
        assert_eq!(log.apply(&entry), Err(Rejection::Outdated), "a part of the load is a released heir's");
    }
}

#[test]
fn batches_that_heirs_may_bring_are_not_lost_while_later_ones_are() {
    let (mut log, kept) = with_a_batch();
    log.epochs([0..6, 0..6]);
    let heir = deed(&log, FIRST, 0, None);
    restart(&mut log, &kept, 1);
    log.save(9..10, ALL);
    own_up_to_empty_disks(&mut log);
    assert_eq!((give_up(&mut log, LOST, 0..2), listed(&log)), (Err(Rejection::NotLost), vec![1]));
    give_up(&mut log, LOST, 1..2).unwrap();

    let petition = lost(&log, UNRESCUED, 0..1);
    log.apply(&heir[0]).unwrap();
    assert_eq!(exclude(&mut log, petition, 3), Err(Rejection::NotLost), "a petition outlasts the heir's return");
}

#[test]
fn after_a_pledged_decree_no_heir_is_waited_for() {
    let (mut log, kept) = with_a_batch();
    crate::snapshots::restart_from(&mut log, kept);
    own_up_to_empty_disks(&mut log);
    give_up(&mut log, LOST, 0..1).unwrap();
}

mod open_bugs {
    use super::*;

    /// C26. Heirs that are switched off look like none, and the partition is stuck until the groups give its batches up.
    #[test]
    #[should_panic(expected = "the heir has come too late")]
    fn an_heir_is_taken_back_though_the_groups_have_given_up_on_it() {
        let (mut log, kept) = with_a_batch();
        log.epochs([0..6, 0..6]);
        let heir = deed(&log, FIRST, 0, None);
        restart(&mut log, &kept, 1);
        own_up_to_empty_disks(&mut log);
        give_up(&mut log, UNRESCUED, 0..1).unwrap();
        assert!(log.apply(&heir[0]).is_ok(), "the heir has come too late");
    }

    /// K46. The committee that did not pledge would obey this council still, so its word cannot be done without.
    #[test]
    #[should_panic(expected = "the council that was cut has named the heir")]
    fn the_council_that_a_decree_cut_cannot_forge_a_deed() {
        let (mut log, kept) = with_a_batch();
        log.epochs([0..6, 0..6]);
        let of_a_made_up_draw = deed(&log, FIRST, 0, None);
        restart(&mut log, &kept, 1);
        own_up_to_empty_disks(&mut log);
        assert!(log.apply(&of_a_made_up_draw[0]).is_err(), "the council that was cut has named the heir");
    }
}
