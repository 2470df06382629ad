//! The member groups' way back from a council that has lost its quorum for good, and with it its key.
//!
//! A decree may drop blocks that no node showed. None of those may hold anything that was acknowledged, so this is one round of
//! Paxos with the committees for acceptors. A receipt needs the word of 2t+1 members that they have its block on disk. A decree needs
//! the [`Pledge`] of 2t+1 that they have nothing beyond its start, and will take nothing. One honest member is among both.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, Member, PublicKey, Signature};
use ledgerline_sharing::Digest;

use super::{Council, Councillor, LastBlock, Pedigree, Term};
use crate::clock::Timer;
use crate::{Checkpoint, Groups, Network, PartitionId, Position, Resolved, Snapshot, SnapshotError, State, Statement};

/// The log from one decree to the next. The founders' is 0, and any other is the Unix time at which its decree was drafted.
/// Of two decrees the later prevails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Era(pub u64);

/// Where a decree cut the log, which the state keeps for good.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restart {
    /// The era that it began.
    pub era: Era,
    /// The era that it ended.
    pub ended: Era,
    /// The last position that it kept.
    pub position: Position,
    /// The partitions whose committees did not pledge. What those had acknowledged beyond that position is lost.
    pub unpledged: BTreeSet<PartitionId>,
}

impl Restart {
    /// More positions than dropped blocks can have given out.
    const GAP: u64 = 1_000_000_000;

    /// More than they can have in a millisecond. A browser's numbers hold the product until the year 2255.
    const PACE: u64 = 1000;

    /// The position from which the log goes on. Those that it dropped are not given out again, since people have them on receipts, and
    /// name versions by them. It goes by the era too, since a rival may have gone on from the same block.
    pub fn resumed(&self) -> Position {
        let beyond = self.position.0.saturating_add(Self::GAP + Self::GAP / 2) / Self::GAP * Self::GAP;
        Position(beyond.max(self.era.0.saturating_mul(Self::PACE)))
    }

    /// Whether only dropped blocks can have given out a position.
    pub fn skips(&self, position: Position) -> bool {
        self.position < position && position < self.resumed()
    }
}

/// The members of a committee whose pledges a decree needs, and where they were.
pub type Acceptors = Vec<(PublicKey, SocketAddr)>;

/// A new council with a new key, and the state from which it goes on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decree {
    /// The state after the highest certified block that could be found.
    pub from: Checkpoint,
    /// Where that is.
    pub restart: Restart,
    /// The new term. It comes after every term that the state knows of.
    pub term: u32,
    /// As many as the charter's founders.
    pub members: Vec<Councillor>,
    /// The key that they made together.
    pub key: [u8; 96],
    /// Some of the committees without which it cannot come into force: [`State::acceptors`]. A node that pledges may be behind, and
    /// not know them.
    pub acceptors: Vec<Acceptors>,
    /// The hash of its [`Pedigree`].
    pub pedigree: Digest,
}

impl Decree {
    /// For how long after its drafting nodes pledge themselves to it. Later its acceptors might be gone, who alone can show that it failed.
    pub const LIFE_MS: u64 = 7 * 86_400_000;
    /// The most committees that it names. That keeps it small enough for a stranger's call.
    pub(super) const COMMITTEES: usize = 16;

    /// Names the draft that it was made from, which lacks only the key.
    pub fn draft(&self) -> Digest {
        Digest::of("draft decree", &(self.from, &self.restart, self.term, &self.members))
    }

    /// Whether a majority of some member groups has signed it.
    pub fn is_signed(&self, network: &Network, groups: &Groups, signatures: &BTreeMap<PublicKey, Signature>) -> bool {
        let (digest, members) = (self.digest(network), groups.members(network));
        let genuine = |(group, signature): (&PublicKey, _)| members.contains(group) && group.signed(&digest, signature);
        signatures.len() >= groups.majority(network) && signatures.iter().all(genuine)
    }

    /// Whether it keeps all that a node in some state can have vouched for. Earlier eras were covered by earlier pledges.
    pub fn keeps(&self, state: &State) -> bool {
        self.reaches(state.era(), state.position())
    }

    /// The same for a node that has come so far.
    pub fn reaches(&self, era: Era, position: Position) -> bool {
        (era, position) <= (self.restart.ended, self.restart.position)
    }
}

impl Statement for Decree {
    const DOMAIN: &'static str = "decree";
}

/// A node's word that a decree [keeps](Decree::keeps) all that it has, and that it will take no more of any earlier era.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Pledge<'a>(pub &'a Decree);

impl Statement for Pledge<'_> {
    const DOMAIN: &'static str = "pledge";
}

impl State {
    /// The partitions that have a committee of which under 2t+1 are `among` some nodes. An incoming committee counts too,
    /// since it may have taken its seat in blocks that are not known here.
    pub fn short_of_quorum(&self, among: impl Fn(&PublicKey) -> bool) -> BTreeSet<PartitionId> {
        let is_short = |it: &Committee| it.members.iter().filter(|member| among(&member.id)).count() < it.quorum();
        let short = self
            .partitions()
            .filter(|it| is_short(&it.committee) || it.incoming().is_some_and(|it| is_short(&it.committee)));
        short.map(|partition| partition.id).collect()
    }

    /// The first sitting committees that must pledge themselves to a decree from here.
    pub fn acceptors(&self, unpledged: &BTreeSet<PartitionId>) -> Vec<Acceptors> {
        let locate = |member: &Member| Some((member.id, self.roster().node(&member.id)?.contact.address));
        let pledged = self.partitions().filter(|partition| !unpledged.contains(&partition.id));
        pledged.take(Decree::COMMITTEES).map(|it| it.committee.members.iter().filter_map(locate).collect()).collect()
    }
}

/// A decree with member groups' signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decreed {
    /// What they signed.
    pub decree: Decree,
    /// By member group.
    pub signatures: BTreeMap<PublicKey, Signature>,
    /// Who the groups were by then: the [`Groups::lineage`] of the state that it starts from.
    pub lineage: Vec<Resolved>,
    /// By node, each on its [`Pledge`].
    pub pledges: BTreeMap<PublicKey, Signature>,
    /// What ties its key to the charter's.
    pub pedigree: Pedigree,
}

impl Decreed {
    /// Checks that a majority of the member groups signed, as its own lineage has them, and that no relay has spoilt its pedigree.
    pub(crate) fn verify(&self, network: &Network) -> Result<(), SnapshotError> {
        let groups = Groups::after(network, &self.lineage).ok_or(SnapshotError::NotDecreed)?;
        let is_signed = self.decree.is_signed(network, &groups, &self.signatures);
        (is_signed && self.bears_out_pedigree(network)).then_some(()).ok_or(SnapshotError::NotDecreed)
    }

    /// Whether a reader may let it drop admissions and expulsions that it knows of. Its signers alone cannot say so, since they may be
    /// the expelled. It takes a majority of the groups that the reader knows, or the pledges of most of the committees that it knows:
    /// an honest member that had those blocks would have given none.
    pub(crate) fn may_drop(&self, network: &Network, known: &State) -> bool {
        let (groups, digest) = (known.roster().groups(), Pledge(&self.decree).digest(network));
        let (members, mut signatures) = (groups.members(network), self.signatures.clone());
        signatures.retain(|group, _| members.contains(group));
        let has_pledged = |it: &&Member| self.pledges.get(&it.id).is_some_and(|pledge| it.id.signed(&digest, pledge));
        let is_pledged = |it: &Committee| it.members.iter().filter(has_pledged).count() >= it.quorum();
        let pledged = || known.partitions().filter(|partition| is_pledged(&partition.committee)).count();
        // What a reader has of an earlier era, an earlier decree may have dropped.
        let goes_on_from_it = known.era() == self.decree.restart.ended && self.decree.keeps(known);
        !goes_on_from_it
            && (self.decree.is_signed(network, groups, &signatures) || 2 * pledged() > known.partitions().len())
    }

    /// The partitions of the state that it starts from whose pledges it needs, and lacks.
    pub fn lacks(&self, network: &Network, from: &State) -> BTreeSet<PartitionId> {
        let digest = Pledge(&self.decree).digest(network);
        let has_pledged = |id: &PublicKey| self.pledges.get(id).is_some_and(|pledge| id.signed(&digest, pledge));
        &from.short_of_quorum(has_pledged) - &self.decree.restart.unpledged
    }

    /// Seats the new council. The decree takes the place of one block.
    pub(crate) fn enact(&self, network: &Network, mut snapshot: Snapshot) -> Result<Snapshot, SnapshotError> {
        let Decree { term: number, ref members, ref restart, .. } = self.decree;
        let distinct: BTreeSet<_> = members.iter().map(|member| member.id).collect();
        let is_council = [members.len(), distinct.len()] == [network.council_size(); 2];
        let is_later = number > snapshot.state.council().issued && restart.era > restart.ended;
        // Before the first draw there is nobody to ask, and the committees of dropped blocks may have given receipts.
        let has_acceptors = snapshot.state.partitions().len() > 0
            && self.decree.acceptors == snapshot.state.acceptors(&restart.unpledged);
        if !is_council
            || !is_later
            || !has_acceptors
            || (restart.ended, restart.position) != (snapshot.state.era(), snapshot.state.position())
        {
            return Err(SnapshotError::NotDecreed);
        } else if let Some(&partition) = self.lacks(network, &snapshot.state).first() {
            return Err(SnapshotError::NotPledged(partition));
        }
        snapshot.tip.height += 1;
        let (digest, now) = (self.decree.digest(network), snapshot.tip.moment);
        snapshot.tip.digest = digest;
        let after = LastBlock { height: snapshot.tip.height, time_ms: now.unix_ms(), digest };
        snapshot.state.resume(network, restart);
        let term = Term { number, members: members.clone(), after, position: snapshot.state.position(), unfit: 0 };
        // The signatures stay out of the state, since two majorities for one decree must give the same.
        let mut council = Council {
            step: Timer::default(),
            decree: Some(self.decree.clone()),
            ..snapshot.state.council().seating(term, now.time_ms)
        };
        council.restarts.push(restart.clone());
        snapshot.state.install(council, now.time_ms);
        Ok(snapshot)
    }
}
