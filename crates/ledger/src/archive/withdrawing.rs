//! Withdrawing uploads whose records are gone. The key table's directory shows that they were saved.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Archive, Proof};
use crate::{Enrolment, Position, Rejection, Statement};

/// Like a [`Withdrawal`](crate::Withdrawal), but the first upload that it takes back has been given a key. It takes back all the
/// others under that key too, or the key could not be erased.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedWithdrawal {
    /// Its signer's.
    pub enrolment: Enrolment,
    /// The signer's page of the directory, of any table that the state has. Without it a driver could have versions refused that hold
    /// nothing of its own.
    pub account: Proof,
    /// The position of the first upload that it takes back. That must have trips, so one of the account's keys covers it.
    pub first: Position,
    /// That of the last.
    pub through: Position,
    /// When it was made, in Unix time.
    pub made_ms: u64,
}

impl Statement for ArchivedWithdrawal {
    const DOMAIN: &'static str = "withdrawal of archived uploads";
}

impl ArchivedWithdrawal {
    /// The first position under the key that it begins with. The proof goes out of date with its table, and the driver then gets another.
    pub(crate) fn first_keyed(&self, archive: &Archive) -> Result<Position, Rejection> {
        let account = archive.kept().find_map(|table| self.account.account(&table.directory, &self.enrolment.driver));
        let key = account.ok_or(Rejection::Outdated)?.keys.into_iter().find(|key| key.positions.contains(&self.first));
        key.map(|key| *key.positions.start()).ok_or(Rejection::Malformed)
    }
}
