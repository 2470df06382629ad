//! A search of small random histories of studies for a combination of sums that rests on two drivers, and is not one of standard
//! answers alone. The analyst is given far more of those than it could get: each upload's sums, by city, platform and service, trimmed or not.
//!
//! The same search has each study's questions asked one at a time, as revisions, and must find a leak if each of those is audited alone.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Rows, Service, Trip, Value};

use crate::oracle::{Dice, Trips};
use crate::overlaps::rank;
use crate::revisions::Revised;
use crate::studies::{answer, is_held_out, reviewed, table, upload};

const DRIVERS: u64 = 5;

type Condition = (&'static str, fn(&Trip) -> bool);

const CONDITIONS: [Condition; 7] = [
    ("true", |_| true),
    ("city = 'oslo'", |it| it.city == "oslo"),
    ("platform = 'uber'", |it| it.platform == "uber"),
    ("service = 'ride'", |it| it.service == Service::Ride),
    ("duration_s >= 300", |it| it.duration_s >= 300),
    ("duration_s < 900", |it| it.duration_s < 900),
    ("(city = 'oslo' OR duration_s >= 900)", |it| it.city == "oslo" || it.duration_s >= 900),
];

/// Half of its trips are held out, and each is unusual in any one way with some chance.
fn wave(dice: &mut Dice) -> Trips {
    let (mut trips, rarity) = (Trips::new(), dice.pick(&[3, 8, 30]));
    for driver in 0..DRIVERS {
        for _ in 0..dice.below(8) {
            let mut trip = dice.trip();
            let mut kind = || usize::from(dice.below(rarity) == 0);
            (trip.city, trip.platform) = (["oslo", "lima"][kind()].into(), ["uber", "lyft"][kind()].into());
            trip.service = [Service::Ride, Service::Parcel][kind()];
            for _ in 0..1 + dice.below(3) {
                trip.duration_s = if dice.below(rarity) == 0 { dice.pick(&[200, 1000]) } else { 600 };
                trip.started_at = format!("2024-03-01T10:00:0{}Z", dice.below(2)).parse().unwrap();
                trips.push((driver, trip.clone()));
            }
        }
    }
    trips
}

/// The weights of each block of one upload.
fn standard(trips: &Trips, first: usize) -> Vec<Vec<i128>> {
    let block =
        |(driver, it): &(u64, Trip)| (*driver, it.city.clone(), it.platform.clone(), it.service, it.duration_s >= 300);
    let mut blocks = Vec::new();
    for own in trips[first..].iter().map(block) {
        blocks.extend((!blocks.contains(&own)).then_some(own));
    }
    let weights = |own| trips.iter().enumerate().map(|(at, it)| i128::from(at >= first && block(it) == own)).collect();
    blocks.into_iter().map(weights).collect()
}

/// The first history that leaks, if any does when a study's questions are answered so.
fn search(ask: impl Fn(&Rehearsal, &[String]) -> Vec<Rows>) -> Option<u64> {
    let (mut shown, mut withheld) = (0, 0);
    for seed in 0..50 {
        let (mut dice, mut pool, mut trips) = (Dice::new(seed), reviewed(&Trips::new()), Trips::new());
        let (mut blocks, mut figures) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let (new, first) = (wave(&mut dice), trips.len());
            upload(&mut pool, &new);
            trips.extend(new);
            blocks.extend(standard(&trips, first));
            let asked = Vec::from_iter((0..3).map(|_| [(); 2].map(|()| CONDITIONS[dice.below(10).saturating_sub(3)])));
            let sql = |[key, filter]: &[Condition; 2]| {
                format!("SELECT {} AND duration_s > 0, sum(distance_m) FROM trips WHERE {} GROUP BY 1", key.0, filter.0)
            };
            for (table, [key, filter]) in ask(&pool, &Vec::from_iter(asked.iter().map(sql))).iter().zip(&asked) {
                withheld += table.withheld.len();
                for row in &table.rows {
                    let is_in = |it: &Trip| !is_held_out(it) && filter.1(it) && row[0] == Value::Boolean(key.1(it));
                    let sum = trips.iter().filter(|it| is_in(&it.1)).map(|it| i128::from(it.1.distance_m)).sum();
                    assert_eq!(row[1], Value::Integer(sum), "seed {seed}");
                    figures.push(Vec::from_iter(trips.iter().map(|it| i128::from(is_in(&it.1)))));
                }
            }
            pool.age();
        }
        shown += figures.len();
        // What is left of a figure once the blocks are taken out: how each trip's weight differs from that of its block's first.
        let first_alike = |at: usize| {
            let block = blocks.iter().find(|block| block.get(at) == Some(&1)).unwrap();
            block.iter().position(|&weight| weight == 1).unwrap()
        };
        let firsts = Vec::from_iter((0..trips.len()).map(first_alike));
        for weights in &mut figures {
            weights.resize(trips.len(), 0);
            *weights = firsts.iter().enumerate().map(|(at, &first)| weights[at] - weights[first]).collect();
        }
        let whole = rank(&figures, &trips, &[]);
        if (0..DRIVERS).any(|a| (0..a).any(|b| rank(&figures, &trips, &[a, b]) != whole)) {
            return Some(seed);
        }
    }
    println!("{shown} figures were shown, and {withheld} withheld");
    assert!(shown > 80 && withheld > 80, "the search should have both");
    None
}

#[test]
fn no_combination_with_a_studys_sums_rests_on_two_drivers() {
    let in_one_file = |pool: &Rehearsal, texts: &[String]| {
        let answer = answer(pool, texts);
        Vec::from_iter((0..texts.len()).map(|at| table(&answer, at).clone()))
    };
    assert_eq!(search(in_one_file), None);
}

#[test]
fn nor_does_one_with_its_revisions_unless_each_is_audited_alone() {
    let revised = |pool: &Rehearsal, texts: &[String]| {
        let mut study = Revised::default();
        texts.chunks(1).map(|file| table(&study.ask(pool, file).unwrap(), 0).clone()).collect()
    };
    assert_eq!(search(revised), None);
    assert!(
        search(|pool, texts| texts.chunks(1).map(|file| table(&answer(pool, file), 0).clone()).collect()).is_some()
    );
}
