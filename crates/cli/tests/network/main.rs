//! Ledgerline from the outside: the real command, and a real process for each node.

mod books;
mod harness;
mod local;
mod log;
mod topping_up;
mod verdicts;
