//! Withdrawing uploads whose records are gone. The key table's directory shows that they were saved.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Archive, KeyRange, Proof};
use crate::{Enrolment, Position, Rejection, Statement};

/// Like a [`Withdrawal`](crate::Withdrawal), but the first upload that it takes back is in an object.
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
    /// Checks that it takes back some trips of its driver's. The proof goes out of date with its table, and the driver then gets another.
    pub(crate) fn check_account(&self, archive: &Archive) -> Result<(), Rejection> {
        let Self { enrolment, account, first, through, .. } = self;
        let account = archive.tables().find_map(|table| account.account(&table.directory, &enrolment.driver));
        // Only the ends of a key's range are known to be uploads.
        let begins_in = |KeyRange { positions, .. }: &KeyRange| {
            positions.contains(first) && (positions.start() == first || positions.end() <= through)
        };
        account.ok_or(Rejection::Outdated)?.keys.iter().any(begins_in).then_some(()).ok_or(Rejection::Malformed)
    }
}
