//! Derived batches: what a committee has worked out from its saved batches, and keeps as it keeps those.
//!
//! A partition's batches are cut into *row groups*. A derived batch holds one set of columns for one row group, and its number says
//! which, for good. It is sealed, stored, handed over, topped up and rescued like a saved batch. But it can be made again, so
//! nothing that protects the saved ones counts it, and a handoff waits for it only while it is arriving. For a [pack](crate::pack) that
//! holds until its sources are retired.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::{ColumnSet, Rate};
use ledgerline_sharing::Digest;

use crate::upheaval::Upheaval;
use crate::{
    Attested, Custody, Feature, Load, Moment, Network, Parameters, Partition, PartitionId, Position, Ranges, Rejection,
    Resharing, Roster, RowGroups, Rules, Seats, Statement, Stride, Update,
};

/// How long a step of a handoff waits for the next derived batch to arrive.
const PATIENCE_MS: u64 = 60_000;
/// All of them together may take this much longer than the saved batches did. Liars could else let one through each minute, for hours.
const MOST_EXTRA_MS: u64 = 300_000;

/// What a derived batch holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// More columns for the trips of a row group.
    Columns(ColumnSet),
    /// The trips of a row group themselves, in a few elements each.
    Pack,
    /// One page of a [`Summary`](crate::Summary).
    Summary,
    /// One generation of the [key table](crate::archive::Table).
    Table,
    /// The running figures of a row group's logbooks.
    Figures(Rate),
}

impl Kind {
    /// The multiple of [`Derived::SERIES`] that its batches are numbered from.
    fn series(self) -> u64 {
        match self {
            Self::Columns(set) => 1 + set as u64,
            Self::Pack => 32,
            Self::Summary => 31,
            Self::Table => 33,
            Self::Figures(rate) => 20 + rate as u64,
        }
    }

    fn of_series(series: u64) -> Option<Self> {
        ColumnSet::ALL
            .map(Self::Columns)
            .into_iter()
            .chain([Self::Pack, Self::Summary, Self::Table])
            .chain(Rate::ALL.map(Self::Figures))
            .find(|kind| kind.series() == series)
    }
}

/// Names a derived batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Derived {
    /// What it holds.
    pub kind: Kind,
    /// Which of that kind it is. For columns, figures and packs, that is its row group.
    pub index: u32,
}

impl Derived {
    /// Each kind's batches are numbered from its own multiple of this, and saved batches from zero.
    pub const SERIES: u64 = 1 << 56;

    /// One set of columns for one row group.
    pub fn columns(set: ColumnSet, group: u32) -> Self {
        Self { kind: Kind::Columns(set), index: group }
    }

    /// One rate's running figures for one row group.
    pub fn figures(rate: Rate, group: u32) -> Self {
        Self { kind: Kind::Figures(rate), index: group }
    }

    /// The pack of one row group.
    pub fn pack(group: u32) -> Self {
        Self { kind: Kind::Pack, index: group }
    }

    /// Whether the batch of some number is a pack.
    pub fn is_pack(number: u64) -> bool {
        number / Self::SERIES == Kind::Pack.series()
    }

    /// Whether it is a key table.
    pub fn is_table(number: u64) -> bool {
        number / Self::SERIES == Kind::Table.series()
    }

    /// Whether it goes in a repair session of its own, since it has a directory that may be megabytes.
    pub fn travels_alone(number: u64) -> bool {
        Self::is_pack(number) || Self::is_table(number)
    }

    /// The row group whose rows it has, if any.
    pub fn row_group(self) -> Option<u32> {
        match self.kind {
            Kind::Columns(_) | Kind::Pack | Kind::Figures(_) => Some(self.index),
            Kind::Summary | Kind::Table => None,
        }
    }

    /// Its number among the partition's batches.
    pub fn number(self) -> u64 {
        self.kind.series() * Self::SERIES + u64::from(self.index)
    }

    /// What the batch of some number holds, unless it is a saved one.
    pub fn numbered(number: u64) -> Option<Self> {
        Some(Self { kind: Kind::of_series(number / Self::SERIES)?, index: (number % Self::SERIES).try_into().ok()? })
    }

    /// Whether some batches are derived ones. No entry and no repair session mixes them with saved ones.
    pub fn are(batches: &Ranges) -> bool {
        batches.as_slice().first().is_some_and(|first| first.start >= Self::SERIES)
    }
}

impl Parameters {
    /// A row group ends with the batch that brings it to so many rows.
    pub fn row_group_rows(&self) -> u64 {
        (self.partition_rows / 64).clamp(1, 1 << 15)
    }
}

/// A member's word that a job has read a set of columns. Only sets that are in demand are made and kept, since each adds to every handoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Demand {
    /// The set. Under rules 2 and 3 it could be the summary.
    pub kind: Kind,
    /// When, by the council's clock.
    pub made_ms: u64,
}

impl Demand {
    /// A set is dropped at the first draw after this long.
    pub const LIFE_MS: u64 = 7 * Self::RENEWAL_MS;
    /// The log takes a demand for one set only so often.
    pub const RENEWAL_MS: u64 = 86_400_000;
}

impl Statement for Demand {
    const DOMAIN: &'static str = "demand";
}

/// A derived batch that the signers have worked out together, and hold.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Derivation {
    /// The partition.
    pub partition: PartitionId,
    /// The signers' committee, which sits.
    pub tenure: u64,
    /// When they signed, as in a [`Resharing`].
    pub made_ms: u64,
    /// Which batch.
    pub batch: Derived,
    /// The saved batches of its row group. The state has no batch's size, so the first derivation of a group says where that ends.
    pub sources: Ranges,
    /// Only a page of a summary has one. Its sources are the batches that it counts.
    pub update: Option<Update>,
    /// The name of the attempt's result that sealed it.
    pub transcript: Digest,
}

impl Derivation {
    /// What the committee's history has of it: a load that came from nobody.
    pub fn resharing(&self) -> Resharing {
        let transcripts = Digest::of("derived sharing", &(&self.sources, self.transcript));
        let load = Load { from: Vec::new(), batches: Ranges::from_iter([self.batch.number()]), transcripts };
        let Self { partition, tenure, made_ms, .. } = *self;
        Resharing { partition, tenure, made_ms, loads: vec![load], passed_over: Seats::default(), sponsor: None }
    }

    /// The name of its sharing.
    pub fn sharing(&self) -> Digest {
        self.resharing().loads[0].sharing(self.partition, self.tenure, self.batch.number())
    }
}

impl Statement for Derivation {
    const DOMAIN: &'static str = "derivation";
    const IS_OF_AN_ERA: bool = true;
    const IS_OF_RULES_SINCE: Option<Feature> = Resharing::IS_OF_RULES_SINCE;
}

/// A member's word that its disk has lost some derived batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Disclaimer {
    /// The partition.
    pub partition: PartitionId,
    /// The member's committee.
    pub tenure: u64,
    /// When, by the council's clock. It counts for as long as a [`Resharing`] does.
    pub made_ms: u64,
    /// Their numbers.
    pub batches: Ranges,
}

impl Statement for Disclaimer {
    const DOMAIN: &'static str = "disclaimer";
    const IS_OF_AN_ERA: bool = true;
}

/// One committee's derived batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DerivedHoldings {
    /// The holders of the current sharing of each that it has had.
    holders: BTreeMap<u64, Seats>,
    /// The position at which it last got a sharing of any, or 0.
    pub reshared: Position,
    /// Once it has been handed any, when its handoff stops waiting for the rest.
    deadline_ms: Option<u64>,
}

impl DerivedHoldings {
    pub(crate) fn holders_of(&self, batch: u64) -> Seats {
        self.holders.get(&batch).copied().unwrap_or_default()
    }

    pub(crate) fn set_holders(&mut self, batch: Derived, holders: Seats) {
        self.holders.extend((!holders.is_empty()).then_some((batch.number(), holders)));
    }

    /// Those whose holders pass a test.
    pub fn held_by(&self, test: impl Fn(Seats) -> bool) -> Ranges {
        self.holders.iter().filter(|(_, holders)| test(**holders)).map(|(&number, _)| number).collect()
    }

    fn are_awaited(&self, now: Moment) -> bool {
        self.deadline_ms.is_none_or(|deadline_ms| now.time_ms < deadline_ms)
    }

    fn retain(&mut self, stays: impl Fn(Derived) -> bool) {
        self.holders.retain(|&number, _| Derived::numbered(number).is_some_and(&stays));
    }
}

impl Custody {
    /// The derived batches that so many of its members hold, who also serve.
    pub fn derived_held(&self, needed: usize, roster: &Roster) -> Ranges {
        let serving = roster.serving(&self.committee);
        self.derived.held_by(|holders| holders.among(serving).count() >= needed)
    }

    /// A holder that does not sign is passed over without more ado, and is topped up again.
    pub(crate) fn hold_derived(
        &mut self,
        rules: Rules,
        at: Position,
        now: Moment,
        resharing: &Resharing,
        by: Seats,
    ) -> Result<(), Rejection> {
        self.check_fresh(rules, now.time_ms, resharing)?;
        self.remember(rules, now.time_ms, resharing);
        self.derived.reshared = at;
        self.derived.holders.extend(resharing.loads.iter().flat_map(|load| load.batches.iter()).map(|it| (it, by)));
        Ok(())
    }

    pub(crate) fn disclaim(
        &mut self,
        rules: Rules,
        now: Moment,
        member: &PublicKey,
        said: &Disclaimer,
    ) -> Result<(), Rejection> {
        let seat = self.committee.seat_of(member).ok_or(Rejection::NotAMember)?;
        if !said.batches.is_tidy_below(u64::MAX) {
            return Err(Rejection::Malformed);
        } else if now.time_ms.abs_diff(said.made_ms) > Resharing::life_ms(rules) {
            return Err(Rejection::Outdated);
        }
        let listed = self.derived.holders.iter_mut().filter(|it| it.1.contains(seat) && said.batches.contains(*it.0));
        let lost = listed.map(|(_, holders)| *holders = holders.without(Seats::default().with(seat))).count();
        (lost > 0).then_some(()).ok_or(Rejection::Repeated)
    }
}

impl Partition {
    /// The saved batches of each row group.
    pub fn row_groups(&self) -> &RowGroups {
        &self.row_groups
    }

    /// The saved batches that are in none, and are neither lost nor archived. The next row group has the first of these.
    pub fn ungrouped(&self) -> Ranges {
        let all = Ranges::from(self.boundary().batches()..self.extent.batches);
        self.row_groups.groups.iter().chain([&self.lost]).fold(all, |rest, group| rest.without(group))
    }

    /// The derived batches that some committee has enough holders of to rescue them.
    pub fn derived_within_reach(&self, roster: &Roster) -> Ranges {
        let mut all = Ranges::default();
        self.custodies().for_each(|custody| all.add(&custody.derived_held(custody.committee.t() + 1, roster)));
        all
    }

    /// Whether a step waits for derived batches that are arriving. Jobs would be slow after a Seat without them, and a Release
    /// would have them made again. A Seat that makes the saved batches safer never waits.
    pub fn awaits_derived(&self, rules: Rules, stride: Stride, roster: &Roster, now: Moment) -> bool {
        let (receiver, sender) = match (stride, self.incoming()) {
            (Stride::Seat, Some(incoming)) => {
                let holders = self.holders_of_all(&(0..self.succession.bulk).into());
                let working = holders.among(roster.serving(&self.committee)).without(self.resigned);
                let serves = |member: &PublicKey| roster.serves(member);
                let is_whole = incoming.vacancies(serves) == 0
                    || (rules.has(Feature::SpareSeats) && self.bears_vacancies(rules, roster, serves));
                (incoming, (is_whole && working.count() > self.committee.quorum()).then_some(&self.sitting))
            }
            (Stride::Release(tenure), None) => (&self.sitting, self.custody(tenure)),
            (Stride::Release(tenure), _) if rules.has(Feature::StandingSummaries) => {
                (&self.sitting, self.custody(tenure))
            }
            _ => return false,
        };
        let mut to_come = sender.map(|it| it.derived_held(it.committee.t() + 1, roster)).unwrap_or_default();
        if stride != Stride::Seat && self.incoming().is_some() {
            // A committee that is being replaced fetches no others.
            to_come = to_come.without(&self.ahead().fold(to_come.clone(), |rest, set| rest.without(&set)));
        }
        let is_being_updated = stride == Stride::Seat && sender.is_some() && self.has_confined_summary();
        now.time_ms < self.succession.advanced_ms.saturating_add(PATIENCE_MS)
            && receiver.derived.are_awaited(now)
            && (is_being_updated || to_come.iter().any(|batch| !receiver.derived.holders.contains_key(&batch)))
    }

    /// Takes a derived batch that is due. Returns the signers.
    pub(crate) fn derive(
        &mut self,
        network: &Network,
        at: Position,
        now: Moment,
        attested: &Attested<Derivation>,
    ) -> Result<Seats, Rejection> {
        let Derivation { tenure, batch, sources, .. } = &attested.statement;
        let committee = &self.custody(*tenure).ok_or(Rejection::Outdated)?.committee;
        let signers = attested.verify(network, committee, committee.quorum())?;
        let known = self.row_groups.get(batch.index);
        let next = || sources.as_slice().last().map(|last| self.ungrouped().below(last.end));
        if known.cloned().or_else(next).as_ref() != Some(sources) {
            return Err(Rejection::Outdated);
        }
        let is_new = known.is_none();
        let resharing = attested.statement.resharing();
        if self.retired.sources(batch.number()).is_some() {
            // Its last holders are too few to be of use.
            let resharing = Resharing { passed_over: (0..committee.n()).collect(), ..resharing };
            self.custody_mut(*tenure)?.reshare(network.rules, at, now.time_ms, &resharing, signers)?;
        } else {
            self.sitting.hold_derived(network.rules, at, now, &resharing, signers)?;
        }
        self.row_groups.groups.extend(is_new.then(|| sources.clone()));
        Ok(signers)
    }

    /// Takes new sharings of derived batches, and returns the signers. It changes nothing that saved batches depend on.
    pub(crate) fn reshare_derived(
        &mut self,
        network: &Network,
        at: Position,
        now: Moment,
        (attested, batches): (&Attested<Resharing>, &Ranges),
    ) -> Result<Seats, Rejection> {
        let resharing @ &Resharing { tenure, .. } = &attested.statement;
        let was_sent = |load: &Load| matches!(load.from[..], [from] if self.has_batches(from, &load.batches));
        if resharing.sponsor.is_some() {
            return Err(Rejection::Malformed);
        } else if !self.receives(tenure) || !resharing.loads.iter().all(was_sent) {
            return Err(Rejection::Outdated);
        }
        // Or else liars could keep a handoff of the saved batches from counting as stuck.
        let has_the_rest = self.latest().unshared().below(self.succession.bulk).is_empty();
        let advances = tenure == self.latest().tenure && has_the_rest && !self.has_batches(tenure, batches);
        let taken_ms = now.time_ms.saturating_sub(self.succession.drawn_ms);
        let is_irreplaceable = self.has_confirmed_page(batches);
        let custody = self.custody_mut(tenure)?;
        let signers = attested.verify(network, &custody.committee, custody.committee.quorum())?;
        if signers.without(custody.holders_of_all(batches)).is_empty() {
            return Err(Rejection::NoNewHolder);
        } else if is_irreplaceable
            && !custody.holders_of_any(batches).without(signers).without(resharing.passed_over).is_empty()
        {
            return Err(Rejection::HolderLeftOut);
        }
        custody.hold_derived(network.rules, at, now, resharing, signers)?;
        if advances {
            custody
                .derived
                .deadline_ms
                .get_or_insert(now.time_ms.saturating_add(taken_ms).saturating_add(MOST_EXTRA_MS));
        }
        if advances && custody.derived.are_awaited(now) {
            self.succession.advance(now);
        }
        Ok(signers)
    }

    /// Whether a committee may be asked for some batches: the log has saved them, or it has had them if they are derived. An heir
    /// may have the key table.
    pub fn has_batches(&self, tenure: u64, batches: &Ranges) -> bool {
        let batches = &self.retired.stood_for(batches);
        let is_table = |batch| self.archive.table().is_some_and(|table| table.number() == batch);
        let has =
            |it: &Custody, batch| it.derived.holders.contains_key(&batch) || (it.origin.is_some() && is_table(batch));
        self.custody(tenure).is_some_and(|custody| match Derived::are(batches) {
            true => batches.iter().all(|batch| has(custody, batch)),
            false => batches.is_tidy_below(self.extent.batches),
        })
    }

    /// Empties the row groups that have lost a batch.
    pub(crate) fn dissolve_row_groups(&mut self, rules: Rules) {
        self.row_groups.dissolve(&self.lost);
        self.undergo(Upheaval::Loss(rules));
        self.set_retired(&self.retired.packs());
    }

    /// The others are handed on no more, and so go when the stores that have them are erased.
    pub(crate) fn retain_derived(&mut self, stays: impl Fn(Derived) -> bool) {
        self.custodies_mut().for_each(|custody| custody.derived.retain(&stays));
        self.packing.confirmed_ms.retain(|&group, _| stays(Derived::pack(group)));
    }
}
