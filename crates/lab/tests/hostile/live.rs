//! Working members, fed forgeries that t of them have signed.

use ledgerline_lab::fuzz::{Wreckage, vandalise};

use crate::{coins, measured};

fn vandalised(n: usize, seeds: usize) -> Wreckage {
    let mut all = Wreckage::default();
    for seed in 0..seeds {
        println!("n = {n}, seed {seed}");
        let (wreckage, memory) = measured(|| vandalise(n, &coins("vandals", seed).bytes::<3000>()));
        assert!(memory.peak < n * (3 << 20) + wreckage.burst, "{} bytes", memory.peak);
        all.forged += wreckage.forged;
        all.stages.extend(wreckage.stages);
        all.offences.extend(wreckage.offences);
    }
    println!("n = {n}: {} forgeries", all.forged);
    all
}

#[test]
fn four_members_get_the_right_answer_whatever_one_sends_at_any_stage() {
    let Wreckage { stages, offences, .. } = vandalised(4, 300);
    assert!(stages.len() == 10 && offences.len() >= 4, "{stages:?}, {offences:?}");
}

#[test]
fn seven_members_get_the_right_answer_whatever_two_send() {
    assert!(vandalised(7, 60).forged > 1000);
}

#[test]
#[ignore = "takes some minutes"]
fn many_more_vandals_do_no_better() {
    std::thread::scope(|scope| {
        [(4, 8000), (7, 2500), (13, 600)]
            .map(|(n, seeds)| scope.spawn(move || vandalised(n, seeds)))
            .map(|run| run.join().unwrap())
    });
}
