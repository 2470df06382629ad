//! The lists from which a schema is made.

use std::io;
use std::path::{Path, PathBuf};

use clap::Args;
use ledgerline_client::files;
use ledgerline_query::{Layout, Schema};
use ledgerline_trips::{default_cities, default_platforms};

use crate::Failure;

/// Where to read cities and platforms from, in place of the built-in ones.
#[derive(Args, Clone, Debug, Default)]
pub struct Lists {
    /// A file of up to 512 cities, a slug a line
    #[arg(long, value_name = "FILE")]
    pub cities: Option<PathBuf>,
    /// Places to keep for cities that member groups add later. With the cities, up to 512
    // None by default. Spare places let the groups add cities without founding anew. Each costs a member one element a
    // logbook, which was counted and not timed, so only a network that asks has any. Ask at founding if the cooperative
    // may grow, since there is no later chance. See journal/adding-cities.md.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub spare_cities: usize,
    /// A file of up to 16 platforms, a slug a line
    #[arg(long, value_name = "FILE")]
    pub platforms: Option<PathBuf>,
    /// Up to three costs of driving, in cents a kilometre, that a standard question may take from pay [default: 42]
    #[arg(long, value_name = "CENTS", value_delimiter = ',')]
    pub costs: Vec<u32>,
    /// Store a trip in a quarter less room, at the price of slower quantiles and filters
    // Off by default. It saves 44 elements a trip, and 400,000 trips loaded in 48 s against 57-58 s. It is off since
    // researchers nearly always filter: a median without short trips took 5.4 s against 2.5-2.8 s. Found a network with
    // it if volunteers' disks matter more than that wait. See journal/layout.md.
    #[arg(long)]
    pub compact: bool,
}

impl Lists {
    /// Reads the lists.
    pub fn schema(&self) -> Result<Schema, Failure> {
        let cities = self.cities.as_deref().map_or_else(|| Ok(default_cities()), read)?;
        let platforms = self.platforms.as_deref().map_or_else(|| Ok(default_platforms()), read)?;
        let layout = if self.compact { Layout::compact } else { Layout::standard }(platforms.len());
        Schema::with_layout(cities, platforms, layout)
            .and_then(|schema| schema.with_spare(self.spare_cities))
            .and_then(|schema| if self.costs.is_empty() { Ok(schema) } else { schema.with_costs(self.costs.clone()) })
            .map_err(Failure::bad_input)
    }
}

fn read(file: &Path) -> Result<Vec<String>, Failure> {
    let text = files::read_as(file, |bytes| io::read_to_string(&bytes[..])).map_err(Failure::bad_input)?;
    Ok(text.lines().map(str::trim).filter(|line| !line.is_empty()).map(String::from).collect())
}
