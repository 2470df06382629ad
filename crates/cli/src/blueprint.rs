//! The founders' choices, as `local up`, `trial write` and `charter draft` take them.

use std::time::Duration;

use clap::Parser;
use ledgerline_ledger::archive::Archiving;
use ledgerline_ledger::{Options, Parameters};

use crate::Lists;

const USUAL_EDITION: Duration = Duration::from_secs(3600);
/// What committees of the default size can repair soon enough to be safe, by the forecast.
pub(crate) const PARTITION_ROWS: u64 = 2_800_000;
const TRIAL_COMMITTEE: u32 = 13;
/// Whether a new network archives though no option asks for that, if its layout can.
// Off. An archive lets a network take uploads for ever, where 50,000 an hour otherwise fill 800 nodes in about a week. It is off
// since it destroys the original shares, and is not yet fit for that: it has not been shown to keep up with that intake, no long
// check with it has kept its bound on progress, and the known issues list ways in which it loses trips. Nobody outside has reviewed
// its cipher either. Turn it on once those losses are closed, such a check passes, and `bench home --measure archive` gives three
// times the intake for a committee of 22. See journal/archive-off-by-default.md.
const ARCHIVES_BY_DEFAULT: bool = false;

/// What a network is to be.
#[derive(Parser, Clone, Debug)]
pub struct Blueprint {
    /// How many nodes. The first committees are drawn when so many have joined
    #[arg(long)]
    pub nodes: u32,
    /// The seats of a committee, which is 3t+1 to withstand t liars [default: 13 for a trial, and for `charter draft` the
    /// fewest that `ledgerline plan` finds safe]
    #[arg(long)]
    pub committee: Option<u32>,
    /// The rows beyond which a partition takes no uploads, until the groups raise this. A trip is a row, and so is padding
    #[arg(long, default_value_t = PARTITION_ROWS)]
    pub partition_rows: u64,
    /// Archive old rows, and keep only so many of the latest indexed over all partitions. Their privacy then rests on a cipher that
    /// nobody outside has reviewed [default, where rows are archived: two thirds of each partition's bound]
    #[arg(long, value_name = "ROWS")]
    pub indexed_rows: Option<u64>,
    /// Archive old rows, once they are so old. With less, a withdrawal that is slow to arrive may erase no key [default: 2h]
    #[arg(long, value_parser = crate::parse_duration)]
    pub archive_after: Option<Duration>,
    /// How many of the nodes order the log [default: a sixth, from 13 to 31, and at least a committee]
    #[arg(long)]
    pub council: Option<u32>,
    /// How long an epoch lasts
    #[arg(long, default_value = "4h", value_parser = crate::parse_duration)]
    pub epoch: Duration,
    /// How long a node may be away before it counts as absent [default: a third of an epoch, from 2s to 20s]
    #[arg(long, value_parser = crate::parse_duration)]
    pub grace: Option<Duration>,
    /// Its cities and platforms.
    #[command(flatten)]
    pub lists: Lists,
    /// How many distinct drivers must feed a published cell
    #[arg(long, default_value_t = 10)]
    pub min_drivers: u32,
    /// How many distinct drivers must contribute between two versions; 0 lets a job run however little has changed
    // Running without a gap is off by default, since two answers can then differ by one driver's upload. It spares jobs
    // the wait for new drivers; that gain was not measured. Use 0 only with made-up trips. See
    // journal/bugs/D1-editions.md.
    #[arg(long, default_value_t = 10)]
    pub version_gap: u32,
    /// The least time between two editions for standard questions; a pool with few uploads an hour needs a longer one
    /// [default: 1h, and 1s for `local up`]
    #[arg(long, value_parser = crate::parse_duration)]
    pub edition: Option<Duration>,
    /// How many member groups must approve a question that is not standard; 0 lets any question run unreviewed
    // Running without review is off by default, since an analyst can then read a trip. It spares jobs the wait for the
    // groups; that gain was not measured. Use 0 only with made-up trips. See journal/bugs/D1-editions.md.
    #[arg(long, default_value_t = 2)]
    pub reviewers: u32,
    /// Keep a quarter of the drivers for samples, for good, so that studies of the past need no newcomers. Other approved jobs and
    /// the sums test then need a third more drivers, so it suits a pool of thousands [default: true for `charter draft`, and false
    /// for a trial]
    // Off for a trial. With it the past can be studied about a hundred times a year, and not once. A trial has too few drivers for a
    // sample, and would only pay for it. Turn it on to try samples. See journal/samples.md.
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    pub reserve: Option<bool>,
    /// How many of the nodes serve browsers
    // None by default. Gateways let the pages reach a local network, a gain that was not measured. Each opens another
    // port, which the commands do not need. Ask for some to try the pages. See journal/what-a-browser-believes.md.
    #[arg(long, default_value_t = 0)]
    pub gateways: usize,
}

impl Blueprint {
    /// So many nodes, and otherwise the defaults.
    pub fn of(nodes: u32) -> Self {
        Self::parse_from(["up", "--nodes", &nodes.to_string()])
    }

    pub(crate) fn committee_size(&self) -> u32 {
        self.committee.unwrap_or(TRIAL_COMMITTEE)
    }

    /// Every member costs CPU even when idle, and those beyond a 3f+1 let no more of them fail.
    pub(crate) fn council_size(&self) -> u32 {
        let wanted = (self.nodes / 6).clamp(13, 31).max(self.committee_size()).min(self.nodes);
        self.council.unwrap_or(wanted - (wanted - 1) % 3)
    }

    fn archiving(&self) -> Option<Archiving> {
        let can_archive = || self.lists.schema().is_ok_and(|schema| Archiving::suits(&schema));
        let is_wanted = self.indexed_rows.is_some() || self.archive_after.is_some();
        (is_wanted || ARCHIVES_BY_DEFAULT && can_archive())
            .then(|| Archiving::new(self.indexed_rows, self.archive_after))
    }

    pub(crate) fn parameters(&self) -> Parameters {
        let usual_grace = (self.epoch / 3).clamp(Duration::from_secs(2), Duration::from_secs(20));
        Parameters {
            committee_size: self.committee_size(),
            epoch_ms: self.epoch.as_millis().try_into().unwrap_or(u64::MAX),
            grace_ms: self.grace.unwrap_or(usual_grace).as_millis().try_into().unwrap_or(u64::MAX),
            min_drivers: self.min_drivers,
            version_gap: self.version_gap,
            edition_ms: self.edition.unwrap_or(USUAL_EDITION).as_millis().try_into().unwrap_or(u64::MAX),
            reviewers: self.reviewers,
            founding_nodes: self.nodes,
            partition_rows: self.partition_rows,
            options: Options { archiving: self.archiving(), reserves: self.reserve.unwrap_or(false) },
        }
    }
}
