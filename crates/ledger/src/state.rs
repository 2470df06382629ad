//! The state, as a pure function of the log.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::job::Present;
use crate::{
    Accumulator, Beacon, Draw, Entry, Event, Extent, Filed, History, Jobs, Moment, Network, Node, Partition,
    PartitionId, Position, Record, Rejection, Reveal, Role, Roster, Seats, Version, draw,
};

/// What the log adds up to. A clone shares the large parts, and a change copies only the part that it touches.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct State {
    position: Position,
    changed_ms: u64,
    epoch: u64,
    draw: Draw,
    roster: Arc<Roster>,
    partitions: Vec<Arc<Partition>>,
    jobs: Arc<Jobs>,
    public: Accumulator,
}

/// What an entry that counted did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// The position that it took.
    pub position: Position,
    /// What it added to a history, if anything.
    pub filed: Option<Filed>,
}

/// What checking an entry's signatures found out.
enum Warrant {
    Signature,
    Seats(Seats),
    Seed(Digest),
}

impl State {
    /// The position of the last entry that counted.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The time of that entry.
    pub fn changed_ms(&self) -> u64 {
        self.changed_ms
    }

    /// How many draws there have been.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Where the draw stands.
    pub fn draw(&self) -> Draw {
        self.draw
    }

    /// The nodes and analysts.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The partitions, of which there are none before the first draw.
    pub fn partitions(&self) -> impl ExactSizeIterator<Item = &Partition> {
        self.partitions.iter().map(Arc::as_ref)
    }

    /// One partition.
    pub fn partition(&self, id: PartitionId) -> Result<&Partition, Rejection> {
        self.partitions.get(id.0 as usize).map(Arc::as_ref).ok_or(Rejection::UnknownPartition(id))
    }

    /// The partition that holds a driver's rows.
    pub fn partition_of(&self, driver: &PublicKey) -> Result<&Partition, Rejection> {
        let place = Partition::locate(driver);
        let covers = |partition: &&Partition| (partition.range.0..=partition.range.1).contains(&place);
        self.partitions().find(covers).ok_or(Rejection::NoCommittees)
    }

    /// The partitions on whose committees a node sits, each with its seat.
    pub fn seats_of(&self, node: PublicKey) -> impl Iterator<Item = (&Partition, usize)> {
        self.partitions().filter_map(move |partition| Some((partition, partition.committee.seat_of(&node)?)))
    }

    /// The jobs and versions.
    pub fn jobs(&self) -> &Jobs {
        &self.jobs
    }

    /// How much the network holds.
    pub fn extent(&self) -> Extent {
        self.partitions().fold(Extent::default(), |sum, partition| sum + partition.extent)
    }

    /// The commitment to a history.
    pub fn history(&self, history: History) -> Result<&Accumulator, Rejection> {
        match history {
            History::Public => Ok(&self.public),
            History::Partition(id) => Ok(&self.partition(id)?.history),
        }
    }

    /// Checks that an entry comes from somebody who may make it, but not whether its turn has come. Gateways pass on
    /// nothing else, so that outsiders cannot fill the log.
    pub fn authenticate(&self, network: &Network, beacon: &impl Beacon, entry: &Entry) -> Result<(), Rejection> {
        self.warrant(network, beacon, entry).map(drop)
    }

    /// Applies the next entry of the log. After an error the state is exactly as it was.
    pub fn apply(
        &mut self,
        network: &Network,
        beacon: &impl Beacon,
        now: Moment,
        entry: &Entry,
    ) -> Result<Accepted, Rejection> {
        let warrant = self.warrant(network, beacon, entry)?;
        let position = Position(self.position.0 + 1);
        let event = self.change(network, now, position, entry, warrant)?;
        (self.position, self.changed_ms) = (position, now.time_ms);
        let filed = event.map(|(history, event)| self.file(history, Record { position, time_ms: now.time_ms, event }));
        Ok(Accepted { position, filed })
    }

    fn warrant(&self, network: &Network, beacon: &impl Beacon, entry: &Entry) -> Result<Warrant, Rejection> {
        let committee = |id| self.partition(id).map(|partition| &partition.committee);
        match entry {
            Entry::Node { vouch, contact } => {
                vouch.admits(network, contact.signer, Role::Node)?;
                contact.verify(network).map(|()| Warrant::Signature)
            }
            Entry::Analyst(vouch) => {
                vouch.admits(network, vouch.statement.key, Role::Analyst).map(|()| Warrant::Signature)
            }
            Entry::Draw(_) if !matches!(self.draw, Draw::Due { .. }) => Err(Rejection::DrawNotDue),
            Entry::Draw(Reveal { round, proof }) => {
                beacon.value(*round, proof).map(Warrant::Seed).ok_or(Rejection::BadBeacon)
            }
            Entry::Batch(batch) => {
                let committee = committee(batch.statement.partition)?;
                batch.verify(network, committee, committee.quorum()).map(Warrant::Seats)
            }
            Entry::Holding(claim) => {
                committee(claim.statement.partition)?.seat_of(&claim.signer).ok_or(Rejection::NotAMember)?;
                claim.verify(network).map(|()| Warrant::Signature)
            }
            Entry::Resharing(resharing) => {
                let committee = committee(resharing.statement.partition)?;
                resharing.verify(network, committee, committee.quorum()).map(Warrant::Seats)
            }
            Entry::Job(request) if !self.roster.is_analyst(&request.signer) => Err(Rejection::UnknownAnalyst),
            Entry::Job(request) => request.verify(network).map(|()| Warrant::Signature),
            Entry::Outcome(outcome) => {
                let home = committee(self.jobs.home_of(&outcome.statement)?)?;
                outcome.verify(network, home, home.t() + 1).map(Warrant::Seats)
            }
        }
    }

    /// Each arm makes all of its checks before its first change.
    fn change(
        &mut self,
        network: &Network,
        now: Moment,
        at: Position,
        entry: &Entry,
        warrant: Warrant,
    ) -> Result<Option<(History, Event)>, Rejection> {
        match (entry, warrant) {
            (Entry::Node { vouch, contact }, _) => {
                let node = Node { id: contact.signer, group: vouch.signer, contact: contact.statement, joined: at };
                self.join(network, now, node).map(|()| None)
            }
            (Entry::Analyst(vouch), _) => {
                Arc::make_mut(&mut self.roster).add_analyst(vouch.statement.key).map(|()| None)
            }
            (Entry::Draw(reveal), Warrant::Seed(seed)) => self.seat(network, now, reveal.round, seed).map(|()| None),
            (Entry::Batch(batch), Warrant::Seats(signers)) => {
                let batch = &batch.statement;
                self.partition_mut(batch.partition).save(network, at, batch, signers)?;
                let present = self.present(network, at)?;
                Arc::make_mut(&mut self.jobs).note_batch(batch, present);
                Ok(Some((History::Partition(batch.partition), Event::Saved { batch: batch.clone(), signers })))
            }
            (Entry::Holding(claim), _) => {
                self.partition_mut(claim.statement.partition).claim(at, &claim.signer, &claim.statement).map(|()| None)
            }
            (Entry::Resharing(resharing), Warrant::Seats(signers)) => {
                let resharing = resharing.statement.clone();
                self.partition_mut(resharing.partition).reshare(at, &resharing, signers)?;
                Ok(Some((History::Partition(resharing.partition), Event::Reshared { resharing, signers })))
            }
            (Entry::Job(request), _) => {
                let present = self.present(network, at)?;
                Arc::make_mut(&mut self.jobs).ask(request.id(network), request, now, present)?;
                Ok(Some((History::Public, Event::Asked(request.clone()))))
            }
            (Entry::Outcome(outcome), _) => {
                Arc::make_mut(&mut self.jobs).finish(&outcome.statement, self.public.count(), now);
                Ok(Some((History::Public, Event::Answered(outcome.statement.clone()))))
            }
            (Entry::Draw(_) | Entry::Batch(_) | Entry::Resharing(_), _) => Err(Rejection::Malformed),
        }
    }

    fn join(&mut self, network: &Network, now: Moment, node: Node) -> Result<(), Rejection> {
        Arc::make_mut(&mut self.roster).add_node(node)?;
        if self.draw == Draw::Gathering && self.roster.nodes().len() >= network.parameters().founding_nodes as usize {
            self.draw = Draw::due(node.joined, now);
        }
        Ok(())
    }

    fn seat(&mut self, network: &Network, now: Moment, round: u64, seed: Digest) -> Result<(), Rejection> {
        let roster = match self.draw {
            Draw::Due { roster, .. } if self.draw.awaited_round(now.round) == Some(round) => roster,
            _ => return Err(Rejection::DrawNotDue),
        };
        let nodes: Vec<_> = self.roster.nodes().filter(|node| node.joined <= roster).copied().collect();
        let committees = draw(&nodes, network.parameters().committee_size as usize, seed);
        let count = committees.len();
        let partitions = committees.into_iter().enumerate();
        self.partitions = partitions.map(|(index, committee)| Partition::new(index, count, committee).into()).collect();
        self.draw = Draw::Made { roster, seed };
        self.epoch += 1;
        Ok(())
    }

    fn present(&self, network: &Network, position: Position) -> Result<Present, Rejection> {
        if self.partitions.is_empty() {
            return Err(Rejection::NoCommittees);
        }
        let version = Version { position, extent: self.extent() };
        Ok(Present { version, partitions: self.partitions.len(), gap: network.parameters().version_gap as usize })
    }

    fn file(&mut self, history: History, record: Record) -> Filed {
        let accumulator = match history {
            History::Public => &mut self.public,
            History::Partition(id) => &mut self.partition_mut(id).history,
        };
        let index = accumulator.count();
        accumulator.push(record.leaf());
        Filed { history, index, record }
    }

    /// For an entry whose warrant has shown that the partition exists.
    fn partition_mut(&mut self, id: PartitionId) -> &mut Partition {
        Arc::make_mut(&mut self.partitions[id.0 as usize])
    }
}
