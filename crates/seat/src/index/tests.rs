use ledgerline_ledger::{Batch, PartitionId, Upload};

use super::*;

fn driver(name: u8) -> PublicKey {
    PublicKey([name; 32])
}

/// The record of a batch whose uploads have these drivers, sequence numbers and runs.
pub(crate) fn saved(number: u64, uploads: &[(u8, u64, &[u32])]) -> Record {
    let (previous, sharing) = Default::default();
    let upload = |&(name, sequence, runs): &(u8, u64, &[u32])| Upload {
        driver: driver(name),
        sequence,
        digest: Digest::default(),
        runs: runs.into(),
    };
    let uploads = uploads.iter().map(upload).collect();
    let batch = Batch { partition: PartitionId(0), tenure: 0, number, previous, sharing, uploads };
    Record { position: Position(10 + number), time_ms: 0, event: Event::Saved { batch, signers: Seats::default() } }
}

fn history() -> [Record; 4] {
    [
        saved(0, &[(1, 0, &[4, 8]), (2, 0, &[4])]),
        saved(1, &[(1, 1, &[16]), (3, 0, &[])]),
        saved(2, &[(3, 1, &[4, 4]), (1, 2, &[]), (4, 0, &[8])]),
        saved(3, &[(1, 3, &[32])]),
    ]
}

fn retire(index: &mut Index, start: u64) {
    index.retired_until = Position(9 + start);
    index.begin_at(start);
}

#[test]
fn an_index_is_the_same_whenever_it_learns_of_the_boundary() {
    for read_before in 0..=4 {
        let (mut index, records) = (Index::default(), history());
        records[..read_before].iter().for_each(|record| index.apply(|_| true, record));
        retire(&mut index, 2);
        records[read_before..].iter().for_each(|record| index.apply(|_| true, record));

        assert_eq!((index.start(), index.end(), index.rows, index.runs), (2, 4, 48, 4));
        assert_eq!([1, 2, 3, 4].map(|it| index.sequences_of(&driver(it))), [Some(2..4), None, Some(1..2), Some(0..1)]);
        assert_eq!(
            [1, 2, 3, 4].map(|it| index.upload(&driver(1), it).map(|it| it.number)),
            [None, Some(2), Some(3), None]
        );
        assert_eq!([0, 3, 4].map(|sequence| index.rows_from(&driver(1), sequence)), [32, 32, 0]);
        assert_eq!([1, 2, 3].map(|batch| index.uploads_in(batch)), [0, 3, 1]);
        assert_eq!(index.extent_in(index.range(), 2..4), Extent { batches: 2, uploads: 3, logbooks: 4, rows: 48 });
        assert!(index.get(1).is_none() && index.load(&(1..3).into()).is_none());
    }
}

#[test]
fn an_index_keeps_nothing_for_the_batches_before_its_start() {
    let (mut index, start) = (Index::default(), 1 << 40);
    retire(&mut index, start);
    index.apply(|_| true, &saved(start, &[(1, 9000, &[4])]));
    assert_eq!((index.saved().count(), index.end(), index.before_last(0)), (1, start + 1, start + 1));
    assert_eq!(index.uploads_of(&driver(1)), [start]);
}

#[test]
fn a_load_that_begins_with_retired_batches_is_still_committed() {
    let mut index = Index::default();
    retire(&mut index, 2);
    history().iter().for_each(|record| index.apply(|_| false, record));
    let loads = vec![Load { from: vec![0], batches: (0..4).into(), transcripts: Digest::default() }];
    let (partition, passed_over) = (PartitionId(0), Seats::default());
    let resharing = Resharing { partition, tenure: 1, made_ms: 0, loads, passed_over, sponsor: None };
    index.reshare(Position(20), &resharing, (0..4).collect(), &(0..4).into());
    let sharings = Vec::from_iter(resharing.sharings(&resharing.loads[0]));
    assert_eq!(index.taken(&[sharings[0].1]).len(), 1);
    assert!(index.spent.is_empty(), "retired shares go only at a Release");
    assert_eq!(
        Vec::from_iter(sharings.iter().map(|&(sequence, name)| index.has(&BatchId { sequence, name }))),
        [false, false, true, true]
    );
}
