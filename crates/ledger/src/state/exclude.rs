//! What exclusions do to the partitions and the jobs.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ledgerline_committee::PublicKey;

use super::State;
use crate::archive::Recount;
use crate::contributors::{Contributor, Contributors};
use crate::{
    Batch, Dated, Exclusion, Feature, Ground, Moment, Network, Partition, PartitionId, Position, Ranges, Rejection,
    Resolved, Span, Target,
};

impl State {
    /// Whether a driver's later trips may be ones that an earlier version had, since it has withdrawn some, or its partition has lost
    /// everything. Only the records tell whose trips any other loss took.
    pub fn may_repeat(&self, version: Position, driver: &PublicKey) -> bool {
        self.exclusions.has_withdrawn(version, driver)
            || self.extension.third.uploaders.is_forgotten(version, driver)
            || self.fifth.uploaders.is_forgotten(version, driver)
    }

    /// An edition waits for drivers who will be new in it. Made for any others, it would have every cell withheld.
    fn counts(&self, network: &Network, driver: &PublicKey) -> bool {
        let is_revoked = || self.exclusions.excludes(self.next(), driver, Position(0));
        !network.parameters().has_editions() || !(self.may_repeat(self.next(), driver) || is_revoked())
    }

    /// Since when a driver's sequence numbers have meant what they do. A decree may have dropped its last uploads, and a partition that
    /// has lost everything, or its key table, numbers them afresh. An upload that was chosen before then may have trips that another has saved since.
    pub fn numbered_since(&self, driver: &PublicKey) -> Position {
        let decree = self.council.restarts().last().map(|it| it.resumed());
        let loss = |it: &Partition| {
            self.exclusions.last_loss_among(it.id, it.forgotten.count()).max(Some(it.retiring.renumbered))
        };
        decree.max(self.partition_of(driver).ok().and_then(loss)).unwrap_or_default()
    }

    /// How many of the drivers whose exclusions wait hide each other.
    pub fn crowd(&self, network: &Network) -> usize {
        self.crowd_beside(network, &[])
    }

    /// The same once some more drivers have contributed. One who may have no trips counts only if the next version will differ from
    /// the last by enough other drivers' uploads in any case.
    fn crowd_beside(&self, network: &Network, coming: &[Contributor]) -> usize {
        let contributors = self.jobs.contributors().take(1).flat_map(Contributors::named);
        let others = BTreeSet::from_iter(contributors.chain(coming.iter().map(|it| it.driver)));
        let may_guess = !self.has(Feature::SureCover)
            || others.difference(self.exclusions.pending()).count() >= network.parameters().version_gap as usize;
        let has_trips = |driver: &PublicKey, ground, first| {
            let known = self.partition_of(driver).map_or(Some(false), |partition| match ground {
                Ground::Revoked => self.fourth.cover.has_revocation(partition, driver),
                _ => self.fourth.cover.has_withdrawal(partition, *driver, first),
            });
            known.unwrap_or(may_guess)
        };
        self.exclusions
            .crowd(self.rules(), |driver, ground, first| !self.needs_cover(network) || has_trips(driver, ground, first))
    }

    /// With editions, the next version waits for new drivers anyway.
    fn needs_cover(&self, network: &Network) -> bool {
        self.has(Feature::Cover) && network.parameters().version_gap > 1 && !network.parameters().has_editions()
    }

    /// Gives effect to the exclusions that wait, if their time has come.
    fn settle(&mut self, network: &Network, now: Moment) {
        let is_a_crowd = self.crowd(network) >= network.parameters().version_gap as usize;
        self.give_effect(network, self.believed(now), is_a_crowd);
    }

    fn give_effect(&mut self, network: &Network, believed: Option<Moment>, is_a_crowd: bool) {
        let at = self.next();
        Arc::make_mut(&mut self.exclusions).settle(at, believed, is_a_crowd);
        if self.needs_cover(network) {
            Arc::make_mut(&mut self.fourth.cover).retain(|driver| self.exclusions.pending().contains(driver));
        }
    }

    pub(super) fn exclude(&mut self, network: &Network, now: Moment, exclusion: &Exclusion) -> Result<(), Rejection> {
        match exclusion {
            Exclusion::ByDriver(signed) => {
                signed.check(network, self, now)?;
                let saved = signed.statement.first_saved()..=signed.statement.through;
                self.withdraw(now, signed.signer, saved)?;
                if self.needs_cover(network) {
                    let (withdrawal, cover) = (&signed.statement, Arc::make_mut(&mut self.fourth.cover));
                    let batch = withdrawal.begins_with_trips().then_some(withdrawal.batch);
                    cover.note_withdrawal(signed.signer, withdrawal.first_saved(), batch);
                }
            }
            // It names no batch, so it is cover only in a partition that has lost none.
            Exclusion::OfArchived(signed) => {
                let first = signed.check(network, self, now)?;
                self.withdraw(now, signed.signer, first..=signed.statement.through)?;
            }
            Exclusion::ByGroups(resolved) => self.exclude_by_groups(network, now, resolved, None)?,
        }
        self.follow_exclusion(network, now);
        Ok(())
    }

    pub(super) fn give_up_objects(
        &mut self,
        network: &Network,
        now: Moment,
        resolved: &Resolved<Target>,
        recount: &Dated<Recount>,
    ) -> Result<(), Rejection> {
        matches!(resolved.resolution, Target::Unreadable { .. }).then_some(()).ok_or(Rejection::Malformed)?;
        self.exclude_by_groups(network, now, resolved, Some(recount))?;
        self.follow_exclusion(network, now);
        Ok(())
    }

    fn follow_exclusion(&mut self, network: &Network, now: Moment) {
        self.settle(network, now);
        self.recount_contributors(network);
        self.stop_barred_jobs();
    }

    fn exclude_by_groups(
        &mut self,
        network: &Network,
        now: Moment,
        resolved: &Resolved<Target>,
        recount: Option<&Dated<Recount>>,
    ) -> Result<(), Rejection> {
        self.check_petition(network, now, resolved)?;
        match &resolved.resolution {
            Target::Driver(driver) => {
                Arc::make_mut(&mut self.exclusions).revoke(now, *driver);
                Ok(())
            }
            Target::Lost { partition, outage, batches } => {
                let lost = self.lost_throughout(self.partition(*partition)?, *outage);
                let whole = |it: &Partition| batches.is_tidy_below(u64::MAX) && it.whole_packs(batches) == *batches;
                let is_whole = whole(self.partition(*partition)?);
                self.lose(*partition, &if is_whole { lost } else { Ranges::default() }, batches)
            }
            Target::Unreadable { partition, batches, .. } => {
                if self.has(Feature::Recounts) {
                    self.partition(*partition)?.check_recount(network, now, batches, recount)?;
                }
                self.lose(*partition, &self.partition(*partition)?.only_archived(&self.roster), batches)
            }
        }
    }

    /// Checks that the groups' word is a majority's, and has neither lapsed nor been carried out.
    pub fn check_petition(&self, network: &Network, now: Moment, resolved: &Resolved<Target>) -> Result<(), Rejection> {
        // That comes before the signatures, which may have been a majority then and be none now.
        let is_in_force = match &resolved.resolution {
            Target::Driver(driver) => self.exclusions.is_revoked_by_groups(driver),
            Target::Lost { partition, batches, .. } | Target::Unreadable { partition, batches, .. } => {
                self.partition(*partition)?.has_given_up(batches)
            }
        };
        if is_in_force {
            return Err(Rejection::Repeated);
        }
        let groups = self.roster.groups();
        groups.check_signers(network, resolved, groups.majority(network))?;
        match resolved.resolution {
            Target::Unreadable { begun_ms, .. } if !Target::is_current(begun_ms, now) => Err(Rejection::Expired),
            _ => Ok(()),
        }
    }

    fn withdraw(&mut self, now: Moment, driver: PublicKey, saved: RangeInclusive<Position>) -> Result<(), Rejection> {
        self.partition_mut(self.partition_of(&driver)?.id)?.archive.void_keying();
        Arc::make_mut(&mut self.exclusions).withdraw(now, driver, saved);
        Ok(())
    }

    /// Gives up some of the batches that are `lost`.
    fn lose(&mut self, id: PartitionId, lost: &Ranges, batches: &Ranges) -> Result<(), Rejection> {
        if self.has(Feature::LastObjects) && self.partition(id)?.would_strand(batches, &self.roster) {
            return Err(Rejection::LastCopy);
        }
        let (rules, at, partition) = (self.rules(), self.next(), self.partition_mut(id)?);
        let were_archived = batches.meets(&partition.archived_batches());
        let first_saved = partition.give_up(rules, at, lost, batches)?;
        let Partition { range, first_saved: first_kept, .. } = *partition;
        self.end_salvage(id, batches);
        // No record is left to tell whose they were.
        if (first_kept.is_none() || were_archived) && self.has(Feature::Uploaders) {
            Arc::make_mut(&mut self.extension.third.uploaders).forget(at, range);
            Arc::make_mut(&mut self.fifth.uploaders).forget(at, range);
            Arc::make_mut(&mut self.jobs).contributors_mut().for_each(Contributors::forget_others);
        }
        Arc::make_mut(&mut self.exclusions).lose(at, id, batches.clone(), first_saved);
        Arc::make_mut(&mut self.jobs).forgo_openings(first_saved);
        Ok(())
    }

    /// Holds back the uploads that replace withdrawn ones. Returns the drivers of those that a new version would count.
    pub(super) fn note_uploads(&mut self, network: &Network, batch: &Batch) -> Vec<Contributor> {
        // An upload without runs only spends a sequence number, and changes no version.
        let (at, takes_empty) = (self.next(), self.has(Feature::EmptyUploads));
        let drivers = batch.uploads.iter().filter(|it| !(takes_empty && it.runs.is_empty())).map(|it| it.driver);
        for driver in drivers.clone() {
            if self.has(Feature::Uploaders) && network.parameters().has_editions() {
                let unlisted = Arc::make_mut(&mut self.extension.third.uploaders).note(&driver);
                if self.has(Feature::LargePools) {
                    unlisted.into_iter().for_each(|place| Arc::make_mut(&mut self.fifth.uploaders).note(place));
                }
            }
            if self.needs_cover(network) {
                let number = self.partitions[batch.partition.0 as usize].extent.batches - 1;
                Arc::make_mut(&mut self.fourth.cover).note_upload(&driver, number);
            }
            if self.exclusions.pending().contains(&driver) {
                Arc::make_mut(&mut self.exclusions).replace(at, &driver);
            }
        }
        let contributor = |driver| Contributor { driver, counts: self.counts(network, &driver) };
        let counted = Vec::from_iter(drivers.filter(|it| !self.exclusions.excludes(at, it, at)).map(contributor));
        // These may admit a job, whose version must have the exclusions that they hide.
        if self.has(Feature::SureCover)
            && self.needs_cover(network)
            && self.crowd_beside(network, &counted) >= network.parameters().version_gap as usize
        {
            self.give_effect(network, None, true);
        }
        counted
    }

    pub(super) fn recount_contributors(&mut self, network: &Network) {
        if self.exclusions.changed() == self.next() {
            let excluded = Vec::from_iter(self.exclusions.since(self.position, Span::part(0, 1)).map(|it| it.0));
            let mut jobs = std::mem::take(&mut self.jobs);
            for contributors in Arc::make_mut(&mut jobs).contributors_mut() {
                contributors.recount(&excluded, |driver| self.counts(network, driver));
            }
            self.jobs = jobs;
        }
    }

    /// Follows a draw, given the partitions as they were before it. Erasure begins only here, in the entry that makes a
    /// tenure, so that all who send to that committee leave out the same uploads.
    pub(super) fn erase_withdrawn(&mut self, network: &Network, now: Moment, before: &[Arc<Partition>]) {
        self.settle(network, now);
        let mut exclusions = Arc::unwrap_or_clone(self.exclusions.clone());
        let new_tenure = |partition: &Partition| {
            let tenure = partition.incoming()?.tenure;
            before.get(partition.id.0 as usize).is_none_or(|it| it.custody(tenure).is_none()).then_some(tenure)
        };
        let waits = self.has(Feature::StandingSummaries);
        for partition in self.partitions.iter_mut().filter(|it| waits && new_tenure(it).is_some()) {
            Arc::make_mut(partition).put_off_erasure(network, &exclusions, now);
        }
        let drawn = |driver: &PublicKey, effective| {
            new_tenure(self.partition_of(driver).ok().filter(|it| !waits || it.has_subtracted(effective))?)
        };
        let lingers =
            |job: &crate::Job| self.extension.postponed.contains_key(&job.id) || job.is_long_deferred(now.time_ms);
        exclusions.erase(self.rules(), self.jobs.open(), lingers, drawn);
        self.exclusions = exclusions.into();
        crate::summary::confine(self.rules(), &mut self.partitions, &self.exclusions);
        self.recount_contributors(network);
        self.stop_barred_jobs();
        Arc::make_mut(&mut self.jobs).hasten(now, |version| self.exclusions.bars(version.position, true).is_some());
    }

    /// Follows the switch to rules 3. Until then a summary counted an upload that was saved after its driver's exclusion for good, and
    /// went on counting it once it was erased. Nothing says whether there was one, so every summary that could have is made again.
    pub(super) fn mend_exclusions(&mut self) {
        for partition in &mut self.partitions {
            if let Some(first) = self.exclusions.first_for_good(partition.range) {
                Arc::make_mut(partition).drop_summaries(|summary| first <= summary.exclusions);
            }
        }
        Arc::make_mut(&mut self.exclusions).free_versions();
    }

    pub(super) fn stop_barred_jobs(&mut self) {
        let next = self.next();
        Arc::make_mut(&mut self.jobs).stop(|job| {
            let version = job.stage.version().map(|version| version.position).or(job.request.version).unwrap_or(next);
            self.exclusions.bars(version, job.request.without_lost)
        });
    }
}
