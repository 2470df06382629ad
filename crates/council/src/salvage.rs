//! Checking the engine's files before it starts, since it panics on any damage.
//!
//! A file that cannot be read just now blows the [fuse](crate::fuse), and is left as it is. So every error that gets here says that
//! bytes were read and are wrong. Such files are set aside until the term is erased, and all that is sound in them is copied back.
//! Every member may have a bad block, and the log still goes on if each block that it needs has one good copy.

use std::io;
use std::path::Path;

use commonware_codec::varint::UInt;
use commonware_codec::{Codec, CodecShared};
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::blake3::Digest;
use commonware_runtime::{ReadOptions, Supervisor};
use commonware_storage::archive::{self, Archive as _, MultiArchive, prunable};
use commonware_storage::journal::segmented::variable;
use commonware_storage::journal::{self};
use commonware_storage::metadata::{self, Metadata};
use commonware_storage::translator::EightCap;
use commonware_utils::Span;
use commonware_utils::sequence::U64;
use ledgerline_disk::Dir;
use ledgerline_sharing::Seed;

use crate::bar::Bar;
use crate::door::FILES;
use crate::journals::{BUFFER, VOTES, page_cache};
use crate::past::Past;
use crate::runtime::Context;
use crate::scheme::Scheme;

pub type Archive<T> = prunable::Archive<EightCap, Context, Digest, T>;
pub type ArchiveConfig<C> = prunable::Config<EightCap, C>;

/// Where the marshal notes the height up to which it has every block. It fetches none below that.
const PROGRESS: &str = "marshal-application-metadata";
const PROCESSED: U64 = U64::new(0xFF);

/// The check of one term's folder.
pub struct Salvage<'a> {
    context: Context,
    folder: &'a Path,
}

impl<'a> Salvage<'a> {
    pub fn new(context: &Context, folder: &'a Path) -> Self {
        Self { context: context.child("salvage").reporting_damage(), folder }
    }

    /// Leaves an archive with sound values only. Returns the ranges of their indices, ends included.
    pub async fn archive<T: CodecShared>(
        &self,
        config: ArchiveConfig<T::Cfg>,
        key: fn(&T) -> Digest,
    ) -> io::Result<Vec<(u64, u64)>> {
        match self.read_through::<T>(config.clone()).await {
            Ok(ranges) => return Ok(ranges),
            Err(error) => tracing::warn!(%error, archive = config.value_partition, "council files are damaged"),
        }
        let damaged = ArchiveConfig {
            metadata_partition: self.set_aside(&config.metadata_partition)?,
            key_partition: self.set_aside(&config.key_partition)?,
            value_partition: self.set_aside(&config.value_partition)?,
            ..config.clone()
        };
        self.copy_sound(damaged, config, key).await.map_err(io::Error::other)
    }

    /// An archive opens without reading its values.
    async fn read_through<T: CodecShared>(
        &self,
        config: ArchiveConfig<T::Cfg>,
    ) -> Result<Vec<(u64, u64)>, archive::Error> {
        let archive = Archive::<T>::init(self.context.child("archive"), config).await?;
        for index in indices(&archive) {
            archive.get_all(index).await?;
        }
        Ok(archive.ranges().collect())
    }

    async fn copy_sound<T: CodecShared>(
        &self,
        from: ArchiveConfig<T::Cfg>,
        to: ArchiveConfig<T::Cfg>,
        key: fn(&T) -> Digest,
    ) -> Result<Vec<(u64, u64)>, archive::Error> {
        let mut sound = Archive::<T>::init(self.context.child("sound"), to).await?;
        let mut damaged = Archive::<T>::init(self.context.child("damaged"), from.clone()).await;
        if damaged.is_err() {
            // Its metadata only says how far the values have been checked, and they can be read without it.
            let from = ArchiveConfig { metadata_partition: format!("{}-blank", from.metadata_partition), ..from };
            damaged = Archive::init(self.context.child("damaged"), from).await;
        }
        if let Ok(damaged) = damaged {
            for index in indices(&damaged) {
                for value in damaged.get_all(index).await.into_iter().flatten().flatten() {
                    sound = sound.put_multi(index, key(&value), &value).await?;
                }
            }
        }
        Ok(sound.sync().await?.ranges().collect())
    }

    /// Opens one of the marshal's small stores, afresh if need be. It works all that they hold out again.
    pub async fn metadata<K: Span, V: Codec>(
        &self,
        partition: &str,
        codec_config: V::Cfg,
    ) -> io::Result<Metadata<Context, K, V>> {
        let config = metadata::Config { partition: partition.to_owned(), codec_config };
        if let Ok(sound) = Metadata::init(self.context.child("metadata"), config.clone()).await {
            return Ok(sound);
        }
        self.set_aside(partition)?;
        Metadata::init(self.context.child("metadata"), config).await.map_err(io::Error::other)
    }

    /// Has the marshal fetch again those blocks from `needed` on that it once had, and that are not among those `held`.
    pub async fn rewind(&self, held: &[(u64, u64)], needed: u64) -> io::Result<()> {
        let mut progress = self.metadata::<U64, UInt<u64>>(PROGRESS, ()).await?;
        let processed = progress.get(&PROCESSED).map_or(0, |height| height.0);
        let whole = whole_through(held, needed.min(processed));
        if whole < processed {
            tracing::warn!(whole, processed, "this member has lost blocks, and fetches them again");
            progress.clear();
            progress.put_sync(PROCESSED, UInt(whole)).await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Reads the journal of votes, which has a file for each view. The oldest go until the rest can be read, and their views are barred.
    pub async fn votes(&self) -> io::Result<Past> {
        loop {
            let error = match self.read_votes().await {
                Ok(past) => return Ok(past),
                Err(error) => error,
            };
            tracing::warn!(%error, "this member's votes are damaged");
            let files = Dir::open(&self.folder.join(FILES).join(VOTES))?.list()?;
            let oldest = &files.first().ok_or_else(|| io::Error::other(error))?.name;
            let view = u64::from_str_radix(oldest, 16).ok().filter(|_| files.len() > 1);
            Bar::load(self.folder)?.and(view.map_or(Bar::ALL, Bar::through)).save(self.folder)?;
            self.set_aside(&format!("{VOTES}/{oldest}"))?;
        }
    }

    async fn read_votes(&self) -> Result<Past, journal::Error> {
        let config = variable::Config {
            partition: VOTES.into(),
            compression: None,
            codec_config: (),
            page_cache: page_cache(),
            write_buffer: BUFFER,
        };
        let journal = variable::Journal::<_, Artifact<Scheme, Digest>>::init(self.context.child(VOTES), config).await?;
        let mut replay = journal.replay(0, 0, BUFFER, ReadOptions::DONT_CACHE).await?;
        let mut past = Past::default();
        while let Some(item) = replay.next().await {
            let (.., artifact) = item?;
            past.read(artifact);
        }
        replay.finish().map(|_| past)
    }

    /// Moves a partition or one of its files out of the engine's sight. Returns its new name.
    fn set_aside(&self, name: &str) -> io::Result<String> {
        let files = Dir::open(&self.folder.join(FILES))?;
        let aside = format!("damaged-{}-{}", name.replace('/', "-"), hex::encode(&Seed::fresh().0[..8]));
        if files.has(name)? {
            files.rename(name, &aside)?;
        }
        Ok(aside)
    }
}

fn indices<T: CodecShared>(archive: &Archive<T>) -> impl Iterator<Item = u64> + use<T> {
    Vec::from_iter(archive.ranges()).into_iter().flat_map(|(first, last)| first..=last)
}

/// The end of the run of blocks that has `height`, or else of the last before it. Blocks before the first run were let go of.
fn whole_through(held: &[(u64, u64)], height: u64) -> u64 {
    held.iter().rfind(|run| run.0 <= height).or(held.first()).map_or(0, |run| run.1)
}
