//! Which derived batches are due, and the entries that speak of them.

use super::State;
use super::apply::Filing;
use crate::upheaval::Upheaval;
use crate::{
    Attested, Demand, Derivation, Derived, Disclaimer, Event, Feature, History, Kind, Moment, Network, Partition,
    Ranges, Rejection, Signed, SummaryDue,
};

impl State {
    /// Whether the log would take a demand.
    pub fn is_news(&self, Demand { kind, made_ms }: Demand) -> bool {
        self.extension.demands.get(&kind).is_none_or(|last| made_ms >= last.saturating_add(Demand::RENEWAL_MS))
    }

    pub(crate) fn is_in_demand(&self, kind: Kind) -> bool {
        self.extension.demands.contains_key(&kind)
    }

    /// The derived batches that a partition's committee may make now, in order: the packs and the columns in demand that no
    /// quorum holds. Unless they archive, members pack only row groups that are [old enough](Self::indexed_rows_of). The last
    /// of each kind would begin a row group, if there are the rows for one. None is due in a handoff, but for a lost pack, and
    /// those of an object that lost shares wait for.
    pub fn derived_due(&self, partition: &Partition) -> Vec<Derived> {
        self.derived_due_if(partition, partition.custodies().count() == 1)
    }

    /// Whether a committee may finish a pack that a draw has overtaken. It is handed on like any that was made just before.
    pub fn may_finish(&self, partition: &Partition, tenure: u64, batch: Derived) -> bool {
        let is_just_drawn = partition.outgoing().next().is_none() && partition.forebear().is_none();
        self.has(Feature::LatePacks)
            && (batch.kind, tenure) == (Kind::Pack, partition.tenure)
            && is_just_drawn
            && partition.incoming().is_some()
            && self.derived_due_if(partition, true).contains(&batch)
    }

    fn derived_due_if(&self, partition: &Partition, is_at_rest: bool) -> Vec<Derived> {
        let sets =
            self.extension.demands.keys().copied().filter(|kind| matches!(kind, Kind::Columns(_) | Kind::Figures(_)));
        let kinds = self.wants_packs(partition).then_some(Kind::Pack).into_iter().chain(sets);
        let blocking = partition.blocking_object(&self.roster).map(|object| Ranges::from(object.scope.batches.clone()));
        let kinds = kinds.filter(|&kind| if blocking.is_some() { kind == Kind::Pack } else { is_at_rest });
        let can_wait =
            |group| blocking.as_ref().zip(partition.row_groups().get(group)).is_some_and(|(a, b)| !a.meets(b));
        let is_dissolved = |group: u32| partition.row_groups().get(group).is_some_and(Ranges::is_empty);
        let is_retired = |group| partition.retired.sources(Derived::pack(group).number()).is_some();
        let groups = partition.row_groups().first()..=partition.row_groups().end();
        let groups = groups.filter(|&it| !is_dissolved(it) && !is_retired(it) && !can_wait(it));
        let mut due = Vec::from_iter(kinds.flat_map(|kind| groups.clone().map(move |index| Derived { kind, index })));
        if !due.is_empty() {
            let held = partition.derived_held(partition.committee.quorum(), &self.roster);
            due.retain(|batch| !held.contains(batch.number()));
        }
        due.splice(..0, self.lost_packs(partition));
        due
    }

    /// The page of its summary that a partition's committee may make now, if it keeps one.
    pub fn summary_due<'a>(&self, network: &Network, partition: &'a Partition) -> Option<SummaryDue<'a>> {
        let is_wanted = self.has(Feature::StandingSummaries) || self.is_in_demand(Kind::Summary);
        let is_large = || network.summarises(partition.extent.rows) || partition.lasting_end() > 0;
        (is_wanted && is_large()).then(|| partition.page_due(self.rules(), &self.roster))?
    }

    pub(super) fn demand(&mut self, network: &Network, now: Moment, signed: &Signed<Demand>) -> Result<(), Rejection> {
        let demand @ Demand { kind, made_ms } = signed.statement;
        self.seats_of(signed.signer).next().ok_or(Rejection::NotAMember)?;
        signed.verify(network)?;
        let is_made_on_demand = match kind {
            Kind::Columns(_) => true,
            Kind::Figures(_) => self.has(Feature::Figures),
            Kind::Summary => !self.has(Feature::StandingSummaries),
            Kind::Pack | Kind::Table => false,
        };
        if !is_made_on_demand {
            return Err(Rejection::Malformed);
        } else if made_ms > now.time_ms {
            return Err(Rejection::Premature);
        } else if now.time_ms - made_ms > Demand::RENEWAL_MS {
            return Err(Rejection::Outdated);
        } else if !self.is_news(demand) {
            return Err(Rejection::Repeated);
        }
        self.extension.demands.insert(kind, made_ms);
        Ok(())
    }

    /// Follows a draw, so that no committee is handed what jobs have stopped reading.
    pub(super) fn expire_demands(&mut self, now: Moment) {
        let has_expired = |_: &Kind, made_ms: &mut u64| now.time_ms >= made_ms.saturating_add(Demand::LIFE_MS);
        for (kind, _) in self.extension.demands.extract_if(.., has_expired) {
            for partition in self.partitions.iter_mut().map(std::sync::Arc::make_mut) {
                partition.undergo(Upheaval::Disuse(kind));
            }
        }
    }

    /// Follows the switch to rules 4.
    pub(super) fn make_summaries_stand(&mut self) {
        self.extension.demands.remove(&Kind::Summary);
        self.partitions.iter_mut().for_each(|it| std::sync::Arc::make_mut(it).drop_confined_summary());
    }

    /// Follows the switch to rules 5.
    pub(super) fn drop_stale_figures(&mut self) {
        self.partitions.iter_mut().for_each(|it| std::sync::Arc::make_mut(it).undergo(Upheaval::Mending));
    }

    pub(super) fn derive(
        &mut self,
        network: &Network,
        now: Moment,
        attested: &Attested<Derivation>,
    ) -> Result<Filing, Rejection> {
        let (&Derivation { partition: id, tenure, batch, .. }, at) = (&attested.statement, self.next());
        let partition = self.partition(id)?;
        let signers = if let Some(update) = attested.statement.update {
            let may_count = self.exclusions.last_erased(partition.range)..=self.position;
            let due = self.summary_due(network, partition).filter(|_| may_count.contains(&update.exclusions));
            let summary =
                partition.with_page(due.ok_or(Rejection::Outdated)?, &self.roster, &attested.statement, update)?;
            let roster = self.roster.clone();
            self.partition_mut(id)?.summarise((network, &roster), (at, now), attested, summary)?
        } else if self.derived_due_from(partition, tenure).contains(&batch) || self.may_finish(partition, tenure, batch)
        {
            self.partition_mut(id)?.derive(network, at, now, attested)?
        } else {
            return Err(Rejection::Outdated);
        };
        let (resharing, taken) = (attested.statement.resharing(), Ranges::from_iter([batch.number()]));
        Ok(Some((History::Custody(id, tenure), Event::Reshared { resharing, signers, taken })))
    }

    pub(super) fn disclaim(
        &mut self,
        network: &Network,
        now: Moment,
        it: &Signed<Disclaimer>,
    ) -> Result<(), Rejection> {
        let Disclaimer { partition, tenure, .. } = it.statement;
        it.verify(network)?;
        self.partition_mut(partition)?.custody_mut(tenure)?.disclaim(network.rules, now, &it.signer, &it.statement)
    }
}
