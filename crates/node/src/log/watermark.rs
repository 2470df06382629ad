//! How far the node has vouched for the log.
//!
//! Blocks that are damaged at the end of their files look like ones that a power cut tore. This file tells them apart, so that the
//! node helps no decree to drop what it has vouched for. It is written in place, so it also stands in for blocks that a full disk refuses.
//! It is kept twice, and both copies are synced, so either will do if the other cannot be read.

use std::sync::{Arc, Mutex};

use ledgerline_client::wire;
use ledgerline_disk::{Dir, File, Result};
use ledgerline_ledger::{Era, Position};
use ledgerline_sharing::Digest;

use super::frames::{checksum, is_checksum_of};
use crate::{blocking, lock};

const FILES: [&str; 2] = ["vouched", "vouched.copy"];

type Level = (Era, Position);

pub struct Watermark {
    /// What earlier runs of the node vouched for. This run's state is never behind what it has vouched for itself.
    pub inherited: Level,
    mark: Arc<Mark>,
    /// Those who wait for the disk do so here, and not each on a thread.
    turn: tokio::sync::Mutex<()>,
}

struct Mark {
    files: Mutex<[File; 2]>,
    /// What is known to have reached its disk.
    on_disk: Mutex<Level>,
}

impl Mark {
    fn raise(&self, level: Level) -> Result<()> {
        let files = lock(&self.files);
        if level > *lock(&self.on_disk) {
            files.iter().try_for_each(|file| write(file, level))?;
            files.iter().try_for_each(File::sync)?;
            *lock(&self.on_disk) = level;
        }
        Ok(())
    }
}

impl Watermark {
    /// The caller syncs the folder.
    pub fn open(dir: &Dir) -> Result<Self> {
        let files = [dir.file_to_write(FILES[0])?, dir.file_to_write(FILES[1])?];
        let found = files.each_ref().map(read);
        let levels = found.each_ref().map(|it| it.as_ref().ok().copied().flatten());
        let inherited = levels[0].max(levels[1]);
        if inherited.is_none() {
            found.into_iter().try_for_each(|it| it.map(drop))?;
        }
        for (file, _) in files.iter().zip(levels).filter(|(_, level)| level.is_none()) {
            // This takes its room before the disk is full. If it fails, the next write is no worse off.
            _ = file.set_length(0).and_then(|()| write(file, inherited.unwrap_or_default()));
        }
        let mark = Arc::new(Mark { files: Mutex::new(files), on_disk: Mutex::default() });
        Ok(Self { inherited: inherited.unwrap_or_default(), mark, turn: tokio::sync::Mutex::default() })
    }

    /// Waits until the disk has this level, or a higher one.
    pub async fn raise(&self, level: Level) -> Result<()> {
        let _turn = self.turn.lock().await;
        let (level, mark) = (level.max(self.inherited), self.mark.clone());
        if level <= *lock(&mark.on_disk) {
            return Ok(());
        }
        blocking(move || mark.raise(level)).await
    }

    /// The same, on a thread that may block.
    pub fn raise_here(&self, level: Level) -> Result<()> {
        self.mark.raise(level.max(self.inherited))
    }
}

/// `None` if the file is new or damaged.
fn read(file: &File) -> Result<Option<Level>> {
    let bytes = file.read()?;
    let sound = bytes.split_first_chunk().filter(|(sum, level)| is_checksum_of(&Digest(**sum), level));
    Ok(sound.and_then(|(_, level)| borsh::from_slice(level).ok()))
}

/// It lies within one sector, which no power cut tears.
fn write(file: &File, level: Level) -> Result<()> {
    let bytes = wire::encode(&level);
    file.write_at(0, &[&checksum(&bytes).0[..], &bytes].concat())
}
