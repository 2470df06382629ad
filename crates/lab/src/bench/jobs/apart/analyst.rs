//! A researcher, who runs the `ledgerline` command and waits for it.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use ledgerline_cli::Home;
use ledgerline_query::Schema;
use ledgerline_sharing::{Prg, Seed};
use serde_json::json;

use super::record::{Job, Line, now};
use crate::bench::jobs::crowd::gap;
use crate::bench::jobs::network::{beside_this_program, run};
use crate::bench::jobs::questions::{Asked, Kind};

#[derive(clap::Args)]
pub struct Options {
    /// A folder with the network's charter and an analyst's key
    network: PathBuf,
    /// What the report calls this
    #[arg(long, default_value = "steady")]
    phase: String,
    /// The kinds of job, which take turns [default: the usual six]
    #[arg(long, value_enum, value_delimiter = ',')]
    only: Vec<Kind>,
    /// How many jobs in all
    #[arg(long)]
    jobs: usize,
    /// Ask for them all at once
    // Off by default, since the times then include the queue. Use it to judge the order in which jobs run. It showed
    // the worst wait of a regression fall from 82 s to 4 s, on a busy machine and with faster arithmetic too. See
    // journal/scheduling.md.
    #[arg(long)]
    burst: bool,
    /// Otherwise, the mean of the seconds between one job's answer and the next job, which are drawn at random
    #[arg(long, default_value_t = 3.0)]
    pause: f64,
    /// When to give up on a job
    #[arg(long, default_value = "30m")]
    timeout: String,
}

impl Options {
    pub(super) fn run(&self) -> anyhow::Result<()> {
        let (home, program) = (Home::open(&self.network)?, beside_this_program()?);
        let ask = |kind| {
            let (coins, at, began) = (Prg::new(&Seed::fresh()).below(1 << 53), now(), Instant::now());
            let mut arguments = question(&home.network().charter().schema, kind, coins).arguments;
            arguments.extend(["--timeout".into(), self.timeout.clone()]);
            let last = match run(&program, &self.network, arguments) {
                Ok(mut lines) => lines.pop().unwrap_or_default(),
                Err(error) => json!({"error": format!("{error:#}")}),
            };
            let seconds = began.elapsed().as_secs_f64();
            eprintln!("{kind}: {seconds:.2} s {}", last["error"].as_str().unwrap_or_default());
            Line::Job(Job { phase: self.phase.clone(), kind, coins, at, seconds, last }).print();
        };
        let kinds = if self.only.is_empty() { &Kind::USUAL[..] } else { &self.only };
        std::thread::scope(|scope| {
            for &kind in kinds.iter().cycle().take(self.jobs) {
                if self.burst {
                    scope.spawn(move || ask(kind));
                } else {
                    ask(kind);
                    std::thread::sleep(gap(Duration::from_secs_f64(self.pause), &mut Prg::new(&Seed::fresh())));
                }
            }
        });
        Ok(())
    }
}

pub(super) fn question(schema: &Schema, kind: Kind, coins: u64) -> Asked {
    kind.ask(schema, &mut Prg::new(&Seed([0; 32]).derive(&coins)))
}
