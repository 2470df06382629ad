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
use tokio::time::{sleep, timeout};

use super::chain::{Checkpoint, Known};
use super::courier::{PATIENCE, PAUSE};
use super::{Courier, Driver};

/// How long a member may take over one answer.
const ANSWERING: Duration = Duration::from_secs(20);
/// How long it may take for each object, at first. That is twice what it needs, and doubles each time that no member succeeds.
const AN_OBJECT: Duration = Duration::from_millis(600);

/// So many of one device's drivers recall at once. More would only wait at the members, until their answers came too late.
pub(super) const RECALLS_AT_ONCE: usize = 16;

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

/// What has been found after a checkpoint. Nothing bears it out before it is whole.
///
/// The driver keeps it, so that a recall goes on from there whatever member is slow, and however often the committee is replaced.
pub(super) struct Found {
    from: Checkpoint,
    /// The objects have been read up to this.
    through: Position,
    uploads: Vec<Tagged>,
    sum: Account,
}

impl Found {
    fn nothing_after(from: Checkpoint, driver: &Driver) -> Self {
        let known = driver.chain.uploads[..from.uploads as usize].iter().map(|upload| upload.position);
        let sum = Account { next_sequence: from.uploads, running_hash: from.running_hash, ..Account::default() };
        Self { from, through: known.max().unwrap_or_default(), uploads: Vec::new(), sum }
    }

    /// Takes in an answer's uploads, unless they cannot be the account's next.
    fn add(&mut self, uploads: Vec<Tagged>, account: &Account) -> Option<()> {
        for tagged in uploads.into_iter().filter(|it| it.upload.sequence < account.next_sequence) {
            (tagged.upload.sequence >= self.sum.next_sequence).then_some(())?;
            self.sum.add(&tagged);
            let rows = Some(self.sum.rows).filter(|&rows| rows <= account.rows)?;
            (tagged.tags.len() as u64 <= rows * TAG_BYTES as u64).then_some(())?;
            self.uploads.push(tagged);
        }
        Some(())
    }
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
        let _turn = self.courier.depot.recalls.acquire().await;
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
                let Some(found) = self.recall_from(member, driver, (from, &sought), patience).await else { continue };
                let agreeing = witnesses.entry((sought.account.running_hash, found.sum.running_hash)).or_default();
                agreeing.insert(member);
                let is_agreed = has_gaps && agreeing.len() > self.committee.t();
                // Nothing but the running hash bears a checkpoint out.
                if found.sum.running_hash == sought.account.running_hash || (is_agreed && from.uploads == 0) {
                    return self.learn(driver, from, found.uploads, &sought.account);
                } else if is_agreed {
                    break;
                }
            }
            drop(sending.take());
            sleep(PAUSE).await;
        }
    }

    /// Has a member go on from where another has stopped. If that does not add up, either may have lied, so it then reads all itself.
    async fn recall_from(
        &self,
        member: PublicKey,
        driver: &mut Driver,
        (from, sought): (Checkpoint, &Sought),
        patience: Duration,
    ) -> Option<Found> {
        if !sought.has_gaps && driver.chain.found.as_ref().is_some_and(|it| it.from == from) {
            let found = timeout(patience, self.read_on(member, driver, sought)).await.ok()??;
            if found.sum.running_hash == sought.account.running_hash {
                return Some(found);
            }
        }
        driver.chain.found = Some(Found::nothing_after(from, driver));
        timeout(patience, self.read_on(member, driver, sought)).await.ok()?
    }

    /// Adds to what the driver has found, and takes that away once the member has no more that fits.
    async fn read_on(&self, member: PublicKey, driver: &mut Driver, sought: &Sought) -> Option<Found> {
        let (client, Sought { account, end, .. }) = (&self.courier.client, sought);
        loop {
            let (found, made_ms) = (driver.chain.found.as_mut()?, client.replica().current().tip.moment.unix_ms());
            let recalling = Signed::new(client.network(), &driver.key, Recalling { after: found.through, made_ms });
            let (_, more) = self.courier.depot.links.call(member, RecallArchived(recalling), ANSWERING).await??;
            let fits = found.add(more.uploads, account).is_some();
            if !fits || found.sum.next_sequence >= account.next_sequence || more.batches >= *end {
                return driver.chain.found.take();
            }
            found.through = Some(more.through).filter(|&through| through > found.through)?;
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
