//! `ledgerline demo`

use std::path::{Path, PathBuf};

use clap::Args;
use ledgerline_query::{Question, StandardErrors};
use ledgerline_trips::{Run, synthesize};
use tokio::signal::unix::{SignalKind, signal};

use crate::analysis::Asking;
use crate::local;
use crate::{Blueprint, Loaded, Loader, Options, Progress, web};

const MEDIANS: &str =
    "SELECT city, median(hourly_pay) AS cents_an_hour FROM trips GROUP BY city ORDER BY cents_an_hour DESC";
const PAY_RATES: &str = "base_pay_cents ~ distance_m + duration_s + surge_pct + factor(platform)";

#[derive(Args)]
pub struct Command {
    /// Stop once the questions are answered
    // Off by default, so that the network stays up to be tried. Use it in a script, which then needs no interrupt.
    // Nothing was measured, and no journal entry covers it.
    #[arg(long)]
    exit: bool,
    /// How many trips to make up
    #[arg(long, default_value_t = 30_000)]
    rows: u64,
    /// How many nodes; every 15 make a committee
    #[arg(long, default_value_t = 15)]
    nodes: u32,
    /// The built web pages, which are served if they are there
    #[arg(long, value_name = "DIR", default_value = "web/dist")]
    pages: PathBuf,
}

impl Command {
    /// However it ends, short of SIGKILL, the nodes are stopped and their folder is deleted.
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (folder, output) = (tempfile::Builder::new().prefix("ledgerline-demo-").tempdir()?, options.output());
        let [mut interrupt, mut terminate, mut hang_up] =
            [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?, signal(SignalKind::hangup())?];
        let shown = tokio::select! {
            shown = self.show(options, folder.path()) => shown,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            _ = hang_up.recv() => Ok(()),
        };
        output.say(format!("\nStopped {} nodes.", local::stop(&local::folders(folder.path())?).await));
        shown
    }

    async fn show(&self, options: &Options, folder: &Path) -> anyhow::Result<()> {
        let output = options.output();
        // With no gap between versions, a visitor's own trips count in the very next answer.
        let plan = Blueprint { gateways: 2, version_gap: 0, ..Blueprint::of(self.nodes) };
        let home = local::up(&std::env::current_exe()?, folder, &plan, output).await?;

        output.say("\nMade-up drivers now split their trips into shares, so that no node can read any of them.");
        let (progress, mut drivers, mut failure) = (Progress::new(output, self.rows, "trips"), 0, None);
        let runs = synthesize(&home.network().charter().schema, self.rows, 1).scan(0, |row, driver| {
            let rows = driver.trips.len() as u64;
            Some(Run {
                driver_id: driver.id,
                first_row: std::mem::replace(row, *row + rows),
                rows,
                trips: Ok(driver.trips),
                origin: Default::default(),
            })
        });
        let count = |loaded: Loaded| {
            progress.advance(loaded.rows);
            drivers += 1;
            failure = failure.take().or(loaded.outcome.err());
        };
        Loader::for_many(&home)?.load(runs, count).await;
        drop(progress);
        failure.map_or(Ok(()), Err)?;
        output.say(format!("{} trips of {drivers} drivers are saved.", self.rows));

        output.say(format!("\nWhat does an hour pay in each city?\n  {MEDIANS}"));
        Asking::default().ask(options, &home, Question::Sql(MEDIANS.into())).await?;
        output.say(format!("\nWhat is a metre or a second of a trip worth?\n  {PAY_RATES}"));
        let regression =
            Question::Regression { formula: PAY_RATES.into(), filter: None, errors: StandardErrors::Classical };
        Asking::default().ask(options, &home, regression).await?;

        if !self.exit {
            let command = format!("{} --network {}", std::env::current_exe()?.display(), folder.display());
            output.say("\nThe network runs until Ctrl-C. In another terminal, try:");
            output.say(format!(
                "  {command} query \"SELECT platform, count(*), avg(base_pay_cents) FROM trips GROUP BY platform\""
            ));
            output.say(format!("  {command} status"));
            web::show(&home, &self.pages, options).await?;
        }
        Ok(())
    }
}
