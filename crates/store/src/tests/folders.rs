//! Everyday behaviour, on real folders.

use super::*;
use crate::Held;

fn fresh() -> (tempfile::TempDir, Store) {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&folder).unwrap();
    (folder, store)
}

/// The key counts once.
fn files(folder: &tempfile::TempDir) -> usize {
    std::fs::read_dir(folder).unwrap().filter(|file| file.as_ref().unwrap().file_name() != "key2").count()
}

#[test]
fn any_range_of_rows_reads_the_same_before_and_after_merging_and_reopening() {
    let (folder, store) = fresh();
    let samples =
        fill(&store, [20, 0, 8192, 1, 150_000, 8191, 40, 8193, 20, 20_000, 7, 20_000, 20_000, 20_000, 20_000, 20_000]);
    let expected = column_of(&samples, TRIPS, 1);
    let check = |store: &Store| {
        read_back(store, &samples).unwrap();
        let (snapshot, mut coins) = (store.snapshot(&ids(&samples)).unwrap(), Prg::new(&Seed([1; 32])));
        for _ in 0..50 {
            let end = coins.below(expected.len() as u64 + 1);
            let rows = coins.below(end + 1) as usize..end as usize;
            assert!(snapshot.select(TRIPS, rows.clone()).unwrap().column(1).unwrap() == expected[rows]);
        }
    };
    check(&store);
    store.tidy().unwrap();
    assert_eq!(files(&folder), 3);
    drop(store);
    check(&Store::open(&folder).unwrap());
}

#[test]
fn only_the_committed_one_of_two_rivals_can_be_read() {
    let (_folder, store) = fresh();
    let [winner, loser] = [0, 1].map(|sharing| Sample::new(0, sharing, 5));
    loser.stage(&store).unwrap();
    winner.stage(&store).unwrap();
    assert!(matches!(read_back(&store, &[winner]), Err(Error::Missing(_))));
    for _ in 0..2 {
        store.commit(winner.id, winner.position()).unwrap();
    }
    assert_eq!(store.staged().unwrap(), [loser.id.name]);
    store.discard(&loser.id.name).unwrap();
    assert!(matches!(store.commit(loser.id, 0), Err(Error::NotStaged(_))));
    assert!(matches!(read_back(&store, &[loser]), Err(Error::Missing(id)) if id == loser.id));
    read_back(&store, &[winner]).unwrap();
}

#[test]
fn a_snapshot_outlives_merges_and_replacements_and_then_frees_its_files() {
    let (folder, store) = fresh();
    let samples = fill(&store, [5; 10]);
    let snapshot = store.snapshot(&ids(&samples)).unwrap();
    Sample::new(3, 1, 5).save(&store).unwrap();
    store.forget([samples[3].id]);
    store.tidy().unwrap();
    assert_eq!(snapshot.select(TRIPS, 0..50).unwrap().column(0).unwrap(), column_of(&samples, TRIPS, 0));
    assert!(matches!(read_back(&store, &samples), Err(Error::Missing(id)) if id == samples[3].id));
    drop(snapshot);
    assert_eq!(files(&folder), 2);
}

#[test]
fn every_sharing_of_a_batch_stays_through_merges_until_it_is_forgotten() {
    let (folder, store) = fresh();
    let sharings = [0, 1, 2].map(|sharing| Vec::from_iter((0..4).map(|sequence| Sample::new(sequence, sharing, 5))));
    sharings.iter().flatten().for_each(|sample| sample.save(&store).unwrap());
    store.tidy().unwrap();
    drop(store);
    let store = Store::open(&folder).unwrap();
    sharings.iter().for_each(|samples| read_back(&store, samples).unwrap());

    let late = Sample::new(1, 3, 5);
    store.forget(ids(&[&sharings[0][..], &sharings[2], &[late]].concat()));
    store.tidy().unwrap();
    late.save(&store).unwrap();
    store.tidy().unwrap();
    drop(store);
    assert_eq!((held(&Store::open(&folder).unwrap()), files(&folder)), (ids(&sharings[1]), 2));
}

#[test]
fn readers_see_every_committed_batch_while_others_write_and_merge() {
    let (_folder, store) = fresh();
    let samples: Vec<_> = (0..150).map(|sequence| Sample::new(sequence, 0, 300)).collect();
    std::thread::scope(|threads| {
        let writer = threads.spawn(|| {
            for sample in &samples {
                sample.save(&store).unwrap();
                threads.spawn(|| store.tidy().unwrap());
            }
        });
        while !writer.is_finished() {
            read_back(&store, &samples[..held(&store).len()]).unwrap();
        }
    });
    read_back(&store, &samples).unwrap();
}

#[test]
fn a_table_may_change_its_width_between_batches() {
    let (_folder, store) = fresh();
    let batches: Vec<_> = (0..8).map(|sequence| Sample::new(sequence, 0, 1).id).collect();
    for batch in &batches {
        let column = [Fp::new(batch.sequence)];
        let table = Table { id: TRIPS, columns: vec![&column; 1 + batch.sequence as usize % 2] };
        store.stage(&batch.name, &[], &[table]).unwrap();
        store.commit(*batch, 0).unwrap();
    }
    store.tidy().unwrap();
    let snapshot = store.snapshot(&batches).unwrap();
    let selection = snapshot.select(TRIPS, 0..8).unwrap();
    assert_eq!(selection.column(0).unwrap(), (0..8).map(Fp::new).collect::<Vec<_>>());
    assert!(matches!(selection.column(1), Err(Error::OutOfRange(TRIPS))));
    assert!(matches!(snapshot.select(TRIPS, 0..9), Err(Error::OutOfRange(TRIPS))));
    assert_eq!(store.batches(2..5).unwrap().iter().map(|held| held.id).collect::<Vec<_>>(), batches[2..5]);
}

#[test]
fn no_segment_has_batches_of_two_series() {
    let (folder, store) = fresh();
    let empty = files(&folder);
    let samples =
        Vec::from_iter([0, 1 << 56].into_iter().flat_map(|first| first..first + 8).map(|it| Sample::new(it, 0, 3)));
    samples.iter().for_each(|sample| sample.save(&store).unwrap());
    store.tidy().unwrap();
    assert_eq!(files(&folder), empty + 2);
    read_back(&store, &samples).unwrap();
}

#[test]
fn ragged_empty_and_repeated_tables_are_refused() {
    let (_folder, store) = fresh();
    let column = [Fp::new(1); 2];
    let table = |lengths: &[usize]| Table { id: 4, columns: lengths.iter().map(|&rows| &column[..rows]).collect() };
    for tables in [vec![table(&[1, 2])], vec![table(&[])], vec![table(&[1]), table(&[1])]] {
        assert!(matches!(store.stage(&Digest::default(), &[], &tables), Err(Error::BadTable(4))));
    }
}

#[test]
fn a_folder_has_one_store_at_a_time_and_can_be_erased_without_its_key() {
    let (folder, store) = fresh();
    fill(&store, [5]);
    assert!(matches!(Store::open(&folder), Err(Error::InUse)));
    drop(store);
    ["key", "key2"].iter().for_each(|name| std::fs::remove_file(folder.path().join(name)).unwrap());
    assert!(matches!(Store::open(&folder), Err(Error::KeyLost)));
    Store::erase_folder(&ledgerline_disk::Dir::open(folder.path()).unwrap()).unwrap();
    assert_eq!(held(&Store::open(&folder).unwrap()), []);
}

#[test]
fn batches_that_are_staged_together_take_one_file_and_are_committed_together() {
    let ((_source_folder, source), (folder, store)) = (fresh(), fresh());
    let samples = fill(&source, [5, 0, 9000, 3, 7]);
    let old = fill(&store, [1; 5]);
    let moved = [samples[0], samples[1], samples[2], samples[4]];
    let read = source.snapshot(&ids(&moved)).unwrap();
    let renamed = |held: Held| Held { id: Sample::new(held.id.sequence, 1, 0).id, ..held };
    let batches = Vec::from_iter(read.batches().map(renamed).zip(moved.iter().map(Sample::metadata)));
    let before = files(&folder);
    store.stage_together(&batches, &read.elements().unwrap()).unwrap();
    assert_eq!((files(&folder), held(&store)), (before + 1, ids(&old)));

    let new = Vec::from_iter(batches.iter().map(|(held, _)| held.id));
    store.commit(new[0], moved[0].position()).unwrap();
    store.forget([0, 1, 2, 4].map(|sequence| old[sequence].id));
    assert_eq!(held(&store), [new[0], new[1], new[2], old[3].id, new[3]]);
    let again = store.snapshot(&new).unwrap();
    let trips = again.select(TRIPS, 0..again.rows(TRIPS)).unwrap();
    assert!(trips.column(2).unwrap() == column_of(&moved, TRIPS, 2));
    assert_eq!(again.metadata(3).unwrap(), moved[3].metadata());
}

#[test]
fn any_bytes_of_long_metadata_are_read_alone_in_any_series_and_after_a_merge() {
    let (_folder, store) = fresh();
    let metadata = |id: BatchId| Vec::from_iter((0..id.sequence % 16 * 8192).map(|at| (at % 251) as u8));
    let ids = Vec::from_iter(
        (0..8)
            .chain(1 << 56..(1 << 56) + 8)
            .map(|sequence| BatchId { sequence, name: ledgerline_sharing::Digest::of("name", &sequence) }),
    );
    for &id in &ids {
        store.stage_together(&[(Held { id, position: 0, shapes: Vec::new() }, metadata(id))], &[]).unwrap();
        store.commit(id, 0).unwrap();
    }
    for _ in 0..2 {
        for (&id, bytes) in
            ids.iter().flat_map(|id| [0..0, 0..4, 16_380..16_390, 16_384..usize::MAX].map(|it| (id, it)))
        {
            let expected = Vec::from_iter(metadata(id).into_iter().take(bytes.end).skip(bytes.start));
            assert!(store.snapshot(&[id]).unwrap().some_metadata(0, bytes).unwrap() == expected);
        }
        store.tidy().unwrap();
    }
}

mod open_bugs {
    use super::*;

    /// K52. Whoever finds the disk has nothing else.
    #[test]
    #[should_panic(expected = "the disk alone gives its shares away")]
    fn the_shares_of_a_node_that_vanished_cannot_be_read_from_its_disk() {
        let (folder, store) = fresh();
        let samples = fill(&store, [20]);
        drop(store);
        let read = Store::open(&folder).and_then(|found| read_back(&found, &samples));
        assert!(read.is_err(), "the disk alone gives its shares away");
    }
}

#[test]
fn a_large_batch_is_staged_a_few_columns_at_a_time_and_not_at_all_if_one_cannot_be_read() {
    let ((folder, store), id) = (fresh(), Sample::new(0, 0, 0).id);
    let elements = Vec::from_iter((0..3_000_000).map(Fp::new));
    let batches =
        [(Held { id, position: 0, shapes: vec![crate::Shape { table: 0, columns: 30, rows: 100_000 }] }, b"")];
    let stage = |sound: usize| {
        store.stage_from(&batches, elements.len(), |range| {
            assert!(range.len() <= 1_100_000);
            elements[..sound].get(range).ok_or(Error::Damaged(id))
        })
    };
    let before = files(&folder);
    assert!(matches!(stage(2_500_000), Err(Error::Damaged(_))) && files(&folder) == before);
    stage(elements.len()).and_then(|()| store.commit(id, 0)).unwrap();
    assert!(store.snapshot(&[id]).unwrap().elements().unwrap()[..] == elements);
}

#[test]
fn all_that_is_held_is_listed_with_one_look_at_each_segment() {
    use ledgerline_disk::faults;

    let (folder, (sender, calls)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
    let store = Store::open(&folder).unwrap();
    let held =
        |sequence| crate::Held { id: Sample::new(sequence, 0, 0).id, position: sequence, shapes: Default::default() };
    let batches = Vec::from_iter((0..2000).map(|sequence| (held(sequence), [0])));
    store.stage_together(&batches, &[]).and_then(|()| store.commit(held(0).id, 0)).unwrap();
    store.forget([held(0).id]);
    let _watching = faults::inject(folder.path(), move |call, _| sender.send(call).map_err(std::io::Error::other));
    assert!(store.sequences_of(|id| id.sequence < 1999).unwrap().into_iter().eq(1..1999));
    assert_eq!(calls.try_iter().filter(|&call| call == faults::Call::Open).count(), 1);
}
