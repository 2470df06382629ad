//! The uploads that a member has taken and no batch has yet.
//!
//! An upload leaves when its sequence number is spent, when it is refused, or long after it was last offered to a
//! conductor. Nothing that a driver sends can take a whole one out sooner, or a driver could spoil an attempt by withdrawing.
//!
//! A driver's devices may race, and reach each member in another order. So that a quorum still holds the same upload, all
//! members make way for the one whose manifest has the least digest.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::saving::{Fate, Manifest, Papers, Refusal};
use ledgerline_committee::{PublicKey, Upload};
use ledgerline_sharing::{Digest, Shares};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::quota::Quota;

/// How long an upload is offered to conductors, or waits for its next piece.
const LIFE: Duration = Duration::from_secs(60);
/// How much longer it is kept, for the plans that are on their way.
const AFTERLIFE: Duration = Duration::from_secs(10);
/// A driver may add an upload while it has fewer than this many, for the sake of devices that race or retry.
const DRIVERS_UPLOADS: usize = 4;
/// Or this many, if it comes before them all. Of k uploads in a random order, only about ln k do when they arrive.
const DRIVERS_UPLOADS_AT_MOST: usize = 8;
/// In either case it must have fewer elements than this.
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
    Arriving { papers: Box<Papers>, pieces: Vec<Shares> },
    Whole(Arc<Pooled>),
}

struct Entry {
    /// The digest of its manifest.
    manifest: Digest,
    stage: Stage,
    /// A permit for each of its elements.
    room: OwnedSemaphorePermit,
    /// When it stops being offered, or waiting for its next piece.
    until: Instant,
}

pub(super) struct Pool {
    drivers: HashMap<PublicKey, Vec<Entry>>,
    refused: VecDeque<(Digest, Refusal)>,
    pooled: Quota,
    invalid: Quota,
    /// When a long upload last had to wait for room.
    crowded: Option<Instant>,
}

impl Default for Pool {
    fn default() -> Self {
        let (pooled, invalid) = (Quota::pooled(), Quota::invalid());
        Self { drivers: HashMap::new(), refused: VecDeque::new(), pooled, invalid, crowded: None }
    }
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

    fn is_expired(&self, now: Instant) -> bool {
        now >= self.until + self.whole().map_or(Duration::ZERO, |_| AFTERLIFE)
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

    fn refusal(&self, manifest: &Manifest, now: Instant) -> Option<Refusal> {
        let digest = manifest.digest();
        let own = self.refused.iter().find(|refused| refused.0 == digest).map(|refused| refused.1);
        own.or_else(|| self.invalid.is_exhausted(&manifest.driver, now).then_some(Refusal::TooManyInvalid))
    }

    pub fn fate(&self, manifest: &Manifest, now: Instant) -> Fate {
        match self.entry(manifest).and_then(Entry::whole) {
            Some(_) => Fate::Held,
            None => self.refusal(manifest, now).map_or(Fate::Unknown, Fate::Refused),
        }
    }

    /// Whether a new upload is within its driver's share of the pool. If it comes before all of its rivals and is not,
    /// they are retired, so that it soon will be.
    pub fn make_way(&mut self, manifest: &Manifest, now: Instant) -> bool {
        let (driver, digest) = (&manifest.driver, manifest.digest());
        if self.pooled.is_exhausted(driver, now) || self.invalid.is_exhausted(driver, now) {
            return false;
        }
        let is_first = self.entries(driver).all(|entry| digest < entry.manifest);
        let most = if is_first { DRIVERS_UPLOADS_AT_MOST } else { DRIVERS_UPLOADS };
        let fits = |pool: &Self| {
            let elements: usize = pool.entries(driver).map(|entry| entry.room.num_permits()).sum();
            pool.entries(driver).count() < most && elements < DRIVERS_ELEMENTS
        };
        if is_first && !fits(self) {
            self.retire(driver, now);
        }
        fits(self)
    }

    /// Notes that a long upload has to wait for room.
    pub fn note_crowding(&mut self, now: Instant) {
        self.crowded = Some(now);
    }

    /// Offers none of a driver's uploads any longer, and drops those that are still arriving.
    fn retire(&mut self, driver: &PublicKey, now: Instant) {
        let entries = self.drivers.get_mut(driver).into_iter().flatten();
        entries.for_each(|entry| entry.until = entry.until.min(now));
        self.retain(|entry| !entry.is_expired(now));
    }

    /// Takes a piece if it is its upload's next. The first comes with the room for all. Returns whether it is now here.
    pub fn add(&mut self, piece: Piece, room: Option<OwnedSemaphorePermit>, now: Instant) -> bool {
        let Piece { index, papers, dealing, shares } = piece;
        let (driver, manifest) = (papers.manifest.driver, papers.manifest.digest());
        if let Some(room) =
            room.filter(|_| self.entry(&papers.manifest).is_none() && self.make_way(&papers.manifest, now))
        {
            self.pooled.charge(driver, room.num_permits(), now);
            let stage = Stage::Arriving { papers: papers.into(), pieces: Vec::new() };
            self.drivers.entry(driver).or_default().push(Entry { manifest, stage, room, until: now + LIFE });
        }
        let is_in_the_way = index > 0 && self.crowded.is_some_and(|crowded| now < crowded + LIFE);
        let mut entries = self.drivers.get_mut(&driver).into_iter().flatten();
        let Some(entry) = entries.find(|entry| entry.manifest == manifest) else { return false };
        if let Stage::Arriving { papers, pieces } = &mut entry.stage
            && papers.dealings.len() == index
            && !(is_in_the_way && self.pooled.is_exhausted(&driver, now))
        {
            // A piece prolongs the hold on all the room, so one a minute would keep every other long upload out. But an
            // honest driver's link may be as slow, so that is charged only while somebody waits.
            if is_in_the_way {
                let prolonged = (now + LIFE).saturating_duration_since(entry.until).div_duration_f64(LIFE);
                self.pooled.charge(driver, (entry.room.num_permits() as f64 * prolonged) as usize, now);
            }
            papers.dealings.push(dealing);
            pieces.push(shares);
            entry.until = now + LIFE;
            if pieces.iter().map(|piece| piece.len()).sum::<usize>() == entry.room.num_permits() {
                let shares = if index == 0 { pieces.remove(0) } else { Shares::concat(pieces.drain(..)) };
                let name = papers.digest();
                entry.stage =
                    Stage::Whole(Arc::new(Pooled { name, papers: Papers::clone(papers), shares, since: now }));
            }
        }
        index < entry.papers().dealings.len()
    }

    /// Every whole upload.
    pub fn whole(&self) -> impl Iterator<Item = &Arc<Pooled>> {
        self.drivers.values().flatten().filter_map(Entry::whole)
    }

    /// The uploads that conductors may choose from.
    pub fn on_offer(&self, now: Instant) -> impl Iterator<Item = &Arc<Pooled>> {
        self.drivers.values().flatten().filter(move |entry| now < entry.until).filter_map(Entry::whole)
    }

    /// Drops an upload, and remembers why for a while.
    pub fn refuse(&mut self, pooled: &Pooled, refusal: Refusal, now: Instant) {
        let driver = pooled.papers.manifest.driver;
        // Rival attempts may each find the same upload invalid.
        if refusal == Refusal::Invalid && self.entry(&pooled.papers.manifest).is_some() {
            self.invalid.charge(driver, pooled.shares.len(), now);
            if self.invalid.is_exhausted(&driver, now) {
                self.retire(&driver, now);
            }
        }
        self.refused.truncate(REFUSALS_KEPT - 1);
        self.refused.push_front((pooled.papers.manifest.digest(), refusal));
        self.retain(|entry| entry.whole().is_none_or(|whole| whole.name != pooled.name));
    }

    /// Drops the uploads that have expired, or whose sequence numbers are spent.
    pub fn prune(&mut self, now: Instant, is_spent: impl Fn(&Manifest) -> bool) {
        self.retain(|entry| !entry.is_expired(now) && !is_spent(&entry.papers().manifest));
        self.pooled.prune(now);
        self.invalid.prune(now);
    }

    fn retain(&mut self, keep: impl Fn(&Entry) -> bool) {
        self.drivers.retain(|_, entries| {
            entries.retain(&keep);
            !entries.is_empty()
        });
    }

    fn entry(&self, manifest: &Manifest) -> Option<&Entry> {
        let digest = manifest.digest();
        self.entries(&manifest.driver).find(|entry| entry.manifest == digest)
    }

    fn entries(&self, driver: &PublicKey) -> impl Iterator<Item = &Entry> {
        self.drivers.get(driver).into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::Signature;
    use ledgerline_sharing::dealing::Commitment;
    use ledgerline_sharing::{Field, Fp};
    use tokio::sync::Semaphore;

    use super::*;

    const DRIVER: PublicKey = PublicKey([1; 32]);

    /// Rivals for one sequence number, with the greatest digest first.
    fn rivals(count: u8) -> Vec<Manifest> {
        let tags = Digest::default();
        let manifest = |byte| Manifest {
            driver: DRIVER,
            sequence: 0,
            previous: tags,
            nonce: [byte; 16],
            cities: 1,
            runs: vec![4],
            tags,
        };
        let mut manifests = Vec::from_iter((0..count).map(manifest));
        manifests.sort_by_key(|manifest| std::cmp::Reverse(manifest.digest()));
        manifests
    }

    /// Offers the first element of an upload of so many.
    fn offer(pool: &mut Pool, manifest: &Manifest, elements: usize, now: Instant) -> bool {
        offer_piece(pool, manifest, 0, elements, now)
    }

    fn offer_piece(pool: &mut Pool, manifest: &Manifest, index: usize, elements: usize, now: Instant) -> bool {
        let commitment = Commitment { len: 1, hashes: Vec::new(), check: Vec::new() };
        let dealing = Upload { driver: DRIVER, manifest: Digest::default(), commitment, signature: Signature([0; 64]) };
        let papers = Papers { manifest: manifest.clone(), tags: Default::default(), dealings: Vec::new() };
        let room = Arc::new(Semaphore::new(elements)).try_acquire_many_owned(elements as u32).ok();
        pool.add(Piece { index, papers, dealing, shares: vec![Fp::ZERO].into() }, room, now)
    }

    #[test]
    fn the_first_of_any_number_of_rivals_gets_in_but_none_leaves_while_a_plan_may_name_it() {
        let (mut pool, now, rivals) = (Pool::default(), Instant::now(), rivals(100));
        assert_eq!(rivals.iter().filter(|rival| offer(&mut pool, rival, 1, now)).count(), DRIVERS_UPLOADS_AT_MOST);
        assert_eq!((pool.on_offer(now).count(), pool.whole().count()), (0, DRIVERS_UPLOADS_AT_MOST));
        let now = now + AFTERLIFE;
        assert!(offer(&mut pool, &rivals[99], 1, now));
        assert_eq!(rivals[..99].iter().filter(|rival| offer(&mut pool, rival, 1, now)).count(), DRIVERS_UPLOADS - 1);
    }

    #[test]
    fn a_long_upload_that_is_still_arriving_makes_way_at_once() {
        let (mut pool, now, rivals) = (Pool::default(), Instant::now(), rivals(2));
        assert_eq!([0, 1, 0].map(|at| offer(&mut pool, &rivals[at], DRIVERS_ELEMENTS, now)), [true, true, false]);
        assert_eq!([0, 1].map(|at| pool.pieces(&rivals[at])), [0, 1]);
    }

    #[test]
    fn a_driver_cannot_keep_reserving_room_for_uploads_that_it_never_ends() {
        let (mut pool, mut now, mut minutes_held) = (Pool::default(), Instant::now(), 0);
        for _ in 0..600 {
            minutes_held += usize::from(offer(&mut pool, &rivals(1)[0], 1 << 26, now));
            now += LIFE;
            pool.prune(now, |_| false);
        }
        assert!((60..=70).contains(&minutes_held), "{minutes_held}");
    }

    #[test]
    fn nor_can_it_keep_the_room_by_sending_a_piece_a_minute() {
        let (mut pool, mut now, mut minutes_held) = (Pool::default(), Instant::now(), 0);
        let manifest = &rivals(1)[0];
        for _ in 0..600 {
            let next = pool.pieces(manifest);
            pool.note_crowding(now);
            offer_piece(&mut pool, manifest, next, 1 << 26, now);
            now += LIFE - Duration::from_secs(1);
            pool.prune(now, |_| false);
            minutes_held += usize::from(!pool.is_empty());
        }
        assert!(minutes_held <= 70, "{minutes_held}");
    }

    #[test]
    fn a_slow_upload_that_keeps_nobody_waiting_may_take_hours() {
        let (mut pool, start, manifest) = (Pool::default(), Instant::now(), &rivals(1)[0]);
        assert!((0..128).all(|piece| offer_piece(&mut pool, manifest, piece, 1 << 26, start + LIFE * piece as u32)));
    }

    #[test]
    fn invalid_uploads_take_their_drivers_others_with_them_until_the_quota_recovers() {
        let (mut pool, now, rivals) = (Pool::default(), Instant::now(), rivals(5));
        assert!(rivals[..4].iter().all(|rival| offer(&mut pool, rival, 1, now)));
        for invalid in Vec::from_iter(pool.whole().take(3).cloned()) {
            assert!(pool.on_offer(now).count() > 0);
            (0..2).for_each(|_| pool.refuse(&invalid, Refusal::Invalid, now));
        }
        assert_eq!(
            (pool.on_offer(now).count(), pool.fate(&rivals[4], now)),
            (0, Fate::Refused(Refusal::TooManyInvalid))
        );
        let now = now + Duration::from_hours(1);
        assert!(offer(&mut pool, &rivals[4], 1, now));
    }
}
