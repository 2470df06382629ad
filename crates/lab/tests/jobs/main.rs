//! Jobs on shares, through real workers, against the same questions answered in the clear.

mod amounts;
mod audited_fits;
mod audited_tables;
mod ceilings;
mod derived;
mod disclosure;
mod editions;
mod effects;
mod estimates;
mod figures;
mod gains;
mod general;
mod guesses;
mod links;
mod meaning;
mod nulls;
mod oracle;
mod overlaps;
mod packs;
mod products_of_totals;
mod queries;
mod ratios;
mod regressions;
mod revisions;
mod robust;
mod rounding;
mod secrecy;
mod shortcuts;
mod small_cities;
mod sparse;
mod statistics;
mod studies;
mod study_histories;
mod summaries;
mod tiers;
mod totals;

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::Schema;

/// Each driver's trips go up in two uploads, so drivers have several logbooks in a city, in different chunks.
fn pool(schema: &Schema, trips: &oracle::Trips, min_drivers: usize) -> Rehearsal {
    let mut pool = Rehearsal::new(schema);
    (pool.min_drivers, pool.chunk_rows, pool.forgetting) = (min_drivers, 301, 3);
    for half in trips.chunks(trips.len().div_ceil(2).max(1)) {
        for driver in std::collections::BTreeSet::from_iter(half.iter().map(|(driver, _)| driver)) {
            let own = Vec::from_iter(half.iter().filter(|row| row.0 == *driver).map(|row| row.1.clone()));
            pool.contribute(&driver.to_string(), &own).unwrap();
        }
    }
    pool
}

/// Twice as many products as fill an attempt with masks.
const TOO_MANY_PRODUCTS: usize = 1 << 21;
