//! A search of small random pools and tables for a combination of published sums that rests on fewer than three drivers.
//! It works on single trips and in fractions, and knows nothing of grids or atoms.

use dashu_ratio::RBig;
use ledgerline_query::{Trip, Value};

use crate::audited_tables::pool;
use crate::oracle::{Dice, Trips};
use crate::queries::rows;

const DRIVERS: u64 = 7;

/// A sum of distances, and the weight that it gives a trip.
type Figure = (String, Box<dyn Fn(&Trip) -> i128>);

fn figure(dice: &mut Dice, trips: &Trips) -> Figure {
    let (text, holds) = dice.condition(trips, 1);
    let (text, [inside, outside]) = match dice.below(6) {
        0 | 1 => ("sum(distance_m)".to_owned(), [1, 1]),
        2 | 3 => (format!("sum(distance_m) FILTER (WHERE {text})"), [1, 0]),
        4 => (format!("sum(CASE WHEN {text} THEN 0 ELSE distance_m END)"), [0, 1]),
        _ => (format!("sum(distance_m * if({text}, 3, 2))"), [3, 2]),
    };
    (text, Box::new(move |trip| if holds(trip) { inside } else { outside }))
}

/// The weights of each figure that is published, which must be exact.
fn published(trips: &Trips, figures: &[Figure], reviewers: u32) -> Vec<Vec<i128>> {
    let columns = Vec::from_iter(figures.iter().map(|(text, _)| text.as_str())).join(", ");
    let sql = format!("SELECT city = 'oslo', {columns} FROM trips GROUP BY 1");
    let mut found = Vec::new();
    for row in rows(&pool(trips, reviewers), &sql).rows {
        for ((_, weight), value) in figures.iter().zip(&row[1..]).filter(|(_, value)| **value != Value::Null) {
            let is_in = |trip: &Trip| row[0] == Value::Boolean(trip.city == "oslo");
            let weights = Vec::from_iter(trips.iter().map(|(_, trip)| i128::from(is_in(trip)) * weight(trip)));
            let sum = weights.iter().zip(trips).map(|(weight, (_, trip))| weight * i128::from(trip.distance_m)).sum();
            assert_eq!(*value, Value::Integer(sum), "{sql}");
            found.push(weights);
        }
    }
    found
}

/// The rank of some weights, without the trips of some drivers.
pub fn rank(weights: &[Vec<i128>], trips: &Trips, without: &[u64]) -> usize {
    let kept = |row: &Vec<i128>| {
        Vec::from_iter(row.iter().zip(trips).filter(|(_, it)| !without.contains(&it.0)).map(|(&it, _)| RBig::from(it)))
    };
    let (mut rows, mut rank) = (Vec::from_iter(weights.iter().map(kept)), 0);
    while let Some(row) = rows.pop() {
        let Some(lead) = row.iter().position(|weight| !weight.is_zero()) else { continue };
        for other in &mut rows {
            let times = &other[lead] / &row[lead];
            other.iter_mut().zip(&row).for_each(|(own, weight)| *own -= &times * weight);
        }
        rank += 1;
    }
    rank
}

/// Whether some combination weighs trips of two drivers, and of no other.
fn leaks(weights: &[Vec<i128>], trips: &Trips) -> bool {
    let whole = rank(weights, trips, &[]);
    (0..DRIVERS).any(|a| (0..a).any(|b| rank(weights, trips, &[a, b]) < whole))
}

#[test]
fn no_combination_of_an_audited_tables_sums_rests_on_two_drivers() {
    let (mut leaky, mut shown) = (0, [0, 0]);
    for seed in 0..100 {
        let mut dice = Dice::new(seed);
        let count = dice.pick(&[12, 24, 48]);
        let trips = dice.trips(DRIVERS as usize, count);
        let figures = Vec::from_iter((0..2 + dice.below(3)).map(|_| figure(&mut dice, &trips)));
        let [unreviewed, audited] = [0, 2].map(|reviewers| published(&trips, &figures, reviewers));
        assert!(!leaks(&audited, &trips), "seed {seed}");
        leaky += usize::from(leaks(&unreviewed, &trips));
        shown = [shown[0] + unreviewed.len(), shown[1] + audited.len()];
    }
    println!("with no audit {leaky} leak; figures shown without it and with it: {shown:?}");
    assert!(leaky > 30, "the search finds too little where there is no audit");
    assert!(2 * shown[1] > shown[0], "the audit withholds most figures");
}
