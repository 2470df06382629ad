//! The uploads that a member has taken and no batch has yet.
//!
//! An upload leaves when its sequence number is spent, when it is refused, or long after it was last offered to a
//! conductor. Nothing that a driver sends can take one out, or a driver could spoil an attempt by withdrawing from it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::saving::{Fate, Manifest, Papers, Refusal};
use ledgerline_committee::{PublicKey, Upload};
use ledgerline_sharing::{Digest, Shares};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

/// How long an upload is offered to conductors, or waits for its next piece.
const LIFE: Duration = Duration::from_secs(60);
/// How much longer it is kept, for the plans that are on their way.
const AFTERLIFE: Duration = Duration::from_secs(10);
/// A driver may add an upload while it has fewer than this many, for the sake of devices that race or retry.
const DRIVERS_UPLOADS: usize = 4;
/// Likewise for elements.
const DRIVERS_ELEMENTS: usize = 1 << 24;
const REFUSALS_KEPT: usize = 4096;

/// One member's shares of a whole upload.
pub(super) struct Pooled {
    /// The digest of its papers.
    pub name: Digest,
    pub papers: Papers,
    pub shares: Shares,
    /// When its last piece came.
    pub since: Instant,
}

/// A piece that has passed its checks.
pub(super) struct Piece {
    pub index: usize,
    /// Without its dealings.
    pub papers: Papers,
    pub dealing: Upload,
    pub shares: Shares,
}

enum Stage {
    Arriving { papers: Box<Papers>, pieces: Vec<Shares>, since: Instant },
    Whole(Arc<Pooled>),
}

struct Entry {
    /// The digest of its manifest.
    manifest: Digest,
    stage: Stage,
    /// A permit for each of its elements.
    room: OwnedSemaphorePermit,
}

#[derive(Default)]
pub(super) struct Pool {
    drivers: HashMap<PublicKey, Vec<Entry>>,
    refused: VecDeque<(Digest, Refusal)>,
}

impl Entry {
    fn papers(&self) -> &Papers {
        match &self.stage {
            Stage::Arriving { papers, .. } => papers,
            Stage::Whole(pooled) => &pooled.papers,
        }
    }

    fn whole(&self) -> Option<&Arc<Pooled>> {
        match &self.stage {
            Stage::Arriving { .. } => None,
            Stage::Whole(pooled) => Some(pooled),
        }
    }

    fn is_expired(&self) -> bool {
        match &self.stage {
            Stage::Arriving { since, .. } => since.elapsed() > LIFE,
            Stage::Whole(pooled) => pooled.since.elapsed() > LIFE + AFTERLIFE,
        }
    }
}

impl Pool {
    pub fn is_empty(&self) -> bool {
        self.drivers.is_empty()
    }

    /// How many of an upload's pieces are here.
    pub fn pieces(&self, manifest: &Manifest) -> usize {
        self.entry(manifest).map_or(0, |entry| entry.papers().dealings.len())
    }

    pub fn refusal(&self, manifest: &Manifest) -> Option<Refusal> {
        let digest = manifest.digest();
        self.refused.iter().find(|refused| refused.0 == digest).map(|refused| refused.1)
    }

    pub fn fate(&self, manifest: &Manifest) -> Fate {
        match self.entry(manifest).and_then(Entry::whole) {
            Some(_) => Fate::Held,
            None => self.refusal(manifest).map_or(Fate::Unknown, Fate::Refused),
        }
    }

    /// Whether a driver is within its share of the pool.
    pub fn welcomes(&self, driver: &PublicKey) -> bool {
        let entries = self.drivers.get(driver).map_or(&[][..], Vec::as_slice);
        let elements: usize = entries.iter().map(|entry| entry.room.num_permits()).sum();
        entries.len() < DRIVERS_UPLOADS && elements < DRIVERS_ELEMENTS
    }

    /// Takes a piece if it is its upload's next. The first comes with the room for all. Returns whether it is now here.
    pub fn add(&mut self, piece: Piece, room: Option<OwnedSemaphorePermit>) -> bool {
        let Piece { index, papers, dealing, shares } = piece;
        let (driver, manifest) = (papers.manifest.driver, papers.manifest.digest());
        if let Some(room) = room.filter(|_| self.entry(&papers.manifest).is_none() && self.welcomes(&driver)) {
            let stage = Stage::Arriving { papers: papers.into(), pieces: Vec::new(), since: Instant::now() };
            self.drivers.entry(driver).or_default().push(Entry { manifest, stage, room });
        }
        let mut entries = self.drivers.get_mut(&driver).into_iter().flatten();
        let Some(entry) = entries.find(|entry| entry.manifest == manifest) else { return false };
        if let Stage::Arriving { papers, pieces, since } = &mut entry.stage
            && papers.dealings.len() == index
        {
            papers.dealings.push(dealing);
            pieces.push(shares);
            *since = Instant::now();
            if pieces.iter().map(|piece| piece.len()).sum::<usize>() == entry.room.num_permits() {
                let shares = if index == 0 { pieces.remove(0) } else { Shares::concat(pieces.drain(..)) };
                let name = papers.digest();
                entry.stage =
                    Stage::Whole(Arc::new(Pooled { name, papers: Papers::clone(papers), shares, since: *since }));
            }
        }
        index < entry.papers().dealings.len()
    }

    /// Every whole upload.
    pub fn whole(&self) -> impl Iterator<Item = &Arc<Pooled>> {
        self.drivers.values().flatten().filter_map(Entry::whole)
    }

    /// The uploads that conductors may choose from.
    pub fn on_offer(&self) -> impl Iterator<Item = &Arc<Pooled>> {
        self.whole().filter(|pooled| pooled.since.elapsed() < LIFE)
    }

    /// Drops an upload, and remembers why for a while.
    pub fn refuse(&mut self, pooled: &Pooled, refusal: Refusal) {
        self.refused.truncate(REFUSALS_KEPT - 1);
        self.refused.push_front((pooled.papers.manifest.digest(), refusal));
        self.retain(|entry| entry.whole().is_none_or(|whole| whole.name != pooled.name));
    }

    /// Drops the uploads that have expired, or whose sequence numbers are spent.
    pub fn prune(&mut self, is_spent: impl Fn(&Manifest) -> bool) {
        self.retain(|entry| !entry.is_expired() && !is_spent(&entry.papers().manifest));
    }

    fn retain(&mut self, keep: impl Fn(&Entry) -> bool) {
        self.drivers.retain(|_, entries| {
            entries.retain(&keep);
            !entries.is_empty()
        });
    }

    fn entry(&self, manifest: &Manifest) -> Option<&Entry> {
        let digest = manifest.digest();
        self.drivers.get(&manifest.driver)?.iter().find(|entry| entry.manifest == digest)
    }
}
