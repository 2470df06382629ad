//! The entries that draft a key table and confirm it. Neither counts while a committee is incoming, so all of a table's new keys are one committee's.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use super::{Catalogued, DirectoryRoot, Name, Table};
use crate::{
    Attested, Confirmation, Derivation, Moment, Network, Partition, Position, Ranges, Rejection, Roster, Seats,
};

/// The next table. It adds the keys for an object or, if the last one did, the object's name. Each signer has then built that object.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    /// The table as a derived batch. Its sources are the object's batches, and its transcript [commits](Self::transcript) to the rest.
    pub derivation: Attested<Derivation>,
    /// The name of the attempt's result that sealed it.
    pub sealing: Digest,
    /// The generation that it goes on from, if any.
    pub from: Option<u32>,
    /// What the state is to have of it.
    pub table: Table,
}

impl Draft {
    /// What the derivation of one with these fields has as its transcript.
    pub fn transcript(sealing: Digest, from: Option<u32>, table: &Table) -> Digest {
        Digest::of("draft of a key table", &(sealing, from, table))
    }
}

impl Partition {
    fn check_draft(&self, Draft { derivation, sealing, from, table }: &Draft) -> Result<(), Rejection> {
        let (archive, derivation, batches) = (&self.archive, &derivation.statement, &table.last.scope.batches);
        let next = (self.tenure, archive.generations, archive.keyed().or(archive.table()).map(|it| it.generation));
        let is_due = archive.spoilt().map_or(batches.start == archive.end(), |spoilt| spoilt.scope.batches == *batches);
        if (derivation.tenure, table.generation, *from) != next || !is_due {
            return Err(Rejection::Outdated);
        }
        let follows = match archive.keyed() {
            Some(keyed) => {
                (table.keys, &table.directory.pages) == (keyed.keys, &keyed.directory.pages)
                    && Catalogued { name: Name::NONE, ..table.last.clone() } == keyed.last
                    && table.last.name != Name::NONE
            }
            None => {
                (table.last.name, table.last.scope.partition) == (Name::NONE, self.id)
                    && (batches.start + 1..=self.extent.batches).contains(&batches.end)
                    && (archive.table().map_or(0, |it| it.keys)..table.keys).contains(&table.last.key)
            }
        };
        let mut catalogue = archive.table().map(|it| it.directory.catalogue.clone()).unwrap_or_default();
        let has_catalogue = if archive.spoilt().is_some() {
            table.directory.catalogue.has_shape_of(&catalogue)
        } else {
            catalogue.push(table.last.leaf());
            table.directory.catalogue == catalogue
        };
        let is_sound = (derivation.batch, derivation.update) == (table.batch(), None)
            && derivation.sources == Ranges::from(batches.clone())
            && derivation.transcript == Draft::transcript(*sealing, *from, table)
            && (table.directory.format, table.end) == (DirectoryRoot::FORMAT, batches.end.max(archive.end()))
            && has_catalogue;
        (follows && is_sound).then_some(()).ok_or(Rejection::Malformed)
    }

    /// Takes a table at a time when one [may be drafted](crate::State::may_draft). Returns the signers.
    pub(crate) fn take_draft(
        &mut self,
        network: &Network,
        (at, now): (Position, Moment),
        draft: &Draft,
    ) -> Result<Seats, Rejection> {
        self.check_draft(draft)?;
        let signers = draft.derivation.verify(network, &self.committee, self.committee.quorum())?;
        self.sitting.hold_derived(network.rules, at, now, &draft.derivation.statement.resharing(), signers)?;
        self.archive.generations += 1;
        self.archive.draft = Some(draft.table.clone().into());
        self.drop_spent_tables();
        Ok(signers)
    }

    pub(crate) fn confirm_draft(
        &mut self,
        (network, roster): (&Network, &Roster),
        now: Moment,
        attested: &Attested<Confirmation>,
    ) -> Result<(), Rejection> {
        let draft = self.archive.draft().filter(|it| it.batch() == attested.statement.batch);
        let draft = draft.cloned().ok_or(Rejection::Outdated)?;
        self.check_confirmation((network, roster), now, attested)?;
        self.archive.setbacks = self.archive.setbacks.saturating_sub(1);
        match self.archive.flaw.take().is_some() && !self.archive.unretired.is_empty() {
            true => self.archive.unretired[0] = draft.last.clone(),
            false => self.archive.unretired.push(draft.last.clone()),
        }
        self.archive.table = Some(draft.into());
        self.drop_draft();
        Ok(())
    }
}
