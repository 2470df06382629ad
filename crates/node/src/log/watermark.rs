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
        let found = FILES.map(|name| read(&dir.file_to_write(name)?));
        let levels = found.each_ref().map(|it| it.as_ref().ok().copied().flatten());
        let inherited = levels[0].max(levels[1]);
        if inherited.is_none() {
            found.into_iter().try_for_each(|it| it.map(drop))?;
        }
        let open = |copy: usize| match levels[copy] {
            Some(_) => dir.file_to_write(FILES[copy]),
            None => renew(dir, FILES[copy], inherited.unwrap_or_default()),
        };
        let files = [open(0)?, open(1)?];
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

/// Writes a copy anew, in another file if that one does not open.
fn renew(dir: &Dir, name: &str, level: Level) -> Result<File> {
    let file = dir.file_to_write(name).or_else(|_| dir.remove(name).and_then(|()| dir.file_to_write(name)))?;
    // This takes its room before the disk is full. If it fails, the next write is no worse off.
    _ = file.set_length(0).and_then(|()| write(&file, level));
    Ok(file)
}

/// It lies within one sector, which no power cut tears.
fn write(file: &File, level: Level) -> Result<()> {
    let bytes = wire::encode(&level);
    file.write_at(0, &[&checksum(&bytes).0[..], &bytes].concat())
}
