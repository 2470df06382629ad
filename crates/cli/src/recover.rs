//! `ledgerline recover`: the member groups replace a council that has lost its quorum for good.
//!
//! One of them drafts; the new members make a key; a majority sign; the new members restart with the decree.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use clap::Subcommand;
use ledgerline_client::{Survey, age, files, survey, wire};
use ledgerline_committee::SigningKey;
use ledgerline_council::GroupKey;
use ledgerline_ledger::{CertifiedSnapshot, Councillor, Decree, Decreed, Groups, Snapshot, Statement};
use ledgerline_net::Endpoint;
use serde_json::json;

use crate::home::anonymous;
use crate::{Failure, Home, Options, Output};

/// A log that has grown within this time has not stopped. How much longer to wait is for people to judge.
const STANDSTILL: Duration = Duration::from_secs(10);

#[derive(Subcommand)]
pub enum Command {
    /// Find the last block that any node holds, and propose a council to go on from it
    Draft {
        /// The file to write
        draft: PathBuf,
        /// A new member, as ID@ADDRESS with one of its council ports; as many as the old council had
        #[arg(long = "member", required = true, value_parser = parse_member)]
        members: Vec<Councillor>,
    },
    /// Check a draft against the network, and add a member group's signature to its decree
    Sign {
        draft: PathBuf,
        /// The file to write, or to add to
        decree: PathBuf,
        /// What the new members printed after `ledgerline node found --draft`
        #[arg(long)]
        council_key: GroupKey,
        /// The member group's key file
        #[arg(long)]
        key: PathBuf,
    },
}

fn parse_member(text: &str) -> Result<Councillor, &'static str> {
    let peer = files::parse_peer(text).ok_or("expected ID@ADDRESS")?;
    Ok(Councillor { id: peer.key, address: peer.address })
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, output) = (options.home()?, options.output());
        match self {
            Self::Draft { draft, members } => {
                Draft::new(&home, last_state(&home, output).await?, members)?.write(&draft)?;
                output.say("Now each new member stops its node and runs `ledgerline node found FOLDER --draft FILE`.");
            }
            Self::Sign { draft, decree, council_key, key } => {
                let (draft, key) = (Draft::read(&draft)?, files::read_key(&key).map_err(Failure::bad_input)?);
                if draft != Draft::new(&home, last_state(&home, output).await?, draft.members.clone())? {
                    return Err(Failure::Refused("the draft does not start from the log's last block".into()).into());
                }
                draft.members.iter().for_each(|it| output.say(format!("New member: {}@{}", it.id, it.address)));
                let signatures = draft.sign(&home, council_key, &SigningKey::new(&key), &decree)?;
                let needed = draft.groups().majority(home.network());
                output.record(&json!({"signatures": signatures, "needed": needed}));
                output.say(format!("{signatures} member groups have signed, and {needed} must."));
            }
        }
        Ok(())
    }
}

/// The highest state that any node can prove, if the log has stopped there.
pub async fn last_state(home: &Home, output: Output) -> Result<Snapshot, Failure> {
    let hints = [home.client(&anonymous()).follower().everybody(), files::read_hints(&home.hints())].concat();
    let Survey { highest, answered } = survey(home.network().clone(), Endpoint::client(&anonymous()), hints).await;
    let (nodes, seconds) = (highest.state.roster().nodes().len(), age(highest.tip).as_secs());
    if highest.tip.height == 0 {
        return Err(Failure::Refused("no node showed any of the log".into()));
    } else if age(highest.tip) < STANDSTILL {
        return Err(Failure::Refused(format!("the council made a block {seconds} s ago, so it is not lost")));
    }
    let (height, answered) = (highest.tip.height, answered.len());
    output.record(
        &json!({"height": height, "position": highest.state.position().0, "answered": answered, "nodes": nodes}),
    );
    output
        .say(format!("{answered} of {nodes} nodes answered. The last block is number {height}, and {seconds} s old."));
    Ok(Snapshot::clone(&highest))
}

/// A decree that lacks its key, with the state that it starts from.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    pub term: u32,
    pub members: Vec<Councillor>,
    from: Snapshot,
}

impl Draft {
    pub fn new(home: &Home, from: Snapshot, members: Vec<Councillor>) -> Result<Self, Failure> {
        let known: BTreeSet<_> = members.iter().filter_map(|it| Some(from.state.roster().node(&it.id)?.id)).collect();
        let size = home.network().council_size();
        if [members.len(), known.len()] != [size; 2] {
            return Err(Failure::BadInput(format!("the new council must be {size} different nodes on the roster")));
        }
        Ok(Self { term: from.state.council().issued() + 1, members, from })
    }

    /// Those who may sign it.
    pub fn groups(&self) -> &Groups {
        self.from.state.roster().groups()
    }

    /// The decree that it becomes with a key.
    pub fn decree(&self, key: [u8; 96]) -> Decree {
        Decree { from: self.from.encode().checkpoint(), term: self.term, members: self.members.clone(), key }
    }

    pub fn read(path: &Path) -> Result<Self, Failure> {
        files::read(path).map_err(Failure::bad_input)
    }

    pub fn write(&self, path: &Path) -> Result<(), files::FileError> {
        files::replace(path, &wire::encode(self))
    }

    /// Adds a signature to the decree in the file at `path`, or begins that file. Says how many it then has.
    pub fn sign(&self, home: &Home, council_key: GroupKey, group: &SigningKey, path: &Path) -> anyhow::Result<usize> {
        if !self.groups().members(home.network()).contains(&group.public()) {
            return Err(Failure::BadInput("that key is not a member group's".into()).into());
        }
        let (from, decree) = (self.from.encode(), self.decree(council_key.0));
        let earlier = path.exists().then(|| files::read::<CertifiedSnapshot>(path)).transpose()?;
        let mut signatures = match earlier.and_then(|earlier| earlier.decreed) {
            Some(earlier) if earlier.decree == decree => earlier.signatures,
            Some(_) => return Err(Failure::BadInput(format!("{} holds another decree", path.display())).into()),
            None => BTreeMap::new(),
        };
        signatures.insert(group.public(), group.sign(&decree.digest(home.network())));
        let (count, lineage) = (signatures.len(), self.groups().lineage().to_vec());
        files::replace(
            path,
            &wire::encode(&CertifiedSnapshot::decreed(from, Decreed { decree, signatures, lineage })),
        )?;
        Ok(count)
    }
}
