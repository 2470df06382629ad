//! Counting heirs' words on an [`Heirloom`]. Once t+1 are the same, one of them is honest.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_sharing::Digest;

use super::State;
use crate::archive::Heirloom;
use crate::{Network, PartitionId, Rejection, Signed, Statement};

/// What each seat has said, by its partition, its tenure, and where the archive then ended.
pub(crate) type Words = BTreeMap<(PartitionId, u64, u64), BTreeMap<u8, Digest>>;

impl State {
    pub(super) fn note_heirloom(&mut self, network: &Network, word: &Signed<Heirloom>) -> Result<(), Rejection> {
        let (heirloom, partition) = (&word.statement, self.partition(word.statement.partition)?);
        self.archiving().ok_or(Rejection::Premature)?;
        let heir = partition.check_heirloom(&self.roster, heirloom)?;
        let seat = heir.committee.seat_of(&word.signer).ok_or(Rejection::NotAMember)?;
        let (occasion, digest) = ((partition.id, heir.tenure, partition.archive().end()), heirloom.digest(network));
        let mut said = self.fifth.heirlooms.get(&occasion).cloned().unwrap_or_default();
        // A seat speaks once, so no liar fills the log.
        said.insert(seat as u8, digest).is_none().then_some(()).ok_or(Rejection::Repeated)?;
        word.verify(network)?;

        let is_agreed = said.values().filter(|&&other| other == digest).count() > heir.committee.t();
        let mut words = Words::clone(&self.fifth.heirlooms);
        words.retain(|&(id, tenure, _), _| self.partition(id).is_ok_and(|it| it.custody(tenure).is_some()));
        if is_agreed {
            words.remove(&occasion);
            self.partition_mut(heirloom.partition)?.inherit(heirloom);
            self.begin_slots();
        } else {
            words.insert(occasion, said);
        }
        self.fifth.heirlooms = Arc::new(words);
        Ok(())
    }
}
