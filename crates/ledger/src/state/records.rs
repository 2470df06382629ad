//! The records that the state carries, and amendments of the histories.
//!
//! A snapshot stands in for blocks, and a decree may start from any. So it must not count a record that the committee could get
//! nowhere else. Each stays in the state, *unconfirmed*, until the committee's next signed entry: members sign only with their
//! books on disk, so t+1 honest ones have it by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::State;
use crate::{
    Accumulator, Amendment, Attested, Custody, Derivation, Entry, Event, Feature, Filed, Handover, History, Moment,
    Network, Partition, Record, Rejection, Resharing,
};

/// The last records of each history, with their times by the log's clock. A history is listed from its committee's first
/// signature under rules 2.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unconfirmed(BTreeMap<History, Vec<(u64, Arc<Record>)>>);

impl State {
    /// The last records of a history that its committee has yet to confirm, each with its index.
    pub fn unconfirmed(&self, history: History) -> impl Iterator<Item = (u64, &Record)> {
        let records = self.extension.unconfirmed.0.get(&history).map_or(&[][..], Vec::as_slice);
        let first = self.history(history).map_or(0, |all| all.count() - records.len() as u64);
        (first..).zip(records.iter().map(|(_, record)| &**record))
    }

    /// Whether a history has records that are neither confirmed nor in the state: public ones, or any from rules 1.
    pub fn has_uncarried(&self, history: History) -> bool {
        !self.extension.unconfirmed.0.contains_key(&history) && self.history(history).is_ok_and(|all| all.count() > 0)
    }

    /// The committees that may amend a history. For a volume that is the one that sits in the partition which it falls to.
    pub fn amenders(&self, history: History) -> Vec<&Custody> {
        let custodies = |id| self.partition(id).into_iter().flat_map(Partition::custodies);
        match history {
            History::Partition(id) => custodies(id).collect(),
            History::Custody(id, tenure) => custodies(id).filter(|custody| custody.tenure == tenure).collect(),
            History::Public(volume) if (self.first_amendable()..self.public.recent().end).contains(&volume) => {
                self.keepers_of(volume).take(1).map(|keeper| &keeper.sitting).collect()
            }
            History::Public(_) => Vec::new(),
        }
    }

    fn first_amendable(&self) -> u64 {
        if self.has(Feature::AllVolumesAmendable) { 0 } else { self.public.recent().start }
    }

    pub(super) fn amend(&mut self, network: &Network, attested: &Attested<Amendment>) -> Result<(), Rejection> {
        let Amendment { history, tenure, ref before, ref after, ref replaced } = attested.statement;
        let signers = self.amenders(history).into_iter().find(|it| it.tenure == tenure).ok_or(Rejection::NotAMember)?;
        attested.verify(network, &signers.committee, Amendment::quorum(signers, &self.roster))?;
        if self.history(history)? == after {
            return Err(Rejection::Repeated);
        } else if self.history(history)? != before {
            return Err(Rejection::Outdated);
        } else if !after.has_shape_of(before) || !replaced.is_tidy_below(before.count()) {
            return Err(Rejection::Malformed);
        }
        self.history_mut(history)?.clone_from(after);
        // Other nodes' spare copies go on from these, and the old ones may commit to a record that is gone.
        if let History::Partition(id) = history {
            self.partition_mut(id)?.custodies_mut().for_each(|custody| custody.drawn_after.clone_from(after));
            self.begin_salvage(id, replaced);
        } else if let History::Custody(id, _) = history {
            // Only the lost records said which batches they were of.
            self.begin_salvage(id, &(0..u64::MAX).into());
        }
        Ok(())
    }

    pub(super) fn history_mut(&mut self, history: History) -> Result<&mut Accumulator, Rejection> {
        match history {
            History::Public(volume) => Arc::make_mut(&mut self.public).get_mut(volume).ok_or(Rejection::Premature),
            History::Partition(id) => Ok(&mut self.partition_mut(id)?.history),
            History::Custody(id, tenure) => Ok(&mut self.partition_mut(id)?.custody_mut(tenure)?.resharings),
        }
    }

    /// Follows an entry that has counted: lets go of the records that it confirms, and takes up the one that it has made.
    pub(super) fn carry_records(&mut self, entry: &Entry, filed: Option<&Filed>, now: Moment) {
        match entry {
            Entry::Batch(batch) => self.confirm(History::Partition(batch.statement.partition), u64::MAX),
            &Entry::Resharing(Attested { statement: Resharing { partition, tenure, made_ms, .. }, .. })
            | &Entry::Derivation(Attested { statement: Derivation { partition, tenure, made_ms, .. }, .. }) => {
                self.confirm(History::Custody(partition, tenure), made_ms);
            }
            Entry::Draft(draft) => {
                let Derivation { partition, tenure, made_ms, .. } = draft.derivation.statement;
                self.confirm(History::Custody(partition, tenure), made_ms);
            }
            &Entry::Handover(Attested { statement: Handover { partition, tenure, made_ms, .. }, .. }) => {
                self.confirm(History::Partition(partition), made_ms);
                self.confirm(History::Custody(partition, tenure), made_ms);
                self.drop_ended();
            }
            Entry::Draw(_) | Entry::Exclusion(_) | Entry::Bequest(_) => self.drop_ended(),
            _ => {}
        }
        if let Some(Filed { history, record, .. }) = filed.filter(|it| it.history.partition().is_some()) {
            self.unconfirmed_mut().entry(*history).or_default().push((now.time_ms, record.clone().into()));
            if let Event::Reshared { resharing, taken, .. } = &record.event {
                let stood_for = self.partition(resharing.partition).map(|it| it.retired.stood_for(taken));
                self.end_salvage(resharing.partition, &stood_for.unwrap_or_default());
            }
        }
    }

    /// Others may share the signers' last block's time, so only earlier records are sure to have been read.
    fn confirm(&mut self, history: History, before_ms: u64) {
        self.unconfirmed_mut().entry(history).or_default().retain(|&(time_ms, _)| time_ms >= before_ms);
    }

    /// Follows a draw that found so many partitions. Both halves of each split begin with the histories of the whole.
    pub(super) fn fork_unconfirmed(&mut self, before: usize) {
        for upper in self.partitions.clone().iter().skip(before) {
            let Some(whole) = upper.forebear else { continue };
            self.fork_salvage(whole.partition, upper.id);
            let resharings = History::Custody(whole.partition, whole.tenure);
            for (from, to) in [
                (History::Partition(whole.partition), History::Partition(upper.id)),
                (resharings, History::Custody(whole.partition, upper.tenure)),
                (resharings, History::Custody(upper.id, upper.tenure)),
            ] {
                let records = self.extension.unconfirmed.0.get(&from).cloned();
                self.unconfirmed_mut().extend(records.map(|records| (to, records)));
            }
        }
    }

    fn drop_ended(&mut self) {
        let listed = self.extension.unconfirmed.0.keys().copied();
        for ended in Vec::from_iter(listed.filter(|&history| self.history(history).is_err())) {
            self.unconfirmed_mut().remove(&ended);
        }
    }

    fn unconfirmed_mut(&mut self) -> &mut BTreeMap<History, Vec<(u64, Arc<Record>)>> {
        &mut Arc::make_mut(&mut self.extension.unconfirmed).0
    }
}
