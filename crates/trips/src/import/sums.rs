//! Finding the rows that add up others, whatever they are called.

use std::collections::{HashMap, HashSet};

use chrono::NaiveDateTime;

/// What is known of one row.
#[derive(Clone, Copy)]
pub struct Summand {
    pub row: usize,
    pub cents: i64,
    pub metres: i64,
    pub seconds: i64,
    pub start: Option<NaiveDateTime>,
}

/// The rows that add up their neighbours: as they stand, then without those that were found, and then day by day.
/// The first or the last of the rest may be their average.
pub fn sums_among(mut rows: Vec<Summand>) -> HashSet<usize> {
    let mut found = HashSet::new();
    for is_by_day in [false, false, true] {
        if is_by_day {
            rows.sort_by_key(|it| it.start.map(|it| it.date()));
        }
        let sums = Running::new(&rows);
        found.extend((0..rows.len()).filter(|&at| sums.is_total(at)).map(|at| rows[at].row));
        rows.retain(|it| !found.contains(&it.row));
    }
    rows.sort_by_key(|it| it.row);
    let ends = [rows.split_first(), rows.split_last()].into_iter().flatten();
    found.extend(ends.filter(|(row, others)| is_average(row, others)).map(|(row, _)| row.row));
    found
}

/// Whether a row has the mean pay, distance and length of three or more others, as a sheet rounds them. One that has
/// another's very pay is rather a routine's.
fn is_average(row: &Summand, others: &[Summand]) -> bool {
    let count = others.len() as i128;
    let is_within = |slack: i128, of: fn(&Summand) -> i64| {
        others.iter().map(|it| i128::from(of(it)) - i128::from(of(row))).sum::<i128>().abs() <= slack * count
    };
    let is_mean = is_within(2, |it| it.cents) && is_within(81, |it| it.metres) && is_within(30, |it| it.seconds);
    count > 2 && is_mean && others.iter().all(|it| it.cents != row.cents)
}

/// Running sums, by which a run of rows with some pay is found at once.
struct Running<'a> {
    rows: &'a [Summand],
    /// The cents, metres and seconds before each row, and after the last.
    before: Vec<[i128; 3]>,
    by_cents: HashMap<i128, usize>,
}

impl<'a> Running<'a> {
    fn new(rows: &'a [Summand]) -> Self {
        let mut before = vec![[0; 3]];
        for (at, row) in rows.iter().enumerate() {
            let own = [row.cents, row.metres, row.seconds];
            before.push(std::array::from_fn(|it| before[at][it] + i128::from(own[it])));
        }
        Self { by_cents: before.iter().zip(0..).map(|(sums, at)| (sums[0], at)).collect(), rows, before }
    }

    /// Whether a row has a time of its own between its neighbours', as a trip has. It is then a total only if all of it adds up.
    fn is_in_turn(&self, at: usize) -> bool {
        let Some([above, row, below]) = at.checked_sub(1).and_then(|it| self.rows.get(it..it + 3)) else {
            return false;
        };
        let follows = |a: &Summand, b: &Summand| {
            a.start.zip(b.start).is_some_and(|(from, to)| (0..3600).contains(&((to - from).num_seconds() - a.seconds)))
        };
        follows(above, row) && follows(row, below) || follows(below, row) && follows(row, above)
    }

    /// Whether a row has the pay of several just above or below it, and their start, their distance, or their length.
    /// A total may have those rounded, or with the time between trips. Two rows come near a third by chance, so they must come nearer.
    fn is_total(&self, at: usize) -> bool {
        let row = self.rows[at];
        let [cents, metres, seconds] = [row.cents, row.metres, row.seconds].map(i128::from);
        let above = self.by_cents.get(&(self.before[at][0] - cents)).map(|&first| (first, at));
        let below = self.by_cents.get(&(self.before[at + 1][0] + cents)).map(|&end| (at + 1, end));
        above.into_iter().chain(below).filter(|&(first, end)| first + 2 <= end).any(|(first, end)| {
            let gap = |figure: usize, own: i128| (self.before[end][figure] - self.before[first][figure] - own).abs();
            // Each was rounded by itself.
            let slack = (end - first) as i128;
            if self.is_in_turn(at) {
                return gap(1, metres) <= slack && gap(2, seconds) <= slack;
            }
            let is_near = |parts: i128| metres > 0 && parts * (gap(1, metres) - slack) <= metres;
            is_near(50)
                || slack > 2 && (is_near(10) || seconds + slack >= self.before[end][2] - self.before[first][2])
                || gap(2, seconds) <= slack && (metres == 0 || is_near(10))
                || [first, end - 1].iter().any(|&it| row.start.is_some() && self.rows[it].start == row.start)
        })
    }
}
