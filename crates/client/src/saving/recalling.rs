//! Learning a driver's uploads: checking those that the device has kept, and asking a member for the rest.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{PartitionId, Snapshot};
use ledgerline_messages::saving::{Filing, Recall};
use tokio::time::{Instant, sleep, timeout};

use super::archived::Archived;
use super::chain::Known;
use super::courier::{PATIENCE, PAUSE};
use super::receipts::Slot;
use super::{Courier, Driver};

/// Any one member may be paused or gone, and would cost a whole timeout. So many seldom are at once.
const ASKED_AT_ONCE: usize = 3;

impl Courier {
    /// Learns the driver's uploads, of which there are known to be `at_least` so many, from any one member. If that member
    /// hides the latest, the next upload has a spent sequence number, and the committee says so.
    pub(super) async fn recall(
        &self,
        partition: PartitionId,
        committee: &Committee,
        driver: &mut Driver,
        at_least: u64,
    ) {
        let (mut backoff, archived) = (PATIENCE, Archived { courier: self, partition, committee });
        if driver.is_unchecked {
            self.check_kept(&archived, driver).await;
            driver.is_unchecked = false;
        }
        loop {
            let (patience, mut members) = (backoff.advance(), self.depot.links.likeliest(committee));
            if let Some((quickest, uploads)) = self.count_uploads(&members, driver.pseudonym(), patience).await {
                self.forget(driver);
                if driver.next_sequence() >= uploads.max(at_least) {
                    return;
                }
                members.swap(0, quickest);
            }
            for member in members {
                // One that drips its answers is left too, and the next goes on from there.
                let mut began = Instant::now();
                while began.elapsed() < patience {
                    self.forget(driver);
                    let recall = Recall { driver: driver.pseudonym(), from: driver.next_sequence(), seen: None };
                    let Some(Some(recalled)) = self.depot.links.call(member, recall, patience).await else { break };
                    if recalled.first > recall.from {
                        archived.recall(driver, recalled.first).await;
                        match driver.next_sequence() > recall.from {
                            true => began = Instant::now(),
                            false => break,
                        }
                        continue;
                    }
                    _ = timeout(patience, self.learn(partition, committee, driver, recalled.filings)).await;
                    if driver.next_sequence() >= recalled.uploads.max(at_least) {
                        return;
                    } else if driver.next_sequence() == recall.from {
                        break;
                    }
                }
            }
            sleep(PAUSE).await;
        }
    }

    /// Which of the first few members is the quickest to say how many uploads a driver has, and that number.
    async fn count_uploads(
        &self,
        members: &[PublicKey],
        driver: PublicKey,
        patience: Duration,
    ) -> Option<(usize, u64)> {
        let ask = async |(at, &member)| {
            let recalled = self.depot.links.call(member, Recall { driver, from: u64::MAX, seen: None }, patience).await;
            Some((at, recalled??.uploads))
        };
        let answers = FuturesUnordered::from_iter(members.iter().enumerate().take(ASKED_AT_ONCE).map(ask));
        answers.filter_map(std::future::ready).next().await
    }

    /// Forgets the uploads from a file unless the log has the last of them. Its link commits to all the others.
    async fn check_kept(&self, archived: &Archived<'_>, driver: &mut Driver) {
        let Some(last) = driver.chain.uploads.last().cloned() else { return };
        let (client, slot) = (&self.client, (driver.pseudonym(), driver.next_sequence() - 1));
        let batches = |now: &Snapshot| now.state.partition(archived.partition).map_or(0, |it| it.extent.batches);
        if batches(&client.replica().current()) <= last.record && batches(&*client.catch_up().await) <= last.record {
            return driver.keep_first(0);
        }
        let check = self.depot.receipts.check(archived.partition, last.record, slot);
        let (taken, account) = tokio::join!(check, archived.account(slot.0));
        let agrees = account.is_some_and(|account| {
            driver.chain.agrees_with(&account) && account.next_sequence == driver.next_sequence()
        });
        match taken.filter(|it| it.link() == last.link) {
            Some(_) => {}
            None if agrees => {}
            // If they are archived, a recall from here fails unless the checkpoint is sound.
            None if taken.is_none()
                && archived.has_retired(last.record)
                && driver.chain.checkpoint.uploads <= slot.1 =>
            {
                driver.keep_first(driver.chain.checkpoint.uploads)
            }
            None => driver.keep_first(0),
        }
    }

    /// Believes a chain of filings if the log has the last, and at the sequence number that makes the first the driver's
    /// next. They are one chain, unless the member lies or a device has left a link out.
    async fn learn(&self, partition: PartitionId, committee: &Committee, driver: &mut Driver, filings: Vec<Filing>) {
        for chain in filings.chunk_by(Filing::precedes) {
            let (last, earlier) = chain.split_last().expect("a chunk is not empty");
            let slot = (driver.pseudonym(), driver.next_sequence() + earlier.len() as u64);
            let Some(taken) = self.depot.receipts.check(partition, last.record, slot).await else {
                let may_be_blank = last.papers.is_none() && self.depot.receipts.may_be_blank(partition, last.record);
                if !may_be_blank || !self.is_said_to_be_lost(committee, slot).await {
                    return;
                }
                driver.learn(Known::blank(last.record));
                continue;
            };
            let current = self.client.replica().current();
            let is_lost = |record| current.state.partition(partition).is_ok_and(|it| it.lost.contains(record));
            let has_papers = last.papers.as_ref().map_or(is_lost(last.record), |it| it.digest() == taken.digest);
            if !has_papers || last.position != taken.position {
                return;
            }
            for filing in chain {
                driver.learn(&Filing { papers: filing.papers.clone().filter(|_| !is_lost(filing.record)), ..*filing });
            }
        }
    }

    /// Whether t+1 members say that an upload is lost, which a blank record cannot show. On a liar's word its trips could count twice.
    async fn is_said_to_be_lost(&self, committee: &Committee, (driver, from): Slot) -> bool {
        let ask = async |member| {
            let recalled =
                self.depot.links.call(member, Recall { driver, from, seen: None }, PATIENCE.longest()).await??;
            recalled.filings.first()?.papers.is_none().then_some(())
        };
        let answers = FuturesUnordered::from_iter(committee.members.iter().map(|member| ask(member.id)));
        answers.filter_map(std::future::ready).skip(committee.t()).next().await.is_some()
    }
}
