//! `ledgerline recover`: the member groups replace a council that has lost its quorum for good.
//!
//! One of them drafts; the new members make a key; a majority sign; the nodes pledge; the new members restart with the decree.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use clap::Subcommand;
use ledgerline_client::{Survey, age, files, gather_pledges, has_stopped, now_ms, survey};
use ledgerline_committee::{Committee, SigningKey};
use ledgerline_council::GroupKey;
use ledgerline_ledger::{
    CertifiedBulletin, CertifiedSnapshot, Councillor, Decree, Decreed, Era, Groups, PartitionId, Pedigree, Restart,
    Snapshot, Statement,
};
use ledgerline_messages::wire;
use ledgerline_net::{Endpoint, Peer};
use serde_json::json;

use crate::home::anonymous;
use crate::{Failure, Home, Options, Output};

/// How far a drafter's clock may be ahead of a signer's. A decree from the future would outrank all that follow it.
const SKEW_MS: u64 = 60_000;
/// How often the nodes are asked for their pledges before the command gives up. A node that is behind takes 3 s over
/// each, and a councillor that has just restarted may stay behind for 30 s, so together they must outlast that.
const SUMMONSES: u32 = 9;
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Subcommand)]
pub enum Command {
    /// Find the last block that any node holds, and propose a council to go on from it
    Draft {
        /// The file to write
        draft: PathBuf,
        /// A new member, as ID@ADDRESS with one of its council ports; as many as the old council had
        #[arg(long = "member", required = true, value_parser = parse_member)]
        members: Vec<Councillor>,
        /// Go on without this partition's committee. Its last contributions may be lost, and every later answer says so
        // Off by default. It lets a decree go on when a committee is gone too; that gain was not measured. It is off
        // since whatever that committee acknowledged beyond the decree's start is lost, and the old council's key must
        // then be trusted for its heirs. Use it only for a committee that will not come back. See
        // journal/bugs/C1-C2-C3-K1-decree-drops-trips.md.
        #[arg(long, value_name = "PARTITION")]
        unpledged: Vec<u32>,
    },
    /// Check a draft against the network, and add a member group's signature to its decree. With a majority, gather the nodes' pledges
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
        let awaited = "the nodes have not all been heard; run it again";
        options.within(Duration::MAX, awaited, self.carry_out(options.home()?, options.output())).await?
    }

    async fn carry_out(self, home: Home, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Draft { draft, members, unpledged } => {
                let unpledged = unpledged.into_iter().map(PartitionId).collect();
                Draft::new(&home, last_state(&home, &unpledged, output).await?, members, unpledged)?.write(&draft)?;
                output.say("Now each new member stops its node and runs `ledgerline node found FOLDER --draft FILE`.");
            }
            Self::Sign { draft, decree, council_key, key } => {
                let (draft, key) = (Draft::read(&draft)?, files::read_key(&key).map_err(Failure::bad_input)?);
                let from = last_state(&home, &draft.unpledged, output).await?;
                let answered = from.answered.clone();
                let own = Draft::new(&home, from, draft.members.clone(), draft.unpledged.clone())?;
                if draft != (Draft { era: draft.era, pedigree: draft.pedigree.clone(), ..own }) {
                    return Err(Failure::Refused("the draft does not start from the log's last block".into()).into());
                } else if !may_follow(draft.era, draft.from.state.era(), now_ms()) {
                    return Err(Failure::Refused("the draft was made by a clock that is wrong".into()).into());
                }
                draft
                    .unpledged
                    .iter()
                    .for_each(|it| output.say(format!("Partition {it} may lose its last contributions.")));
                draft.members.iter().for_each(|it| output.say(format!("New member: {}@{}", it.id, it.address)));
                let signatures = draft.sign(&home, council_key, &SigningKey::new(&key), &decree)?;
                let needed = draft.groups().majority(home.network());
                output.record(&json!({"signatures": signatures, "needed": needed}));
                output.say(format!("{signatures} member groups have signed, and {needed} must."));
                if signatures >= needed {
                    draft.summon(&home, &answered, &decree).await?;
                    output.say("The committees have pledged themselves to the decree. Give it to the new members.");
                }
            }
        }
        Ok(())
    }
}

/// The highest state that the committees can follow to, if the log has stopped there, and all committees but the `unpledged` answer.
pub async fn last_state(home: &Home, unpledged: &BTreeSet<PartitionId>, output: Output) -> Result<Survey, Failure> {
    let (known, everybody) = {
        let client = home.client(&anonymous());
        (client.replica().current(), client.follower().everybody())
    };
    let hints = [everybody, files::read_hints(&home.hints())].concat();
    let found = survey(home.network().clone(), Endpoint::client(&anonymous()), hints, &known, unpledged).await;
    let Survey { highest, answered, .. } = &found;
    let (nodes, seconds) = (highest.state.roster().nodes().len(), age(highest.tip).as_secs());
    if highest.tip.height == 0 {
        return Err(Failure::Refused("no node showed any of the log".into()));
    } else if !has_stopped(highest) {
        return Err(Failure::Refused(format!("the council made a block {seconds} s ago, so it is not lost")));
    } else if highest.state.partitions().len() == 0 {
        let advice = "Start more nodes. If it never had any, found the network anew";
        return Err(Failure::Refused(format!("the log that the nodes showed has no committees yet. {advice}")));
    }
    let silent = &highest.state.short_of_quorum(|id| answered.iter().any(|peer| peer.key == *id)) - unpledged;
    let (height, answered) = (highest.tip.height, answered.len());
    output.record(
        &json!({"height": height, "position": highest.state.position().0, "answered": answered, "nodes": nodes}),
    );
    output
        .say(format!("{answered} of {nodes} nodes answered. The last block is number {height}, and {seconds} s old."));
    if let Some(later) = found.passed_over {
        output.say(format!(
            "Some node showed block {later}, but no committee could follow it there. If they are only slow, try again."
        ));
    }
    if let Some(partition) = silent.first() {
        return Err(Failure::Refused(format!(
            "too few members of partition {partition} answer, and the others may hold later blocks. Start them. If they are \
             gone for good, draft with --unpledged {partition}"
        )));
    }
    Ok(found)
}

/// A decree that lacks its key, with the state that it starts from.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    era: Era,
    term: u32,
    members: Vec<Councillor>,
    unpledged: BTreeSet<PartitionId>,
    from: Snapshot,
    pedigree: Pedigree,
}

impl Draft {
    pub fn new(
        home: &Home,
        Survey { highest, keepers, certified, .. }: Survey,
        members: Vec<Councillor>,
        unpledged: BTreeSet<PartitionId>,
    ) -> Result<Self, Failure> {
        let from = Snapshot::clone(&highest);
        let known: BTreeSet<_> = members.iter().filter_map(|it| Some(from.state.roster().node(&it.id)?.id)).collect();
        let size = home.network().council_size();
        if [members.len(), known.len()] != [size; 2] {
            return Err(Failure::BadInput(format!("the new council must be {size} different nodes on the roster")));
        }
        unpledged
            .iter()
            .try_for_each(|&partition| from.state.partition(partition).map(drop))
            .map_err(Failure::bad_input)?;
        let era = era_after(from.state.era(), now_ms());
        let (last, endorsed) = certified.map_or((None, None), |it| (it.decreed.clone(), CertifiedBulletin::of(&it)));
        // One that has just made way is not needed, and may have t liars. So all its members must be there.
        let will_pledge = |committee: &Committee| {
            let is_needed = from.state.partitions().any(|it| it.committee == *committee && !unpledged.contains(&it.id));
            is_needed || (unpledged.is_empty() && committee.members.iter().all(|member| keepers.contains(&member.id)))
        };
        let pedigree = Pedigree::new(last.as_ref(), endorsed, will_pledge);
        Ok(Self { era, term: from.state.council().issued() + 1, members, unpledged, from, pedigree })
    }

    /// Those who may sign it.
    pub fn groups(&self) -> &Groups {
        self.from.state.roster().groups()
    }

    /// The decree that it becomes with a key.
    pub fn decree(&self, key: [u8; 96]) -> Decree {
        let (state, unpledged) = (&self.from.state, self.unpledged.clone());
        let restart = Restart { era: self.era, ended: state.era(), position: state.position(), unpledged };
        let (from, acceptors) = (self.from.encode().checkpoint(), state.acceptors(&self.unpledged));
        let (term, members, pedigree) = (self.term, self.members.clone(), self.pedigree.digest());
        Decree { from, restart, term, members, key, acceptors, pedigree }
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
        let mut decreed = match earlier.and_then(|earlier| earlier.decreed) {
            Some(earlier) if earlier.decree == decree => earlier,
            Some(_) => return Err(Failure::BadInput(format!("{} holds another decree", path.display())).into()),
            None => {
                let (lineage, pedigree) = (self.groups().lineage().to_vec(), self.pedigree.clone());
                Decreed { decree, signatures: BTreeMap::new(), lineage, pledges: BTreeMap::new(), pedigree }
            }
        };
        decreed.signatures.insert(group.public(), group.sign(&decreed.decree.digest(home.network())));
        let count = decreed.signatures.len();
        files::replace(path, &wire::encode(&CertifiedSnapshot::decreed(from, decreed)))?;
        Ok(count)
    }

    /// Adds the nodes' pledges to the decree in the file at `path`, which a majority has signed.
    pub async fn summon(&self, home: &Home, answered: &HashSet<Peer>, path: &Path) -> anyhow::Result<()> {
        let mut file: CertifiedSnapshot = files::read(path)?;
        let decreed =
            file.decreed.as_mut().ok_or_else(|| Failure::BadInput(format!("{} holds no decree", path.display())))?;
        let (network, state, mut lacking) = (home.network(), &self.from.state, None);
        for _ in 0..SUMMONSES {
            gather_pledges(network, Endpoint::client(&anonymous()), state, answered, decreed).await;
            let short = decreed.lacks(network, state).pop_first().map(|it| format!("partition {it}"));
            lacking = short.or_else(|| (!decreed.bears_out_pedigree(network)).then(|| "an earlier committee".into()));
            if lacking.is_none() {
                break;
            }
            tokio::time::sleep(PAUSE).await;
        }
        files::replace(path, &wire::encode(&file))?;
        let Some(committee) = lacking else { return Ok(()) };
        let advice = "Start them, and any node that may have records which they lack, and sign again. Draft again if they \
                      hold later blocks, or cannot follow the log to this one";
        Err(Failure::Refused(format!("too few members of {committee} have pledged. {advice}")).into())
    }
}

/// The last decree may have been made by clocks that were ahead.
fn era_after(last: Era, now_ms: u64) -> Era {
    Era(now_ms.max(last.0 + 1))
}

fn may_follow(era: Era, last: Era, now_ms: u64) -> bool {
    last < era && era <= era_after(last, now_ms + SKEW_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_is_signed_just_if_its_clock_was_right_whatever_the_last_decrees_was() {
        let (now_ms, fast_ms) = (100 * SKEW_MS, 200 * SKEW_MS);
        for last in [Era(0), Era(fast_ms)] {
            assert!(may_follow(era_after(last, now_ms), last, now_ms));
            assert!(!may_follow(era_after(last, 2 * fast_ms), last, now_ms) && !may_follow(last, last, now_ms));
        }
    }
}
