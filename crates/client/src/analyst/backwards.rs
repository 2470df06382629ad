//! Reading the public history from its end.

use ledgerline_ledger::{Record, State, Volumes};

use crate::Follower;

/// How many records are asked for at a time. A volume has a whole number of such pages.
const PAGE: u64 = Volumes::RECORDS / 8;

/// The records that a state has, latest first.
pub(super) struct Backwards<'a> {
    follower: &'a Follower,
    /// The index of the page's first record.
    start: u64,
    /// What is left of it.
    page: Vec<Record>,
}

impl<'a> Backwards<'a> {
    pub fn new(follower: &'a Follower, state: &State) -> Self {
        Self { follower, start: state.public().count(), page: Vec::new() }
    }

    /// The volume from which it would fetch next.
    pub fn volume(&self) -> u64 {
        (self.start + self.page.len() as u64).saturating_sub(1) / Volumes::RECORDS
    }

    /// The next record, with its index.
    pub async fn next(&mut self) -> Option<(u64, Record)> {
        if self.page.is_empty() {
            let end = self.start;
            self.start = end.checked_sub(1)? / PAGE * PAGE;
            while let Some(next) = Some(self.start + self.page.len() as u64).filter(|&next| next < end) {
                let (volume, index) = Volumes::locate(next);
                self.page.extend(self.follower.records(volume, index, (end - next) as u32).await);
            }
        }
        let record = self.page.pop()?;
        Some((self.start + self.page.len() as u64, record))
    }
}
