//! A guess at which sets of trips have enough drivers, from what the log shows of the uploads. It is for `--explain`.
//!
//! Cities, platforms and services are taken to follow Zipf's law in the charter's order, and the levels of any other key to be alike.

use super::StudyAudit;
use crate::audit::keys::{GridKey, Subject};
use crate::{Attribute, HELD_OUT_BITS, Ranges, Scale};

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
    /// For each combination of the grid's keys, about how many drivers count in it; and the same again for each amount.
    pub fn likely_drivers(&self, new: NewLogbooks) -> Vec<f64> {
        let (keys, units) = (self.grid.keys(), new.count as f64 * PAIRS_A_LOGBOOK);
        let shares = Vec::from_iter(keys.0.iter().map(|key| self.shares(key)));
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
        let domain = key.subject.domain(self.source());
        let zipf = |set: &Ranges| -> f64 {
            set.flips().chunks(2).flat_map(|ends| ends[0]..ends[1]).map(|rank| 1.0 / (rank + 1) as f64).sum()
        };
        match key.subject {
            Subject::Scale(Scale::City | Scale::Attribute(Platform | Service)) => {
                (true, key.levels.iter().map(|level| zipf(level) / zipf(&domain)).collect())
            }
            _ => (false, vec![1.0 / key.levels.len() as f64; key.levels.len()]),
        }
    }
}
