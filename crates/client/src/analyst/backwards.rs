//! Reading the public history from its end.

use std::time::Duration;

use ledgerline_ledger::{Record, State, Volumes};
use tokio::time::timeout;

use crate::Follower;

/// How many records are asked for at a time. A volume has a whole number of such pages.
const PAGE: u64 = Volumes::RECORDS / 8;

/// For how long a first reading waits for a reply about an old volume. Each that follows waits twice as long.
pub(super) const PATIENCE: Duration = Duration::from_secs(15);

/// The records that a state has, latest first.
pub(super) struct Backwards<'a> {
    follower: &'a Follower,
    /// The index of the page's first record.
    start: u64,
    /// What is left of it.
    page: Vec<Record>,
    /// The volumes before this one are passed over if nobody hands their records over for so long.
    impatience: Option<(u64, Duration)>,
    /// Those that have been, in part or whole.
    pub missed: Vec<u64>,
}

impl<'a> Backwards<'a> {
    pub fn new(follower: &'a Follower, state: &State) -> Self {
        Self { follower, start: state.public().count(), page: Vec::new(), impatience: None, missed: Vec::new() }
    }

    /// The same, but an old volume that is lost, or whose keepers are away, hides no older one.
    pub fn passing_over(follower: &'a Follower, state: &State, patience: Duration) -> Self {
        Self { impatience: Some((state.public().recent().start, patience)), ..Self::new(follower, state) }
    }

    /// The volume from which it would fetch next.
    pub fn volume(&self) -> u64 {
        (self.start + self.page.len() as u64).saturating_sub(1) / Volumes::RECORDS
    }

    /// The next record, with its index.
    pub async fn next(&mut self) -> Option<(u64, Record)> {
        while self.page.is_empty() {
            let end = self.start;
            self.start = end.checked_sub(1)? / PAGE * PAGE;
            if self.fill(end).await.is_none() {
                let volume = self.start / Volumes::RECORDS;
                self.missed.push(volume);
                (self.start, self.page) = (volume * Volumes::RECORDS, Vec::new());
            }
        }
        let record = self.page.pop()?;
        Some((self.start + self.page.len() as u64, record))
    }

    /// Fetches the page that ends at an index, unless it runs out of patience.
    async fn fill(&mut self, end: u64) -> Option<()> {
        while let Some(next) = Some(self.start + self.page.len() as u64).filter(|&next| next < end) {
            let (volume, index) = Volumes::locate(next);
            let records = self.follower.records(volume, index, (end - next) as u32);
            self.page.extend(match self.impatience.filter(|it| next / Volumes::RECORDS < it.0) {
                Some((_, patience)) => timeout(patience, records).await.ok()?,
                None => records.await,
            });
        }
        Some(())
    }
}
