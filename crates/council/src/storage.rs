//! The marshal: it spreads proposed blocks, fetches missing ones, and keeps the final ones on disk.

use std::io;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use commonware_broadcast::buffered;
use commonware_consensus::marshal::core::Actor;
use commonware_consensus::marshal::{self, Start, resolver};
use commonware_consensus::simplex::types::Notarization;
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::Digestible;
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::certificate::ConstantProvider;
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::{Handle, Supervisor};
use commonware_storage::translator::EightCap;
use commonware_utils::{NZU64, NZUsize, NonZeroDuration};

use crate::chain::{Finalization, Link, Marshal};
use crate::config::Peer;
use crate::feed::Settler;
use crate::journals::{BUFFER, page_cache};
use crate::mesh::{MAILBOX, Oracle, Receiver, Sender};
use crate::past::Past;
use crate::pieces::Pieces;
use crate::requests::FETCH_TIMEOUT;
use crate::runtime::Context;
use crate::salvage::{Archive, ArchiveConfig, Salvage};
use crate::scheme::Scheme;
use crate::term::Endless;
use crate::{Opening, abridged, cache};

/// How many views back votes and unfinalized blocks are kept, for members that lag.
pub const RETENTION: ViewDelta = ViewDelta::new(16);
pub const FETCH_RETRY: Duration = Duration::from_millis(50);

const CACHE_SECTION: NonZeroU64 = NZU64!(256);

pub struct Storage {
    pub folder: PathBuf,
    /// The height of the last block that the node has.
    pub applied: u64,
    pub me: Peer,
    pub epoch: Endless,
    pub opening: Opening,
    pub scheme: Scheme,
    pub oracle: Oracle,
    pub proposed: (Sender, Receiver),
    pub missing: (Sender, Receiver),
    pub pieces: Arc<Pieces>,
    pub settler: Settler,
    /// Final blocks are let go of so many at a time.
    pub section: NonZeroU64,
}

impl Storage {
    /// Opens the disk, and adds the tasks that it starts to `tasks`.
    pub async fn start(self, context: &Context, tasks: &mut Vec<Handle<()>>) -> io::Result<(Marshal, Past)> {
        let past = self.salvage(Salvage::new(context, &self.folder)).await?;
        let cache = page_cache();
        let finalizations = Archive::init(context.child("finalizations"), self.finalizations(&cache)).await;
        let blocks = Archive::init(context.child("blocks"), self.blocks(&cache)).await;
        let (finalizations, blocks) = (finalizations.map_err(io::Error::other)?, blocks.map_err(io::Error::other)?);
        let (finalizations, blocks) = (context.fused(finalizations), context.fused(blocks));
        let (actor, marshal, _) =
            Actor::init(context.child("marshal"), finalizations, blocks, self.marshal(cache)).await;

        let base = self.opening.height;
        let (buffer, proposed) = buffered::Engine::new(context.child("proposed"), self.buffer());
        let missing = resolver::p2p::init(
            context.child("missing"),
            self.resolver(),
            abridged::fetches(self.missing, &self.pieces),
        );
        let settled = self.settler.settled.clone();
        let buffer = buffer.start(abridged::proposals(self.proposed, &self.pieces));
        tasks.extend([buffer, actor.start(self.settler, proposed, missing)]);

        // The marshal does not report again the blocks that it reported before a restart.
        let processed = base + marshal.get_processed().await.map_or(0, |processed| processed.height().get());
        settled.send_modify(|settled| *settled = processed.max(*settled));
        Ok((marshal, past))
    }

    /// Leaves only sound files for the engine to open. Returns the end of this member's votes.
    async fn salvage(&self, salvage: Salvage<'_>) -> io::Result<Past> {
        let (base, pages) = (self.opening.height, page_cache());
        for name in ["verified", "notarized", "certified"] {
            salvage.archive(self.cache(name, base), Link::digest).await?;
        }
        let notarized = |it: &Notarization<Scheme, Digest>| it.proposal.payload;
        salvage.archive(self.cache("notarizations", ()), notarized).await?;
        for config in [self.cache("finalizations", ()), self.finalizations(&pages)] {
            salvage.archive(config, |it: &Finalization| it.proposal.payload).await?;
        }
        salvage.metadata::<u8, (Epoch, Epoch)>(&format!("{}-metadata", cache::PREFIX), ((), ())).await?;
        let held = salvage.archive(self.blocks(&pages), Link::digest).await?;
        salvage.rewind(&held, self.applied - base).await?;
        salvage.votes().await
    }

    fn blocks(&self, pages: &CacheRef) -> ArchiveConfig<u64> {
        archive("blocks", pages, self.section, self.opening.height)
    }

    fn finalizations(&self, pages: &CacheRef) -> ArchiveConfig<()> {
        archive("finalizations", pages, self.section, ())
    }

    /// One of the archives that the marshal opens for itself.
    fn cache<C>(&self, name: &str, codec: C) -> ArchiveConfig<C> {
        let partition = |kind| format!("{}-cache-{}-{name}-{kind}", cache::PREFIX, self.epoch.0);
        ArchiveConfig {
            metadata_partition: partition("metadata"),
            key_partition: partition("key"),
            value_partition: partition("value"),
            ..archive(name, &page_cache(), CACHE_SECTION, codec)
        }
    }

    fn marshal(&self, page_cache: CacheRef) -> MarshalConfig {
        marshal::Config {
            provider: ConstantProvider::new(self.scheme.clone()),
            epocher: self.epoch,
            start: Start::Genesis(Link::genesis(&self.opening)),
            partition_prefix: "marshal".into(),
            mailbox_size: MAILBOX,
            view_retention: RETENTION,
            prunable_items_per_section: CACHE_SECTION,
            page_cache,
            replay_buffer: BUFFER,
            key_write_buffer: BUFFER,
            value_write_buffer: BUFFER,
            block_codec_config: self.opening.height,
            max_repair: NZUsize!(32),
            max_pending_acks: NZUsize!(8),
            strategy: Sequential,
        }
    }

    fn buffer(&self) -> buffered::Config<Peer, u64, Oracle, Sequential> {
        buffered::Config {
            public_key: self.me.clone(),
            mailbox_size: MAILBOX,
            deque_size: 2,
            priority: true,
            codec_config: self.opening.height,
            peer_provider: self.oracle.clone(),
            strategy: Sequential,
        }
    }

    fn resolver(&self) -> resolver::p2p::Config<Peer, Oracle, Oracle> {
        resolver::p2p::Config {
            public_key: self.me.clone(),
            peer_provider: self.oracle.clone(),
            blocker: self.oracle.clone(),
            mailbox_size: MAILBOX,
            fetch_timeout: NonZeroDuration::new_panic(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY,
            priority_requests: false,
            priority_responses: false,
        }
    }
}

type MarshalConfig = marshal::Config<
    ConstantProvider<Scheme, Epoch>,
    Endless,
    Sequential,
    Link,
    commonware_cryptography::Digested<Link>,
>;

fn archive<C>(name: &str, cache: &CacheRef, items_per_section: NonZeroU64, codec_config: C) -> ArchiveConfig<C> {
    ArchiveConfig {
        translator: EightCap,
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-keys"),
        key_page_cache: cache.clone(),
        value_partition: format!("{name}-values"),
        compression: None,
        codec_config,
        items_per_section,
        key_write_buffer: BUFFER,
        value_write_buffer: BUFFER,
        replay_buffer: BUFFER,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use commonware_codec::{Decode, Encode};
    use commonware_cryptography::Digested;
    use ledgerline_committee::SigningKey;
    use ledgerline_sharing::Seed;

    use super::*;
    use crate::config::Seats;
    use crate::mesh::{Channel, Mesh};
    use crate::pool::Pool;
    use crate::{Config, GroupKey, Member, keys, runtime, term};

    /// A peer that lacks a recent block asks for it by its hash.
    #[test]
    fn a_cached_block_that_rots_under_a_running_member_stops_it_without_a_panic() {
        let (folder, identity, address) = (tempfile::tempdir().unwrap(), Seed([1; 32]), ([127, 0, 0, 1], 0).into());
        let members = vec![Member { key: SigningKey::new(&identity).public(), address }];
        let seats = Seats::new(&Config::new(folder.path().into(), identity, address, members)).unwrap();
        // It is too long for the write buffer, from which it would else be read.
        let entries = vec![bytes::Bytes::from(vec![7; 200_000])];
        let link = Link::decode_cfg(((1u64, 1u64, [0u8; 32], 1u64, 0u8), [0u8; 64], entries).encode(), &0).unwrap();
        let outcome = runtime::run(folder.path(), async |context| {
            let mut mesh = Mesh::new(&context, &seats, address, b"test");
            let storage = Storage {
                folder: folder.path().into(),
                applied: 0,
                me: seats.me(),
                epoch: Endless(Epoch::zero()),
                opening: Opening::genesis(&GroupKey([0; 96])),
                scheme: keys::dealt(1)[0].scheme().unwrap(),
                oracle: mesh.oracle.clone(),
                proposed: mesh.open(Channel::Blocks),
                missing: mesh.open(Channel::MissingBlocks),
                pieces: Pieces::new(Pool::new(1, 0).into(), seats.clone(), mesh.open(Channel::Pieces).0),
                settler: Settler { pool: Pool::new(1, 0).into(), settled: Default::default() },
                section: CACHE_SECTION,
            };
            let mut tasks = vec![mesh.start()];
            let ((marshal, _), digest) = (storage.start(&context, &mut tasks).await.unwrap(), link.digest());
            assert!(marshal.verified(term::round_of(1), Digested::precomputed(link, digest)).await);
            let file = folder.path().join("log/marshal-cache-cache-0-verified-value/0000000000000000");
            std::fs::OpenOptions::new().write(true).open(file).unwrap().write_at(b"?", 100_000).unwrap();
            marshal.get_block(&digest).await;
            Handle::select(tasks).await
        });
        assert!(outcome.is_err());
    }
}
