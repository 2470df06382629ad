//! Blocks as the engine holds them, and the rules by which members propose them and vote for them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, Read, ReadExt, Write};
use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_consensus::marshal::standard::Standard;
use commonware_consensus::simplex::types;
use commonware_consensus::types::Height;
use commonware_consensus::{Application, BoundedBlock, Heightable, marshal};
use commonware_cryptography::{Digested, Digestible, blake3};
use futures::{FutureExt, StreamExt};
use ledgerline_sharing::Digest;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::block::Room;
use crate::config::Peer;
use crate::keys::Scheme;
use crate::pool::{self, Pool};
use crate::runtime::Context;
use crate::{Block, GroupKey, Header, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES};

/// How far ahead of a voter's clock a block's time may be when it votes, and how far behind.
const MAX_EARLY_MS: u64 = 1_000;
const MAX_LATE_MS: u64 = 10_000;
/// How many blocks that are not final yet a proposer searches, so as not to repeat their entries.
const MAX_UNSETTLED: u64 = 8;

pub type Finalization = types::Finalization<Scheme, blake3::Digest>;
pub type Marshal = marshal::core::Mailbox<Scheme, Standard<Link>>;
type Turn = (Context, types::Context<blake3::Digest, Peer>);

/// At most a block's worth of entries, on the wire.
pub struct Entries(pub Vec<Bytes>);

impl Write for Entries {
    fn write(&self, buf: &mut impl BufMut) {
        self.0.write(buf);
    }
}

impl EncodeSize for Entries {
    fn encode_size(&self) -> usize {
        self.0.encode_size()
    }
}

impl Read for Entries {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, (): &()) -> Result<Self, Error> {
        let entries = Vec::<Bytes>::read_cfg(buf, &((..=MAX_BLOCK_ENTRIES).into(), (..=MAX_ENTRY_BYTES).into()))?;
        let mut room = Room::of_block();
        if entries.iter().all(|entry| room.take(entry)) {
            Ok(Self(entries))
        } else {
            Err(Error::Invalid("Entries", "more than a block holds"))
        }
    }
}

/// A block that is whole and within the limits. The header's commitment is never sent, but computed on arrival.
#[derive(Clone, Debug)]
pub struct Link(Block);

impl Link {
    fn new(height: u64, round: u64, parent: Digest, time_ms: u64, entries: Vec<Bytes>) -> Self {
        Self(Block { header: Header { height, round, parent, time_ms, entries: Header::commit(&entries) }, entries })
    }

    /// The block of height 0, which every member knows and none delivers.
    pub fn genesis(group: &GroupKey) -> Digested<Self> {
        Self::new(0, 0, Digest::of("council genesis", group), 0, Vec::new()).digested()
    }

    fn digested(self) -> Digested<Self> {
        let digest = self.digest();
        Digested::precomputed(self, digest)
    }

    pub fn block(&self) -> &Block {
        &self.0
    }

    pub fn names(&self) -> Vec<Digest> {
        self.0.entries.iter().map(|entry| pool::name(entry)).collect()
    }

    fn prefix(&self) -> (u64, u64, [u8; 32], u64) {
        let Header { height, round, parent, time_ms, .. } = self.0.header;
        (height, round, parent.0, time_ms)
    }
}

impl Write for Link {
    fn write(&self, buf: &mut impl BufMut) {
        self.prefix().write(buf);
        self.0.entries.write(buf);
    }
}

impl EncodeSize for Link {
    fn encode_size(&self) -> usize {
        self.prefix().encode_size() + self.0.entries.encode_size()
    }
}

impl Read for Link {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, (): &()) -> Result<Self, Error> {
        let (height, round, parent, time_ms) = Read::read_cfg(buf, &Default::default())?;
        Ok(Self::new(height, round, Digest(parent), time_ms, Entries::read(buf)?.0))
    }
}

impl BoundedBlock for Link {
    fn max_encode_size((): &()) -> usize {
        // The prefix, then varints of at most three bytes for the count and for each length.
        56 + 3 * (1 + MAX_BLOCK_ENTRIES) + MAX_BLOCK_BYTES
    }
}

impl Digestible for Link {
    type Digest = blake3::Digest;

    fn digest(&self) -> blake3::Digest {
        blake3::Digest(self.0.header.digest().0)
    }
}

impl Heightable for Link {
    fn height(&self) -> Height {
        Height::new(self.0.header.height)
    }
}

impl commonware_consensus::Block for Link {
    fn parent(&self) -> blake3::Digest {
        blake3::Digest(self.0.header.parent.0)
    }
}

/// What this member proposes, and what it votes for. The engine itself checks heights and parents.
#[derive(Clone)]
pub struct Rules {
    pub pool: Arc<Pool>,
    /// The height up to which the pool has been rid of final entries.
    pub settled: watch::Receiver<u64>,
    pub heartbeat: Duration,
    pub spacing: Duration,
}

impl Application<Context> for Rules {
    type SigningScheme = Scheme;
    type Context = types::Context<blake3::Digest, Peer>;
    type Block = Link;
    type Input = ();

    /// Proposes as soon as there is an entry, and an empty block when the heartbeat is due.
    async fn propose(&mut self, (_, turn): Turn, mut ancestry: impl Ancestry<Link>, (): ()) -> Option<Digested<Link>> {
        let parent = ancestry.peek()?.inner().0.header;
        let unsettled = parent.height.saturating_sub(*self.settled.borrow()).min(MAX_UNSETTLED);
        let mut proposed = HashSet::new();
        for _ in 0..unsettled {
            proposed.extend(ancestry.next().await?.inner().names());
        }
        let age = Duration::from_millis(now_ms().saturating_sub(parent.time_ms));
        let some_entries = async {
            if age < self.spacing {
                sleep(self.spacing - age).await;
            }
            loop {
                let grown = self.pool.grown.notified();
                match self.pool.fill(&proposed) {
                    entries if entries.is_empty() => grown.await,
                    entries => return entries,
                }
            }
        };
        let entries = timeout(self.heartbeat.saturating_sub(age), some_entries).await.unwrap_or_default();
        let time_ms = now_ms().max(parent.time_ms + 1);
        Some(Link::new(parent.height + 1, turn.round.view().get(), parent.digest(), time_ms, entries).digested())
    }

    async fn verify(&mut self, (_, turn): Turn, mut ancestry: impl Ancestry<Link>) -> bool {
        let (Some(block), Some(parent)) = (ancestry.next().await, ancestry.next().await) else { return false };
        let header = block.inner().0.header;
        if header.round != turn.round.view().get() {
            return false;
        }
        match timely(header.time_ms, parent.inner().0.header.time_ms, now_ms()) {
            Some(wait) if wait.is_zero() => true,
            // The engine drops this wait when the view times out.
            Some(wait) => sleep(wait).map(|()| true).await,
            None => false,
        }
    }
}

/// How long a voter whose clock says `now` must wait to vote for a block's `time`, if it ever may.
fn timely(time: u64, parent_time: u64, now: u64) -> Option<Duration> {
    let fresh = time > parent_time && now.saturating_sub(time) <= MAX_LATE_MS;
    fresh.then(|| Duration::from_millis(time.saturating_sub(now + MAX_EARLY_MS)))
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use commonware_codec::{DecodeExt, Encode};

    use super::*;

    #[test]
    fn a_block_is_refused_unless_its_time_is_after_its_parents_and_near_the_voters() {
        const NOW: u64 = 1_000_000;
        assert_eq!(timely(NOW, NOW - 1, NOW), Some(Duration::ZERO));
        assert_eq!(timely(NOW, NOW, NOW), None);
        assert_eq!(timely(NOW - MAX_LATE_MS - 1, 0, NOW), None);
        assert_eq!(timely(NOW + MAX_EARLY_MS + 60_000, 0, NOW), Some(Duration::from_secs(60)));
        assert!(timely(u64::MAX, 0, NOW).unwrap() > Duration::from_secs(1 << 40));
    }

    #[test]
    fn a_block_over_any_limit_does_not_decode() {
        let decodes = |lengths: &[usize]| {
            let entries = lengths.iter().map(|&length| vec![0; length].into()).collect();
            let bytes = Link::new(1, 1, Digest::default(), 1, entries).encode();
            Link::decode(bytes.clone()).inspect(|_| assert!(bytes.len() <= Link::max_encode_size(&()))).is_ok()
        };
        assert!(decodes(&[MAX_ENTRY_BYTES, MAX_ENTRY_BYTES]));
        assert!(decodes(&[MAX_BLOCK_BYTES / MAX_BLOCK_ENTRIES; MAX_BLOCK_ENTRIES]));
        assert!(!decodes(&[MAX_ENTRY_BYTES + 1]));
        assert!(!decodes(&[MAX_ENTRY_BYTES, MAX_ENTRY_BYTES, 1]));
        assert!(!decodes(&[0; MAX_BLOCK_ENTRIES + 1]));
    }
}
