//! Ledgerline from the outside: the real command, and a real process for each node.

mod harness;
mod local;
mod log;
mod verdicts;
