//! Recalling a driver's uploads that are retired into the archive.
//!
//! One member reads them from the objects. They are believed only if they add up to the running hash in the driver's account, which is
//! proved against the state. So a recall that is cut short, or has anything changed, teaches the device nothing, and it sends nothing.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::archive::{Account, Proof, Table, Tagged};
use ledgerline_ledger::{PartitionId, Position, Signed};
use ledgerline_messages::directory::{DirectoryPart, FetchDirectory};
use ledgerline_messages::saving::{Recall, RecallArchived, Recalling, TAG_BYTES};
use tokio::time::{sleep, timeout};

use super::chain::{Checkpoint, Known};
use super::courier::{PATIENCE, PAUSE};
use super::{Courier, Driver};

/// How long a member may take over one answer.
const ANSWERING: Duration = Duration::from_secs(20);
/// How long it may take for each object, at first. That is twice what it needs, and doubles each time that no member succeeds.
const AN_OBJECT: Duration = Duration::from_millis(600);

pub(super) struct Archived<'a> {
    pub courier: &'a Courier,
    pub partition: PartitionId,
    pub committee: &'a Committee,
}

impl Archived<'_> {
    /// Whether a batch is below the boundary.
    pub fn has_retired(&self, batch: u64) -> bool {
        batch < self.boundary()
    }

    fn boundary(&self) -> u64 {
        let current = self.courier.client.replica().current();
        current.state.partition(self.partition).map_or(0, |it| it.boundary().batches())
    }

    /// The table that has all that is retired, if anything is.
    fn table(&self) -> Option<Table> {
        let current = self.courier.client.replica().current();
        let partition = current.state.partition(self.partition).ok()?;
        partition.archive().settled().filter(|_| !partition.archived_batches().is_empty()).cloned()
    }

    /// A driver's account in that table, with its proof. It waits until some member gives that.
    pub async fn account(&self, driver: PublicKey) -> Option<(Account, Proof)> {
        let (links, mut backoff) = (&self.courier.depot.links, PATIENCE);
        loop {
            let patience = backoff.advance();
            for member in links.likeliest(self.committee) {
                let table = self.table()?;
                let fetch = FetchDirectory {
                    partition: self.partition,
                    table: table.number(),
                    part: DirectoryPart::Account(driver),
                };
                let proof = links.call(member, fetch, patience).await.flatten();
                if let Some(proof) = proof.and_then(|bytes| borsh::from_slice::<Proof>(&bytes).ok())
                    && let Some(account) = proof.account(&table.directory, &driver)
                {
                    return Some((account, proof));
                }
            }
            sleep(PAUSE).await;
        }
    }

    /// Learns all the uploads that the driver's account counts. One member has said that the `first` of the window is a later one
    /// than the driver knows of.
    pub async fn recall(&self, driver: &mut Driver, first: u64) {
        let mut sending = Some(self.courier.depot.sending.clone());
        for round in 0.. {
            let Some((account, _)) = self.account(driver.pseudonym()).await else {
                return self.skip_given_up(driver, first).await;
            };
            if account.next_sequence <= driver.next_sequence() {
                return;
            }
            let objects = self.table().map_or(0, |table| table.directory.catalogue.count()) as u32;
            let patience = (ANSWERING + AN_OBJECT * objects).saturating_mul(2u32.saturating_pow(round));
            // The running hash changes if an object is made again or given up. Only then is a checkpoint of no use.
            let from = if round % 2 == 0 { driver.chain.checkpoint } else { Checkpoint::default() };
            for member in self.courier.depot.links.likeliest(self.committee) {
                if let Ok(Some(uploads)) = timeout(patience, self.recall_from(member, driver, from, &account)).await {
                    return self.learn(driver, from, uploads, &account);
                }
            }
            drop(sending.take());
            sleep(PAUSE).await;
        }
    }

    /// The uploads after a checkpoint, if a member gives them all.
    async fn recall_from(
        &self,
        member: PublicKey,
        driver: &Driver,
        from: Checkpoint,
        account: &Account,
    ) -> Option<Vec<Tagged>> {
        let known = &driver.chain.uploads[..from.uploads as usize];
        let after = known.iter().map(|upload| upload.position).max().unwrap_or_default();
        // Only uploads without trips can lie before the first key, and few drivers begin with one.
        let keyed = account.keys.first().map(|key| Position(key.positions.start().0.saturating_sub(1)));
        if let Some(keyed) = keyed.filter(|&keyed| keyed > after)
            && let uploads @ Some(_) = self.read(member, driver, (from, keyed), account).await
        {
            return uploads;
        }
        self.read(member, driver, (from, after), account).await
    }

    async fn read(
        &self,
        member: PublicKey,
        driver: &Driver,
        (from, mut after): (Checkpoint, Position),
        account: &Account,
    ) -> Option<Vec<Tagged>> {
        let (client, mut uploads) = (&self.courier.client, Vec::new());
        let mut sum = Account { next_sequence: from.uploads, running_hash: from.running_hash, ..Account::default() };
        while sum.running_hash != account.running_hash {
            let recalling = Recalling { after, made_ms: client.replica().current().tip.moment.unix_ms() };
            let call = RecallArchived(Signed::new(client.network(), &driver.key, recalling));
            let found = self.courier.depot.links.call(member, call, ANSWERING).await??;
            for tagged in found.uploads.into_iter().filter(|it| it.upload.sequence < account.next_sequence) {
                (tagged.upload.sequence >= sum.next_sequence).then_some(())?;
                sum.add(&tagged);
                (sum.rows <= account.rows && tagged.tags.len() as u64 <= sum.rows * TAG_BYTES as u64).then_some(())?;
                uploads.push(tagged);
            }
            after = Some(found.through).filter(|&through| through > after)?;
            (sum.running_hash == account.running_hash || sum.next_sequence < account.next_sequence).then_some(())?;
        }
        Some(uploads)
    }

    fn learn(&self, driver: &mut Driver, from: Checkpoint, uploads: Vec<Tagged>, account: &Account) {
        driver.keep_first(from.uploads);
        for tagged in uploads {
            pad(driver, tagged.upload.sequence, tagged.record);
            driver.learn(tagged);
        }
        pad(driver, account.next_sequence, self.boundary().saturating_sub(1));
        driver.chain.agrees_with(account);
    }

    /// If all that was retired has been given up, nothing proves how many uploads that had. It takes the word of t+1 members, since on
    /// a liar's the device would skip uploads that count.
    async fn skip_given_up(&self, driver: &mut Driver, first: u64) {
        let (links, recall) =
            (&self.courier.depot.links, Recall { driver: driver.pseudonym(), from: u64::MAX, seen: None });
        let ask = async |member| (links.call(member, recall, ANSWERING).await??.first == first).then_some(());
        let answers = FuturesUnordered::from_iter(self.committee.members.iter().map(|member| ask(member.id)));
        let is_agreed = answers.filter_map(std::future::ready).skip(self.committee.t()).next().await.is_some();
        if is_agreed && self.table().is_none() && self.boundary() > 0 {
            pad(driver, first, self.boundary() - 1);
        }
    }
}

/// Counts the uploads up to some sequence number as lost.
fn pad(driver: &mut Driver, until: u64, record: u64) {
    (driver.next_sequence()..until).for_each(|_| driver.learn(Known::blank(record)));
}
