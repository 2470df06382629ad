use std::collections::BTreeSet;

use ledgerline_disk::faults::{self, Call};
use ledgerline_sharing::{Fp, Prg, Seed, Shares};

use super::*;

const JOB: Borrower = (1, Digest([1; 32]));
const LATER_JOB: Borrower = (2, Digest([0; 32]));

fn mask_batch(position: usize) -> Shares {
    Prg::new(&Seed([position as u8; 32])).elements(MASK_BATCH * Stock::BYTES_A_MASK / size_of::<Fp>()).into()
}

fn fill(disk_mask_pool: &DiskMaskPool, folder: &Dir, bay: usize, attempt: u8) -> ledgerline_disk::Result<()> {
    disk_mask_pool.put(folder, bay, Digest([attempt; 32]), positions(bay..bay + 1).map(mask_batch).collect())
}

fn stocked(bays: Range<usize>) -> (Arc<DiskMaskPool>, Dir, tempfile::TempDir) {
    let (disk_mask_pool, folder) = (Arc::<DiskMaskPool>::default(), tempfile::tempdir().unwrap());
    let dir = Dir::open(folder.path()).unwrap();
    bays.for_each(|bay| fill(&disk_mask_pool, &dir, bay, 0).unwrap());
    (disk_mask_pool, dir, folder)
}

fn plan(chunk: &Allotment) -> Vec<Input> {
    chunk.choose(Vec::new(), &[&chunk.offers()])
}

#[test]
fn no_two_chunks_attempts_or_jobs_get_the_same_masks_and_none_are_left_over() {
    let ((disk_mask_pool, _dir, _folder), mut seen) = (stocked(0..2), BTreeSet::new());
    for _job in 0..2 {
        let (_loan, chunks) = disk_mask_pool.lend(JOB, &[3 * MASK_BATCH, 0, 4 * MASK_BATCH + 1]);
        for _attempt in 0..2 {
            let plans = Vec::from_iter(chunks.iter().map(plan));
            assert!(plans.iter().map(Vec::len).eq([3, 0, 5]));
            for (chunk, mut plan) in chunks.iter().zip(plans) {
                let mask_batches = chunk.take(&mut plan).unwrap().into_mask_batches(MASK_BATCH);
                assert!(
                    plan.is_empty()
                        && mask_batches.into_iter().all(|mask_batch| seen.insert(Digest::of("lot", &mask_batch[..])))
                );
            }
        }
    }
    assert_eq!(seen, positions(0..2).map(|position| Digest::of("lot", &mask_batch(position)[..])).collect());
    assert_eq!(disk_mask_pool.masks(), 0);
}

#[test]
fn a_plan_that_names_a_mask_batch_again_or_twice_or_another_chunks_gets_nothing() {
    let (disk_mask_pool, _dir, _folder) = stocked(0..2);
    let (_loan, chunks) = disk_mask_pool.lend(JOB, &[2 * MASK_BATCH; 2]);
    let first = plan(&chunks[0]);
    assert!(chunks[0].take(&mut first.clone()).is_some() && chunks[0].take(&mut first.clone()).is_none());
    assert!(chunks[0].take(&mut vec![plan(&chunks[0])[0]; 2]).is_none());
    assert!(chunks[0].take(&mut plan(&chunks[1])).is_none());
    assert!(chunks[0].take(&mut chunks[0].offers()).is_none());
    assert!(chunks[1].take(&mut plan(&chunks[1])).is_some());
}

#[test]
fn a_bay_that_one_member_lacks_is_passed_over_and_made_again() {
    let [(disk_mask_pool, dir, _folder), (other, _, _other_folder)] = [stocked(0..2), stocked(1..2)];
    let [(_loan, own), (_other_loan, others)] =
        [&disk_mask_pool, &other].map(|disk_mask_pool| disk_mask_pool.lend(JOB, &[4 * MASK_BATCH]));
    let chosen = own[0].choose(Vec::new(), &[&own[0].offers(), &others[0].offers()]);
    assert_eq!(chosen, plan(&others[0]));
    assert!(own[0].take(&mut chosen.clone()).is_some() && !disk_mask_pool.is_full(0));

    let stale = plan(&own[0]);
    fill(&disk_mask_pool, &dir, 0, 1).unwrap();
    assert!(disk_mask_pool.is_full(0) && own[0].take(&mut stale.clone()).is_none());
}

#[test]
fn the_earliest_job_has_it_and_one_that_needs_far_more_leaves_it_alone() {
    let (disk_mask_pool, _dir, _folder) = stocked(0..1);
    let (none, huge) = disk_mask_pool.lend((0, JOB.1), &[MASKS_A_BAY; 5]);
    assert!(none.is_none() && huge[0].offers().is_empty() && huge[0].take(&mut Vec::new()).is_some());
    let [(_later_loan, later), (loan, earlier)] = [LATER_JOB, JOB].map(|job| disk_mask_pool.lend(job, &[MASK_BATCH]));
    assert_eq!([plan(&earlier[0]).len(), plan(&later[0]).len()], [1, 0]);
    drop(loan);
    assert_eq!([plan(&earlier[0]).len(), plan(&later[0]).len(), disk_mask_pool.masks()], [0, 1, MASKS_A_BAY]);
}

#[test]
fn the_disk_can_lose_masks_but_can_neither_change_them_nor_bring_old_ones_back() {
    let (disk_mask_pool, dir, folder) = stocked(0..1);
    assert_eq!(dir.list().unwrap(), []);
    let (_loan, chunks) = disk_mask_pool.lend(JOB, &[MASK_BATCH]);
    let take = || chunks[0].take(&mut plan(&chunks[0]));
    let failing = faults::fail(folder.path(), Call::Read);
    assert!(take().is_none());
    drop(failing);

    let old = disk_mask_pool.file.get().unwrap().read().unwrap();
    assert!(take().is_some());
    fill(&disk_mask_pool, &dir, 0, 1).unwrap();
    disk_mask_pool.file.get().unwrap().write_at(0, &old).unwrap();
    assert!(take().is_none());

    let _failing = faults::fail(folder.path(), Call::Write);
    assert!(fill(&disk_mask_pool, &dir, 0, 2).is_err() && disk_mask_pool.masks() == 0);
}

#[test]
fn a_crew_draws_on_mask_batches_that_one_member_lacks_and_its_followers_drop_theirs() {
    let (disk_mask_pool, _dir, _folder) = stocked(0..1);
    let (_loan, chunks) = disk_mask_pool.lend(JOB, &[2 * MASK_BATCH]);
    let own = chunks[0].offers();
    let choose = |offers: [&[Input]; 4]| chunks[0].choose_for_crew(Vec::new(), &offers, 3);
    assert_eq!(choose([&own, &[], &own, &[]]), []);
    assert_eq!(choose([&own, &[], &own, &own]), own[..2]);
    chunks[0].discard(&own[..2]);
    assert_eq!(chunks[0].offers(), own[2..]);
}
