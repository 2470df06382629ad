//! Recalling a driver's uploads that are retired into the archive.
//!
//! One member reads them from the objects. They are believed if they add up to the running hash in the driver's account, which is
//! proved against the state. So a recall that is cut short, or has anything changed, teaches the device nothing, and it sends nothing.
//!
//! Once some of them are given up, the rest never add up. It then takes t+1 members who have each read all that is left, and found the same.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::archive::{Account, Proof, Table, Tagged};
use ledgerline_ledger::{Partition, PartitionId, Position, Signed};
use ledgerline_messages::directory::{DirectoryPart, FetchDirectory};
use ledgerline_messages::saving::{Recall, RecallArchived, Recalling, TAG_BYTES};
use ledgerline_sharing::Digest;
use tokio::time::{sleep, timeout};

use super::chain::{Checkpoint, Known};
use super::courier::{PATIENCE, PAUSE};
use super::{Courier, Driver};

/// How long a member may take over one answer.
const ANSWERING: Duration = Duration::from_secs(20);
/// How long it may take for each object, at first. That is twice what it needs, and doubles each time that no member succeeds.
const AN_OBJECT: Duration = Duration::from_millis(600);

type Pick = fn(&Partition) -> Option<&Table>;

pub(super) struct Archived<'a> {
    pub courier: &'a Courier,
    pub partition: PartitionId,
    pub committee: &'a Committee,
}

/// What a recall is to find.
struct Sought {
    account: Account,
    /// The account counts the uploads in the batches below this.
    end: u64,
    /// Whether any of those batches has been given up.
    has_gaps: bool,
}

/// All that one member has found after a checkpoint, and the running hash that it gives.
struct Found {
    uploads: Vec<Tagged>,
    running_hash: Digest,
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

    fn table(&self, pick: Pick) -> Option<Table> {
        pick(self.courier.client.replica().current().state.partition(self.partition).ok()?).cloned()
    }

    /// A driver's account in the table that retired batches stand on, if any do.
    pub async fn account(&self, driver: PublicKey) -> Option<Account> {
        self.account_in(Partition::standing_table, driver).await.map(|(account, ..)| account)
    }

    /// A driver's account in some table, with its proof and that table. It waits until some member gives that.
    pub async fn account_in(&self, pick: Pick, driver: PublicKey) -> Option<(Account, Proof, Table)> {
        let (links, mut backoff) = (&self.courier.depot.links, PATIENCE);
        loop {
            let patience = backoff.advance();
            for member in links.likeliest(self.committee) {
                let table = self.table(pick)?;
                let fetch = FetchDirectory {
                    partition: self.partition,
                    table: table.number(),
                    part: DirectoryPart::Account(driver),
                };
                let proof = links.call(member, fetch, patience).await.flatten();
                if let Some(proof) = proof.and_then(|bytes| borsh::from_slice::<Proof>(&bytes).ok())
                    && let Some(account) = proof.account(&table.directory, &driver)
                {
                    return Some((account, proof, table));
                }
            }
            sleep(PAUSE).await;
        }
    }

    /// Learns all the uploads that the driver's account counts. One member has said that the `first` of the window is a later one
    /// than the driver knows of.
    pub async fn recall(&self, driver: &mut Driver, first: u64) {
        let mut sending = Some(self.courier.depot.sending.clone());
        let mut witnesses = HashMap::<_, HashSet<_>>::new();
        for round in 0.. {
            let listed = self.account_in(Partition::standing_table, driver.pseudonym()).await;
            let Some((account, _, table)) = listed.filter(|it| it.0.next_sequence > driver.next_sequence()) else {
                return self.skip_given_up(driver, first).await;
            };
            let objects = table.directory.catalogue.count() as u32;
            let patience = (ANSWERING + AN_OBJECT * objects).saturating_mul(2u32.saturating_pow(round));
            let current = self.courier.client.replica().current();
            let has_gaps =
                current.state.partition(self.partition).is_ok_and(|it| !it.lost.below(table.end()).is_empty());
            let sought = Sought { account, end: table.end(), has_gaps };
            // The running hash changes if an object is made again. Only then, or after a gap, is a checkpoint of no use.
            let from = if round % 2 == 0 { driver.chain.checkpoint } else { Checkpoint::default() };
            for member in self.courier.depot.links.likeliest(self.committee) {
                let Ok(Some(found)) = timeout(patience, self.recall_from(member, driver, from, &sought)).await else {
                    continue;
                };
                let agreeing = witnesses.entry((sought.account.running_hash, found.running_hash)).or_default();
                agreeing.insert(member);
                let is_agreed = has_gaps && agreeing.len() > self.committee.t();
                // Nothing but the running hash bears a checkpoint out.
                if found.running_hash == sought.account.running_hash || (is_agreed && from.uploads == 0) {
                    return self.learn(driver, from, found.uploads, &sought.account);
                } else if is_agreed {
                    break;
                }
            }
            drop(sending.take());
            sleep(PAUSE).await;
        }
    }

    async fn recall_from(
        &self,
        member: PublicKey,
        driver: &Driver,
        from: Checkpoint,
        sought: &Sought,
    ) -> Option<Found> {
        let known = &driver.chain.uploads[..from.uploads as usize];
        let after = known.iter().map(|upload| upload.position).max().unwrap_or_default();
        // Only uploads without trips can lie before the first key, and few drivers begin with one.
        let keyed = sought.account.keys.first().map(|key| Position(key.positions.start().0.saturating_sub(1)));
        if let Some(keyed) = keyed.filter(|&keyed| keyed > after) {
            let found = self.read(member, driver, (from, keyed), sought).await?;
            if sought.has_gaps || found.running_hash == sought.account.running_hash {
                return Some(found);
            }
        }
        self.read(member, driver, (from, after), sought).await
    }

    async fn read(
        &self,
        member: PublicKey,
        driver: &Driver,
        (from, mut after): (Checkpoint, Position),
        Sought { account, end, .. }: &Sought,
    ) -> Option<Found> {
        let (client, mut uploads) = (&self.courier.client, Vec::new());
        let mut sum = Account { next_sequence: from.uploads, running_hash: from.running_hash, ..Account::default() };
        loop {
            let recalling = Recalling { after, made_ms: client.replica().current().tip.moment.unix_ms() };
            let call = RecallArchived(Signed::new(client.network(), &driver.key, recalling));
            let (_, found) = self.courier.depot.links.call(member, call, ANSWERING).await??;
            for tagged in found.uploads.into_iter().filter(|it| it.upload.sequence < account.next_sequence) {
                (tagged.upload.sequence >= sum.next_sequence).then_some(())?;
                sum.add(&tagged);
                (sum.rows <= account.rows && tagged.tags.len() as u64 <= sum.rows * TAG_BYTES as u64).then_some(())?;
                uploads.push(tagged);
            }
            if sum.next_sequence >= account.next_sequence || found.batches >= *end {
                return Some(Found { uploads, running_hash: sum.running_hash });
            }
            after = Some(found.through).filter(|&through| through > after)?;
        }
    }

    fn learn(&self, driver: &mut Driver, from: Checkpoint, uploads: Vec<Tagged>, account: &Account) {
        driver.keep_first(from.uploads);
        for tagged in uploads {
            pad(driver, tagged.upload.sequence, tagged.record);
            driver.learn(tagged);
        }
        if driver.next_sequence() < account.next_sequence {
            let record = self.boundary().saturating_sub(1);
            pad(driver, account.next_sequence - 1, record);
            driver.learn(Known { link: account.last_link, ..Known::blank(record) });
        }
        driver.chain.agrees_with(account);
    }

    /// Once all that was retired has been given up, no table counts those uploads, and nor does a later one. It takes the word of t+1
    /// members, since on a liar's the device would skip uploads that count.
    async fn skip_given_up(&self, driver: &mut Driver, first: u64) {
        let (links, recall) =
            (&self.courier.depot.links, Recall { driver: driver.pseudonym(), from: u64::MAX, seen: None });
        let ask = async |member| (links.call(member, recall, ANSWERING).await??.first == first).then_some(());
        let answers = FuturesUnordered::from_iter(self.committee.members.iter().map(|member| ask(member.id)));
        let is_agreed = answers.filter_map(std::future::ready).skip(self.committee.t()).next().await.is_some();
        if !is_agreed {
            return;
        }
        // They may have retired more than the client has heard of.
        self.courier.client.catch_up().await;
        let is_counted =
            self.account(driver.pseudonym()).await.is_some_and(|it| it.next_sequence > driver.next_sequence());
        if !is_counted && self.boundary() > 0 {
            pad(driver, first, self.boundary() - 1);
        }
    }
}

/// Counts the uploads up to some sequence number as lost.
fn pad(driver: &mut Driver, until: u64, record: u64) {
    (driver.next_sequence()..until).for_each(|_| driver.learn(Known::blank(record)));
}
