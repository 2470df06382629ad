//! A guess at which sets of trips have enough drivers, from what the log shows of the uploads. It is for `--explain`.
//!
//! Cities, platforms and services are taken to follow Zipf's law in the charter's order, among those that the study allows: an analyst
//! who names some is taken to know that the pool is there. The levels of any other key are taken to be alike.
//! But trips with no pay or no distance are taken to be rare, and short ones make no driver count.

use super::StudyAudit;
use crate::audit::keys::{GridKey, Subject, union};
use crate::linear::Linear;
use crate::{Attribute, Expr, Filter, HELD_OUT_BITS, Op, Ranges, Scale};

/// Among how many pairs of a platform and a service a logbook's trips are taken to be spread.
const PAIRS_A_LOGBOOK: f64 = 2.0;

/// The logbooks whose drivers can count in a study.
#[derive(Clone, Copy, Debug)]
pub struct NewLogbooks {
    /// How many there are.
    pub count: u64,
    /// Their rows.
    pub rows: u64,
}

impl StudyAudit {
    /// For each combination of the grid's keys, about how many drivers count in it; and the same again for each amount. The keys
    /// that are `spared` are taken to thin nothing, as if the study did without them.
    pub(crate) fn likely_drivers(&self, new: NewLogbooks, spared: &[usize]) -> Vec<f64> {
        let (keys, units) = (self.grid.keys(), new.count as f64 * PAIRS_A_LOGBOOK);
        let shares = Vec::from_iter(keys.0.iter().enumerate().map(|(at, key)| match spared.contains(&at) {
            true => (false, vec![1.0; key.levels.len()]),
            false => self.shares(key),
        }));
        let held_out = 0.5_f64.powi(HELD_OUT_BITS as i32);
        let drivers = |combination| {
            let (mut drivers, mut trips) = (units, new.rows as f64 / units.max(1.0));
            for (at, (parts_drivers, shares)) in shares.iter().enumerate() {
                *if *parts_drivers { &mut drivers } else { &mut trips } *= shares[keys.level(combination, at)];
            }
            let has_one = |share: f64| 1.0 - (-trips * share).exp();
            drivers * has_one(held_out) * has_one(1.0 - held_out)
        };
        Vec::from_iter((0..keys.combinations()).map(drivers)).repeat(self.passes().count())
    }

    /// Whether a key parts the drivers, and not each driver's trips; and the share of each level.
    fn shares(&self, key: &GridKey) -> (bool, Vec<f64>) {
        use Attribute::{Platform, Service};
        let allowed = union(&key.levels);
        let zipf = |set: &Ranges| -> f64 {
            set.flips().chunks(2).flat_map(|ends| ends[0]..ends[1]).map(|rank| 1.0 / (rank + 1) as f64).sum()
        };
        match key.subject {
            Subject::Scale(Scale::City | Scale::Attribute(Platform | Service)) => {
                (true, key.levels.iter().map(|level| zipf(level) / zipf(&allowed)).collect())
            }
            _ => {
                let common = key.levels.iter().filter(|level| !is_rare(key, level)).count() as f64;
                (false, key.levels.iter().map(|level| if is_rare(key, level) { 0.0 } else { 1.0 / common }).collect())
            }
        }
    }

    /// The keys that have a rare level, and the others that have several.
    pub(crate) fn suspects(&self) -> (Vec<usize>, Vec<usize>) {
        let keys = &self.grid.keys().0;
        let several = (0..keys.len()).filter(|&at| keys[at].levels.len() > 1);
        several.partition(|&at| keys[at].levels.iter().any(|level| is_rare(&keys[at], level)))
    }

    /// How to do without a key. `logged` has all whose logarithm the study takes.
    pub(crate) fn advice(&self, key: usize, logged: &[Expr]) -> String {
        let (key, source) = (&self.grid.keys().0[key], self.source());
        let name = source.subject(&key.subject);
        let (rare, common): (Vec<_>, Vec<_>) = key.levels.iter().partition(|level| is_rare(key, level));
        if rare.is_empty() || common.is_empty() {
            let levels = key.levels.len();
            return format!(
                "the study tells trips apart by {name}, in {levels} levels, which leaves too few drivers in each. Leave that out, make \
                 it coarser, or choose some levels in the WHERE of every question."
            );
        }
        let [rare, common] = [rare, common].map(|levels| source.condition(&key.subject.among(&union(levels))));
        let cause = match &key.subject {
            Subject::Number(of) if logged.contains(of) => format!("log({name})"),
            _ => format!("a condition on {name}"),
        };
        format!(
            "{cause} sets apart the trips where {rare}, in which too few drivers are likely to count. Add `{common}` to the WHERE of \
             every question."
        )
    }
}

/// Whether hardly any driver counts by the trips of a level.
fn is_rare(key: &GridKey, level: &Ranges) -> bool {
    let least = match (&key.subject, Subject::of(&Filter::untrimmed())) {
        (own, (duration, long)) if *own == duration => long,
        (Subject::Number(of), _) if is_seldom_zero(of) => Ranges::from(Ranges::position(1)),
        _ => return false,
    };
    level.combine(&least, |a, b| a && b).flips().is_empty()
}

fn is_seldom_zero(of: &Expr) -> bool {
    use Attribute::{BasePay, Distance, HourlyPay};
    match of {
        Expr::Column(own, _) => [BasePay, Distance, HourlyPay].contains(own),
        Expr::Binary(Op::Divide, sides) => sides[1].as_integer().is_none() && is_seldom_zero(&sides[0]),
        _ => Linear::of(of).is_some_and(|sum| sum.constant == 0 && sum.weights.get(&BasePay).is_some_and(|it| *it > 0)),
    }
}
