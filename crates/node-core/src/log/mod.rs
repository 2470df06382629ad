//! A node's part in the log: following it, keeping what it needs of it, and serving that to others.
//!
//! The disk holds the last certified snapshot, the blocks since, and some histories. One fault may strike every node alike, so
//! none counts on the others' copies. What is absent or damaged is fetched, and all around it is kept. What cannot be read now is
//! tried again, or the node does not start. What is sound and beyond this program stops it.
//!
//! If the council is lost, these disks are all that is left of the log. So a block with entries is on disk before the rest of
//! the node sees it, and signs, replaces or erases anything for its sake.

mod astray;
mod book;
mod buffered;
mod copies;
mod decrees;
mod doubt;
mod follow;
mod frames;
mod histories;
mod jumps;
mod loans;
mod marks;
mod mending;
mod merge;
mod peek;
mod reprints;
mod saved;
mod serve;
mod snapshots;
mod tail;
#[cfg(test)]
mod tests;
mod upkeep;
mod volumes;
mod watermark;

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ledgerline_client::{BadUpdate, Replica, Step, Verified};
use ledgerline_committee::PublicKey;
use ledgerline_council::CertifiedBlock;
use ledgerline_disk::{Dir, FileError, Stamp};
use ledgerline_ledger::{CertifiedSnapshot, Checkpoint, Decree, Feature, Item, Rules, State};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Piece, Update};
use tokio::sync::{Notify, Semaphore, watch};

pub use self::decrees::{hear_decree, pledge};
use self::doubt::Doubt;
use self::histories::{Histories, Title};
use self::marks::Marks;
pub(crate) use self::merge::merge;
pub use self::peek::{blocks_beside, peek};
use self::saved::{BlockFiles, SNAPSHOT, SavedBlocks};
pub use self::serve::{has_secured, serve_records, serve_remains, serve_secured, serve_unproved, serve_update};
use self::snapshots::Candidates;
use self::tail::Tail;
use self::watermark::Watermark;
use crate::{Folder, Node, NodeError, lock};

/// How many callers' records are read at once. Anybody may ask, and must not get a thread for it.
const READERS: usize = 2;

/// What a node keeps of the log, besides the state.
pub struct Log {
    me: PublicKey,
    /// The node's folder, and the log's own.
    folder: Folder,
    dir: Dir,
    /// Held by whoever moves the replica.
    writer: Mutex<Writer>,
    /// How the snapshot's files were left. It is held while they are written, and taken after `writer`.
    saving: Mutex<Option<[Option<Stamp>; 2]>>,
    /// Whether the disk has all that the replica has. After a failure it is false until the next snapshot is saved.
    is_on_disk: AtomicBool,
    /// The height up to which the blocks would survive a power cut. Empty ones are not waited for.
    synced: AtomicU64,
    vouched: Watermark,
    tail: Mutex<Tail>,
    unsaved: Notify,
    /// The latest snapshot that is due for the council's endorsement.
    due: watch::Sender<Option<Checkpoint>>,
    /// The height of the latest snapshot that is known to have reached the disk.
    pub secured: watch::Sender<u64>,
    /// The decrees that are not yet in force here, to which this node has pledged itself, oldest first. They change under `writer`.
    pub(crate) pledged: watch::Sender<Vec<Decree>>,
    /// Told when the folder has a decree that the running node has not obeyed.
    superseded: Notify,
    /// Told when the council has certified another state than this node's.
    strayed: Notify,
    readers: Arc<Semaphore>,
    /// The records of the partitions and volumes that it keeps.
    pub histories: Histories,
    /// The marks that it has been asked to put in the log.
    pub marks: Marks,
}

struct Writer {
    blocks: BlockFiles,
    saved: SavedBlocks,
    candidates: Candidates,
    doubt: Option<Doubt>,
}

impl Log {
    /// Brings `replica` as far as the disk allows.
    pub fn open(node: &Folder, me: PublicKey, replica: &Replica) -> Result<Self, FileError> {
        let dir = node.data_dir()?.make_folder("log")?;
        // Even an empty file shows that this is no new disk.
        let has_run = dir.has(saved::BLOCKS[0])?;
        let mut saved = SavedBlocks::read(&dir)?;
        let unread = saved.failure.take();
        let log = Self {
            me,
            folder: node.clone(),
            dir: dir.clone(),
            writer: Mutex::new(Writer {
                blocks: BlockFiles::default(),
                saved,
                candidates: Candidates::default(),
                doubt: None,
            }),
            saving: Mutex::default(),
            is_on_disk: true.into(),
            synced: AtomicU64::default(),
            vouched: Watermark::open(node, &dir)?,
            tail: Mutex::default(),
            unsaved: Notify::new(),
            due: watch::Sender::default(),
            secured: watch::Sender::default(),
            pledged: watch::Sender::default(),
            superseded: Notify::new(),
            strayed: Notify::new(),
            readers: Arc::new(Semaphore::new(READERS)),
            histories: Histories::new(dir),
            marks: Marks::default(),
        };
        let replay = || log.replay(&mut lock(&log.writer), replica);
        if let Some(snapshot) = saved::snapshot(&log.dir, replica)? {
            log.advance(&mut lock(&log.writer), replica, snapshot);
            log.histories.drop_positions(decrees::dropped(&[], replica.current().state.council().restarts()));
        }
        replay()?;
        decrees::obey(&log, replica)?;
        replay()?;
        if let Some(error) = unread {
            // The other file may be short after a power cut, and both are about to be replaced. Earlier releases raise no mark.
            let (state, is_marked) =
                (&replica.current().state, !log.vouched.was_lost && node.rules()?.has(Feature::VouchedMark));
            if !is_marked || (state.era(), state.position()) < log.vouched.inherited {
                return Err(error);
            }
            tracing::warn!(%error, "starting from the blocks' other copy");
        }
        let has_run = has_run || replica.current().tip.height > 0;
        let has_lost_mark = log.vouched.was_lost && has_run && node.rules()?.has(Feature::VouchedMark);
        lock(&log.writer).doubt = Doubt::recall(&log.dir, has_lost_mark)?;
        log.note(log.write_snapshot().and_then(|()| log.rewrite_blocks(&mut lock(&log.writer))));
        if log.vouched.was_lost {
            let state = &replica.current().state;
            // If this fails, the next vouch makes up for it.
            _ = log.vouched.restore((state.era(), state.position()));
        }
        Ok(log)
    }

    /// Applies those of the blocks from the disk that the replica has come up to.
    fn replay(&self, writer: &mut Writer, replica: &Replica) -> Result<(), FileError> {
        while let Some(mut verified) = writer.saved.next(replica)? {
            self.keep_to_pledge(replica, &mut verified);
            self.advance(writer, replica, verified);
        }
        Ok(())
    }

    /// The last snapshot that is known to be certified.
    pub fn certified(&self) -> Option<Arc<CertifiedSnapshot>> {
        lock(&self.tail).snapshot()
    }

    /// A piece of a snapshot that it has offered.
    pub fn piece(&self, Piece(digest): Piece) -> Option<Vec<u8>> {
        lock(&self.tail).loans.piece(&digest)
    }

    /// The last block that it has, unless it has just jumped to a snapshot.
    pub fn last_block(&self) -> Option<CertifiedBlock> {
        lock(&self.tail).after(0).last().cloned()
    }

    /// The last of those that a start after a power cut would come to.
    pub fn last_synced_block(&self) -> Option<CertifiedBlock> {
        let synced = self.synced.load(Ordering::SeqCst);
        lock(&self.tail).after(0).take_while(|it| it.block.header.height <= synced).last().cloned()
    }

    /// Whether every state that has been read from the replica would survive a power cut.
    fn is_on_disk(&self) -> bool {
        self.is_on_disk.load(Ordering::SeqCst)
    }

    /// Whether the node would still know after a power cut that the log had reached a state that was read from the replica.
    pub async fn remembers(&self, state: &State) -> bool {
        self.is_on_disk() || self.vouched.raise((state.era(), state.position())).await.is_ok()
    }

    /// Verifies what another node sent, and applies what is new in it.
    fn take(&self, replica: &Replica, update: Update) -> Result<(), BadUpdate> {
        let mut writer = lock(&self.writer);
        let mut verified = replica.verify(update)?;
        if !self.may_store(replica, verified.snapshot.as_ref().map(|it| &it.1.state), &verified.blocks) {
            return Ok(());
        }
        if let Some((decreed, _)) = verified.snapshot.as_ref().filter(|it| it.0.era() > replica.current().state.era()) {
            decrees::keep(self, decreed);
            return Ok(());
        }
        self.keep_to_pledge(replica, &mut verified);
        if let Some((certified, snapshot)) = verified.snapshot.take() {
            tracing::info!(height = snapshot.tip.height, position = %snapshot.state.position(), "starting from a snapshot");
            lock(&self.tail).rest_on(certified);
            self.note(self.write_snapshot().and_then(|()| self.rewrite_blocks(&mut writer)));
            replica.publish(snapshot.into());
        }
        self.write_blocks(&mut writer, &verified.blocks);
        self.advance(&mut writer, replica, verified);
        self.go_on(&mut writer, replica);
        Ok(())
    }

    /// A node that has pledged itself may still come as far as the decree's own start, whose records others may need.
    fn keep_to_pledge(&self, replica: &Replica, verified: &mut Verified) {
        if let Some(decree) = self.pledged.borrow().last() {
            let is_kept =
                |height| height <= decree.from.height && replica.current().state.era() == decree.restart.ended;
            verified.snapshot.take_if(|(snapshot, _)| !is_kept(snapshot.height));
            verified.blocks.retain(|certified| is_kept(certified.block.header.height));
        }
    }

    /// Applies a block from this node's own seat in `term`, unless a relay was first with it.
    pub fn take_final(&self, replica: &Replica, term: u32, block: CertifiedBlock) {
        let mut writer = lock(&self.writer);
        let current = replica.current();
        let is_next = current.state.council().term() == term && current.tip.height + 1 == block.block.header.height;
        if !is_next || !self.pledged.borrow().is_empty() {
            return;
        } else if let Err(error) = replica.expects(&block.block) {
            return tracing::error!(%error, "this node cannot follow its seat's log");
        }
        if self.may_store(replica, None, std::slice::from_ref(&block)) {
            self.write_blocks(&mut writer, std::slice::from_ref(&block));
            self.apply(&mut writer, replica, block);
            self.go_on(&mut writer, replica);
        }
    }

    /// Raises the folder's format if a state or some blocks bring later rules. If that fails they must not be taken, and will come again.
    fn may_store(&self, replica: &Replica, state: Option<&State>, blocks: &[CertifiedBlock]) -> bool {
        let rules = replica.current().state.rules();
        let mut entries = blocks.iter().flat_map(|certified| &certified.block.entries);
        let upgrades = rules < Rules::current()
            && (state.is_some_and(|state| state.rules() > rules) || entries.any(|entry| wire::is_upgrade(entry)));
        !upgrades || self.folder.raise_format().inspect_err(|error| tracing::error!(?error, "cannot upgrade")).is_ok()
    }

    /// Takes up the blocks from the disk that were waiting for what has just come. It stays before one that it cannot read.
    fn go_on(&self, writer: &mut Writer, replica: &Replica) {
        if self.replay(writer, replica).is_ok() {
            writer.saved.expire(replica);
        }
        writer.doubt.take_if(|it| self.is_on_disk() && it.ends_at(&replica.current(), &self.dir, &self.vouched));
    }

    fn advance(&self, writer: &mut Writer, replica: &Replica, Verified { snapshot, blocks }: Verified) {
        if let Some((certified, snapshot)) = snapshot {
            writer.candidates = Candidates::default();
            lock(&self.tail).rest_on(certified);
            replica.publish(snapshot.into());
        }
        blocks.into_iter().for_each(|block| self.apply(writer, replica, block));
    }

    fn apply(&self, writer: &mut Writer, replica: &Replica, block: CertifiedBlock) {
        let (previous, step) = (replica.current(), replica.step(&block.block));
        // Time alone can admit a job, in a block that has no entry and so has not been waited for.
        if step.applied.is_empty() && step.reached.state.position() > previous.state.position() && self.is_on_disk() {
            self.note(writer.blocks.sync(&self.dir));
        }
        if !self.is_on_disk() {
            // If this fails too, whatever cannot be undone waits for `remembers`.
            _ = self.vouched.raise_here((step.reached.state.era(), step.reached.state.position()));
        }
        self.file(replica, &step);
        lock(&self.tail).push(block);
        let certified = writer.candidates.endorse(replica, &step.endorsements);
        if writer.candidates.is_astray() {
            self.strayed.notify_one();
        }
        let due = step.reached.is_due(previous.tip).then(|| writer.candidates.add(&step.reached));
        replica.publish(step);
        certified.into_iter().for_each(|certified| self.rest_on(certified));
        due.into_iter().for_each(|due| _ = self.due.send_replace(Some(due)));
    }

    /// Waits for the disk if the blocks hold an entry, or are the first after a jump: a seat that is far behind skips to those.
    fn write_blocks(&self, writer: &mut Writer, blocks: &[CertifiedBlock]) {
        let Some(last) = blocks.last().filter(|_| self.is_on_disk()) else { return };
        let is_entry = |bytes: &Bytes| matches!(borsh::from_slice(bytes), Ok(Item::Entry(_)));
        let has_entries = blocks.iter().flat_map(|certified| &certified.block.entries).any(is_entry);
        let is_due = has_entries || lock(&self.tail).after(0).next().is_none();
        let written = blocks.iter().try_for_each(|block| writer.blocks.append(block));
        self.note(written.and_then(|()| if is_due { writer.blocks.sync(&self.dir) } else { Ok(()) }));
        if is_due && self.is_on_disk() {
            self.synced.store(last.block.header.height, Ordering::SeqCst);
        }
    }

    /// Lets go of the blocks that the snapshot on disk stands in for, and makes up for any that could not be written.
    fn rewrite_blocks(&self, writer: &mut Writer) -> Result<(), FileError> {
        let (tail, secured) = (lock(&self.tail), *self.secured.borrow());
        if !tail.reaches_back_to(secured) {
            return Err(FileError::at(&self.dir.path().join(SNAPSHOT))(std::io::Error::other("it is too old")));
        }
        let later = Vec::from_iter(tail.after(secured).chain(writer.saved.iter()).cloned());
        let last = tail.after(secured).last().map_or(secured, |it| it.block.header.height);
        drop(tail);
        writer.blocks.replace(&self.dir, &later).map(|()| self.synced.store(last, Ordering::SeqCst))
    }

    /// Takes note of how a write went that was to bring the disk level with the replica. The caller holds `writer`.
    fn note(&self, written: Result<(), FileError>) {
        let written = written.inspect_err(|error| tracing::warn!(%error, "cannot write the log"));
        self.is_on_disk.store(written.is_ok(), Ordering::SeqCst);
        if written.is_err() {
            self.unsaved.notify_one();
        }
    }

    fn file(&self, replica: &Replica, step: &Step) {
        let (state, kept_in) = (&step.reached.state, |state: &State| Title::kept_by(&self.me, state));
        // A committee's last re-sharing may share its block with a split, whose halves inherit it.
        let kept = LazyCell::new(|| BTreeSet::from_iter([kept_in(&replica.current().state), kept_in(state)].concat()));
        for filed in step.applied.iter().filter_map(|applied| applied.outcome.as_ref().ok()?.filed.as_ref()) {
            for &title in kept.iter().filter(|title| title.history() == filed.history) {
                // A book takes only its next record. So if no node did this first, a new half's first would be lost.
                self.histories.prepare(title, state);
                self.histories.append(title, filed.index, &filed.record);
            }
        }
    }

    /// Makes a certified snapshot the one to start from. It is saved in the background, so no block waits for the disk.
    fn rest_on(&self, snapshot: CertifiedSnapshot) {
        lock(&self.tail).rest_on(snapshot);
        self.unsaved.notify_one();
    }

    /// Writes the last snapshot, and lets go of the blocks before it.
    fn save_snapshot(&self) -> Result<(), FileError> {
        self.write_snapshot()?;
        let mut writer = lock(&self.writer);
        // If a later snapshot has come meanwhile, the blocks are left until that is written.
        if lock(&self.tail).reaches_back_to(*self.secured.borrow()) {
            let written = self.rewrite_blocks(&mut writer);
            self.is_on_disk.store(written.is_ok(), Ordering::SeqCst);
            written?;
        }
        Ok(())
    }

    fn write_snapshot(&self) -> Result<(), FileError> {
        let mut stamps = lock(&self.saving);
        let Some(snapshot) = lock(&self.tail).snapshot() else { return Ok(()) };
        // The records must be safe before the blocks that they came from are gone.
        self.histories.sync()?;
        copies::write(&self.dir, SNAPSHOT, &*snapshot)?;
        *stamps = Some(copies::stamps(&self.dir, SNAPSHOT)?);
        self.secured.send_replace(snapshot.height);
        Ok(())
    }

    /// Has each file written again that was deleted or replaced. A restart would lose what only this process still has.
    fn keep_files(&self) -> Result<(), FileError> {
        let is_stale = |left| copies::stamps(&self.dir, SNAPSHOT).is_ok_and(|now| now != left);
        let has_lost_snapshot = lock(&self.saving).is_some_and(is_stale);
        if has_lost_snapshot || lock(&self.writer).blocks.check(&self.dir).is_err() {
            self.unsaved.notify_one();
        }
        self.histories.keep_files().and(self.vouched.keep_files())
    }
}

/// Follows the log, and keeps the disk in step with it, until a decree supersedes it, or fails to.
pub async fn run(node: Arc<Node>) -> Result<(), NodeError> {
    tokio::select! {
        () = node.log.superseded.notified() => Err(NodeError::Decreed),
        error = node.log.histories.meet_unknown() => Err(error.into()),
        never = decrees::proclaim(&node) => match never {},
        () = decrees::await_failure(&node) => Err(NodeError::Decreed),
        never = follow::follow(&node) => match never {},
        never = astray::come_back(&node) => match never {},
        never = follow::wake_council(&node) => match never {},
        never = follow::endorse_snapshots(&node) => match never {},
        never = follow::prompt_draws(&node) => match never {},
        never = upkeep::repair_histories(&node) => match never {},
        never = upkeep::scrub_histories(&node) => match never {},
        never = volumes::keep(&node) => match never {},
        never = reprints::run(&node) => match never {},
        never = upkeep::save_snapshots(&node) => match never {},
    }
}
