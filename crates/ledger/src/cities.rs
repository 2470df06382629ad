//! The cities that member groups have added to the charter's.
//!
//! Each takes the next of the charter's spare places in a logbook's header, so nothing that is stored changes. A version has
//! the cities that the log had at its position, and no batch before that position has a logbook in any other.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::{Schema, SchemaError};

use crate::{Network, Position, Rejection};

/// The added cities, in the order of their places, each with the position that added it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cities(Vec<(Position, String)>);

impl Cities {
    /// Those that had been added at a position.
    pub fn added(&self, at: Position) -> impl Iterator<Item = String> {
        self.0.iter().take_while(move |(added, _)| *added <= at).map(|(_, name)| name.clone())
    }

    /// How many cities there were at a position, the charter's among them.
    pub fn count(&self, network: &Network, at: Position) -> usize {
        network.charter().schema.cities().len() + self.0.partition_point(|(added, _)| *added <= at)
    }

    /// What a trip was at a position.
    pub fn schema(&self, network: &Network, at: Position) -> Schema {
        network.charter().schema.clone().with_cities(self.added(at)).expect("each was checked when it was added")
    }

    /// Whether there were all of some cities at a position.
    pub(crate) fn has_all(&self, network: &Network, at: Position, names: &[String]) -> bool {
        let schema = self.schema(network, at);
        names.iter().all(|name| schema.city(name).is_ok())
    }

    /// Adds all of some cities, or none.
    pub(crate) fn add(&mut self, network: &Network, at: Position, names: &[String]) -> Result<(), Rejection> {
        self.schema(network, at).with_cities(names.iter().cloned()).map_err(|why| match why {
            SchemaError::NoPlace { .. } => Rejection::NoPlace,
            _ => Rejection::Malformed,
        })?;
        self.0.extend(names.iter().map(|name| (at, name.clone())));
        Ok(())
    }
}
