//! The `ledgerline` command.

use std::alloc::System;

use clap::Parser;
use ledgerline_node::Wiping;

#[global_allocator]
static HEAP: Wiping<System> = Wiping(System);

fn main() {
    ledgerline_cli::exit(ledgerline_cli::Cli::parse().run())
}
