//! How far the node has vouched for the log.
//!
//! Blocks that are damaged at the end of their files look like ones that a power cut tore. This file tells them apart, so that the
//! node helps no decree to drop what it has vouched for. It is written in place, so it also stands in for blocks that a full disk refuses.
//! It is kept twice, and both copies are synced, so either will do if the other cannot be read.

use std::sync::{Arc, Mutex};

use ledgerline_disk::{Dir, File, Result};
use ledgerline_ledger::{Era, Position};
use ledgerline_messages::wire;
use ledgerline_sharing::Digest;

use super::frames::{checksum, is_checksum_of};
use crate::{Folder, blocking, lock};

pub const FILES: [&str; 2] = ["vouched", "vouched.copy"];
const DRAFT: &str = "vouched.draft";

type Level = (Era, Position);

pub struct Watermark {
    /// What earlier runs of the node vouched for. This run's state is never behind what it has vouched for itself.
    pub(crate) inherited: Level,
    /// Whether neither copy said, as after an earlier release. The node may then have vouched for all that it has.
    pub(crate) was_lost: bool,
    mark: Arc<Mark>,
    /// Those who wait for the disk do so here, and not each on a thread.
    turn: tokio::sync::Mutex<()>,
}

struct Mark {
    node: Folder,
    dir: Dir,
    /// Each copy, if it has opened.
    files: Mutex<[Option<File>; 2]>,
    /// What is known to have reached its disk.
    on_disk: Mutex<Level>,
}

impl Mark {
    fn raise(&self, level: Level) -> Result<()> {
        let mut files = lock(&self.files);
        if level > *lock(&self.on_disk) {
            self.renew_unless(&mut files, level, |file| write(file, level).and_then(|()| file.sync()).is_ok())?;
            self.node.note_signing();
            *lock(&self.on_disk) = level;
        }
        Ok(())
    }

    /// Puts a new file in the place of each that fails or has lost its name. A stale one could later stand in for the other.
    fn renew_unless(&self, files: &mut [Option<File>; 2], level: Level, holds: impl Fn(&File) -> bool) -> Result<()> {
        for (file, name) in files.iter_mut().zip(FILES) {
            if !file.as_ref().is_some_and(|file| holds(file) && self.dir.leads_to(name, file).unwrap_or(false)) {
                let draft = self.dir.file_to_write(DRAFT)?;
                reset(&draft, level).and_then(|()| draft.sync())?;
                self.dir.rename(DRAFT, name).and_then(|()| self.dir.sync())?;
                *file = Some(draft);
            }
        }
        Ok(())
    }
}

impl Watermark {
    /// The caller syncs the folder.
    pub fn open(node: &Folder, dir: &Dir) -> Result<Self> {
        let found = FILES.map(|name| read(&dir.file_to_write(name)?));
        let levels = found.each_ref().map(|it| it.as_ref().ok().copied().flatten());
        let inherited = levels[0].max(levels[1]);
        if inherited.is_none() {
            found.into_iter().try_for_each(|it| it.map(drop))?;
        }
        let files = FILES.map(|name| dir.file_to_write(name).ok());
        for (file, level) in files.iter().zip(levels) {
            if let (Some(file), None, Some(inherited)) = (file, level, inherited) {
                // This takes its room before the disk is full. If it fails, the next write is no worse off.
                _ = reset(file, inherited);
            }
        }
        let mark = Arc::new(Mark {
            node: node.clone(),
            dir: dir.clone(),
            files: Mutex::new(files),
            on_disk: Mutex::default(),
        });
        Ok(Self {
            inherited: inherited.unwrap_or_default(),
            was_lost: inherited.is_none(),
            mark,
            turn: tokio::sync::Mutex::default(),
        })
    }

    /// Makes a mark that [was lost](Self::was_lost) again. Until then, a start that fails leaves it lost for the next.
    pub fn restore(&self, level: Level) -> Result<()> {
        lock(&self.mark.files).iter().flatten().for_each(|file| _ = reset(file, level));
        self.raise_here(level)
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

    /// Writes each copy again that no longer gives what the node has vouched for. This blocks.
    pub fn keep_files(&self) -> Result<()> {
        let mut files = lock(&self.mark.files);
        let level = self.inherited.max(*lock(&self.mark.on_disk));
        self.mark.renew_unless(&mut files, level, |file| read(file).is_ok_and(|found| found >= Some(level)))
    }
}

/// `None` if the file is new or damaged.
fn read(file: &File) -> Result<Option<Level>> {
    let bytes = file.read()?;
    let sound = bytes.split_first_chunk().filter(|(sum, level)| is_checksum_of(&Digest(**sum), level));
    Ok(sound.and_then(|(_, level)| borsh::from_slice(level).ok()))
}

fn reset(file: &File, level: Level) -> Result<()> {
    file.set_length(0).and_then(|()| write(file, level))
}

/// It lies within one sector, which no power cut tears.
fn write(file: &File, level: Level) -> Result<()> {
    let bytes = wire::encode(&level);
    file.write_at(0, &[&checksum(&bytes).0[..], &bytes].concat())
}
