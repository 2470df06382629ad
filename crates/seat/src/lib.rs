//! A node's seat in one partition: its shares, and what the log says that it should hold.
//!
//! Whoever makes a sharing [stages](Seat::stage) it, signs for it, and is done. The seat follows the partition's history,
//! commits each staged sharing that the log takes, and discards those that it no longer can. So a restart at any moment
//! needs no repair: the seat reads the history again, and looks at what is staged.

pub mod archived;
mod bids;
mod commit;
mod contents;
pub mod cuts;
mod deeds;
mod derived;
mod directory;
mod drivers;
mod dropped_packs;
mod erasure;
mod fitness;
mod formers;
mod index;
mod inheritance;
mod packs;
mod papers;
mod rereading;
mod roll;
mod saved;
mod seating;
mod securing;
pub mod stretches;
mod summary;
mod superseded;
mod table;
mod updating;

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_client::{blocking, lock};
use ledgerline_committee::{Committee, Keys, Place};
use ledgerline_disk::Dir;
use ledgerline_ledger::{
    Derived, Event, Exclusions, Forebear, History, Kind, Origin, Partition, Position, Ranges, Record, Seats, Snapshot,
    Span,
};
use ledgerline_messages::saving::Papers;
use ledgerline_messages::wire;
use ledgerline_node_core::Node;
use ledgerline_node_core::ailments::Duty;
use ledgerline_node_core::storage::{Owner, SEATS, SHARES, open_store};
pub use ledgerline_node_core::tenure::Tenure;
use ledgerline_query::{Format, Rate};
use ledgerline_sharing::{Digest, Fp, Shares};
use ledgerline_store::{BatchId, Error, Held, Store};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

pub use self::bids::Bid;
use self::bids::Bids;
use self::commit::commit_taken;
pub use self::contents::{Contents, LOGBOOKS, Shape, TRIPS, Unsealed};
pub use self::derived::Shortage;
pub use self::directory::Directory;
pub use self::index::{Index, Selection};
use self::inheritance::Inheritance;
pub use self::papers::{Metadata, read as read_papers};
pub use self::roll::{Columns, Roll};
pub use self::saved::Saved;
pub use self::seating::Seating;
pub use self::stretches::Stretch;
use self::stretches::View;
pub use self::summary::Difference;
pub use self::table::{Decryption, KeyShares, Staying};
pub use self::updating::NextPage;

/// How soon a commit that failed is tried again.
const RETRY: Duration = Duration::from_secs(1);
/// How many records are read before the store is brought up to date with them.
const STRIDE: u64 = 2048;

/// How many records a seat has read, or has to read.
#[derive(Clone, Copy, Default)]
struct Read {
    /// How often the boundary had moved back when its index was begun.
    reinstatements: u32,
    /// The first batch in its index.
    start: u64,
    batches: u64,
    resharings: u64,
}

impl Read {
    fn covers(self, other: Self) -> bool {
        (self.reinstatements, self.start) >= (other.reinstatements, other.start)
            && self.batches >= other.batches
            && self.resharings >= other.resharings
    }
}

/// A node's seat on one committee.
pub struct Seat {
    /// Whose it is.
    pub node: Arc<Node>,
    /// Which committee it is on.
    pub tenure: Tenure,
    /// That committee.
    pub committee: Committee,
    /// The drivers whose rows it holds.
    pub range: Span,
    /// Where its first rows are from, if it came of a split.
    pub forebear: Option<Forebear>,
    /// What it was drawn as, if it is an heir. It then has that seat's folder.
    origin: Option<Origin>,
    /// The node's place in it.
    pub place: Place,
    /// The secrets that it was drawn with. Without them it receives nothing, and only sends what it has.
    pub keys: Option<Arc<Keys>>,
    /// The charter's encodings.
    pub format: Arc<Format>,
    /// The shares. A batch's number is its sequence, and its metadata is the papers of its uploads.
    pub store: Store,
    folder: Dir,
    bids: Bids,
    index: watch::Sender<Index>,
    /// How many of the index's records the store has been brought up to date with.
    settled: watch::Sender<Read>,
    /// Held while committing and discarding, so that nothing that the log has taken is discarded.
    settling: Mutex<()>,
    inheritance: Inheritance,
    /// The log's position when the seat was opened, which is at or after its draw, or its split.
    pub opened_at: Position,
    /// The last position that it has [secured](Self::secure) since.
    secured: watch::Sender<Position>,
    /// Whether its folder has its committee's [deed](deeds).
    has_deed: watch::Sender<bool>,
    recent: papers::Recent,
    directories: table::Indexes,
    enrolled: roll::Enrolled,
    doubts: Notify,
}

impl Seat {
    fn open(
        node: Arc<Node>,
        format: Arc<Format>,
        tenure: Tenure,
        committee: Committee,
        range: Span,
        forebear: Option<Forebear>,
        origin: Option<Origin>,
    ) -> Result<Self, Error> {
        let place = committee.seat_of(&node.id()).expect("the log gave the node this seat");
        let keys = node.keys().behind(&committee.members[place].epoch_key);
        let home = origin.map_or(tenure, Tenure::from);
        node.folder().check_storage()?;
        let folder = node.folder().data_dir()?.make_folder(SEATS)?.make_folder(home.folder_name())?;
        Owner::new(node.id(), node.network()).claim(&folder)?;
        let bids = Bids::open(folder.clone())?;
        let store = open_store(&folder, || node.folder().retire(&format!("{}/{SHARES}", home.path())))?;
        // A full disk must still serve what it holds. This is tried again each second.
        _ = node.folder().list_new_parts();
        let mut index = Index::new(range);
        let current = node.replica().current();
        current.state.partition(tenure.partition).into_iter().for_each(|it| index.begin_with(it));
        let reinstatements = current.state.partition(tenure.partition).map_or(0, Partition::reinstatements);
        let settled =
            watch::Sender::new(Read { reinstatements, start: index.start(), batches: index.end(), resharings: 0 });
        let index = watch::Sender::new(index);
        let (settling, inheritance, secured, has_deed, recent, doubts) = Default::default();
        let opened_at = node.replica().current().state.position();
        Ok(Self {
            node,
            tenure,
            committee,
            range,
            forebear,
            origin,
            place,
            keys,
            format,
            store,
            folder,
            bids,
            index,
            settled,
            settling,
            enrolled: Default::default(),
            inheritance,
            opened_at,
            secured,
            has_deed,
            recent,
            directories: Default::default(),
            doubts,
        })
    }

    /// The partition's history as far as the seat has read it. Borrow it briefly, and never across an `await`.
    pub fn index(&self) -> watch::Receiver<Index> {
        self.index.subscribe()
    }

    /// Waits until the seat has read all the records that `state` has, and committed what it had staged for them.
    pub async fn reach(&self, state: &Snapshot) {
        self.reach_records(self.records_in(state)).await;
    }

    async fn reach_records(&self, records: Read) {
        _ = self.settled.subscribe().wait_for(|settled| settled.covers(records)).await;
    }

    /// What the version at a position has, held or not, from the boundary on, once the batches that this member staged are in the store.
    pub async fn version(&self, position: Position) -> Selection {
        let reached = |current: &Arc<Snapshot>| (current.state.position() >= position).then(|| current.clone());
        let current = self.node.replica().until(reached).await;
        self.reach(&current).await;
        self.inherited(u64::MAX).await;
        let (index, lost, exclusions) = (self.index.borrow(), self.lost(), current.state.exclusions());
        let batches = index.saved().take_while(|saved| saved.position <= position);
        let (missing, batches): (Vec<_>, Vec<_>) = batches.cloned().partition(|saved| lost.contains(saved.number));
        let bereft = missing.iter().flat_map(|saved| saved.runs.iter().map(|run| run.0)).collect();
        let runs = batches.iter().flat_map(|saved| saved.runs.iter().map(move |run| (saved, run.0)));
        let excluded = runs.filter(|(saved, driver)| exclusions.excludes(position, driver, saved.position));
        let excluded = excluded.map(|(saved, driver)| (saved.number, driver)).collect();
        let archived = !Ranges::from(0..index.start()).without(&lost).is_empty();
        Selection { excluded, bereft, batches, archived }
    }

    /// The batches that the member groups have given up as lost.
    pub fn lost(&self) -> Ranges {
        let current = self.node.replica().current();
        current.state.partition(self.tenure.partition).map(|partition| partition.lost.clone()).unwrap_or_default()
    }

    /// One sharing of each of some batches that the store has any of: the current one, if it can. This blocks.
    pub fn sharings(&self, batches: &Ranges) -> Result<Vec<BatchId>, Error> {
        let (all, index) = (self.all_sharings(batches)?, self.index.borrow());
        let of_each = all.chunk_by(|a, b| a.sequence == b.sequence);
        Ok(of_each.map(|ids| *ids.iter().find(|id| index.has(id)).unwrap_or(&ids[0])).collect())
    }

    /// The sharings that the store has of some batches, current or not, but for those that may be of other trips. This blocks.
    pub fn all_sharings(&self, batches: &Ranges) -> Result<Vec<BatchId>, Error> {
        let mut ids = Vec::new();
        for range in batches.as_slice() {
            ids.extend(self.store.batches(range.clone())?.into_iter().map(|held| held.id));
        }
        ids.retain(|&id| self.is_true_sharing(&self.store, id, |_| true) == Some(true));
        Ok(ids)
    }

    /// The size of a batch. A derived one has no headers.
    pub fn shape(&self, saved: &Saved) -> Shape {
        match Derived::numbered(saved.number).map(|it| it.kind) {
            Some(Kind::Columns(set)) => {
                Shape { width: self.format.derived().of_set(set).len(), cities: 0, rows: saved.rows(), logbooks: 0 }
            }
            Some(Kind::Figures(_)) => Shape { width: 2 * Rate::COLUMNS, cities: 0, rows: saved.rows(), logbooks: 0 },
            Some(Kind::Summary) => self.shape_of_page(saved.number),
            Some(Kind::Table) => Shape::of_table(saved),
            Some(Kind::Pack) => {
                Shape { width: self.format.pack().sealed_width(), cities: 0, rows: saved.rows(), logbooks: 0 }
            }
            None => Shape::new(&self.format, saved.runs.iter().map(|run| run.1)),
        }
    }

    /// How many elements are stored for some batches.
    pub fn stored_len(&self, batches: &Ranges) -> usize {
        let (batches, index) = (self.retired().stored_for(batches), self.index.borrow());
        batches.iter().map_while(|batch| index.get(batch)).map(|saved| self.shape(saved).stored_len()).sum()
    }

    /// Writes a sharing to disk, after which the member may sign for it. If the log has taken it already, it is committed.
    /// This blocks.
    pub fn stage(&self, bid: Bid, name: Digest, papers: &[Papers], contents: &Contents) -> Result<(), Error> {
        self.bid(bid, name, true, || self.store.stage(&name, &wire::encode(&papers), &contents.tables()))
    }

    /// The same for new sharings of saved or derived batches, with their metadata and all their [elements](Stretch::Stored).
    pub fn stage_together(
        &self,
        bid: Bid,
        batches: &[Saved],
        metadata: &Metadata,
        elements: &[Fp],
    ) -> Result<(), Error> {
        let is_saved = !self.can_remake(&Ranges::from_iter([batches[0].number]));
        if !is_saved && self.shortage().is_some_and(|it| it.keeps_out(batches[0].number)) {
            return Err(Error::Full);
        }
        let listing = self.listing(batches, metadata)?;
        self.bid(bid, batches[0].sharing, is_saved, || self.store.stage_together(&listing, elements))
    }

    /// What the store is told of some batches, besides their elements.
    fn listing(&self, batches: &[Saved], metadata: &Metadata) -> Result<Vec<(Held, Bytes)>, Error> {
        let held = |saved: &Saved| {
            let shapes = self.shape(saved).tables().into();
            Held { id: saved.id(), position: saved.position.0, shapes }
        };
        let papers = match metadata {
            Metadata::Papers(papers) => papers,
            Metadata::Directory(bytes) => {
                return Ok(batches.iter().map(|table| (held(table), bytes.clone())).collect());
            }
        };
        let metadata = |saved: &Saved, papers: &Vec<Papers>| match Derived::is_pack(saved.number) {
            true => {
                let (sources, index) = (self.sources_of(saved.number)?, self.index.borrow());
                directory::encode(sources.iter().map(|it| (it, index.uploads_in(it.number))), papers)
            }
            false => Some(wire::encode(papers)),
        };
        let list = |(saved, papers)| Ok((held(saved), metadata(saved, papers).ok_or(Error::Missing(saved.id()))?));
        batches.iter().zip(papers).map(list).collect()
    }

    /// A node steps aside only for failing at what `is_a_duty`.
    fn bid(
        &self,
        bid: Bid,
        name: Digest,
        is_a_duty: bool,
        stage: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let staged = self.bids.add(bid, name).map_err(Error::from).and_then(|()| stage());
        let staged = staged.and_then(|()| Ok(self.node.folder().check_storage()?));
        if is_a_duty {
            self.note(Duty::Stage, !matches!(staged, Err(Error::Full | Error::Io(_))));
        }
        staged?;
        self.node.folder().note_signing();
        let settling = lock(&self.settling);
        if !bid.is_closed(&name, &self.index.borrow()) {
            return Ok(());
        }
        // If it closed meanwhile, it has been removed.
        self.bids.add(bid, name)?;
        self.settle(settling)
    }

    /// Discards staged loads on which no signature of this member's counts any more. This blocks.
    pub fn discard_loads(&self, names: &[Digest]) -> Result<(), Error> {
        let _settling = lock(&self.settling);
        names.iter().filter(|name| !self.index.borrow().has_load(name)).try_for_each(|name| self.store.discard(name))
    }

    /// Discards the loads whose time had run out in a state that the seat has [reached](Self::reach). This blocks.
    pub fn expire_loads(&self, reached: &Snapshot) -> Result<(), Error> {
        self.index.send_if_modified(|index| {
            index.complete_ms = reached.tip.moment.time_ms;
            false
        });
        self.settle(lock(&self.settling))
    }

    /// Reads stretches of this member's shares of some batches. This blocks.
    pub(crate) fn elements(&self, batches: &[Saved], wanted: &[Stretch]) -> Result<Shares, Error> {
        let ids = Vec::from_iter(batches.iter().map(Saved::id));
        let snapshot = match (self.store.snapshot(&ids), self.estate()) {
            (Err(Error::Missing(_)), Some(estate)) => {
                let half = self.half(&estate, &ids)?;
                return stretches::read(&half.whole, &half.views, wanted);
            }
            (snapshot, _) => snapshot?,
        };
        match snapshot.batches().zip(batches).find(|(held, saved)| held.shapes != self.shape(saved).tables()) {
            Some((held, _)) => Err(Error::Damaged(held.id)),
            None => stretches::read(&snapshot, &View::all(&snapshot), wanted),
        }
    }

    /// The same as the committee of some tenure is to get them, with zeros for the uploads that are erased.
    ///
    /// Zero is its own share, and a row of zeros is padding whose seal is zero. So no batch changes its shape.
    pub fn elements_for(&self, tenure: u64, batches: &[Saved], wanted: &[Stretch]) -> Result<Shares, Error> {
        let (runs, mut elements) = (self.staying(tenure, batches)?, self.elements(batches, wanted)?);
        if runs.iter().any(|&(_, stays)| !stays) {
            stretches::blank(&mut elements, wanted, self.shape(&batches[0]).mark(&runs));
        }
        Ok(elements)
    }

    /// The length of each run of some batches, and whether the committee of some tenure is to get more than zeros for it.
    fn staying(&self, tenure: u64, batches: &[Saved]) -> Result<Vec<(usize, bool)>, Error> {
        if Derived::is_table(batches[0].number) {
            return self.staying_in_table(tenure, &batches[0]);
        }
        let current = self.node.replica().current();
        let is_erased = match batches.first().and_then(|first| Derived::numbered(first.number)) {
            Some(Derived { kind: Kind::Figures(_), .. }) => Exclusions::are_figures_erased,
            _ => Exclusions::is_erased,
        };
        let stays = |saved: &Saved, driver| !is_erased(current.state.exclusions(), tenure, &driver, saved.position);
        let sources = self.index.borrow().sources(batches);
        let runs = sources.iter().flat_map(|saved| saved.runs.iter().map(move |run| (run.1, stays(saved, run.0))));
        let is_zero =
            |saved: &Saved, driver| is_erased(current.state.exclusions(), self.tenure.number, &driver, saved.position);
        // An earlier committee would take them for the trips, and a decree could drop the draw that says otherwise.
        if let Some(saved) = sources.iter().find(|it| it.runs.iter().any(|run| stays(it, run.0) && is_zero(it, run.0)))
        {
            return Err(Error::Missing(saved.id()));
        }
        let runs = Vec::from_iter(runs);
        // A row group that has just been dissolved no longer says whose its rows are.
        if runs.len() < batches.iter().map(|saved| saved.runs.len()).sum() {
            return Err(Error::Missing(batches[0].id()));
        }
        Ok(runs)
    }

    /// Puts the elements that some batches have in a range, and their keys, in their places among those of the `whole`.
    pub fn scatter(&self, batches: &[Saved], range: Span, elements: &[Fp], whole: &mut [Fp]) {
        let runs = |saved: &Saved| saved.runs.iter().map(|run| (run.1, range.covers(&run.0))).collect();
        self.shape(&batches[0]).scatter(&Vec::from_iter(batches.iter().map(runs)), elements, whole);
    }

    /// Has the store scrubbed soon, because a read has failed.
    pub fn doubt(&self) {
        self.doubts.notify_one();
    }

    /// Waits for a [doubt](Self::doubt).
    pub async fn doubted(&self) {
        self.doubts.notified().await;
    }

    async fn follow(self: Arc<Self>) {
        let Tenure { partition, number } = self.tenure;
        let mut is_settled = true;
        loop {
            let read = *self.settled.borrow();
            let news = |current: &Arc<Snapshot>| Some(self.records_in(current)).filter(|&due| !read.covers(due));
            let due = tokio::select! {
                biased;
                due = self.node.replica().until(news) => due,
                () = sleep(RETRY), if !is_settled => read,
            };
            if due.reinstatements > read.reinstatements {
                is_settled = self.reread().await.unwrap_or(is_settled);
                continue;
            }
            // A re-sharing speaks of batches, so it waits until all those of the same state have been read.
            let is_overtaken = |current: &Arc<Snapshot>| (self.unkept_in(current) > read.batches).then_some(());
            let records = tokio::select! {
                biased;
                () = self.node.replica().until(is_overtaken) => Vec::new(),
                records = self.read(History::Partition(partition), read.batches..due.batches) => records,
            };
            let resharings = match read.batches + records.len() as u64 >= due.batches {
                true => self.read(History::Custody(partition, number), read.resharings..due.resharings).await,
                false => Vec::new(),
            };
            let (seat, read) = (self.clone(), Read { resharings: read.resharings + resharings.len() as u64, ..read });
            is_settled = blocking(move || seat.take(read, records.into_iter().chain(resharings).collect())).await;
            self.tidy();
        }
    }

    fn tidy(&self) {
        let store = self.store.clone();
        ledgerline_client::spawn_blocking(move || {
            store.tidy().inspect_err(|error| tracing::warn!(%error, "cannot merge"))
        });
    }

    async fn read(&self, history: History, Range { start, end }: Range<u64>) -> Vec<Record> {
        if start >= end {
            return Vec::new();
        }
        self.node.records(history, start..end.min(start + STRIDE)).await
    }

    /// Returns whether the store is up to date with them. `read` counts the re-sharings among them already.
    fn take(&self, read: Read, records: Vec<Record>) -> bool {
        let current = self.node.replica().current();
        let partition = current.state.partition(self.tenure.partition).ok();
        self.index.send_modify(|index| {
            partition.into_iter().for_each(|partition| index.begin_with(partition));
            records.iter().for_each(|record| index.apply(|tenure| self.is_own(tenure), record));
            partition.into_iter().for_each(|partition| index.spend_pages(current.state.position(), partition));
        });
        let start = self.index.borrow().start();
        let read = Read { start, batches: self.index.borrow().end(), ..read };
        let settled = self.settle(lock(&self.settling));
        self.note(Duty::Commit, !matches!(settled, Err(Error::Full | Error::Io(_) | Error::Unavailable(_))));
        let failure = settled.err().filter(|error| !matches!(error, Error::Erased));
        if let Some(error) = &failure {
            tracing::error!(%error, "cannot commit a batch yet; it stays staged");
        }
        self.settled.send_replace(read);
        if records.iter().any(|record| self.belies(&record.event)) {
            self.doubt();
        }
        failure.is_none()
    }

    /// Whether this committee has held the batches under some tenure.
    fn is_own(&self, tenure: u64) -> bool {
        tenure == self.tenure.number || self.forebear.is_some_and(|it| it.tenure == tenure)
    }

    /// Whether the disk lacks what this member signed for. The signature may be older than the loss, and reach the log or
    /// this node only after the scrub with which it starts.
    fn belies(&self, event: &Event) -> bool {
        let signed = |tenure, signers: &Seats| tenure == self.tenure.number && signers.contains(self.place);
        let batches = match event {
            Event::Saved { batch, signers } if signed(batch.tenure, signers) => (batch.number..batch.number + 1).into(),
            Event::Reshared { resharing, signers, taken } if signed(resharing.tenure, signers) => taken.clone(),
            _ => Ranges::default(),
        };
        let batches = batches.without(&(0..self.index.borrow().start()).into());
        let is_held = |range: &Range<u64>| {
            let held = self.store.batches(range.clone()).unwrap_or_default();
            held.iter().filter(|it| self.index.borrow().has(&it.id)).map(|it| it.id.sequence).eq(range.clone())
        };
        !batches.as_slice().iter().all(is_held)
    }

    /// Commits the staged sharings that the log has taken, and discards those whose bids it has closed.
    fn settle(&self, _settling: MutexGuard<'_, ()>) -> Result<(), Error> {
        let (staged, mut closed) = (self.store.staged()?, self.bids.list()?);
        // The index only grows, so whatever won a bid that is closed now is taken below.
        closed.retain(|(bid, name)| bid.is_closed(name, &self.index.borrow()));
        commit_taken(&self.index, &self.store, &staged)?;
        for (bid, name) in closed {
            // One that was staged since the listing may be the winner, and whoever staged it settles again.
            if staged.contains(&name) {
                self.store.discard(&name)?;
            }
            self.bids.remove(bid, name)?;
        }
        Ok(())
    }

    fn records_in(&self, current: &Snapshot) -> Read {
        let Tenure { partition, number } = self.tenure;
        let count = |history| current.state.history(history).map_or(0, |history| history.count());
        let [batches, resharings] = [History::Partition(partition), History::Custody(partition, number)].map(count);
        let reinstatements = current.state.partition(partition).map_or(0, Partition::reinstatements);
        Read { reinstatements, start: self.unkept_in(current), batches, resharings }
    }

    fn unkept_in(&self, current: &Snapshot) -> u64 {
        current.state.partition(self.tenure.partition).map_or(0, |partition| partition.unkept().count())
    }
}
