//! The entries that draft a key table and confirm it. Neither counts during a handoff, so all of a table's new keys are one committee's.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{DirectoryRoot, Scope, Table};
use crate::{
    Attested, Confirmation, Derivation, Moment, Network, Partition, Position, Ranges, Rejection, Roster, Seats,
    Statement,
};

/// The signers' word that they hold the next table, and have each built its object from ciphertext that they opened together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    /// The table as a derived batch. Its sources are the object's batches.
    pub derivation: Derivation,
    /// The generation that it goes on from, if any.
    pub from: Option<u32>,
    /// What the state is to have of it.
    pub table: Table,
}

impl Statement for Draft {
    const DOMAIN: &'static str = "draft of a key table";
    const IS_OF_AN_ERA: bool = true;
}

impl Partition {
    /// Whether its committee may draft a table now. Only the members know whether there are the rows for an object.
    pub fn may_draft(&self) -> bool {
        self.archive.has_begun && self.archive.draft.is_none() && self.custodies().count() == 1
    }

    fn check_draft(&self, Draft { derivation, from, table }: &Draft) -> Result<(), Rejection> {
        let (before, Scope { partition, batches }) = (self.archive.table(), &table.last.scope);
        let is_next = self.may_draft()
            && (derivation.tenure, table.generation) == (self.tenure, self.archive.generations)
            && (*from, batches.start) == (before.map(|it| it.generation), self.archive.end());
        let mut catalogue = before.map(|it| it.directory.catalogue.clone()).unwrap_or_default();
        catalogue.push(table.last.leaf());
        let is_sound = (derivation.batch, derivation.update) == (table.batch(), None)
            && derivation.sources == Ranges::from(batches.clone())
            && *partition == self.id
            && (batches.start + 1..=self.extent.batches).contains(&batches.end)
            && (before.map_or(0, |it| it.keys)..table.keys).contains(&table.last.key)
            && table.directory.format == DirectoryRoot::FORMAT
            && table.directory.catalogue == catalogue;
        is_next.then_some(()).ok_or(Rejection::Outdated)?;
        is_sound.then_some(()).ok_or(Rejection::Malformed)
    }

    /// Returns the signers.
    pub(crate) fn take_draft(
        &mut self,
        network: &Network,
        (at, now): (Position, Moment),
        attested: &Attested<Draft>,
    ) -> Result<Seats, Rejection> {
        self.check_draft(&attested.statement)?;
        let signers = attested.verify(network, &self.committee, self.committee.quorum())?;
        self.sitting.hold_derived(at, now, &attested.statement.derivation.resharing(), signers)?;
        self.archive.generations += 1;
        self.archive.draft = Some(attested.statement.table.clone().into());
        Ok(signers)
    }

    pub(crate) fn confirm_draft(
        &mut self,
        (network, roster): (&Network, &Roster),
        now: Moment,
        attested: &Attested<Confirmation>,
    ) -> Result<(), Rejection> {
        let draft = self.archive.draft.clone().filter(|it| it.batch() == attested.statement.batch);
        let draft = draft.ok_or(Rejection::Outdated)?;
        self.check_confirmation((network, roster), now, attested)?;
        self.archive.unretired.push(draft.last.clone());
        self.archive.table = Some(draft);
        self.drop_draft();
        Ok(())
    }
}
