//! `ledgerline group`: what a member group does with its key.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::{Args, Subcommand};
use ledgerline_client::{Client, files, wire};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{Entry, Rejection, Resolution, Resolved, Role, Signed, Vouch};

use serde_json::json;

use crate::{Failure, Options, Output, key};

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
    /// Withdraw this group's vouch for good. A node then hands over its shares; an analyst's jobs end
    Revoke {
        /// The node's id, or the analyst's key
        subject: PublicKey,
    },
    /// Sign for admitting a new member group. The signature that makes a majority carries it out
    Admit {
        /// The new group's public key
        group: PublicKey,
        /// The file of signatures to begin or add to, and then pass on
        petition: PathBuf,
    },
    /// Sign for expelling a member group for good, with its nodes and analysts, likewise
    Expel { group: PublicKey, petition: PathBuf },
    /// Sign for adding cities for good, in the charter's spare places, likewise
    AddCities {
        /// Their slugs, with commas between
        cities: String,
        petition: PathBuf,
    },
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, own, output) = (options.home()?, key::read(&self.key)?, options.output());
        let client = home.client(&own);
        let act = async {
            match self.act {
                Act::VouchNode { node, out } => {
                    let vouch = Signed::new(home.network(), &own, Vouch { key: node, role: Role::Node });
                    files::create(&out, &wire::encode(&vouch)).map_err(Failure::bad_input)?;
                    Ok(format!("Send {} and the charter to the node's volunteer.", out.display()))
                }
                Act::VouchAnalyst { analyst } => {
                    admit_analyst(&client, &own, analyst).await.map(|()| "The analyst may now ask questions.".into())
                }
                Act::Revoke { subject } => revoke(&client, &own, subject).await,
                Act::Admit { group, petition } => {
                    sign(&client, &own, Resolution::Admit(group), &petition, output).await
                }
                Act::Expel { group, petition } => {
                    sign(&client, &own, Resolution::Expel(group), &petition, output).await
                }
                Act::AddCities { cities, petition } => {
                    sign(&client, &own, adding(&client, &cities).await?, &petition, output).await
                }
            }
        };
        output.say(options.within(PATIENCE, "the log did not take it; is the network running?", act).await??);
        home.remember(&client);
        Ok(())
    }
}

async fn revoke(client: &Client, own: &SigningKey, subject: PublicKey) -> Result<String, Failure> {
    let resolved = Resolved::new(Resolution::Withdraw(subject)).signed_by(client.network(), own);
    post(client, &Entry::Resolution(resolved)).await?;
    let current = client.replica().current();
    let roster = current.state.roster();
    let stays = roster.is_analyst(&subject) || (roster.node(&subject).is_some() && !roster.is_revoked(&subject));
    Ok(format!("This group's vouch is withdrawn.{}", if stays { " Another group's still stands." } else { "" }))
}

/// The resolution that adds some cities. The first signer learns of a mistake, and not the last.
async fn adding(client: &Client, cities: &str) -> Result<Resolution, Failure> {
    let cities = Vec::from_iter(cities.split(',').map(String::from));
    let schema = client.format(None).await.schema().clone();
    if let Some(known) = cities.iter().find(|city| schema.city(city).is_ok()) {
        return Err(Failure::BadInput(format!("{known} is one of the cooperative's cities already")));
    }
    schema.with_cities(cities.clone()).map_err(Failure::bad_input)?;
    Ok(Resolution::AddCities(cities))
}

/// Adds a signature to a petition, and posts it if that makes a majority.
async fn sign(
    client: &Client,
    own: &SigningKey,
    resolution: Resolution,
    path: &Path,
    output: Output,
) -> Result<String, Failure> {
    let earlier = path.exists().then(|| files::read::<Resolved>(path)).transpose().map_err(Failure::bad_input)?;
    let mut resolved = earlier.unwrap_or_else(|| Resolved::new(resolution.clone())).signed_by(client.network(), own);
    let current = client.ready().await;
    let (groups, network) = (current.state.roster().groups(), client.network());
    let members = groups.members(network);
    if resolved.resolution != resolution {
        return Err(Failure::BadInput(format!("{} is a petition for something else", path.display())));
    } else if !members.contains(&own.public()) {
        return Err(Failure::Refused("that key is not a member group's".into()));
    }
    resolved.signatures.retain(|signer, _| members.contains(signer));
    files::replace(path, &wire::encode(&resolved)).map_err(Failure::bad_input)?;
    let (signatures, needed) = (resolved.signatures.len(), groups.majority(network));
    if signatures >= needed {
        post(client, &Entry::Resolution(resolved)).await?;
    }
    output.record(&json!({"signatures": signatures, "needed": needed}));
    let next = if signatures >= needed { "It is carried out." } else { "Pass the file on." };
    Ok(format!("Signatures: {signatures}, of the {needed} that are needed. {next}"))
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
