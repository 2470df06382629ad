//! How far the node has vouched for the log.
//!
//! Blocks that are damaged at the end of their files look like ones that a power cut tore. This file tells them apart, so that the
//! node helps no decree to drop what it has vouched for.

use std::sync::Arc;

use ledgerline_client::wire;
use ledgerline_disk::{Dir, File, Result};
use ledgerline_ledger::{Era, Position};
use ledgerline_sharing::Digest;
use tokio::sync::Mutex;

use super::frames::{checksum, is_checksum_of};
use crate::blocking;

type Level = (Era, Position);

pub struct Watermark {
    /// What earlier runs of the node vouched for. This run's state is never behind what it has vouched for itself.
    pub inherited: Level,
    /// The file, and what is known to have reached its disk.
    file: Arc<Mutex<(File, Level)>>,
}

impl Watermark {
    /// The caller syncs the folder.
    pub fn open(dir: &Dir) -> Result<Self> {
        let file = dir.file_to_write("vouched")?;
        let bytes = file.read()?;
        let sound = bytes.split_first_chunk().filter(|(sum, level)| is_checksum_of(&Digest(**sum), level));
        let inherited = sound.and_then(|(_, level)| borsh::from_slice(level).ok());
        if inherited.is_none() {
            // This takes its room before the disk is full. If it fails, the next write is no worse off.
            _ = file.set_length(0).and_then(|()| write(&file, Level::default()));
        }
        Ok(Self { inherited: inherited.unwrap_or_default(), file: Arc::new(Mutex::new((file, Level::default()))) })
    }

    /// Waits until the disk has this level, or a higher one.
    pub async fn raise(&self, level: Level) -> Result<()> {
        let (level, mut held) = (level.max(self.inherited), self.file.clone().lock_owned().await);
        if level <= held.1 {
            return Ok(());
        }
        blocking(move || {
            let (file, on_disk) = &mut *held;
            write(file, level).and_then(|()| file.sync()).map(|()| *on_disk = level)
        })
        .await
    }
}

/// It lies within one sector, which no power cut tears.
fn write(file: &File, level: Level) -> Result<()> {
    let bytes = wire::encode(&level);
    file.write_at(0, &[&checksum(&bytes).0[..], &bytes].concat())
}
