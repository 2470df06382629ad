//! What ends running figures, and what the switch to rules 5 does with those that earlier rules kept.

use ledgerline_ledger::archive::Archiving;
use ledgerline_query::Rate;

use super::*;
use crate::resolutions::resolve;

impl Log {
    fn figure(&mut self, group: u32, sources: Range<u64>) {
        self.apply(&self.derivation(FIRST, Derived::figures(Rate::Online, group), sources.into(), ALL)).unwrap();
    }

    /// The row groups whose figures any committee is said to have.
    fn figured(&self) -> Vec<u32> {
        let has = |it: &Custody, group| !it.holders_of(Derived::figures(Rate::Online, group).number()).is_empty();
        (0..2).filter(|&group| self.first().custodies().any(|it| has(it, group))).collect()
    }
}

/// Five batches, of which the first four are in two row groups that have figures.
fn with_figures(rules: Rules) -> Log {
    let network = Network::founded_under(charter(4, 0), rules).unwrap().under(rules);
    let mut log = Log { state: State::founding(&network), network, ..Log::empty(4, 0) }.filled();
    (0..5).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    let demand = Demand { kind: Kind::Figures(Rate::Online), made_ms: log.now.time_ms };
    log.apply(&Entry::Demand(Signed::new(&log.network, &log.member(FIRST, 0), demand))).unwrap();
    log.figure(0, 0..2);
    log.figure(1, 2..4);
    log
}

fn give_up_first(log: &mut Log) {
    lose(log, ALL, (0..1).into());
    let target = lost(log, 2, 0..1);
    exclude(log, target, 3).unwrap();
}

fn pack_first(log: &mut Log) {
    resolve(log, Resolution::IndexRows { after: 0, rows: Some(8) }, &[0, 1, 2]).unwrap();
    log.apply(&log.derivation(FIRST, Derived::pack(0), (0..2).into(), ALL)).unwrap();
    log.apply(&log.confirmation_of(Derived::pack(0), ALL)).unwrap();
}

fn retire_first(log: &mut Log) {
    log.archive_on(Archiving { indexed_rows: Some(8), after_ms: 0 }).unwrap();
    log.archive_until(2);
    log.hand_on();
    log.count(2);
    log.retire(2).unwrap();
}

fn move_the_boundary_back(log: &mut Log) {
    retire_first(log);
    lose(log, &ALL[..3], (0..2).into());
    assert_eq!(log.first().reinstatements(), 1);
}

/// Something that befalls the first row group, and whose figures are left.
type Case = (fn(&mut Log), &'static [u32]);

const CASES: [Case; 5] =
    [(|_| {}, &[0, 1]), (give_up_first, &[1]), (pack_first, &[1]), (retire_first, &[1]), (move_the_boundary_back, &[])];

#[test]
fn figures_go_with_their_row_group_and_all_go_when_the_boundary_moves_back() {
    let left = CASES.map(|(befall, _)| {
        let mut log = with_figures(Rules::current());
        befall(&mut log);
        log.figured()
    });
    assert_eq!(left, CASES.map(|case| case.1));
}

#[test]
fn rules_4_keep_them_all_and_the_switch_drops_just_the_stale_ones() {
    for (befall, left) in CASES {
        let mut log = with_figures(Rules(4));
        befall(&mut log);
        assert_eq!(log.figured(), [0, 1]);
        resolve(&mut log, Resolution::Upgrade { rules: Rules(5), not_before_ms: 0 }, &[0, 1, 2]).unwrap();
        assert_eq!(log.figured(), left);
    }
}

#[test]
fn no_handoff_waits_for_the_figures_of_retired_rows() {
    let mut log = with_figures(Rules::current());
    retire_first(&mut log);
    log.epoch(0..4);
    log.carry_but(&Ranges::from_iter([Derived::figures(Rate::Online, 0).number()]));
    for stride in [Stride::Seat, Stride::Release(1)] {
        log.apply(&log.handover_in(FIRST, 2, stride, ALL)).unwrap();
    }
    assert_eq!(log.figured(), [1]);
}
