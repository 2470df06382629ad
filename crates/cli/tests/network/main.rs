//! Ledgerline from the outside: the real command, and a real process for each node.

mod books;
mod cities;
mod council;
mod effects;
mod exclusions;
mod floods;
mod founding;
mod handoffs;
mod harness;
mod hostile;
mod jobs;
mod liars;
mod local;
mod log;
mod remains;
mod review;
mod saving;
mod scheduling;
mod splitting;
mod stock;
mod topping_up;
mod traitors;
mod trips;
mod verdicts;
mod volumes;
mod volunteering;
