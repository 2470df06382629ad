//! Leaving uploads out of later versions: the one exception to "a version holds all that was acknowledged".
//!
//! What a version leaves out is a function of its position, and never changes. Two versions can be subtracted, so drivers'
//! exclusions take effect together. They are kept in the state, where every node and client finds them without asking anybody.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::archive::ArchivedWithdrawal;
use crate::{
    Abort, Batch, Enrolment, Event, Feature, Job, Moment, Network, Outage, PartitionId, Position, Proved, Ranges,
    Rejection, Resolved, Rules, Signed, Span, State, Statement, Upload,
};

/// How long an exclusion waits for others to take effect with.
const LONGEST_WAIT_MS: u64 = 30 * 86_400_000;
/// How far a withdrawal's time may be from the log's. One that is held back cannot surprise its driver for longer.
const WITHDRAWAL_LIFE_MS: u64 = 3_600_000;
/// How long the groups have to sign for unreadable objects.
const UNREADABLE_LIFE_MS: u64 = 3 * 86_400_000;

/// The entry that excludes uploads.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "entries are decoded and used one at a time")]
pub enum Exclusion {
    /// A driver withdraws its own, whose shares are then erased.
    ByDriver(Signed<Withdrawal>),
    /// A majority of the member groups excludes some.
    ByGroups(Resolved<Target>),
    /// A driver withdraws its own, of which the first is in the archive.
    OfArchived(Signed<ArchivedWithdrawal>),
}

/// A driver's word that it takes back all that it has saved so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Withdrawal {
    /// Its signer's.
    pub enrolment: Enrolment,
    /// The number of the batch with the first upload that it takes back. The versions before that outlive the erasure.
    pub batch: u64,
    /// That batch's record. Without it a driver could have versions refused that hold nothing of its own.
    pub receipt: Proved,
    /// The position of the last upload that it takes back. So one that is held back takes none that were saved since.
    pub through: Position,
    /// When it was made, in Unix time.
    pub made_ms: u64,
}

impl Withdrawal {
    /// A driver's withdrawal of this number also ends its enrolment, which bounds what one driver can add to the state.
    pub const LAST: usize = 16;

    /// Whether the log takes one of some date.
    pub fn is_timely(made_ms: u64, now: Moment) -> bool {
        made_ms.abs_diff(now.unix_ms()) <= WITHDRAWAL_LIFE_MS
    }

    /// The position of the first upload that it takes back.
    pub fn first_saved(&self) -> Position {
        self.receipt.record.position
    }

    /// Whether that upload has any trips.
    pub(crate) fn begins_with_trips(&self) -> bool {
        let has_trips = |upload: &Upload| upload.driver == self.enrolment.driver && !upload.runs.is_empty();
        matches!(&self.receipt.record.event, Event::Saved { batch, .. } if batch.uploads.iter().any(has_trips))
    }
}

impl Statement for Withdrawal {
    const DOMAIN: &'static str = "withdrawal";
}

impl Signed<Withdrawal> {
    /// A receipt's proof goes out of date as the history grows, the sooner the younger it is. The driver then gets another.
    pub(crate) fn check(&self, network: &Network, state: &State, now: Moment) -> Result<(), Rejection> {
        let (driver, Withdrawal { enrolment, batch, receipt, through, made_ms }) = (self.signer, &self.statement);
        let is_its = |it: &Batch| it.uploads.iter().any(|upload| upload.driver == driver);
        check_withdrawal(state, now, (driver, enrolment), (receipt.record.position..=*through, *made_ms))?;
        if !matches!(&receipt.record.event, Event::Saved { batch, .. } if is_its(batch)) {
            return Err(Rejection::Malformed);
        }
        let partition = state.partition_of(&driver)?;
        if !receipt.holds(&partition.history, *batch) || Some(receipt.record.position) <= partition.keyed_until() {
            return Err(Rejection::Outdated);
        }
        enrolment.verify(network).and_then(|()| self.verify(network))
    }
}

impl Signed<ArchivedWithdrawal> {
    /// Returns the position of the first upload that it takes back.
    pub(crate) fn check(&self, network: &Network, state: &State, now: Moment) -> Result<Position, Rejection> {
        let (driver, ArchivedWithdrawal { enrolment, first, through, made_ms, .. }) = (self.signer, &self.statement);
        check_withdrawal(state, now, (driver, enrolment), (*first..=*through, *made_ms))?;
        let partition = state.partition_of(&driver)?;
        let first = self.statement.first_keyed(partition.archive())?;
        // A later upload may share the key of its last, and that key could then never be erased.
        if Some(*through) < partition.keyed_until() {
            return Err(Rejection::Outdated);
        }
        enrolment.verify(network).and_then(|()| self.verify(network)).map(|()| first)
    }
}

/// Checks all of a withdrawal but its signatures, and the proof of its first upload.
fn check_withdrawal(
    state: &State,
    now: Moment,
    (driver, enrolment): (PublicKey, &Enrolment),
    (saved, made_ms): (RangeInclusive<Position>, u64),
) -> Result<(), Rejection> {
    if enrolment.driver != driver {
        Err(Rejection::NotEnrolled)
    } else if !Withdrawal::is_timely(made_ms, now) {
        Err(Rejection::Expired)
    } else if !state.exclusions().may_withdraw(state.rules(), &driver, *saved.start()) {
        Err(Rejection::Repeated)
    } else if *saved.end() > state.position() {
        Err(Rejection::Premature)
    } else if saved.is_empty() {
        Err(Rejection::Malformed)
    } else {
        Ok(())
    }
}

/// What the member groups exclude.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Target {
    /// All of a pseudonym's uploads. This also revokes its enrolment.
    Driver(PublicKey),
    /// Batches that too few members hold.
    Lost {
        /// Whose.
        partition: PartitionId,
        /// When, and by what measure.
        outage: Outage,
        /// Their numbers.
        batches: Ranges,
    },
    /// Retired batches whose object has too few fragments left. It takes a [recount](crate::archive::Recount) too.
    Unreadable {
        /// Whose.
        partition: PartitionId,
        /// When the first group found so, by the council's clock.
        begun_ms: u64,
        /// Their numbers.
        batches: Ranges,
    },
}

impl Target {
    /// Whether signatures for unreadable objects count at some time.
    pub fn is_current(begun_ms: u64, now: Moment) -> bool {
        now.time_ms.checked_sub(begun_ms).is_some_and(|age_ms| age_ms <= UNREADABLE_LIFE_MS)
    }
}

impl Statement for Target {
    const DOMAIN: &'static str = "exclusion";
    const IS_OF_AN_ERA: bool = true;
}

/// Something that a version leaves out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Excluded {
    /// Those of a driver's uploads that were saved at some positions.
    Uploads {
        /// The pseudonym.
        driver: PublicKey,
        /// The positions.
        saved: RangeInclusive<Position>,
        /// Why.
        ground: Ground,
    },
    /// Some batches of a partition.
    Lost(PartitionId, Ranges),
}

/// Why a driver's uploads are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ground {
    /// The driver withdrew them.
    Withdrawn,
    /// The member groups revoked the driver's enrolment.
    Revoked,
    /// They replace uploads whose withdrawal has yet to take effect. With both, a trip could count twice.
    Replacement,
}

/// One exclusion of a driver's uploads.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Removal {
    ground: Ground,
    /// The positions of the uploads. It ends at the last that was signed for, or at [`FOR_GOOD`].
    pub saved: RangeInclusive<Position>,
    /// The first version that leaves them out.
    effective: Option<Position>,
    /// The position of the driver's first upload while it waited for that.
    replaced: Option<Position>,
    /// The first of the partition's committees that is not given their shares.
    erased: Option<u64>,
}

const FOR_GOOD: Position = Position(u64::MAX);

impl Removal {
    /// Whether it had been logged when an upload of its driver's was saved.
    pub fn precedes(&self, saved: Position) -> bool {
        self.effective.into_iter().chain(self.replaced).any(|at| at <= saved)
    }

    pub fn is_in_effect(&self, at: Position) -> bool {
        self.effective.is_some_and(|effective| effective <= at)
    }

    /// The positions of the uploads that are left out for its sake, as of some position. Versions, summaries and erasure all go by this.
    ///
    /// They may lie beyond that position: a summary counts later batches too, and must not count an upload that will be erased.
    fn leaves_out(&self, at: Position) -> Option<(RangeInclusive<Position>, Ground)> {
        if self.is_in_effect(at) {
            return Some((self.saved.clone(), self.ground));
        }
        self.replaced.filter(|&first| first <= at).map(|first| (first..=at, Ground::Replacement))
    }

    /// What it has erased, which is just what it left out when it took effect, and the first tenure that is given zeros.
    pub fn erasure(&self) -> Option<(RangeInclusive<Position>, u64)> {
        Some((self.leaves_out(self.effective?)?.0, self.erased?))
    }

    /// Once it is in effect, the versions that hold its uploads. Another of `all` its driver's may have left them out sooner.
    fn held_by(&self, all: &[Self], rules: Rules) -> Option<Ranges> {
        let others = all.iter().filter(|other| rules.has(Feature::OverlappingExclusions) && other.has_all(&self.saved));
        let end = others.filter_map(|other| other.effective).fold(self.effective?, Position::min);
        Some((self.saved.start().0.min(end.0)..end.0).into())
    }

    fn has_all(&self, saved: &RangeInclusive<Position>) -> bool {
        self.saved.contains(saved.start()) && self.saved.contains(saved.end())
    }

    fn meets(&self, saved: &RangeInclusive<Position>) -> bool {
        self.saved.start() <= saved.end() && saved.start() <= self.saved.end()
    }

    fn is_for_good(&self) -> bool {
        *self.saved.end() == FOR_GOOD
    }
}

/// All the exclusions so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exclusions {
    drivers: BTreeMap<PublicKey, Vec<Removal>>,
    /// The drivers with an exclusion that has yet to take effect, and when the first was logged.
    pending: BTreeSet<PublicKey>,
    pending_since_ms: u64,
    /// Each with the position of its entry.
    losses: Vec<(Position, PartitionId, Ranges)>,
    /// The versions that hold uploads whose shares are being erased.
    need_erased: Ranges,
    /// The versions that may hold lost batches.
    need_lost: Ranges,
    /// The position at which the last one took effect.
    changed: Position,
}

impl Exclusions {
    /// All that a version leaves out.
    pub fn of(&self, version: Position) -> Vec<Excluded> {
        let uploads = self.all().filter_map(|(driver, removal)| {
            let (saved, ground) = removal.leaves_out(version)?;
            Some(Excluded::Uploads { driver, saved: *saved.start()..=version.min(*saved.end()), ground })
        });
        let losses = self.losses.iter().take_while(|loss| loss.0 <= version);
        uploads.chain(losses.map(|(_, partition, batches)| Excluded::Lost(*partition, batches.clone()))).collect()
    }

    /// Whether a version at some position leaves out the upload of a driver's that was saved at another, or would if it came so late.
    pub fn excludes(&self, at: Position, driver: &PublicKey, saved: Position) -> bool {
        self.removals(driver).filter_map(|removal| removal.leaves_out(at)).any(|it| it.0.contains(&saved))
    }

    /// Whether its driver has withdrawn an upload, and so may send its trips again.
    pub fn is_withdrawn(&self, driver: &PublicKey, saved: Position) -> bool {
        self.withdrawals(driver).any(|removal| removal.saved.contains(&saved))
    }

    /// The positions that a driver's withdrawals cover, whether or not those have taken effect.
    pub fn withdrawn_by(&self, driver: &PublicKey) -> impl Iterator<Item = RangeInclusive<Position>> {
        self.withdrawals(driver).map(|removal| removal.saved.clone())
    }

    /// Whether a version leaves out anything that a driver has withdrawn. Its later trips may be those very ones, sent again.
    pub fn has_withdrawn(&self, version: Position, driver: &PublicKey) -> bool {
        self.withdrawals(driver).any(|removal| removal.is_in_effect(version))
    }

    /// Whether the committee of some tenure is given zeros in place of an upload. This is fixed when it is drawn.
    pub fn is_erased(&self, tenure: u64, driver: &PublicKey, saved: Position) -> bool {
        self.removals(driver).filter_map(Removal::erasure).any(|(all, first)| first <= tenure && all.contains(&saved))
    }

    /// Whether it is given zeros for all of a driver's uploads at some positions, and so for a key that covers just those.
    pub fn are_erased(&self, tenure: u64, driver: &PublicKey, saved: &RangeInclusive<Position>) -> bool {
        let mut left = Ranges::from(saved.start().0..saved.end().0.saturating_add(1));
        for (all, _) in self.removals(driver).filter_map(Removal::erasure).filter(|it| it.1 <= tenure) {
            left.remove(all.start().0..all.end().0.saturating_add(1));
        }
        left.is_empty()
    }

    /// Whether any withdrawal, in effect or not, takes back one of two uploads of a driver's and not the other, or ends between them.
    pub fn separates(&self, driver: &PublicKey, earlier: Position, later: Position) -> bool {
        let lies_between = |saved: &RangeInclusive<Position>| {
            (earlier..later).contains(saved.end()) || (earlier < *saved.start() && *saved.start() <= later)
        };
        self.withdrawals(driver).any(|removal| lies_between(&removal.saved))
    }

    /// The uploads that are erased, by their drivers and positions, each with the first tenure that is given zeros.
    pub(crate) fn erasures(&self) -> impl Iterator<Item = (PublicKey, RangeInclusive<Position>, u64)> {
        self.all().filter_map(|(driver, removal)| removal.erasure().map(|(saved, first)| (driver, saved, first)))
    }

    /// The drivers in a range who have an exclusion that took effect after some position, each with when it did.
    pub fn since(&self, after: Position, range: Span) -> impl Iterator<Item = (PublicKey, Position)> {
        let in_effect = self.all().filter_map(|(driver, removal)| Some((driver, removal.effective?)));
        in_effect.filter(move |(driver, effective)| *effective > after && range.covers(driver))
    }

    /// The drivers in a range of whose uploads up to some position two versions may leave out different ones.
    pub fn differing(&self, range: Span, until: Position, versions: [Position; 2]) -> BTreeSet<PublicKey> {
        let differs = |removal: &Removal| {
            let left_out = |at| removal.leaves_out(at).map(|(saved, _)| *saved.start()..=until.min(*saved.end()));
            let [one, other] = versions.map(|at| left_out(at).filter(|saved| !saved.is_empty()));
            one != other
        };
        self.all().filter(|(driver, removal)| differs(removal) && range.covers(driver)).map(|it| it.0).collect()
    }

    /// A position as of which every erased upload of the drivers in a range is [left out](Self::excludes).
    pub(crate) fn last_erased(&self, range: Span) -> Position {
        let erased = self.all().filter(|(driver, removal)| removal.erased.is_some() && range.covers(driver));
        erased.filter_map(|(_, removal)| removal.effective).max().unwrap_or_default()
    }

    /// The same for every withdrawal that is in effect.
    pub(crate) fn last_withdrawn(&self, range: Span) -> Position {
        let withdrawn = self.all().filter(|(driver, it)| it.ground == Ground::Withdrawn && range.covers(driver));
        withdrawn.filter_map(|(_, removal)| removal.effective).max().unwrap_or_default()
    }

    /// The first position as of which some driver in a range has even its later uploads left out.
    pub(crate) fn first_for_good(&self, range: Span) -> Option<Position> {
        let for_good = self.all().filter(|(driver, removal)| removal.is_for_good() && range.covers(driver));
        for_good.filter_map(|(_, removal)| removal.effective).min()
    }

    /// Whether a driver may save no more.
    pub fn is_revoked(&self, driver: &PublicKey) -> bool {
        self.removals(driver).any(Removal::is_for_good)
    }

    /// Whether a driver's next withdrawal would end its enrolment.
    pub fn is_at_last_withdrawal(&self, driver: &PublicKey) -> bool {
        self.withdrawals(driver).count() + 1 >= Withdrawal::LAST
    }

    /// The drivers whose exclusions wait for others.
    pub fn pending(&self) -> &BTreeSet<PublicKey> {
        &self.pending
    }

    /// How many of those hide each other. An exclusion that meets one in effect may leave out nothing more, and so hides nobody.
    /// Nor does one that `has_trips` denies, given its driver, its ground and its first position.
    pub(crate) fn crowd(&self, rules: Rules, has_trips: impl Fn(&PublicKey, Ground, Position) -> bool) -> usize {
        let counts = |driver: &&PublicKey| {
            let (in_effect, waiting): (Vec<_>, Vec<_>) = self.removals(driver).partition(|it| it.effective.is_some());
            let hides = |it: &&Removal| {
                !in_effect.iter().any(|other| other.meets(&it.saved)) && has_trips(driver, it.ground, *it.saved.start())
            };
            !rules.has(Feature::OverlappingExclusions) || waiting.iter().any(hides)
        };
        self.pending.iter().filter(counts).count()
    }

    /// Why a job cannot run on a version, if it cannot.
    pub fn bars(&self, version: Position, without_lost: bool) -> Option<Abort> {
        if self.need_erased.contains(version.0) {
            Some(Abort::Erased)
        } else if self.need_lost.contains(version.0) {
            Some(Abort::Lost)
        } else {
            (!without_lost && self.losses.first().is_some_and(|loss| loss.0 <= version)).then_some(Abort::Incomplete)
        }
    }

    /// A position by which a partition's first so many batches had been given up. It may have been split from any earlier partition since.
    pub(crate) fn last_loss_among(&self, id: PartitionId, batches: u64) -> Option<Position> {
        let first = Ranges::from(0..batches);
        self.losses.iter().rfind(|(_, partition, lost)| *partition <= id && lost.meets(&first)).map(|loss| loss.0)
    }

    pub(crate) fn changed(&self) -> Position {
        self.changed
    }

    fn all(&self) -> impl Iterator<Item = (PublicKey, &Removal)> {
        self.drivers.iter().flat_map(|(&driver, removals)| removals.iter().map(move |it| (driver, it)))
    }

    pub(crate) fn removals(&self, driver: &PublicKey) -> impl Iterator<Item = &Removal> {
        self.drivers.get(driver).into_iter().flatten()
    }

    fn withdrawals(&self, driver: &PublicKey) -> impl Iterator<Item = &Removal> {
        self.removals(driver).filter(|removal| removal.ground == Ground::Withdrawn)
    }

    /// Whether a withdrawal may begin at some upload. One may follow even the [last](Withdrawal::LAST), for what that began too late for.
    fn may_withdraw(&self, rules: Rules, driver: &PublicKey, first: Position) -> bool {
        if !rules.has(Feature::OverlappingExclusions) {
            return self.withdrawals(driver).all(|it| *it.saved.end() < first);
        }
        !self.is_withdrawn(driver, first) && self.withdrawals(driver).count() <= Withdrawal::LAST
    }

    pub(crate) fn withdraw(&mut self, now: Moment, driver: PublicKey, saved: RangeInclusive<Position>) {
        let through = if self.is_at_last_withdrawal(&driver) { FOR_GOOD } else { *saved.end() };
        self.add(now, driver, Ground::Withdrawn, *saved.start()..=through);
    }

    pub(crate) fn is_revoked_by_groups(&self, driver: &PublicKey) -> bool {
        self.removals(driver).any(|removal| removal.ground == Ground::Revoked)
    }

    pub(crate) fn revoke(&mut self, now: Moment, driver: PublicKey) {
        self.add(now, driver, Ground::Revoked, Position(0)..=FOR_GOOD);
    }

    pub(crate) fn add(&mut self, now: Moment, driver: PublicKey, ground: Ground, saved: RangeInclusive<Position>) {
        if self.pending.is_empty() {
            self.pending_since_ms = now.time_ms;
        }
        self.pending.insert(driver);
        let removal = Removal { ground, saved, effective: None, replaced: None, erased: None };
        self.drivers.entry(driver).or_default().push(removal);
    }

    /// Has uploads that were erased in dropped blocks be so here too, from some tenure on. That cannot wait for others.
    pub(crate) fn take_over(
        &mut self,
        (at, rules): (Position, Rules),
        driver: PublicKey,
        saved: RangeInclusive<Position>,
        tenure: u64,
    ) {
        let (removals, ground) = (self.drivers.entry(driver).or_default(), Ground::Withdrawn);
        let known = removals.iter().position(|it| it.ground == ground && it.has_all(&saved));
        let index = known.unwrap_or(removals.len());
        if known.is_none() {
            removals.push(Removal { ground, saved, effective: None, replaced: None, erased: None });
        }
        removals[index].erased.get_or_insert(tenure);
        let effective = *removals[index].effective.get_or_insert(at);
        self.need_erased.add(&removals[index].held_by(removals, rules).unwrap_or_default());
        self.changed = self.changed.max(effective);
        if removals.iter().all(|it| it.effective.is_some()) {
            self.pending.remove(&driver);
        }
    }

    /// Lost batches wait for no others, since no job can run meanwhile. The versions from `first_saved` on may hold them.
    pub(crate) fn lose(&mut self, at: Position, partition: PartitionId, batches: Ranges, first_saved: Position) {
        self.losses.push((at, partition, batches));
        self.need_lost.insert(first_saved.0..at.0);
        self.changed = at;
    }

    /// Takes note of an upload by a driver who is among the [pending](Self::pending).
    pub(crate) fn replace(&mut self, at: Position, driver: &PublicKey) {
        let removals = self.drivers.get_mut(driver).into_iter().flatten();
        for removal in removals.filter(|it| it.ground == Ground::Withdrawn && it.effective.is_none()) {
            removal.replaced.get_or_insert(at);
        }
    }

    /// Gives the pending exclusions' wait another start.
    pub(crate) fn move_wait(&mut self, moved: impl Fn(u64) -> u64) {
        self.pending_since_ms = moved(self.pending_since_ms);
    }

    /// Gives effect to the pending exclusions, if they are a crowd, or one has waited long enough by a time that is believed.
    pub(crate) fn settle(&mut self, at: Position, now: Option<Moment>, is_a_crowd: bool) {
        let due_ms = self.pending_since_ms.saturating_add(LONGEST_WAIT_MS);
        if is_a_crowd || now.is_some_and(|now| now.time_ms >= due_ms) {
            for driver in std::mem::take(&mut self.pending) {
                self.drivers.get_mut(&driver).into_iter().flatten().for_each(|it| _ = it.effective.get_or_insert(at));
                self.changed = at;
            }
        }
    }

    /// Keeps withdrawn uploads from the committees that have just been `drawn`, which gives a driver's new tenure, if it has one and a
    /// withdrawal that took effect at some position may be erased.
    ///
    /// That is put off for an open job that needs them, unless it was postponed, is long deferred or named its version: those could go on for months.
    /// One of those that is being opened may need its sums again. It puts the erasure off once, and its version is barred at once.
    pub(crate) fn erase(
        &mut self,
        rules: Rules,
        open: &[Job],
        lingers: impl Fn(&Job) -> bool,
        drawn: impl Fn(&PublicKey, Position) -> Option<u64>,
    ) {
        let versions_of = |wanted: &dyn Fn(&&Job) -> bool| -> Ranges {
            open.iter().filter(wanted).filter_map(|job| Some(job.stage.version()?.position.0)).collect()
        };
        let in_use = versions_of(&|job| job.request.version.is_none() && !lingers(job));
        let being_opened = versions_of(&|job| job.is_being_opened());
        for (driver, removals) in &mut self.drivers {
            for index in 0..removals.len() {
                let due = Some(&removals[index]).filter(|it| it.ground == Ground::Withdrawn && it.erased.is_none());
                let Some(versions) = due.and_then(|it| it.held_by(removals, rules)) else { continue };
                let tenure = removals[index].effective.and_then(|effective| drawn(driver, effective));
                if let Some(tenure) = tenure.filter(|_| !versions.meets(&in_use)) {
                    removals[index].erased = (!versions.meets(&being_opened)).then_some(tenure);
                    self.need_erased.add(&versions);
                }
            }
        }
    }

    /// Frees the versions that earlier rules barred, though they hold no withdrawn upload.
    pub(crate) fn free_versions(&mut self) {
        let rules = Feature::OverlappingExclusions.since();
        let mut needless = self.need_erased.clone();
        for (driver, removal) in self.all().filter(|(_, removal)| removal.ground == Ground::Withdrawn) {
            let versions = removal.held_by(&self.drivers[&driver], rules).unwrap_or_default();
            versions.as_slice().iter().for_each(|range| needless.remove(range.clone()));
        }
        self.need_erased = self.need_erased.without(&needless);
    }
}
