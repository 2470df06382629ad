//! Retirements: what they wait for, what then stands for the retired batches, and what a loss or a split does to that.

use std::ops::RangeInclusive;

use ledgerline_ledger::archive::{
    Account, ArchivedWithdrawal, Archiving, Catalogued, DirectoryRoot, Page, Proof, Retirement, Spoilage, Table,
};

use super::tables::{archiving, numbers};
use super::*;
use crate::exclusions::{ask, driver, is_excluded, petition};
use crate::schedule::cancel;

impl Log {
    /// The word of the first partition's committee on the objects that end before some batch. Each batch has eight rows.
    pub fn word(&self, end: u64) -> Retirement {
        let (it, mut tree) = (self.first(), Tree::default());
        let records = self.filed.iter().filter(|it| it.history == History::Partition(FIRST));
        records.for_each(|filed| tree.push(filed.record.leaf()));
        let table = it.retirable(self.state.roster()).map(|due| due.table).or(it.archive().table()).unwrap();
        let extent = Extent { batches: end, uploads: end, logbooks: end, rows: 8 * end };
        let lower = Extent { batches: end, ..Extent::default() };
        let boundary = Boundary { records: tree.accumulator(end).unwrap(), position: Position(end), extent, lower };
        let (made_ms, basis) = (self.now.time_ms, it.basis(table));
        Retirement { partition: FIRST, tenure: it.tenure, made_ms, basis, boundary, bereft: Default::default() }
    }

    pub fn retire_on(&mut self, word: Retirement, seats: &[u8]) -> Result<Position, Rejection> {
        self.apply(&Entry::Retirement(self.attest(FIRST, seats, word))).inspect(|_| self.wait(1))
    }

    pub fn retire(&mut self, end: u64) -> Result<Position, Rejection> {
        self.retire_on(self.word(end), ALL)
    }

    fn spoil(&mut self, object: usize, seats: &[u8]) -> Result<Position, Rejection> {
        self.spoil_as(true, object, seats)
    }

    pub fn spoil_as(&mut self, differs: bool, object: usize, seats: &[u8]) -> Result<Position, Rejection> {
        let (name, tenure) = (self.first().archive().unretired()[object].name, self.first().tenure);
        let word = Spoilage { partition: FIRST, tenure, made_ms: self.now.time_ms, name, differs };
        self.apply(&Entry::Spoilage(self.attest(FIRST, seats, word)))
    }

    /// Has the summary count the batches below some number.
    pub fn count(&mut self, end: u64) {
        self.summarise(super::summaries::PAGES, 0..end, self.state.position());
    }

    pub fn carry_all(&mut self, partition: PartitionId, batches: Ranges) {
        let it = self.state.partition(partition).unwrap();
        let tenures = [it.tenure, it.incoming().unwrap().tenure];
        let entry = self.resharing_of(partition, tenures, batches, ALL);
        self.apply(&entry).unwrap();
    }

    /// Has the incoming committee get all that the sitting one stores, but for some batches.
    pub fn carry_but(&mut self, left: &Ranges) {
        let it = self.first().clone();
        let mut stored = it.retired.stored_for(&Ranges::from(0..it.extent.batches).without(&it.lost));
        stored.add(&it.derived.held_by(|_| true));
        stored.without(left).iter().for_each(|batch| self.carry_all(FIRST, Ranges::from_iter([batch])));
    }

    pub fn take(&mut self, stride: Stride) -> Result<Position, Rejection> {
        self.wait(10 * PATIENCE_MS);
        let tenure = self.first().incoming().map_or(self.first().tenure, |it| it.tenure);
        self.apply(&self.handover_in(FIRST, tenure, stride, ALL))
    }

    pub fn hand_on(&mut self) {
        let from = self.first().tenure;
        self.epoch(0..4);
        self.carry_but(&Ranges::default());
        [Stride::Seat, Stride::Release(from)].into_iter().for_each(|stride| _ = self.take(stride).unwrap());
    }
}

/// Five batches, of which the first four are in two objects that could be retired. The window is one batch.
pub fn ripe() -> (Log, Table) {
    let mut log = archiving();
    let table = [2, 4].map(|end| log.archive_until(end))[1].clone();
    log.hand_on();
    log.count(4);
    (log, table)
}

pub fn retired() -> (Log, Table) {
    let (mut log, table) = ripe();
    log.retire(2).unwrap();
    (log, table)
}

#[test]
fn an_object_is_retired_only_once_it_is_settled_and_counted_and_has_left_the_window() {
    let mut log = archiving();
    log.archive_until(2);
    assert_eq!(log.retire(2), Err(Rejection::Outdated), "its table has been through no Release");
    log.archive_until(5);
    log.hand_on();
    assert_eq!(log.retire(2), Err(Rejection::Outdated), "the summary does not count it");
    log.count(5);
    assert_eq!([log.retire(1), log.retire(5)], [Err(Rejection::Outdated), Err(Rejection::NotDue)]);

    let (stale, word) = (log.word(2), log.word(2));
    assert_eq!(log.retire_on(word.clone(), &ALL[..2]), Err(Rejection::TooFewSignatures { given: 2, needed: 3 }));
    let misplaced = Boundary { position: Position(1), ..word.boundary.clone() };
    assert_eq!(log.retire_on(Retirement { boundary: misplaced, ..word }, ALL), Err(Rejection::Malformed));
    log.wait(Handover::LIFE_MS + 1);
    assert_eq!(log.retire_on(stale, ALL), Err(Rejection::Outdated));
    log.retire(2).unwrap();
    assert_eq!((log.first().archived_rows(), log.first().indexed().rows), (16, 24));
    assert_eq!(log.retire(2), Err(Rejection::Outdated));
}

#[test]
fn none_is_retired_in_a_handoff_or_on_the_word_of_those_who_lack_the_table() {
    let (mut log, table) = ripe();
    log.apply(&log.disclaimer(FIRST, 1, 0, numbers(&table))).unwrap();
    let word = log.word(2);
    assert_eq!(log.retire_on(word.clone(), &ALL[..3]), Err(Rejection::NotReady));
    // A liar's top-up leaves a holder out.
    log.apply(&log.resharing_of(FIRST, [1, 1], numbers(&table), &[0, 1, 2])).unwrap();
    assert_eq!(log.retire_on(word, ALL), Err(Rejection::Outdated));
    log.epoch(0..4);
    assert_eq!(log.retire(2), Err(Rejection::Outdated));
}

#[test]
fn a_release_demands_the_table_in_place_of_the_retired_batches() {
    let (mut log, table) = retired();
    assert_eq!(log.first().retired.stored_for(&(0..2).into()), numbers(&table));
    log.epoch(0..4);
    log.carry_but(&numbers(&table));
    assert_eq!(log.take(Stride::Seat), Err(Rejection::NotReady));
    lose(&mut log, &[0, 1], (4..5).into());
    assert_eq!(log.take(Stride::Seat), Err(Rejection::NotReady), "they have only to catch up");
    // Retired batches weigh nothing, so three of five are no longer most.
    lose(&mut log, &[0, 1], (3..5).into());
    log.take(Stride::Seat).unwrap();
    assert_eq!(log.take(Stride::Release(1)), Err(Rejection::NotReady));
    log.apply(&log.resharing_of(FIRST, [1, 2], numbers(&table), ALL)).unwrap();
    assert!(log.first().has_retired_shares());
    log.take(Stride::Release(1)).unwrap();
    assert!(!log.first().has_retired_shares());
}

#[test]
fn retired_batches_pass_to_the_next_table_that_is_settled_and_the_state_does_not_grow() {
    let (mut log, first) = retired();
    log.save(5..6, ALL);
    let second = log.archive_until(6);
    assert_eq!(log.first().standing_table(), Some(&first));
    log.hand_on();
    assert_eq!((log.first().standing_table(), log.first().holders().count()), (Some(&second), 4));
    assert_eq!(log.first().archive().kept().filter(|it| **it != second).count(), 0);
}

#[test]
fn row_groups_and_their_derived_batches_end_at_the_boundary() {
    let (mut log, _) = ripe();
    for (group, sources) in [(0, 0..2), (1, 2..4)] {
        log.apply(&log.derivation(FIRST, Derived::pack(group), sources.into(), ALL)).unwrap();
    }
    log.retire(2).unwrap();
    let it = log.first();
    assert_eq!((it.row_groups().first(), it.row_groups().iter().count(), it.ungrouped()), (1, 1, (4..5).into()));
    assert_eq!([0, 1].map(|group| it.holders_of(Derived::pack(group).number()).count()), [0, 4]);
    assert_eq!((log.due(), it.unkept().count()), (vec![Derived::pack(2)], 2));
}

#[test]
fn overlapping_jobs_put_a_retirement_off_only_until_those_from_before_its_announcement_have_ended() {
    let (mut log, _) = ripe();
    let (earlier, _) = ask(&mut log, None, false).unwrap();
    log.retire(2).unwrap();
    ask(&mut log, None, false).unwrap();
    let begins = |log: &Log| {
        Vec::from_iter(log.state.jobs().under_way().map(|(job, ..)| log.first().boundary_for(job.began_ms).batches()))
    };
    assert_eq!((begins(&log), log.first().archived_rows(), log.retire(2)), (vec![0, 2], 0, Err(Rejection::Outdated)));
    cancel(&mut log, 0, earlier).unwrap();
    assert_eq!(log.retire(4), Err(Rejection::Outdated), "the later job reads those");
    log.retire(2).unwrap();
    assert_eq!((begins(&log), log.first().archived_rows()), (vec![2], 16));
}

#[test]
fn later_jobs_read_the_shares_again_if_an_announced_object_is_spoilt_or_its_table_is_lost() {
    let begins = [true, false].map(|is_spoilt| {
        let (mut log, table) = ripe();
        ask(&mut log, None, false).unwrap();
        log.retire(2).unwrap();
        assert_eq!(log.first().boundary_for(log.now.time_ms).batches(), 2);
        if is_spoilt {
            log.spoil(0, ALL).unwrap();
        } else {
            (0..3).for_each(|seat| _ = log.apply(&log.disclaimer(FIRST, 1, seat, numbers(&table))).unwrap());
        }
        log.first().boundary_for(log.now.time_ms).batches()
    });
    assert_eq!(begins, [0, 0]);
}

/// Or an analyst could pin the boundary, and so fill the partition.
#[test]
fn a_job_that_does_not_run_holds_no_retirement_back() {
    let (mut log, _) = ripe();
    let request = JobRequest { declaration: Declaration::Review, ..crate::jobs::weighing(&log, 0, None, 1).statement };
    log.apply(&Entry::Job(Signed::new(&log.network, &key("analyst", 0), request))).unwrap();
    assert_eq!((log.state.jobs().open().len(), log.state.jobs().under_way().count()), (1, 0));
    log.retire(4).unwrap();
    assert_eq!(log.first().archived_rows(), 32);
}

#[test]
fn a_lost_batch_in_a_confirmed_object_is_not_given_up_but_retired() {
    let mut log = archiving();
    log.archive_until(2);
    let table = [4, 5].map(|end| log.archive_until(end))[1].clone();
    lose(&mut log, &ALL[..3], (3..4).into());
    let loss = lost(&log, 2, 3..4);
    assert_eq!(exclude(&mut log, loss, 3), Err(Rejection::NotLost));
    assert_eq!(log.retire(5), Err(Rejection::Outdated), "that object has lost nothing");
    log.retire(4).unwrap();
    assert_eq!((log.first().standing_table(), log.first().holders().count()), (Some(&table), 4));
}

#[test]
fn a_quorum_spoils_the_first_object_and_nothing_is_then_retired() {
    let (mut log, _) = ripe();
    assert_eq!(log.spoil(1, ALL), Err(Rejection::Outdated));
    assert!(log.spoil(0, &ALL[..2]).is_err());
    log.spoil(0, &ALL[..3]).unwrap();
    assert_eq!(log.retire(2), Err(Rejection::Outdated));
}

#[test]
fn an_object_that_is_all_that_is_left_of_a_batch_is_not_spoilt_but_the_groups_can_give_that_up() {
    let (mut log, _) = ripe();
    lose(&mut log, ALL, (1..2).into());
    assert_eq!(log.spoil(0, ALL), Err(Rejection::Outdated));
    let begun_ms = log.now.time_ms;
    let unreadable = |batches: Ranges| Target::Unreadable { partition: FIRST, begun_ms, batches };
    assert_eq!(exclude(&mut log, unreadable((0..2).into()), 3), Err(Rejection::NotLost));
    exclude(&mut log, unreadable((1..2).into()), 3).unwrap();
}

#[test]
fn a_pack_takes_the_place_of_a_lost_batch_that_is_in_no_object() {
    let mut log = archiving();
    log.apply(&log.derivation(FIRST, Derived::pack(0), (0..2).into(), ALL)).unwrap();
    lose(&mut log, ALL, (1..2).into());
    log.apply(&log.confirmation_of(Derived::pack(0), ALL)).unwrap();
    assert_eq!((log.first().retired.batches(), log.first().holders().count()), (&(0..2).into(), 4));
}

#[test]
fn a_lost_table_is_given_up_whole_with_the_summary_and_the_archive_begins_again() {
    let (mut log, _) = retired();
    log.hand_on();
    lose(&mut log, ALL, (0..2).into());
    let [part, whole] = [0..1, 0..2].map(|batches| lost(&log, 2, batches));
    assert_eq!(exclude(&mut log, part, 3), Err(Rejection::NotLost));
    let at = exclude(&mut log, whole, 3).unwrap();
    let it = log.first();
    assert_eq!((it.archive().kept().count(), it.archive().end(), it.summary_generations().count()), (0, 2, 0));
    assert_eq!((it.holders().count(), log.state.numbered_since(&driver(0))), (4, at));
    assert_eq!(log.archive_until(4).last.scope.batches, 2..4);
}

#[test]
fn a_later_table_takes_the_place_of_a_lost_one() {
    let (mut log, _) = retired();
    let later = log.archive_until(5);
    lose(&mut log, &ALL[..3], (0..2).into());
    assert_eq!((log.first().standing_table(), log.first().holders().count()), (Some(&later), 4));
}

/// It could never subtract their trips, which their drivers will send again.
#[test]
fn the_summary_goes_with_an_object_that_is_given_up() {
    let (mut log, table) = ripe();
    let begun_ms = log.now.time_ms;
    let unreadable = |batches: Range<u64>| Target::Unreadable { partition: FIRST, begun_ms, batches: batches.into() };
    assert_eq!(exclude(&mut log, unreadable(0..2), 3), Err(Rejection::NotLost), "its rows are still indexed");
    log.retire(4).unwrap();
    assert!(exclude(&mut log, unreadable(0..2), 2).is_err());
    exclude(&mut log, unreadable(0..2), 3).unwrap();
    assert_eq!(exclude(&mut log, unreadable(0..2), 3), Err(Rejection::Repeated));
    let it = log.first();
    assert_eq!((it.summary_generations().count(), it.standing_table()), (0, Some(&table)));
    assert_eq!((it.archived_batches(), it.holders().count()), ((2..4).into(), 4));
}

#[test]
fn both_halves_of_a_split_stand_on_the_table_and_their_sizes_add_up() {
    let (mut log, table) = retired();
    while log.epoch(0..9) == 1 {
        let from = log.first().tenure;
        log.carry_but(&Ranges::default());
        [Stride::Seat, Stride::Release(from)].into_iter().for_each(|stride| _ = log.take(stride).unwrap());
    }
    assert_eq!(log.state.partitions().map(Partition::archived_rows).sum::<u64>(), 16);
    for half in log.state.partitions() {
        assert_eq!((half.boundary().batches(), half.standing_table()), (2, Some(&table)));
        assert!(half.incoming().unwrap().unshared().contains(0) && half.holders_of(table.number()).count() == 4);
    }
}

/// Has a table keyed with one page, and returns what makes withdrawals that show it.
fn key_with(
    log: &mut Log,
    end: u64,
    accounts: &[(u32, Account)],
) -> impl Fn(&Log, u32, RangeInclusive<Position>) -> Entry + use<> {
    let accounts = accounts.iter().map(|(number, account)| (driver(*number), account.clone())).collect();
    let page = borsh::to_vec(&Page { from: ledgerline_committee::PublicKey([0; 32]), until: None, accounts }).unwrap();
    let (mut tree, mut table) = (Tree::default(), log.next_table(end));
    tree.push(Page::leaf(&page));
    table.last.positions = Position(0)..=log.state.position();
    table.directory = DirectoryRoot::new(tree.accumulator(1).unwrap(), std::slice::from_ref(&table.last));
    log.apply(&Entry::Draft(log.draft_of(table, ALL).into())).unwrap();
    move |log, signer, saved| {
        let enrolment = Enrolment::new(&log.network, &key("enrolment", 0), driver(signer));
        let (account, (first, through)) =
            (Proof { index: 0, page: page.clone(), path: Vec::new() }, saved.into_inner());
        let withdrawal = ArchivedWithdrawal { enrolment, account, first, through, made_ms: log.now.time_ms };
        Entry::Exclusion(Exclusion::OfArchived(Signed::new(&log.network, &key("driver", signer), withdrawal)))
    }
}

/// Has the keyed table's object named, which finishes its draft.
fn finish_draft(log: &mut Log) {
    let keyed = log.first().archive().keyed().unwrap().clone();
    let last = Catalogued { name: log.next_table(keyed.end).last.name, ..keyed.last };
    let directory = DirectoryRoot::new(keyed.directory.pages, std::slice::from_ref(&last));
    let table = Table { generation: log.first().archive().next_generation(), directory, last, ..keyed };
    log.apply(&Entry::Draft(log.draft_of(table, ALL).into())).unwrap();
    assert!(log.first().archive().draft().is_some());
}

fn one_key_for(uploads: &[Position]) -> Account {
    let mut account = Account::default();
    uploads.iter().for_each(|&position| account.add_key(1, position));
    account
}

#[test]
fn a_withdrawal_of_archived_uploads_must_begin_with_trips_that_the_directory_shows() {
    let (mut log, mut other) = (archiving(), archiving());
    let (first, last) = (log.filed[0].record.position, log.state.position());
    let accounts = [(0, one_key_for(&[first])), (1, Account { next_sequence: 1, ..Account::default() })];
    let withdrawal = key_with(&mut log, 2, &accounts);
    assert_eq!(other.apply(&withdrawal(&other, 0, first..=last)), Err(Rejection::Outdated), "no table has that page");
    _ = key_with(&mut other, 2, &accounts);
    finish_draft(&mut other);
    for mut log in [log, other] {
        // A driver without trips, one that is not in the archive, and one that would bar earlier versions.
        for (signer, first) in [(1, first), (2, first), (0, Position(first.0 - 1))] {
            assert_eq!(log.apply(&withdrawal(&log, signer, first..=last)), Err(Rejection::Malformed));
        }
        log.apply(&withdrawal(&log, 0, first..=last)).unwrap();
        assert!(is_excluded(&log, 0, first));
        assert_eq!(log.apply(&withdrawal(&log, 0, first..=last)), Err(Rejection::Repeated));
    }
}

/// Its uploads would be left out of answers, and their ciphertext stay readable for good.
#[test]
fn no_withdrawal_takes_only_a_part_of_a_key_however_late_it_is_or_wherever_it_is_cut() {
    let mut log = archiving();
    let [first, second] = [(); 2].map(|()| log.save(9..10, ALL));
    let held_back = crate::exclusions::withdrawal(&log, 9, 9, second);
    let withdrawal = key_with(&mut log, 7, &[(9, one_key_for(&[first, second]))]);
    assert_eq!(log.apply(&held_back), Err(Rejection::Outdated));
    assert_eq!(log.apply(&withdrawal(&log, 9, first..=first)), Err(Rejection::Outdated));
    log.apply(&withdrawal(&log, 9, second..=second)).unwrap();
    log.epoch(0..4);
    assert!(log.state.exclusions().are_erased(1, &driver(9), &(first..=second)));
}

#[test]
fn keys_that_were_given_out_before_a_withdrawal_are_not_logged_after_it() {
    let mut log = archiving();
    let (saved, signed) = (log.filed[0].record.position, log.draft_of(log.next_table(2), ALL));
    crate::exclusions::withdraw(&mut log, 0, saved);
    assert_eq!(log.apply(&Entry::Draft(signed.into())), Err(Rejection::Outdated));
    log.archive_until(2);
}

#[test]
fn a_very_large_archive_grows_no_further_on_a_small_roster() {
    const ROWS: u32 = 200_000_000;
    let mut charter = charter(4, 0);
    charter.parameters.partition_rows = 1 << 30;
    let mut log = Log::founded_on(charter);
    let mut first = log.batch(0..1);
    first.uploads[0].runs = vec![ROWS];
    log.apply(&Entry::Batch(log.date(FIRST, ALL, first))).unwrap();
    (1..5).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    log.archive_on(Archiving { indexed_rows: Some(8), after_ms: 0 }).unwrap();
    [2, 4].into_iter().for_each(|end| _ = log.archive_until(end));
    log.hand_on();
    log.count(4);
    let retire = |log: &mut Log, end| {
        let mut word = log.word(end);
        word.boundary.extent.rows += u64::from(ROWS) - 8;
        log.retire_on(word, ALL).map(drop)
    };
    let grow = |log: &mut Log, nodes: Range<u32>| {
        nodes.for_each(|node| _ = log.apply(&log.join(node, 0)).unwrap());
        (0..40).for_each(|_| log.wait(EPOCH_MS / 4));
    };
    retire(&mut log, 2).unwrap();
    grow(&mut log, 4..40);
    assert_eq!(retire(&mut log, 4), Err(Rejection::Outdated));
    grow(&mut log, 40..64);
    retire(&mut log, 4).unwrap();
}

#[test]
fn drivers_whose_batches_were_given_up_may_repeat_once_those_are_retired() {
    let (mut log, _) = ripe();
    let too_many = (0..=Retirement::MOST_BEREFT as u64).collect();
    assert_eq!(log.retire_on(Retirement { bereft: too_many, ..log.word(2) }, ALL), Err(Rejection::Malformed));
    let before = log.state.position();
    log.retire_on(Retirement { bereft: [Span::locate(&driver(1))].into(), ..log.word(2) }, ALL).unwrap();
    assert_eq!([0, 1].map(|it| log.state.may_repeat(before, &driver(it))), [false, true]);
    assert!(log.state.survives_encoding());
}

/// The last group may keep a petition back until a revoked owner has returned, or a whole copy has been put. No honest member signs then.
#[test]
fn a_petition_for_an_unreadable_object_counts_only_with_a_quorums_fresh_word_on_the_same_batches() {
    let (mut log, _) = ripe();
    log.retire(4).unwrap();
    let target = Target::Unreadable { partition: FIRST, begun_ms: log.now.time_ms, batches: (0..2).into() };
    let kept_back = petition(&log, target, 3);
    let word = |log: &Log, seats, batches: Range<u64>| log.date(FIRST, seats, log.first().recount(&batches.into()));
    let (stale, of_the_last_committee) = (word(&log, ALL, 0..2), log.first().recount(&(0..2).into()));
    log.wait(SIGNATURE_LIFE_MS + 1);
    assert_eq!(log.apply(&kept_back.clone().into()), Err(Rejection::TooFewSignatures { given: 0, needed: 3 }));
    assert_eq!(log.apply(&Entry::Recount(kept_back.clone(), stale)), Err(Rejection::Outdated));
    log.hand_on();
    for unfit in [word(&log, &ALL[..2], 0..2), word(&log, ALL, 2..4), log.date(FIRST, ALL, of_the_last_committee)] {
        assert!(log.apply(&Entry::Recount(kept_back.clone(), unfit)).is_err());
    }
    let of_a_minority = petition(&log, kept_back.resolution.clone(), 2);
    assert!(log.apply(&Entry::Recount(of_a_minority, word(&log, ALL, 0..2))).is_err());
    log.apply(&Entry::Recount(kept_back.clone(), word(&log, &ALL[..3], 0..2))).unwrap();
    assert_eq!(log.first().lost, (0..2).into());
    assert_eq!(log.apply(&kept_back.into()), Err(Rejection::Repeated));
}

#[test]
fn a_retirement_can_name_all_the_drivers_whose_batches_were_given_up() {
    let (mut log, _) = ripe();
    let bereft = (0..5000).map(|it| Span::locate(&driver(it))).collect();
    _ = log.retire_on(Retirement { bereft, ..log.word(2) }, ALL);
    assert!((0..5000).all(|it| log.state.may_repeat(log.state.position(), &driver(it))), "some of them count as new");
}

/// Whether the driver of a retired object counts as new once that is given up, in a pool with so many more.
fn is_new_again(others: u32) -> bool {
    let mut charter = charter(4, 3);
    charter.parameters.edition_ms = 3_600_000;
    let mut log = Log::founded_on(charter);
    (0..5).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    log.archive_on(Archiving { indexed_rows: Some(8), after_ms: 0 }).unwrap();
    log.archive_until(2);
    log.hand_on();
    log.count(2);
    log.retire(2).unwrap();
    (5..5 + others).step_by(60).for_each(|first| _ = log.save(first..first + 60, ALL));
    let target = Target::Unreadable { partition: FIRST, begun_ms: log.now.time_ms, batches: (0..2).into() };
    let at = exclude(&mut log, target, 3).unwrap();
    !log.state.may_repeat(at, &driver(0))
}

#[test]
fn the_drivers_of_a_retired_object_that_a_large_pool_gives_up_are_never_new_again() {
    assert!(!is_new_again(960));
    assert!(!is_new_again(1080), "its trips count as new");
}
