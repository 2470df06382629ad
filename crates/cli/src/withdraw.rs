//! `ledgerline withdraw`

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use ledgerline_client::saving::Withdrawn;
use ledgerline_ledger::{Network, State};
use serde_json::json;

use crate::load::own_loader;
use crate::{Failure, Loader, Options};

const PATIENCE: Duration = Duration::from_secs(300);
const AWAITED: &str = "the log or your committee could not be reached. It is safe to try again";

#[derive(Args)]
pub struct Command {
    /// Your key file, as the driver's page gives it, if it is not the one in the network's folder
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Act as this one of the drivers that `load` plays
    #[arg(long, value_name = "ID", conflicts_with = "key")]
    driver_id: Option<String>,
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, output) = (options.home()?, options.output());
        let loader = if self.driver_id.is_some() { Loader::for_many(&home)? } else { own_loader(&home, self.key)? };
        let driver_id = self.driver_id.unwrap_or_default();
        let withdrawn = options.within(PATIENCE, AWAITED, loader.withdraw(&driver_id)).await?;
        home.remember(loader.client());
        let Withdrawn { had_any, secured } = withdrawn.map_err(|error| Failure::Refused(error.to_string()))?;

        let pseudonym = loader.pseudonyms()(&driver_id);
        let (exclusions, position) = (secured.state.exclusions(), secured.state.position());
        let is_pending = exclusions.pending().contains(&pseudonym);
        let event = if had_any { "withdrawn" } else { "unchanged" };
        output.record(
            &json!({"event": event, "pseudonym": pseudonym.to_string(), "position": position.0, "pending": is_pending}),
        );
        output.say(if had_any { "All your trips are withdrawn." } else { "You have no trips left to withdraw." });
        if is_pending {
            output.say(waiting(&secured.state, home.network()));
        } else if had_any {
            output.say("No new version counts them. Their shares are erased at your committee's next handoff.");
        }
        if exclusions.is_revoked(&pseudonym) {
            output.say("This key can add no more trips.");
        }
        Ok(())
    }
}

/// Says what pending exclusions wait for.
pub(crate) fn waiting(state: &State, network: &Network) -> String {
    let more = (network.parameters().version_gap as usize).saturating_sub(state.crowd(network)).max(1);
    format!(
        "So that nobody's trips stand out by their absence, this takes effect once {more} more drivers have withdrawn or \
         been excluded, or within a month."
    )
}
