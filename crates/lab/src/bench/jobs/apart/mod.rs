//! `ledgerline-lab bench apart`: the same jobs, on a network that is spread over machines and too large for one process.
//!
//! Each part runs where it is started, as any client does, and prints a record. None starts or stops a node. Afterwards
//! `report` makes the trips again from their seeds, and checks every answer against the receipts in those records.

mod analyst;
mod drivers;
mod findings;
mod record;
mod watch;

use std::path::PathBuf;

use ledgerline_cli::Home;

pub use self::findings::Findings;

/// A part of the benchmark.
#[derive(clap::Subcommand)]
pub enum Part {
    /// Print the 512 cities, for `ledgerline trial write --cities`
    Cities,
    /// Contribute as new drivers, flat out or at a rate. SIGTERM stops it once all that it began is acknowledged
    Drivers(drivers::Options),
    /// Ask for jobs, one after another or all at once
    Ask(analyst::Options),
    /// Record the state of the log, or what this machine's nodes use, until it is killed
    Watch(watch::Options),
    /// Check every answer in the records, and sum them up by phase
    Report {
        /// A folder with the network's charter
        network: PathBuf,
        /// All that the other parts printed
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

impl Part {
    /// Plays the part. Only `report` has findings.
    pub fn run(self) -> anyhow::Result<Option<Findings>> {
        let runtime = ledgerline_cli::lasting_runtime(&mut tokio::runtime::Builder::new_multi_thread())?;
        match self {
            Self::Cities => println!("{}", ledgerline_trips::cities(ledgerline_query::MAX_CITIES).join("\n")),
            Self::Drivers(options) => runtime.block_on(options.run())?,
            Self::Ask(options) => options.run()?,
            Self::Watch(options) => runtime.block_on(options.run())?,
            Self::Report { network, records } => {
                return Findings::of(&Home::open(&network)?.network().charter().schema, &records).map(Some);
            }
        }
        Ok(None)
    }
}
