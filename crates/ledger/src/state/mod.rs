//! The state, and what can be read from it.

mod answered;
mod apply;
mod archiving;
mod dates;
mod deferring;
mod deriving;
mod encoding;
mod exclude;
mod extension;
mod fifth;
mod filling;
mod fourth;
mod guessing;
mod heirlooms;
mod heirs;
mod holding;
mod packing;
mod postponing;
mod records;
mod registering;
mod restoring;
mod retiring;
mod returning;
mod revising;
mod salvaging;
mod sampling;
mod slotting;
mod standing;
mod third;
mod upgrade;

pub use self::restoring::Scan;

use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

pub use self::apply::Accepted;
use self::extension::Extension;
use self::fifth::Fifth;
pub use self::filling::Filling;
use self::fourth::Fourth;
use self::heirs::Search;
use crate::clock::Clock;
use crate::landmarks::Landmarks;
use crate::registration::Registrations;
use crate::split::Growth;
use crate::verdict::Witnesses;
use crate::{
    Accumulator, Attested, Cities, Council, Custody, Draw, Era, Exclusions, Extent, History, JobId, Jobs, Named,
    Network, Partition, PartitionId, Position, Rejection, Roster, Span, Statement, Volumes,
};

/// What the log adds up to. A clone shares the large parts, and a change copies only the part that it touches.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    position: Position,
    changed_ms: u64,
    marked: Digest,
    clock: Clock,
    pub(crate) landmarks: Arc<Landmarks>,
    registrations: Registrations,
    roster: Arc<Roster>,
    cities: Arc<Cities>,
    council: Arc<Council>,
    partitions: Vec<Arc<Partition>>,
    searches: Arc<Vec<Search>>,
    growth: Growth,
    jobs: Arc<Jobs>,
    exclusions: Arc<Exclusions>,
    verdicts: Arc<Vec<Named>>,
    pub(crate) witnesses: Arc<Witnesses>,
    public: Arc<Volumes>,
    pub(crate) extension: Extension,
    pub(crate) fourth: Fourth,
    /// Every new field goes in here.
    pub(crate) fifth: Fifth,
}

impl State {
    /// The position of the last entry that counted.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The era of the last decree.
    pub fn era(&self) -> Era {
        self.council.restarts().last().map_or(Era::default(), |restart| restart.era)
    }

    /// When the state last changed.
    pub fn changed_ms(&self) -> u64 {
        self.changed_ms
    }

    /// Where the [trail](crate::Trail) of every mark so far leads.
    pub fn marked(&self) -> Digest {
        self.marked
    }

    /// How many epochs have begun.
    pub fn epoch(&self) -> u64 {
        self.registrations.epoch
    }

    /// The number of the latest registration.
    pub fn registration(&self) -> u64 {
        self.registrations.number
    }

    pub(crate) fn clock(&self) -> &Clock {
        &self.clock
    }

    /// Where the draw stands.
    pub fn draw(&self) -> Draw {
        self.registrations.draw
    }

    /// The nodes and analysts.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The cities that have been added.
    pub fn cities(&self) -> &Cities {
        &self.cities
    }

    /// Who orders the log.
    pub fn council(&self) -> &Council {
        &self.council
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
        let place = Span::locate(driver);
        self.partitions().find(|partition| partition.range.contains(place)).ok_or(Rejection::NoCommittees)
    }

    /// Every committee of a node that is not yet released, each with its partition and the node's seat.
    pub fn custodies_of(&self, node: PublicKey) -> impl Iterator<Item = (&Partition, &Custody, usize)> {
        self.partitions().flat_map(move |partition| {
            partition.custodies().filter_map(move |it| Some((partition, it, it.committee.seat_of(&node)?)))
        })
    }

    /// Whether a node has asked to leave, holds nothing, and is in no draw that is yet to be made.
    pub fn has_let_go(&self, node: &PublicKey) -> bool {
        let is_drawing = matches!(self.registrations.draw, Draw::Due { .. });
        self.roster.is_leaving(node) && !is_drawing && self.custodies_of(*node).next().is_none()
    }

    /// The partitions on whose sitting committees a node is, each with its seat.
    pub fn seats_of(&self, node: PublicKey) -> impl Iterator<Item = (&Partition, usize)> {
        self.partitions().filter_map(move |partition| Some((partition, partition.committee.seat_of(&node)?)))
    }

    /// The jobs and versions.
    pub fn jobs(&self) -> &Jobs {
        &self.jobs
    }

    /// What versions leave out.
    pub fn exclusions(&self) -> &Exclusions {
        &self.exclusions
    }

    /// The nodes that have been named, earliest first.
    pub fn verdicts(&self) -> &[Named] {
        &self.verdicts
    }

    /// How much the network holds.
    pub fn extent(&self) -> Extent {
        self.partitions().fold(Extent::default(), |sum, partition| sum + partition.extent)
    }

    /// The public history.
    pub fn public(&self) -> &Volumes {
        &self.public
    }

    /// The partitions whose committees keep a volume of it, once that is old: the one that it falls to, and the next few.
    pub fn keepers_of(&self, volume: u64) -> impl Iterator<Item = &Partition> {
        let first = self.partitions().position(|partition| partition.range.contains(Volumes::place(volume)));
        let round = self.partitions.iter().cycle().skip(first.unwrap_or(0));
        round.take(Volumes::KEEPERS.min(self.partitions.len())).map(Arc::as_ref)
    }

    /// The commitment to a history.
    pub fn history(&self, history: History) -> Result<&Accumulator, Rejection> {
        match history {
            History::Public(volume) => self.public.get(volume).ok_or(Rejection::Premature),
            History::Partition(id) => Ok(&self.partition(id)?.history),
            History::Custody(id, tenure) => {
                Ok(&self.partition(id)?.custody(tenure).ok_or(Rejection::Outdated)?.resharings)
            }
        }
    }

    /// The most that any one partition holds.
    pub fn widest(&self) -> Extent {
        self.partitions().fold(Extent::default(), |most, partition| most.each(partition.extent, u64::max))
    }

    /// Checks that t+1 members of a running job's home have signed something. Returns the job's version.
    pub fn check_at_home(
        &self,
        network: &Network,
        job: &JobId,
        attested: &Attested<impl Statement>,
    ) -> Result<Position, Rejection> {
        let (version, home) = self.jobs.running(job)?;
        let home = &self.partition(home)?.committee;
        attested.verify(&network.in_era(self.era()).under(self.rules()), home, home.t() + 1).map(|_| version)
    }
}
