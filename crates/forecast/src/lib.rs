//! What a network of a given shape risks, and what it costs each node. Nothing here does I/O.
//!
//! A [`Scenario`] gives a [`Forecast`]. The rules that it models are those of the ledger's draw, repairs and council, and
//! `docs/reference/sizing.md` lists what it assumes. Every probability is a sum of products of positive terms, so a tiny one is as
//! accurate as a large one.

mod archive;
mod capture;
mod cost;
mod loss;
mod odds;
mod repair_sessions;
mod scenario;
mod vacancies;

use serde::Serialize;

pub use crate::archive::Archive;
pub use crate::capture::Capture;
pub use crate::cost::Cost;
pub use crate::loss::{Loss, Quorum};
pub use crate::scenario::{Colluders, Scenario, ScenarioError};

/// What to expect of a scenario.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Forecast {
    /// How many committees sit at once.
    pub partitions: u32,
    /// The most seats of one committee that a member group gets.
    pub seats_a_group: u32,
    /// The risk that colluders get too many seats.
    pub capture: Capture,
    /// The risk that too few honest members are left.
    pub loss: Loss,
    /// How often work has to wait.
    pub quorum: Quorum,
    /// What a node needs.
    pub cost: Cost,
    /// What it needs besides, once rows are archived.
    pub archive: Option<Archive>,
}

impl Forecast {
    /// A node's disk in a handoff, with its fragments.
    pub fn disk_bytes(&self) -> f64 {
        self.cost.disk_bytes_in_a_handoff + self.archive.map_or(0.0, |archive| archive.disk_bytes)
    }

    /// All that the mean node sends, in Mbit/s, once rows are archived.
    pub fn mbit(&self) -> Option<f64> {
        self.archive.map(|it| self.cost.handoff_mbit + it.fragments_mbit + it.archiving_mbit + it.other_mbit)
    }

    /// The yearly chance of losing any trip, with a committee or with an object.
    pub fn yearly_loss(&self) -> f64 {
        self.loss.yearly + (1.0 - self.loss.yearly) * self.archive.map_or(0.0, |archive| archive.loss)
    }
}

impl Scenario {
    /// Works out the risks and the costs.
    pub fn forecast(&self) -> Result<Forecast, ScenarioError> {
        self.check()?;
        let cost = Cost::of(self);
        let conditions = vacancies::Condition::all(self, &cost);
        Ok(Forecast {
            partitions: self.partitions(),
            seats_a_group: self.committee.div_ceil(self.groups),
            capture: Capture::of(self),
            loss: Loss::of(self, &cost, &conditions),
            quorum: Quorum::of(self, &cost, &conditions),
            cost,
            archive: Archive::of(self, &cost),
        })
    }
}
