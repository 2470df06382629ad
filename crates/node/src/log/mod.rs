//! A node's part in the log: following it, keeping what it needs of it, and serving that to others.
//!
//! The disk holds the last certified snapshot, the blocks since, and some histories. All of it is checked when it is read
//! and can be had again from other nodes, so a disk that is full, damaged or old costs time and nothing else.

mod book;
mod follow;
mod frames;
mod histories;
mod serve;
mod snapshots;
mod tail;
mod upkeep;
mod volumes;

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use ledgerline_client::files::{self, FileError};
use ledgerline_client::wire::{self, Update};
use ledgerline_client::{BadUpdate, Replica, Step};
use ledgerline_committee::PublicKey;
use ledgerline_council::CertifiedBlock;
use ledgerline_ledger::{CertifiedSnapshot, Checkpoint, State};
use tokio::sync::{Notify, Semaphore, watch};

use self::frames::Frames;
use self::histories::{Histories, Title};
pub(crate) use self::serve::{serve_records, serve_update};
use self::snapshots::Candidates;
use self::tail::Tail;
use crate::{Folder, Node, NodeError, lock};

/// How many callers' records are read at once. Anybody may ask, and must not get a thread for it.
const READERS: usize = 2;

/// What a node keeps of the log, besides the state.
pub(crate) struct Log {
    me: PublicKey,
    snapshot_path: PathBuf,
    /// Held by whoever moves the replica.
    writer: Mutex<Writer>,
    tail: Mutex<Tail>,
    unsaved: Notify,
    /// The latest snapshot that is due for the council's endorsement.
    due: watch::Sender<Option<Checkpoint>>,
    /// The height of the latest snapshot that is known to have reached the disk.
    pub secured: watch::Sender<u64>,
    readers: Arc<Semaphore>,
    pub histories: Histories,
}

struct Writer {
    /// The blocks since the snapshot on disk.
    blocks: Frames,
    candidates: Candidates,
}

impl Log {
    /// Brings `replica` as far as the disk allows.
    pub fn open(node: &Folder, me: PublicKey, replica: &Replica) -> Result<Self, FileError> {
        let folder = node.data().join("log");
        std::fs::create_dir_all(&folder).map_err(FileError::at(&folder))?;
        let (snapshot_path, blocks_path) = (folder.join("snapshot"), folder.join("blocks"));
        let (snapshot, mut blocks) = (files::read(&snapshot_path).ok(), Vec::new());
        let mut frames = Frames::open(&blocks_path, |block| blocks.push(block)).map_err(FileError::at(&blocks_path))?;
        frames.clear().map_err(FileError::at(&blocks_path))?;

        let writer = Mutex::new(Writer { blocks: frames, candidates: Candidates::default() });
        let log = Self {
            me,
            snapshot_path,
            writer,
            tail: Mutex::default(),
            unsaved: Notify::new(),
            due: watch::Sender::default(),
            secured: watch::Sender::default(),
            readers: Arc::new(Semaphore::new(READERS)),
            histories: Histories::new(folder),
        };
        for update in [Update { snapshot, ..Update::default() }, Update { blocks, ..Update::default() }] {
            if let Err(error) = log.take(replica, update) {
                tracing::warn!(%error, "part of the log on disk is unusable, and will be fetched again");
            }
        }
        if let Err(error) =
            log.take(replica, Update { snapshot: files::read(&node.decree()).ok(), ..Update::default() })
        {
            tracing::error!(%error, "the decree in this node's folder cannot be obeyed");
        }
        Ok(log)
    }

    /// The last snapshot that is known to be certified.
    pub fn certified(&self) -> Option<Arc<CertifiedSnapshot>> {
        lock(&self.tail).snapshot()
    }

    /// Verifies what another node sent, and applies what is new in it.
    fn take(&self, replica: &Replica, update: Update) -> Result<(), BadUpdate> {
        let mut writer = lock(&self.writer);
        let verified = replica.verify(update)?;
        if let Some((certified, snapshot)) = verified.snapshot {
            tracing::info!(height = snapshot.tip.height, position = %snapshot.state.position(), "starting from a snapshot");
            self.rest_on(certified);
            replica.publish(snapshot.into());
        }
        verified.blocks.into_iter().for_each(|block| self.apply(&mut writer, replica, block));
        Ok(())
    }

    /// Applies a block from this node's own seat in `term`, unless a relay was first with it.
    pub fn take_final(&self, replica: &Replica, term: u32, block: CertifiedBlock) {
        let mut writer = lock(&self.writer);
        let current = replica.current();
        if current.state.council().term() == term && current.tip.height + 1 == block.block.header.height {
            match replica.expects(&block.block.header) {
                Ok(()) => self.apply(&mut writer, replica, block),
                Err(error) => tracing::error!(%error, "there are two logs"),
            }
        }
    }

    fn apply(&self, writer: &mut Writer, replica: &Replica, block: CertifiedBlock) {
        let (previous, step) = (replica.current().tip, replica.step(&block.block));
        self.file(replica, &step);
        if let Err(error) = writer.blocks.append(&block) {
            tracing::warn!(%error, "cannot write a block");
        }
        lock(&self.tail).push(block);
        let certified = writer.candidates.endorse(replica, &step.endorsements);
        let due = step.reached.is_due(previous).then(|| writer.candidates.add(&step.reached));
        replica.publish(step);
        certified.into_iter().for_each(|certified| self.rest_on(certified));
        due.into_iter().for_each(|due| _ = self.due.send_replace(Some(due)));
    }

    fn file(&self, replica: &Replica, step: &Step) {
        let (state, kept_in) =
            (&step.reached.state, |state: &State| Title::kept_by(&self.me, replica.network(), state));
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

    /// Writes the last snapshot, and lets go of the blocks before it. It waits for the disk only if `durably`.
    fn save_snapshot(&self, durably: bool) -> io::Result<()> {
        let Some(snapshot) = lock(&self.tail).snapshot() else { return Ok(()) };
        // The records must be safe before the blocks that they came from are gone.
        self.histories.sync()?;
        if durably {
            files::replace_durably(&self.snapshot_path, &wire::encode(&*snapshot))?;
            self.secured.send_replace(snapshot.height);
        } else {
            files::replace(&self.snapshot_path, &wire::encode(&*snapshot)).map_err(|error| error.source)?;
        }
        let mut writer = lock(&self.writer);
        let later: Vec<_> = lock(&self.tail).after(snapshot.height).cloned().collect();
        writer.blocks.clear()?;
        later.iter().try_for_each(|block| writer.blocks.append(block))
    }
}

/// Follows the log, and keeps the disk in step with it, for ever.
pub(crate) async fn run(node: Arc<Node>) -> Result<(), NodeError> {
    tokio::select! {
        never = follow::follow(&node) => match never {},
        never = follow::endorse_snapshots(&node) => match never {},
        never = follow::prompt_draws(&node) => match never {},
        never = upkeep::repair_histories(&node) => match never {},
        never = upkeep::scrub_histories(&node) => match never {},
        never = volumes::keep(&node) => match never {},
        never = upkeep::save_snapshots(&node) => match never {},
    }
}
