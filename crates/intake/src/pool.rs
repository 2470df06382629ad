//! The uploads that a member has taken and no batch has yet.
//!
//! An upload leaves when its sequence number is spent, when it is refused, or long after it was last offered to a
//! coordinator. Nothing that a driver sends can take a whole one out sooner, or a driver could spoil an attempt by withdrawing.
//!
//! Pieces wait in memory as far as the node's budget allows, and beyond that on disk.
//! Room is taken a piece at a time, so nobody holds more than it has sent. When it runs short, the upload that came first
//! is served first, if need be with the room of later ones that are still arriving. Those keep their places in line, so every
//! upload is in the end the first. One that has been *idle* for a minute stays only until its room is wanted.
//!
//! A driver's devices may race, and reach each member in another order. So that a quorum still holds the same upload, all
//! members make way for the one whose manifest has the least digest.
//!
//! So may different drivers' uploads, and fill the members' rooms with ones that no quorum holds. Were all to give way in turn, the
//! members could swap them for ever. So the one with the least digest [stays](Entry::stay) until the others have had the time to get it.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledgerline_committee::{PublicKey, Upload};
use ledgerline_messages::saving::{Fate, Manifest, Papers, Refusal};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_tasks::spill::Stowed;
use tokio::time::Instant;

use super::choice::BATCH_ELEMENTS;
use super::quota::Quota;

/// The room, in elements, for uploads of one piece: eight batches.
const SMALL_ROOM: usize = 1 << 24;
/// The room for longer ones, which is apart so that they never keep short ones waiting.
pub const LARGE_ROOM: usize = 1 << 26;
/// How long an upload is offered to coordinators, or waits for its next piece, before it is idle.
pub const LIFE: Duration = Duration::from_secs(60);
/// How long after its last piece an idle one is kept. On a slow line, members get the same piece minutes apart.
const KEPT: Duration = Duration::from_hours(1);
/// How long a request for room holds: for the offer's wait, and until its driver has offered it again.
const CLAIM: Duration = Duration::from_secs(20);
/// How much longer a whole one is kept in any case, for the plans that are on their way.
const AFTERLIFE: Duration = Duration::from_secs(10);
/// A whole one may stay for so many others' turns at most, or a crowd of drivers could make its stay as long as they liked.
const MOST_TURNS: u32 = 3;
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
    pub(crate) name: Digest,
    pub(crate) papers: Papers,
    pieces: Vec<Stowed<Shares>>,
    pub(crate) elements: usize,
    /// When its last piece came.
    pub(crate) since: Instant,
    /// When it passed its [trial](super::trial), if it is large.
    passed: OnceLock<Instant>,
}

/// A piece that has passed its checks.
pub(super) struct Piece {
    pub(crate) index: usize,
    /// Without its dealings.
    pub(crate) papers: Papers,
    pub(crate) dealing: Upload,
    pub(crate) shares: Stowed<Shares>,
}

/// What an offer is to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    /// Its piece has room, or is here already.
    Come,
    Wait,
    /// It is not its upload's next, or its driver has had its share.
    Leave,
}

enum Stage {
    /// It has a place in line, and no piece.
    Waiting,
    Arriving {
        papers: Box<Papers>,
        pieces: Vec<Stowed<Shares>>,
    },
    Whole(Arc<Pooled>),
}

/// Whether a whole upload may yet [stay](Entry::stay).
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stay {
    /// Its driver has not asked after it, and may be gone.
    Unasked,
    Open,
    Spent,
}

struct Entry {
    /// The digest of its manifest.
    manifest: Digest,
    sequence: u64,
    /// Its place in line.
    number: u64,
    /// How many it has when it is whole, and how many are here.
    elements: usize,
    held: usize,
    /// Whether it has several pieces.
    is_long: bool,
    stage: Stage,
    claim: Option<Claim>,
    /// When its first piece came.
    began: Instant,
    stay: Stay,
    /// When it stops being offered, or waiting for its next piece.
    until: Instant,
    /// When it goes, though nobody wants its room.
    kept: Instant,
}

/// A request for the room of an upload's next piece.
#[derive(Clone, Copy)]
struct Claim {
    elements: usize,
    is_granted: bool,
    until: Instant,
}

pub(super) struct Pool {
    drivers: HashMap<PublicKey, Vec<Entry>>,
    arrivals: u64,
    refused: VecDeque<(Digest, Refusal)>,
    pooled: Quota,
    invalid: Quota,
}

impl Default for Pool {
    fn default() -> Self {
        let (pooled, invalid) = (Quota::pooled(), Quota::invalid());
        Self { drivers: HashMap::new(), arrivals: 0, refused: VecDeque::new(), pooled, invalid }
    }
}

impl Pooled {
    /// Whether it needs a batch to itself, and a [trial](super::trial) before that.
    pub(crate) fn is_large(&self) -> bool {
        self.elements > BATCH_ELEMENTS
    }

    /// Notes that all of it is valid.
    pub(crate) fn pass(&self, now: Instant) {
        _ = self.passed.set(now);
    }

    /// Since when a batch may take it, if one may.
    pub(crate) fn ready_since(&self) -> Option<Instant> {
        if self.is_large() { self.passed.get().copied() } else { Some(self.since) }
    }

    /// Some of its elements, unless the disk has lost them. It may block.
    pub(crate) fn read(&self, elements: Range<usize>) -> Option<Shares> {
        let each = self.papers.manifest.piece_elements();
        let (mut shares, mut at) = (Shares::zeros(elements.len()), elements.start);
        while at < elements.end {
            let (piece, len) = (self.pieces[at / each].fetch()?, (each - at % each).min(elements.end - at));
            shares[at - elements.start..][..len].copy_from_slice(&piece[at % each..][..len]);
            at += len;
        }
        Some(shares)
    }
}

impl Entry {
    fn pieces(&self) -> usize {
        match &self.stage {
            Stage::Waiting => 0,
            Stage::Arriving { pieces, .. } => pieces.len(),
            Stage::Whole(pooled) => pooled.papers.dealings.len(),
        }
    }

    fn whole(&self) -> Option<&Arc<Pooled>> {
        if let Stage::Whole(pooled) = &self.stage { Some(pooled) } else { None }
    }

    fn room(&self) -> usize {
        self.held + self.claim.filter(|claim| claim.is_granted).map_or(0, |claim| claim.elements)
    }

    fn waits(&self) -> bool {
        self.claim.is_some_and(|claim| !claim.is_granted)
    }

    fn idle_from(&self) -> Instant {
        self.until + self.whole().map_or(Duration::ZERO, |_| AFTERLIFE)
    }

    /// Gives an idle upload more time in place of its room, once, if it is whole and comes before all that are `waiting`. Each of those
    /// may have a turn at another member first. And its driver may have twice as many members to send it to as when it came here.
    fn stay(&mut self, waiting: &[Digest], now: Instant) -> bool {
        let may_stay = self.stay == Stay::Open && waiting.iter().all(|other| self.manifest < *other);
        let Some(whole_since) = self.whole().filter(|_| may_stay).map(|pooled| pooled.since) else { return false };
        let turn = LIFE + AFTERLIFE + CLAIM + 2 * (whole_since - self.began);
        (self.until, self.stay) = (now + turn * MOST_TURNS.min(waiting.len() as u32), Stay::Spent);
        self.kept = self.kept.max(self.idle_from());
        true
    }

    /// Has it go as soon as it is idle.
    fn give_notice(&mut self) {
        self.kept = self.kept.min(self.idle_from());
    }
}

impl Pool {
    pub(crate) fn is_empty(&self) -> bool {
        self.drivers.is_empty()
    }

    /// Whether it has any upload that is not idle.
    pub(crate) fn is_busy(&self, now: Instant) -> bool {
        self.drivers.values().flatten().any(|entry| now < entry.idle_from())
    }

    /// How many of an upload's pieces are here.
    pub(crate) fn pieces(&self, manifest: &Manifest) -> usize {
        self.entry(manifest).map_or(0, Entry::pieces)
    }

    fn refusal(&self, manifest: &Manifest, now: Instant) -> Option<Refusal> {
        let digest = manifest.digest();
        let own = self.refused.iter().find(|refused| refused.0 == digest).map(|refused| refused.1);
        own.or_else(|| self.invalid.is_exhausted(&manifest.driver, now).then_some(Refusal::TooManyInvalid))
    }

    pub(crate) fn fate(&self, manifest: &Manifest, now: Instant) -> Fate {
        match self.is_held(manifest, now) {
            true => Fate::Held,
            false => self.refusal(manifest, now).map_or(Fate::Unknown, Fate::Refused),
        }
    }

    /// Whether an upload is whole, and not idle.
    pub(crate) fn is_held(&self, manifest: &Manifest, now: Instant) -> bool {
        self.entry(manifest).is_some_and(|entry| now < entry.idle_from() && entry.whole().is_some())
    }

    /// Keeps an upload from going idle, because its trial has got further.
    pub(crate) fn prolong(&mut self, pooled: &Pooled, now: Instant) {
        if let Some(entry) = self.entry_mut(&pooled.papers.manifest).filter(|entry| now < entry.until) {
            entry.until = entry.until.max(now + LIFE);
            entry.kept = entry.kept.max(entry.idle_from());
        }
    }

    /// Offers a whole upload to coordinators again, because it is still asked after, unless others wait. Says whether it does.
    pub(crate) fn revive(&mut self, manifest: &Manifest, now: Instant) -> bool {
        if let Some(entry) = self.entry_mut(manifest).filter(|it| it.whole().is_some() && it.stay == Stay::Unasked) {
            entry.stay = Stay::Open;
        }
        let is_due = |it: &&Entry| it.whole().is_some() && it.until <= now && now + LIFE + AFTERLIFE <= it.kept;
        let Some(is_long) = self.entry(manifest).filter(is_due).map(|it| it.is_long) else { return false };
        let is_crowded = self.drivers.values().flatten().any(|entry| entry.is_long == is_long && entry.waits());
        self.entry_mut(manifest).filter(|_| !is_crowded).map(|entry| entry.until = now + LIFE).is_some()
    }

    /// Asks for the room of a piece that has passed its checks, in an upload of so many `elements`.
    pub(crate) fn claim(&mut self, manifest: &Manifest, index: usize, elements: usize, now: Instant) -> Admission {
        if index == 0 && self.pieces(manifest) == 0 && !self.line_up(manifest, elements, now) {
            return Admission::Leave;
        }
        if let Some(entry) = self.entry_mut(manifest).filter(|entry| entry.pieces() == index && entry.whole().is_none())
        {
            let is_granted = entry.claim.is_some_and(|claim| claim.is_granted);
            let elements = manifest.piece_elements().min(elements - entry.held);
            entry.claim = Some(Claim { elements, is_granted, until: now + CLAIM });
            entry.until = now + LIFE;
            entry.kept = entry.kept.max(entry.until);
            self.share_out(now);
        }
        self.admission(manifest, index)
    }

    pub(crate) fn admission(&self, manifest: &Manifest, index: usize) -> Admission {
        match self.entry(manifest) {
            Some(entry) if index < entry.pieces() => Admission::Come,
            Some(entry @ Entry { claim: Some(claim), .. }) if index == entry.pieces() => match claim.is_granted {
                true => Admission::Come,
                false => Admission::Wait,
            },
            _ => Admission::Leave,
        }
    }

    /// Gives an upload its place in line, if it has none and is within its driver's share.
    fn line_up(&mut self, manifest: &Manifest, elements: usize, now: Instant) -> bool {
        let (driver, digest) = (manifest.driver, manifest.digest());
        if self.pooled.is_exhausted(&driver, now) || self.invalid.is_exhausted(&driver, now) {
            return false;
        } else if self.entry(manifest).is_none() && self.make_way(&driver, digest, now) {
            self.arrivals += 1;
            self.drivers.entry(driver).or_default().push(Entry {
                manifest: digest,
                sequence: manifest.sequence,
                number: self.arrivals,
                elements,
                held: 0,
                is_long: elements > manifest.piece_elements(),
                stage: Stage::Waiting,
                claim: None,
                began: now,
                stay: Stay::Unasked,
                until: now + LIFE,
                kept: now + LIFE,
            });
        }
        self.entry(manifest).is_some()
    }

    /// Whether a new upload is within its driver's share of the pool. If it comes before all of its rivals and is not,
    /// they are retired, so that it soon will be.
    fn make_way(&mut self, driver: &PublicKey, digest: Digest, now: Instant) -> bool {
        if let Some(entries) = self.drivers.get_mut(driver) {
            entries.iter_mut().for_each(Entry::give_notice);
            entries.retain(|entry| now < entry.kept);
        }
        let is_first = self.entries(driver).all(|entry| digest < entry.manifest);
        let most = if is_first { DRIVERS_UPLOADS_AT_MOST } else { DRIVERS_UPLOADS };
        let fits = |pool: &Self| {
            let elements: usize = pool.entries(driver).map(|entry| entry.elements).sum();
            pool.entries(driver).count() < most && elements < DRIVERS_ELEMENTS
        };
        if is_first && !fits(self) {
            self.retire(driver, now);
        }
        fits(self)
    }

    /// Offers none of a driver's uploads any longer, and drops those that are still arriving.
    fn retire(&mut self, driver: &PublicKey, now: Instant) {
        for entry in self.drivers.get_mut(driver).into_iter().flatten() {
            (entry.until, entry.stay) = (entry.until.min(now), Stay::Spent);
            entry.give_notice();
        }
        self.retain(|entry| now < entry.kept);
    }

    /// Grants claims in the order of the line. Says whether any offer has news.
    fn share_out(&mut self, now: Instant) -> bool {
        let mut is_news = false;
        for (is_long, room) in [(false, SMALL_ROOM), (true, LARGE_ROOM)] {
            let mut line = Vec::from_iter(self.drivers.values_mut().flatten().filter(|it| it.is_long == is_long));
            line.sort_by_key(|entry| entry.number);
            line.iter_mut().for_each(|entry| _ = entry.claim.take_if(|claim| claim.until <= now));
            let mut free = room - line.iter().map(|entry| entry.room()).sum::<usize>();
            for at in 0..line.len() {
                let Some(claim) = line[at].claim.filter(|claim| !claim.is_granted) else { continue };
                while free < claim.elements
                    && let Some(loser) = loser(&line, at, now)
                {
                    let waiting = Vec::from_iter(line.iter().filter(|it| it.waits()).map(|it| it.manifest));
                    let loser = &mut *line[loser];
                    is_news = true;
                    if loser.stay(&waiting, now) {
                        continue;
                    }
                    free += loser.room();
                    loser.give_notice();
                    (loser.stage, loser.held, loser.claim) = (Stage::Waiting, 0, None);
                }
                let Some(left) = free.checked_sub(claim.elements) else { break };
                (free, line[at].claim, is_news) = (left, Some(Claim { is_granted: true, ..claim }), true);
            }
        }
        self.retain(|entry| now < entry.kept);
        is_news
    }

    /// Takes a piece whose claim has been granted. Returns whether it is now here.
    pub(crate) fn add(&mut self, Piece { index, papers, dealing, shares }: Piece, now: Instant) -> bool {
        let driver = papers.manifest.driver;
        let Some(entry) = self.entry_mut(&papers.manifest) else { return false };
        let is_next = entry.pieces() == index;
        let Some(claim) = entry.claim.take_if(|claim| is_next && claim.is_granted) else {
            return index < entry.pieces();
        };
        let (mut papers, mut pieces) = match std::mem::replace(&mut entry.stage, Stage::Waiting) {
            Stage::Arriving { papers, pieces } => (papers, pieces),
            _ => (papers.into(), Vec::new()),
        };
        if pieces.is_empty() {
            entry.began = now;
        }
        papers.dealings.push(dealing);
        pieces.push(shares);
        (entry.held, entry.until, entry.kept) = (entry.held + claim.elements, now + LIFE, now + KEPT);
        entry.stage = if entry.held < entry.elements {
            Stage::Arriving { papers, pieces }
        } else {
            Stage::Whole(Arc::new(Pooled {
                name: papers.digest(),
                papers: *papers,
                pieces,
                elements: entry.elements,
                since: now,
                passed: OnceLock::new(),
            }))
        };
        self.pooled.charge(driver, claim.elements, now);
        true
    }

    /// The bytes of all the shares that it holds, or has room set aside for.
    pub(crate) fn bytes(&self) -> usize {
        self.drivers.values().flatten().map(Entry::room).sum::<usize>() * size_of::<ledgerline_sharing::Fp>()
    }

    /// Every whole upload.
    pub(crate) fn whole(&self) -> impl Iterator<Item = &Arc<Pooled>> {
        self.drivers.values().flatten().filter_map(Entry::whole)
    }

    /// The uploads that coordinators may choose from.
    pub(crate) fn on_offer(&self, now: Instant) -> impl Iterator<Item = &Arc<Pooled>> {
        let live = self.drivers.values().flatten().filter(move |entry| now < entry.until);
        live.filter_map(Entry::whole).filter(|pooled| pooled.ready_since().is_some())
    }

    /// Drops an upload, and remembers why for a while.
    pub(crate) fn refuse(&mut self, pooled: &Pooled, refusal: Refusal, now: Instant) {
        let driver = pooled.papers.manifest.driver;
        // Rival attempts may each find the same upload invalid.
        if refusal == Refusal::Invalid && self.entry(&pooled.papers.manifest).is_some() {
            self.invalid.charge(driver, pooled.elements, now);
            if self.invalid.is_exhausted(&driver, now) {
                self.retire(&driver, now);
            }
        }
        self.refused.truncate(REFUSALS_KEPT - 1);
        self.refused.push_front((pooled.papers.manifest.digest(), refusal));
        self.forget(pooled);
    }

    /// Drops an upload, which may be offered again.
    pub(crate) fn forget(&mut self, pooled: &Pooled) {
        self.retain(|entry| entry.whole().is_none_or(|whole| whole.name != pooled.name));
    }

    /// Drops the uploads that have expired, or whose sequence numbers are spent. Says whether any offer has news.
    pub(crate) fn prune(&mut self, now: Instant, is_spent: impl Fn(&PublicKey, u64) -> bool) -> bool {
        let mut is_news = false;
        for (driver, entries) in &mut self.drivers {
            let gone = entries.extract_if(.., |entry| entry.kept <= now || is_spent(driver, entry.sequence));
            gone.for_each(|entry| is_news |= entry.waits());
        }
        self.pooled.prune(now);
        self.invalid.prune(now);
        self.share_out(now) || is_news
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

    fn entry_mut(&mut self, manifest: &Manifest) -> Option<&mut Entry> {
        let digest = manifest.digest();
        self.drivers.get_mut(&manifest.driver)?.iter_mut().find(|entry| entry.manifest == digest)
    }

    fn entries(&self, driver: &PublicKey) -> impl Iterator<Item = &Entry> {
        self.drivers.get(driver).into_iter().flatten()
    }
}

/// Whose room goes to the upload `at` some place in line: that which has been idle longest, or else the last behind it that
/// is still arriving.
fn loser(line: &[&mut Entry], at: usize, now: Instant) -> Option<usize> {
    let may_lose = |&(place, entry): &(usize, &&mut Entry)| {
        entry.room() > 0 && (entry.idle_from() <= now || (place > at && entry.whole().is_none()))
    };
    let rank = |&(place, entry): &(usize, &&mut Entry)| (entry.idle_from().min(now), Reverse(place));
    line.iter().enumerate().filter(may_lose).min_by_key(rank).map(|(place, _)| place)
}

#[cfg(test)]
mod tests;
