//! `ledgerline node`

mod doctor;

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Subcommand;
use ledgerline_client::{Client, files, when_to_switch};
use ledgerline_ledger::{Entry, Role, Rules, Signed, Vouch};
use ledgerline_node::{Address, Config, Folder, previous_program, serving_program};
use serde_json::json;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::charter::{self, Card};
use crate::home::anonymous;
use crate::status::runs_another_release;
use crate::{Failure, Options, Output, recover};

/// A node computes and waits for its disk on other threads, which come and go.
pub const LINK_THREADS: usize = 2;

const FOUNDERS: &str = "not all of the new council's members have taken part; each must run this again";

#[derive(Subcommand)]
pub enum Command {
    /// Make a node's key and its config.toml in a new folder, and print what others need to know of it. An
    /// identity.key that is there already is kept
    Init {
        folder: PathBuf,
        /// Where other machines reach it, as IP:PORT or HOST:PORT. It uses the next two ports as well, for the council
        #[arg(long)]
        address: Address,
        /// Where it listens [default: that port, on every interface]
        #[arg(long)]
        listen: Option<SocketAddr>,
        /// It holds shares, but never stands for the council
        // Off by default, since the council needs candidates. Use it on a metered line, or where only one port can be
        // opened. It saves the council's work: in one estimate a member spent 40% of a core and 3,000 packets a second
        // on the log, and a follower 5% of a core, before blocks were made fewer. See journal/separate-machines.md.
        #[arg(long)]
        no_council: bool,
        /// Where to serve its status page and metrics, such as 127.0.0.1:7410
        // Off by default, since the page has no password. Turn it on, on loopback, to watch the node. That gain was not
        // measured, and no journal entry covers it.
        #[arg(long)]
        status: Option<SocketAddr>,
    },
    /// Give a node its network's charter, and a member group's word for it
    Join {
        folder: PathBuf,
        /// From any of the founders. Compare the network's name, which this prints, with what your group tells you
        #[arg(long, value_name = "FILE")]
        charter: PathBuf,
        /// From `ledgerline group vouch-node`
        #[arg(long, value_name = "FILE")]
        vouch: PathBuf,
    },
    /// Run the node of a folder until it is killed. It logs JSON lines to stderr, as LEDGERLINE_LOG filters them
    Run { folder: PathBuf },
    /// Make the council's key together with its other founding members, who must do so at about the same time
    Found {
        folder: PathBuf,
        /// Found a network on this draft from `ledgerline charter draft`, and write its charter in the folder
        #[arg(long, value_name = "FILE", conflicts_with = "draft")]
        charter_draft: Option<PathBuf>,
        /// Found the council of this draft from `ledgerline recover draft`, not the network's first
        #[arg(long)]
        draft: Option<PathBuf>,
    },
    /// Check a node's folder, ports, clock and place in the network, whether or not it runs
    Doctor { folder: PathBuf },
    /// Give up the files that a node is waiting for, so that it starts without them and gets them again. Do not, if a disk
    /// with them is still to be mounted: that would hide what the node saves meanwhile
    AcceptData { folder: PathBuf },
    /// Have the node of a folder hand over its shares. Keep it running until its log says that it has
    Leave { folder: PathBuf },
    /// Have a node change to this program at the time in the member groups' file, if the log cannot be told of it
    Upgrade {
        folder: PathBuf,
        /// From `ledgerline group upgrade --at`
        signed: PathBuf,
    },
    /// Print the number of this program's rules
    Rules,
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let output = options.output();
        log_to_stderr()?;
        match self {
            Self::Init { folder, address, listen, no_council, status } => {
                let resolved = address.resolve().map_err(Failure::bad_input)?;
                if resolved.ip().is_unspecified() || resolved.port() == 0 {
                    return Err(Failure::BadInput("--address must be one that other machines can dial".into()).into());
                }
                doctor::in_ipv4(resolved).map_err(Failure::bad_input)?;
                let usual = Config::public(resolved);
                let council_ports = usual.council_ports.filter(|_| !no_council);
                let config = Config { address, listen: listen.or(usual.listen), council_ports, status, ..usual };
                init(&Folder::new(folder), &config, output)?;
            }
            Self::Join { folder, charter, vouch } => {
                join(&Folder::open(folder).map_err(Failure::bad_input)?, &charter, &vouch, output)?
            }
            Self::Run { folder } => match ledgerline_node::run(Folder::new(folder)).await? {},
            Self::Doctor { folder } => {
                hand_to_previous(&Folder::new(folder.clone()), output).await?;
                doctor::examine(&Folder::new(folder), options.timeout.unwrap_or(Duration::from_secs(15)), output)
                    .await?;
            }
            Self::AcceptData { folder } => {
                let lacked = Folder::open(folder).and_then(|it| it.accept_data()).map_err(Failure::bad_input)?;
                output.record(&json!({"lacked": lacked}));
                output.say(lacked.map_or("Nothing is missing.".into(), |why| {
                    format!("The node no longer waits, though {why}. It gets what it lacks from the others.")
                }));
            }
            Self::Upgrade { folder, signed } => {
                output.say(schedule(folder, &signed).map_err(Failure::bad_input)?);
            }
            Self::Rules => {
                output.record(&json!({"rules": Rules::current().0}));
                output.say(Rules::current());
            }
            Self::Leave { folder } => {
                Folder::open(folder)?.leave()?;
                output.say("Keep the node running until its status page or its log says that it has handed over.");
            }
            Self::Found { folder, charter_draft: Some(draft), .. } => {
                let (folder, draft) = (Folder::new(folder), charter::Draft::read(&draft)?);
                options.within(Duration::MAX, FOUNDERS, found(&folder, draft, output)).await??;
            }
            Self::Found { folder, draft, .. } => {
                let folder = Folder::new(folder);
                let founding = async {
                    anyhow::Ok(match draft {
                        Some(draft) => {
                            ledgerline_node::found_drafted(&folder, &recover::Draft::read(&draft)?.decree([0; 96]))
                                .await?
                        }
                        None => ledgerline_node::found(&folder, &folder.founders()?).await?,
                    })
                };
                let key = options.within(Duration::MAX, FOUNDERS, founding).await??;
                output.record(&json!({"council_key": key.to_string()}));
                output.say(key);
            }
        }
        Ok(())
    }
}

fn init(folder: &Folder, config: &Config, output: Output) -> anyhow::Result<()> {
    let id = folder.create().map_err(Failure::bad_input)?.to_string();
    folder.configure(config)?;
    let card = Card::of(folder)?.map(|card| card.to_string());
    output.record(&json!({"id": id, "card": card}));
    output.say(format!("Ask your member group to vouch for this node: {id}"));
    card.inspect(|card| output.say(format!("If it is to found a network, give the drafter its card: {card}")));
    Ok(())
}

fn join(folder: &Folder, charter: &Path, vouch: &Path, output: Output) -> anyhow::Result<()> {
    let network = files::read_charter(charter).map_err(Failure::bad_input)?;
    let vouch: Signed<Vouch> = files::read(vouch).map_err(Failure::bad_input)?;
    vouch.is_for(&network, folder.id().map_err(Failure::bad_input)?, Role::Node).map_err(Failure::bad_input)?;
    folder.enlist(&network, &vouch).map_err(Failure::bad_input)?;
    output.record(&json!({"network": network.id().to_string(), "group": vouch.signer.to_string()}));
    output.say(format!("Network: {}\nGroup: {}", network.id(), vouch.signer));
    output.say(format!("Now: ledgerline node run {}", folder.path().display()));
    Ok(())
}

/// Until the network switches, only the previous program can speak to it. So that runs this command, if it is kept.
async fn hand_to_previous(folder: &Folder, output: Output) -> anyhow::Result<()> {
    if let (Some(mut program), Ok(network)) = (serving_program(folder), folder.network()) {
        doctor::examine_data(folder, output)?;
        let client = Client::start(network.into(), &anonymous(), None, files::read_hints(&folder.hints()));
        if tokio::time::timeout(Duration::from_secs(15), runs_another_release(&client)).await == Ok(true) {
            return Err(program.exec().into());
        }
    }
    Ok(())
}

fn schedule(folder: PathBuf, signed: &Path) -> anyhow::Result<String> {
    let advice =
        || format!("{} is not the file that `group upgrade --at` writes once a majority has signed", signed.display());
    let Entry::Resolution(upgrade) = files::read(signed).with_context(advice)? else { bail!(advice()) };
    let (rules, at_ms) = upgrade.resolution.as_upgrade().with_context(advice)?;
    let folder = Folder::open(folder)?;
    ensure!(rules == Rules::current(), "it is for rules {rules}, and this program has rules {}", Rules::current());
    ledgerline_node::schedule(&folder, &upgrade)?;
    let signers = Vec::from_iter(upgrade.signatures.keys().map(ToString::to_string)).join("\n");
    let when = match previous_program(&folder) {
        Some(_) => when_to_switch(at_ms),
        None => format!(
            "when it is restarted, since the old one is not kept beside it. Restart it {}",
            when_to_switch(at_ms)
        ),
    };
    Ok(format!("The node changes to this program {when}. These groups have signed:\n{signers}"))
}

async fn found(folder: &Folder, draft: charter::Draft, output: Output) -> anyhow::Result<()> {
    output.say(format!("Waiting for all {} founders...", draft.founders.len()));
    let key = ledgerline_node::found(folder, &draft.founders).await?;
    folder.seat_with(&draft.founders)?;
    let network = draft.complete(key)?;
    folder.adopt(&network)?;
    output.record(&json!({"network": network.id().to_string()}));
    output.say(format!("Network: {}\nEvery founder must see that same name.", network.id()));
    output.say(format!("The charter is {}. It is public.", folder.charter().display()));
    Ok(())
}

/// Has this process log JSON lines, as LEDGERLINE_LOG filters them.
pub fn log_to_stderr() -> anyhow::Result<()> {
    let usual = || Targets::new().with_default(Level::ERROR).with_target("ledgerline", Level::INFO);
    // Lines below `info` are off by default, to keep the log short. Ask for them while tracing a fault. Neither gain
    // nor cost was measured, and no journal entry covers it.
    let filter = std::env::var("LEDGERLINE_LOG").map_or_else(|_| Ok(usual()), |text| text.parse())?;
    // On a full disk the complaint about a lost line could not be written either, and would panic.
    let lines = tracing_subscriber::fmt::layer().json().with_writer(std::io::stderr).log_internal_errors(false);
    tracing_subscriber::registry().with(lines.flatten_event(true)).with(filter).init();
    Ok(())
}
