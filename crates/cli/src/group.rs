//! `ledgerline group`: what a member group does with its key.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand};
use ledgerline_client::{Client, files, wire};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{Entry, Rejection, Role, Signed, Vouch};

use crate::{Failure, Options, key};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Command {
    /// The member group's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(subcommand)]
    act: Act,
}

#[derive(Subcommand)]
enum Act {
    /// Vouch for a node. Its volunteer gives the file to `ledgerline node join`. This needs no running network
    VouchNode {
        /// The id that `ledgerline node init` printed
        node: PublicKey,
        /// The file to write
        out: PathBuf,
    },
    /// Let somebody ask questions
    VouchAnalyst {
        /// The key that `ledgerline charter adopt` printed
        analyst: PublicKey,
    },
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, group, output) = (options.home()?, key::read(&self.key)?, options.output());
        match self.act {
            Act::VouchNode { node, out } => {
                let vouch = Signed::new(home.network(), &group, Vouch { key: node, role: Role::Node });
                files::create(&out, &wire::encode(&vouch)).map_err(Failure::bad_input)?;
                output.say(format!("Send {} and the charter to the node's volunteer.", out.display()));
            }
            Act::VouchAnalyst { analyst } => {
                let client = home.client(&group);
                let admitted = admit_analyst(&client, &group, analyst);
                options.within(PATIENCE, "the log did not take it; is the network running?", admitted).await??;
                output.say("The analyst may now ask questions.");
            }
        }
        Ok(())
    }
}

pub async fn admit_analyst(client: &Client, group: &SigningKey, key: PublicKey) -> Result<(), Failure> {
    post(client, &Entry::Analyst(Signed::new(client.network(), group, Vouch { key, role: Role::Analyst }))).await
}

/// Puts an entry in the log, unless it is there already.
async fn post(client: &Client, entry: &Entry) -> Result<(), Failure> {
    client.ready().await;
    match client.submit(entry).await {
        Ok(_) | Err(Rejection::Repeated) => Ok(()),
        Err(rejection) => Err(Failure::Refused(rejection.to_string())),
    }
}
