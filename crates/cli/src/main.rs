//! The `ledgerline` command.

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: ledgerline_node::Allocator = ledgerline_node::Allocator;

fn main() -> ExitCode {
    ledgerline_cli::Cli::parse().run()
}
