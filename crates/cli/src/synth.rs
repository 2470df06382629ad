//! `ledgerline synth`

use std::path::PathBuf;

use clap::Args;
use ledgerline_client::files::FileError;
use ledgerline_trips::{Writer, synthesize};
use serde_json::json;

use crate::home::{anonymous, charter_path, trial_schema};
use crate::{Failure, Lists, Options};

#[derive(Args)]
pub struct Command {
    /// How many trips
    #[arg(long)]
    rows: u64,
    /// The same seed gives the same trips
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Parquet if it ends in .parquet, and otherwise CSV
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// With --network and neither list, the network's own are used.
    #[command(flatten)]
    lists: Lists,
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let schema = match (&options.network, &self.lists) {
            (Some(dir), Lists { cities: None, platforms: None, .. }) if charter_path(dir).exists() => {
                trial_schema(&options.home()?.client(&anonymous()), options.timeout).await
            }
            (_, lists) => lists.schema()?,
        };
        let mut writer = Writer::create(&self.out).map_err(FileError::at(&self.out)).map_err(Failure::bad_input)?;
        let mut drivers = 0;
        for driver in synthesize(&schema, self.rows, self.seed) {
            driver
                .trips
                .iter()
                .try_for_each(|trip| writer.write(&driver.id, trip))
                .map_err(FileError::at(&self.out))?;
            drivers += 1;
        }
        writer.finish().map_err(FileError::at(&self.out))?;
        options.output().record(&json!({"rows": self.rows, "drivers": drivers}));
        options.output().say(format!("Wrote {} trips of {drivers} drivers to {}.", self.rows, self.out.display()));
        Ok(())
    }
}
