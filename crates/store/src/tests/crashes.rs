//! A crash, a power cut or a full disk at every step of a store's life.

use std::collections::BTreeMap;

use super::faulty_disk::{Fault, FaultyDisk};
use super::*;

#[derive(Clone, Copy)]
enum Step {
    Stage(Sample),
    Commit(Sample),
    Discard(Sample),
    Tidy,
}

/// Saves batches with a hole among them and a rival, merges, replaces most of them, fills the hole, and merges again.
fn life() -> Vec<Step> {
    let save = |sequence, sharing| [Step::Stage, Step::Commit].map(|step| step(Sample::new(sequence, sharing, 5)));
    let rival = Sample::new(1, 9, 4);
    let mut steps = vec![Step::Stage(rival)];
    steps.extend((0..10).filter(|&sequence| sequence != 4).flat_map(|sequence| save(sequence, 0)));
    steps.extend([Step::Discard(rival), Step::Tidy]);
    steps.extend((0..6).flat_map(|sequence| save(sequence, 1)));
    steps.push(Step::Tidy);
    steps.extend((9..12).flat_map(|sequence| save(sequence, 2)));
    steps.push(Step::Tidy);
    steps
}

/// What the store has promised so far.
#[derive(Default)]
struct Promises {
    staged: Vec<Sample>,
    committed: BTreeMap<u64, Sample>,
    replaced: Vec<BatchId>,
}

impl Promises {
    fn take(&mut self, step: Step, store: &Store) -> Result<(), Error> {
        match step {
            Step::Stage(sample) => sample.stage(store).map(|()| self.staged.push(sample)),
            Step::Commit(sample) => store.commit(sample.id, sample.position()).map(|()| {
                self.staged.retain(|other| *other != sample);
                self.replaced.extend(self.committed.insert(sample.id.sequence, sample).map(|old| old.id));
                store.forget(self.replaced.clone());
            }),
            Step::Discard(sample) => {
                self.staged.retain(|other| *other != sample);
                store.discard(&sample.id.name)
            }
            Step::Tidy => store.tidy(),
        }
    }

    fn check(&self, store: &Store) {
        let committed: Vec<_> = self.committed.values().copied().collect();
        assert_eq!(held(store), ids(&committed));
        read_back(store, &committed).unwrap();
        let staged = store.staged().unwrap();
        assert!(self.staged.iter().all(|sample| staged.contains(&sample.id.name)));
    }
}

/// Lives with a fault after each number of disk operations in turn. `recover` gives the disk to go on with.
fn at_every_point(fault: Fault, mut recover: impl FnMut(&FaultyDisk, Error) -> FaultyDisk) {
    for point in 0.. {
        let (disk, mut promises, mut steps) =
            (FaultyDisk::default(), Promises::default(), life().into_iter().peekable());
        disk.fail_after(point, fault);
        let lived = disk.store().and_then(|store| {
            while let Some(&step) = steps.peek() {
                promises.take(step, &store)?;
                steps.next();
            }
            Ok(())
        });
        let Err(error) = lived else { return assert!(point > 150) };
        let disk = recover(&disk, error);
        let store = disk.store().unwrap();
        // An interrupted commit may have happened or not; the member's log makes it commit, and forget, again.
        store.forget(promises.replaced.clone());
        if let Some(commit) = steps.next_if(|step| matches!(step, Step::Commit(_))) {
            promises.take(commit, &store).unwrap();
        }
        promises.check(&store);
        steps.for_each(|step| promises.take(step, &store).unwrap());
        promises.check(&store);
        assert!(disk.names(".partial").is_empty());
        assert!(disk.names(".batch").len() + disk.names(".merged").len() < 8);
    }
}

#[test]
fn a_kill_at_any_point_breaks_no_promise() {
    at_every_point(Fault::Halt, |disk, _| {
        disk.heal();
        disk.clone()
    });
}

#[test]
fn a_power_cut_at_any_point_breaks_no_promise() {
    let mut coins = Prg::new(&Seed([0; 32]));
    for _ in 0..10 {
        at_every_point(Fault::Halt, |disk, _| disk.after_power_cut(&mut coins));
    }
}

#[test]
fn a_disk_that_fills_at_any_point_says_so_and_keeps_no_half_written_file() {
    at_every_point(Fault::Full, |disk, error| {
        assert!(matches!(error, Error::Full));
        assert!(disk.names(".partial").is_empty());
        disk.heal();
        disk.clone()
    });
}

#[test]
fn a_batch_refused_by_a_full_disk_leaves_nothing_and_is_taken_once_there_is_room() {
    let disk = FaultyDisk::default();
    let (store, sample) = (disk.store().unwrap(), Sample::new(0, 0, 5));
    for point in 0..5 {
        disk.fail_after(point, Fault::Full);
        assert!(matches!(sample.stage(&store), Err(Error::Full)));
        assert_eq!(disk.names(""), ["key", "key2"]);
    }
    disk.heal();
    sample.save(&store).unwrap();
    read_back(&store, &[sample]).unwrap();
}

#[test]
fn a_batch_replaced_during_a_merge_stays_replaced() {
    let disk = FaultyDisk::default();
    let store = disk.store().unwrap();
    let mut samples = fill(&store, [5; 8]);
    samples[3] = Sample::new(3, 1, 5);
    let (other, fresh) = (store.clone(), samples[3]);
    disk.at_next_file_sync(move || fresh.save(&other).unwrap());
    store.tidy().unwrap();
    read_back(&store, &samples).unwrap();
    read_back(&disk.store().unwrap(), &samples).unwrap();
}

#[test]
fn erasing_overwrites_the_key_and_ends_every_handle() {
    let disk = FaultyDisk::default();
    let store = disk.store().unwrap();
    let samples = fill(&store, [5, 5]);
    let (key, snapshot) = (disk.edit("key", |bytes| bytes[..32].to_vec()), store.snapshot(&ids(&samples)).unwrap());
    assert!(disk.bears_trace_of(&key));
    assert!(!disk.bears_trace_of(Fp::as_bytes(&samples[0].column(TRIPS, 0)[..1])));
    store.erase().unwrap();
    assert!(!disk.bears_trace_of(&key));
    assert!(matches!(snapshot.metadata(0), Err(Error::Erased)));
    assert!(matches!(samples[0].stage(&store), Err(Error::Erased)));
    assert!(disk.names("").is_empty());
}

#[test]
fn a_batch_is_not_refused_for_the_room_that_a_merge_has_borrowed() {
    let disk = FaultyDisk::default();
    let store = disk.store().unwrap();
    let (mut samples, late) = (fill(&store, [1000; 8]), Sample::new(8, 0, 4000));
    // The merge needs 192 kB, and the batch 96.
    let ((refuser, refusals), (copier, copied)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    disk.leave_room_for(220_000, refuser);
    disk.at_next_file_sync(move || {
        copier.send(()).unwrap();
        refusals.recv().unwrap();
    });
    std::thread::scope(|scope| {
        scope.spawn(|| store.tidy().unwrap());
        copied.recv().unwrap();
        late.save(&store).unwrap();
    });
    samples.push(late);
    read_back(&store, &samples).unwrap();
}
