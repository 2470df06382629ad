use std::fs;

use super::*;

#[test]
fn a_store_takes_in_all_that_another_has_committed_or_staged_and_mends_its_own_rot_with_it() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [ours, theirs] = folders.each_ref().map(|it| Store::open(it).unwrap());
    let all = Vec::from_iter((0..14).map(|sequence| Sample::new(sequence, 0, 40 + sequence as usize)));
    all[..4].iter().for_each(|sample| sample.save(&ours).unwrap());
    all[2..12].iter().for_each(|sample| sample.save(&theirs).unwrap());
    theirs.tidy().unwrap();
    all[12].stage(&theirs).unwrap();
    let source = Store::open(folders[1].path().join("source")).unwrap();
    all[13].save(&source).unwrap();
    let (load, metadata) = (source.snapshot(&[all[13].id]).unwrap(), all[13].metadata());
    theirs.stage_together(&[(source.batches(..).unwrap().remove(0), metadata)], &load.elements().unwrap()).unwrap();
    let paths = fs::read_dir(&folders[0]).unwrap().map(|it| it.unwrap().path());
    let rotten = paths.into_iter().find(|it| it.to_str().unwrap().contains("/3-at-")).unwrap();
    let mut bytes = fs::read(&rotten).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(rotten, bytes).unwrap();

    ours.absorb(&theirs).and_then(|()| ours.absorb(&theirs)).unwrap();
    drop(ours);
    let ours = Store::open(&folders[0]).unwrap();
    all[12..].iter().for_each(|sample| ours.commit(sample.id, sample.position()).unwrap());
    assert_eq!(held(&ours), ids(&all));
    read_back(&ours, &all).unwrap();
}
