//! Finding again the committees that a decree has dropped.
//!
//! A committee that a decree went on without may have handed its partition over in the dropped blocks, and erased its shares. Whoever
//! got them, after any number of handoffs and splits, shows its [deed](crate::Deed). The log takes that *heir* back as an outgoing
//! committee, with the withdrawals that it has zeros for, and its sharings are salvaged.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use super::State;
use crate::deed::Seated;
use crate::{
    Beacon, Bequest, Deed, Descent, Era, Feature, Moment, Network, Partition, PartitionId, Position, Ranges, Rejection,
    Restart, Statement, Version,
};

/// What the state keeps of a decree that did without some committees. It lasts while any from before it is left.
///
/// It is for every partition, since one of those may have been alone in securing another's draw.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Search {
    restart: Restart,
    /// The key of the term that it cut, and those that have since been shown to [descend](Descent), or that the groups have accepted.
    terms: BTreeSet<[u8; 96]>,
    /// Each partition's last tenure that it kept.
    drawn: Vec<u64>,
    /// And how many of its batches. An heir's later ones are others, though a half may have no papers to show that.
    batches: Vec<u64>,
    /// The pages that have been shown.
    shown: BTreeSet<Digest>,
}

impl Search {
    /// Over a hundred days' terms. The groups can accept more.
    const MOST_TERMS: usize = 1 << 15;

    fn has_dropped(&self, partition: PartitionId, tenure: u64) -> bool {
        tenure < self.restart.resumed().0 && self.drawn.get(partition.0 as usize).is_none_or(|&kept| tenure > kept)
    }

    /// Whether a rival that this decree outranks began with a key.
    fn outranks(&self, network: &Network, state: &State, key: [u8; 96], (rival, signatures): &Seated) -> bool {
        let is_rival = self.restart.ended < rival.restart.era && rival.restart.era < self.restart.era;
        is_rival && rival.key == key && rival.is_signed(network, state.roster().groups(), signatures)
    }
}

impl Partition {
    /// How many batches the last decree kept, if any committee from before it is left.
    pub fn decreed_after(&self) -> Option<u64> {
        self.custodies().map(|it| it.decreed_after).max().filter(|&batches| batches > 0)
    }

    fn take_back(&mut self, deed: &Deed, batches: Option<u64>) {
        let mut heir = self.next_custody(deed.committee.clone());
        (heir.origin, heir.decreed_after) = (Some(deed.origin), batches.or(self.decreed_after()).unwrap_or_default());
        self.succession.outgoing.push((heir, false));
    }
}

impl State {
    /// Goes on after a decree. Neither a position nor a tenure that it dropped is given out again.
    pub(crate) fn resume(&mut self, network: &Network, restart: &Restart) {
        let mut searches = Vec::from_iter(self.searches().cloned());
        if !restart.unpledged.is_empty() {
            searches.push(Search {
                restart: restart.clone(),
                terms: [self.council.term_key(network)].into(),
                drawn: self.partitions().map(|it| it.succession.drawn).collect(),
                batches: self.partitions().map(|it| it.extent.batches).collect(),
                shown: BTreeSet::new(),
            });
            if self.has(Feature::DroppedAnswers) && network.parameters().has_editions() {
                let kept = Version { position: restart.position, extent: self.extent(), since: None };
                let spends_samples = self.has(Feature::Samples);
                Arc::make_mut(&mut self.jobs).assume_answered(kept, spends_samples);
            }
        }
        (self.position, self.searches) = (restart.resumed(), searches.into());
        for partition in self.partitions.iter_mut().map(Arc::make_mut) {
            let batches = partition.extent.batches;
            partition
                .custodies_mut()
                .filter(|it| it.origin.is_none())
                .for_each(|custody| custody.decreed_after = batches);
            partition.succession.drawn = restart.resumed().0;
            partition.drop_draft();
        }
    }

    fn searches(&self) -> impl Iterator<Item = &Search> {
        self.searches.iter().filter(|_| self.partitions().any(|it| it.decreed_after().is_some()))
    }

    /// Whether the log may yet take back a committee that a decree has dropped.
    pub fn seeks_heirs(&self) -> bool {
        self.searches().next().is_some()
    }

    /// The batches that a committee may hold of which the log knows nothing yet. Earlier rules counted those as lost like any others.
    pub fn awaiting_heirs(&self, partition: &Partition) -> Ranges {
        let searches =
            self.searches().filter(|_| self.has(Feature::AwaitedHeirs) && partition.decreed_after().is_some());
        let kept =
            searches.filter_map(|it| it.batches.get(partition.id.0 as usize).copied().or(partition.decreed_after()));
        (0..kept.max().unwrap_or(0)).into()
    }

    /// Whether a decree has dropped a committee whose shares may yet be needed.
    pub fn is_orphan(&self, partition: PartitionId, tenure: u64) -> bool {
        self.searches().any(|search| search.has_dropped(partition, tenure))
    }

    /// Whether a tenure has ended or was dropped, for good. A state that is merely behind never says so of one that has not.
    pub fn has_ended(&self, partition: PartitionId, tenure: u64) -> bool {
        let is_dropped = |_| self.council.restarts().last().is_some_and(|restart| tenure < restart.resumed().0);
        self.partition(partition).map_or_else(is_dropped, |it| it.is_released(tenure))
    }

    /// Whether a key is that of a term with blocks that a decree dropped. The lasting key never counts, since every earlier term had it.
    fn trusts(&self, network: &Network, key: [u8; 96], seated: &Option<Seated>) -> bool {
        let is_rivals = |search: &Search| seated.as_ref().is_some_and(|it| search.outranks(network, self, key, it));
        self.searches().any(|search| search.terms.contains(&key) || is_rivals(search))
    }

    pub(super) fn has_accepted_term(&self, era: Era, key: [u8; 96]) -> bool {
        era == self.era() && self.searches.last().is_some_and(|search| search.terms.contains(&key))
    }

    fn trust(&mut self, key: [u8; 96]) -> Result<(), Rejection> {
        let last = Arc::make_mut(&mut self.searches).last_mut().ok_or(Rejection::Outdated)?;
        last.terms.insert(key).then_some(()).ok_or(Rejection::Repeated)
    }

    pub(super) fn descend(&mut self, network: &Network, beacon: &impl Beacon, it: &Descent) -> Result<(), Rejection> {
        if !self.trusts(network, it.by, &it.decree) {
            return Err(Rejection::Outdated);
        } else if self.trusts(network, it.succession.key, &None) {
            return Err(Rejection::Repeated);
        } else if self.searches().map(|search| search.terms.len()).sum::<usize>() >= Search::MOST_TERMS {
            return Err(Rejection::TooLarge);
        } else if self.partitions().all(|partition| partition.in_doubt(&self.roster).is_empty()) {
            return Err(Rejection::NotLost);
        } else if !beacon.endorsed(it.by, &it.succession.digest(network), &it.signature) {
            return Err(Rejection::BadSignature);
        }
        self.trust(it.succession.key)
    }

    /// A state remembers a day's successions, so a deed from later in the dropped blocks cannot show its descent. It waits for this.
    pub(super) fn accept_term(&mut self, era: Era, key: [u8; 96]) -> Result<(), Rejection> {
        (era == self.era() && self.seeks_heirs()).then_some(()).ok_or(Rejection::Outdated)?;
        self.trust(key)
    }

    /// The old council's keys count for this alone, and only while the log knows of too few holders.
    pub(super) fn bequeath(
        &mut self,
        network: &Network,
        beacon: &impl Beacon,
        now: Moment,
        bequest: &Bequest,
    ) -> Result<(), Rejection> {
        let (deed @ &Deed { origin, .. }, page) = (&bequest.deed, bequest.deed.digest());
        let partition = self.partitions().find(|it| it.range.includes(origin.range)).ok_or(Rejection::Outdated)?;
        let seeks_it =
            |it: &Search| partition.decreed_after().is_some() && it.has_dropped(origin.partition, origin.tenure);
        let index = self.searches.iter().position(seeks_it).ok_or(Rejection::Outdated)?;
        let search = &self.searches[index];
        if search.shown.contains(&page) {
            return Err(Rejection::Repeated);
        } else if deed.previous.is_some_and(|previous| !search.shown.contains(&previous)) {
            return Err(Rejection::Premature);
        } else if partition.in_doubt(&self.roster).is_empty() {
            return Err(Rejection::NotLost);
        }
        let checkpoint = bequest.checkpoint().filter(|_| self.trusts(network, bequest.term_key, &bequest.decree));
        checkpoint
            .filter(|checkpoint| beacon.endorsed(bequest.term_key, &checkpoint.digest(network), &bequest.endorsement))
            .ok_or(Rejection::BadSignature)?;

        let (id, kept) = (partition.id, search.restart.position);
        let batches = search.batches.get(id.0 as usize).copied();
        Arc::make_mut(&mut self.searches)[index].shown.insert(page);
        if self.has(Feature::AwaitedHeirs) {
            self.extension.third.last_bequest = self.next();
        }
        self.take_over_erasures(network, id, deed, kept)?;
        if deed.is_last {
            let exclusions = self.exclusions.clone();
            let partition = self.partition_mut(id)?;
            partition.take_back(deed, batches);
            // No committee is given zeros that were not fixed at its draw.
            if exclusions.erasures().any(|it| it.2 > partition.latest().tenure && partition.covers(&it.0)) {
                partition.appoint(partition.latest().committee.clone(), now);
            }
        }
        Ok(())
    }

    fn take_over_erasures(
        &mut self,
        network: &Network,
        partition: PartitionId,
        deed: &Deed,
        kept: Position,
    ) -> Result<(), Rejection> {
        let (at, tenure) = (self.next(), self.partition(partition)?.succession.drawn + 1);
        let rules = self.rules();
        for (driver, saved) in deed.erased.iter().filter(|it| *it.1.start() <= kept) {
            let saved = *saved.start()..=kept.min(*saved.end());
            Arc::make_mut(&mut self.exclusions).take_over((at, rules), *driver, saved, tenure);
        }
        crate::summary::confine(self.rules(), &mut self.partitions, &self.exclusions);
        self.recount_contributors(network);
        self.stop_barred_jobs();
        Ok(())
    }
}
