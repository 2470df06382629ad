//! `ledgerline group`: what a member group does with its key.

mod small_cities;
mod upgrade;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use borsh::BorshDeserialize;
use clap::{Args, Subcommand};
use ledgerline_client::{Client, files};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_council::GroupKey;
use ledgerline_ledger::archive::Archiving;
use ledgerline_ledger::{
    Entry, JobId, Network, Outage, PartitionId, Rejection, Resolution, Resolved, Role, Signed, Snapshot, State,
    Statement, Target, Vouch,
};
use ledgerline_messages::wire;
use serde_json::json;

use crate::analysis::parse_job;
use crate::poster::Poster;
use crate::withdraw::waiting;
use crate::{Failure, Options, Output, key, review};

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
    /// Sign for a held job, once `ledgerline review JOB` has satisfied you. The last signature needed releases it
    Approve {
        #[arg(value_parser = parse_job)]
        job: JobId,
    },
    /// End a standing study that this group signed for. Its runs so far stay
    Stop {
        #[arg(value_parser = parse_job)]
        job: JobId,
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
    /// Sign for letting the next draw be made if so many nodes answer, likewise. First make sure that the rest are truly gone
    AcceptTurnout { nodes: u32, petition: PathBuf },
    /// Sign for believing the deeds of a term that a decree dropped, likewise. First hear the key from holders whom you know
    AcceptTerm {
        /// As their nodes log it
        term_key: GroupKey,
        petition: PathBuf,
    },
    /// Sign for letting each partition grow to so many rows, likewise. First see what `ledgerline plan` makes of that many trips
    RaiseBound { rows: u64, petition: PathBuf },
    /// Sign for keeping only so many of the latest rows indexed, over all partitions, likewise. Older ones are packed for good: read
    /// "Packs" in docs/design/derived.md first
    IndexedRows {
        /// A number, or `all` to pack no more
        #[arg(value_parser = rows_or_all)]
        rows: std::option::Option<u64>,
        petition: PathBuf,
    },
    /// Sign for archiving old rows from now on, or for other terms, likewise. It cannot be undone, and their privacy then rests on a
    /// cipher that nobody outside has reviewed: read docs/design/archive.md first
    Archive {
        /// Keep only so many of the latest rows indexed, over all partitions [default: two thirds of each partition's bound]
        #[arg(long, value_name = "ROWS")]
        indexed_rows: Option<u64>,
        /// How old rows must be. With less, a withdrawal that is slow to arrive may erase no key [default: 2h]
        #[arg(long, value_parser = crate::parse_duration)]
        archive_after: Option<std::time::Duration>,
        petition: PathBuf,
    },
    /// Sign for keeping a quarter of the drivers for samples, for good, likewise. Read docs/how-to/studies.md first
    Reserve { petition: PathBuf },
    /// Sign for switching the network to the next rules, likewise. It switches once enough nodes have their program
    Upgrade {
        /// Switch at this time instead, whoever is ready: in UTC, as 2027-03-01T04:00:00Z. A network of the first release needs one
        #[arg(long, value_name = "TIME")]
        at: Option<humantime::Timestamp>,
        /// If the log has stopped: a copy of any node's data/log/snapshot, with its blocks beside it. They say who the groups are. It needs a time too
        #[arg(long, value_name = "FILE")]
        snapshot: Option<PathBuf>,
        petition: PathBuf,
    },
    /// Sign for adding cities for good, in the charter's spare places, likewise
    AddCities {
        /// Their slugs, with commas between
        cities: String,
        petition: PathBuf,
    },
    /// Sign for a new list of small cities, likewise. Their rates are shown once a week, and count a week's drivers
    SmallCities {
        /// Their slugs, with commas between, or "" for none
        cities: String,
        petition: PathBuf,
        /// How long a week is
        #[arg(long, default_value = "7d", value_parser = crate::parse_duration)]
        week: Duration,
    },
    /// Sign for leaving uploads out of all later versions for good, likewise
    Exclude {
        #[command(flatten)]
        uploads: Uploads,
        /// With --lost, also those that up to 2t members claim to hold, if their rescue keeps failing
        // Off by default. It lets jobs go on when liars among the holders make every rescue fail; that gain was not
        // measured. It is off since it gives up, for good, batches that a rescue may yet bring back. Use it only once
        // rescues keep failing. See journal/bugs/L17-kept-back-petition.md.
        #[arg(long, requires = "lost")]
        unrescued: bool,
        petition: PathBuf,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Uploads {
    /// All of this driver's, which also revokes its enrolment
    #[arg(long, value_name = "PSEUDONYM")]
    driver: Option<PublicKey>,
    /// The batches of this partition that too few members hold to rescue
    #[arg(long, value_name = "PARTITION")]
    lost: Option<u32>,
    /// The retired batches of this partition whose objects have too few fragments left. Try `archive put` first
    #[arg(long, value_name = "PARTITION")]
    unreadable: Option<u32>,
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, own, output) = (options.home()?, key::read(&self.key)?, options.output());
        let poster = Poster::new(home.client(&own));
        let client = poster.client.clone();
        let counts = matches!(&self.act, Act::Exclude { uploads, .. } if uploads.unreadable.is_some());
        let patience = if counts { crate::unreadable::PATIENCE } else { PATIENCE };
        let act = async {
            match self.act {
                Act::VouchNode { node, out } => {
                    let vouch = Signed::new(home.network(), &own, Vouch { key: node, role: Role::Node });
                    files::create(&out, &wire::encode(&vouch)).map_err(Failure::bad_input)?;
                    Ok(format!("Send {} and the charter to the node's volunteer.", out.display()))
                }
                Act::VouchAnalyst { analyst } => {
                    poster.admit_analyst(&own, analyst).await.map(|()| "The analyst may now ask questions.".into())
                }
                Act::Approve { job } => review::approve(&poster, &own, job, output).await,
                Act::Stop { job } => review::stop(&poster, &own, job).await,
                Act::Reserve { petition } => sign(&poster, &own, Resolution::Reserve, &petition, output).await,
                Act::Revoke { subject } => revoke(&poster, &own, subject).await,
                Act::Admit { group, petition } => {
                    sign(&poster, &own, Resolution::Admit(group), &petition, output).await
                }
                Act::Expel { group, petition } => {
                    sign(&poster, &own, Resolution::Expel(group), &petition, output).await
                }
                Act::AcceptTurnout { nodes, petition } => accept_turnout(&poster, &own, nodes, &petition, output).await,
                Act::AcceptTerm { term_key, petition } => {
                    let era = client.ready().await.state.era();
                    sign(&poster, &own, Resolution::AcceptTerm { era, key: term_key.0 }, &petition, output).await
                }
                Act::RaiseBound { rows, petition } => {
                    let bound = client.ready().await.state.roster().groups().partition_rows(home.network());
                    if rows <= bound && !is_carried(&client, &Resolution::RaiseBound(rows), &petition) {
                        return Err(Failure::BadInput(format!("a partition may have {bound} rows already")));
                    }
                    sign(&poster, &own, Resolution::RaiseBound(rows), &petition, output).await
                }
                Act::IndexedRows { rows, petition } => {
                    let after = changes_before(&client, &petition).await?;
                    sign(&poster, &own, Resolution::IndexRows { after, rows }, &petition, output).await
                }
                Act::Archive { indexed_rows, archive_after, petition } => {
                    if !Archiving::suits(&home.network().charter().schema) {
                        return Err(Failure::Refused(Rejection::CannotArchive.to_string()));
                    }
                    let terms = Archiving::new(indexed_rows, archive_after);
                    let after = changes_before(&client, &petition).await?;
                    output.say(crate::charter::describe_archiving(terms));
                    sign(&poster, &own, Resolution::Archive { after, terms }, &petition, output).await
                }
                Act::Upgrade { at, snapshot, petition } => {
                    upgrade::sign(&home, &poster, &own, at, snapshot.as_deref(), &petition, output).await
                }
                Act::AddCities { cities, petition } => {
                    sign(&poster, &own, adding(&client, &cities, &petition).await?, &petition, output).await
                }
                Act::SmallCities { cities, petition, week } => {
                    let listing = small_cities::listing(&client, &cities, week, &petition).await?;
                    sign(&poster, &own, listing, &petition, output).await
                }
                Act::Exclude { uploads, unrescued, petition } => {
                    let target = uploads.target(&client, unrescued, &petition).await?;
                    let signed = exclude(&poster, &own, target, &petition, output).await?;
                    let current = client.replica().current();
                    let waits = uploads.driver.is_some_and(|it| current.state.exclusions().pending().contains(&it));
                    Ok(if waits { format!("{signed} {}", waiting(&current.state, home.network())) } else { signed })
                }
            }
        };
        let awaited = "the log did not take it; is the network running?";
        output.say(options.within_for_good(patience, awaited, &poster.unsecured, act).await??);
        home.remember(&client);
        Ok(())
    }
}

async fn revoke(poster: &Poster, own: &SigningKey, subject: PublicKey) -> Result<String, Failure> {
    let client = &poster.client;
    let resolved = Resolved::new(Resolution::Withdraw(subject)).signed_by(client.network(), own);
    poster.post(&Entry::Resolution(resolved)).await?;
    let current = client.replica().current();
    let roster = current.state.roster();
    let stays = roster.is_analyst(&subject) || (roster.node(&subject).is_some() && !roster.is_revoked(&subject));
    Ok(format!("This group's vouch is withdrawn.{}", if stays { " Another group's still stands." } else { "" }))
}

/// Such a petition is for one draw. Its signers may come again after that, to hear that no decree can undo it.
async fn accept_turnout(
    poster: &Poster,
    own: &SigningKey,
    nodes: u32,
    petition: &Path,
    output: Output,
) -> Result<String, Failure> {
    const DRAWN: &str = "draw has been made since this petition was begun";
    let (client, network) = (&poster.client, poster.client.network());
    let current = client.ready().await;
    let turnout = current.state.turnout(network);
    let is_spent = |it: &Resolved| matches!(it.resolution, Resolution::AcceptTurnout { after, nodes: its } if its == nodes && after < turnout.after);
    let Some(spent) = files::read(petition).ok().filter(is_spent) else {
        return sign(poster, own, Resolution::AcceptTurnout { after: turnout.after, nodes }, petition, output).await;
    };
    if !turnout.is_met() {
        return Err(Failure::Refused(format!("a {DRAWN}, and too few nodes answer again; begin another")));
    }
    poster.unsecured.store(true, Relaxed);
    if !client.secure(current.state.position()).await {
        return Err(Failure::Refused("a decree has restarted the log meanwhile; give the command again".into()));
    }
    let needed = current.state.roster().groups().majority(network);
    output.record(&json!({"signatures": spent.signatures.len(), "needed": needed}));
    Ok(format!("A {DRAWN}, so this changed nothing."))
}

/// The resolution that adds some cities. The first signer learns of a mistake, and not the last.
async fn adding(client: &Client, cities: &str, petition: &Path) -> Result<Resolution, Failure> {
    let cities = Vec::from_iter(cities.split(',').map(String::from));
    let schema = client.format(None).await.schema().clone();
    let resolution = Resolution::AddCities(cities.clone());
    if is_carried(client, &resolution, petition) {
        return Ok(resolution);
    } else if let Some(known) = cities.iter().find(|city| schema.city(city).is_ok()) {
        return Err(Failure::BadInput(format!("{known} is one of the cooperative's cities already")));
    }
    schema.with_cities(cities).map_err(Failure::bad_input)?;
    Ok(resolution)
}

fn rows_or_all(text: &str) -> Result<Option<u64>, std::num::ParseIntError> {
    (text != "all").then(|| text.parse()).transpose()
}

/// What a resolution that sets the indexed rows comes after. A petition is for one change, so that it cannot undo a later one.
async fn changes_before(client: &Client, petition: &Path) -> Result<u64, Failure> {
    let changes = client.ready().await.state.indexed_rows_changes();
    let Ok(begun @ (Resolution::IndexRows { after, .. } | Resolution::Archive { after, .. })) =
        files::read::<Resolved>(petition).map(|begun| begun.resolution)
    else {
        return Ok(changes);
    };
    let is_outdated = after != changes && !is_carried(client, &begun, petition);
    let outdated = "the indexed rows have been set since this petition was begun; begin another";
    if is_outdated { Err(Failure::Refused(outdated.into())) } else { Ok(after) }
}

/// Whether a petition has been carried out. Its signers may come again, to hear that no decree can undo it.
fn is_carried(client: &Client, resolution: &Resolution, petition: &Path) -> bool {
    files::read::<Resolved>(petition).is_ok_and(|it| it.resolution == *resolution && is_in_force(client, &it.into()))
}

fn is_in_force(client: &Client, entry: &Entry) -> bool {
    client.replica().rehearse(entry) == Err(Rejection::Repeated)
}

impl Uploads {
    /// Later signers sign for the batches that the first found lost, if they find them lost too.
    async fn target(&self, client: &Client, unrescued: bool, petition: &Path) -> Result<Target, Failure> {
        if let Some(id) = self.unreadable {
            return crate::unreadable::target(client, PartitionId(id), petition).await;
        }
        let Some(id) = self.lost.map(PartitionId) else {
            return Ok(Target::Driver(self.driver.expect("one is required")));
        };
        let current = client.catch_up().await;
        let partition = current.state.partition(id).map_err(Failure::bad_input)?;
        let needed = if unrescued { partition.committee.quorum() } else { partition.committee.t() + 1 };
        let now = Outage::in_state(&current.state, needed);
        let (outage, batches) = match files::read::<Resolved<Target>>(petition).map(|earlier| earlier.resolution) {
            Ok(Target::Lost { partition, outage, batches }) if partition == id => (outage, batches),
            _ => (now, current.state.lost_throughout(partition, now)),
        };
        if outage.needed > now.needed {
            return Err(Failure::BadInput(format!("{} is a petition with --unrescued", petition.display())));
        }
        // One that is dated ahead would count against members who are lost later.
        let reached = |it: &Arc<Snapshot>| {
            let now = Outage::in_state(&it.state, needed);
            (now.position >= outage.position && now.registration >= outage.registration).then(|| it.clone())
        };
        let current = client.replica().until(reached).await;
        let partition = current.state.partition(id).map_err(Failure::bad_input)?;
        let scarce = |outage| current.state.lost_throughout(partition, outage);
        if petition.exists() && partition.has_given_up(&batches) {
            if !scarce(Outage::in_state(&current.state, needed)).is_empty() {
                return Err(Failure::Refused(format!(
                    "this petition's batches were given up before, and partition {id} has lost others; begin another for those"
                )));
            }
        } else if batches.is_empty() || !batches.without(&scarce(outage)).is_empty() {
            let in_doubt = partition.in_doubt(current.state.roster());
            let advice = if !unrescued && current.state.salvaging(id).meets(&in_doubt) {
                ": some have only lost their records, and wait to be salvaged"
            } else if !unrescued && current.state.awaiting_heirs(partition).meets(&in_doubt) {
                ": committees that the decree dropped may still hold them. Start every node that can be started, and look for \
                 `accept-term` in their logs. Only if none has them, begin a petition with --unrescued"
            } else if petition.exists() {
                " since this petition was begun; begin another if they are now"
            } else {
                ""
            };
            return Err(Failure::Refused(format!(
                "the log does not show those batches of partition {id} to be lost{advice}"
            )));
        } else {
            let failing = client.failing_holders(partition, &batches, outage.needed as usize, |_| true);
            let failing = Vec::from_iter(failing.await.iter().map(PublicKey::to_string)).join(", ");
            if !failing.is_empty() {
                return Err(Failure::Refused(format!(
                    "these nodes may have those batches, on disks that give errors just now, or have only just gone silent. Have \
                     them mended, or if they are lost for good, replaced or revoked: {failing}"
                )));
            }
        }
        Ok(Target::Lost { partition: id, outage, batches })
    }
}

/// Adds a signature to a petition, and posts it if that makes a majority.
async fn sign<T: Statement + BorshDeserialize + Clone + PartialEq>(
    poster: &Poster,
    own: &SigningKey,
    resolution: T,
    path: &Path,
    output: Output,
) -> Result<String, Failure>
where
    Entry: From<Resolved<T>>,
{
    let current = poster.client.ready().await;
    let signed = add_signature(poster.client.network(), &current.state, own, resolution, path, output)?;
    carry_out(poster, &signed.resolved.clone().into(), &signed, output).await
}

/// The same for an exclusion, which may take the committee's word too.
async fn exclude(
    poster: &Poster,
    own: &SigningKey,
    target: Target,
    path: &Path,
    output: Output,
) -> Result<String, Failure> {
    let client = &poster.client;
    let signed = add_signature(client.network(), &client.ready().await.state, own, target, path, output)?;
    let mut entry = signed.resolved.clone().into();
    if signed.has_majority() && !is_in_force(client, &entry) {
        entry = crate::unreadable::entry(client, signed.resolved.clone()).await?;
    }
    carry_out(poster, &entry, &signed, output).await
}

/// A petition, just after a group has signed it.
struct Petition<T> {
    resolved: Resolved<T>,
    needed: usize,
    record: serde_json::Value,
}

impl<T> Petition<T> {
    fn has_majority(&self) -> bool {
        self.resolved.signatures.len() >= self.needed
    }

    fn progress(&self, with_majority: &str) -> String {
        let next = if self.has_majority() { with_majority } else { "Pass the file on." };
        format!("Signatures: {}, of the {} that are needed. {next}", self.resolved.signatures.len(), self.needed)
    }
}

fn add_signature<T: Statement + BorshDeserialize + Clone + PartialEq>(
    network: &Network,
    state: &State,
    own: &SigningKey,
    resolution: T,
    path: &Path,
    output: Output,
) -> Result<Petition<T>, Failure> {
    let earlier = path.exists().then(|| files::read::<Resolved<T>>(path)).transpose().map_err(Failure::bad_input)?;
    let (groups, network) = (state.roster().groups(), &network.in_era(state.era()));
    let mut resolved = earlier.unwrap_or_else(|| Resolved::new(resolution.clone())).signed_by(network, own);
    let members = groups.members(network);
    if resolved.resolution != resolution {
        return Err(Failure::BadInput(format!("{} is a petition for something else", path.display())));
    } else if !members.contains(&own.public()) {
        return Err(Failure::Refused("that key is not a member group's".into()));
    }
    // A decree voids some signatures, and one that is void would spoil the rest.
    let digest = resolution.digest(network);
    resolved.signatures.retain(|signer, _| members.contains(signer));
    let void = resolved.signatures.extract_if(.., |signer, signature| !signer.signed(&digest, signature));
    let void = Vec::from_iter(void.map(|(signer, _)| signer.to_string()));
    files::replace(path, &wire::encode(&resolved)).map_err(Failure::bad_input)?;
    let (signatures, needed) = (resolved.signatures.len(), groups.majority(network));
    let mut record = json!({"signatures": signatures, "needed": needed});
    if !void.is_empty() {
        output.say(format!("A decree has made the signatures of these groups void: {}.", void.join(", ")));
        record["void"] = void.into();
    }
    Ok(Petition { resolved, needed, record })
}

async fn carry_out<T>(
    poster: &Poster,
    entry: &Entry,
    petition: &Petition<T>,
    output: Output,
) -> Result<String, Failure> {
    let was_in_force = is_in_force(&poster.client, entry);
    if was_in_force || petition.has_majority() {
        poster.post(entry).await?;
    }
    output.record(&petition.record);
    if was_in_force {
        return Ok("It is carried out already, so this changed nothing.".into());
    }
    Ok(petition.progress("It is carried out."))
}
