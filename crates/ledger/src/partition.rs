//! A range of drivers, the committee that holds their rows, and who holds what.

use std::fmt;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::Digest;

use crate::boundary::Retiring;
use crate::handoff::Succession;
use crate::pack::Packing;
use crate::{
    Accumulator, Attested, Batch, Custody, Derived, Extent, Holding, Moment, Network, Position, Ranges, Rejection,
    Resharing, RowGroups, Span,
};

/// Names a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PartitionId(pub u32);

impl fmt::Display for PartitionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of a committee's seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seats(u64);

impl Seats {
    /// The most seats that a committee may have.
    pub const MAX: usize = 64;

    /// This set and one more seat, which must be below [`Seats::MAX`].
    pub fn with(self, seat: usize) -> Self {
        Self(self.0 | 1 << seat)
    }

    /// The seats that are in this set and not in the other.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// The seats that are in both sets.
    pub fn among(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Whether the set is empty.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether a seat is in the set.
    pub fn contains(self, seat: usize) -> bool {
        seat < Self::MAX && self.0 >> seat & 1 == 1
    }

    /// How many seats.
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// The seats, ascending.
    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..Self::MAX).filter(move |&seat| self.contains(seat))
    }
}

impl FromIterator<usize> for Seats {
    fn from_iter<I: IntoIterator<Item = usize>>(seats: I) -> Self {
        seats.into_iter().fold(Self::default(), Self::with)
    }
}

/// What everybody knows of a partition. Its batches are in its [`crate::History`].
///
/// It dereferences to the [`Custody`] of the *sitting* committee, which saves its batches and runs its jobs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Partition {
    /// Its name.
    pub id: PartitionId,
    /// Its drivers.
    pub range: Span,
    /// How many handoffs it has finished.
    pub handoffs: u64,
    /// How much it holds. Of what was saved before a split, each half counts every batch, and its own drivers' uploads.
    pub extent: Extent,
    /// How much of that is in the lower half of its range, but for the [`uncounted`](Self::uncounted) batches.
    pub(crate) lower: Extent,
    /// The digest of its last batch, or zeros.
    pub head: Digest,
    /// The position of its first batch. It is empty in every version before that and, after a split, perhaps in later ones.
    pub first_saved: Option<Position>,
    /// Its batches.
    pub history: Accumulator,
    /// Those that the member groups have given up as lost.
    pub lost: Ranges,
    /// The history as it was when all of them last had been. Nobody keeps those records.
    pub forgotten: Accumulator,
    pub(crate) sitting: Custody,
    pub(crate) succession: Succession,
    #[borsh(skip)]
    pub(crate) row_groups: RowGroups,
    #[borsh(skip)]
    pub(crate) retiring: Retiring,
    #[borsh(skip)]
    pub(crate) packing: Packing,
    #[borsh(skip)]
    pub(crate) summaries: crate::summary::Summaries,
    #[borsh(skip)]
    pub(crate) archive: crate::archive::Archive,
    #[borsh(skip)]
    pub(crate) sizes: crate::sizes::Sizes,
}

impl Deref for Partition {
    type Target = Custody;

    fn deref(&self) -> &Custody {
        &self.sitting
    }
}

impl Partition {
    /// Number `index` of `count` partitions with equal ranges.
    pub(crate) fn new(index: usize, count: usize, committee: Committee, now: Moment) -> Self {
        let mut succession = Succession::default();
        succession.seated_ms = now.time_ms;
        Self {
            id: PartitionId(index as u32),
            range: Span::part(index, count),
            sitting: Custody::new(0, committee, Accumulator::default(), &Ranges::default()),
            succession,
            handoffs: 0,
            extent: Extent::default(),
            lower: Extent::default(),
            head: Digest::default(),
            first_saved: None,
            history: Accumulator::default(),
            lost: Ranges::default(),
            forgotten: Accumulator::default(),
            row_groups: RowGroups::default(),
            retiring: Retiring::default(),
            packing: Packing::default(),
            summaries: Default::default(),
            archive: Default::default(),
            sizes: Default::default(),
        }
    }

    /// Whether a driver's rows lie here.
    pub fn covers(&self, driver: &PublicKey) -> bool {
        self.range.covers(driver)
    }

    /// Every committee that may hold shares of it.
    pub fn custodies(&self) -> impl Iterator<Item = &Custody> {
        self.outgoing().chain([&self.sitting]).chain(self.incoming())
    }

    /// One of those.
    pub fn custody(&self, tenure: u64) -> Option<&Custody> {
        self.custodies().find(|custody| custody.tenure == tenure)
    }

    /// The drivers whose rows one of those has.
    pub fn range_of(&self, custody: &Custody) -> Span {
        custody.origin.map_or(self.range, |origin| origin.range)
    }

    /// The history as it was when the oldest of those was drawn. A committee is seated only once it has read that much, so
    /// nobody else need keep it.
    pub fn archived(&self) -> &Accumulator {
        let drawn = self.custodies().map(|custody| &custody.drawn_after);
        drawn.min_by_key(|history| history.count()).expect("one committee sits")
    }

    /// Whether a committee may be given new sharings.
    pub fn receives(&self, tenure: u64) -> bool {
        self.sitting.tenure == tenure || self.incoming().is_some_and(|incoming| incoming.tenure == tenure)
    }

    /// That of the next tenure, which has nothing yet.
    pub(crate) fn next_custody(&mut self, committee: Committee) -> Custody {
        let mut custody = Custody::new(self.succession.next_tenure(), committee, self.history.clone(), &self.lost);
        custody.retired = self.retired.clone();
        custody
    }

    pub(crate) fn custodies_mut(&mut self) -> impl Iterator<Item = &mut Custody> {
        let Succession { incoming, outgoing, .. } = &mut self.succession;
        outgoing.iter_mut().map(|(custody, _)| custody).chain([&mut self.sitting]).chain(incoming)
    }

    pub(crate) fn custody_mut(&mut self, tenure: u64) -> Result<&mut Custody, Rejection> {
        self.custodies_mut().find(|custody| custody.tenure == tenure).ok_or(Rejection::Outdated)
    }

    pub(crate) fn save(&mut self, at: Position, batch: &Batch, by: Seats) -> Result<(), Rejection> {
        let digest = batch.head();
        if digest == self.head {
            return Err(Rejection::Repeated);
        } else if batch.number > self.extent.batches {
            return Err(Rejection::Premature);
        } else if (batch.number, batch.previous) != (self.extent.batches, self.head) {
            return Err(Rejection::NotTheSuccessor);
        } else if !batch.uploads.iter().all(|upload| self.covers(&upload.driver)) {
            return Err(Rejection::WrongPartition);
        }
        self.head = digest;
        self.extent = self.extent + batch.extent();
        self.lower = self.lower + batch.extent_in(self.range.halves().0);
        self.first_saved.get_or_insert(at);
        for custody in self.custodies_mut() {
            let holders = if custody.tenure == batch.tenure { by } else { Seats::default() };
            custody.set_holders(&(batch.number..batch.number + 1).into(), holders);
        }
        Ok(())
    }

    pub(crate) fn claim(
        &mut self,
        at: Position,
        now: Moment,
        member: &PublicKey,
        claim: &Holding,
    ) -> Result<(), Rejection> {
        if claim.as_of >= at || claim.batches > self.extent.batches {
            return Err(Rejection::Premature);
        }
        self.custody_mut(claim.tenure)?.claim(at, now.time_ms, member, claim)
    }

    /// Returns the signers, and the batches that it counts for.
    pub(crate) fn reshare(
        &mut self,
        network: &Network,
        at: Position,
        now: Moment,
        attested: &Attested<Resharing>,
    ) -> Result<(Seats, Ranges), Rejection> {
        let (tenure, batches) = (attested.statement.tenure, attested.statement.batches().ok_or(Rejection::Malformed)?);
        let has_packs = !batches.is_tidy_below(Derived::SERIES);
        // A load that was on its way as its batches were retired counts for none of those.
        let batches = self.retired.stood_for(&batches.without(self.retired.batches()));
        if Derived::are(&batches) {
            return self.reshare_derived(network, at, now, (attested, &batches)).map(|signers| (signers, batches));
        } else if !batches.is_tidy_below(self.extent.batches) {
            return Err(Rejection::Premature);
        } else if has_packs && attested.statement.made_ms <= self.packing.retired_ms {
            // Its signers may have passed holders over as lightly as for any derived batch.
            return Err(Rejection::Outdated);
        } else if !self.receives(tenure) {
            return Err(Rejection::Outdated);
        } else if attested.statement.loads.iter().flat_map(|load| &load.from).any(|&from| self.custody(from).is_none())
        {
            // Its seats may have been taken since, and the signers may not have heard of its Release.
            return Err(Rejection::Outdated);
        }
        let stocks = tenure == self.tenure && batches.meets(self.unshared());
        let advances = self.would_advance(tenure, &batches);
        let custody = self.custody_mut(tenure)?;
        let signers = attested.verify(network, &custody.committee, custody.committee.quorum())?;
        let taken = custody.reshare(network.rules, at, now.time_ms, &attested.statement, signers)?;
        if stocks {
            self.succession.stocked_ms = now.time_ms;
        }
        if advances {
            self.succession.advance(now);
        }
        Ok((signers, taken))
    }
}
