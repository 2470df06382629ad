//! Blocks as the engine holds them, and the rules by which members propose them and vote for them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, Read, ReadExt, Write};
use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_consensus::marshal::standard::Standard;
use commonware_consensus::simplex::types;
use commonware_consensus::types::Height;
use commonware_consensus::{Application, BoundedBlock, Heightable, marshal};
use commonware_cryptography::{Digested, Digestible, blake3};
use futures::{FutureExt, StreamExt};
use ledgerline_committee::Signature;
use ledgerline_sharing::Digest;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::block::Room;
use crate::clocks::{Clocks, own_ms};
use crate::config::{Peer, key_of};
use crate::outline::name;
use crate::pool::{self, Pool};
use crate::referee::{UNSIGNED, Work};
use crate::runtime::Context;
use crate::scheme::Scheme;
use crate::{Block, Conduct, Header, MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ENTRY_BYTES, Opening, Stage, term};

/// How far ahead of a voter's clock a block's time may be when it votes, and how far behind.
const MAX_EARLY_MS: u64 = 1_000;
const MAX_LATE_MS: u64 = 10_000;
/// A view's least length. A block may be later by as much as [timeouts](crate::timeouts) have added to that.
const VIEW_MS: u64 = 3_000;
/// A block that is further ahead than this was made by clocks that have been put back since, and the next goes back with them.
const PUT_BACK_MS: u64 = 30_000;
/// How many blocks that are not final yet a proposer searches, so as not to repeat their entries.
const MAX_UNSETTLED: u64 = 8;
/// How soon a proposer looks again for entries that wait for their queue's allowance.
const RETRY: Duration = Duration::from_millis(200);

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
        if entries.iter().all(|entry| room.take(entry, 1)) {
            Ok(Self(entries))
        } else {
            Err(Error::Invalid("Entries", "more than a block holds"))
        }
    }
}

/// A block that is whole and within the limits. The header's commitment is never sent, but computed on arrival.
#[derive(Clone, Debug)]
pub struct Link {
    block: Block,
    /// The height of the term's opening, from which the engine counts.
    base: u64,
    /// The leader's signature on the entries. It serves only as evidence, so a copy that lacks it is as good a block.
    warrant: Signature,
}

impl Link {
    /// The bytes of the prefix and the warrant.
    pub const BEFORE_ENTRIES: usize = 57 + 64;

    /// The block that `header` becomes once it commits to `entries`.
    fn new(base: u64, header: Header, entries: Vec<Bytes>) -> Self {
        Self {
            block: Block { header: Header { entries: Header::commit(&entries), ..header }, entries },
            base,
            warrant: UNSIGNED,
        }
    }

    /// What the term starts from, which every member knows and none delivers.
    pub fn genesis(opening: &Opening) -> Digested<Self> {
        Self::new(opening.height, opening.stand_in(), Vec::new()).digested()
    }

    fn digested(self) -> Digested<Self> {
        let digest = self.digest();
        Digested::precomputed(self, digest)
    }

    pub fn block(&self) -> &Block {
        &self.block
    }

    pub fn names(&self) -> Vec<Digest> {
        self.block.entries.iter().map(|entry| name(entry)).collect()
    }

    fn prefix(&self) -> (u64, u64, [u8; 32], u64, u8) {
        let Header { height, round, parent, time_ms, stage, .. } = self.block.header;
        (height, round, parent.0, time_ms, stage as u8)
    }
}

impl Write for Link {
    fn write(&self, buf: &mut impl BufMut) {
        self.prefix().write(buf);
        self.warrant.0.write(buf);
        self.block.entries.write(buf);
    }
}

impl EncodeSize for Link {
    fn encode_size(&self) -> usize {
        self.prefix().encode_size() + self.warrant.0.len() + self.block.entries.encode_size()
    }
}

impl Read for Link {
    type Cfg = u64;

    fn read_cfg(buf: &mut impl Buf, &base: &u64) -> Result<Self, Error> {
        let (height, round, parent, time_ms, stage) = Read::read_cfg(buf, &Default::default())?;
        let stage = borsh::from_slice(&[stage]).map_err(|_| Error::InvalidEnum(stage))?;
        if height < base {
            return Err(Error::Invalid("Link", "from before the term"));
        }
        let header = Header { height, round, parent: Digest(parent), time_ms, stage, entries: Digest::default() };
        let warrant = Signature(ReadExt::read(buf)?);
        Ok(Self { warrant, ..Self::new(base, header, Entries::read(buf)?.0) })
    }
}

impl BoundedBlock for Link {
    fn max_encode_size(_: &u64) -> usize {
        // The count and each length are varints of at most three bytes.
        Self::BEFORE_ENTRIES + 3 * (1 + MAX_BLOCK_ENTRIES) + MAX_BLOCK_BYTES
    }
}

impl Digestible for Link {
    type Digest = blake3::Digest;

    fn digest(&self) -> blake3::Digest {
        blake3::Digest(self.block.header.digest().0)
    }
}

impl Heightable for Link {
    fn height(&self) -> Height {
        Height::new(self.block.header.height - self.base)
    }
}

impl commonware_consensus::Block for Link {
    fn parent(&self) -> blake3::Digest {
        blake3::Digest(self.block.header.parent.0)
    }
}

/// What this member proposes, and what it votes for. The engine itself checks heights and parents.
#[derive(Clone)]
pub struct Rules {
    pub pool: Arc<Pool>,
    /// The height up to which the pool has been rid of final entries.
    pub settled: watch::Receiver<u64>,
    /// The height up to which the node has been handed the blocks, and how many more may wait for it.
    pub sent: watch::Receiver<u64>,
    pub backlog: u64,
    /// Whether the next term is ready to sit.
    pub closing: watch::Receiver<bool>,
    pub conduct: Arc<dyn Conduct>,
    pub clocks: Arc<Clocks>,
    pub heartbeat: Duration,
    pub spacing: Duration,
}

impl Application<Context> for Rules {
    type SigningScheme = Scheme;
    type Context = types::Context<blake3::Digest, Peer>;
    type Block = Link;
    type Input = ();

    /// Proposes as soon as there is an entry or the term may end, and an empty block when the heartbeat is due and any rest is over.
    async fn propose(&mut self, (_, turn): Turn, mut ancestry: impl Ancestry<Link>, (): ()) -> Option<Digested<Link>> {
        let (parent, base) = ancestry.peek().map(|link| (link.inner().block.header, link.inner().base))?;
        let unsettled = parent.height.saturating_sub(*self.settled.borrow()).min(MAX_UNSETTLED);
        let mut proposed = HashSet::new();
        for _ in 0..unsettled {
            proposed.extend(ancestry.next().await?.inner().names());
        }
        let (round, failures) =
            (term::number_of(turn.round), turn.round.view().get().saturating_sub(turn.parent.0.get() + 1));
        let turn = pool::Turn { round, failures, proposed };
        let age = Duration::from_millis(self.clocks.now_ms().saturating_sub(parent.time_ms));
        let heartbeat = sleep(self.heartbeat.saturating_sub(age));
        let (stage, entries) = match parent.stage {
            Stage::Within => tokio::select! {
                biased;
                true = self.closed() => (Stage::Last, self.pool.fill(&turn)),
                entries = self.some_entries(&turn, age) => (Stage::Within, entries),
                () = heartbeat.then(|()| self.pool.rest.over()) => (Stage::Within, Vec::new()),
            },
            Stage::Last | Stage::Void => {
                heartbeat.await;
                (Stage::Void, Vec::new())
            }
        };
        let earliest = if is_put_back(parent.time_ms, self.clocks.now_ms()) { 0 } else { parent.time_ms + 1 };
        let time_ms = own_ms().max(earliest);
        let header = Header { height: parent.height + 1, round, parent: parent.digest(), time_ms, stage, ..parent };
        self.pool.rest.proposed(header.height);
        let mut block = Block { header, entries };
        if !self.conduct.proposing(&mut block) || !self.pool.referee.is_ready_for(&block.entries) {
            return std::future::pending().await;
        }
        let warrant = self.pool.referee.warrant(Work::Block(&block.entries));
        Some(Link { warrant, ..Link::new(base, block.header, block.entries) }.digested())
    }

    /// The engine drops the waits in here when the view times out.
    async fn verify(&mut self, (_, turn): Turn, mut ancestry: impl Ancestry<Link>) -> bool {
        let (Some(block), Some(parent)) = (ancestry.next().await, ancestry.next().await) else { return false };
        let (Block { header, entries }, parent) = (block.inner().block(), parent.inner().block.header);
        self.pool.rest.proposed(header.height);
        let fits = header.round == term::number_of(turn.round) && may_follow(parent.stage, header.stage, entries.len());
        let fits = fits && self.pool.has_room_for(entries) && self.pool.charge(header.round, entries);
        let fits = fits && self.is_clean(&turn.leader, block.inner());
        self.clocks.hear(turn.leader, header.time_ms, parent.time_ms);
        let wait = timely(header.time_ms, parent.time_ms, self.clocks.now_ms(), self.pool.rest.slowness());
        let Some(wait) = wait.filter(|_| fits) else { return false };
        if !wait.is_zero() {
            sleep(wait).await;
        }
        // Only final blocks count, or a long run of others would keep the block that finalizes them from being made.
        let settled = *self.settled.borrow();
        let has_room = |sent: &u64| entries.is_empty() || settled.saturating_sub(*sent) <= self.backlog;
        if self.sent.wait_for(has_room).await.is_err() {
            return false;
        }
        (header.stage != Stage::Last || self.closed().await) && self.pool.referee.is_ready_for(entries)
    }
}

impl Rules {
    /// Whether a block has no rubbish. If it has, the referee is told.
    fn is_clean(&self, leader: &Peer, Link { block: Block { entries, .. }, warrant, .. }: &Link) -> bool {
        let Some(rubbish) = entries.iter().find(|entry| self.pool.is_rubbish(entry)) else { return true };
        self.pool.referee.report(key_of(leader), Work::Block(entries), *warrant, rubbish);
        false
    }

    /// Waits until the term may end. False means that the member is stopping.
    async fn closed(&self) -> bool {
        self.closing.clone().wait_for(|closing| *closing).await.is_ok()
    }

    async fn some_entries(&self, turn: &pool::Turn, age: Duration) -> Vec<Bytes> {
        if age < self.spacing {
            sleep(self.spacing - age).await;
        }
        loop {
            let grown = self.pool.grown.notified();
            match self.pool.fill(turn) {
                entries if entries.is_empty() => _ = timeout(RETRY, grown).await,
                entries => return entries,
            }
        }
    }
}

/// This is what keeps two terms from ever both making a block of the log at one height.
fn may_follow(parent: Stage, stage: Stage, entries: usize) -> bool {
    match parent {
        Stage::Within => stage != Stage::Void,
        Stage::Last | Stage::Void => stage == Stage::Void && entries == 0,
    }
}

fn is_put_back(parent_time: u64, now: u64) -> bool {
    parent_time > now.saturating_add(PUT_BACK_MS)
}

/// How long a voter whose clock says `now` must wait to vote for a block's `time`, if it ever may.
fn timely(time: u64, parent_time: u64, now: u64, slowness: u32) -> Option<Duration> {
    let max_late = MAX_LATE_MS + VIEW_MS * u64::from(slowness - 1);
    let fresh = (time > parent_time || is_put_back(parent_time, now)) && now.saturating_sub(time) <= max_late;
    // After clocks that were a little ahead, the log goes on by a millisecond a block until the time has come.
    let early = if time.saturating_sub(parent_time) == 1 { 0 } else { time.saturating_sub(now + MAX_EARLY_MS) };
    fresh.then(|| Duration::from_millis(early))
}

#[cfg(test)]
mod tests {
    use commonware_codec::{Decode, Encode};
    use commonware_runtime::Supervisor;

    use super::*;

    #[test]
    fn a_block_is_refused_unless_its_time_is_after_its_parents_and_near_the_voters() {
        const NOW: u64 = 1_000_000;
        assert_eq!(timely(NOW, NOW - 1, NOW, 1), Some(Duration::ZERO));
        assert_eq!(timely(NOW, NOW, NOW, 1), None);
        assert_eq!(timely(NOW - MAX_LATE_MS - 1, 0, NOW, 1), None);
        assert_eq!(timely(NOW + MAX_EARLY_MS + 60_000, 0, NOW, 1), Some(Duration::from_secs(60)));
        assert!(timely(u64::MAX, 0, NOW, 1).unwrap() > Duration::from_secs(1 << 40));
    }

    #[test]
    fn a_block_may_be_as_much_older_as_views_have_become_longer() {
        let is_taken = |age: u64| timely(1_000_000 - age, 0, 1_000_000, 8).is_some();
        assert_eq!([31_000, 31_001].map(is_taken), [true, false]);
    }

    #[test]
    fn the_log_goes_on_at_once_after_a_block_from_the_future_but_no_further_into_it() {
        let (now, tomorrow) = (1_000_000, 87_400_000);
        assert_eq!(timely(tomorrow + 1, tomorrow, now, 1), Some(Duration::ZERO));
        assert!(timely(tomorrow + 2, tomorrow, now, 1).unwrap() > Duration::from_secs(86_000));
    }

    #[test]
    fn the_date_goes_back_only_from_far_ahead_and_only_to_the_voters_own() {
        let (now, tomorrow) = (1_000_000, 87_400_000);
        assert_eq!(timely(now, tomorrow, now, 1), Some(Duration::ZERO));
        assert_eq!(timely(now, now + PUT_BACK_MS, now, 1), None);
        assert_eq!(timely(now - MAX_LATE_MS - 1, tomorrow, now, 1), None);
        assert!(timely(tomorrow - 1, tomorrow, now, 1).unwrap() > Duration::from_secs(86_000));
    }

    /// For how many of one leader's blocks in a row, from block 100 on, a member votes at once. Its node has been sent block 1.
    fn votes_for(blocks: u64, entries: &[Bytes], settled: u64) -> usize {
        let ((_settler, settled), (_feed, sent)) = (watch::channel(settled), watch::channel(1));
        let mut rules = Rules {
            pool: Pool::new(1, 0).into(),
            settled,
            sent,
            backlog: 24,
            closing: watch::channel(false).1,
            conduct: Arc::new(crate::Faithful),
            clocks: Clocks::new(4).into(),
            heartbeat: Duration::ZERO,
            spacing: Duration::ZERO,
        };
        let leader = crate::keys::dealt(1)[0].outcome.players()[0].clone();
        let vote = async |context: Context| {
            let is_voted_for = |&height: &u64| {
                let parent =
                    Opening { height: height - 1, time_ms: own_ms() - 1, digest: Digest::default() }.stand_in();
                let time_ms = parent.time_ms + 1;
                let header = Header { height, round: height, parent: parent.digest(), time_ms, ..parent };
                let blocks = [Link::new(0, header, entries.into()), Link::new(0, parent, Vec::new())];
                let (round, parent) = (term::round_of(height), (term::round_of(height - 1).view(), blocks[1].digest()));
                let turn = (context.child("turn"), types::Context { round, leader: leader.clone(), parent });
                rules.verify(turn, marshal::ancestry::from_iter(blocks.map(Link::digested))).now_or_never()
                    == Some(true)
            };
            (100..100 + blocks).filter(is_voted_for).count()
        };
        crate::runtime::run(tempfile::tempdir().unwrap().path(), vote).unwrap()
    }

    /// Only a later block can make those final, and every honest leader would propose entries.
    #[test]
    fn blocks_that_are_not_final_yet_are_no_backlog() {
        assert_eq!([1, 25, 26].map(|settled| votes_for(1, &["entry".into()], settled)), [1, 1, 0]);
    }

    /// The members' own nodes keep up, and those without a seat may not.
    #[test]
    fn one_leader_cannot_have_every_node_check_signatures_as_fast_as_the_members_can() {
        let signatures = votes_for(50, &vec!["entry".into(); MAX_BLOCK_ENTRIES], 1) * MAX_BLOCK_ENTRIES;
        assert!((1..100_000).contains(&signatures), "{signatures} signatures to check at once");
    }

    #[test]
    fn nor_can_it_have_them_fetch_bytes_as_fast() {
        let blocks = votes_for(50, &vec![vec![0; MAX_ENTRY_BYTES].into(); 2], 1);
        assert!((1..25).contains(&blocks), "{blocks} full blocks to fetch at once");
    }

    #[test]
    fn only_void_and_empty_blocks_follow_the_last() {
        use Stage::*;
        let follows = |parent, entries| [Within, Last, Void].map(|stage| may_follow(parent, stage, entries));
        assert_eq!(follows(Within, 1), [true, true, false]);
        assert_eq!(follows(Within, 0), [true, true, false]);
        for parent in [Last, Void] {
            assert_eq!((follows(parent, 0), follows(parent, 1)), ([false, false, true], [false; 3]));
        }
    }

    #[test]
    fn a_block_over_any_limit_does_not_decode() {
        let decodes = |lengths: &[usize]| {
            let entries = lengths.iter().map(|&length| vec![0; length].into()).collect();
            let bytes =
                Link::new(0, Opening { height: 1, time_ms: 1, digest: Digest::default() }.stand_in(), entries).encode();
            Link::decode_cfg(bytes.clone(), &0).inspect(|_| assert!(bytes.len() <= Link::max_encode_size(&0))).is_ok()
        };
        assert!(decodes(&[MAX_ENTRY_BYTES, MAX_ENTRY_BYTES]));
        assert!(decodes(&[MAX_BLOCK_BYTES / MAX_BLOCK_ENTRIES; MAX_BLOCK_ENTRIES]));
        assert!(!decodes(&[MAX_ENTRY_BYTES + 1]));
        assert!(!decodes(&[MAX_ENTRY_BYTES, MAX_ENTRY_BYTES, 1]));
        assert!(!decodes(&[0; MAX_BLOCK_ENTRIES + 1]));
    }
}
