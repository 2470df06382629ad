//! What a node that starts finds of the log on its disk.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};

use ledgerline_client::{BadUpdate, Replica, Verified, now_ms};
use ledgerline_council::CertifiedBlock;
use ledgerline_disk::{Dir, FileError, Result};
use ledgerline_ledger::{CertifiedSnapshot, SnapshotError};
use ledgerline_messages::wire::Update;

use super::copies::{self, Copies};
use super::frames::{Frames, Unknown};

pub const SNAPSHOT: &str = "snapshot";
pub const SNAPSHOTS: [&str; 2] = [SNAPSHOT, "snapshot.copy"];
pub const BLOCKS: [&str; 2] = ["blocks", "blocks.copy"];

/// The later of the snapshot's two copies, of those that are genuine.
///
/// One will do if the other cannot be read: no block is let go of until both have been written.
pub fn snapshot(dir: &Dir, replica: &Replica) -> Result<Option<Verified>> {
    let Copies::<CertifiedSnapshot> { plain, checked, is_absent, failure } = copies::read(dir, SNAPSHOT)?;
    let path = &dir.path().join(SNAPSHOT);
    let mut copies = Vec::from_iter(plain.into_iter().chain(checked));
    copies.sort_by_key(|copy| (copy.era(), copy.height));
    let genuine = copies.into_iter().rev().find_map(|copy| verify(copy, path, replica).transpose()).transpose()?;
    match failure {
        Some(error) if genuine.is_none() => return Err(error),
        Some(error) => tracing::warn!(%error, "starting from the snapshot's other copy"),
        None => {}
    }
    if genuine.is_none() && !is_absent {
        tracing::warn!(path = %path.display(), "the snapshot on disk is damaged, and will be fetched again");
    }
    Ok(genuine)
}

/// Checks a snapshot from a file. It is an error only if it is genuine, and this program cannot read it.
pub fn verify(snapshot: CertifiedSnapshot, path: &Path, replica: &Replica) -> Result<Option<Verified>> {
    match replica.verify(Update { snapshot: Some(snapshot), ..Update::default() }) {
        Ok(verified) => Ok(verified.snapshot.is_some().then_some(verified)),
        Err(BadUpdate::Snapshot(SnapshotError::Unreadable)) => Err(Unknown::at(path)),
        Err(error) => {
            tracing::warn!(path = %path.display(), %error, "a state on disk is not believed");
            Ok(None)
        }
    }
}

/// The blocks since the snapshot on disk. They are written twice, since a damaged last one looks like one that a power cut tore.
/// It has no files before they are first replaced, as they are at each start.
#[derive(Default)]
pub struct BlockFiles(Vec<Frames>);

impl BlockFiles {
    pub fn append(&mut self, block: &CertifiedBlock) -> Result<()> {
        self.0.iter_mut().try_for_each(|file| file.append(block))
    }

    /// Waits for the first file, which is enough for a power cut. The kernel writes the copy in its own time.
    pub fn sync(&self, dir: &Dir) -> Result<()> {
        self.0.first().map_or(Ok(()), Frames::sync).and_then(|()| self.check(dir))
    }

    /// Fails if either file was deleted, replaced or cut.
    pub fn check(&self, dir: &Dir) -> Result<()> {
        for (file, name) in self.0.iter().zip(BLOCKS) {
            if !(file.is_named(dir, name)? && file.has_its_length()?) {
                return Err(FileError::at(&dir.path().join(name))(std::io::Error::other("it was deleted or replaced")));
            }
        }
        Ok(())
    }

    pub fn replace(&mut self, dir: &Dir, blocks: &[CertifiedBlock]) -> Result<()> {
        self.0 = BLOCKS.into_iter().map(|name| Frames::replace(dir, name, blocks)).collect::<Result<_>>()?;
        Ok(())
    }
}

/// The blocks from the disk that the replica has yet to reach, in order. Behind a damaged block or snapshot they wait until that is fetched.
pub struct SavedBlocks {
    path: PathBuf,
    blocks: VecDeque<CertifiedBlock>,
    read_ms: u64,
    /// Why one of the two files could not be read, if so.
    pub(crate) failure: Option<FileError>,
}

impl SavedBlocks {
    pub fn read(dir: &Dir) -> Result<Self> {
        let mut blocks: Vec<CertifiedBlock> = Vec::new();
        let mut failure = None;
        let read = |mut file: Frames| Ok([file.read_on::<CertifiedBlock>()?, file.search()?]);
        for name in BLOCKS {
            match Frames::open(dir, name).and_then(read) {
                Ok(found) => blocks.extend(found.into_iter().flatten()),
                Err(error) if failure.is_some() || Unknown::is_cause_of(&error) => return Err(error),
                Err(error) => failure = Some(error),
            }
        }
        blocks.sort_by_key(|certified| certified.block.header.height);
        blocks.dedup();
        let path = dir.path().join(BLOCKS[0]);
        Ok(Self { path, blocks: blocks.into(), read_ms: now_ms(), failure })
    }

    /// Takes the block that the replica needs next, if that is here.
    pub fn next(&mut self, replica: &Replica) -> Result<Option<Verified>> {
        let tip = replica.current().tip;
        while let Some(block) = self.blocks.front().filter(|it| it.block.header.height <= tip.height + 1) {
            let verified = replica.verify_own(Update { blocks: vec![block.clone()], ..Update::default() });
            if let Err(BadUpdate::Unknown(_)) = verified {
                return Err(Unknown::at(&self.path));
            }
            self.blocks.pop_front();
            match verified {
                Ok(verified) => return Ok(Some(verified)),
                Err(error) => tracing::warn!(%error, "a block on disk is not of this log"),
            }
        }
        Ok(None)
    }

    /// Lets go of them once the log has a block that was made since they were read. Any that are left then are not of this log.
    pub fn expire(&mut self, replica: &Replica) {
        if replica.current().tip.moment.unix_ms() > self.read_ms {
            self.clear();
        }
    }

    pub fn clear(&mut self) {
        self.blocks = VecDeque::new();
    }

    pub fn iter(&self) -> impl Iterator<Item = &CertifiedBlock> {
        self.blocks.iter()
    }
}
