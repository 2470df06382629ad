//! Which of a table's keys a committee is to have more than zeros for.

use ledgerline_committee::PublicKey;
use ledgerline_ledger::archive::{Account, Catalogued};
use ledgerline_ledger::{Exclusions, Span};

/// Every object's key stays. A driver's goes only with the last of its uploads, so no withdrawal, however it is cut, loses a trip that
/// it leaves in. After a split, so do the other half's.
pub struct Staying<'a> {
    exclusions: &'a Exclusions,
    tenure: u64,
    range: Span,
    /// Whether each stays, as far as the accounts have been [noted](Self::note).
    pub keys: Vec<bool>,
}

impl<'a> Staying<'a> {
    /// For a table of so many keys and these objects, and the committee of some tenure, which has a range of drivers.
    pub fn new(
        (keys, objects): (u64, &[Catalogued]),
        exclusions: &'a Exclusions,
        (tenure, range): (u64, Span),
    ) -> Self {
        let mut staying = Self { exclusions, tenure, range, keys: vec![false; keys as usize] };
        objects.iter().for_each(|object| staying.keep(object.key));
        staying
    }

    /// Takes in one of the table's accounts.
    pub fn note(&mut self, driver: &PublicKey, account: &Account) {
        for key in &account.keys {
            if self.range.covers(driver) && !self.exclusions.are_erased(self.tenure, driver, &key.positions) {
                self.keep(key.key);
            }
        }
    }

    fn keep(&mut self, key: u64) {
        self.keys.get_mut(key as usize).into_iter().for_each(|stays| *stays = true);
    }
}
