use std::ops::Range;

use ledgerline_ledger::*;

use crate::fixture::*;

const ALL: &[u8] = &[0, 1, 2, 3];
const SECOND: PartitionId = PartitionId(1);

impl Log {
    /// Lets an epoch pass, and has these nodes answer its registration. Returns how many partitions there are then.
    pub fn epoch(&mut self, nodes: Range<u32>) -> usize {
        self.wait(EPOCH_MS);
        nodes.clone().for_each(|index| _ = self.apply(&self.join(index, self.state.position().0)).unwrap());
        self.chime().unwrap();
        self.registration_of(nodes, &[]);
        self.state.partitions().len()
    }

    /// Carries every batch to every incoming committee, which then takes its seat and releases the old one.
    fn hand_all_over(&mut self) {
        self.hand_all_over_with(ALL);
    }

    pub fn hand_all_over_with(&mut self, seats: &[u8]) {
        assert!(self.state.partitions().all(|partition| partition.incoming().is_some()));
        self.hand_over_the_drawn(seats);
    }

    pub fn hand_over_the_drawn(&mut self, seats: &[u8]) {
        for partition in Vec::from_iter(self.state.partitions().filter(|it| it.incoming().is_some()).cloned()) {
            let (id, tenure) = (partition.id, partition.incoming().unwrap().tenure);
            let kept = (0..partition.extent.batches).filter(|&batch| !partition.lost.contains(batch));
            kept.for_each(|batch| self.carry_in(id, tenure, batch, seats));
            for stride in [Stride::Seat, Stride::Release(partition.tenure)] {
                self.apply(&self.handover_in(id, tenure, stride, seats)).unwrap();
            }
        }
    }

    /// The number of partitions after each of some epochs, with every handoff finished.
    pub fn epochs(&mut self, rosters: impl IntoIterator<Item = Range<u32>>) -> Vec<usize> {
        rosters.into_iter().map(|nodes| (self.epoch(nodes), self.hand_all_over()).0).collect()
    }
}

/// One partition with two batches, which will split at the next epoch.
fn ripe() -> Log {
    let mut log = Log::founded(4, 0);
    log.save(0..7, ALL);
    log.save(7..9, ALL);
    assert_eq!(log.epochs([0..9, 0..9]), [1, 1]);
    log
}

#[test]
fn the_halves_have_the_history_and_the_holders_of_the_whole_and_a_committee_each_to_come() {
    let mut log = ripe();
    let (whole, extent) = (log.first().clone(), log.state.extent());
    assert_eq!(log.epoch(0..9), 2);
    let [lower, upper] = [FIRST, SECOND].map(|id| log.state.partition(id).unwrap());
    assert_eq!((lower.range.first, lower.range.last + 1), (0, 1 << 63));
    assert_eq!((upper.range.first, upper.range.last), (1 << 63, u64::MAX));
    let forebear =
        Forebear { partition: FIRST, tenure: whole.tenure, batches: 2, resharings: whole.resharings.count() };
    for half in [lower, upper] {
        assert_eq!((&half.history, half.head, half.first_saved), (&whole.history, whole.head, whole.first_saved));
        assert_eq!((&half.committee, half.holders().count(), half.forebear()), (&whole.committee, 4, Some(forebear)));
        assert_eq!(*half.incoming().unwrap().unshared(), Ranges::from(0..2));
    }
    let [first, second] = [lower, upper].map(|half| &half.incoming().unwrap().committee);
    assert!(first.members.iter().all(|member| second.seat_of(&member.id).is_none()));
    assert!(lower.is_released(whole.tenure));
    assert_eq!(log.state.extent(), Extent { batches: 4, ..extent });
}

#[test]
fn nothing_signed_for_the_whole_counts_for_a_half_and_each_half_saves_only_its_own_drivers() {
    let mut log = ripe();
    let driver_of = |log: &Log, id| {
        (9..).find(|&index| log.state.partition_of(&key("driver", index).public()).unwrap().id == id).unwrap()
    };
    let (whole, as_of) = (log.first().tenure, log.state.position());
    log.epoch(0..9);
    let [low, high] = [FIRST, SECOND].map(|id| driver_of(&log, id));
    let mut save = |partition, driver, tenure| {
        let batch = Batch { partition, tenure, number: 2, ..log.batch(driver..driver + 1) };
        let previous = log.state.partition(partition).unwrap().head;
        log.apply(&Entry::Batch(log.date(partition, ALL, Batch { previous, ..batch }))).map(drop)
    };
    assert_eq!(save(FIRST, low, whole), Err(Rejection::NotTheSuccessor));
    assert_eq!(save(FIRST, high, whole + 1), Err(Rejection::WrongPartition));
    assert_eq!(save(SECOND, low, whole + 1), Err(Rejection::WrongPartition));
    assert_eq!((save(FIRST, low, whole + 1), save(SECOND, high, whole + 1)), (Ok(()), Ok(())));

    let claim = Holding { partition: FIRST, tenure: whole, as_of, batches: 2, missing: Ranges::default() };
    let claim = Entry::Holding(Signed::new(&log.network, &log.member(FIRST, 0), claim));
    assert_eq!(log.apply(&claim), Err(Rejection::Outdated));
}

#[test]
fn each_half_is_released_only_by_its_own_new_committee() {
    let mut log = ripe();
    log.epoch(0..9);
    let (old, new) = (log.first().tenure, log.first().incoming().unwrap().tenure);
    (0..2).for_each(|batch| log.carry_in(FIRST, new, batch, ALL));
    assert_eq!(log.apply(&log.handover_in(SECOND, new, Stride::Seat, ALL)), Err(Rejection::NotReady));
    for stride in [Stride::Seat, Stride::Release(old)] {
        log.apply(&log.handover_in(FIRST, new, stride, ALL)).unwrap();
    }
    assert_eq!([FIRST, SECOND].map(|id| log.state.partition(id).unwrap().is_released(old)), [true, false]);
}

#[test]
fn a_partition_in_a_handoff_or_short_of_holders_does_not_split() {
    let mut log = Log::founded(4, 0);
    assert_eq!([0..9, 0..9, 0..9].map(|nodes| log.epoch(nodes)), [1, 1, 1]);
    log.hand_all_over();
    log.save(0..1, &[0, 1, 2]);
    let (tenure, as_of) = (log.first().tenure, log.state.position());
    let lost = Holding { partition: FIRST, tenure, as_of, batches: 1, missing: (0..1).into() };
    log.apply(&Entry::Holding(Signed::new(&log.network, &log.member(FIRST, 0), lost))).unwrap();
    assert_eq!(log.epochs([0..9, 0..9]), [1, 2]);
}

#[test]
fn nodes_that_replace_others_split_nothing() {
    assert_eq!(Log::founded(5, 0).epochs([0..10, 0..10, 3..10, 3..15, 3..15, 8..15]), [1; 6]);
}

#[test]
fn a_split_leaves_a_reserve_and_counts_only_the_nodes_that_have_lasted() {
    assert_eq!(Log::founded(4, 0).epochs(vec![0..8; 4]), [1; 4]);
    assert_eq!(Log::founded(9, 0).epochs([0..14, 0..40, 0..40, 0..40]), [2, 2, 3, 3]);
}

#[test]
fn the_widest_partitions_split_first_and_the_ranges_always_tile() {
    let mut log = Log::founded(4, 0);
    assert_eq!(log.epochs(vec![0..23; 6]), [1, 1, 2, 4, 5, 5]);
    let mut ranges = Vec::from_iter(log.state.partitions().map(|partition| partition.range));
    ranges.sort_by_key(|range| range.first);
    assert!(ranges.windows(2).all(|pair| pair[0].last + 1 == pair[1].first));
    let eighths = ranges.iter().map(|range| (range.last - range.first + 1) >> 61);
    assert_eq!((ranges[0].first, Vec::from_iter(eighths)), (0, vec![1, 1, 2, 2, 2]));
}

/// A partition that has just split, with four uploads. Their drivers are all in the lower half, and one in its lower half.
fn lopsided() -> Log {
    let mut log = Log::founded(4, 0);
    let in_quarter =
        |quarter| (0..).filter(move |driver| Span::locate(&key("driver", *driver).public()) >> 62 == quarter);
    in_quarter(0).take(1).chain(in_quarter(1).take(3)).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    assert_eq!([0..9, 0..9].map(|nodes| (log.epoch(nodes), log.hand_all_over()).0), [1, 1]);
    assert_eq!(log.epoch(0..9), 2);
    log
}

#[test]
fn each_half_counts_its_own_drivers_uploads() {
    let log = lopsided();
    assert_eq!(Vec::from_iter(log.state.partitions().map(|it| (it.extent.uploads, it.extent.rows))), [(4, 32), (0, 0)]);
}

#[test]
fn and_so_does_each_half_of_a_half_on_the_word_of_its_first_committee() {
    let mut log = lopsided();
    let (old, tenure) = (log.first().tenure, log.first().incoming().unwrap().tenure);
    (0..4).for_each(|batch| log.carry_in(FIRST, tenure, batch, ALL));
    for (batches, is_taken) in [(3, false), (4, true)] {
        let lower = Extent { batches, uploads: 1, logbooks: 1, rows: 8 };
        let seat = Handover { partition: FIRST, tenure, stride: Stride::Seat, made_ms: log.now.time_ms, lower };
        assert_eq!(log.apply(&Entry::Handover(log.signed(FIRST, tenure, ALL, seat))).is_ok(), is_taken);
    }
    log.apply(&log.handover_in(FIRST, tenure, Stride::Release(old), ALL)).unwrap();
    log.hand_over_the_drawn(ALL);
    assert_eq!(log.epochs(vec![0..20; 3]), [2, 2, 4]);
    assert_eq!(Vec::from_iter(log.state.partitions().map(|it| it.extent.uploads)), [1, 0, 3, 0]);
}
