//! Whole networks in one thread and in virtual time, from a seed: real nodes and real clients, on simulated machines.
//!
//! A [`Scenario`] says what the network is, what its clients do and what goes wrong. Running it checks the promises against
//! the clients' record, and gives a [`Report`]. A process can run only one, and must be `ledgerline-lab`, which puts
//! [`system`] beneath the standard library. See `docs/contributing/simulator.md`.

mod ailment;
mod clients;
mod command;
pub(crate) mod committee;
mod council;
mod disk;
mod drawn;
mod failures;
mod heckler;
mod kernel;
mod links;
mod models;
mod nodes;
mod promises;
mod query;
mod report;
mod run;
mod sabotage;
mod scenario;
pub mod system;
mod tap;

pub use self::command::Options;
pub use self::report::{Phase, Report};
pub use self::scenario::Scenario;
