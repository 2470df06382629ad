//! Made-up trips, for demonstrations, tests and benchmarks. The figures are invented, and say nothing about any real city
//! or platform.

mod dice;
mod market;
mod shift;

use ledgerline_query::{Schema, Trip};

use self::dice::Dice;
use self::market::Market;
pub use self::market::{cities, default_cities, default_platforms};
use self::shift::Career;

/// One driver's contribution.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Driver {
    /// Unique to the driver and the seed, so that files of different seeds can be loaded together.
    pub id: String,
    /// At least one, in order of time.
    pub trips: Vec<Trip>,
}

/// Drivers with exactly `rows` trips between them, all valid under `schema`. Cities and platforms are the more common
/// the earlier they are listed. A seed gives the same trips on every machine, and fewer rows are a prefix of more.
pub fn synthesize(schema: &Schema, rows: u64, seed: u64) -> impl Iterator<Item = Driver> + Send + use<> {
    let (market, mut dice, mut left) = (Market::new(schema), Dice::new(&seed), rows);
    (1u64..).map_while(move |number| {
        // Half of the drivers have 12 trips or fewer, one in a hundred has over 120, and the mean is 20.
        let count = (dice.around(12.1, 1.0).round() as u64).clamp(1, 2000).min(left);
        left -= count;
        let mut career = Career::new(&market, &mut dice);
        let trips = (0..count).map(|_| career.next_trip(&mut dice)).collect();
        (count > 0).then(|| Driver { id: format!("driver-{seed}-{number:06}"), trips })
    })
}
