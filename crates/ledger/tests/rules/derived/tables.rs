//! Key tables: when they may be drafted and confirmed, and what a draw, a Release and a loss do to them.

use ledgerline_ledger::archive::{Archiving, Catalogued, DirectoryRoot, Draft, Name, Scope, Table};

use super::*;
use crate::exclusions::{driver, give_up, withdraw};

const TERMS: Archiving = Archiving { indexed_rows: Some(8), after_ms: 0 };

impl Log {
    pub fn archive_on(&mut self, terms: Archiving) -> Result<Position, Rejection> {
        let resolution = Resolution::Archive { after: self.state.indexed_rows_changes(), terms };
        let sign = |it: Resolved, group| it.signed_by(&self.network, &key("group", group));
        self.apply(&(0..3).fold(Resolved::new(resolution), sign).into())
    }

    /// The next table, for an object that ends before some batch.
    pub fn next_table(&self, end: u64) -> Table {
        let archive = self.first().archive();
        let (batches, key) = (archive.end()..end, archive.table().map_or(0, |it| it.keys));
        let name = archive.keyed().map_or(Name::NONE, |it| Name(Digest::of("object", &it.generation)));
        let (scope, positions) = (Scope { partition: FIRST, batches }, Position(0)..=Position(end));
        let last = Catalogued { name, scope, positions, rows: 16, key };
        let earlier = self.objects.iter().filter(|it| archive.table().is_some_and(|table| it.key < table.keys));
        let objects = Vec::from_iter(earlier.chain([&last]).cloned());
        let directory = DirectoryRoot::new(Accumulator::default(), &objects);
        Table { generation: archive.next_generation(), keys: key + 3, directory, directory_bytes: 99, last, end }
    }

    pub fn draft_of(&self, table: Table, seats: &[u8]) -> Draft {
        let (it, sealing) = (self.first(), Digest::of("sealing", &self.state.position()));
        let from = it.archive().keyed().or(it.archive().table()).map(|it| it.generation);
        let derivation = Derivation {
            partition: FIRST,
            tenure: it.tenure,
            made_ms: self.now.time_ms,
            batch: table.batch(),
            sources: table.last.scope.batches.clone().into(),
            update: None,
            transcript: Draft::transcript(sealing, from, &table),
        };
        Draft { derivation: self.attest(FIRST, seats, derivation), sealing, from, table }
    }

    fn draft(&mut self, end: u64) -> Result<Position, Rejection> {
        self.apply(&Entry::Draft(self.draft_of(self.next_table(end), ALL).into()))
    }

    pub fn confirmation_of(&self, batch: Derived, seats: &[u8]) -> Entry {
        let (it, made_ms) = (self.first(), self.now.time_ms);
        let (tenure, reshared) = (it.tenure, it.derived.reshared);
        let word = Confirmation { partition: FIRST, tenure, made_ms, batch, reshared, packed_rows: 0 };
        Entry::Confirmation(self.attest(FIRST, seats, word))
    }

    /// Has an object that ends before some batch keyed, drafted and confirmed, and returns its table.
    pub fn archive_until(&mut self, end: u64) -> Table {
        (0..2).for_each(|_| _ = self.draft(end).unwrap());
        let table = self.first().archive().draft().unwrap().clone();
        self.apply(&self.confirmation_of(table.batch(), ALL)).unwrap();
        self.objects.retain(|it| it.key < table.last.key);
        self.objects.push(table.last.clone());
        table
    }

    /// Takes the partition through a handoff, in which some members get some tables.
    fn hand_over_with(&mut self, tables: &[&Table], seats: &[u8]) {
        let from = self.first().tenure;
        self.epoch(0..4);
        (0..5).for_each(|batch| self.carry_in(FIRST, from + 1, batch, ALL));
        for table in tables {
            self.apply(&self.resharing_of(FIRST, [from, from + 1], numbers(table), seats)).unwrap();
        }
        for stride in [Stride::Seat, Stride::Release(from)] {
            self.wait(PATIENCE_MS);
            self.apply(&self.handover_in(FIRST, from + 1, stride, ALL)).unwrap();
        }
    }
}

pub fn numbers(table: &Table) -> Ranges {
    Ranges::from_iter([table.number()])
}

fn five_batches() -> Log {
    let mut log = Log::founded(4, 0);
    (0..5).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    log
}

pub fn archiving() -> Log {
    let mut log = five_batches();
    log.archive_on(TERMS).unwrap();
    log
}

fn held(log: &Log) -> Ranges {
    log.first().derived_within_reach(log.state.roster())
}

#[test]
fn nothing_is_packed_or_drafted_until_the_network_archives_and_the_partition_outgrows_its_window() {
    let mut log = five_batches();
    assert_eq!(log.draft(2), Err(Rejection::Outdated));
    log.archive_on(Archiving { indexed_rows: Some(log.first().extent.rows), ..TERMS }).unwrap();
    assert_eq!((log.draft(2), log.due()), (Err(Rejection::Outdated), vec![]));
    log.save(5..6, ALL);
    assert_eq!(log.due(), [Derived::pack(0)]);
    log.archive_until(2);
    assert!(log.state.survives_encoding());
}

#[test]
fn a_charter_can_ask_for_an_archive_unless_it_is_compact_or_of_earlier_rules() {
    let (plain, mut asking) = (charter(4, 0), charter(4, 0));
    asking.parameters.options.archiving = Some(TERMS);
    assert_eq!(borsh::from_slice::<Charter>(&borsh::to_vec(&asking).unwrap()).unwrap(), asking);
    let [plain_network, network] = [&plain, &asking].map(|it| Network::new(it.clone()).unwrap());
    assert_ne!(plain_network.id(), network.id());
    assert_eq!([&plain_network, &network].map(|it| State::founding(it).archiving()), [None, Some(TERMS)]);
    assert_eq!(Network::founded_under(asking.clone(), Rules(3)).err(), Some(CharterError::TooEarly(Rules(3))));

    let (cities, platforms) = (plain.schema.cities().to_vec(), plain.schema.platforms().to_vec());
    let layout = ledgerline_query::Layout::compact(platforms.len());
    let schema = ledgerline_query::Schema::with_layout(cities, platforms, layout).unwrap();
    assert_eq!(Network::new(Charter { schema: schema.clone(), ..asking }).err(), Some(CharterError::CannotArchive));
    assert_eq!(Log::founded_on(Charter { schema, ..plain }).archive_on(TERMS), Err(Rejection::CannotArchive));
}

#[test]
fn a_pack_of_a_network_that_archives_retires_nothing() {
    let mut log = archiving();
    log.apply(&log.derivation(FIRST, Derived::pack(0), (0..2).into(), ALL)).unwrap();
    assert_eq!(log.apply(&log.confirmation_of(Derived::pack(0), ALL)), Err(Rejection::Outdated));
    assert!(log.first().retired.batches().is_empty());
}

#[test]
fn an_object_is_confirmed_only_once_it_is_named_under_the_keys_that_the_log_has() {
    let mut log = archiving();
    let mut named = log.next_table(2);
    named.last.name = Name(Digest([1; 32]));
    named.directory = DirectoryRoot::new(Accumulator::default(), std::slice::from_ref(&named.last));
    assert_eq!(log.apply(&Entry::Draft(log.draft_of(named, ALL).into())), Err(Rejection::Malformed));
    let rival = log.draft_of(log.next_table(3), ALL);
    log.draft(2).unwrap();
    let keyed = log.first().archive().keyed().unwrap().batch();
    assert_eq!(log.apply(&Entry::Draft(rival.into())), Err(Rejection::Outdated));
    assert_eq!(log.apply(&log.confirmation_of(keyed, ALL)), Err(Rejection::Outdated));

    let other_keys = log.draft_of(Table { keys: 4, ..log.next_table(2) }, ALL);
    let mut other_object = log.draft_of(log.next_table(2), ALL);
    other_object.table.last.name = Name(Digest([1; 32]));
    other_object.table.directory = DirectoryRoot::new(Accumulator::default(), &[other_object.table.last.clone()]);
    for forged in [other_keys, other_object, log.draft_of(log.next_table(3), ALL)] {
        assert_eq!(log.apply(&Entry::Draft(forged.into())), Err(Rejection::Malformed));
    }
    let too_few = Entry::Draft(log.draft_of(log.next_table(2), &ALL[..2]).into());
    assert_eq!(log.apply(&too_few), Err(Rejection::TooFewSignatures { given: 2, needed: 3 }));
    log.draft(2).unwrap();
    assert_eq!((log.draft(2), log.first().archive().end()), (Err(Rejection::Outdated), 0));
    let draft = log.first().archive().draft().unwrap().clone();
    log.apply(&log.confirmation_of(draft.batch(), ALL)).unwrap();
    assert_eq!((log.first().archive().unretired(), held(&log)), (&[draft.last.clone()][..], numbers(&draft)));
}

/// Or else the next committee could encrypt the zeros of an erased row under the same keys.
#[test]
fn a_draw_or_a_loss_drops_a_draft_with_its_keys_and_none_counts_during_a_handoff() {
    for (steps, is_lost) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut log = archiving();
        let table = log.archive_until(2);
        (0..steps).for_each(|_| _ = log.draft(4).unwrap());
        let confirmation = log.confirmation_of(log.first().archive().kept().next().unwrap().batch(), ALL);
        if is_lost {
            lose(&mut log, ALL, (3..4).into());
            give_up(&mut log, 3..4).unwrap();
        } else {
            log.epoch(0..4);
            assert_eq!(log.draft(4), Err(Rejection::Outdated));
        }
        assert_eq!((log.first().archive().kept().next(), held(&log)), (Some(&table), numbers(&table)));
        assert_eq!(log.apply(&confirmation), Err(Rejection::Outdated));
    }
}

#[test]
fn a_table_is_settled_only_by_a_release_that_finds_it_with_a_quorum() {
    let mut log = archiving();
    let first = log.archive_until(2);
    assert_eq!(log.first().archive().settled(), None);
    log.hand_over_with(&[&first], &ALL[..3]);
    assert_eq!(log.first().archive().settled(), Some(&first));

    let second = log.archive_until(4);
    assert_eq!(held(&log), [&first, &second].into_iter().map(Table::number).collect());
    log.hand_over_with(&[&first, &second], ALL);
    assert_eq!((log.first().archive().settled(), held(&log)), (Some(&second), numbers(&second)));
    assert!(log.state.survives_encoding());
}

/// Liars may confirm a table, and then discard it or never hand it on.
#[test]
fn the_settled_table_takes_the_place_of_a_later_one_that_is_lost() {
    for is_discarded in [true, false] {
        let mut log = archiving();
        let first = log.archive_until(2);
        log.hand_over_with(&[&first], ALL);
        let second = log.archive_until(4);
        if is_discarded {
            (0..3).for_each(|seat| _ = log.apply(&log.disclaimer(FIRST, 1, seat, numbers(&second))).unwrap());
        } else {
            log.hand_over_with(&[&first], ALL);
        }
        let archive = log.first().archive();
        assert_eq!((archive.table(), archive.unretired()), (Some(&first), &[first.last.clone()][..]));
        assert!(log.archive_until(4).generation > second.generation);
    }
}

#[test]
fn a_withdrawal_separates_the_uploads_around_it_and_erases_only_a_key_that_it_covers_whole() {
    let mut log = Log::founded(4, 0);
    let [before, first, second] = [(); 3].map(|()| log.save(0..1, ALL));
    withdraw(&mut log, 0, first);
    let after = log.save(0..1, ALL);
    let separates = |(earlier, later)| log.state.exclusions().separates(&driver(0), earlier, later);
    assert_eq!([(before, first), (first, second), (second, after)].map(separates), [true, false, true]);
    log.epoch(0..4);
    let is_erased = |(tenure, saved)| log.state.exclusions().are_erased(tenure, &driver(0), &saved);
    let keys = [(1, first..=second), (0, first..=second), (1, before..=second), (1, first..=after)];
    assert_eq!(keys.map(is_erased), [true, false, false, false]);
}

#[test]
fn objects_shrink_while_draws_cut_their_drafts_short_and_grow_again() {
    let mut log = five_batches();
    log.archive_on(Archiving { indexed_rows: Some(32), ..TERMS }).unwrap();
    let rows = |log: &Log| log.state.object_rows(&log.network, log.first());
    let mut sizes = vec![rows(&log)];
    for is_cut_short in [true, false, true] {
        is_cut_short.then(|| log.draft(2).unwrap());
        log.hand_over_with(&[], ALL);
        sizes.push(rows(&log));
    }
    log.archive_until(2);
    assert_eq!((sizes, rows(&log)), (vec![8, 4, 4, 2], 4));
}
