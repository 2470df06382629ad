//! Which trips make their drivers count, in an edition that has small cities.

use ledgerline_query::SmallCities;

use crate::circuit::Circuit;
use crate::wire::{Source, Wire};

impl Circuit {
    /// Of the trips that are not old, 1 on those that count. It takes a gate if any city is small.
    pub fn counting(&mut self, SmallCities { cities, others_since }: &SmallCities) -> Wire {
        let (if_small, otherwise) = match others_since {
            Some(position) => (Wire::present(), Wire::of(Source::NewAfter(*position))),
            None => (Wire::ZERO, Wire::present()),
        };
        let is_small = self.in_cities(cities.clone());
        self.times(&(if_small - &otherwise), &is_small) + &otherwise
    }
}
