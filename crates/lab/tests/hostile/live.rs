//! Working members, fed forgeries that t of them have signed.

use std::collections::BTreeSet;

use ledgerline_committee::note::Purpose;
use ledgerline_lab::fuzz::{Siege, Wreckage};

use crate::{Memory, coins, measured};

/// One run. What the vandals have sent is allowed for at the peak, and at other times only while the network holds it.
fn within_memory(n: usize, choices: &[u8]) -> Wreckage {
    let (limit, mut held, mut peak) = (n * (3 << 20), 0usize, 0);
    let mut count = |memory: Memory| {
        peak = peak.max(held + memory.peak);
        held = held.saturating_add_signed(memory.kept as isize);
        held
    };
    let (mut siege, memory) = measured(|| Siege::new(n, choices));
    count(memory);
    loop {
        let (more, memory) = measured(|| siege.advance());
        let held = count(memory);
        assert!(held < limit || held < limit + siege.in_flight(), "the members hold {held} bytes");
        if !more {
            break;
        }
    }
    let (wreckage, memory) = measured(|| siege.judge());
    count(memory);
    assert!(peak < limit + wreckage.burst, "{peak} bytes");
    wreckage
}

fn vandalised(n: usize, seeds: usize) -> Wreckage {
    let mut all = Wreckage::default();
    for seed in 0..seeds {
        println!("n = {n}, seed {seed}");
        let wreckage = within_memory(n, &coins("vandals", seed).bytes::<3000>());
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

fn through_kings(besiege: fn(usize, &[u8]) -> Siege) {
    let mut stages = BTreeSet::new();
    for (n, seed) in (0..120).map(|seed| (if seed < 100 { 4 } else { 7 }, seed)) {
        let mut siege = besiege(n, &coins("vandals of kings", seed).bytes::<3000>());
        while siege.advance() {}
        stages.extend(siege.judge().stages);
    }
    assert!([Purpose::Pieces, Purpose::Sums].iter().all(|stage| stages.contains(stage)), "{stages:?}");
}

#[test]
fn kings_give_the_right_answer_whatever_is_sent_at_any_stage() {
    through_kings(Siege::of_kings);
}

#[test]
fn a_transfer_through_kings_is_exact_whatever_is_sent_at_any_stage() {
    through_kings(Siege::of_transfer_through_kings);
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
