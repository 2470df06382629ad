//! Making a batch's record again.
//!
//! The file of its shares, or of its pack, has its position and its uploads' papers. So every holder makes the same stand-in, as does whoever still has
//! the record. The others take it on the word of t+1 members of one committee.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::StreamExt;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{
    Custody, Entry, Event, History, Holding, Partition, PartitionId, Position, Ranges, Record, Signed, Snapshot, State,
};
use ledgerline_messages::amending::{Gaps, StandIns};
use ledgerline_messages::saving::Papers;
use ledgerline_node_core::Node;
use ledgerline_seat::{Directory, read_papers};
use ledgerline_store::{Error, Store};

use super::Amending;
use crate::{blocking, lock};

/// How many are made, or asked for, at a time.
const PAGE: usize = 256;
/// A reply ends with the record that takes it past this.
const REPLY_BYTES: usize = 512 << 10;

impl Amending {
    /// Stand-ins for all of some batches. Those that have been given up get blanks.
    pub(super) async fn stand_ins(
        &self,
        current: &Arc<Snapshot>,
        partition: &Partition,
        batches: &Ranges,
    ) -> Option<BTreeMap<u64, Record>> {
        let (id, kept) = (partition.id, batches.without(&partition.lost));
        self.make_all(current, id, &kept).await;
        loop {
            let wanted = Ranges::from_iter(self.unfound(id, &kept).iter().take(PAGE));
            if wanted.is_empty() {
                break;
            }
            self.keep(id, self.ask_holders(partition, wanted).await?)?;
        }
        let wants = lock(&self.wants);
        let found = &wants.get(&History::Partition(id))?.found;
        let stand_in = |number| match kept.contains(number) {
            true => Some((number, found.get(&number)?.clone())),
            false => Some((number, partition.blank(number))),
        };
        batches.iter().map(stand_in).collect()
    }

    fn unfound(&self, id: PartitionId, batches: &Ranges) -> Ranges {
        let wants = lock(&self.wants);
        let found = wants.get(&History::Partition(id)).map(|want| &want.found);
        batches.iter().filter(|number| !found.is_some_and(|found| found.contains_key(number))).collect()
    }

    fn keep(&self, id: PartitionId, found: Vec<(u64, Record)>) -> Option<()> {
        lock(&self.wants).get_mut(&History::Partition(id)).map(|want| want.found.extend(found))
    }

    /// Keeps all that this node can make of some stand-ins. `None` if its disk will not say which those are.
    async fn make_all(&self, current: &Arc<Snapshot>, id: PartitionId, batches: &Ranges) -> Option<()> {
        for page in Vec::from_iter(self.unfound(id, batches).iter()).chunks(PAGE) {
            self.keep(id, self.make(current.clone(), id, page.to_vec()).await?)?;
        }
        Some(())
    }

    async fn make(&self, current: Arc<Snapshot>, id: PartitionId, batches: Vec<u64>) -> Option<Vec<(u64, Record)>> {
        let (node, stores) = (self.node.clone(), self.seating.stores_of(current.state.partition(id).ok()?)?);
        let make = move || {
            let (state, mut made) = (&current.state, Vec::new());
            let partition = state.partition(id).ok()?;
            for number in batches {
                let stand_in = match from_book(&node, partition, number) {
                    None => from_stores(&stores, state, partition, number)?,
                    found => found,
                };
                made.extend(stand_in.map(|it| (number, it)));
            }
            Some(made)
        };
        blocking(make).await
    }

    /// The stand-ins on which t+1 members of one committee agree, as soon as the first of those wanted is among them.
    async fn ask_holders(&self, partition: &Partition, wanted: Ranges) -> Option<Vec<(u64, Record)>> {
        let members = BTreeSet::from_iter(partition.custodies().flat_map(|it| &it.committee.members).map(|it| it.id));
        let (first, call) = (wanted.iter().next()?, StandIns { partition: partition.id, batches: wanted.clone() });
        let mut replies = self.ask_all(members.into_iter().collect(), call);
        let (mut witnesses, mut agreed) = (HashMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
        while !agreed.contains_key(&first) {
            let (member, reply) = replies.next().await?;
            for (number, record) in reply.flatten().into_iter().flatten().filter(|it| wanted.contains(it.0)) {
                let said = witnesses.entry((number, record.leaf())).or_default();
                said.insert(member);
                let among = |it: &Custody| it.committee.members.iter().filter(|it| said.contains(&it.id)).count();
                if partition.custodies().any(|custody| among(custody) > custody.committee.t()) {
                    agreed.insert(number, record);
                }
            }
        }
        Some(agreed.into_iter().collect())
    }

    /// Answers a member of one of the partition's committees. A node that is not stalled does not, since it can prove the records.
    pub async fn serve(&self, caller: PublicKey, call: StandIns) -> Option<Vec<(u64, Record)>> {
        let (StandIns { partition: id, batches }, current) = (call, self.node.replica().current());
        self.gaps(Gaps(History::Partition(id)))?;
        let partition = current.state.partition(id).ok()?;
        partition.custodies().find_map(|custody| custody.committee.seat_of(&caller))?;
        batches.is_tidy_below(partition.extent.batches).then_some(())?;
        let (mut made, mut bytes) = (self.make(current, id, batches.iter().take(PAGE).collect()).await?, 0);
        made.retain(|(_, record)| {
            let has_room = bytes < REPLY_BYTES;
            bytes += borsh::object_length(record).unwrap_or(REPLY_BYTES);
            has_room
        });
        Some(made)
    }

    /// Tells the log of the batches of which this member has neither record nor shares. No audit does while its seat waits for them,
    /// and the groups can give up only what the log knows to be lacking.
    pub(super) async fn disclaim(
        &self,
        current: &Arc<Snapshot>,
        id: PartitionId,
        own: &Custody,
        gaps: Ranges,
    ) -> Option<()> {
        let (node, partition) = (&self.node, current.state.partition(id).ok()?);
        let place = own.committee.seat_of(&node.id())?;
        let counted = gaps.without(&partition.lost).without(&own.lacked(place)?);
        self.make_all(current, id, &counted).await?;
        let mut missing = Some(self.unfound(id, &counted)).filter(|it| !it.is_empty())?;
        // The records may have come meanwhile, and what was found is then forgotten.
        self.gaps(Gaps(History::Partition(id)))?;
        tracing::error!(partition = %id, batches = missing.count(), "the disk has lost batches with their records");
        missing.add(own.missing(place)?);
        let (as_of, batches) = (current.state.position(), partition.extent.batches);
        let claim = Holding { partition: id, tenure: own.tenure, as_of, batches, missing };
        node.submit(&Entry::Holding(Signed::new(node.network(), &node.keys().signing, claim))).await.ok().map(drop)
    }
}

fn from_book(node: &Node, partition: &Partition, number: u64) -> Option<Record> {
    match node.log.histories.read(History::Partition(partition.id), number..number + 1).pop()? {
        Record { position, event: Event::Saved { batch, .. }, .. } => {
            Some(partition.stand_in(number, position, batch.uploads))
        }
        _ => None,
    }
}

/// It is `None` if a store will not say. One may also have a batch of that number from blocks that a decree dropped, which its
/// position gives away.
fn from_stores(stores: &[Store], state: &State, partition: &Partition, number: u64) -> Option<Option<Record>> {
    let mut is_certain = true;
    let files = Vec::from_iter([number].into_iter().chain(partition.pack_of(number)));
    for (store, &file) in stores.iter().flat_map(|store| files.iter().map(move |file| (store, file))) {
        let listing = store.list(file..=file).ok()?;
        is_certain &= listing.is_complete;
        for held in listing.held {
            let read = |snapshot| match file == number {
                true => Ok((Position(held.position), read_papers(&snapshot, 0, held.id)?)),
                false => Directory::open(&snapshot, 0, held.id)?.get(number),
            };
            match store.snapshot(&[held.id]).and_then(read) {
                Ok((position, _)) if state.council().restarts().iter().any(|restart| restart.skips(position)) => {}
                Ok((position, papers)) => {
                    let uploads = papers.iter().map(Papers::listing).collect();
                    return Some(Some(partition.stand_in(number, position, uploads)));
                }
                Err(error) => is_certain &= matches!(error, Error::Damaged(_) | Error::Missing(_)),
            }
        }
    }
    is_certain.then_some(None)
}
