//! The `ledgerline` command.

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    ledgerline_cli::Cli::parse().run()
}
