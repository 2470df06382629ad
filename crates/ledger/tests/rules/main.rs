//! The log's rules, each held by a test that plays entries into a state.

mod batches;
mod council;
mod derived;
mod exclusions;
mod fixture;
mod handoffs;
mod heirs;
mod holds;
mod jobs;
mod membership;
mod minorities;
mod obstruction;
mod postponing;
mod proposals;
mod records;
mod replay;
mod resolutions;
mod salvaging;
mod schedule;
mod snapshots;
mod splits;
mod trace;
mod upgrades;
mod vectors;
mod verdicts;
mod walk;
