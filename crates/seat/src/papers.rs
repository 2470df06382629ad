//! The papers of saved uploads. They are public and the log has their hashes, so one holder is enough to restore them.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::{Class, PublicKey};
use ledgerline_ledger::{Derived, Event, History, Ranges, Record};
use ledgerline_messages::saving::{FetchPapers, MAX_ROWS, Papers};
use ledgerline_sharing::Digest;
use ledgerline_store::{BatchId, Error, Snapshot, Store};

use super::{Directory, Saved, Seat, Seating};
use crate::{blocking, lock};

/// A rescue may be waiting for them, but probes and blocks must not wait behind them.
pub(crate) const CLASS: Class = Class::Rescue;
/// How long a fellow may be silent. A large batch has megabytes of papers.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);
/// How long one fellow has before the next is asked too, and how much longer for each row. On links that a handoff fills, a
/// load's papers take seconds, and every fellow that is asked meanwhile sends them all.
pub(crate) const STAGGER: Duration = Duration::from_millis(150);
const STAGGER_A_ROW: Duration = Duration::from_micros(400);
const LONGEST_STAGGER: Duration = Duration::from_secs(2);
/// Drivers who were saved together tend to come back together.
const RECENT: usize = 8;

/// The papers of the batches that were last asked about, by number.
pub(super) type Recent = Mutex<VecDeque<(u64, Arc<[Papers]>)>>;

/// The public part of the batches of one repair session.
pub enum Metadata {
    /// Those of each batch.
    Papers(Vec<Vec<Papers>>),
    /// A key table's.
    Directory(Bytes),
}

/// The papers of the batch at some index in a snapshot. A pack has those of all its sources.
pub fn read(snapshot: &Snapshot, at: usize, id: BatchId) -> Result<Vec<Papers>, Error> {
    if Derived::is_pack(id.sequence) {
        return Directory::open(snapshot, at, id)?.papers();
    } else if Derived::is_table(id.sequence) {
        return Ok(Vec::new());
    }
    borsh::from_slice(&snapshot.metadata(at)?).map_err(|_| Error::Damaged(id))
}

impl Seat {
    /// Reads the papers of some batches' uploads, from any sharings that this member has of them or of their packs. This blocks.
    fn papers(&self, batches: &[Saved]) -> Option<Vec<Vec<Papers>>> {
        let retired = self.retired();
        let alike =
            batches.chunk_by(|a, b| retired.batches().contains(a.number) == retired.batches().contains(b.number));
        let each: Option<Vec<_>> =
            alike.map(|it| self.own_papers(it).ok().or_else(|| self.packed_papers(it))).collect();
        Some(each?.into_iter().flatten().collect())
    }

    fn own_papers(&self, batches: &[Saved]) -> Result<Vec<Vec<Papers>>, Error> {
        let ids = self.sharings(&numbers(batches))?;
        if ids.len() < batches.len() {
            let (estate, ids) = (self.estate(), Vec::from_iter(batches.iter().map(Saved::id)));
            return Ok(self.half(&estate.ok_or(Error::Missing(ids[0]))?, &ids)?.papers);
        }
        let snapshot = self.store.snapshot(&ids)?;
        ids.iter().enumerate().map(|(at, &id)| read(&snapshot, at, id)).collect()
    }

    /// The papers of a batch's uploads, from this member's disk or else from any fellow member that has them.
    pub async fn fetch_papers(self: &Arc<Self>, saved: &Saved) -> Option<Arc<[Papers]>> {
        if let Some((_, papers)) = lock(&self.recent).iter().find(|recent| recent.0 == saved.number) {
            return Some(papers.clone());
        }
        let papers: Arc<[Papers]> = self.fetch_all_papers(std::slice::from_ref(saved)).await?.pop()?.into();
        let mut recent = lock(&self.recent);
        recent.retain(|recent| recent.0 != saved.number);
        recent.truncate(RECENT - 1);
        recent.push_front((saved.number, papers.clone()));
        Some(papers)
    }

    /// The same for all the batches of a repair session. Of the derived ones, only a pack has any.
    pub async fn fetch_all_papers(self: &Arc<Self>, batches: &[Saved]) -> Option<Vec<Vec<Papers>>> {
        match batches {
            [pack] if Derived::is_pack(pack.number) => Some(vec![self.fetch_directory(pack.number).await?]),
            _ if Derived::are(&numbers(batches)) => Some(vec![Vec::new(); batches.len()]),
            _ => self.fetch_saved_papers(batches).await,
        }
    }

    /// All that is stored with the shares of those.
    pub async fn fetch_metadata(self: &Arc<Self>, batches: &[Saved]) -> Option<Metadata> {
        match Some(batches.first()?.number).filter(|&number| Derived::is_table(number)) {
            Some(table) => self.directory_bytes(&self.table(table)?).await.map(Metadata::Directory),
            None => self.fetch_all_papers(batches).await.map(Metadata::Papers),
        }
    }

    pub(super) async fn fetch_saved_papers(self: &Arc<Self>, batches: &[Saved]) -> Option<Vec<Vec<Papers>>> {
        let (seat, wanted) = (self.clone(), batches.to_vec());
        match blocking(move || seat.papers(&wanted)).await {
            Some(papers) => Some(papers),
            None => self.ask_fellows(batches).await,
        }
    }

    /// The hashes that the log has of each batch's uploads. This blocks.
    fn listed(&self, batches: &Ranges) -> Vec<Vec<Digest>> {
        let history = History::Partition(self.tenure.partition);
        let records = batches.as_slice().iter().flat_map(|range| self.node.log.histories.read(history, range.clone()));
        let digests = |record: Record| match record.event {
            Event::Saved { batch, .. } => {
                batch.uploads.iter().filter(|it| self.range.covers(&it.driver)).map(|it| it.digest).collect()
            }
            _ => Vec::new(),
        };
        records.map(digests).collect()
    }

    /// Whether a sharing in some store is of the batch that the log has under its number, as far as the uploads that `count` go.
    /// The log has named it, or else it has that batch's papers and its name may have gone with dropped blocks or a lost record.
    /// It is `None` if those or the batch's record cannot be read now. This blocks.
    pub(super) fn is_true_sharing(&self, store: &Store, id: BatchId, counts: impl Fn(&Papers) -> bool) -> Option<bool> {
        if self.index.borrow().knows(&id) {
            return Some(true);
        }
        let batches = self.retired().stood_for(&(id.sequence..id.sequence + 1).into());
        if Derived::are(&batches) {
            let bequeathed = self.table(id.sequence).filter(|_| self.origin.is_some());
            return bequeathed.map_or(Some(false), |table| self.has_directory_of(store, id, &table));
        }
        let current = self.node.replica().current();
        let custody = current.state.partition(self.tenure.partition).ok().and_then(|it| it.custody(self.tenure.number));
        let is_amended = self.origin.is_none() && self.index.borrow().is_amended;
        if !is_amended && custody.is_none_or(|custody| !batches.is_tidy_below(custody.decreed_after)) {
            return Some(false);
        }
        if Derived::is_table(id.sequence) {
            return self.has_directory_of(store, id, &self.table(id.sequence)?);
        }
        let papers = match store.snapshot(&[id]).and_then(|snapshot| read(&snapshot, 0, id)) {
            Err(Error::Missing(_) | Error::Damaged(_)) => return Some(false),
            read => read.ok()?,
        };
        let digests = Vec::from_iter(papers.iter().filter(|it| counts(it)).map(Papers::digest));
        let listed = Some(self.listed(&batches)).filter(|listed| listed.len() as u64 == batches.count())?;
        Some(listed.concat() == digests)
    }

    /// The members of all the partition's committees, likely holders of some batches first.
    pub(super) fn likely_holders(&self, batches: &Ranges) -> Option<Vec<PublicKey>> {
        let (partition, node) = (self.tenure.partition, &self.node);
        let state = &node.replica().current().state;
        let mut fellows = Vec::new();
        for custody in state.partition(partition).ok()?.custodies() {
            let (holders, n) = (custody.holders_of_all(batches), custody.committee.n());
            let likely = holders.among(state.roster().serving(&custody.committee));
            let seats = (0..n).map(|step| (self.place + step) % n);
            fellows.extend(seats.map(|seat| (!likely.contains(seat), custody.committee.members[seat].id)));
        }
        fellows.sort_by_key(|&(unlikely, member)| (unlikely, member != node.id()));
        Some(fellows.into_iter().map(|(_, member)| member).collect())
    }

    async fn ask_fellows(self: &Arc<Self>, batches: &[Saved]) -> Option<Vec<Vec<Papers>>> {
        let (partition, node) = (self.tenure.partition, &self.node);
        let (seat, wanted) = (self.clone(), numbers(batches));
        let listed =
            Some(blocking(move || seat.listed(&wanted)).await).filter(|listed| listed.len() == batches.len())?;
        let rows: usize = batches.iter().map(|saved| self.shape(saved).rows).sum();
        let mut stagger = LONGEST_STAGGER.min(STAGGER + STAGGER_A_ROW * rows as u32);
        let batches = numbers(batches);
        let fellows = self.likely_holders(&batches)?;
        let ask = |member: PublicKey| {
            let (node, call) = (node.clone(), FetchPapers { partition, batches: batches.clone() });
            async move {
                node.follower().endpoint().while_moving(&member, PATIENCE, node.ask_as(&member, CLASS, call)).await??
            }
        };
        let (mut unasked, mut calls) = (fellows.into_iter(), tokio::task::JoinSet::new());
        // Heirs may each have only some.
        let mut found = HashMap::<_, _>::from_iter(listed.iter().flatten().map(|&digest| (digest, None)));
        while unasked.next().map(|member| calls.spawn(ask(member))).is_some() || !calls.is_empty() {
            let Ok(reply) = tokio::time::timeout(stagger, calls.join_next()).await else {
                // Or t silent fellows in a row would keep this member from its loads.
                stagger = STAGGER.max(stagger / 2);
                continue;
            };
            let Some(Ok(Some(all))) = reply else { continue };
            for papers in all.into_iter().flatten() {
                found.entry(papers.digest()).and_modify(|slot| *slot = Some(papers));
            }
            if found.values().all(Option::is_some) {
                return listed.iter().map(|batch| batch.iter().map(|it| found[it].clone()).collect()).collect();
            }
        }
        None
    }
}

fn numbers(batches: &[Saved]) -> Ranges {
    batches.iter().map(|saved| saved.number).collect()
}

impl Seating {
    /// Answers another node from the disk alone.
    pub async fn serve_papers(&self, caller: PublicKey, call: FetchPapers) -> Option<Vec<Vec<Papers>>> {
        self.node.follower().peer(&caller)?;
        let seats = self.seats.borrow().values().flatten().cloned().collect::<Vec<_>>();
        let read = move |seat: &Seat| {
            let batches =
                seat.index.borrow().load(&call.batches).filter(|_| seat.tenure.partition == call.partition)?;
            let rows: usize = batches.iter().map(|saved| seat.shape(saved).rows).sum();
            (batches.len() == 1 || rows <= MAX_ROWS).then(|| seat.papers(&batches))?
        };
        let (heirs, seats): (Vec<_>, Vec<_>) = seats.into_iter().partition(|seat| seat.origin.is_some());
        let of_heirs = move |read: &dyn Fn(&Seat) -> Option<Vec<Vec<Papers>>>| {
            heirs.iter().filter_map(|seat| read(seat)).reduce(|mut all, more| {
                for (all, mut more) in all.iter_mut().zip(more) {
                    more.retain(|it| all.iter().all(|known| known.manifest != it.manifest));
                    all.extend(more);
                }
                all
            })
        };
        blocking(move || seats.iter().find_map(|seat| read(seat)).or_else(|| of_heirs(&read))).await
    }
}
