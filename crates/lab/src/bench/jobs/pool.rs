//! The contributed trips in the clear, each with the position of its receipt.

use std::collections::{HashMap, HashSet};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::Trip;
use ledgerline_trips::{Driver, Writer};

use super::network::{Network, Usage};

/// One driver's distinct trips, for each driver.
pub(super) type Version<'a> = Vec<&'a [Trip]>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Pool(Vec<(u64, Vec<Trip>)>);

impl Pool {
    /// Loads new drivers into the network.
    pub fn contribute(&mut self, network: &Network, drivers: Vec<Driver>) -> anyhow::Result<Usage> {
        let file = network.file(format!("{}.csv", drivers.first().map_or("nobody", |driver| &driver.id)));
        let mut writer = Writer::create(&file)?;
        for driver in &drivers {
            driver.trips.iter().try_for_each(|trip| writer.write(&driver.id, trip))?;
        }
        writer.finish()?;
        let (receipts, usage) = network.watch(|| network.run(["load".as_ref(), file.as_os_str()]))?;
        let receipts = receipts?;
        let positions: HashMap<_, _> =
            receipts.iter().map(|line| (line["driver_id"].as_str(), line["position"].as_u64())).collect();
        for Driver { id, trips } in drivers {
            let position =
                positions.get(&Some(&id)).copied().flatten().with_context(|| format!("{id} got no receipt"))?;
            self.add(position, trips);
        }
        Ok(usage)
    }

    /// Takes in one driver's trips.
    pub fn add(&mut self, position: u64, trips: Vec<Trip>) {
        self.0.push((position, HashSet::<Trip>::from_iter(trips).into_iter().collect()));
    }

    /// Takes in other drivers.
    pub fn absorb(&mut self, others: Self) {
        self.0.extend(others.0);
    }

    pub fn drivers(&self) -> u64 {
        self.0.len() as u64
    }

    /// What a version must hold.
    pub fn version(&self, version: u64) -> Version<'_> {
        self.0.iter().filter(|(position, _)| *position <= version).map(|(_, trips)| &trips[..]).collect()
    }
}
