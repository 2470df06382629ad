//! What drivers ask of one seat.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::poll_immediate;
use ledgerline_committee::{PublicKey, Task, UploadError};
use ledgerline_ledger::{Extent, Position, State};
use ledgerline_messages::saving::{
    DRIVERS_ROWS, DRIVERS_UPLOADS, Fate, Filing, MAX_ROWS, Manifest, Offer, Papers, Recall, Recalled, Refusal,
    TAG_BYTES,
};
use ledgerline_seat::{Index, Seat};
use ledgerline_sharing::{Digest, Fp};
use ledgerline_tasks::spill::SpillStore;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout};

use super::accounts::Accounts;
use super::pool::{Admission, LARGE_ROOM, Piece, Pool, Pooled};
use super::staged::Signatures;
use super::trial::Claims;
use crate::blocking;

/// How long an offer waits for room, or for this member to see in the log what the driver has seen there.
pub const WAIT: Duration = Duration::from_secs(10);
/// How many parcels are opened at once.
const OPENERS: usize = 2;
/// How many recalls read the disk at once. Anybody may ask, and must not get a thread for it.
const READERS: usize = 8;
/// The disk space that uploads leave for the log.
const RESERVE: u64 = 8 << 20;
/// An answer to a recall ends after this many uploads, or with the one that passes this many bytes of tags.
const RECALL_UPLOADS: usize = 256;
const RECALL_BYTES: usize = 1 << 19;

pub(super) struct Desk {
    pub(crate) seat: Arc<Seat>,
    /// Its receivers wake when an upload or a piece comes.
    pub(crate) pool: watch::Sender<Pool>,
    pub(crate) signatures: watch::Sender<Signatures>,
    pub(crate) claims: watch::Sender<Claims>,
    pub(crate) accounts: Accounts,
    index: watch::Receiver<Index>,
    openers: Arc<Semaphore>,
    readers: Semaphore,
    spill_store: Arc<SpillStore>,
}

impl Desk {
    pub(crate) fn new(seat: Arc<Seat>, spill_store: Arc<SpillStore>) -> Self {
        Self {
            pool: watch::Sender::default(),
            signatures: watch::Sender::default(),
            claims: watch::Sender::default(),
            accounts: Accounts::new(seat.clone()),
            index: seat.index(),
            openers: Arc::new(Semaphore::new(OPENERS)),
            readers: Semaphore::new(READERS),
            spill_store,
            seat,
        }
    }

    pub(crate) async fn offer(self: Arc<Self>, offer: Offer) -> Fate {
        self.admit(offer).await.err().unwrap_or(Fate::Held)
    }

    pub(crate) fn inquire(&self, manifest: &Manifest) -> Fate {
        self.pool.send_if_modified(|pool| pool.revive(manifest, Instant::now()));
        // The pool first: an upload leaves it only after the index shows its batch.
        let fate = self.pool.borrow().fate(manifest, Instant::now());
        self.spent(manifest).unwrap_or(fate)
    }

    /// `None` if the driver has no upload in the window, and nobody has the directory to say how many are retired.
    pub(crate) async fn recall(&self, Recall { driver, from, .. }: Recall) -> Option<Recalled> {
        let Range { start: first, end: uploads } = self.accounts.look_up_sequences(&driver).await?;
        let wanted = (from.max(first)..uploads).take(RECALL_UPLOADS);
        let batches = Vec::from_iter(wanted.map_while(|it| self.index.borrow().upload(&driver, it).cloned()));
        let (mut filings, mut bytes) = (Vec::new(), 0);
        for saved in batches {
            if self.seat.lost().contains(saved.number) {
                filings.push(Filing { record: saved.number, position: saved.position, papers: None });
                continue;
            }
            let _turn = self.readers.acquire().await;
            let Some(batch) = self.seat.fetch_papers(&saved).await else { break };
            let Some(papers) = batch.iter().find(|papers| papers.manifest.driver == driver) else { break };
            filings.push(Filing { record: saved.number, position: saved.position, papers: Some(papers.clone()) });
            bytes += papers.tags.len();
            if bytes > RECALL_BYTES {
                break;
            }
        }
        Some(Recalled { uploads, first, filings })
    }

    pub(crate) fn places_of(&self, driver: &PublicKey) -> Vec<(u64, Position)> {
        let index = self.index.borrow();
        index.uploads_of(driver).iter().filter_map(|&number| Some((number, index.get(number)?.position))).collect()
    }

    /// A task of this seat's committee.
    pub(crate) fn task(&self, work: Digest) -> Arc<Task> {
        let (network, committee) = (self.seat.node.network().id_with_rules(), self.seat.committee.clone());
        Arc::new(Task { network, work, committee, senders: None })
    }

    pub(crate) fn refuse_invalid(&self, pooled: &Pooled) {
        tracing::warn!(driver = %pooled.papers.manifest.driver, "an upload failed the validity test");
        self.pool.send_modify(|pool| pool.refuse(pooled, Refusal::Invalid, Instant::now()));
    }

    /// Drops from the pool what no batch will take.
    pub(crate) fn prune(&self) {
        self.accounts.prune();
        // If the boundary has moved since its account was read, the driver offers it again.
        let is_spent =
            |driver: &PublicKey, sequence| self.accounts.sequences(driver).is_none_or(|it| it.end > sequence);
        self.pool.send_if_modified(|pool| pool.prune(Instant::now(), is_spent));
    }

    async fn admit(self: &Arc<Self>, offer: Offer) -> Result<(), Fate> {
        let piece = self.open_in_turn(offer.clone()).await?;
        let mut ready = pin!(self.get_ready_for(&offer));
        let piece = match poll_immediate(&mut ready).await {
            Some(ready) => ready.map(|()| piece)?,
            None => {
                // A parcel may be a seed that stands for megabytes, so it waits unopened.
                drop(piece);
                ready.await?;
                self.open_in_turn(offer.clone()).await?
            }
        };
        let mut held = false;
        self.pool.send_modify(|pool| held = pool.add(piece, Instant::now()));
        held.then_some(()).ok_or(Fate::Unknown)
    }

    async fn open_in_turn(self: &Arc<Self>, offer: Offer) -> Result<Piece, Fate> {
        let (desk, opener) = (self.clone(), self.openers.clone().acquire_owned().await);
        blocking(move || (desk.open(offer), opener).0).await
    }

    /// Waits until a piece can be taken.
    async fn get_ready_for(&self, Offer { manifest, piece, seen, .. }: &Offer) -> Result<(), Fate> {
        let rows = timeout(WAIT, self.catch_up_with(manifest)).await.ok().flatten().ok_or(Fate::Unknown)?;
        if let fate @ (Fate::Spent { .. } | Fate::Archived | Fate::Refused(_)) = self.inquire(manifest) {
            return Err(fate);
        } else if self.is_outdated(&manifest.driver, *seen)
            || !manifest.has_cities_of(&self.seat.node.replica().format(None))
        {
            // The driver or this member has yet to hear of a decree, or of a loss.
            return Err(Fate::Unknown);
        }
        let is_new = *piece == 0 && self.pool.borrow().pieces(manifest) == 0;
        if is_new && is_over_quota(rows, manifest) {
            return Err(Fate::Refused(Refusal::OverQuota));
        } else if is_new && !manifest.is_empty() && self.is_full(manifest) {
            return Err(Fate::Refused(Refusal::PartitionFull));
        }
        self.find_room(manifest, *piece as usize).await
    }

    /// The pool has none of these, since the desk is then a new one.
    fn is_outdated(&self, driver: &PublicKey, seen: Position) -> bool {
        seen < self.seat.node.replica().current().state.numbered_since(driver)
    }

    /// Waits until the log has all that an upload takes it to have: the driver's earlier uploads, and so many cities. Returns the
    /// driver's rows.
    async fn catch_up_with(&self, manifest: &Manifest) -> Option<u64> {
        let node = &self.seat.node;
        let cities = |state: &State| state.cities().count(node.network(), state.position());
        node.replica().until(|current| (cities(&current.state) >= manifest.cities as usize).then_some(())).await;
        self.accounts.await_sequence(&manifest.driver, manifest.sequence).await?;
        self.accounts.look_up_rows(&manifest.driver).await
    }

    /// Makes every check that needs only the offer, and opens its parcel.
    fn open(&self, offer: Offer) -> Result<Piece, Fate> {
        let Offer { enrolment, manifest, piece, tags, dealing, parcel, .. } = offer;
        let (seat, network) = (&self.seat, self.seat.node.network());
        if enrolment.driver != manifest.driver || enrolment.verify(network).is_err() {
            return Err(Refusal::NotEnrolled.into());
        } else if seat.node.replica().current().state.exclusions().is_revoked(&manifest.driver) {
            return Err(Refusal::Revoked.into());
        } else if manifest.rows() > MAX_ROWS || manifest.elements(&seat.format) > LARGE_ROOM {
            return Err(Refusal::TooLarge.into());
        } else if (dealing.driver, dealing.manifest) != (manifest.driver, manifest.of_piece(piece)) {
            return Err(Refusal::Forged.into());
        }
        let tags_fit = match piece {
            0 => tags.len() == manifest.rows() * TAG_BYTES && Manifest::hash_tags(&tags) == manifest.tags,
            _ => tags.is_empty(),
        };
        let elements = manifest.pieces(&seat.format).nth(piece as usize);
        let elements =
            elements.filter(|_| tags_fit && manifest.is_well_formed(&seat.format)).ok_or(Refusal::Misshapen)?;
        let secret = &seat.keys.as_ref().ok_or(Fate::Unknown)?.epoch;
        let shares = dealing.unpack(&network.id(), &seat.committee, elements.len(), seat.place, secret, &parcel);
        let shares = shares.map_err(|error| match error {
            UploadError::Forged => Refusal::Forged,
            UploadError::Misshapen => Refusal::Misshapen,
            UploadError::Parcel(_) => Refusal::BadParcel,
        })?;
        self.check_space(&manifest)?;
        let shares = self.spill_store.stow(shares);
        if self.spill_store.overflows() {
            return Err(Refusal::DiskFull.into());
        }
        Ok(Piece { index: piece as usize, papers: Papers { manifest, tags, dealings: Vec::new() }, dealing, shares })
    }

    /// Uploads that are in the pool already may still take the partition past its bound, by no more than the pool holds.
    fn is_full(&self, manifest: &Manifest) -> bool {
        let node = &self.seat.node;
        let bound = node.replica().current().state.roster().groups().partition_rows(node.network());
        let index = self.index.borrow();
        let (rows, logbooks) = (index.rows + manifest.rows() as u64, index.runs + manifest.runs.len() as u64);
        Extent { rows, logbooks, ..Extent::default() }.bulk() > bound
    }

    /// Refuses while the disk still has room for the log, without which a node could not even say why it stopped.
    fn check_space(&self, manifest: &Manifest) -> Result<(), Fate> {
        let free = self.seat.node.free_bytes().map_err(|_| Fate::Unknown)?;
        let needed = RESERVE + (manifest.elements(&self.seat.format) * size_of::<Fp>()) as u64;
        (free >= needed).then_some(()).ok_or(Refusal::DiskFull.into())
    }

    /// Waits in line, which slows a bulk load to the committee's pace.
    async fn find_room(&self, manifest: &Manifest, piece: usize) -> Result<(), Fate> {
        let (elements, mut pool) = (manifest.elements(&self.seat.format), self.pool.subscribe());
        self.pool.send_modify(|pool| _ = pool.claim(manifest, piece, elements, Instant::now()));
        let turn = timeout(WAIT, pool.wait_for(|pool| pool.admission(manifest, piece) != Admission::Wait)).await;
        let has_room = matches!(turn, Ok(Ok(pool)) if pool.admission(manifest, piece) == Admission::Come);
        has_room.then_some(()).ok_or_else(|| self.spent(manifest).unwrap_or(Fate::Unknown))
    }

    fn spent(&self, Manifest { driver, sequence, .. }: &Manifest) -> Option<Fate> {
        let saved = self.index.borrow().upload(driver, *sequence).map(|saved| Fate::Spent { record: saved.number });
        saved.or_else(|| (*sequence < self.accounts.sequences(driver)?.start).then_some(Fate::Archived))
    }
}

/// All members agree on this, since they ask it only once they have seen the driver's earlier uploads, which have so many rows.
fn is_over_quota(rows: u64, manifest: &Manifest) -> bool {
    manifest.sequence >= DRIVERS_UPLOADS as u64 || rows + manifest.rows() as u64 > DRIVERS_ROWS as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_driver_may_save_only_so_many_uploads_and_rows() {
        let over = |sequence: usize, rows: usize| {
            let (driver, tags, runs) = (PublicKey([1; 32]), Digest::default(), vec![rows as u32]);
            is_over_quota(
                0,
                &Manifest {
                    driver,
                    sequence: sequence as u64,
                    previous: tags,
                    nonce: [0; 16],
                    cities: 1,
                    names: tags,
                    runs,
                    tags,
                    has_short_pieces: false,
                },
            )
        };
        assert!(!over(DRIVERS_UPLOADS - 1, DRIVERS_ROWS) && over(DRIVERS_UPLOADS, 1) && over(0, DRIVERS_ROWS + 1));
    }
}
