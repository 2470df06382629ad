//! The files in which the engine caches recent blocks.
//!
//! It opens these itself, and panics if one has rotted since it started. So their pages have checksums in memory, and such a read
//! fails before it gets there, and blows the [fuse](crate::fuse). Nothing here knows the files' format.

use std::sync::Arc;

use commonware_cryptography::Crc32;
use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use tokio::sync::Mutex;

/// How the names of their folders begin.
pub const PREFIX: &str = "marshal-cache";

const PAGE: u64 = 4096;
/// How much of a file is read at once when it is opened.
const STRIDE: u64 = 256 * PAGE;

/// A file, which is checked if it is one of the cache's.
pub struct Checked<B> {
    inner: B,
    sums: Option<Arc<Mutex<Sums>>>,
}

#[derive(Default)]
struct Sums {
    len: u64,
    pages: Vec<u32>,
}

async fn read(blob: &impl Blob, from: u64, to: u64) -> Result<Vec<u8>, Error> {
    if from >= to {
        return Ok(Vec::new());
    }
    Ok(blob.read_at(from, (to - from) as usize, ReadOptions::default()).await?.coalesce().as_ref().to_vec())
}

impl Sums {
    /// The pages that some bytes touch, as far as the file has them, and where those begin.
    async fn check(&self, blob: &impl Blob, from: u64, to: u64) -> Result<(u64, Vec<u8>), Error> {
        let start = from.min(self.len) / PAGE * PAGE;
        let bytes = read(blob, start, to.next_multiple_of(PAGE).min(self.len)).await?;
        let mut pages = bytes.chunks(PAGE as usize).zip(&self.pages[(start / PAGE) as usize..]);
        if pages.all(|(page, &sum)| Crc32::checksum(page) == sum) { Ok((start, bytes)) } else { Err(Error::ReadFailed) }
    }

    /// Takes note of what the pages hold from `start` on.
    fn note(&mut self, start: u64, bytes: &[u8]) {
        self.len = self.len.max(start + bytes.len() as u64);
        self.pages.resize(self.len.div_ceil(PAGE) as usize, 0);
        for (sum, page) in self.pages[(start / PAGE) as usize..].iter_mut().zip(bytes.chunks(PAGE as usize)) {
            *sum = Crc32::checksum(page);
        }
    }
}

impl<B: Blob> Checked<B> {
    /// What the file holds already is taken as it is, since the cache has just been read through.
    pub async fn new(inner: B, partition: &str, len: u64) -> Result<Self, Error> {
        if !partition.starts_with(PREFIX) {
            return Ok(Self { inner, sums: None });
        }
        let mut sums = Sums::default();
        for start in (0..len).step_by(STRIDE as usize) {
            sums.note(start, &read(&inner, start, len.min(start + STRIDE)).await?);
        }
        Ok(Self { inner, sums: Some(Arc::new(sums.into())) })
    }

    async fn check(&self, offset: u64, len: usize) -> Result<(), Error> {
        let Some(sums) = &self.sums else { return Ok(()) };
        sums.lock().await.check(&self.inner, offset, offset + len as u64).await.map(drop)
    }
}

impl<B: Blob> Blob for Checked<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let bufs = self.inner.read_at_buf(offset, len, bufs, options).await?;
        self.check(offset, len).await.map(|()| bufs)
    }

    async fn read_at(&self, offset: u64, len: usize, options: ReadOptions) -> Result<IoBufsMut, Error> {
        let bufs = self.inner.read_at(offset, len, options).await?;
        self.check(offset, len).await.map(|()| bufs)
    }

    async fn write_at(&self, offset: u64, bufs: impl Into<IoBufs> + Send, options: WriteOptions) -> Result<(), Error> {
        let Some(sums) = &self.sums else { return self.inner.write_at(offset, bufs, options).await };
        let new = bufs.into().coalesce();
        let mut sums = sums.lock().await;
        let (start, mut bytes) = sums.check(&self.inner, offset, offset + new.len() as u64).await?;
        let at = (offset - start) as usize;
        if !new.is_empty() {
            bytes.resize(bytes.len().max(at + new.len()), 0);
            bytes[at..][..new.len()].copy_from_slice(new.as_ref());
        }
        self.inner.write_at(offset, new, options).await?;
        sums.note(start, &bytes);
        Ok(())
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        let Some(sums) = &self.sums else { return self.inner.resize(len).await };
        let mut sums = sums.lock().await;
        let (start, mut bytes) = sums.check(&self.inner, len, len).await?;
        bytes.resize((len - start) as usize, 0);
        self.inner.resize(len).await?;
        sums.len = len;
        sums.note(start, &bytes);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.inner.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        self.inner.start_sync().await
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::Storage;
    use ledgerline_sharing::{Prg, Seed};

    use super::*;
    use crate::runtime;

    #[test]
    fn no_write_resize_or_restart_is_taken_for_rot() {
        let (folder, mut coins, mut model) = (tempfile::tempdir().unwrap(), Prg::new(&Seed([1; 32])), Vec::new());
        for _ in 0..3 {
            let run = runtime::run(folder.path(), async |context| {
                let (blob, _) = context.open(PREFIX, b"0").await.unwrap();
                for byte in 0..=255 {
                    let mut place =
                        || (coins.below(4) * PAGE + [0, 1, 700, PAGE - 1][coins.below(4) as usize]) as usize;
                    let (at, len) = (place(), place().max(1));
                    if byte % 3 == 0 {
                        model.resize(at + 1, 0);
                        blob.resize(at as u64 + 1).await.unwrap();
                    } else {
                        model.resize(model.len().max(at + len), 0);
                        model[at..][..len].fill(byte);
                        blob.write_at(at as u64, vec![byte; len], WriteOptions::default()).await.unwrap();
                    }
                    assert!(read(&blob, 0, model.len() as u64).await.unwrap() == model);
                }
                blob.sync().await.unwrap();
            });
            run.unwrap();
        }
    }
}
