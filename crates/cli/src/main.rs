//! The `ledgerline` command.

use clap::Parser;

fn main() {
    ledgerline_cli::exit(ledgerline_cli::Cli::parse().run())
}
