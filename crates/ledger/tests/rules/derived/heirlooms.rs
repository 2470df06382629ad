//! Objects that only dropped blocks had confirmed.

use ledgerline_ledger::archive::{Catalogued, DirectoryRoot, Heirloom, Table};

use super::tables::{archiving, numbers};
use super::*;
use crate::heirs::{deed, own_up_to_empty_disks, restart};

/// Blocks that a decree then drops confirm two objects. Returns the word that the first heir would give.
fn bereaved(grow: fn(&mut Log)) -> (Log, Heirloom) {
    let mut log = archiving();
    let kept = log.state.clone();
    let table = [2, 4].map(|end| log.archive_until(end))[1].clone();
    log.hand_on();
    grow(&mut log);
    let deeds = Vec::from_iter(log.state.partitions().flat_map(|it| deed(&log, it.id, 0, None)));
    restart(&mut log, &kept, 1);
    own_up_to_empty_disks(&mut log);
    deeds.iter().for_each(|page| _ = log.apply(page).unwrap());
    let (tenure, objects) = (log.first().outgoing().next().unwrap().tenure, log.objects.clone());
    (log, Heirloom { partition: FIRST, tenure, objects, table: Table { generation: 1 << 16, ..table } })
}

fn say(log: &mut Log, seat: usize, heirloom: &Heirloom) -> Result<(), Rejection> {
    let id = log.first().custody(heirloom.tenure).unwrap().committee.members[seat].id;
    let signer = (0..9).map(|node| key("node", node)).find(|key| key.public() == id).unwrap();
    log.apply(&Entry::Heirloom(Signed::new(&log.network, &signer, heirloom.clone()).into())).map(drop)
}

#[test]
fn the_same_word_of_t_plus_1_heirs_confirms_them_and_once_their_table_is_salvaged_they_are_retired_by_force() {
    let (mut log, heirloom) = bereaved(|_| ());
    let lie = Heirloom { table: Table { keys: 99, ..heirloom.table.clone() }, ..heirloom.clone() };
    assert_eq!([say(&mut log, 0, &lie), say(&mut log, 0, &heirloom)], [Ok(()), Err(Rejection::Repeated)]);
    say(&mut log, 1, &heirloom).unwrap();
    assert!(log.first().archive().table().is_none() && log.state.survives_encoding());
    say(&mut log, 2, &heirloom).unwrap();
    assert_eq!(log.first().bequeathed_table(log.state.roster()), Some(&heirloom.table));
    assert_eq!(say(&mut log, 3, &heirloom), Err(Rejection::Outdated));

    let tenures = [heirloom.tenure, log.first().tenure];
    log.apply(&log.resharing_of(FIRST, tenures, numbers(&heirloom.table), ALL)).unwrap();
    log.retire(4).unwrap();
    assert_eq!((log.first().standing_table(), log.first().archived_rows()), (Some(&heirloom.table), 32));
}

#[test]
fn no_word_counts_that_leaves_a_gap_or_has_dropped_batches_or_is_not_an_heirs() {
    let (mut log, heirloom) = bereaved(|_| ());
    let of = |objects: &[Catalogued]| {
        let (last, directory) = (objects.last().unwrap().clone(), DirectoryRoot::new(Accumulator::default(), objects));
        let table = Table { end: last.scope.batches.end, last, directory, ..heirloom.table.clone() };
        Heirloom { objects: objects.into(), table, ..heirloom.clone() }
    };
    let mut too_long = heirloom.objects.clone();
    too_long[1].scope.batches.end = 6;
    let unlisted = Heirloom { objects: heirloom.objects[..1].into(), ..heirloom.clone() };
    let of_the_sitting = Heirloom { tenure: log.first().tenure, ..heirloom.clone() };
    for unfit in [of(&heirloom.objects[1..]), of(&too_long), unlisted, of_the_sitting] {
        assert!(say(&mut log, 0, &unfit).is_err());
    }
    say(&mut log, 0, &of(&heirloom.objects[..1])).unwrap();
}

mod open_bugs {
    use super::*;

    /// AR1. Each half has zeros for the other's keys, and nothing puts a table together from two.
    #[test]
    #[should_panic(expected = "the heirs wait for good")]
    fn the_halves_of_a_partition_that_split_in_dropped_blocks_bring_its_objects_back() {
        let (mut log, heirloom) = bereaved(|log| {
            while log.epoch(0..9) == 1 {
                let from = log.first().tenure;
                log.carry_but(&Ranges::default());
                [Stride::Seat, Stride::Release(from)].into_iter().for_each(|stride| _ = log.take(stride).unwrap());
            }
        });
        (0..4).for_each(|seat| _ = say(&mut log, seat, &heirloom));
        assert!(log.first().archive().table().is_some(), "the heirs wait for good");
    }
}
