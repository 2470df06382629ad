//! The core's promises, with t liars, in any weather.

use std::collections::BTreeSet;
use std::time::Duration;

use clap::ValueEnum;
use ledgerline_committee::{Offence, WORTH_KINGS};
use ledgerline_lab::liar::Attack;
use ledgerline_lab::sim::TIMEOUT;
use ledgerline_lab::sweep::Sweep;
use ledgerline_lab::trial::{Running, Trial, Workload};

/// How soon after its network heals a trial must end.
const SOON: Duration = Duration::from_secs(120);

fn sweep(n: usize, seeds: u64) {
    let sweep = Sweep::run(n, 0..seeds, ledgerline_lab::default_threads().get());
    assert!(sweep.failures.is_empty() && !sweep.named.is_empty(), "{sweep}");
    assert!(sweep.slowest.0 < SOON, "{sweep}");
}

#[test]
fn four_members_keep_the_promises() {
    sweep(4, 400);
}

#[test]
fn seven_members_keep_the_promises() {
    sweep(7, 200);
}

#[test]
fn thirteen_members_keep_the_promises() {
    sweep(13, 100);
}

#[test]
fn thirty_one_members_keep_the_promises() {
    sweep(31, 12);
}

#[test]
fn kings_keep_the_promises() {
    for (n, seeds) in [(4, 150), (7, 60), (13, 25), (31, 2)] {
        let threads = ledgerline_lab::default_threads().get();
        let sweep = Sweep::run(n, Trial::KINGS..Trial::KINGS + seeds, threads);
        assert!(sweep.failures.is_empty() && (n == 31 || sweep.named.contains_key(&Offence::WrongProduct)), "{sweep}");
    }
}

#[test]
fn transfers_through_kings_keep_the_promises() {
    for (n, seeds) in [(4, 150), (7, 60), (13, 25), (31, 2)] {
        let threads = ledgerline_lab::default_threads().get();
        let sweep = Sweep::run(n, Trial::KING_TRANSFERS..Trial::KING_TRANSFERS + seeds, threads);
        assert!(sweep.failures.is_empty() && (n == 31 || sweep.named.contains_key(&Offence::WrongTransfer)), "{sweep}");
    }
}

#[test]
fn deserters_and_scribblers_are_named_in_products_transfers_and_rescues() {
    for (n, seeds) in [(4, 150), (7, 60), (13, 15)] {
        let threads = ledgerline_lab::default_threads().get();
        let sweep = Sweep::run(n, Trial::DESERTERS..Trial::DESERTERS + seeds, threads);
        let offences = [Offence::WrongProduct, Offence::WrongTransfer, Offence::BadNote];
        assert!(sweep.failures.is_empty() && offences.iter().all(|it| sweep.named.contains_key(it)), "{sweep}");
    }
}

#[test]
fn crew_only_attempts_keep_the_promises() {
    for (n, seeds) in [(4, 200), (7, 100), (13, 25), (22, 4)] {
        let threads = ledgerline_lab::default_threads().get();
        let sweep = Sweep::run(n, Trial::CREW_ONLY..Trial::CREW_ONLY + seeds, threads);
        assert!(sweep.failures.is_empty() && sweep.slowest.0 < SOON, "{sweep}");
    }
}

/// Two neighbours in each place in turn are coordinator, kings, maskers and followers.
#[test]
fn every_kind_of_liar_in_a_crew_only_attempt_costs_only_time_and_is_named_if_it_can_be() {
    use Attack::*;
    for &attack in Attack::value_variants() {
        let named = (0..7).flat_map(|first| {
            let liars = [first, (first + 1) % 7].map(|place| (place, (attack, 1))).into();
            let trial = Trial { liars, ..Trial::calm(1, 7, Workload::CrewOnly { rows: WORTH_KINGS + first }) };
            trial.run().unwrap_or_else(|violation| panic!("{attack:?} at {first}: {violation}")).named
        });
        let leaves_no_evidence = [LoadedDice, Grudging, Withholder, Staller, Mute, Tyrant, Babbler].contains(&attack);
        assert_eq!(named.count() == 0, leaves_no_evidence, "{attack:?}");
    }
}

/// Two honest senders' attempts stalled in the storm. They were then left out for good, so that no 2t+1 ever agreed.
#[test]
fn laggards_are_taken_back_after_an_inconclusive_transfer() {
    Trial::random(101_916, 13).run().unwrap();
}

/// It once took 457 s.
#[test]
fn a_repair_among_stallers_on_both_sides_ends_soon_after_the_storm() {
    let trial = Trial::random(110_618, 13);
    assert!(trial.run().unwrap().finished_at < trial.weather.heals_at + SOON);
}

/// One sender of six dealt a wrong share and another dealt at random, so no 2t+1 agreed and nobody could be named.
#[test]
fn a_wrong_share_goes_unnamed_only_where_too_few_senders_are_right() {
    Trial::random(129_906, 7).run().unwrap();
}

#[test]
fn a_seed_replays_message_for_message() {
    let run = |seed| Trial::random(seed, 7).run().unwrap();
    (0..10).for_each(|seed| assert_eq!(run(seed), run(seed)));
    assert_ne!(run(0).trace, run(1).trace);
}

#[test]
fn each_provable_attack_is_named_for_what_it_is_and_no_other_is_named() {
    for &attack in Attack::value_variants() {
        let (offences, workload): (&[_], _) = match attack {
            Attack::WrongProduct | Attack::WrongProof => (&[Offence::WrongProduct], Workload::Products { rows: 9000 }),
            Attack::WrongTransfer => (&[Offence::WrongTransfer], Workload::Transfer { len: 3000 }),
            Attack::WrongOpening => (&[Offence::WrongOpening], Workload::Comparison),
            Attack::Deserter => (&[Offence::WrongProduct], Workload::Kings { rows: 90 }),
            Attack::BadParcel | Attack::Garbler => (&[Offence::BadParcel], Workload::Products { rows: 9 }),
            // Outside the crew it speaks only in openings, where its second version is also a wrong share.
            Attack::TwoFaced => (&[Offence::WrongOpening, Offence::TwoFaced], Workload::Products { rows: 9 }),
            Attack::Scribbler => (&[Offence::BadNote], Workload::Comparison),
            Attack::FalseAccuser => (&[Offence::FalseComplaint], Workload::Comparison),
            _ => (&[], Workload::Comparison),
        };
        // Three neighbours of ten cannot all stay out of a crew of seven for long.
        let first = if attack == Attack::WrongTransfer { 10 } else { 0 };
        let named = (0..4).flat_map(|seed| {
            let liars = (first..first + 3).map(|place| (place, (attack, 1))).collect();
            Trial { liars, ..Trial::calm(seed, 10, workload) }.run().unwrap().named
        });
        let found: BTreeSet<_> = named.map(|named| named.1).collect();
        assert_eq!(Vec::from_iter(found), offences, "{attack:?}");
    }
}

#[test]
fn a_two_faced_liar_is_named_for_a_wrong_opening_only_from_outside_the_crew() {
    for seed in 0..4 {
        let liars = (0..3).map(|place| (place, (Attack::TwoFaced, 1))).collect();
        let mut running = Trial { liars, ..Trial::calm(seed, 10, Workload::Products { rows: 9 }) }.start();
        assert!(running.sim.finish(&running.honest.clone(), TIMEOUT * 10_000));
        running.sim.run_for(TIMEOUT * 2);
        for (_, verdict) in &running.sim.record.verdicts {
            let in_crew = verdict.plan.crew(&verdict.task).contains(&verdict.culprit);
            let offence = if in_crew { Offence::TwoFaced } else { Offence::WrongOpening };
            assert_eq!(verdict.check().unwrap().1, offence);
        }
        assert!(!running.sim.record.verdicts.is_empty());
    }
}

/// Runs for a long while, and checks that nobody got a result and nobody was wrongly named.
fn waits(trial: &Trial) -> Running {
    let mut running = trial.start();
    running.sim.run_for(TIMEOUT * 100);
    running.judge().unwrap();
    assert!(running.honest.iter().all(|&place| running.sim.record.results[place].is_empty()));
    running
}

fn finishes_once_one_returns(mut running: Running, place: usize) {
    running.sim.start_at(running.sim.now(), place);
    assert!(running.sim.finish(&running.honest.clone(), TIMEOUT * 10_000));
    running.judge().unwrap();
}

#[test]
fn with_only_2t_honest_members_a_product_waits_for_one_more() {
    for n in [4, 7, 13, 31] {
        let t = n / 3;
        for attack in [Attack::Mute, Attack::Staller, Attack::WrongProduct].into_iter().take(if n < 31 { 3 } else { 1 })
        {
            let liars = (0..t).map(|place| (place, (attack, 1))).collect();
            let trial = Trial { liars, gone: vec![t], ..Trial::calm(1, n, Workload::Products { rows: 5 }) };
            finishes_once_one_returns(waits(&trial), t);
        }
    }
}

/// A rescue from the last `honest` senders and the first `liars`, with t liars among the receivers too.
fn rescue(n: usize, honest: usize, liars: usize) -> Trial {
    let lying_senders = (n..n + liars).map(|place| (place, (Attack::WrongTransfer, 1)));
    let liars_in_all = lying_senders.chain((0..n / 3).map(|place| (place, (Attack::WrongOpening, 2)))).collect();
    Trial {
        liars: liars_in_all,
        gone: (n + liars..2 * n - honest).collect(),
        ..Trial::calm(2, n, Workload::Rescue { rows: 20 })
    }
}

#[test]
fn t_plus_1_honest_survivors_are_rescued_from_among_up_to_t_liars() {
    for (n, most_liars) in [(4, 1), (7, 2), (13, 4), (31, 3)] {
        (0..=most_liars).for_each(|liars| drop(rescue(n, n / 3 + 1, liars).run().unwrap()));
    }
}

#[test]
#[ignore = "tries up to 352,716 subsets, which takes about a minute"]
fn eleven_honest_survivors_are_rescued_from_among_ten_liars() {
    rescue(31, 11, 10).run().unwrap();
}

#[test]
fn t_honest_survivors_are_refused_until_one_more_returns() {
    for (n, liars) in [(4, 0), (4, 1), (7, 1), (7, 2), (13, 4)] {
        let running = waits(&rescue(n, n / 3, liars));
        assert_eq!(
            running.sim.record.inconclusive.is_empty(),
            liars == 0,
            "with no liars there are too few even to try"
        );
        finishes_once_one_returns(running, 2 * n - n / 3 - 1);
    }
}

#[test]
fn a_transfer_from_2t_honest_senders_and_t_liars_names_nobody_and_waits() {
    let liars = (7..9).map(|place| (place, (Attack::WrongTransfer, 1))).collect();
    let running = waits(&Trial { liars, gone: vec![13], ..Trial::calm(3, 7, Workload::Transfer { len: 10 }) });
    assert!(running.sim.record.verdicts.is_empty() && !running.sim.record.inconclusive.is_empty());
    finishes_once_one_returns(running, 13);
}
