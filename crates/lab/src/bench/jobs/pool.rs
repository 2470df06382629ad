//! The contributed trips in the clear, each with the position of its receipt.

use std::collections::{HashMap, HashSet};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::Trip;
use ledgerline_trips::{Driver, Writer};
use serde::Deserialize;
use serde_json::Value;

use super::network::{Network, Usage};

/// One driver's distinct trips, for each driver.
pub(super) type Version<'a> = Vec<&'a [Trip]>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Pool {
    uploads: Vec<Upload>,
    /// By the driver's id.
    withdrawals: HashMap<String, Withdrawal>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Upload {
    driver: String,
    position: u64,
    trips: Vec<Trip>,
}

/// What `withdraw` has printed.
#[derive(BorshSerialize, BorshDeserialize, Deserialize)]
pub(super) struct Withdrawal {
    pseudonym: String,
    /// It took effect there or earlier.
    position: u64,
}

impl Pool {
    /// Loads new drivers into the network.
    pub fn contribute(&mut self, network: &Network, drivers: Vec<Driver>) -> anyhow::Result<Usage> {
        let (receipts, usage) = load(network, &drivers)?;
        let positions: HashMap<_, _> =
            receipts.iter().map(|line| (line["driver_id"].as_str(), line["position"].as_u64())).collect();
        for driver in drivers {
            let position = positions.get(&Some(&driver.id)).copied().flatten();
            self.add(position.with_context(|| format!("{} got no receipt", driver.id))?, driver);
        }
        Ok(usage)
    }

    /// Loads a driver's trips again, which must change no answer.
    pub fn resend(&self, network: &Network, driver: &str) -> anyhow::Result<()> {
        let trips =
            self.uploads.iter().filter(|upload| upload.driver == driver).flat_map(|upload| upload.trips.clone());
        load(network, &[Driver { id: driver.into(), trips: trips.collect() }]).map(drop)
    }

    /// Takes in one driver's trips.
    pub fn add(&mut self, position: u64, Driver { id, trips }: Driver) {
        self.uploads.push(Upload {
            driver: id,
            position,
            trips: HashSet::<Trip>::from_iter(trips).into_iter().collect(),
        });
    }

    /// Takes in other drivers.
    pub fn absorb(&mut self, others: Self) {
        self.uploads.extend(others.uploads);
        self.withdrawals.extend(others.withdrawals);
    }

    pub fn drivers(&self) -> u64 {
        self.uploads.len() as u64
    }

    /// The ids of those who have not withdrawn.
    pub fn remaining(&self) -> impl Iterator<Item = &str> {
        self.uploads.iter().map(|upload| &upload.driver[..]).filter(|&id| !self.withdrawals.contains_key(id))
    }

    /// Has a driver withdraw from a network with no version gap. The result is for [absorbing](Self::absorb).
    pub fn withdraw(network: &Network, driver: &str) -> anyhow::Result<Self> {
        let printed = network.run(["withdraw", "--driver-id", driver])?.pop().unwrap_or_default();
        let withdrawal = serde_json::from_value(printed).context("a withdrawal has no position")?;
        Ok(Self { uploads: Vec::new(), withdrawals: [(driver.into(), withdrawal)].into() })
    }

    /// What the version of a `done` event must hold. A withdrawal that was under way then counts if the event says so.
    pub fn version(&self, done: &Value) -> anyhow::Result<Version<'_>> {
        let version = done["version"].as_u64().context("a job has no version")?;
        let is_listed = |it: &Withdrawal| {
            done["excluded"].as_array().into_iter().flatten().any(|listed| listed["pseudonym"] == it.pseudonym)
        };
        let counts = |upload: &&Upload| {
            let withdrawal = self.withdrawals.get(&upload.driver);
            upload.position <= version && !withdrawal.is_some_and(|it| it.position <= version || is_listed(it))
        };
        Ok(self.uploads.iter().filter(counts).map(|upload| &upload.trips[..]).collect())
    }
}

/// Returns the lines that `load` prints.
fn load(network: &Network, drivers: &[Driver]) -> anyhow::Result<(Vec<Value>, Usage)> {
    let file = network.file(format!("{}.csv", drivers.first().map_or("nobody", |driver| &driver.id)));
    let mut writer = Writer::create(&file)?;
    for driver in drivers {
        driver.trips.iter().try_for_each(|trip| writer.write(&driver.id, trip))?;
    }
    writer.finish()?;
    let (lines, usage) = network.watch(|| network.run(["load".as_ref(), file.as_os_str()]))?;
    Ok((lines?, usage))
}
